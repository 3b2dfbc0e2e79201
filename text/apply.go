package text

import (
	"errors"
	"fmt"
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/timeslice"
)

// ErrReleased is wrapped by the error for an edit whose cut is no longer kept. It wraps ErrInvalid.
var ErrReleased = fmt.Errorf("%w: its cut has been released", ErrInvalid)

// errClash means that a logged insert takes the stamps of an unsent one, or overtakes it.
var errClash = errors.New("clash with an unsent edit")

// Apply merges an edit that the log holds in the current window. Any causal order gives the same result, and a
// duplicate does nothing. If the edit is the echo of an unsent one, that is now settled.
//
// An invalid edit returns an error that wraps ErrInvalid, and changes nothing but the clock. Whether an edit is valid
// depends only on the log and the edit's own cut, so it is the same on every replica, however that has compacted.
func (d *Doc) Apply(e Edit) error {
	timeslice.Check()
	echo := d.outbox.find(e.Stamp)
	if echo == nil {
		if err := e.Check(); err != nil {
			return err
		}
	} else if !echo.equal(&e) {
		return d.applyBeneath(&e)
	}
	last := e.LastStamp()
	if e.Stamp.Cut == d.cut {
		d.clock.see(last)
		d.seen.see(last)
	}
	a := arrival{Edit: &e, ticks: last.Tick - e.Stamp.Tick + 1, logged: true, echo: echo != nil, oldest: d.outbox.isOldest(echo)}
	err := d.merge(a)
	if err == errClash || err != nil && echo != nil {
		return d.applyBeneath(&e)
	}
	if echo != nil {
		d.outbox.remove(echo)
	}
	if d.cutting != nil {
		d.cutting.note(e)
	}
	return err
}

// applyBeneath applies a logged edit that contradicts an unsent one, which honest replicas never cause. The unsent
// edits are taken off, and those that still make sense are laid over again.
func (d *Doc) applyBeneath(e *Edit) error {
	next := d.Logged()
	err := next.Apply(*e)
	for u := range d.outbox.all() {
		if u.Stamp != e.Stamp {
			_ = next.Overlay(*u)
		}
	}
	next.seen.merge(&d.seen)
	d.Replace(next)
	return err
}

// Overlay lays an unsent edit, written under any kept cut, over the document, as after a restart or a catch-up by
// snapshot. It shows at once, but is left out of snapshots and digests until Apply gets its echo.
func (d *Doc) Overlay(e Edit) error {
	if err := e.Check(); err != nil {
		return err
	}
	if known := d.outbox.find(e.Stamp); known != nil {
		if !known.equal(&e) {
			return invalid("another unsent edit is %v", e.Stamp)
		}
		return nil
	}
	return d.overlay(&e)
}

func (d *Doc) overlay(e *Edit) error {
	last := e.LastStamp()
	if e.Stamp.Cut == d.cut {
		d.seen.see(last)
	}
	records := len(d.home)
	err := d.merge(arrival{Edit: e, ticks: last.Tick - e.Stamp.Tick + 1})
	if err == nil && (e.Kind != Insert || len(d.home) > records) {
		d.outbox.add(e)
	}
	return err
}

// An arrival is an edit that has passed Check, and how it has come.
type arrival struct {
	*Edit
	ticks  uint32
	logged bool // or else it is unsent
	echo   bool // it is logged, and shows already as an unsent edit
	oldest bool // it is the echo of the oldest unsent edit, so all that it names is there and is logged
}

func (d *Doc) merge(e arrival) error {
	switch cut := e.Stamp.Cut; {
	case cut > d.cut:
		return invalid("cut %d has not been taken", cut)
	case cut < d.cut && !d.pins.has(cut):
		return fmt.Errorf("%w: %v", ErrReleased, e.Stamp)
	case e.Kind == Insert:
		return d.insert(e)
	case e.Kind == Delete:
		return d.delete(e)
	}
	return d.mark(e)
}

