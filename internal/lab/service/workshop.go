package service

import (
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/owner"
)

// A workshop is an owner.Workshop with no comments, no versions and no limits. Unlike a server's, it lets a panic through.
type workshop struct{ service *Service }

func (w workshop) ReadFile() (owner.File, error) {
	s := w.service
	return owner.File{StoredLog: s.storedLog, End: s.Ledger().PositionAt(s.storedLog.Last())}, nil
}

func (w workshop) ReadSaved(itsComments bool) (*manuscriptlog.Ledger, manuscriptlog.StoredLog, error) {
	if itsComments {
		return manuscriptlog.NewLedger(), manuscriptlog.StoredLog{}, nil
	}
	a, err := w.service.StoredLog()
	return w.service.Ledger(), a, err
}

func (workshop) Bases() ([]manuscriptlog.Base, error)          { return nil, nil }
func (workshop) KeepBase(manuscriptlog.Base) error             { return nil }
func (workshop) KeepUnmerged(manuscriptlog.Base, string) error { return nil }

func (workshop) Try(work func() error) error                      { return work() }
func (workshop) Compute(work func() error) (time.Duration, error) { return 0, work() }

func (w workshop) WithText(_ manuscriptlog.StoredLog, work func() error) (time.Duration, error) {
	return w.Compute(work)
}

func (w workshop) WithShelf(_ manuscriptlog.StoredLog, _ manuscriptlog.Load, spare int64, work func(manuscriptlog.Memory) error) (time.Duration, error) {
	return 0, work(manuscriptlog.Memory{Spare: spare})
}

func (workshop) ReserveForOffer(func() int64, manuscriptlog.StoredLog) (release func(), _ error) {
	return func() {}, nil
}
