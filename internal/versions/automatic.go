package versions

import (
	"cmp"
	"context"
	"errors"
	"hash/fnv"
	"maps"
	"slices"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// A moment is a point in a manuscript's log that deserves a version.
type moment struct {
	id     uint64 // the same whenever the log is searched
	point  point
	reason Reason
	member int // whose change follows, or nobody
	size   int // characters that the change deletes
}

const nobody = -1

// maxMoments bounds the work of one call, since each version takes a replay and a comparison of the whole text.
const maxMoments = 16

// KeepMoments stores a version from just before each large deletion and each fallback in a manuscript's archive, unless
// that has been done. Whoever lists the versions calls it, so that a writer who has just lost a chapter need not wait for
// the cut. A cut calls it before it discards the log. If there are very many, it leaves out the smallest. It keeps the
// archive's bases too.
func (l Log) KeepMoments(ctx context.Context, a manuscriptlog.Archive, now time.Time, lifetime time.Duration) error {
	if err := l.keepBasesIn(ctx, a, now, lifetime); err != nil {
		return err
	}
	for {
		if err := l.keepMoments(ctx, a, now, lifetime); !errors.Is(err, errErasedMeanwhile) {
			return err
		}
	}
}

// mostNeeded returns the largest of some moments that are in order. It always keeps the earliest, as its version has all the
// text that is older.
func mostNeeded(moments []moment, n int) []moment {
	if len(moments) > n {
		slices.SortStableFunc(moments[1:], func(a, b moment) int { return cmp.Compare(b.size, a.size) })
		moments = moments[:n]
		slices.SortStableFunc(moments, byPoint)
	}
	return moments
}

func byPoint(a, b moment) int { return a.point.compare(b.point) }

var errErasedMeanwhile = errors.New("versions have been erased since the search")

func (l Log) keepMoments(ctx context.Context, a manuscriptlog.Archive, now time.Time, lifetime time.Duration) error {
	var found *search
	searchWith := func(known *Set) error {
		return l.compute(func() (err error) {
			found, err = searchArchive(a, known)
			return err
		})
	}
	// The first search saves many cuts from reading the versions.
	if err := searchWith(new(Set)); err != nil || len(found.moments) == 0 && !found.crossesCut {
		return err
	}
	known, err := l.Load(ctx)
	if errors.Is(err, errUndecodable) && len(found.moments) == 0 {
		return nil // damaged versions must not stop every cut that follows a correction
	}
	if err == nil {
		err = searchWith(known)
	}
	if err != nil {
		return err
	}
	slices.SortStableFunc(found.moments, byPoint)
	due := mostNeeded(found.moments, maxAutomatic) // any more would only push out others
	due = slices.DeleteFunc(due, func(m moment) bool { return slices.Contains(known.handled, m.id) })

	for _, m := range mostNeeded(due, maxMoments) {
		err := l.Update(ctx, func(s *Set) error {
			if erasures, err := s.erasuresIn(a); err != nil || !maps.Equal(erasures, found.erasures) {
				return cmp.Or(err, errErasedMeanwhile)
			}
			return s.addMoment(a, m, Version{Reason: m.reason, Time: now, Expires: now.Add(lifetime)})
		})
		if err != nil {
			return err
		}
	}
	if len(found.open) == 0 {
		return nil
	}
	return l.Update(ctx, func(s *Set) error {
		for _, r := range found.open {
			s.noteOpenRun(r)
		}
		return nil
	})
}

func (s *Set) addMoment(a manuscriptlog.Archive, m moment, v Version) error {
	if slices.Contains(s.handled, m.id) {
		return nil // another server was quicker
	}
	s.handled = append(s.handled, m.id)
	state, err := stateAt(a, m.point)
	if err != nil || state.Doc.Len() == 0 {
		return err
	}
	v.Origin = state.Ledger.Origin
	if m.member != nobody && m.member < len(state.Ledger.Members) {
		v.Author = state.Ledger.Members[m.member].Name
	}
	reading := ReadAnyhow(state.Doc, withinMaxMarkBytes)
	if m.reason == Deletion {
		// The deletion may be that of text which verdicts had hidden, and then the version is there to bring it back.
		reading = reading.Undropped()
	}
	_, err = s.Add(v, reading.Pack())
	return err
}

// A search is what an archive's entries hold.
type search struct {
	moments    []moment
	open       []openRun       // at its cuts, and not yet large
	crossesCut bool            // some run is open at a cut, or may go on from one that was
	erasures   map[uint64]bool // the indexes at which versions were erased

	known *Set
	start *startLength
	runs  []*run
	ends  map[*run]text.Stamp // for those that are open at a cut: their writer's last edit
}

// searchArchive takes into account what a set has noted of erasures and of earlier windows. It usually has no need to load
// the text.
func searchArchive(a manuscriptlog.Archive, known *Set) (s *search, err error) {
	s = &search{known: known, start: &startLength{exact: true}, ends: map[*run]text.Stamp{}}
	if s.erasures, err = known.erasuresIn(a); err != nil {
		return nil, err
	}
	f := newFinder(0)
	if len(a.Snapshot) > 0 {
		ledger, _, err := manuscriptlog.SplitSnapshot(a.Snapshot)
		if err != nil {
			return nil, err
		}
		s.start = &startLength{cut: ledger.Newest().Cut}
		for _, m := range ledger.Members {
			f.goOnFrom(m.Last)
		}
	}
	err = eachEntry(a, a.Base, func(index uint64, e *manuscriptlog.Entry) error {
		if s.erasures[index-1] {
			f = s.restart(f, f.growth)
		}
		switch e.Kind {
		case manuscriptlog.Edits:
			s.start.observe(e.Edits)
			f.entry(index, e.Member, e.Edits)
		case manuscriptlog.Fallback:
			id := momentID(e.Replica, index, 0)
			s.moments = append(s.moments, moment{id, point{index, 0}, Fallback, e.Member, largeDeletion})
		case manuscriptlog.Cut: // the next cut's search starts here, and must find the same runs
			f = s.crossCut(f)
		case manuscriptlog.Adopt:
			// The state may come from after a large deletion whose version was lost together with the log.
			adopted, err := manuscriptlog.LoadSnapshot(e.Snapshot)
			if err = cmp.Or(err, s.start.makeExact(a)); err != nil {
				return err
			}
			growth := adopted.Doc.Len() - s.start.length
			loss := run{state: state{growth: f.growth}, deleted: f.growth - growth}
			if loss.large(s.start.length) {
				id := momentID(adopted.Ledger.Index, adopted.Ledger.Position().Term, index)
				s.moments = append(s.moments, moment{id, point{index, 0}, Deletion, nobody, loss.deleted})
			}
			f = s.restart(f, growth)
		case manuscriptlog.Erase:
			s.moments, s.runs, f = nil, nil, newFinder(0)
			s.start = &startLength{exact: true}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	s.runs = append(s.runs, f.runs...)
	return s, s.judgeRuns(a)
}

// restart ends a finder's runs, and returns a new one.
func (s *search) restart(f *finder, growth int) *finder {
	s.runs = append(s.runs, f.runs...)
	return newFinder(growth)
}

func (s *search) crossCut(f *finder) *finder {
	next := s.restart(f, f.growth)
	for writer, last := range f.last {
		next.goOnFrom(last)
		if r := f.open[writer]; r != nil && r.keys < typing {
			s.ends[r] = last
		}
	}
	return next
}

// judgeRuns makes a moment of each run that is large.
func (s *search) judgeRuns(a manuscriptlog.Archive) error {
	for _, r := range s.runs {
		last, isOpen := s.ends[r]
		if r.follows != (text.Stamp{}) {
			s.crossesCut = true
			r.carried = s.deletedBefore(r.follows)
		}
		if r.carried+r.deleted < largeDeletion && r.large(s.start.length) {
			if err := s.start.makeExact(a); err != nil {
				return err
			}
		}
		if r.large(s.start.length) {
			s.moments = append(s.moments, moment{stampID(r.stamp), r.point, Deletion, r.member, r.carried + r.deleted})
		} else if isOpen {
			s.crossesCut = true
			s.open = append(s.open, openRun{last, r.carried + r.deleted})
		}
	}
	return nil
}

// deletedBefore returns the count of the run that was open at a cut, given its writer's last edit; or 0.
func (s *search) deletedBefore(last text.Stamp) int {
	if i := slices.IndexFunc(s.open, func(r openRun) bool { return r.last == last }); i >= 0 {
		return s.open[i].deleted
	}
	return s.known.openRunAt(last)
}

func stampID(s text.Stamp) uint64 { return momentID(s.Replica, uint64(s.Cut), uint64(s.Tick)) }

func momentID(parts ...uint64) uint64 {
	var w wire.Writer
	for _, part := range parts {
		w.Fixed(part)
	}
	h := fnv.New64a()
	h.Write(w)
	return h.Sum64()
}

// A startLength is what is known of the length of the text at the start of an archive. Loading a book's snapshot to
// find out would slow every cut. But an edit that names character number 90,000 shows that the book has at least
// that many, which is enough to tell that deleting a sentence did not take half of it.
type startLength struct {
	length int // a lower bound, unless it is exact
	exact  bool
	cut    uint32 // whose numbering that is
}

func (s *startLength) observe(edits []text.Edit) {
	for i := range edits {
		if e := &edits[i]; !s.exact && e.Stamp.Cut == s.cut {
			s.length = max(s.length, int(e.At.Number))
		}
	}
}

func (s *startLength) makeExact(a manuscriptlog.Archive) error {
	if s.exact {
		return nil
	}
	state, err := a.At(a.Base)
	if err == nil {
		s.length = state.Doc.Len()
		s.exact = true
	}
	return err
}

// eachEntry calls f on an archive's entries after an index, until it fails.
func eachEntry(a manuscriptlog.Archive, after uint64, f func(index uint64, e *manuscriptlog.Entry) error) error {
	for _, segment := range a.Segments {
		if err := segment.Each(after, f); err != nil {
			return err
		}
		after = max(after, segment.Last)
	}
	return nil
}

var errFound = errors.New("found")

// stateAt replays an archive up to a point. The ledger stops short of the entry that the point is in.
func stateAt(a manuscriptlog.Archive, p point) (manuscriptlog.State, error) {
	state, err := a.At(p.entry - 1)
	if err != nil || p.edit == 0 {
		return state, err
	}
	err = eachEntry(a, p.entry-1, func(_ uint64, e *manuscriptlog.Entry) error {
		return state.Doc.Batch(func() error {
			for _, edit := range e.Edits[:p.edit] {
				if err := state.Doc.Apply(edit); err != nil && !errors.Is(err, text.ErrInvalid) {
					return err
				}
			}
			return errFound
		})
	})
	if errors.Is(err, errFound) {
		err = nil
	}
	return state, err
}

// maxMarkBytes bounds a reading's marks, each counted on every piece of text that it covers.
const maxMarkBytes = 256 << 20

// withinMaxMarkBytes is the Budget of an automatic version.
func withinMaxMarkBytes(pieces Pieces) error {
	var total int64
	for piece := range pieces(func(a delta.Attribute) int64 { return int64(48 + len(a.Type) + len(a.Name) + len(a.Value)) }) {
		total += piece.Weight + int64(piece.Removals)
		if total > maxMarkBytes {
			return errors.New("its marks would take too much memory")
		}
	}
	return nil
}
