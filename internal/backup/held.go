package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// A backup may replace another only if it has all that the other has. Each is made of answers from the store's groups, so what it
// has is a store.History. That is known only at its end, and may be encrypted. So the store keeps it, with the backup's id, and
// the next backup lists the ids of those whose history the store still includes.

// maxHeldIDs bounds that list. A backup that has left it is set aside, and not replaced.
const maxHeldIDs = 1000

// ErrWentBack means that the store has lost some of what a backup has read from it.
var ErrWentBack = errors.New("the store has gone back in time meanwhile")

// readHeld returns the ids of the backups since which the store has lost nothing, oldest first and never nil, and where their log ends.
func readHeld(ctx context.Context, st store.Store) (ids []string, end store.Pos, err error) {
	last, err := st.Last(ctx, catalog.BackupsMadeLog)
	if err != nil {
		return nil, end, err
	}
	now, err := st.History(ctx)
	r := &wire.Reader{Rest: last.Data}
	if ids = []string{}; r.Version() == nil && now.Includes(store.ReadHistory(r)) {
		ids = append(ids, wire.List(r, r.Text)...)
	}
	return ids, last.Pos, err
}

// noteMade checks that the store still has every answer in a backup's read set, and records the backup. The context must follow
// that read set. A store that takes no writes can still be backed up, but the next backup cannot show that it holds this one.
func noteMade(ctx context.Context, st store.Store, id string, reads *store.ReadSet) error {
	for {
		var ids []string
		var end store.Pos
		var read store.History
		err := step(ctx, func(ctx context.Context) (err error) {
			if ids, end, err = readHeld(ctx, st); err != nil {
				return err
			}
			read = reads.Seen() // which now has where every group stands, and so includes those other backups
			now, err := st.History(ctx)
			if err == nil && !now.Includes(read) {
				err = ErrWentBack
			}
			return err
		})
		if err != nil || slices.Contains(ids, id) {
			return err
		}
		ids = append(ids[max(0, len(ids)+1-maxHeldIDs):], id)
		record := wire.Writer{wire.Version}
		read.Write(&record)
		record.Int(len(ids))
		for _, id := range ids {
			record.Text(id)
		}
		err = step(ctx, func(ctx context.Context) (err error) {
			if end, err = st.Append(ctx, catalog.BackupsMadeLog, end, record); err == nil {
				_ = st.Trim(ctx, catalog.BackupsMadeLog, end.Number, end) // or else the next one does
			}
			return err
		})
		if !errors.Is(err, store.ErrConflict) {
			return ctx.Err()
		}
	}
}
