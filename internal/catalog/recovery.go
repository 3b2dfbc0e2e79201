package catalog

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

// Recovery is the cluster's setting for recovering from a restore. Each owner puts a manuscript into recovery when it
// first logs anything for it, so a restore writes the manuscripts themselves unchanged.
//
// Owners read it when they take a partition over, and again every second.
type Recovery struct {
	Key          []byte    // from which the MACs of positions derive; a backup carries it through a restore
	ID           uint32    // random and not 0, for each restore; 0 if there has been none
	Began, Until time.Time // ReportLoss may move both on
	Loss         bool      // the store has lost edits by itself, and was not restored; see loss.go
	Report       uint32    // changes at random whenever ReportLoss is called; 0 until then

	Gaps map[string]manuscriptlog.Gap // by manuscript; see gaps.go. Each is forgotten once it is closed, or the recovery ends.
}

// Open reports whether the recovery is under way. One that lasts no time is over by every clock, however it was dated.
func (r Recovery) Open(now time.Time) bool {
	return r.ID != 0 && r.Until.After(r.Began) && now.Before(r.Until)
}

// RecoveryLog holds the setting in its last record.
var RecoveryLog = store.Log{Kind: store.Setting, Name: "recovery"}

// BackupsLog is where package backup notes which backups hold pins. It is empty if the cluster has never begun one.
var BackupsLog = store.Log{Kind: store.Setting, Name: "backups"}

// Encode returns the setting as a record.
func (r Recovery) Encode() []byte {
	w := wire.Writer{wire.Version}
	w.Bytes(r.Key)
	w.Uint32(r.ID)
	w.Uint(uint64(max(0, r.Began.Unix())))
	w.Uint(uint64(max(0, r.Until.Unix())))
	w.Uint32(r.Report)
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

// ReadRecovery returns the setting, and where its log ends. Its Key is nil if no owner has ever started.
func ReadRecovery(ctx context.Context, s store.Store) (Recovery, store.Pos, error) {
	last, err := s.Last(ctx, RecoveryLog)
	if err != nil || last.Number == 0 {
		return Recovery{}, last.Pos, err
	}
	setting, err := DecodeRecovery(last.Data)
	return setting, last.Pos, err
}

// DecodeRecovery is the inverse of Encode.
func DecodeRecovery(record []byte) (Recovery, error) {
	r := wire.Reader{Rest: record}
	if err := r.Version(); err != nil {
		return Recovery{}, err
	}
	seconds := func() time.Time { return time.Unix(int64(r.Upto(1<<40)), 0) }
	setting := Recovery{Key: r.Bytes(), ID: r.Uint32(), Began: seconds(), Until: seconds()}
	if r.Format > wire.OldestVersion {
		setting.Report = r.Uint32()
	}
	setting.Loss = r.More() && r.Bool()
	for r.More() && r.Err == nil {
		setting.AddGap(r.Text(), manuscriptlog.Gap{Branch: r.Uint32(), Last: r.Uint()})
	}
	return setting, r.Done()
}

// ChangeRecovery changes the setting, and tries again if somebody else does so meanwhile.
// To begin a recovery, set all of its fields; to end one, set Until to Began.
func ChangeRecovery(ctx context.Context, s store.Store, change func(*Recovery)) (Recovery, error) {
	for {
		setting, end, err := ReadRecovery(ctx, s)
		if err != nil {
			return setting, err
		}
		before := string(setting.Encode())
		if change(&setting); string(setting.Encode()) == before {
			return setting, nil
		}
		if _, err = s.Append(ctx, RecoveryLog, end, setting.Encode()); !errors.Is(err, store.ErrConflict) {
			return setting, err
		}
	}
}

// DefaultRecovery is how long a cluster waits for the laptops that hold what it has lost.
const DefaultRecovery = 14 * 24 * time.Hour

// BeginAfterLoss makes the setting that of a new recovery, which no restore has begun.
func (r *Recovery) BeginAfterLoss(random uint32, now time.Time) {
	if !r.Open(now) {
		r.Gaps = nil
	}
	r.ID, r.Began, r.Until, r.Loss = random|1, now, now.Add(DefaultRecovery), true
}

// ReportLoss begins a recovery, for a store that may have lost confirmed writes. Each of its nodes may report the same
// loss, at each start. So a recovery that is under way keeps its id: another would shut its laptops out. But the loss may
// as well be a new one, and then whoever was back before may hold lost edits again. So the recovery counts from now.
func ReportLoss(ctx context.Context, s store.Store, random uint32, now time.Time) error {
	_, err := ChangeRecovery(ctx, s, func(r *Recovery) {
		if !r.Open(now) {
			r.BeginAfterLoss(random, now)
		}
		r.Loss = true
		r.Report += random | 1
		if now.After(r.Began) {
			r.Began = now
		}
		if until := now.Add(DefaultRecovery); until.After(r.Until) {
			r.Until = until
		}
	})
	return err
}

// RecoveryEvery is how often owners look whether a recovery has begun or ended.
const RecoveryEvery = time.Second
