package protocol

import (
	"errors"
	"math"
	"slices"

	"github.com/stetsync/stet/internal/wire"
)

// follow applies newly saved entries, up to any that the laptop cannot pass without asking.
func (l *Laptop) follow(term uint32, s Segment) error {
	at := l.state.Ledger.Position()
	if l.phase != following || s.Last <= at.Index {
		return nil
	}
	err := errStop
	if s.After == at.Index && term == uint32(at.Term) {
		err = s.Each(at.Index, func(_ uint64, e *Entry) error {
			if !l.mayPass(e) {
				return errStop
			}
			return l.apply(e)
		})
	}
	return l.fail(err)
}

// fail makes the laptop ask again after an error, and reload if the error may be in its own state.
func (l *Laptop) fail(err error) error {
	if err == nil {
		return nil
	}
	l.phase = mustAsk
	if err == errStop {
		return nil
	}
	l.reload = true
	l.notify(Notice{Kind: Alarm, Reason: err.Error()})
	return err
}

func (l *Laptop) mayPass(e *Entry) bool {
	if e.Kind == Erase {
		return false
	}
	if !l.writes() {
		return true
	}
	switch mine := l.isMine(e.Member); {
	case e.Kind == Cut:
		return !l.leaving && slices.ContainsFunc(e.Granted, l.isMine)
	case e.Kind == Retire:
		return !mine
	case e.Kind <= Salvage && mine:
		// A twin may have gone on with the writer that was running when the disk was copied.
		n := e.items()
		return n > 0 && n <= len(l.outbox) && l.outbox[0].replica == e.Replica && l.outbox[n-1].replica == e.Replica
	case e.Kind == Salvage || e.Kind < Salvage && l.salvages > 0:
		brings := reach{e.Replica: math.MaxUint64}
		brings.include(e.Lost)
		return !brings.overlaps(l.outbox, l.row(l.state.Ledger).Count)
	}
	return true
}

func (l *Laptop) isMine(member int) bool {
	members := l.state.Ledger.Members
	return member < len(members) && members[member].ID == l.id
}

// apply folds the log's next entry into the laptop's own state.
func (l *Laptop) apply(e *Entry) error {
	mine := e.Kind <= Salvage && l.isMine(e.Member)
	if err := l.fold(e); err != nil {
		return err
	}
	l.record(e)
	if mine {
		l.drop(min(e.items(), len(l.outbox)), func(int) uint32 { return l.state.Doc.Cut() })
	}
	if e.Kind == Cut && l.writes() {
		l.confirm()
	}
	return nil
}

func (l *Laptop) record(e *Entry) {
	l.disk.record(e)
	if l.options.OnEntry != nil {
		l.options.OnEntry(l.disk.rows.Last, e)
	}
}

func (l *Laptop) receivePart(number uint64, offset, total int, data []byte) error {
	if l.phase != asking || number != l.asks || offset != len(l.answer) {
		return nil
	}
	l.answer = append(l.answer, data...)
	if total > partBytes {
		w := wire.Writer{msgMore}
		w.Uint(number)
		w.Int(len(l.answer))
		l.out = append(l.out, w)
	}
	if len(l.answer) < total {
		return nil
	}
	r := &wire.Reader{Rest: l.answer}
	byLog, a := r.Bool(), readArchive(r)
	l.answer = nil
	if r.Done() != nil {
		return l.fail(r.Err)
	}
	return l.fail(l.catchUp(a, byLog))
}

// catchUp takes an answer whole, or not at all. It lays the outbox over the new state if it still fits there.
func (l *Laptop) catchUp(a Archive, byLog bool) (err error) {
	old, last := l.state.Ledger, a.Last()
	if byLog && a.Base > old.Index {
		return errStop // it is for an ask with this number that was made before the disk was restored
	}
	next := State{Ledger: old.Clone()}
	if byLog {
		err = a.each(old.Index, last, next.Ledger.Apply)
	} else {
		next, err = a.At(last)
	}
	if err != nil {
		return err
	}
	me, newest := next.Ledger.member(l.id), next.Ledger.Newest()
	if next.Ledger.Erased || l.writes() && me.Held != newest.Cut && me.Granted != newest.Cut {
		return errStop // a cut came between the grant and the answer
	}
	v := l.judge(next.Ledger)
	if v.forked && l.forked && l.former == 0 {
		// Once may be a restored backup. Twice is a twin that is still in use, so the two part ways.
		l.former, l.disk.identity = l.id, true
		l.newKey()
		return errStop
	}

	if byLog && v.fits && newest.Index <= old.Index {
		if err := l.state.Doc.Batch(func() error { return a.each(old.Index, last, l.apply) }); err != nil {
			return err
		}
	} else if err := l.replace(next, a, byLog, v); err != nil {
		return err
	}
	if l.writes() && !l.leaving {
		l.confirm()
	}
	if l.leaving && !slices.ContainsFunc(l.outbox, func(it item) bool { return it.kind == Leave }) {
		l.left = false // its Leave is logged, but this answer came with a new pin
		l.queueLeave()
	}
	l.phase, l.saved, l.refusal = following, 0, nil
	l.warned, l.adrift, l.reload, l.remake = false, false, false, false
	l.rewind()
	return nil
}

