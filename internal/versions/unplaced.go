package versions

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/store"
)

// Release 1.0 stores versions with no place, and those count wherever the log ends. That is wrong for one that was stored while
// a backup ran, which may be ahead of the backup's text. So a restore gives each of those a place: where the restored log shows
// its text, or else nowhere. For one that is dated after the backup's start, only the log's end will do: an earlier entry may have
// words that were then deleted, and put back too late for the backup.

// unplacedMargin is how long before a backup's start such a version can be dated. An import stores its body up to two minutes
// before its changes are saved, and the rest allows for the servers' clocks.
const unplacedMargin = 5 * time.Minute

// NeedsPlaces reports whether PlaceRestored has work to do on a log of a backup that began at some time.
func NeedsPlaces(log store.Log, data [][]byte, began time.Time) bool {
	if log.Kind != store.Version || strings.Contains(log.Name, "\x00") {
		return false
	}
	records := make([]store.Record, len(data))
	for i := range data {
		records[i].Data = data[i]
	}
	s, _, err := decodeLog(records)
	return err == nil && len(s.unplaced(began)) > 0
}

func (s *Set) unplaced(began time.Time) []Version {
	return slices.DeleteFunc(s.List(), func(v Version) bool {
		return v.Time.Before(began.Add(-unplacedMargin)) || s.findPlace([]any{factVersion, v.ID}) >= 0
	})
}

// PlaceRestored places the versions that may be ahead of a manuscript which has just been restored. Nobody else may be using the
// log. It only appends, so the restore can be repeated. Each part of the work is passed to step, which limits its time.
func (l Log) PlaceRestored(a manuscriptlog.Archive, began time.Time, step func(func(context.Context) error) error) error {
	var records []store.Record
	err := step(func(ctx context.Context) (err error) {
		records, err = l.store.Read(ctx, l.log, 0)
		return err
	})
	if err != nil {
		return err
	}
	s, _, err := decodeLog(records)
	if err != nil {
		return err
	}
	unplaced := s.unplaced(began)
	if len(unplaced) == 0 {
		return nil
	}
	var found map[int]manuscriptlog.Place
	step(func(ctx context.Context) error {
		done := make(chan map[int]manuscriptlog.Place, 1)
		go func() { done <- findTexts(ctx, a, unplaced, began) }()
		select {
		case found = <-done:
		case <-ctx.Done(): // one manuscript that cannot be replayed must not stop the restore
		}
		return nil
	})
	for _, v := range unplaced {
		at, shown := found[v.ID]
		if !shown {
			at = nowhere
		}
		s.setPlace(at, factVersion, v.ID)
	}
	return step(func(ctx context.Context) error { return l.write(ctx, records, s) })
}

// findTexts returns, by their IDs, places at which an archive reads as some versions do. It gives up at damage.
func findTexts(ctx context.Context, a manuscriptlog.Archive, sought []Version, began time.Time) (found map[int]manuscriptlog.Place) {
	defer func() { _ = recover() }()
	found = map[int]manuscriptlog.Place{}
	replay := replayer{archive: a}
	defer replay.close()
	for index := a.Base; index <= a.Last() && ctx.Err() == nil; index++ {
		state, err := replay.stateAt(point{index + 1, 0})
		if err != nil {
			break
		}
		mayBe := func(v Version) bool {
			_, known := found[v.ID]
			return !known && v.Length == state.Doc.Len() && (index == a.Last() || !v.Time.After(began))
		}
		if !slices.ContainsFunc(sought, mayBe) {
			continue
		}
		digest := ReadAnyhow(state.Doc, withinMaxMarkBytes).Pack().Digest()
		for _, v := range sought {
			if mayBe(v) && v.Digest == digest {
				found[v.ID] = state.Ledger.Place()
			}
		}
	}
	return found
}
