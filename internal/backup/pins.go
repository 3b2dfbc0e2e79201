package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/store"
)

// The newest backup holds a pin on the cut that it has of each manuscript, as a laptop would. Every later state then
// keeps that cut, so edits that are written on the restored backup can be placed in any state that a laptop brings back.
//
// It takes those pins by one backup point in each partition; see backup_points.go in package manuscriptlog. While it is being made the one
// before keeps its point too, since nobody knows yet which of them a restore would use:
//
//	                    points
//	Monday's is newest  Monday
//	Write               Monday, Tuesday    if this fails, the next Write drops Tuesday's
//	Confirm             Tuesday            it is stored, and is now the newest
//
// A backup that was written and never confirmed may be stored all the same, and be the one that a restore takes. So its
// point stays until some later backup is confirmed.

// maxUnconfirmed bounds the points of such backups. Beyond it, the oldest gives way.
const maxUnconfirmed = 16

// Owners passes a request to a manuscript's owner, as a server does.
type Owners interface {
	Call(ctx context.Context, name string, op link.Op, id uint64) (link.Report, error)
}

// A Label tells one backup from another.
type Label struct {
	ID   string    `json:"id"`
	Time time.Time `json:"time"` // when it began
}

// point returns the backup's point, which is the same in a cluster that is restored from it.
func (l Label) point() manuscriptlog.BackupPoint {
	return manuscriptlog.BackupPoint{ID: manuscriptlog.BackupPointID(xxhash.Sum64String(l.ID)), Time: uint64(max(0, l.Time.Unix()))}
}

// A series is the cluster's record of which backups hold pins.
type series struct {
	Newest  Label `json:"newest"`  // the newest that has been confirmed
	Begun   Label `json:"begun"`   // the last that has begun since
	Written bool  `json:"written"` // that one's stream is whole

	BackupPoints manuscriptlog.BackupPoints `json:"marks"` // oldest first; see catalog.ReadBackupPoints

	Recovery *uint32 `json:"recovery,omitempty"` // recovery.Setting.LastLoss, when the newest was confirmed; nil before release 1.4

	end store.Pos
}

var seriesLog = catalog.BackupsLog

// ErrSuperseded means that a backup holds no pins, because another has begun since or it was never finished.
var ErrSuperseded = errors.New("this backup is not the last that was begun and finished, so it holds no pins; make another")

func readSeries(ctx context.Context, first store.Store) (s series, err error) {
	err = step(ctx, func(ctx context.Context) error {
		last, err := first.Last(ctx, seriesLog)
		s.end = last.Pos
		if err != nil || last.Number == 0 {
			return err
		}
		if err = json.Unmarshal(last.Data, &s); err == nil {
			s.BackupPoints, err = catalog.BackupPointsIn(last.Data)
		}
		return err
	})
	return s, err
}

// save fails with store.ErrConflict if the series has changed since it was read.
func (s *series) save(ctx context.Context, first store.Store) error {
	data, _ := json.Marshal(s)
	return step(ctx, func(ctx context.Context) (err error) {
		if s.end, err = first.Append(ctx, seriesLog, s.end, data); err != nil {
			return err
		}
		return first.Trim(ctx, seriesLog, s.end.Number, s.end)
	})
}

// checkCurrent fails with store.ErrConflict if the series has changed since it was read or saved.
func (s *series) checkCurrent(ctx context.Context, first store.Store) error {
	last, err := first.Last(ctx, seriesLog)
	if err == nil && last.Pos != s.end {
		return store.ErrConflict
	}
	return err
}

// Newest returns the newest backup that has been confirmed, or the zero Label.
func Newest(ctx context.Context, st store.Store) (Label, error) {
	s, err := readSeries(ctx, st)
	return s.Newest, err
}

// A pinner takes the pins of one backup.
type pinner struct {
	store  store.Store
	owners Owners
	series series
	point  uint64
}

// beginPinning returns once every partition has logged the backup's point.
func beginPinning(ctx context.Context, st store.Store, owners Owners, backup Label) (*pinner, error) {
	s, err := changeSeries(ctx, st, owners, func(s *series) error {
		if !s.Written {
			s.BackupPoints = slices.DeleteFunc(s.BackupPoints, func(m manuscriptlog.BackupPoint) bool { return m == s.Begun.point() })
		}
		if len(s.BackupPoints) > 1+maxUnconfirmed {
			s.BackupPoints = slices.Delete(s.BackupPoints, 1, 2)
		}
		s.Begun, s.Written, s.BackupPoints = backup, false, append(s.BackupPoints, backup.point())
		return nil
	})
	return &pinner{st, owners, s, backup.point().ID}, err
}

