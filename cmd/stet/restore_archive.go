package main

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/stetsync/stet/internal/archive"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/store"
)

// These rules decide when a restored store may take an archive over.

// hasTakenOver reports whether a store is in the recovery of a restore, and has written an archive since.
func hasTakenOver(ctx context.Context, st store.Store, a *archive.Snapshot) bool {
	r, _, err := recovery.Read(ctx, st)
	return err == nil && r.ID != 0 && !r.Loss && time.Now().Before(r.Until) && a.IsOf(ctx, st)
}

// checkArchiveIsFree fails if the stores' nodes have an archive that they would be refused after the restore.
func (o *restoreOptions) checkArchiveIsFree(ctx context.Context, st store.Store) error {
	if o.dir != "" || o.replaceArchive || catalog.CheckUsed(ctx, st) == nil {
		return nil
	}
	const drill = "For a drill, give the nodes a new, empty --archive"
	var from string
	if o.takeOver && o.source.archive != nil {
		from = o.source.archive.Generation.String()
	}
	switch location := askForArchive(ctx, st, from); {
	case location == "":
		return nil
	case from != "":
		return fmt.Errorf("these stores would serve nothing, since their archive at %s has other work than this one, which may be newer. "+
			"Give the nodes --archive %s, or a new, empty place; or, to have that work deleted, add --replace-archive", location, o.source.location)
	case o.source.archive != nil:
		return fmt.Errorf("these stores would write to the archive at %s. If its cluster is stopped for good, add --take-over. %s", location, drill)
	default:
		return fmt.Errorf("these stores have an archive, which may be newer than this backup. %s. If its cluster is stopped for good, "+
			"restore %s instead; or, to go back to the backup and have that deleted, add --take-over and --replace-archive", drill, location)
	}
}

// settleArchive tells a store that has been filled what it may do with an archive.
func (o *restoreOptions) settleArchive(ctx context.Context, st store.Store) error {
	isInPlace := o.dir != "" && o.source.isSecondCopy() && isSameFile(o.source.location, secondCopy(o.dir).dir())
	if o.dir != "" && o.source.archive != nil && !o.source.isSecondCopy() { // so that it does not go on without one unnoticed
		if err := noteArchive(filepath.Join(o.dir, "store"), o.source.location); err != nil {
			return err
		}
	}
	switch {
	case o.replaceArchive:
		return archive.Supersede(ctx, st)
	case o.takeOver && o.source.archive != nil, isInPlace:
		return o.source.archive.AllowNext(ctx, st)
	}
	return nil
}
