package sim

import (
	"context"

	"github.com/stetsync/stet/internal/store"
)

func (c storeClient) ReadPage(ctx context.Context, log store.Log, from uint64, bytes int) ([]store.Record, error) {
	records, err := c.Read(ctx, log, from)
	return store.FirstPage(records, bytes), err
}

// Changes needs indexes, which only the replicated store has.
func (c storeClient) Changes(context.Context, store.ChangeQuery) (store.Changes, error) {
	c.w.fail("%s asks for changes, in a run without the replicated store", c.host.name)
	return store.Changes{}, errUnknown
}