func (d *Doc) insert(e arrival) (err error) {
	var at spot
	if !e.oldest {
		if at, err = d.resolve(e.At, e.Stamp.Cut, e.logged); err != nil {
			return err
		}
	}
	n, typed := e.ticks, d.typedBy(e.Stamp, true)
	if known, err := d.recognise(e, typed); known || err != nil {
		return err
	}

	at = landing(at, e.Stamp)
	r := run{stamp: e.Stamp, born: never, died: never, text: uint32(len(d.text)), on: at.run().on}
	if at.off+1 == at.run().n {
		r.on = at.run().gap
	}
	r.gap = r.on
	first := d.base + uint32(len(d.home))
	typed.add(e.Stamp, first, n)
	d.text = append(d.text, e.Text...)
	for done := uint32(0); ; at = d.find(first + done - 1) {
		r.n = min(n-done, maxRun)
		size, wide := measure(d.text[r.text:], r.n)
		r.size, r.wide = uint16(size), uint16(wide)
		if at = d.place(at, r); e.logged {
			d.settle(at)
		}
		d.tidy(at)
		if done += r.n; done == n {
			break
		}
		r.stamp.Tick, r.text = r.stamp.Tick+r.n, r.text+uint32(size)
	}
	d.count(r.on, int(n))
	if d.watch != nil {
		var patch delta.Builder
		patch.Retain(d.position(d.find(first)), nil)
		patch.Insert(e.Text, new(d.patchPainter()).attributes(r.on))
		d.watch(patch.Delta())
	}
	return nil
}

// recognise compares an insert with what its writer has typed already. It reports whether the document has it, and
// settles it if this is its echo. A new one must come after all of its writer's others, in era and in tick.
func (d *Doc) recognise(e arrival, typed *typed) (known bool, err error) {
	// In the log's order, a writer's logged characters all come before its unsent ones.
	skipsUnsent := func(x index) bool { return e.logged && len(x) > 0 && d.find(x.lastID()).run().born == never }
	n, found := e.ticks, uint32(0)
	if e.echo && !e.oldest && skipsUnsent(typed.before(e.Stamp.Tick)) {
		return false, errClash
	}
	for seg := range typed.within(e.Stamp.Tick, n) {
		found += seg.n
		for s, k := range d.pieces(seg) {
			if e.echo {
				d.tidy(d.settle(d.isolate(s, k)))
			} else if e.logged && s.run().born == never {
				return false, errClash
			}
		}
	}
	switch {
	case found == n:
		return true, nil
	case d.outbox.waiting > 0 && skipsUnsent(typed.index):
		return false, errClash
	case e.Stamp.Tick < typed.end() || e.Stamp.Era < typed.era:
		return false, invalid("%v does not come after the other inserts of its replica", e.Stamp)
	}
	return false, nil
}

// settle turns the unsent run at s into a logged one.
//
// The echo of a mark passes over unsent runs, of which there may be very many, and leaves their formats stale: they
// read rightly, but lack that mark among the log's writes. Any logged mark that covers an unsent run also covers the gap
// after the last logged run before it, so the run can catch up from there.
func (d *Doc) settle(s spot) spot {
	if s.log(d.cut); d.outbox.stale {
		r, gap := s.run(), s.nearestLogged(-1).run().gap
		r.on, r.gap = d.withLogged(r.on, gap), d.withLogged(r.gap, gap)
	}
	return s
}

// withLogged returns f with the logged writes of another format painted over it.
func (p *palette) withLogged(f, other format) format {
	_, missing := p.differences(nil, nil, f, other)
	for _, w := range missing {
		if !w.unsent {
			b := brush{palette: p, write: w}
			f = b.paint(f)
		}
	}
	return f
}

// tidy joins the run at s to its neighbours in the leaf where they are alike, and keeps the tree in balance.
func (d *Doc) tidy(s spot) {
	for i := min(s.i+1, len(s.leaf.runs)-1); i >= max(s.i, 1); i-- {
		a, b := &s.leaf.runs[i-1], &s.leaf.runs[i]
		if a.id+a.n == b.id && a.precedes(b) && a.id != 0 && b.id != d.base && a.n+b.n <= maxRun &&
			(a.erased() || a.text+uint32(a.size) == b.text) && d.continues(a, b) {
			a.absorb(b)
			s.leaf.runs = slices.Delete(s.leaf.runs, i, i+1)
		}
	}
	d.balance(s.leaf)
}

