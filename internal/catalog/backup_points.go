package catalog

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// BackupPoints are all that a partition's log says of backups and the archive. A commit that changes them states them whole, and so does
// the first of each round, so the last statement is all that a new owner needs. They hold from the end of that commit.
type BackupPoints struct {
	Live   manuscriptlog.BackupPoints
	Sealed []byte // the manifest of the archive's newest pass, from when that may be published until it is known to be
}

func (ms BackupPoints) encode() []byte {
	var w wire.Writer
	ms.Live.Write(&w)
	w.Bytes(ms.Sealed)
	return w
}

func decodePoints(b []byte) (ms BackupPoints, err error) {
	r := wire.Reader{Rest: b}
	ms.Live = manuscriptlog.ReadBackupPoints(&r)
	if sealed := r.Bytes(); len(sealed) > 0 {
		ms.Sealed = slices.Clone(sealed)
	}
	return ms, r.Done()
}

// LastBackupPoints returns the points at the end of a partition's log, or nil if it states none.
func LastBackupPoints(records []store.Record) (*BackupPoints, error) {
	var last []byte
	err := eachCommit(records, func(_, _ uint64, points, _ []byte) error {
		if points != nil {
			last = points
		}
		return nil
	})
	if err != nil || last == nil {
		return nil, err
	}
	ms, err := decodePoints(last)
	return &ms, err
}

// ReadBackupPoints returns the points that backup files hold. The cluster's record of its backups decides that, in one append for all
// partitions, and each partition's log has a copy. The position is zero if there is no such record.
func ReadBackupPoints(ctx context.Context, s store.Store) (manuscriptlog.BackupPoints, store.Pos, error) {
	last, err := s.Last(ctx, BackupsLog)
	if err != nil || last.Number == 0 {
		return nil, store.Pos{}, err
	}
	points, err := BackupPointsIn(last.Data)
	var series struct{ Recovery *uint32 }
	if len(points) == 0 || json.Unmarshal(last.Data, &series) != nil || series.Recovery == nil {
		return points, last.Pos, err
	}
	setting, _, err := recovery.Read(ctx, s)
	if id := setting.LastLoss(); id != *series.Recovery { // the record may have gone back too
		points = append(points, manuscriptlog.BackupPoint{ID: manuscriptlog.BackupPointID(uint64(id)), Time: uint64(max(0, setting.Began.Unix())), Lost: true})
	}
	return points, last.Pos, err
}

// BackupPointsIn returns the points in a record of BackupsLog.
func BackupPointsIn(record []byte) (manuscriptlog.BackupPoints, error) {
	var series struct {
		Newest, Begun struct{ Time time.Time }
		BackupPoints  manuscriptlog.BackupPoints `json:"marks"` // missing in format 3
	}
	if err := json.Unmarshal(record, &series); err != nil {
		return nil, fmt.Errorf("the record of backups: %w", err)
	}
	if series.BackupPoints == nil {
		began := max(0, series.Newest.Time.Unix(), series.Begun.Time.Unix())
		return manuscriptlog.BackupPoints{{ID: manuscriptlog.InheritedBackupPoint, Time: uint64(began)}}, nil
	}
	return series.BackupPoints, nil
}

// NameIn returns some name that belongs to a partition, by which a call can reach that partition's owner.
func NameIn(partition, partitions int) string {
	for n := 0; ; n++ {
		if name := strconv.Itoa(n); PartitionOf(name, partitions) == partition {
			return name
		}
	}
}
