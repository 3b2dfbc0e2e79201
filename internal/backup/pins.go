package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/store"
)

// The newest backup holds a pin on the cut that it has of each manuscript, as a laptop would. Every later state then
// keeps that cut, so edits that are written on the restored backup can be placed in any state that a laptop brings back.
//
// While a backup is being made there are two pins, since nobody knows yet which backup a restore would use:
//
//	                    held   pending
//	Monday's is newest  cut 4
//	Write               cut 4  cut 9     a later Write replaces the pending pin
//	Confirm             cut 9            Tuesday's is stored, and is now the newest
//
// Confirm works through the manuscripts one by one, so it first records that the backup is complete. If it is
// interrupted, the next Write finishes its work before it replaces any pending pin.
//
// A backup that was written and never confirmed may be stored all the same, and be the one that a restore takes. So the
// next Write first has its pins kept beside the two, until some later backup is confirmed.

// Owners passes a request to a manuscript's owner, as a server does.
type Owners interface {
	Call(ctx context.Context, name string, op link.Op, id uint64) (link.Report, error)
}

// A Label tells one backup from another.
type Label struct {
	ID   string    `json:"id"`
	Time time.Time `json:"time"` // when it began
}

// A series is the cluster's record of which backups hold pins.
type series struct {
	Newest    Label `json:"newest"`    // the newest that has been confirmed
	Releasing bool  `json:"releasing"` // the one before it may still hold pins; there is then none begun
	Begun     Label `json:"begun"`     // the one that the pending pins are for
	Written   bool  `json:"written"`   // that one's stream is whole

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
		return json.Unmarshal(last.Data, &s)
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
}

func beginPinning(ctx context.Context, st store.Store, owners Owners, backup Label) (*pinner, error) {
	for {
		s, err := readSeries(ctx, st)
		if err == nil && s.Releasing {
			err = s.release(ctx, st, owners)
		}
		if err == nil && s.Written {
			err = s.eachPending(ctx, st, owners, link.BackupKeep)
		}
		if err == nil {
			s.Begun, s.Written = backup, false
			err = s.save(ctx, st)
		}
		if !errors.Is(err, store.ErrConflict) {
			return &pinner{st, owners, s}, err
		}
	}
}

// isPinned reports whether a manuscript needs no further pin to go into a backup as it is.
func isPinned(l *manuscriptlog.Ledger) bool {
	held, pending := l.Backup()
	newest := l.Newest().Cut
	return l.Index == 0 || l.Erased || held == newest || pending == newest
}

func (p *pinner) pin(ctx context.Context, name string) error {
	if err := p.series.checkCurrent(ctx, p.store); err != nil {
		return superseded(err) // this would move the other backup's pin
	}
	_, err := p.owners.Call(ctx, name, link.BackupBegin, 0)
	return err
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
	for {
		s, err := readSeries(ctx, st)
		switch {
		case err != nil:
		case s.Begun.ID == id && s.Written:
			s = series{Newest: s.Begun, Releasing: true, end: s.end}
			err = s.save(ctx, st)
		case s.Newest.ID != id || id == "":
			err = ErrSuperseded
		}
		if err == nil && s.Releasing {
			err = s.release(ctx, st, owners)
		}
		if !errors.Is(err, store.ErrConflict) {
			return err
		}
	}
}

// release makes each pending pin the held one.
func (s *series) release(ctx context.Context, st store.Store, owners Owners) error {
	if err := s.eachPending(ctx, st, owners, link.BackupEnd); err != nil {
		return fmt.Errorf("releasing the pins of an earlier backup: %w", err)
	}
	s.Releasing = false
	return s.save(ctx, st)
}

// eachPending makes a request about each pending pin.
func (s *series) eachPending(ctx context.Context, st store.Store, owners Owners, op link.Op) error {
	stored, err := openCatalog(ctx, st)
	if err != nil {
		return err
	}
	return forEach(ctx, callers, stored.Names, inSteps(func(ctx context.Context, name string) error {
		ledger, err := stored.Ledger(ctx, name)
		if err != nil {
			return unlessDamaged(err)
		}
		_, pending := ledger.Backup()
		if pending == manuscriptlog.NoCut {
			return nil
		}
		// Only if no other backup has begun even now is the pin that was just read certainly this one's.
		if err := s.checkCurrent(ctx, st); err != nil {
			return err
		}
		_, err = owners.Call(ctx, name, op, uint64(pending))
		return err
	}))
}

// unlessDamaged lets a backup go on past a manuscript whose file cannot be read, and so holds no pin.
func unlessDamaged(err error) error {
	if errors.Is(err, catalog.ErrDamagedFile) {
		return nil
	}
	return err
}
