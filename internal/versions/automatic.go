package versions

import (
	"cmp"
	"context"
	"errors"
	"hash/fnv"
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

// maxMoments bounds the work that one search can cause. Beyond it, the smallest deletions are left to the next search,
// and get no version if a cut comes first.
const maxMoments = 16

// KeepMoments stores a version from just before each large deletion and each fallback in a manuscript's archive, unless
// that has been done. A cut calls it before it discards the log, so no crash can come between the two. So does anybody
// who lists the versions, so that a writer who has just lost a chapter need not wait for the cut.
func (l Log) KeepMoments(ctx context.Context, a manuscriptlog.Archive, now time.Time, lifetime time.Duration) error {
	var moments []moment
	err := l.compute(func() (err error) {
		moments, err = findMoments(a)
		return err
	})
	if err != nil || len(moments) == 0 {
		return err
	}
	known, err := l.Load(ctx)
	if err != nil {
		return err
	}
	moments = slices.DeleteFunc(moments, func(m moment) bool { return slices.Contains(known.handled, m.id) })
	slices.SortStableFunc(moments, func(a, b moment) int { return cmp.Compare(b.size, a.size) })
	moments = moments[:min(len(moments), maxMoments)]
	slices.SortStableFunc(moments, func(a, b moment) int { return a.point.compare(b.point) })

	for _, m := range moments {
		v := Version{Reason: m.reason, Time: now, Expires: now.Add(lifetime)}
		if err := l.Update(ctx, func(s *Set) error { return s.addMoment(a, m, v) }); err != nil {
			return err
		}
	}
	return nil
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
	_, err = s.Add(v, readingOf(state.Doc))
	return err
}

// findMoments searches an archive's entries. It usually has no need to load the text.
func findMoments(a manuscriptlog.Archive) ([]moment, error) {
	var moments []moment
	var runs []*run
	start, err := newStartLength(a)
	if err != nil {
		return nil, err
	}
	f := newFinder(0)
	err = eachEntry(a, a.Base, func(index uint64, e *manuscriptlog.Entry) error {
		switch e.Kind {
		case manuscriptlog.Edits:
			start.observe(e.Edits)
			f.entry(index, e.Member, e.Edits)
		case manuscriptlog.Fallback:
			id := momentID(e.Replica, index, 0)
			moments = append(moments, moment{id, point{index, 0}, Fallback, e.Member, largeDeletion})
		case manuscriptlog.Cut: // the next cut's search starts here, and must find the same runs
			runs = append(runs, f.runs...)
			f = newFinder(f.growth)
		case manuscriptlog.Adopt:
			// The state may come from after a large deletion whose version was lost together with the log.
			adopted, err := manuscriptlog.LoadSnapshot(e.Snapshot)
			if err = cmp.Or(err, start.makeExact(a)); err != nil {
				return err
			}
			growth := adopted.Doc.Len() - start.length
			loss := run{state: state{growth: f.growth}, deleted: f.growth - growth}
			if loss.large(start.length) {
				id := momentID(adopted.Ledger.Index, adopted.Ledger.Position().Term, index)
				moments = append(moments, moment{id, point{index, 0}, Deletion, nobody, loss.deleted})
			}
			runs = append(runs, f.runs...)
			f = newFinder(growth)
		case manuscriptlog.Erase:
			moments, runs, f = nil, nil, newFinder(0)
			*start = startLength{exact: true}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}

	for _, r := range append(runs, f.runs...) {
		if r.deleted < largeDeletion && r.large(start.length) {
			if err := start.makeExact(a); err != nil {
				return nil, err
			}
		}
		if r.large(start.length) {
			id := momentID(r.stamp.Replica, uint64(r.stamp.Cut), uint64(r.stamp.Tick))
			moments = append(moments, moment{id, r.point, Deletion, r.member, r.deleted})
		}
	}
	return moments, nil
}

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

func newStartLength(a manuscriptlog.Archive) (*startLength, error) {
	if len(a.Snapshot) == 0 {
		return &startLength{exact: true}, nil
	}
	ledger, _, err := manuscriptlog.SplitSnapshot(a.Snapshot)
	if err != nil {
		return nil, err
	}
	return &startLength{cut: ledger.Newest().Cut}, nil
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

// readingOf returns a document's formatted text. A hostile writer can overlap marks so that this would take any amount
// of memory. Then it returns the words alone, because the cut that is waiting must not be held up for ever.
func readingOf(doc *text.Doc) delta.Delta {
	weigh := func(a delta.Attribute) int64 { return int64(48 + len(a.Type) + len(a.Name) + len(a.Value)) }
	var total int64
	for piece := range doc.Pieces(weigh) {
		total += piece.Weight + int64(piece.Removals)
		if total > maxMarkBytes {
			return delta.Delta{{Insert: doc.Text()}}
		}
	}
	return doc.Delta()
}
