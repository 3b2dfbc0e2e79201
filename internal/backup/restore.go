package backup

import (
	"context"
	"io"

	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

// Restore fills empty stores from a backup. They need not be as many as it was made from, nor have as many
// partitions. No server will use them until it has succeeded. After a failure, call it again with the same arguments.
func Restore(ctx context.Context, from io.Reader, stores []store.Store, partitions int, progress Progress) (Summary, error) {
	var restore *server.Restore
	summary, err := visitor{
		workers: writers,
		begin: func(ctx context.Context, summary Summary) (err error) {
			restore, err = server.BeginRestore(ctx, stores, partitions, summary.ID)
			return err
		},
		log: func(ctx context.Context, log Log) error {
			if restore.Filled {
				return nil
			}
			return restore.PutLog(ctx, log.Log, log.Records)
		},
		manuscript: func(ctx context.Context, c server.Copy) error {
			if restore.Filled || c.Ledger.Index == 0 {
				return nil
			}
			return restore.Put(ctx, c)
		},
	}.visit(ctx, from, progress)
	if err != nil {
		return summary, err
	}
	summary.Repeated = restore.Filled
	return summary, step(ctx, restore.Finish)
}
