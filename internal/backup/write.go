package backup

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

// Write writes a backup that holds every edit saved before the call. The cluster may be at work. If it fails
// half-way, it ends the stream with the reason.
func Write(ctx context.Context, to io.Writer, stores []store.Store) error {
	summary := Summary{ID: rand.Text(), Time: time.Now().UTC().Truncate(time.Second)}
	var catalog *server.Catalog
	var settings []Log
	err := step(ctx, func(ctx context.Context) (err error) {
		if err = server.CheckWhole(ctx, stores); err != nil {
			return err
		}
		if catalog, err = server.OpenCatalog(ctx, stores); err != nil {
			return err
		}
		settings, err = readSettings(ctx, stores[0])
		return err
	})
	if err != nil {
		return err
	}
	summary.Manuscripts = len(catalog.Names)
	for _, setting := range settings {
		if setting.Log == Revocations {
			summary.Revocations = len(setting.Records)
		}
	}

	w := &writer{out: bufio.NewWriterSize(to, 64<<10)}
	w.out.WriteString(magic)
	header, _ := json.Marshal(summary)
	w.frame(frameHeader, header)
	for _, setting := range settings {
		w.frame(frameLog, setting.encode())
	}
	// Attached logs come last, so that the backup has every image that its manuscripts show.
	if err = w.manuscripts(ctx, catalog); err == nil {
		err = w.attachedLogs(ctx, stores)
	}
	if err != nil {
		w.frame(frameFailure, []byte(err.Error()))
	} else {
		w.frame(frameEnd, nil)
	}
	return errors.Join(err, w.out.Flush())
}

func (w *writer) manuscripts(ctx context.Context, catalog *server.Catalog) error {
	return forEach(ctx, catalog.Names, func(ctx context.Context, name string) error {
		c, err := catalog.Read(ctx, name)
		if err != nil {
			return err
		}
		return w.frame(frameManuscript, encodeManuscript(c))
	})
}

func (w *writer) attachedLogs(ctx context.Context, stores []store.Store) error {
	for _, s := range stores {
		for kind := store.Setting + 1; kind < store.Kinds; kind++ {
			var names []string
			err := step(ctx, func(ctx context.Context) (err error) {
				names, err = s.List(ctx, kind)
				return err
			})
			if err != nil {
				return err
			}
			err = forEach(ctx, names, func(ctx context.Context, name string) error {
				log, err := readLog(ctx, s, store.Log{Kind: kind, Name: name})
				if err != nil {
					return err
				}
				return w.frame(frameLog, log.encode())
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func readSettings(ctx context.Context, first store.Store) (settings []Log, err error) {
	names, err := first.List(ctx, store.Setting)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		address := store.Log{Kind: store.Setting, Name: name}
		if !server.IsPortable(address) {
			continue
		}
		setting, err := readLog(ctx, first, address)
		if err != nil {
			return nil, err
		}
		settings = append(settings, setting)
	}
	return settings, nil
}

func readLog(ctx context.Context, from store.Store, address store.Log) (Log, error) {
	log := Log{Log: address}
	records, err := from.Read(ctx, address, 0)
	for _, r := range records {
		log.Records = append(log.Records, r.Data)
	}
	return log, err
}

// forEach does one step for each name, several at a time, and stops at the first error.
func forEach(ctx context.Context, names []string, work func(ctx context.Context, name string) error) error {
	group, working := errgroup.WithContext(ctx)
	group.SetLimit(readers)
	for _, name := range names {
		if working.Err() != nil {
			break
		}
		group.Go(func() error {
			if err := step(working, func(ctx context.Context) error { return work(ctx, name) }); err != nil {
				return fmt.Errorf("%q: %w", name, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
