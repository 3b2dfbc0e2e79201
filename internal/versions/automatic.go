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
	id uint64 // the same whenever the log is searched
	state
	reason Reason
	member int // whose change follows, or nobody
	size   int // characters that the change deletes

	relogged uint64 // a second id, which stays the same if an adoption logs the entry again; 0 if id does

	adopted *manuscriptlog.Ledger // that of the state whose adoption is the change, if any
	run     *run                  // that is the change, if any
}

const nobody = -1

func (m moment) author(l *manuscriptlog.Ledger) string {
	if m.member == nobody || m.member >= len(l.Members) {
		return ""
	}
	return l.Members[m.member].Name
}

// maxMoments is how many versions one write adds at most, and how many a cut still makes once it has spent its work.
const maxMoments = 16

// maxPerCut is how many versions a cut makes from the whole text.
const maxPerCut = 1000

// KeepMoments stores a version from just before each large deletion and each fallback in a manuscript's stored log, unless
// that has been done. Whoever lists the versions calls it, so that a writer who has just lost a chapter need not wait for
// the cut. If there are very many, it leaves the smallest to the next call. It keeps the stored log's bases too.
func (l Log) KeepMoments(ctx context.Context, a manuscriptlog.StoredLog, now time.Time, lifetime time.Duration) error {
	return keeper{l, a, now, lifetime, maxMoments, workOfACut, func() (context.Context, context.CancelFunc) { return ctx, func() {} }}.keep()
}

// KeepAllMoments is KeepMoments for a cut, which discards the log afterwards and so may leave nothing for later. Each of
// its steps has a timeout of its own. Once it has done about as much work as the cut affords, it reads the whole text only for
// the most needed. See gather.go for the rest.
func (l Log) KeepAllMoments(timeout func() (context.Context, context.CancelFunc), affords work, a manuscriptlog.StoredLog, now time.Time, lifetime time.Duration) error {
	return keeper{l, a, now, lifetime, maxPerCut, min(affords, workOfACut), timeout}.keep()
}

// A keeper makes the versions that a stored log calls for.
type keeper struct {
	log       Log
	storedLog manuscriptlog.StoredLog
	now       time.Time
	lifetime  time.Duration
	most      int // versions
	affords   work
	timeout   func() (context.Context, context.CancelFunc)
}

func (k keeper) keep() error {
	err := k.timed(func(ctx context.Context) error { return k.log.keepBasesIn(ctx, k.storedLog, k.now, k.lifetime) })
	if err != nil {
		return err
	}
	for {
		if err := k.keepMoments(); !errors.Is(err, ErrErasedMeanwhile) {
			return err
		}
	}
}

func (k keeper) version(reason Reason) Version {
	return Version{Reason: reason, Time: k.now, Expires: k.now.Add(k.lifetime)}
}

func (k keeper) timed(do func(context.Context) error) error {
	ctx, cancel := k.timeout()
	defer cancel()
	return do(ctx)
}

func (k keeper) update(change func(*Set) error) error {
	return k.timed(func(ctx context.Context) error { return k.log.Update(ctx, change) })
}

func (k keeper) keepMoments() error {
	found, due, err := k.search()
	if err != nil {
		return err
	}
	replay := replayer{storedLog: k.storedLog}
	defer replay.close()
	var recent knownReading
	kept := map[uint64]bool{}
	for left := k.affords; len(due) > 0; {
		if left <= 0 {
			due = mostNeeded(due, maxMoments)
		}
		var made int
		var spent work
		err := k.update(func(s *Set) error {
			if erasures, err := s.erasuresIn(k.storedLog); err != nil || !maps.Equal(erasures, found.erasures) {
				return cmp.Or(err, ErrErasedMeanwhile)
			}
			s.recent, recent = recent, knownReading{} // it may take hundreds of megabytes, so only the latest is held
			for made = 0; made < min(len(due), maxMoments) && s.work < workOfAWrite; made++ {
				m := due[made]
				if err := s.addMoment(&replay, m, k.version(m.reason)); err != nil {
					return err
				}
			}
			recent = s.recent
			err := s.dropExcess()
			spent = s.work
			return err
		})
		if err != nil {
			return err
		}
		for _, m := range due[:made] {
			kept[m.id] = true
		}
		due, left = due[made:], left-spent
	}
	if k.most == maxPerCut { // or the next call makes the rest
		recent = knownReading{}
		rest := slices.DeleteFunc(found.moments, func(m moment) bool { return kept[m.id] || found.known.hasHandled(m) })
		if err := k.gather(found, rest); err != nil {
			return err
		}
	}
	if len(found.open) == 0 {
		return nil
	}
	return k.update(func(s *Set) error {
		for _, r := range found.open {
			s.noteOpenRun(r)
		}
		return nil
	})
}

