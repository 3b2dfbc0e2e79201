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
	nonce      uint64
	copy       delta.Delta // what the laptop showed
	parts      []remake
	milestones []milestone
}

// A remake is one Salvage entry.
type remake struct {
	lost    []Stretch
	aliases []byte
	edits   []text.Edit
}

// What one entry holds, so that it is sent and logged whole.
const (
	remakeAliasBytes = 256 << 10
	remakeEditBytes  = 512 << 10
)

// salvage remakes, as new edits on next, all that the laptop shows and the log lacks. It changes nothing else.
//
// It merges first the laptop's logged text, if the log has gone back, and then that with its unsent edits. Characters
// are known by their names wherever the two logs share some; see alias.go. Only the rest are compared by how they read.
func (l *Laptop) salvage(next State, answer Archive, byLog bool, v verdict) (s salvage, err error) {
	s.nonce = l.options.Random()
	if !v.diverged && !slices.ContainsFunc(l.outbox[v.logged:], func(it item) bool { return it.kind == Edits }) {
		return s, nil
	}
	s.copy, s.milestones = l.state.Doc.Delta(), slices.Concat(l.pending, l.milestones())
	r := &review{Laptop: l, next: next, claimed: next.Ledger.reach(), by: replicaID(l.id, s.nonce)}
	r.sure, r.vouched = proven(next.Ledger, s.milestones)
	if byLog {
		own := l.disk.all()
		own.Segments = append(own.Segments, answer.Segments...)
		answer = own
	}
	if v.diverged {
		r.lostLog(answer)
	}
	if r.unsent(v.logged); r.err != nil {
		return s, fmt.Errorf("salvaging: %w", r.err)
	}
	l.prove(r.parts)
	s.parts = r.parts
	return s, nil
}

// A review merges what a laptop has into the next log's text.
type review struct {
	*Laptop
	next    State
	by      uint64 // the writer of the parts
	claimed reach  // by the next log, or by the parts
	sure    reach  // by the next log, without the claims to the laptop's own edits that have no proof
	vouched clock  // the same, in stamps, for the laptop's own writers
	parts   []remake
	pages   []page // of the parts
	err     error
}

// A replay goes through edits, and tells the marks that the next log lacks.
type replay struct {
	sure            reach
	remade, remaker uint64 // so many more edits of this writer's belong to a salvage
	covered         bool   // and the next log has all that this brought back
}

func (p *replay) salvage(replica, edits uint64, lost []Stretch) {
	if p.remade, p.remaker = edits, replica; claimsHistory(lost) {
		p.covered = p.sure.covers(lost)
	}
}

func (p *replay) lacks(replica, number uint64, e *text.Edit) bool {
	remade := p.remade > 0 && p.remaker == replica
	if remade {
		p.remade--
	}
	return e.Kind == text.Mark && p.sure[replica] < number && !(remade && p.covered)
}

// pins returns the numberings of a state that are of use in a salvage: under `settled` or `off` that is not all.
func (r *review) pins(s State, unlogged []page) map[uint32]space {
	kept := s.Ledger.kept()
	cuts := slices.Concat(kept[max(0, len(kept)-16):], r.state.Ledger.Held(), r.next.Ledger.Held())
	for _, p := range slices.Concat(s.aliases.pages, unlogged) {
		cuts = append(cuts, p.cut)
	}
	return s.Ledger.spaces(append(cuts, r.state.Ledger.Newest().Cut))
}

// history replays the laptop's own copy of the log without the marks that the next log lacks, and keeps every pin on
// the way. It reports whether the next log has all that came before.
func (r *review) history(parted uint64) (doc *text.Doc, pins map[uint32]space, complete bool, err error) {
	own := r.disk.all()
	s, err := own.At(own.Base)
	if err != nil {
		return nil, nil, false, err
	}
	complete = own.Base <= parted || !slices.ContainsFunc(s.Ledger.writers(), func(w Stretch) bool { return r.sure[w.Of] < w.Last })
	pins, p := r.pins(s, nil), replay{sure: r.sure}
	err = own.each(s.Ledger.Index, own.Last(), func(e *Entry) error {
		if err := s.Ledger.Apply(e); err != nil {
			return err
		}
		switch e.Kind {
		case Salvage:
			p.salvage(e.Replica, e.Number, e.Lost)
		case Cut:
			maps.Copy(pins, s.Ledger.spaces(nil))
			_, err := s.Doc.Compact(s.Doc.Pins())
			return err
		case Erase:
			s.Doc, pins = text.New(), s.Ledger.spaces(nil)
		}
		for i := range e.Edits {
			number := s.Ledger.Members[e.Member].Count + 1 - uint64(len(e.Edits)-i)
			if !p.lacks(e.Replica, number, &e.Edits[i]) || s.Ledger.Index <= parted {
				_ = s.Doc.Apply(e.Edits[i]) // one that is invalid did nothing the first time either
			}
		}
		return nil
	})
	return s.Doc, pins, complete, err
}

