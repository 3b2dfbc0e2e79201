package protocol

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// A salvage is what takes the place of an outbox that no longer fits the log.
type salvage struct {
	nonce uint64
	copy  delta.Delta // what the laptop showed
	parts []remake
}

// A remake brings back one part of a laptop's history.
type remake struct {
	lost  []Stretch
	edits []text.Edit
}

// salvage remakes, as new edits on next, all that the laptop shows and the log lacks. It changes nothing else.
//
// It goes through its own history again, and asks of each edit whether the log has it. Those that it surely lacks are
// made again as they were, and texts are compared only to find their places. Comparing has to say what is missing
// only where the history does not reach, or the log has part of an earlier salvage.
//
// The log that the laptop has read, each earlier salvage in its outbox, and its own edits are remade one by one. So if
// another laptop is quicker with one of them, it is still known which edits that makes needless.
func (l *Laptop) salvage(next State, answer Archive, byLog bool, v verdict) (s salvage, err error) {
	s.nonce = l.options.Random()
	if !v.diverged && !slices.ContainsFunc(l.outbox[v.logged:], func(it item) bool { return it.kind == Edits }) {
		return s, nil
	}
	s.copy = l.state.Doc.Delta()
	old, claimed := l.state.Ledger, next.Ledger.reach()
	r := &review{next: next.Ledger, held: maps.Clone(claimed)}

	// remakeAll remakes what has been reviewed since the last call, which is all of the given reach.
	remakeAll := func(mine reach) {
		patch := r.remake(next.Doc)
		edits, failure := next.Doc.Edit(text.Author{Replica: replicaID(l.id, s.nonce), Types: withTypesOf(patch, l.options.Types)}, patch)
		if err = cmp.Or(err, failure); len(edits) > 0 {
			s.parts = append(s.parts, remake{claimed.claim(mine), edits})
		}
	}
	if shared := old.shared(r.held); v.diverged && shared < old.Index {
		r.log(l, shared, answer, byLog)
		remakeAll(old.reach())
	}

	r.watch(l.state.Doc.Logged())
	mine, count := reach{}, l.row(old).Count
	for i := range l.outbox {
		it, number, wasRemade := &l.outbox[i], count+uint64(i)+1, r.remade > 0
		switch it.kind {
		case Salvage:
			remakeAll(mine)
			clear(mine)
			r.salvage(it.replica, number, it.remade, it.lost)
			mine.include(it.lost)
		case Edits:
			r.turn(r.fate(cmp.Or(l.former, l.id), it.replica, number))
			_ = r.doc.Overlay(it.edit) // if it fails, the last comparison makes up for it
			if !wasRemade {
				mine.extend(it.replica, number)
			} else if r.remade == 0 {
				remakeAll(mine)
				clear(mine)
			}
		}
	}
	r.finish(s.copy)
	if remakeAll(mine); err != nil {
		return s, fmt.Errorf("salvaging: %w", err)
	}
	return s, nil
}

// A fate says whether the log has an edit.
type fate uint8

const (
	present fate = iota
	doubtful
	missing
)

// A review replays a laptop's history, and sorts its edits by their fate in the next log.
type review struct {
	changes
	next *Ledger
	held reach
	base *delta.Delta // if set, all that is not in it is in doubt

	// So many more edits of this writer's belong to a salvage, and share a fate.
	remade, remaker uint64
	remadeFate      fate
}

// log replays the entries that the laptop has read beyond the shared ones, as far as it still has them.
func (r *review) log(l *Laptop, shared uint64, answer Archive, byLog bool) {
	own := l.disk.all()
	from := max(shared, own.Base)
	if r.entries(own, from) != nil {
		from = l.state.Ledger.Index
		r.watch(l.state.Doc.Logged())
	}
	if r.remade = 0; from == shared {
		return
	}
	r.base = new(delta.Delta) // its history starts too late, but the service's may not
	if then, err := answer.At(shared); err == nil && !byLog && l.state.Ledger.Has(then.Ledger.Position()) {
		*r.base = then.Doc.Delta()
	}
}

func (r *review) entries(own Archive, from uint64) error {
	s, err := own.At(from)
	if err != nil {
		return err
	}
	r.watch(s.Doc)
	return own.each(from, own.Last(), func(e *Entry) error {
		if e.Kind > Salvage || !s.Ledger.fits(e) {
			return s.apply(e)
		}
		m := s.Ledger.Members[e.Member]
		if e.Kind == Salvage {
			m.Count++
			r.salvage(e.Replica, m.Count, e.Number, e.Lost)
		}
		for i := range e.Edits {
			r.turn(r.fate(m.ID, e.Replica, m.Count+uint64(i)+1))
			_ = s.Doc.Apply(e.Edits[i]) // one that is invalid did nothing the first time either
		}
		return s.Ledger.Apply(e)
	})
}