// search returns what the stored log holds, and the moments that are to get a version now, in order.
func (k keeper) search() (found *search, due []moment, err error) {
	// The first search saves many cuts from reading the versions.
	known := new(Set)
	searchOnce := func() (err error) {
		found, err = searchStoredLog(k.storedLog, known)
		return err
	}
	if err := k.log.compute(searchOnce); err != nil || len(found.moments) == 0 && !found.crossesCut {
		return found, nil, err
	}
	err = k.timed(func(ctx context.Context) (err error) {
		known, err = k.log.Load(ctx)
		return err
	})
	if errors.Is(err, ErrDamaged) && len(found.moments) == 0 {
		return new(search), nil, nil // damaged versions must not stop every cut that follows a correction
	}
	if err == nil {
		err = k.log.compute(searchOnce)
	}
	if err == nil && len(found.moments) > maxMoments {
		err = k.log.compute(func() error { return found.start.makeExact(k.storedLog) })
	}
	if err != nil {
		return nil, nil, err
	}
	due, err = k.withoutErased(slices.DeleteFunc(found.thatFit(), known.hasHandled))
	return found, mostNeeded(due, k.most), err
}

// withoutErased leaves out the adoptions of states whose log had been lost when all the versions were last erased. Whatever such a
// state has deleted was deleted before that, though old disks may have hidden it.
func (k keeper) withoutErased(moments []moment) ([]moment, error) {
	if !slices.ContainsFunc(moments, func(m moment) bool { return m.adopted != nil }) {
		return moments, nil
	}
	var bases *Set
	err := k.timed(func(ctx context.Context) (err error) {
		bases, err = k.log.bases().Load(ctx)
		return err
	})
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(moments, func(m moment) bool {
		if m.adopted == nil {
			return false
		}
		erased, err := bases.predatesErasure(m.adopted)
		return erased && err == nil
	}), nil
}

// thatFit returns the moments in order, less those whose versions would only push out each other. There is room for few
// versions of a text that is stored whole, and each takes seconds.
func (s *search) thatFit() []moment {
	var usual, whole []moment
	for _, m := range s.moments {
		if 2*(s.start.length+m.growth) > maxCompared {
			whole = append(whole, m)
		} else {
			usual = append(usual, m)
		}
	}
	return mostNeeded(append(usual, mostNeeded(whole, maxMoments)...), maxPerCut)
}

// mostNeeded returns up to n moments, in order. Those within their writer's share come first, and then the largest. It
// always keeps the earliest, as its version has all the text that is older.
func mostNeeded(moments []moment, n int) []moment {
	slices.SortStableFunc(moments, byPoint)
	if len(moments) <= n {
		return moments
	}
	spared := withinShares(moments, n, func(m moment) (int, int) { return m.member, 1 })
	var kept, rest []moment
	for i, m := range moments {
		if spared[i] {
			kept = append(kept, m)
		} else {
			rest = append(rest, m)
		}
	}
	slices.SortStableFunc(rest, func(a, b moment) int { return cmp.Compare(b.size, a.size) })
	kept = append(kept, rest...)[:n]
	slices.SortStableFunc(kept, byPoint)
	return kept
}

func byPoint(a, b moment) int { return a.point.compare(b.point) }

// addMoment leaves it to the caller to drop what is beyond the limits.
func (s *Set) addMoment(replay *replayer, m moment, v Version) error {
	if s.hasHandled(m) {
		return nil // another server was quicker
	}
	s.markMoment(m)
	state, err := replay.stateAt(m.point)
	if err != nil || state.Doc.Len() == 0 {
		return err
	}
	v.Author = m.author(state.Ledger)
	reading := ReadAnyhow(state.Doc, withinMaxMarkBytes)
	s.work += workToRead(reading)
	if m.reason == Deletion || m.reason == Gathered {
		// The deletion may be that of text which verdicts had hidden, and then the version is there to bring it back.
		reading = reading.Undropped()
	}
	from := replay.source()
	from.Planned = m.reason == Gathered // the log has never had that text
	_, err = s.addFrom(from, v, reading.Pack())
	return err
}

// A search is what a stored log's entries hold.
type search struct {
	moments    []moment
	open       []openRun          // at its cuts and erasures, and not yet large
	crossesCut bool               // some run is open at one of those, or may go on from one that was
	erasures   map[uint64]erasure // by the index of the entry that each follows

	breaks []uint64 // the entries after which characters have other names

	known *Set
	start *startLength
	runs  []*run
	ends  map[*run]text.Stamp // for those that are open at the end of a window: their writer's last edit
}

