package compactor

import (
	"context"
	"errors"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/versions"
)

// finishErasure clears a deleted manuscript's versions and images, once its Erase is in the file.
func (j *Job) finishErasure() error {
	ctx, cancel := j.compactor.Env.Timeout(JobTimeout)
	defer cancel()
	return j.compactor.ClearAttached(ctx, j.File.Name(), j.Ledger)
}

var errNameTaken = errors.New("the name is in use again")

// ClearAttached erases the versions and images of a deleted manuscript, given its ledger. It erases nothing of a later one.
func (cp *Compactor) ClearAttached(ctx context.Context, name string, deleted *manuscriptlog.Ledger) error {
	stillDeleted := func(ctx context.Context) error {
		c, err := catalog.OpenIn(ctx, cp.Store, cp.Partitions, name)
		if err != nil {
			return err
		}
		l, err := c.Ledger(ctx, name)
		if err != nil {
			return err
		} else if l.Incarnation() != deleted.Incarnation() {
			return errNameTaken
		}
		return c.CheckComplete(name, l)
	}
	err := cp.Versions(name).WithCheck(stillDeleted).Clear(ctx)
	if err == nil {
		err = cp.Images(name).WithCheck(stillDeleted).RemoveAll(ctx)
	}
	if errors.Is(err, errNameTaken) {
		return nil // which it can be only once somebody else has done this
	}
	return err
}

// VersionsOf is Versions for adding to those of the manuscript that has the given ledger. If that is erased meanwhile,
// a change fails with ErrErased, or else is erased with it.
func (cp *Compactor) VersionsOf(name string, l *manuscriptlog.Ledger) versions.Log {
	origin := l.Origin
	return cp.Versions(name).WithCheck(func(ctx context.Context) error { return catalog.FileOf(cp.Store, name).CheckOrigin(ctx, origin) })
}