// remake returns the patch to theirs that adds the changes so far, and starts afresh.
func (r *review) remake(theirs *text.Doc) (patch delta.Delta) {
	if r.fold(); r.base == nil && len(r.undo[doubtful]) == 0 {
		return nil
	}
	onto, mine := theirs.Delta(), r.before
	base, sure := delta.Compose(mine, r.undo[doubtful]), delta.Compose(mine, r.undo[missing])
	if r.base != nil {
		base = *r.base
	}
	if !base.Equal(sure) {
		patch = delta.Restore(base, sure, onto)
	}
	patch = delta.Compose(patch, delta.Rebase(sure, delta.Invert(r.undo[missing], mine), delta.Compose(onto, patch)))
	r.base = nil
	clear(r.undo[:])
	return patch
}

// salvage notes that the next edits were themselves made by a salvage.
func (r *review) salvage(replica, number, edits uint64, lost []Stretch) {
	r.remade, r.remaker, r.remadeFate = edits, replica, doubtful
	if r.held[replica] >= number || !r.held.touches(lost) {
		r.remadeFate = missing
	} else if r.held.covers(lost) {
		r.remadeFate = present
	}
}

func (r *review) fate(laptop, replica, number uint64) fate {
	f := missing
	if r.remade > 0 && r.remaker == replica {
		r.remade, f = r.remade-1, r.remadeFate
	}
	if r.held[replica] >= number {
		return present
	}
	// The ledger remembers only so many writers, and so many laptops that have gone.
	m := r.next.member(laptop)
	if len(m.writers) > 0 && number < m.writers[0].first || m.Count+1 < number && len(r.next.Members) > keptGone {
		return min(f, doubtful)
	}
	return f
}

// changes watches a text, and keeps the patches that would take some of its changes out again.
type changes struct {
	doc     *text.Doc
	fate    fate                     // of the changes that come now
	before  delta.Delta              // the text before them
	patches []delta.Delta            // the changes themselves
	undo    [missing + 1]delta.Delta // for each fate, a patch to before that takes out it and the worse ones
}

func (c *changes) watch(doc *text.Doc) {
	*c = changes{doc: doc, before: doc.Delta()}
	doc.Watch(func(patch delta.Delta) { c.patches = append(c.patches, slices.Clone(patch)) })
}

// turn says that the next changes have the given fate.
func (c *changes) turn(f fate) {
	if f != c.fate {
		c.fold()
		c.fate = f
	}
}

// finish takes any difference between the replay and what was shown, which only damage can cause, as one more change.
func (c *changes) finish(shown delta.Delta) {
	if c.fold(); !c.before.Equal(shown) {
		c.fate, c.patches = doubtful, append(c.patches, delta.Diff(c.before, shown))
	}
}

func (c *changes) fold() {
	if len(c.patches) == 0 {
		return
	}
	patch := composeAll(c.patches)
	for f := doubtful; f <= missing; f++ {
		if c.fate >= f {
			c.undo[f] = delta.Compose(delta.Invert(patch, c.before), c.undo[f])
		} else {
			c.undo[f] = delta.Transform(patch, c.undo[f], true)
		}
	}
	c.before, c.patches = delta.Compose(c.before, patch), nil
}

// composeAll works in halves, since a week's keystrokes one at a time would take quadratic time.
func composeAll(patches []delta.Delta) delta.Delta {
	if len(patches) == 1 {
		return patches[0]
	}
	return delta.Compose(composeAll(patches[:len(patches)/2]), composeAll(patches[len(patches)/2:]))
}

// withTypesOf declares the mark types that a patch uses and the application does not know.
func withTypesOf(patch delta.Delta, declared text.Types) text.Types {
	if declared == nil {
		declared = text.DefaultTypes
	}
	types := text.Types{}
	for _, op := range patch {
		for _, a := range op.Attributes {
			t := declared[a.Type]
			t.Overlaps = a.Name != ""
			types[a.Type] = t
		}
	}
	for name, t := range declared {
		if _, used := types[name]; !used {
			types[name] = t
		}
	}
	return types
}

// swapOutbox starts a new writer at the end of the logged stream. One write replaces the whole disk, so a crash
// leaves either the old outbox, to be salvaged again, or the new one.
func (l *Laptop) swapOutbox(s salvage, v verdict) {
	action := min(l.Status().Saved+1, l.made)
	l.forked = (l.forked || v.forked) && l.former == 0
	l.former, l.nonce, l.replica = 0, s.nonce, replicaID(l.id, s.nonce)
	l.outbox, l.edits, l.salvages, l.saved, l.sent, l.holds, l.left = nil, 0, 0, 0, 0, NoCut, false
	l.disk.replace = true
	l.confirm()
	var edits []text.Edit
	for _, part := range s.parts {
		l.queue(item{kind: Salvage, lost: part.lost, remade: uint64(len(part.edits)), action: action})
		l.queueEdits(part.edits, action)
		edits = append(edits, part.edits...)
	}
	if l.leaving {
		l.queueLeave()
	}
	if len(edits) > 0 || s.copy != nil && !s.copy.Equal(l.state.Doc.Delta()) {
		l.disk.keep(s.copy)
		l.notify(Notice{Kind: Salvaged, Reason: v.reason, Copy: s.copy, Edits: edits})
	}
}
