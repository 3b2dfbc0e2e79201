package server

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/stetsync/stet/internal/store"
)

var layoutLog = store.Log{Kind: store.Setting, Name: "layout"}

const layoutFormat = "store %d of %d, with %d partitions in all"

func layout(i, stores, partitions int) string {
	return fmt.Sprintf(layoutFormat, i+1, stores, partitions)
}

func checkPartitions(stores, partitions int) error {
	if partitions < stores || partitions > slots {
		return fmt.Errorf("there must be from %d to %d partitions", stores, slots)
	}
	return nil
}

// CheckLayout records in each store its place among the stores and the number of partitions, or checks that they are
// as recorded. A server that disagreed with the others would give a manuscript two owners. It also
// refuses a store that another version has written to.
func CheckLayout(ctx context.Context, stores []store.Store, partitions int) error {
	if err := checkPartitions(len(stores), partitions); err != nil {
		return err
	}
	for i, s := range stores {
		want := layout(i, len(stores), partitions)
		last, err := s.Last(ctx, layoutLog)
		if err == nil && last.Number == 0 {
			if _, err = s.Append(ctx, layoutLog, store.Pos{}, []byte(want)); err == nil || errors.Is(err, store.ErrConflict) {
				last, err = s.Last(ctx, layoutLog)
			}
		}
		switch {
		case err != nil:
			return err
		case strings.HasPrefix(string(last.Data), restoring):
			return fmt.Errorf("store %d is still %s; wait for `stet restore`, or run it again", i+1, last.Data)
		case string(last.Data) != want:
			return fmt.Errorf("this server would use %s, but it was set up as %s; fix --stores or --partitions, or back up and restore", want, last.Data)
		}
		if last, err = s.Last(ctx, partitionLog(i)); err == nil {
			err = checkVersion(last.Data)
		}
		if err != nil {
			return fmt.Errorf("store %d: %w", i+1, err)
		}
	}
	return nil
}

// AwaitLayout waits until a server has put a store to use. Until then it must stay empty, as a restore may be meant
// for it, so its nodes own nothing.
func AwaitLayout(ctx context.Context, s store.Store, partitions int) error {
	for {
		last, err := s.Last(ctx, layoutLog)
		if err != nil {
			return err
		}
		if last.Number > 0 && !strings.HasPrefix(string(last.Data), restoring) {
			return CheckLayout(ctx, []store.Store{s}, partitions)
		}
		time.Sleep(tick)
	}
}

// CheckWhole checks that the stores are all those of one cluster, in order. It writes nothing.
func CheckWhole(ctx context.Context, stores []store.Store) error {
	for i, s := range stores {
		last, err := s.Last(ctx, layoutLog)
		if err != nil {
			return err
		}
		var place, count, partitions int
		fmt.Sscanf(string(last.Data), layoutFormat, &place, &count, &partitions)
		if last.Number == 0 {
			return fmt.Errorf("no server has ever used store %d; is it the right one?", i+1)
		} else if place != i+1 || count != len(stores) {
			return fmt.Errorf("what was given as store %d of %d is %s", i+1, len(stores), last.Data)
		}
	}
	return nil
}
