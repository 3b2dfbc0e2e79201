package protocol

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// A salvage is what takes the place of an outbox that no longer fits the log.
type salvage struct {
	nonce uint64
	copy  delta.Delta // what the laptop showed
	parts []remake
	pasts []*past // that the parts come from
}

// A remake brings back one part of a laptop's history.
type remake struct {
	lost  []Stretch
	edits []text.Edit
}

// A past is what a laptop held when it had to salvage.
type past struct {
	id       uint64
	logged   State   // without the outbox
	own      Archive // its copy of the log
	outbox   []item
	shown    delta.Delta
	diverged bool
}

// keptPasts bounds the pasts that wait for their salvage to be logged.
const keptPasts = 4

// salvage remakes, as new edits on next, all that the laptop shows and the log lacks. It changes nothing else.
//
// It goes through its own history again, and asks of each edit whether the log has it. Those that it surely lacks are
// made again as they were, and texts are compared only to find their places. If another laptop is quicker with some
// of them, it starts again from the same past. Comparing has to say what is missing only where the history does not
// reach.
func (l *Laptop) salvage(next State, answer Archive, byLog bool, v verdict) (s salvage, err error) {
	s.nonce = l.options.Random()
	if !v.diverged && !slices.ContainsFunc(l.outbox[v.logged:], func(it item) bool { return it.kind == Edits }) {
		return s, nil
	}
	s.copy = l.state.Doc.Delta()
	r := &review{next: next, held: next.Ledger.reach(), claimed: next.Ledger.reach(), replica: replicaID(l.id, s.nonce), types: l.options.Types}
	r.recent = answer
	if byLog {
		r.recent = l.disk.all()
		r.recent.Segments = append(r.recent.Segments, answer.Segments...)
	}
	now := &past{cmp.Or(l.former, l.id), State{l.state.Ledger, l.state.Doc.Logged()}, l.disk.all(), slices.Clone(l.outbox), s.copy, v.diverged}
	s.pasts = append(slices.Clone(l.pasts), now)
	r.sure = next.Ledger.written()
	r.sure.include(withProof(s.pasts, next.Ledger))
	r.seen, r.seenUntil = reachOf(s.pasts)
	for _, p := range s.pasts {
		if p.diverged {
			r.lostLog(p)
		}
	}
	r.proven, r.partial = proven(next.Ledger, s.pasts), len(l.pasts) == 0 || len(l.pasts) == keptPasts
	var before int
	for _, p := range s.pasts {
		before = len(r.parts)
		r.outbox(p)
	}
	s.parts = r.parts
	s.prove(s.pasts)
	if len(r.parts) == before && !now.diverged || len(s.pasts) > keptPasts {
		s.pasts = l.pasts
	}
	if r.err != nil {
		return s, fmt.Errorf("salvaging: %w", r.err)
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

// A review replays a laptop's history, sorts its edits by their fate in the next log, and remakes what that lacks.
type review struct {
	changes
	past      *past // that is being replayed
	next      State
	recent    Archive // the next log, as far back as it is known here
	replica   uint64
	types     text.Types
	held      reach              // by the next log, or dealt with by now
	claimed   reach              // by the next log, or by the parts
	sure      reach              // what of that is not a mere claim
	seen      reach              // by any of the pasts
	seenUntil clock              // likewise, in stamps
	proven    reach              // if set, what is held beyond this is only said to be
	partial   bool               // the pasts may not have all that the salvages in the outboxes were made from
	doubt     func() *comparison // if set, all that is not in its base is in doubt
	parts     []remake
	edits     []text.Edit // of the part that is being made
	guessed   bool        // and whether it goes by comparing texts
	first     Stretch     // if it is of the laptop's own unsent edits, the first of those that the log lacks
	err       error

	// So many more edits of this writer's belong to a salvage, and share a fate.
	remade, remaker uint64
	remadeFate      fate
}

// outbox remakes, one by one, each salvage in an outbox and the laptop's own edits.
func (r *review) outbox(p *past) {
	r.past = p
	r.watch(p.logged.Doc.Clone(), sharedNames(p.logged.Ledger, r.next.Ledger))
	mine, count := reach{}, p.logged.Ledger.member(p.id).Count
	for i := range p.outbox {
		it, number, wasRemade := &p.outbox[i], count+uint64(i)+1, r.remade > 0
		switch it.kind {
		case Salvage:
			r.remake(mine)
			r.salvage(it.replica, number, it.remade, it.lost)
			mine.include(it.lost)
		case Confirm, Leave:
			if mine[it.replica] > 0 { // or the claim would fall short of what others have read of this writer's
				mine.extend(it.replica, number)
			}
		case Edits:
			r.turn(r.fate(p.id, it.replica, number))
			_ = r.doc.Overlay(it.edit) // if it fails, the last comparison makes up for it
			if !wasRemade {
				if r.first.Of == 0 && r.changes.fate != present {
					r.first = Stretch{Of: it.replica, Last: number}
				}
				mine.extend(it.replica, number)
			} else if r.remade == 0 {
				r.remake(mine)
			}
		}
	}
	r.finish(p.shown)
	r.remake(mine)
}

// lostLog remakes what the laptop had read and the next log lacks. One false claim puts all claims in doubt.
func (r *review) lostLog(p *past) {
	mine := p.logged.Ledger
	shared := mine.shared(r.held)
	r.past, r.proven, r.partial = p, nil, false
	if r.belied(p) {
		shared, r.proven, r.partial = mine.shared(r.sure), r.sure, true
	}
	if shared < mine.Index {
		r.log(p, shared)
		first := len(r.parts) == 0
		if r.remake(mine.reach()); first && len(r.parts) > 0 {
			r.parts[0].sign(mine.Position())
			r.parts[0].addRead(mine)
		}
	}
	r.sure.claim(mine.written())
}

// log replays the entries that the laptop had read beyond the shared ones, as far as it still had them.
func (r *review) log(p *past, shared uint64) {
	start := func(s State) {
		r.watch(s.Doc, sharedNames(p.logged.Ledger, r.next.Ledger))
		if from := s.Ledger.Clone(); from.Index > shared {
			r.doubt = func() *comparison { return r.compare(p, from, s, shared) }
		}
	}
	s, err := p.own.At(max(shared, p.own.Base))
	if err == nil {
		start(s)
		err = r.entries(p.own, s)
	}
	if err != nil {
		start(State{p.logged.Ledger, p.logged.Doc.Clone()})
	}
	r.remade = 0
}

func (r *review) entries(own Archive, s State) error {
	return own.each(s.Ledger.Index, own.Last(), func(e *Entry) error {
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

// remake makes a part of the changes so far, which amount to the given reach, and empties both.
func (r *review) remake(mine reach) {
	if r.step(); len(r.edits) > 0 {
		if mine[guesses] = 0; r.guessed {
			mine[guesses] = r.claimed[guesses] + 1
		}
		r.parts = append(r.parts, remake{r.claimed.claim(mine), r.edits})
	}
	r.held.claim(mine)
	r.edits, r.guessed, r.first = nil, false, Stretch{}
	clear(mine)
}

// step makes the changes so far again in the next text, and empties them.
func (r *review) step() {
	r.fold()
	if r.doubt != nil || len(r.undo[doubtful]) > 0 {
		onto := delta.Veil(r.before, r.next.Doc.Delta(), r.kinship())
		base, sure := delta.Compose(r.before, r.undo[doubtful]), delta.Compose(r.before, r.undo[missing])
		inMine, inTheirs := r.seams()
		names := namesIn(r.name(r.next.Doc))
		var guess delta.Delta
		if r.doubt != nil {
			c := r.doubt()
			origins := r.origins(c)
			origins.Mine, origins.Theirs = inMine.After(r.undo[present]), inTheirs
			origins.InBase, origins.InMine, origins.InTheirs = c.names, r.namesWithout(present), names
			guess = delta.Restore(c.base, delta.Compose(r.before, r.undo[present]), onto, origins)
		} else if !base.Equal(sure) {
			guess = delta.Restore(base, sure, onto, delta.Origins{Mine: inMine.After(r.undo[missing]), Theirs: inTheirs,
				InBase: r.namesWithout(doubtful), InMine: r.namesWithout(missing), InTheirs: names})
		}
		r.guessed = r.guessed || len(guess) > 0
		redo := delta.Invert(r.undo[missing], inMine.Layered(r.before))
		redo = delta.RebaseNamed(sure, redo, delta.Compose(onto, guess), r.namesWithout(missing), names.After(guess))
		r.write(onto, delta.Compose(apart(guess), redo), inMine, inTheirs)
	}
	r.doubt = nil
	r.undo, r.undoNames = undoing{}, undoing{}
}

// salvage notes that the next edits were themselves made by a salvage.
func (r *review) salvage(replica, number, edits uint64, lost []Stretch) {
	r.remade, r.remaker, r.remadeFate = edits, replica, doubtful
	guessed := slices.ContainsFunc(lost, func(s Stretch) bool { return s.Of == guesses })
	switch {
	case r.holds(replica, number): // the log has its start, so its claim says nothing about the rest
		r.remadeFate = missing
	case r.held.covers(lost) && !r.partial:
		r.remadeFate = present
	case guessed:
		// It may have brought back any text at all, whatever else it claims.
	case !r.held.touches(lost):
		r.remadeFate = missing
	}
	if r.remadeFate != doubtful && !guessed {
		return
	}
	// It may have brought back what was deleted before it. With the deletion undone, that would be there twice.
	if r.fold(); r.undo[missing].Text() != "" {
		r.step()
	}
}

func (r *review) holds(replica, number uint64) bool {
	return r.held[replica] >= number && (r.proven == nil || r.proven[replica] >= number)
}

func (r *review) fate(laptop, replica, number uint64) fate {
	f := missing
	if r.remade > 0 && r.remaker == replica {
		r.remade--
		f = r.remadeFate
	}
	if r.holds(replica, number) {
		return present
	}
	if r.held[replica] >= number { // the claim is false, or is that of a twin which had gone further
		return min(f, doubtful)
	}
	// The ledger remembers only so many writers, and so many laptops that have gone.
	m := r.next.Ledger.member(laptop)
	if len(m.writers) > 0 && number < m.writers[0].first || m.Count+1 < number && len(r.next.Ledger.Members) > keptGone {
		return min(f, doubtful)
	}
	return f
}

// changes watches a text, and keeps the patches that would take some of its changes out again.
type changes struct {
	doc     *text.Doc
	fate    fate          // of the changes that come now
	before  delta.Delta   // the text before them
	patches []delta.Delta // the changes themselves
	undo    undoing

	// The same, with the names of the characters in their place.
	name      namer
	names     delta.Delta
	undoNames undoing
}

// An undoing is patches to a text. Each takes out the missing changes. That for doubtful also takes out the doubtful
// ones, and that for present the text that the present ones typed.
type undoing [missing + 1]delta.Delta

func (c *changes) watch(doc *text.Doc, name namer) {
	*c = changes{doc: doc, before: doc.Delta(), name: name, names: name(doc)}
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
	c.fold()
	if !c.before.Equal(shown) {
		c.fate = doubtful
		c.patches = append(c.patches, delta.Diff(c.before, shown))
	}
}

func (c *changes) fold() {
	if len(c.patches) == 0 {
		return
	}
	patch := composeAll(c.patches)
	c.undo.add(patch, c.before, c.fate)
	c.undoNames.add(patch, c.names, c.fate)
	c.before, c.names, c.patches = delta.Compose(c.before, patch), c.name(c.doc), nil
}

// namesWithout returns the names of the text that undo[f] leaves.
func (c *changes) namesWithout(f fate) delta.Names {
	return namesIn(delta.Compose(c.names, c.undoNames[f]))
}

// add notes a change to a text.
func (u *undoing) add(patch, before delta.Delta, of fate) {
	inverse := delta.Invert(patch, before)
	for f, undo := range u {
		switch {
		case of == missing || of == doubtful && fate(f) == doubtful:
			u[f] = delta.Compose(inverse, undo)
		case of == present && fate(f) == present:
			untype := slices.DeleteFunc(slices.Clone(inverse), func(o delta.Op) bool { return o.Insert != "" })
			for i := range untype {
				untype[i].Attributes = nil
			}
			u[f] = delta.Compose(untype, delta.Transform(delta.Compose(patch, untype), undo, true))
		default:
			u[f] = delta.Transform(patch, undo, true)
		}
	}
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
	l.outbox, l.pasts = nil, nil
	l.edits, l.salvages, l.saved, l.sent = 0, 0, 0, 0
	l.holds, l.left = NoCut, false
	l.disk.replace = true
	if len(s.parts) > 0 {
		l.pasts = s.pasts
	}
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
