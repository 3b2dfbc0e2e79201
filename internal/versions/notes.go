package versions

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

// This file is what one search of a manuscript's log leaves for later ones. It is kept among Set.handled, as hashes that
// start with one of these.
const (
	erasureNote = iota + 1
	openRunNote
	_           // no longer used
	discardNote // see NoteDiscard; it is never forgotten
	erasedEditNote
	fallbackNote
	hourNote
)

// An openRun is one that its writer may go on with after a cut, or an erasure of versions.
type openRun struct {
	last    text.Stamp // the writer's last edit
	deleted int
}

// noteOpenRun writes a hash, and then the count.
func (s *Set) noteOpenRun(r openRun) {
	if s.openRunAt(r.last) == 0 {
		s.handled = append(s.handled, momentID(openRunNote, stampID(r.last)), uint64(r.deleted))
	}
}

// hasManyNotes reports whether forgetOldNotes is due.
func (s *Set) hasManyNotes() bool {
	n := 0
	for _, hash := range s.handled {
		if !isFact(hash) {
			n++
		}
	}
	return n > 2*keptHandled
}

// forgetOldNotes keeps all the facts, and the latest of each other sort, so that the many open runs do not push out the moments.
func (s *Set) forgetOldNotes() {
	var kept []uint64
	hashes, pairs, discard := 0, 0, momentID(discardNote)
	for i := len(s.handled) - 1; i >= 0; i-- {
		isCount := i > 0 && s.handled[i] <= math.MaxUint32 // which no hash is
		switch {
		case isCount && pairs < keptRuns:
			kept = append(kept, s.handled[i], s.handled[i-1])
			pairs++
		case isFact(s.handled[i]):
			kept = append(kept, s.handled[i])
		case !isCount && (hashes < keptHandled || s.handled[i] == discard):
			kept = append(kept, s.handled[i])
			hashes++
		}
		if isCount {
			i--
		}
	}
	slices.Reverse(kept)
	s.handled = kept
}

// openRunAt returns the count that is noted for a writer's last edit, or 0.
func (s *Set) openRunAt(last text.Stamp) int {
	if i := slices.Index(s.handled, momentID(openRunNote, stampID(last))); i >= 0 && i+1 < len(s.handled) {
		return int(s.handled[i+1])
	}
	return 0
}

func erasureID(at manuscriptlog.Position) uint64 { return momentID(erasureNote, at.Index, at.Term) }

// erasedEditID stands for the last edit of an entry, which stays the same if an adoption logs the entry again.
func erasedEditID(e *manuscriptlog.Entry) uint64 {
	return momentID(erasedEditNote, stampID(e.Edits[len(e.Edits)-1].LastStamp()))
}

// An erasure is what has happened to the versions after some entry was saved.
type erasure int

const (
	ofSome erasure = iota + 1 // runs of deletions end there
	ofAll                     // and no version is read from before it
)

// erasuresIn returns the erasures that follow a stored log's entries, by their indexes.
func (s *Set) erasuresIn(a manuscriptlog.StoredLog) (map[uint64]erasure, error) {
	if len(s.handled) == 0 {
		return nil, nil
	}
	ledger, err := a.LedgerAt(a.Base)
	if err != nil {
		return nil, err
	}
	noted, erasures := map[uint64]bool{}, map[uint64]erasure{}
	for _, id := range s.handled {
		noted[id] = true
	}
	at := ledger.Position()
	check := func() {
		if noted[erasureID(at)] {
			erasures[at.Index] = ofSome
		}
	}
	check()
	var beforeAdoptions []uint64
	err = eachEntry(a, a.Base, func(index uint64, e *manuscriptlog.Entry) error {
		if at.Index = index; e.Kind == manuscriptlog.Term {
			at.Term = e.Number
		} else if e.Kind == manuscriptlog.Adopt {
			beforeAdoptions = append(beforeAdoptions, index-1)
		}
		check()
		if len(e.Edits) > 0 && noted[erasedEditID(e)] {
			erasures[index] = ofAll
		}
		return nil
	})
	erased := s.PlaceOf(factErasure)
	if err != nil || at.Index >= erased.Index {
		return erasures, err
	}
	// A stored log that was read before the erasure may lack the edits that it has noted.
	if ledger, err = a.LedgerAt(at.Index); err == nil && ledger.Branch == erased.Branch {
		for _, index := range append(beforeAdoptions, at.Index) {
			erasures[index] = ofAll
		}
	}
	return erasures, err
}

// NoteErasure ends every run of deletions at the place that the manuscript's log has reached. So the next large deletion
// gets a version of its own, which has nothing that was deleted before.
func (s *Set) NoteErasure(at manuscriptlog.Position) { s.markHandled(erasureID(at)) }

func (s *Set) hasHandled(m moment) bool {
	return slices.Contains(s.handled, m.id) || m.relogged != 0 && slices.Contains(s.handled, m.relogged)
}

func (s *Set) markMoment(m moment) {
	if s.markHandled(m.id); m.relogged != 0 {
		s.markHandled(m.relogged)
	}
}

func (s *Set) markHandled(id uint64) {
	if !slices.Contains(s.handled, id) {
		s.handled = append(s.handled, id)
	}
}

// ErrErasedMeanwhile means that a version was not added, since it may have been read before an erasure.
var ErrErasedMeanwhile = errors.New("versions have been erased since the text was read")

const (
	factErasure  = "erasure"   // of a count
	factErasedOn = "erased on" // of a branch
)

// Erasures returns how often all the versions have been erased.
func (s *Set) Erasures() (n int) {
	for s.Noted(factErasure, n+1) {
		n++
	}
	return n
}

// EraseAll erases every version, given the manuscript as it is stored and where its log ends. No later version is read from
// a text that lacks any of those edits. It notes each writer's last and the end, for searches, and counts itself, for readings under way.
// It notes a call's key, if that is not 0, in the same write, and does nothing for its repeat.
func (l Log) EraseAll(ctx context.Context, a manuscriptlog.StoredLog, end manuscriptlog.Place, key uint64) error {
	if s, err := l.Load(ctx); err != nil && !errors.Is(err, ErrDamaged) {
		return err
	} else if err == nil && s.hasCall(key) {
		return l.Update(ctx, func(*Set) error { return nil }) // which removes any records that the first try has left
	}
	ledger, err := a.LedgerAt(a.Last())
	if err != nil { // they go even if the manuscript's log cannot be searched
		return errors.Join(err, l.Clear(ctx))
	} else if err := l.eraseBases(ctx, ledger); err != nil {
		return err
	}
	errRepeat := errors.New("the call's repeat was quicker")
	err = l.clear(ctx, func(s *Set) error {
		if s.hasCall(key) {
			return errRepeat
		}
		s.NoteCall(key, 0)
		last := map[uint64]uint64{} // by replica
		err := eachEntry(a, a.Base, func(_ uint64, e *manuscriptlog.Entry) error {
			if len(e.Edits) > 0 {
				last[e.Replica] = erasedEditID(e)
			}
			return nil
		})
		if err != nil {
			return err
		}
		for _, id := range slices.Sorted(maps.Values(last)) {
			s.markHandled(id)
		}
		s.NoteErasure(end.Position)
		s.forgetPlace(factErasure)
		s.setPlace(end, factErasure)
		s.Note(factErasedOn, end.Branch)
		s.Note(factErasure, s.Erasures()+1)
		return nil
	})
	if errors.Is(err, errRepeat) {
		return nil
	}
	return err
}