// replace builds the new state aside, and then swaps it in.
func (l *Laptop) replace(next State, a Archive, byLog bool, v verdict) error {
	if err := l.finishCut(); err != nil {
		return err
	}
	old := l.state.Ledger
	if byLog {
		next = State{old.Clone(), l.state.Doc.Logged(), l.state.aliases.clone()}
		if err := next.Doc.Batch(func() error { return a.each(old.Index, a.Last(), next.apply) }); err != nil {
			return err
		}
	}
	if v.fits && overlay(next, l.outbox[v.logged:]) != nil {
		next.Doc, v.fits, v.reason = next.Doc.Logged(), false, "its own state was damaged"
	}
	if !v.fits && l.options.NoSalvage && (v.diverged || l.edits > 0) {
		l.refusal = &Refusal{Code: Unavailable, Reason: v.reason}
		return errStop
	}
	var s salvage
	if !v.fits {
		var err error
		if s, err = l.salvage(next, a, byLog, v); err != nil {
			return err
		}
	}

	count, row := l.row(old).Count, l.row(next.Ledger)
	l.drop(v.logged, func(i int) uint32 { return next.Ledger.window(row, count+uint64(i)+1) })
	if byLog {
		_ = a.each(old.Index, a.Last(), func(e *Entry) error { l.record(e); return nil }) // read once already
	} else {
		l.disk.rebase(a)
		l.announce(a, old.Index)
	}
	if mine := l.recalled(); len(mine.terms) > keptPositions || len(next.Ledger.terms) > keptPositions {
		shared := mine.Index
		if v.diverged {
			shared = mine.shared(next.Ledger.written())
		}
		l.recall = recall{mine.terms, mine.Index}.with(next.Ledger, shared)
	}
	l.state.Ledger, l.state.aliases = next.Ledger, next.aliases
	l.state.Doc.Replace(next.Doc)
	if !v.fits {
		l.swapOutbox(s, v)
	}
	return nil
}

// announce tells the hook of the entries that came with a snapshot.
func (l *Laptop) announce(a Archive, after uint64) {
	if index := min(max(after, a.Base), a.Last()); l.options.OnEntry != nil {
		_ = a.each(index, a.Last(), func(e *Entry) error { index++; l.options.OnEntry(index, e); return nil })
	}
}

// window returns the window in which an item of a member's stream was logged.
func (l *Ledger) window(m *Member, number uint64) uint32 {
	for _, t := range m.tallies {
		if number <= t.count {
			return t.cut - 1
		}
	}
	return l.Newest().Cut
}

func overlay(s State, items []item) (err error) {
	for i := range items {
		if items[i].kind == Edits {
			err = errors.Join(err, s.Doc.Overlay(items[i].edit))
		}
		if err != nil {
			break
		}
	}
	return err
}

// A verdict compares the outbox with a newer ledger.
type verdict struct {
	logged   int  // how many of its items the log holds
	fits     bool // the rest can follow unchanged
	forked   bool // somebody else has continued the stream
	diverged bool // the log lacks entries that the laptop has read
	reason   string
}

func (l *Laptop) judge(next *Ledger) (v verdict) {
	old := l.state.Ledger
	if !l.writes() {
		return verdict{fits: true}
	}
	was, row := l.row(old), l.row(next)
	writer := was.writer(was.Count)
	// A writer starts only after the one before it is all logged, so the last item that is there vouches for the
	// earlier ones, whose writers the ledger may have forgotten.
	for v.logged = len(l.outbox); v.logged > 0; v.logged-- {
		if replica := l.outbox[v.logged-1].replica; row.writer(was.Count+uint64(v.logged)) == replica {
			writer = replica
			break
		}
	}
	rest := l.outbox[v.logged:]
	unpinned := func(it item) bool {
		return it.kind == Confirm && it.cut != row.Held && it.cut != row.Granted
	}
	// Edits before the first confirmation are under the cut that is held, and all others follow their confirmation.
	released := slices.ContainsFunc(rest, unpinned) || len(rest) > 0 && rest[0].kind == Edits && rest[0].edit.Stamp.Cut != row.Held
	released = released || row.Held == NoCut && !slices.ContainsFunc(rest, func(it item) bool { return it.kind == Confirm }) && l.holds != NoCut

	switch count := was.Count + uint64(v.logged); {
	case next.Origin > old.Index && l.holds != NoCut:
		v.reason = "the manuscript was deleted and made again"
	case next.Lacks(old.Position()) && next.Origin <= old.Index:
		v.diverged, v.reason = true, "the service has gone back to an earlier state"
	case row.Count < count:
		v.reason = "the service has forgotten this laptop"
	case row.Count > count || row.writer(row.Count) != writer || l.former != 0:
		v.forked, v.reason = true, "this laptop's disk is an old or second copy"
	case released:
		v.reason = "this laptop's pin was released"
	case next.reach().overlaps(rest, count):
		v.reason = "another laptop has brought back some of its edits"
	case l.remake:
		v.reason = "its own state was damaged"
	default:
		v.fits = true
	}
	return v
}