func (d *Doc) delete(e arrival) error {
	cut, logged := e.Stamp.Cut, e.logged
	for _, span := range e.Spans {
		if !e.oldest && !d.hasSpan(span, cut, logged) {
			return invalid("no %d characters start at %v under cut %d", span.Len, span.From, cut)
		}
	}
	segs, parts := make([]segment, 0, 8), make([]Span, 0, 2)
	for _, span := range e.Spans {
		parts = d.erased.fresh(parts[:0], span, cut, logged)
		for _, part := range parts {
			x, first := d.lookup(part.From, part.Len, cut)
			for seg := range x.within(first, part.Len) {
				segs = append(segs, seg)
			}
		}
	}
	var patch delta.Delta
	if d.watch != nil && !e.echo {
		patch = d.deletion(segs)
	}
	died := int32(unsent)
	if logged {
		died = int32(d.cut)
	}
	for _, seg := range segs {
		for s, n := range d.pieces(seg) {
			timeslice.Check()
			if s.run().died <= died {
				continue
			}
			s = d.isolate(s, n)
			r := s.run()
			if r.visible() {
				hide(s)
				d.count(r.on, -int(n))
			}
			if r.died = died; logged {
				r.size, r.wide = 0, 0
			}
			d.tidy(s)
		}
	}
	d.tell(patch)
	return nil
}

// deletion returns the patch that deleting the records will amount to.
func (d *Doc) deletion(segs []segment) delta.Delta {
	var ranges [][2]int
	for _, seg := range segs {
		for s, n := range d.pieces(seg) {
			if s.run().visible() {
				pos := d.position(s)
				ranges = append(ranges, [2]int{pos, pos + int(n)})
			}
		}
	}
	slices.SortFunc(ranges, func(a, b [2]int) int { return a[0] - b[0] })
	var patch delta.Builder
	pos := 0
	for _, r := range ranges {
		if from := max(r[0], pos); from < r[1] {
			patch.Retain(from-pos, nil)
			patch.Delete(r[1] - from)
			pos = r[1]
		}
	}
	return patch.Delta()
}

func (d *Doc) tell(patch delta.Delta) {
	if len(patch) > 0 && d.watch != nil {
		d.watch(patch)
	}
}

func (d *Doc) mark(e arrival) error {
	logged, echo := e.logged, e.echo
	from, err := d.resolve(e.At, e.Stamp.Cut, logged)
	if err != nil {
		return err
	}
	to, err := d.resolve(e.End, e.Stamp.Cut, logged)
	if err != nil {
		return err
	}
	first, last := from.id(), to.id()
	if last != 0 && !earlier(from, to) && !(e.Through && first == last) {
		return invalid("the range of %v does not run forwards", e.Stamp)
	}
	a := attr{e.Key, e.Value}
	b := brush{palette: &d.palette, write: newWrite(d.intern(a), a)}
	b.stamp, b.unsent = e.Stamp, !logged
	if d.showing != nil && len(d.showing) < len(d.attrs) {
		d.showing = append(d.showing, 0)
	}
	if logged && !echo && d.hold(heldMark{b.write, first, last, e.Through}) {
		return nil
	}
	d.splitAtEnds(first, to, e.Through)
	from = d.find(first)

	var patch delta.Builder
	reader := d.patchPainter()
	if d.watch != nil {
		patch.Retain(d.position(from), nil)
	}
	next := func(s spot) spot {
		after := s.following()
		if echo && after.leaf != nil && after.run().born == never {
			d.outbox.stale = true
			return s.nearestLogged(1)
		}
		return after
	}
	for s := from; s.leaf != nil && (e.Through || s.run().id != last); s = next(s) {
		timeslice.Check()
		s.leaf.own()
		r := s.run()
		old := r.on
		if r.on = b.paint(old); r.visible() && !echo {
			if e.Key.Name != "" {
				d.recount(old, r.on, b.attr, int(r.n))
			}
			if d.watch != nil {
				patch.Retain(int(r.n), reader.changeOf(old, r.on, b.attr))
			}
		}
		if e.Through && r.id+r.n-1 == last {
			break
		}
		if r.gap == old {
			r.gap = r.on
		} else {
			r.gap = b.paint(r.gap)
		}
	}
	if d.held.batching {
		d.held.strokes += max(0, b.strokes+reader.effort-shortMark)
	}
	if len(d.held.marks) == 0 { // or it would free their attrs
		d.sweep()
	}
	d.tell(patch.Delta())
	return nil
}

// splitAtEnds makes a mark begin and end between runs.
func (d *Doc) splitAtEnds(first uint32, to spot, through bool) {
	if through {
		to.off++
	}
	d.balance(d.split(to).leaf)
	d.balance(d.split(d.find(first)).leaf)
}
