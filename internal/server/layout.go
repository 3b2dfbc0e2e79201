package server

import (
	"context"
	"errors"
	"fmt"

	"github.com/stetsync/stet/internal/store"
)

// CheckLayout records in each store its place among the stores and the number of partitions, or checks that they are
// as recorded. A server that disagreed with the others would give a manuscript two owners.
func CheckLayout(ctx context.Context, stores []store.Store, partitions int) error {
	if partitions < len(stores) || partitions > slots {
		return fmt.Errorf("there must be from %d to %d partitions", len(stores), slots)
	}
	log := store.Log{Kind: store.Setting, Name: "layout"}
	for i, s := range stores {
		want := fmt.Sprintf("store %d of %d, with %d partitions in all", i+1, len(stores), partitions)
		last, err := s.Last(ctx, log)
		if err == nil && last.Number == 0 {
			if _, err = s.Append(ctx, log, store.Pos{}, []byte(want)); err == nil || errors.Is(err, store.ErrConflict) {
				last, err = s.Last(ctx, log)
			}
		}
		if err != nil {
			return err
		}
		if string(last.Data) != want {
			return fmt.Errorf("this server would use %s, but it was set up as %s; fix --stores or --partitions, or back up and restore", want, last.Data)
		}
	}
	return nil
}
