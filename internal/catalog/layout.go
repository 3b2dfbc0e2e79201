package catalog

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/stetsync/stet/internal/store"
)

// layoutLog says that a store is in use, and with how many partitions; or that it is being restored.
var layoutLog = store.Log{Kind: store.Setting, Name: "layout"}

const layoutFormat = "a store with %d partitions"

func layout(partitions int) string { return fmt.Sprintf(layoutFormat, partitions) }

// PartitionsOf returns the number with which a store has been put to use.
func PartitionsOf(ctx context.Context, s store.Store) (partitions int, err error) {
	last, err := s.Last(ctx, layoutLog)
	if err == nil {
		_, err = fmt.Sscanf(string(last.Data), layoutFormat, &partitions)
	}
	return partitions, err
}

// CheckLayout puts a store to use, or checks that it has been with the same number of partitions. It refuses one that is
// being restored, or that another version has written to.
func CheckLayout(ctx context.Context, s store.Store, partitions int) error {
	want := layout(partitions)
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
		return fmt.Errorf("the store is still %s; wait for `stet restore`, or run it again", last.Data)
	case string(last.Data) != want:
		return fmt.Errorf("this server would use %s, but it was set up as %s", want, last.Data)
	}
	if last, err = s.Last(ctx, PartitionLog(0)); err != nil {
		return err
	}
	return CheckVersion(last.Data)
}

// CheckUsed fails with ErrUnused, and with ErrRestoring too if a restore has begun.
var (
	ErrUnused    = errors.New("no server has ever used this store; is it the right one?")
	ErrRestoring = fmt.Errorf("%w A restore into it has not ended", ErrUnused)
)

// CheckUsed checks that a server has put a store to use. It writes nothing.
func CheckUsed(ctx context.Context, s store.Store) error {
	last, err := s.Last(ctx, layoutLog)
	if err == nil && last.Number == 0 {
		return ErrUnused
	} else if err == nil && strings.HasPrefix(string(last.Data), restoring) {
		return ErrRestoring
	}
	return err
}

// AwaitLayout waits until a server has put a store to use. Until then it must stay empty, as a restore may be meant
// for it, so its nodes own nothing.
func AwaitLayout(ctx context.Context, s store.Store, partitions int) error {
	for errors.Is(CheckUsed(ctx, s), ErrUnused) && !hasLostLayout(ctx, s) {
		time.Sleep(100 * time.Millisecond)
	}
	return CheckLayout(ctx, s, partitions)
}

// hasLostLayout reports whether a store has been in use, and has lost the record of that. A restore writes the record
// before anything else, so it is read last here.
func hasLostLayout(ctx context.Context, s store.Store) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if owned, err := s.List(ctx, store.Partition); err != nil || len(owned) == 0 {
		return false
	}
	last, err := s.Last(ctx, layoutLog)
	return err == nil && last.Number == 0
}

// PartitionOf returns the partition of a manuscript.
func PartitionOf(name string, partitions int) int { return store.PartitionOf(name, partitions) }

// PartitionLog is where a partition's owner commits.
func PartitionLog(n int) store.Log { return store.Log{Kind: store.Partition, Name: strconv.Itoa(n)} }
