package text

import (
	"bytes"
	"maps"
	"slices"
	"unicode/utf8"
)

// Bold takes in the gap after its last character, so that it covers what a co-editor types there meanwhile. But at a block's end
// that may be a whole new chapter. The mend gives such blocks back the formats that their writer saw.
//
//	Ann      ¶A {fox}¶End
//	Ben      ¶A fox ran¶New¶End
//	merged   ¶A {fox ran¶New}¶End
//	mended   ¶A {fox ran}¶New¶End

// LookAtBlockEnds returns that mend. In a text that does not start with a marker, a line break is just a character.
func (d *Doc) LookAtBlockEnds() Mend {
	d.applyDeferred()
	arrival, before := d.NextArrival(), d.formatsOfUnsent()
	return func(by Author) ([]Edit, error) {
		d.applyDeferred()
		p := d.writerFor(by)
		if !p.hasBlocks() || !d.pins.has(arrival.Cut) {
			return nil, nil
		}
		var marks []Edit
		for _, added := range d.additions(arrival, before) {
			for _, typists := range []side{arrivedSide, unsentSide} {
				marks = append(marks, d.spilledOver(added, arrival, typists, before)...)
			}
		}
		return d.writeAll(by, marks)
	}
}

// growing has the value of each type of mark that may grow, for some character.
type growing map[string]string

// growingIn returns what the log gives those in a format, and what shows with the unsent edits.
func (d *Doc) growingIn(f format) (logged, shown growing) {
	logged, shown = growing{}, growing{}
	for _, w := range d.writes(nil, f) {
		if a := &d.attrs[w.attr]; a.Name == "" && MayGrow(a.Type) {
			if shown[a.Type] = a.Value; !w.unsent {
				logged[a.Type] = a.Value
			}
		}
	}
	return logged, shown
}

// An unsentFormat is how an unsent run shows, and how the next character of the log does.
type unsentFormat struct {
	first, last Stamp
	own, next   growing
}

// formatsOfUnsent returns them all, in order of stamp.
func (d *Doc) formatsOfUnsent() (all []unsentFormat) {
	done := 0
	for r := range d.all() {
		if r.died != never || r.isSlot() || r.born != never && (done == len(all) || !r.visible()) {
			continue
		}
		_, shown := d.growingIn(r.format)
		if r.born == never {
			all = append(all, unsentFormat{first: r.stamp, last: r.stampAt(r.length - 1), own: shown})
			continue
		}
		for ; done < len(all); done++ {
			all[done].next = shown
		}
	}
	slices.SortFunc(all, func(a, b unsentFormat) int { return a.first.Compare(b.first) })
	return all
}

// An addition is the visible runs that either side has stored in a row, and the older character after them, if there is one.
type addition struct {
	runs []piece
	next *run
}

// formatBefore returns the one that has a character, if that was there at the time.
func formatBefore(all []unsentFormat, at location) (_ unsentFormat, found bool) {
	s := at.run().stampAt(at.offset)
	i, _ := slices.BinarySearchFunc(all, s, func(f unsentFormat, s Stamp) int { return f.last.Compare(s) })
	if i == len(all) || s.less(all[i].first) {
		return unsentFormat{}, false
	}
	return all[i], true
}

// additions divides unsent runs as they were before, since a mark may have made them alike.
func (d *Doc) additions(a Arrival, before []unsentFormat) (all []addition) {
	var runs []piece
	for at := (location{leaf: d.leaves[0]}).following(); at.leaf != nil; at = at.following() {
		r, old := at.run(), uint32(0)
		if !r.visible() {
			continue
		} else if r.born != never {
			old = a.firstIn(r)
		}
		if old > 0 {
			if len(runs) > 0 {
				all = append(all, addition{runs, r})
			}
			runs = nil
		}
		for part := (piece{first: location{at.leaf, at.runIndex, old}}); part.first.offset < r.length; part.first.offset = part.last.offset + 1 {
			part.last = at.end()
			if f, found := formatBefore(before, part.first); found {
				part.last.offset = min(part.last.offset, f.last.Tick-r.stamp.Tick)
			}
			runs = append(runs, part)
		}
	}
	return append(all, addition{runs: runs})
}

// spilledOver returns the marks that set one side's new blocks back, where a mark of the other side ends with them. So too for its
// words that have landed in the other side's new block. They take in the gap too, since their writer may be typing on.
func (d *Doc) spilledOver(added addition, a Arrival, typists side, before []unsentFormat) (marks []Edit) {
	var nextWas, nextIs growing
	if added.next != nil {
		nextWas, nextIs = d.growingIn(added.next.format)
	}
	inNewBlock, latest := false, map[string]int{}
	for _, part := range added.runs {
		at, r := part.first, part.first.run()
		if !inNewBlock {
			var words []byte
			if words, _, inNewBlock = bytes.Cut(d.contentAt(at, part.last.offset+1-at.offset), []byte("\n")); !inNewBlock {
				continue
			}
			at.offset += uint32(utf8.RuneCount(words))
		}
		if a.sideOf(at) != typists {
			continue
		}
		was, is := d.growingIn(r.format)
		if typists == unsentSide {
			f, found := formatBefore(before, at)
			if !found {
				continue
			}
			was, nextWas = f.own, f.next
		}
		for _, kind := range kindsOf(was, is) {
			goesOn := nextIs[kind] == is[kind] && (is[kind] != "" || nextWas[kind] != "")
			if was[kind] == is[kind] || goesOn {
				continue
			}
			e := Edit{Kind: Mark, Key: Key{Type: kind}, Value: was[kind], At: d.name(at), End: d.name(d.nextNamed(part.last))}
			if i, begun := latest[kind]; begun && marks[i].End == e.At && marks[i].Value == e.Value {
				marks[i].End = e.End
			} else {
				latest[kind], marks = len(marks), append(marks, e)
			}
		}
	}
	return marks
}

func kindsOf(a, b growing) []string {
	kinds := slices.AppendSeq(slices.Collect(maps.Keys(a)), maps.Keys(b))
	slices.Sort(kinds)
	return slices.Compact(kinds)
}
