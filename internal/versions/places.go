package versions

import (
	"context"
	"slices"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/manuscriptlog"
)

// A version that is the base of a merge says that the manuscript has had some text. But versions are stored
// apart from its log, so a backup or an old disk can pair them with a log that ends too soon. The missing text would then pass for
// text that a co-editor has deleted. So each names the place in the log from which it is true, and counts only if the log has that.
//
// A place is kept among the facts: one hash, and then placeWords numbers that look like facts too.

const (
	factPlace   = "place"   // follows the fact whose place it is
	factVersion = "version" // of an ID

	placeWords = 3
)

// nowhere is a place that no log has.
var nowhere = manuscriptlog.Place{Position: manuscriptlog.Position{Index: ^uint64(factBits)}}

func placeKey(fact []any) uint64 { return hashOfFact(append(slices.Clip(fact), factPlace)) }

func (s *Set) setPlace(at manuscriptlog.Place, fact ...any) {
	s.handled = append(s.handled, placeKey(fact),
		factBits|at.Index, factBits|at.Term, factBits|at.Term>>48<<32|uint64(at.Branch))
}

// PlaceOf returns the place from which a fact is true. If it has none, it returns the start of the log, which every log has.
func (s *Set) PlaceOf(fact ...any) (at manuscriptlog.Place) {
	if i := s.findPlace(fact); i >= 0 {
		index, low, rest := s.handled[i+1]&^factBits, s.handled[i+2]&^factBits, s.handled[i+3]&^factBits
		at.Index, at.Term, at.Branch = index, rest>>32<<48|low, uint32(rest)
	}
	return at
}

// findPlace returns the index in handled of the last that was set, or -1.
func (s *Set) findPlace(fact []any) int {
	key := placeKey(fact)
	for i := len(s.handled) - 1 - placeWords; i >= 0; i-- {
		if s.handled[i] == key {
			return i
		}
	}
	return -1
}

func (s *Set) forgetPlace(fact ...any) {
	for i := s.findPlace(fact); i >= 0; i = s.findPlace(fact) {
		s.handled, s.rewrite = slices.Delete(s.handled, i, i+1+placeWords), true
	}
}

// Since returns the place from which a manuscript has had a version's text, or the changes that lead to it.
//
// Release 1.0 stored versions with no place. A log that has never gone back has had them all. After a restore or a loss, one that
// is ahead of the log looks just like one whose words were deleted, so none of them counts.
func (s *Set) Since(v Version, l *manuscriptlog.Ledger) manuscriptlog.Place {
	if !s.isPlaced(v) && l.Branch != 0 {
		return nowhere
	}
	return s.PlaceOf(factVersion, v.ID)
}

func (s *Set) isPlaced(v Version) bool { return s.findPlace([]any{factVersion, v.ID}) >= 0 }

// A Source says where a reading comes from.
type Source struct {
	Ledger   *manuscriptlog.Ledger // the manuscript's, from when it was read
	Erasures int                   // Set.Erasures, from before that
	Order    Order
	// Planned means that it is an import's body, whose changes are still to be made. Only its receipt can say that they were.
	Planned bool

	begun *manuscriptlog.Entry // the part of the ledger's next entry that the reading has, or nil
}

func (from Source) describe(v *Version) {
	v.book = from.Ledger.FinalBook()
	v.Origin, v.tally, v.order = from.Ledger.Origin, tallyOf(from), from.Order.encode()
	if v.Reason == Hour { // lists leave it out, so the next version must still name its editors
		v.tally = nil
	}
}

// AddFrom is Add for a reading of the manuscript. It fails with ErrErasedMeanwhile if that may have text which has been erased.
func (s *Set) AddFrom(from Source, v Version, reading delta.Delta) (Version, error) {
	if from.Erasures != s.Erasures() {
		return Version{}, ErrErasedMeanwhile
	}
	v, err := s.addFrom(from, v, reading)
	if err != nil {
		return v, err
	}
	return v, s.dropExcess()
}

func (s *Set) addFrom(from Source, v Version, reading delta.Delta) (Version, error) {
	last := s.lastID
	from.describe(&v)
	v, err := s.add(v, reading)
	switch isNew := v.ID > last; {
	case err != nil:
		return v, err
	case isNew && from.Planned:
		s.setPlace(nowhere, factVersion, v.ID)
	case isNew:
		s.setPlace(from.Ledger.Place(), factVersion, v.ID)
	case !from.Planned:
		s.reached(v.Digest, from.Ledger)
	}
	return v, nil
}

// reached notes that a log has had the text of the newest version with a digest, unless that is known.
func (s *Set) reached(digest string, l *manuscriptlog.Ledger) {
	if v, found := s.Find(digest); found && !(s.isPlaced(v) && l.Descends(s.Since(v, l))) {
		s.setPlace(l.Place(), factVersion, v.ID)
	}
}

// HasEffectOf reports whether a manuscript with the given ledger has what was logged up to a place: as its own entries, or
// through a state that it has adopted or merged by paragraphs. It reads the log's Past only if the ledger has forgotten some terms.
func (l Log) HasEffectOf(ctx context.Context, ledger *manuscriptlog.Ledger, readPast func() (manuscriptlog.Past, error), at manuscriptlog.Place, now time.Time) (bool, error) {
	at.Erasures = ledger.Erasures // the facts do not keep those
	var past manuscriptlog.Past
	if ledger.Doubts(at) || ledger.NeedsPast() && !ledger.Descends(at) {
		var err error
		if past, err = readPast(); err != nil {
			return false, err
		}
	}
	if had := past.Descends(ledger, at); had || at.Position == nowhere.Position {
		return had, nil
	}
	bases, err := l.Bases(ctx, now)
	brings := func(b manuscriptlog.Base) bool { return b.Ledger.Descends(at) }
	return slices.ContainsFunc(past.InEffect(bases, ledger), brings), err
}
