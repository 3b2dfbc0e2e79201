package recovery

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// A Setting is the cluster's, for recovering from a restore. Each owner puts a manuscript into recovery when it
// first logs anything for it, so a restore writes the manuscripts themselves unchanged.
//
// Owners read it when they take a partition over, and again every second.
type Setting struct {
	Key          []byte    // from which the MACs of positions derive; a backup carries it through a restore
	ID           uint32    // random and not 0, for each restore; 0 if there has been none
	Began, Until time.Time // ReportLoss may move both on
	Loss         bool      // the store has lost edits by itself, and was not restored
	Report       uint32    // changes at random whenever ReportLoss is called; 0 until then

	Gaps map[string]manuscriptlog.Gap // by manuscript; see gaps.go in package partition. Each is forgotten once it is closed, or the recovery ends.

	Lapses []Lapse // of this and all earlier restores and losses; a backup carries them
}

// Open reports whether the recovery is under way. One that lasts no time is over by every clock, however it was dated.
func (r Setting) Open(now time.Time) bool {
	return r.ID != 0 && r.Until.After(r.Began) && now.Before(r.Until)
}

// LastLoss changes with each restore and each loss.
func (r Setting) LastLoss() uint32 { return r.ID + r.Report }

// Log holds the setting in its last record.
var Log = store.Log{Kind: store.Setting, Name: "recovery"}

// Encode returns the setting as a record.
func (r Setting) Encode() []byte {
	w := wire.Writer{wire.Version}
	w.Bytes(r.Key)
	w.Uint32(r.ID)
	w.Uint(uint64(max(0, r.Began.Unix())))
	w.Uint(uint64(max(0, r.Until.Unix())))
	w.Uint32(r.Report)
	writeLapses(&w, r.Lapses)
	if r.Loss && r.Until.After(r.Began) { // neither that nor the gaps outlast the recovery
		w.Bool(true)
		for _, name := range slices.Sorted(maps.Keys(r.Gaps)) {
			w.Text(name)
			w.Uint32(r.Gaps[name].Branch)
			w.Uint(r.Gaps[name].Last)
		}
	}
	return w
}

// Read returns the setting, and where its log ends. Its Key is nil if no owner has ever started.
func Read(ctx context.Context, s store.Store) (Setting, store.Pos, error) {
	last, err := s.Last(ctx, Log)
	if err != nil || last.Number == 0 {
		return Setting{}, last.Pos, err
	}
	setting, err := Decode(last.Data)
	return setting, last.Pos, err
}

// Decode is the inverse of Encode.
func Decode(record []byte) (Setting, error) {
	r := wire.Reader{Rest: record}
	if err := r.Version(); err != nil {
		return Setting{}, err
	}
	seconds := func() time.Time { return time.Unix(int64(r.Upto(1<<40)), 0) }
	setting := Setting{Key: r.Bytes(), ID: r.Uint32(), Began: seconds(), Until: seconds()}
	if r.Format > wire.OldestVersion {
		setting.Report = r.Uint32()
	}
	if r.Format > 6 {
		setting.Lapses = readLapses(&r)
	}
	setting.Loss = r.More() && r.Bool()
	for r.More() && r.Err == nil {
		setting.AddGap(r.Text(), manuscriptlog.Gap{Branch: r.Uint32(), Last: r.Uint()})
	}
	return setting, r.Done()
}

// Change changes the setting, and tries again if somebody else does so meanwhile.
// To begin a recovery, set all of its fields; to end one, set Until to Began.
func Change(ctx context.Context, s store.Store, change func(*Setting)) (Setting, error) {
	for {
		setting, end, err := Read(ctx, s)
		if err != nil {
			return setting, err
		}
		before := string(setting.Encode())
		if change(&setting); string(setting.Encode()) == before {
			return setting, nil
		}
		if _, err = s.Append(ctx, Log, end, setting.Encode()); !errors.Is(err, store.ErrConflict) {
			return setting, err
		}
	}
}

// DefaultPeriod is how long a cluster waits for the laptops that hold what it has lost.
const DefaultPeriod = 14 * 24 * time.Hour

// BeginAfterLoss makes the setting that of a new recovery, which no restore has begun.
func (r *Setting) BeginAfterLoss(random uint32, now time.Time) {
	if !r.Open(now) {
		r.Gaps = nil
	}
	r.ID, r.Began, r.Until, r.Loss = random|1, now, now.Add(DefaultPeriod), true
	r.AddLapse(nil, now)
}

// ReportLoss begins a recovery, for a store that may have lost confirmed writes. Each of its nodes may report the same
// loss, at each start. So a recovery that is under way keeps its id: another would shut its laptops out. But the loss may
// as well be a new one, and then whoever was back before may hold lost edits again. So the recovery counts from now.
func ReportLoss(ctx context.Context, s store.Store, random uint32, now time.Time) error {
	_, err := Change(ctx, s, func(r *Setting) {
		if !r.Open(now) {
			r.BeginAfterLoss(random, now)
		}
		r.Loss = true
		r.AddLapse(nil, now)
		r.Report += random | 1
		if now.After(r.Began) {
			r.Began = now
		}
		if until := now.Add(DefaultPeriod); until.After(r.Until) {
			r.Until = until
		}
	})
	return err
}

// ReadEvery is how often owners look whether a recovery has begun or ended.
const ReadEvery = time.Second

// AddGap records a manuscript's gap.
func (r *Setting) AddGap(name string, gap manuscriptlog.Gap) {
	if r.Gaps == nil {
		r.Gaps = map[string]manuscriptlog.Gap{}
	}
	r.Gaps[name] = gap
}

// Lacks reports whether a manuscript with this ledger has a gap that it has neither filled nor given up.
func (r Setting) Lacks(name string, l *manuscriptlog.Ledger) bool {
	givenUp := r.HasBegunIn(l) && !l.Recovery.Open
	return !l.Fills(r.Gaps[name]) && !givenUp
}

// HasBegunIn reports whether a manuscript with this ledger has logged the recovery.
func (r Setting) HasBegunIn(l *manuscriptlog.Ledger) bool {
	return l.HasBranch(l.BranchFor(r.ID, r.Report))
}