// lostLog merges what the laptop has read. The service's archive may still show the text at which the logs part.
func (r *review) lostLog(archive Archive) {
	logged := State{r.recalled(), r.state.Doc.Logged(), r.state.aliases}
	parted, shown := logged.Ledger.shared(r.next.Ledger.written()), logged.Doc.Delta()
	pins := r.pins(logged, nil)
	doc, older, complete, err := r.history(parted)
	if err == nil && doc.Text() == logged.Doc.Text() {
		maps.Copy(pins, older)
		logged.Doc = doc
	} else {
		complete = false
	}
	mine, theirs := newSide(logged, pins, nil), newSide(r.next, r.pins(r.next, nil), nil)
	mine.lost = true
	for i := range mine.chars {
		mine.chars[i].Was, mine.chars[i].Unsure = mine.chars[i].Format, !complete
	}
	mine.paint(shown, func(c *delta.Char, f *delta.Attributes) { c.Format = f })
	claimed := logged.Ledger.shared(r.claimed)
	if archive.Base <= parted && parted <= archive.Last() {
		if base, err := archive.At(parted); err == nil && logged.Ledger.Has(base.Ledger.Position()) {
			base.aliases = new(aliases)
			theirs.takeBase(newSide(base, r.pins(base, nil), nil), claimed == parted)
		}
	}
	if claimed == parted && !slices.ContainsFunc(r.next.Ledger.Members, func(m Member) bool { return m.wrote > parted }) {
		for i := range theirs.chars { // it still reads as it did then, even if it has been cut
			theirs.chars[i].Was = theirs.chars[i].Format
		}
	}
	if !complete && claimed > parted {
		mine.redoMarksAfter(claimed, logged.Doc)
	}
	link(mine, theirs, r.vouched)
	lost := mine.findKin(theirs, nil, nil)
	theirs.findKin(mine, nil, nil)

	edits, guessed := r.merge(mine, theirs)
	if len(edits) > 0 || claimed < logged.Ledger.Index {
		term, _ := logged.Ledger.termAt(lost)
		held := logged.Ledger.spaces(logged.Ledger.Held())
		useful := func(s span) bool {
			return s.alias || s.space.kind == ticks || slices.Contains(slices.Collect(maps.Values(held)), s.space)
		}
		origin := func(int) space { return space{kind: since, of: term, at: lost} }
		list, pinned := r.aliases(mine, theirs, useful, false, origin), mine.pinnedWriters()
		for _, writer := range slices.Sorted(maps.Keys(pinned)) {
			if pinned[writer] && mine.reach[writer] > r.claimed[writer] { // it may have no stamps, so say that none is left out
				list.add(alias{space: space{kind: ticks, of: writer}, n: 1})
			}
		}
		r.remake(logged.Ledger.reach(), list, edits, guessed)
	}
}