// changeSeries saves a change to the series, and has every partition's owner log the points that it then has.
func changeSeries(ctx context.Context, st store.Store, owners Owners, change func(*series) error) (s series, err error) {
	for err = store.ErrConflict; errors.Is(err, store.ErrConflict); {
		if s, err = readSeries(ctx, st); err != nil {
			return s, err
		}
		before, _ := json.Marshal(s)
		err = change(&s)
		if after, _ := json.Marshal(s); err == nil && !bytes.Equal(before, after) {
			err = s.save(ctx, st)
		}
	}
	if err != nil {
		return s, err
	}
	return s, tellOwners(ctx, st, owners, link.ReadBackupPoints)
}

// tellOwners makes a request of each partition.
func tellOwners(ctx context.Context, st store.Store, owners Owners, op link.Op) error {
	return step(ctx, func(ctx context.Context) error {
		partitions, err := catalog.PartitionsOf(ctx, st)
		if err != nil {
			return err
		}
		var group errgroup.Group
		for n := range partitions {
			group.Go(func() error {
				if _, err := owners.Call(ctx, catalog.NameIn(n, partitions), op, 0); err != nil {
					return fmt.Errorf("moving the pins in partition %d: %w", n, err)
				}
				return nil
			})
		}
		return group.Wait()
	})
}

// pin moves the point's row to a manuscript's newest cut, unless it is cut again meanwhile.
func (p *pinner) pin(ctx context.Context, name string) error {
	report, err := p.owners.Call(ctx, name, link.Stat, 0)
	if err == nil {
		report, err = p.owners.Call(ctx, name, link.PinAgain, report.Ledger.PinRequest(p.point))
	}
	if err == nil && !report.BackupPoints.Has(p.point) {
		err = superseded(p.series.checkCurrent(ctx, p.store))
	}
	return err
}

// deferOldPins has a manuscript cut again once the pins of older backups are released. Its owner sees to that by itself, unless
// they are of format 3, or its list has been lost.
func (p *pinner) deferOldPins(ctx context.Context, name string, l *manuscriptlog.Ledger) error {
	for _, point := range l.CostlyBackupPoints() {
		if point == manuscriptlog.InheritedBackupPoint || !p.series.BackupPoints.Has(point) && !l.RowOf(point).IsArchive() {
			_, err := p.owners.Call(ctx, name, link.Defer, point)
			return err
		}
	}
	return nil
}

// holdFor is how long a manuscript's cuts wait for a backup that has died, in seconds.
const holdFor = 30

// pinAndRead pins a manuscript, and calls read with a catalog that has the pin. The owner puts off its cuts meanwhile.
func (p *pinner) pinAndRead(ctx context.Context, name string, read func(*catalog.Catalog) error) error {
	if _, err := p.owners.Call(ctx, name, link.HoldCuts, holdFor); err != nil {
		return err
	}
	defer p.owners.Call(ctx, name, link.HoldCuts, 0)
	if err := p.pin(ctx, name); err != nil {
		return err
	}
	stored, err := catalog.OpenOf(ctx, p.store, name)
	if err != nil {
		return err
	}
	return read(stored)
}

func (p *pinner) finish(ctx context.Context) error {
	p.series.Written = true
	return superseded(p.series.save(ctx, p.store))
}

func superseded(err error) error {
	if errors.Is(err, store.ErrConflict) {
		return ErrSuperseded
	}
	return err
}

// Confirm says that a backup is durably stored, and releases the pins of the one before. It may be repeated.
func Confirm(ctx context.Context, st store.Store, owners Owners, id string) error {
	var lastLoss uint32
	err := step(ctx, func(ctx context.Context) error {
		setting, _, err := recovery.Read(ctx, st)
		lastLoss = setting.LastLoss()
		return err
	})
	if err != nil {
		return err
	}
	_, err = changeSeries(ctx, st, owners, func(s *series) error {
		switch point := s.Begun.point(); {
		case s.Begun.ID == id && s.Written:
			if s.BackupPoints.Has(point.ID) { // or else it is of format 3
				s.BackupPoints = manuscriptlog.BackupPoints{point}
			}
			s.Newest, s.Begun, s.Written, s.Recovery = s.Begun, Label{}, false, &lastLoss
		case s.Newest.ID != id || id == "":
			return ErrSuperseded
		}
		return nil
	})
	return err
}

// ReleaseFiles releases the points of all backup files, until the next is made. One that is being made fails.
func ReleaseFiles(ctx context.Context, st store.Store, owners Owners) error {
	_, err := changeSeries(ctx, st, owners, func(s *series) error {
		s.Begun, s.Written, s.BackupPoints = Label{}, false, s.BackupPoints[:0]
		return nil
	})
	return err
}

// ReleaseArchive releases the points of an archive that the cluster no longer has.
func ReleaseArchive(ctx context.Context, st store.Store, owners Owners) error {
	return tellOwners(ctx, st, owners, link.ForgetArchive)
}
