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

// Marks are all that a partition's log says of backups and the archive. A commit that changes them states them whole, and so does
// the first of each round, so the last statement is all that a new owner needs. They hold from the end of that commit.
type Marks struct {
	Live   manuscriptlog.Marks
	Sealed []byte // the manifest of the archive's newest pass, from when that may be published until it is known to be
}

func (ms Marks) encode() []byte {
	var w wire.Writer
	ms.Live.Write(&w)
	w.Bytes(ms.Sealed)
	return w
}

func decodeMarks(b []byte) (ms Marks, err error) {
	r := wire.Reader{Rest: b}
	ms.Live = manuscriptlog.ReadMarks(&r)
	if sealed := r.Bytes(); len(sealed) > 0 {
		ms.Sealed = slices.Clone(sealed)
	}
	return ms, r.Done()
}

// LastMarks returns the marks at the end of a partition's log, or nil if it states none.
func LastMarks(records []store.Record) (*Marks, error) {
	var last []byte
	err := eachCommit(records, func(_ uint64, marks, _ []byte) error {
		if marks != nil {
			last = marks
		}
		return nil
	})
	if err != nil || last == nil {
		return nil, err
	}
	ms, err := decodeMarks(last)
	return &ms, err
}

// ReadBackupMarks returns the marks that backup files hold. The cluster's record of its backups decides that, in one append for all
// partitions, and each partition's log has a copy. The position is zero if there is no such record.
func ReadBackupMarks(ctx context.Context, s store.Store) (manuscriptlog.Marks, store.Pos, error) {
	last, err := s.Last(ctx, BackupsLog)
	if err != nil || last.Number == 0 {
		return nil, store.Pos{}, err
	}
	marks, err := BackupMarksIn(last.Data)
	var series struct{ Recovery *uint32 }
	if len(marks) == 0 || json.Unmarshal(last.Data, &series) != nil || series.Recovery == nil {
		return marks, last.Pos, err
	}
	setting, _, err := recovery.Read(ctx, s)
	if id := setting.LastLoss(); id != *series.Recovery { // the record may have gone back too
		marks = append(marks, manuscriptlog.Mark{ID: manuscriptlog.MarkID(uint64(id)), Time: uint64(max(0, setting.Began.Unix())), Lost: true})
	}
	return marks, last.Pos, err
}

// BackupMarksIn returns the marks in a record of BackupsLog.
func BackupMarksIn(record []byte) (manuscriptlog.Marks, error) {
	var series struct {
		Newest, Begun struct{ Time time.Time }
		Marks         manuscriptlog.Marks // missing in format 3
	}
	if err := json.Unmarshal(record, &series); err != nil {
		return nil, fmt.Errorf("the record of backups: %w", err)
	}
	if series.Marks == nil {
		began := max(0, series.Newest.Time.Unix(), series.Begun.Time.Unix())
		return manuscriptlog.Marks{{ID: manuscriptlog.InheritedMark, Time: uint64(began)}}, nil
	}
	return series.Marks, nil
}

// NameIn returns some name that belongs to a partition, by which a call can reach that partition's owner.
func NameIn(partition, partitions int) string {
	for n := 0; ; n++ {
		if name := strconv.Itoa(n); PartitionOf(name, partitions) == partition {
			return name
		}
	}
}
