package text

import (
	"cmp"
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/timeslice"
)

// A pleading is a Hide or a Keep on its way through the records that it names. fate.go has the rules.
type pleading struct {
	*Doc
	*plea
	echo   bool
	isStep bool // of a graft

	place   uint32 // in the edit, from 1, of the next record
	content []byte // of a Keep, from that record on
	aliased index  // the records to which a Keep has given an alias, by their places
	flips   []flip // for the watcher
}

// A flip is some records of one run that have stopped showing, or begun to, or both if their content has changed.
type flip struct {
	id, n      uint32
	gone, come bool
}

// plead applies a Hide or a Keep. It checks all of the spans first, so an invalid one changes nothing.
func (d *Doc) plead(e arrival) error {
	if err := d.checkSpans(e); err != nil {
		return err
	}
	d.bringWording(e)
	var segments []segment
	for _, span := range e.Spans {
		x, first := d.lookup(span.From, span.Len, e.Stamp.Cut)
		segments = slices.AppendSeq(segments, x.within(first, span.Len))
	}
	p := pleading{Doc: d, plea: newPlea(e.Edit, never), echo: e.echo, place: 1, content: []byte(e.Text)}
	if e.logged {
		p.window = int32(d.cut)
	}
	p.visitAll(segments)
	return nil
}

// visitAll applies the plea to some records, and tells the watcher.
func (p *pleading) visitAll(segments []segment) {
	for _, seg := range segments {
		for id, end := seg.id, seg.id+seg.n; id < end; {
			timeslice.Check()
			at := p.find(id)
			n := min(at.run().length-at.offset, end-id, maxRun)
			p.visit(at, n)
			id += n
		}
	}
	switch {
	case p.kind != Keep:
	case p.isStep: // one Keep may be several steps, so its index is made afresh
		p.aliases = nil
	default:
		p.indexAliases(p.stamp, p.window, p.aliased)
	}
	p.collectFates()
	p.notify(p.flipPatch(p.flips))
}

// visit applies the plea to n records of one run.
func (p *pleading) visit(at location, n uint32) {
	var content []byte
	var wide int
	if p.kind == Keep {
		var size int
		size, wide = measure(p.content, n)
		content, p.content = p.content[:size], p.content[size:]
	}
	place := p.place
	p.place += n
	if r := at.run(); r.isSlot() || r.deletionLogged() && p.kind == Hide {
		return
	}

	at = p.isolate(at, n)
	r := *at.run()
	f := *p.fate(r.fate)
	if p.echo {
		f.unsent = f.unsent.without(func(u *plea) bool { return u.stamp == p.stamp })
		f.aliases = f.aliases.without(func(a alias) bool { return a.Stamp == p.stamp })
	}
	if p.kind == Keep && p.reopen(&r, &f) {
		f.addAlias(alias{Name{Number: place, Stamp: p.stamp}, p.window})
		p.aliased = append(p.aliased, segment{place, r.id, n})
	}
	retyped := false
	if !r.deletionLogged() && p.record(&f) && string(content) != string(p.tree.content(&r)) {
		r.text, r.bytes, r.wide = uint32(len(p.text)), uint16(len(content)), uint16(wide)
		p.text = append(p.text, content...)
		retyped = true
	}
	r.fate = p.internFate(f)
	p.replaceRun(at, r, retyped)
}

// reopen does what every Keep does, even one that loses or finds its character deleted: its author may have seen the
// character show, and have named it under a later cut. It reports whether that cut may need an alias.
func (p *pleading) reopen(r *run, f *fate) bool {
	if p.window == never {
		return r.deletionLogged() || f.hidden() || !f.lapses.empty()
	}
	if last, closed := f.closed(); closed {
		_, earlier := f.lapses.pop()
		f.lapses = earlier.push(lapse{last, p.window})
	} else if r.died < p.window {
		f.lapses = f.lapses.push(lapse{r.died, p.window})
		r.died = p.window
	}
	latest, _ := f.lapses.pop()
	return int32(p.stamp.Cut) < latest.to
}

// record adds the plea to the fate of a record that the log has not deleted. It reports whether the record takes its
// content from the plea, which it does from the first Keep after it was erased.
func (p *pleading) record(f *fate) (takesContent bool) {
	takesContent = p.kind == Keep && f.blank
	if p.window == never {
		takesContent = takesContent && !f.unsent.any(func(u *plea) bool { return u.kind == Keep })
		f.unsent = withoutRepeat(f.unsent.push(p.plea))
	} else {
		f.blank = f.blank && !takesContent
		f.apply(p.plea)
	}
	return takesContent
}

// withoutRepeat drops an undo and its Hides from some unsent pleas, if the latest do just the same. Or the list would grow with
// each deletion and undo, and be replayed for each.
func withoutRepeat(unsent list[*plea]) list[*plea] {
	undo, rest := unsent.pop()
	if undo.undoes == 0 || undo.claim != (Claim{}) && undo.claim != (Claim{Size: Weakest}) {
		return unsent
	}
	latest := []*plea{undo}
	for p := range rest.all() {
		if p.kind != Hide || p.stamp.Replica != undo.undoes {
			break
		}
		latest = append(latest, p)
		_, rest = rest.pop()
	}
	for _, p := range latest {
		var earlier *plea
		if earlier, rest = rest.pop(); earlier == nil || !p.repeats(earlier) {
			return unsent
		}
	}
	for _, p := range slices.Backward(latest) {
		rest = rest.push(p)
	}
	return rest
}

// repeats reports whether a plea does all that an earlier one does. A Hide that has seen more Keeps stands all the more.
func (p *plea) repeats(other *plea) bool {
	for w, tick := range other.seen {
		if p.seen[w] < tick {
			return false
		}
	}
	return p.kind == other.kind && p.claim == other.claim && p.undoes == other.undoes &&
		p.stamp.Cut == other.stamp.Cut && p.stamp.Replica == other.stamp.Replica
}

// replaceRun puts a run in the place of one with the same records.
func (p *pleading) replaceRun(at location, next run, retyped bool) {
	r := at.run()
	gone := r.visible() && (retyped || !next.visible())
	come := next.visible() && (retyped || !r.visible())
	if gone {
		p.countShown(at, -1)
	}
	*r = next
	if come {
		p.countShown(at, 1)
	}
	if p.watch != nil && (gone || come) {
		p.flips = append(p.flips, flip{r.id, r.length, gone, come})
	}
	p.joinAndBalance(at)
}

// flipPatch returns the patch that some flips have amounted to.
func (d *Doc) flipPatch(flips []flip) delta.Delta {
	if len(flips) == 0 {
		return nil
	}
	type placed struct {
		flip
		pos int
	}
	all := make([]placed, len(flips))
	for i, f := range flips {
		all[i] = placed{f, d.position(d.find(f.id))}
	}
	slices.SortFunc(all, func(a, b placed) int { return cmp.Compare(a.pos, b.pos) })
	reader := d.patchReader()
	var patch delta.Builder
	done := 0
	for _, f := range all {
		patch.Retain(max(0, f.pos-done), nil)
		done = max(done, f.pos)
		if f.come {
			for at, n := range d.locations(segment{id: f.id, n: f.n}) { // a later span of the edit may have split the run
				patch.Insert(string(d.contentAt(at, n)), reader.attributes(at.run().format))
			}
			done += int(f.n)
		}
		if f.gone {
			patch.Delete(int(f.n))
		}
	}
	return patch.Delta()
}
