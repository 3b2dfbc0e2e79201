package apitest

import (
	"cmp"
	"context"
	"slices"

	"github.com/stetsync/stet/internal/store"
)

// Split returns a store that has some logs on other disks than the rest, as when only some of a cluster's groups have gone back in time.
func Split(rest, other store.Store, isOther func(store.Log) bool) store.Store {
	return splitStore{rest, other, isOther}
}

type splitStore struct {
	store.Store
	other   store.Store
	isOther func(store.Log) bool
}

func (s splitStore) of(log store.Log) store.Store {
	if s.isOther(log) {
		return s.other
	}
	return s.Store
}

// History has the epochs of both, since either may have given an answer.
func (s splitStore) History(ctx context.Context) (store.History, error) {
	all, err := s.Store.History(ctx)
	other, err2 := s.other.History(ctx)
	for epoch, index := range other {
		all[epoch] = max(all[epoch], index)
	}
	return all, cmp.Or(err, err2)
}

func (s splitStore) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	return s.of(log).Append(ctx, log, after, data)
}

func (s splitStore) Read(ctx context.Context, log store.Log, from uint64) ([]store.Record, error) {
	return s.of(log).Read(ctx, log, from)
}

func (s splitStore) ReadPage(ctx context.Context, log store.Log, from uint64, bytes int) ([]store.Record, error) {
	return s.of(log).ReadPage(ctx, log, from, bytes)
}

func (s splitStore) Last(ctx context.Context, log store.Log) (store.Record, error) {
	return s.of(log).Last(ctx, log)
}

func (s splitStore) Peek(ctx context.Context, log store.Log) ([]byte, error) {
	return s.of(log).Peek(ctx, log)
}

func (s splitStore) Trim(ctx context.Context, log store.Log, keep uint64, end store.Pos) error {
	return s.of(log).Trim(ctx, log, keep, end)
}

func (s splitStore) List(ctx context.Context, kind store.Kind) (names []string, err error) {
	for _, part := range []store.Store{s.Store, s.other} {
		all, err := part.List(ctx, kind)
		if err != nil {
			return nil, err
		}
		names = append(names, slices.DeleteFunc(all, func(name string) bool { return s.of(store.Log{Kind: kind, Name: name}) != part })...)
	}
	slices.Sort(names)
	return names, nil
}