// unsent merges each salvage in the outbox, and the laptop's own edits. The log has the first few items.
func (r *review) unsent(logged int) {
	s, row := State{r.recalled(), r.state.Doc.Logged(), r.state.aliases}, r.row(r.state.Ledger)
	written, held, all := r.next.Ledger.written(), r.next.Ledger.reach(), s.Ledger.reach()
	was, p, cut := s.Doc.Clone(), replay{sure: r.sure}, row.Held
	var pages []page
	has, hasMaybe, claim := clock{}, clock{}, reach{}
	ownEdits, changes := false, false
	flush := func() {
		if changes {
			r.lostEdits(s, was, pages, all, claim, has, hasMaybe)
			was = s.Doc.Clone()
		}
		claim, changes = reach{}, false
	}
	for i := range r.outbox {
		it, number := &r.outbox[i], row.Count+uint64(i)+1
		if starts := it.kind == Salvage && (ownEdits || claimsHistory(it.lost)); starts || it.kind == Edits && p.remade == 0 && !ownEdits {
			if ownEdits || !p.covered { // what others have brought back needs no entry of its own
				flush()
			}
			ownEdits = !starts
		}
		all.extend(it.replica, number)
		switch it.kind {
		case Salvage:
			p.salvage(it.replica, it.remade, it.lost)
			all.include(it.lost)
			claim.include(it.lost)
			pages = append(pages, page{cut: cut, data: it.aliases})
		case Confirm, Leave:
			if it.kind == Confirm {
				cut = it.cut
			}
			if claim[it.replica] > 0 { // or the claim would fall short of what others have read of this writer's
				claim.extend(it.replica, number)
			}
		case Edits:
			if ownEdits {
				claim.extend(it.replica, number)
			}
			present := i < logged || written[it.replica] >= number
			if present {
				has[it.replica] = lastStamp(&it.edit)
			}
			if held[it.replica] >= number || r.next.Ledger.forgot(cmp.Or(r.former, r.id), number) {
				hasMaybe[it.replica] = lastStamp(&it.edit)
			} else if _, ok := hasMaybe[it.replica]; !ok {
				hasMaybe[it.replica] = text.Stamp{}
			}
			if changes = changes || !present; !p.lacks(it.replica, number, &it.edit) || present {
				_ = was.Overlay(it.edit)
			}
			_ = s.Doc.Overlay(it.edit) // one that fails does not show
		}
	}
	flush()
}

// lostEdits merges a state whose logged text the next log has had. Was is the same without the marks that this lacks.
func (r *review) lostEdits(s State, was *text.Doc, pages []page, all, claim reach, has, hasMaybe clock) {
	mine, theirs := newSide(s, r.pins(s, pages), pages), newSide(r.next, r.pins(r.next, r.pages), r.pages)
	mine.reach = all
	for i := range mine.chars {
		mine.chars[i].Was = mine.chars[i].Format
	}
	mine.paint(was.Delta(), func(c *delta.Char, f *delta.Attributes) { c.Was = f })
	link(mine, theirs, r.vouched)
	linked := slices.Clone(theirs.chars)
	mine.findKin(theirs, has, hasMaybe)
	theirs.findKin(mine, nil, nil)
	writers := make([]uint64, mine.len())
	for k, run := range mine.runs {
		for i := mine.starts[k]; i < mine.starts[k+1]; i++ {
			if writers[i] = run.Stamp.Replica; !run.Unsent && mine.chars[i].Twin == 0 && mine.chars[i].Kin != delta.Gone {
				mine.chars[i].Kin = delta.Had
			}
		}
	}
	for i := range theirs.chars {
		if c := &theirs.chars[i]; c.Twin == 0 && c.Kin == delta.Had && linked[i].Kin != delta.Had {
			c.Kin = delta.Copied // only an edit deletes it
		}
	}
	if edits, guessed := r.merge(mine, theirs); len(edits) > 0 {
		written := s.Ledger.written()
		origin := func(i int) space { return space{kind: unsent, of: writers[i], at: written[writers[i]] + 1} }
		r.remake(claim, r.aliases(mine, theirs, func(s span) bool { return s.unlogged }, true, origin), edits, guessed)
	}
}

// merge edits the next text.
func (r *review) merge(mine, theirs *side) ([]text.Edit, bool) {
	patch, guessed := delta.Merge(mine.chars, theirs.chars)
	edits, err := r.next.Doc.Edit(text.Author{Replica: r.by, Types: withTypesOf(patch, r.options.Types)}, patch)
	r.err = cmp.Or(r.err, err)
	return edits, guessed
}

