package recovery

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// No laptop's state can be adopted without the key that attested it, and a loss can take every replica of the setting that
// holds that key. So each partition keeps a copy on its own nodes, and any that survives is enough.

const keyPrefix = "outbox key " // backups leave out every setting that starts with "outbox "

// IsCopyOfKey reports whether a log is one of those copies. An archive has them too.
func IsCopyOfKey(log store.Log) bool {
	return log.Kind == store.Setting && strings.HasPrefix(log.Name, keyPrefix)
}

// ReadOrInit gives the setting a key if it has none: that of a copy, or else a new one.
func ReadOrInit(ctx context.Context, s store.Store, random func() uint64) (Setting, error) {
	setting, _, err := Read(ctx, s)
	if err != nil || len(setting.Key) > 0 {
		return setting, err
	}
	key, err := findKey(ctx, s)
	if err != nil {
		return setting, err
	}
	if key == nil {
		var w wire.Writer
		for range 4 {
			w.Fixed(random())
		}
		key = w
	}
	return Change(ctx, s, func(r *Setting) {
		if len(r.Key) == 0 {
			r.Key = key
		}
	})
}

// findKey returns nil if the store has no copy.
func findKey(ctx context.Context, s store.Store) ([]byte, error) {
	names, err := s.List(ctx, store.Setting)
	i := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, keyPrefix) })
	if err != nil || i < 0 {
		return nil, err
	}
	last, err := s.Last(ctx, store.Log{Kind: store.Setting, Name: names[i]})
	return last.Data, err
}

// CopyKey gives a partition its copy of the key, if it has none.
func CopyKey(ctx context.Context, s store.Store, partitions, partition int, key []byte) error {
	log := store.OnePerGroup(keyPrefix, partitions)[partitions+partition]
	last, err := s.Last(ctx, log)
	if err == nil && !bytes.Equal(last.Data, key) {
		_, err = s.Append(ctx, log, last.Pos, key)
	}
	return err
}
