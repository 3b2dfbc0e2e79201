package versions

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
)

// If a cluster keeps history, the first change in each hour of the clock is preceded by a version. So the text at every full hour is kept,
// and a book at rest costs nothing. Such a version says from when the text read so, and until when.
//
//	changes    9:10  9:40        11:05  11:20        14:30
//	versions         └── 9:40 to 11:05  └── 11:20 to 14:30  └── the present text
//
// If the clock has gone back over a full hour, a version ends before it begins. Nothing is exact between those two times.

// An hourEnd is a place in a log at which an hour's changes end.
type hourEnd struct {
	manuscriptlog.Date
	next manuscriptlog.Date // of the next change
}

func (e hourEnd) id() uint64 { return momentID(hourNote, e.Index, e.Time) }

func hourEnds(dates manuscriptlog.Dates, origin uint64) (ends []hourEnd) {
	for i := 1; i < len(dates); i++ {
		if last, next := dates[i-1], dates[i]; last.Hour() != next.Hour() && next.Time != manuscriptlog.Undated && last.Index > origin {
			ends = append(ends, hourEnd{last, next})
		}
	}
	return ends
}

// KeepHours stores the versions that a stored log's dates call for, unless that has been done. The ledger is the one at its end. Each write
// has a timeout of its own. Once it has done as much work as it can afford, it keeps only the last that is left.
func (l Log) KeepHours(timeout func() (context.Context, context.CancelFunc), affords work, a manuscriptlog.StoredLog, ledger *manuscriptlog.Ledger, dates manuscriptlog.Dates, lifetime time.Duration) error {
	replay := replayer{storedLog: a}
	defer replay.close()
	k := keeper{log: l, timeout: timeout}
	for due := hourEnds(dates, ledger.Origin); len(due) > 0; {
		if affords <= 0 {
			due = due[len(due)-1:]
		}
		made := 0
		err := k.update(func(s *Set) error {
			for made = 0; made < len(due) && s.work < workOfAWrite; made++ {
				if err := s.addHour(&replay, due[made], lifetime); err != nil {
					return err
				}
			}
			err := s.dropExcess()
			affords -= s.work
			return err
		})
		if errors.Is(err, ErrDamaged) { // that must not stop a cut in every hour
			return nil
		} else if err != nil {
			return err
		}
		due = due[made:]
	}
	return nil
}

// KeepPresent stores the text at a stored log's end as an hourly version, for a copy that will not have the log. It read so until the given time.
func (l Log) KeepPresent(ctx context.Context, a manuscriptlog.StoredLog, dates manuscriptlog.Dates, until time.Time, lifetime time.Duration) error {
	last := manuscriptlog.Date{Index: a.Last(), Time: dates.Last()}
	end := hourEnd{last, manuscriptlog.Date{Time: max(last.Time, uint64(max(0, until.Unix())))}}
	replay := replayer{storedLog: a}
	defer replay.close()
	return l.Update(ctx, func(s *Set) error { return s.addHour(&replay, end, lifetime) })
}

func (s *Set) addHour(replay *replayer, end hourEnd, lifetime time.Duration) error {
	if slices.Contains(s.handled, end.id()) || end.Index < replay.storedLog.Base {
		return nil
	}
	s.markHandled(end.id())
	erasures, err := s.erasuresIn(replay.storedLog)
	if err != nil {
		return err
	}
	for index, erasure := range erasures {
		if erasure == ofAll && index > end.Index {
			return nil
		}
	}
	state, err := replay.stateAt(point{end.Index + 1, 0})
	if err != nil || state.Doc.Len() == 0 {
		return err
	} else if l := state.Ledger; s.Noted(factErasedOn, l.Branch) && l.Recovery.Open || s.Erasures() > 0 && s.isErasedOnLaterBranch(l) {
		return nil // the lost log may have deleted some of this text before the erasure
	}
	until := time.Unix(int64(end.next.Time), 0).UTC()
	// They expire together, at midnight, since each removal writes the log afresh.
	v := Version{Reason: Hour, Time: until, Until: until, Expires: until.Add(lifetime).Truncate(24 * time.Hour).Add(24 * time.Hour)}
	if end.Time != manuscriptlog.Undated {
		v.Time = time.Unix(int64(end.Time), 0).UTC()
	}
	if end.next.IsLate {
		v.Until = v.Time // the next change may have come at once
	}
	reading := ReadAnyhow(state.Doc, withinMaxMarkBytes)
	s.work += workToRead(reading)
	_, err = s.addFrom(replay.source(), v, reading.Pack())
	return err
}

// isErasedOnLaterBranch reports whether all versions were last erased on a branch that a ledger has yet to begin.
func (s *Set) isErasedOnLaterBranch(l *manuscriptlog.Ledger) bool {
	return !l.HasBranch(s.PlaceOf(factErasure).Branch)
}

// IsHourly reports whether a version is from the end of an hour. It may have been named since.
func (v Version) IsHourly() bool { return !v.Until.IsZero() }