// aliases returns the useful names of mine that the next log lacks, once the two are merged, and where each new copy is from.
// With all, the copies get their other names too.
func (r *review) aliases(mine, theirs *side, useful func(span) bool, all bool, origin func(i int) space) (list aliasList) {
	if r.err != nil {
		return nil
	}
	shown := slices.Collect(r.next.Doc.Names())
	toldIn := make([]int, mine.len()) // the space, from 1, in which theirs has a name for the character already
	for n, space := range slices.SortedFunc(maps.Keys(mine.names), space.compare) {
		known := slices.DeleteFunc(slices.Clone(theirs.names[space]), func(s span) bool { return !s.alias })
		skip := make([]bool, len(mine.names[space])) // the deleted ones that it has
		join(mine.names[space], known, maxJoin, func(i int, a, b span) {
			skip[i] = skip[i] || a == mine.names[space][i] && a.at == deleted && (b.dropped || !a.dropped)
			for k := 0; a.at != deleted && k < int(a.n); k++ {
				c := &mine.chars[a.at+k]
				if c.At == delta.Deleted || b.at != deleted && int(c.Twin) == b.at+k+1 && (b.guessed || !theirs.standIn[b.at+k]) {
					toldIn[a.at+k] = n + 1
				}
			}
		})
		for k, s := range mine.names[space] {
			wanted := useful(s)
			if wanted && s.at == deleted && !skip[k] {
				list.add(alias{space: space, first: s.first, n: s.n, guessed: s.guessed, dropped: s.dropped})
			}
			mine.each(s, func(i int) {
				c := &mine.chars[i]
				if copied := c.At >= 0 && (c.Twin == 0 || theirs.chars[c.Twin-1].Dropped); !wanted && !(copied && all) {
					return
				}
				a := alias{space: space, first: s.first + uint32(i-s.at), n: 1, guessed: s.guessed || c.Guessed, dropped: mine.dropped[i]}
				if c.At >= 0 {
					a.to = shown[c.At]
				}
				// A twin that only shows where the character is may be some other.
				vague := c.At == delta.Somewhere || c.Guessed && c.Kin == delta.Had && theirs.chars[c.Twin-1].Kin != delta.Had
				if toldIn[i] != n+1 && !vague && (space.kind < since || c.Twin == 0) {
					list.add(a)
				}
			})
		}
	}
	for _, s := range theirs.names.sorted() {
		theirs.each(s, func(j int) {
			if c := &theirs.chars[j]; c.Dropped {
				list.add(alias{space: s.space, first: s.first + uint32(j-s.at), n: 1, dropped: true})
			}
		})
	}
	for i := range mine.chars {
		if c := &mine.chars[i]; c.At >= 0 && c.Kin == delta.Never && c.Twin == 0 && !mine.copied[i] && origin(i).of != 0 {
			list.add(alias{space: origin(i), n: 1, to: shown[c.At]})
		}
	}
	return list
}

// remake adds the entries that bring back the given reach. If there are several, or they rest on a guess, no other
// salvage may come between.
func (r *review) remake(mine reach, list aliasList, edits []text.Edit, guessed bool) {
	var parts []remake
	for _, data := range list.encode(remakeAliasBytes) {
		parts, r.pages = append(parts, remake{aliases: data}), append(r.pages, page{cut: r.next.Doc.Cut(), data: data})
	}
	for i, size := 0, 0; i < len(edits); i++ {
		if size += pushSize(&edits[i]); len(parts) == 0 || size > remakeEditBytes {
			parts, size = append(parts, remake{}), pushSize(&edits[i])
		}
		last := &parts[len(parts)-1]
		last.edits = append(last.edits, edits[i])
	}
	for i := range parts {
		if mine[guesses] = 0; guessed || len(parts) > 1 {
			mine[guesses] = r.claimed[guesses] + 1
		}
		parts[i].lost = r.claimed.claim(mine)
		clear(mine)
	}
	r.parts = append(r.parts, parts...)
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
	l.outbox, l.pending = nil, nil
	l.edits, l.salvages, l.saved, l.sent = 0, 0, 0, 0
	l.holds, l.left = NoCut, false
	l.disk.replace = true
	if len(s.parts) > 0 {
		l.pending = s.milestones
	}
	l.confirm()
	var edits []text.Edit
	for _, part := range s.parts {
		l.queue(item{kind: Salvage, lost: part.lost, aliases: part.aliases, remade: uint64(len(part.edits)), action: action})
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
