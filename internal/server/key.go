package server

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

const keyPrefix = outboxPrefix + "key " // which keeps the copies out of backups

// readOrInitRecovery gives the setting a key if it has none: that of a copy, or else a new one.
func (s *Server) readOrInitRecovery(ctx context.Context) (Recovery, error) {
	setting, _, err := ReadRecovery(ctx, s.cfg.Store)
	if err != nil || len(setting.Key) > 0 {
		return setting, err
	}
	key, err := findKey(ctx, s.cfg.Store)
	if err != nil {
		return setting, err
	}
	if key == nil {
		var w wire.Writer
		for range 4 {
			w.Fixed(s.env.Random())
		}
		key = w
	}
	return ChangeRecovery(ctx, s.cfg.Store, func(r *Recovery) {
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

// copyKey sees to the partition's copy, unless that has been done. Nothing waits for it.
func (p *partition) copyKey() {
	if p.keyCopied {
		return
	}
	p.keyCopied = true
	s, key := p.server, p.recovery.Key
	s.env.Go(func() {
		ctx, cancel := s.env.Timeout(storeTimeout)
		defer cancel()
		log := store.OnePerGroup(keyPrefix, s.cfg.Partitions)[s.cfg.Partitions+p.number]
		last, err := s.cfg.Store.Last(ctx, log)
		if err == nil && !bytes.Equal(last.Data, key) {
			_, err = s.cfg.Store.Append(ctx, log, last.Pos, key)
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		p.keyCopied = err == nil
	})
}
