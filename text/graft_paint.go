package text

import (
	"strings"

	"github.com/stetsync/stet/internal/flaw"
)

// This file applies a graft's paints. graft.go has the rules.

// paint is formatRuns for a write that beats all that ranks below Q, and nothing else. It has the stamp that the next cut would leave it.
func (d *Doc) paint(p *paint, stock index) {
	c, inGap := coverage{attr: p.attr, first: stock.id((p.from - 1) / 2), last: sentinel.id, through: p.to%2 == 0}, p.from%2 == 0
	if inGap && flaw.Planted(flaw.GraftNoGaps) {
		if p.from+1 == p.to {
			return
		}
		c.first, inGap = stock.id(p.from/2), false
	}
	if end := (p.to - 1) / 2; end < stock.end() {
		c.last = stock.id(end)
	}
	logged := arrival{logged: true}
	if kind, isBrought := p.key.noteOf(broughtPrefix); isBrought {
		d.bringIfAwaited(logged, c.first, attr{Key{Type: kind}, p.value})
		return
	}
	d.splitAtEnds(c.first, d.find(c.last), c.through)
	if inGap {
		d.splitAtEnds(c.first, d.find(c.first), true)
	}
	if kind, isCovered := p.key.noteOf(coveredPrefix); isCovered {
		flag := d.writeOf(attr{Key{Type: AnchorType, Name: erasedPrefix + kind}, "true"})
		d.repaint(c, inGap, flag, func(f format) format {
			if d.winner(f, flag.attr) == nil {
				return f
			}
			return d.drop(f, flag, nil)
		})
		if d.flagged, d.visibleCounts = nil, nil; d.outbox.lends {
			c.attr = attr{key: Key{Type: kind}}
			d.recallLent(c)
		}
		return
	}

	w := d.writeOf(p.attr)
	rival := w.attr
	if kind, isFlag := p.key.noteOf(erasedPrefix); isFlag && !flaw.Planted(flaw.GraftOldFlags) {
		// It is a reopened scion's. A newer mark of its kind that covers the gap there has taken the flag off.
		rival, d.flagged, d.visibleCounts = d.writeOf(attr{key: Key{Type: kind}}).attr, nil, nil
	}
	d.repaint(c, inGap, w, func(f format) format {
		if held, _ := d.writesFor(f, rival); held != nil && held.stamp.Cut >= d.pins[0] && !flaw.Planted(flaw.GraftRanksMarks) {
			return f
		} else if held, _ = d.writesFor(f, w.attr); held == nil && w.removal {
			return f
		}
		return d.put(f, w, nil)
	})
}

// noteOf returns the type that an unseen mark of erasure is about, if its name has the given prefix.
func (k Key) noteOf(prefix string) (kind string, ok bool) {
	kind, ok = strings.CutPrefix(k.Name, prefix)
	return kind, ok && k.Type == AnchorType
}

// repaint changes one write's key in the formats of a range that begins and ends between runs, or that begins in the gap after its first.
func (d *Doc) repaint(c coverage, inGap bool, w write, change func(format) format) {
	from := d.find(c.first)
	reader, patch := d.patchReader(), d.restylingFrom(from)
	for at := from; at.leaf != nil && (c.through || at.run().id != c.last); at = at.following() {
		at.leaf.unshare()
		r := at.run()
		old, isAlike := r.format, r.format == r.gapFormat
		if !inGap || at != from {
			r.format = change(old)
		} else {
			isAlike = false
		}
		if r.visible() && !w.isUnseen() {
			if c.key.Name != "" {
				d.moveVisible(old, r.format, w.attr, int(r.length))
			}
			if d.watch != nil {
				patch.add(r, reader.changeOf(old, r.format, w.attr))
			}
		}
		switch {
		case c.through && r.id+r.length-1 == c.last:
			d.notify(patch.delta())
			return
		case isAlike:
			r.gapFormat = r.format
		default:
			r.gapFormat = change(r.gapFormat)
		}
	}
	d.notify(patch.delta())
}