// searchStoredLog takes into account what a set has noted of erasures and of earlier windows. It usually has no need to load
// the text.
func searchStoredLog(a manuscriptlog.StoredLog, known *Set) (s *search, err error) {
	s = &search{known: known, start: &startLength{exact: true}, ends: map[*run]text.Stamp{}}
	if s.erasures, err = known.erasuresIn(a); err != nil {
		return nil, err
	}
	ledger, err := a.LedgerAt(a.Base)
	if err != nil {
		return nil, err
	}
	if len(a.Snapshot) > 0 {
		s.start = new(startLength)
		if s.start.length, err = a.LeastLength(); err != nil {
			return nil, err
		}
	}
	f := newFinder(0, ledger.Members)
	var moments, runs int // that were found up to the last adoption; the entries that it logs again do not precede those
	err = eachEntry(a, a.Base, func(index uint64, e *manuscriptlog.Entry) error {
		if s.erasures[index-1] != 0 {
			s.endWindow(f, ledger)
			f = newFinder(f.growth, ledger.Members)
		}
		if e.Kind == manuscriptlog.Cut { // before it renumbers the members
			s.endWindow(f, ledger)
		}
		if err := ledger.Apply(e); err != nil {
			return err
		}
		if e.Kind == manuscriptlog.Cut || e.Kind == manuscriptlog.Adopt {
			s.breaks = append(s.breaks, index)
		}
		switch e.Kind {
		case manuscriptlog.Edits:
			f.entry(index, e.Member, e.Edits)
		case manuscriptlog.Fallback:
			id, relogged := momentID(e.Replica, index, 0), momentID(fallbackNote, e.Replica, ledger.Members[e.Member].Count, 0)
			s.moments = append(s.moments, moment{id, state{point{index, 0}, f.growth}, Fallback, e.Member, largeDeletion, relogged, nil, nil})
		case manuscriptlog.Cut: // the next cut's search starts here, and must find the same runs
			f = newFinder(f.growth, ledger.Members)
		case manuscriptlog.Adopt:
			// The state may come from after a large deletion whose version was lost together with the log. That deletion is older
			// than any erasure since the restore.
			adopted, err := manuscriptlog.ThawSnapshot(e.Snapshot)
			if err = cmp.Or(err, s.start.makeExact(a)); err != nil {
				return err
			}
			growth := adopted.Doc.Len() - s.start.length
			loss := run{state: state{growth: f.growth}, deleted: f.growth - growth}
			if loss.large(s.start.length) && !known.Noted(factErasedOn, ledger.Branch) {
				id := momentID(adopted.Ledger.Index, adopted.Ledger.Position().Term, index)
				s.moments = append(s.moments, moment{id, state{point{index, 0}, f.growth}, Deletion, nobody, loss.deleted, 0, adopted.Ledger, nil})
			}
			s.runs = append(s.runs, f.runs...)
			f = newFinder(growth, nil)
			moments, runs = len(s.moments), len(s.runs)
		case manuscriptlog.Erase:
			s.moments, s.runs, f = nil, nil, newFinder(0, nil)
			s.start = &startLength{exact: true}
			moments, runs = 0, 0
		}
		if s.erasures[index] == ofAll {
			s.moments = s.moments[:moments]
			for _, r := range slices.Concat(s.runs[runs:], f.runs) {
				r.erased = true
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	s.runs = append(s.runs, f.runs...)
	return s, s.judgeRuns(a)
}

// endWindow takes a finder's runs, and notes those that their writers may go on with.
func (s *search) endWindow(f *finder, ledger *manuscriptlog.Ledger) {
	s.runs = append(s.runs, f.runs...)
	for writer, r := range f.open {
		if r.keys < typing {
			s.ends[r] = ledger.Members[writer].Last
		}
	}
	for writer := range ledger.Members {
		// A count is noted under its writer's last edit. So if that one has neither deleted nor typed, an empty run passes it on.
		before, last := f.before[writer], ledger.Members[writer].Last
		if f.open[writer] == nil && f.keys[writer] < typing && before != (text.Stamp{}) && before != last {
			r := &run{follows: before}
			s.runs, s.ends[r] = append(s.runs, r), last
		}
	}
}

// judgeRuns makes a moment of each run that is large.
func (s *search) judgeRuns(a manuscriptlog.StoredLog) error {
	for _, r := range s.runs {
		last, isOpen := s.ends[r]
		if r.follows != (text.Stamp{}) {
			s.crossesCut = true
			r.carried = s.deletedBefore(r.follows)
		}
		if r.carried+r.deleted == 0 {
			continue
		}
		if r.carried+r.deleted < largeDeletion && r.large(s.start.length) {
			if err := s.start.makeExact(a); err != nil {
				return err
			}
		}
		if large := r.large(s.start.length); large && !r.erased {
			s.moments = append(s.moments, moment{stampID(r.stamp), r.state, Deletion, r.member, r.carried + r.deleted, 0, nil, r})
		} else if !large && isOpen {
			s.crossesCut = true
			s.open = append(s.open, openRun{last, r.carried + r.deleted})
		}
	}
	return nil
}

// deletedBefore returns the count of the run that was open at the end of a window, given its writer's last edit; or 0.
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

// A startLength is what is known of the length of the text at the start of a stored log. Loading a book's snapshot to
// find out would slow every cut. But the snapshot counts its bytes, which is enough to tell that deleting a sentence did not take
// half of it.
type startLength struct {
	length int // a lower bound, unless it is exact
	exact  bool
}

func (s *startLength) makeExact(a manuscriptlog.StoredLog) error {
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

// eachEntry calls f on a stored log's entries after an index, until it fails.
func eachEntry(a manuscriptlog.StoredLog, after uint64, f func(index uint64, e *manuscriptlog.Entry) error) error {
	for _, segment := range a.Segments {
		if err := segment.Each(after, f); err != nil {
			return err
		}
		after = max(after, segment.Last)
	}
	return nil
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
