package backup

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/store"
)

// Write writes a backup that holds every edit saved before the call. The cluster may be at work. If it fails
// half-way, it ends the stream with the reason.
//
// It pins what it reads; call Confirm once the backup is stored. With nil for owners it pins nothing, and writes only
// a record that it was made.
func Write(ctx context.Context, to io.Writer, st store.Store, owners Owners) error {
	return WriteAt(ctx, to, st, owners, time.Now())
}

// WriteAt is Write for a cluster whose clock is not this machine's.
func WriteAt(ctx context.Context, to io.Writer, st store.Store, owners Owners, now time.Time) error {
	summary := Summary{Label: Label{rand.Text(), now.UTC().Truncate(time.Second)}, Pinned: owners != nil}
	var settings []Log
	var holds []string
	reads := new(store.ReadSet)
	ctx = reads.Follow(ctx)
	err := step(ctx, func(ctx context.Context) (err error) {
		if err = catalog.CheckUsed(ctx, st); err == nil {
			holds, _, err = readHeld(ctx, st)
		}
		if err == nil {
			settings, err = readSettings(ctx, st)
		}
		return err
	})
	if err != nil {
		return err
	}
	var pins *pinner
	if summary.Pinned {
		if pins, err = beginPinning(ctx, st, owners, summary.Label); err != nil {
			return err
		}
	}
	stored, err := openCatalog(ctx, st)
	if err != nil {
		return err
	}
	summary.Manuscripts = len(stored.Names)
	w := beginStream(to, header{summary, holds}, settings)
	stopPadding := w.pad()
	err = (&copier{w: w, store: st, pins: pins}).copyAll(ctx, stored)
	if err == nil {
		err = noteMade(ctx, st, summary.ID, reads)
	}
	if err == nil && pins != nil {
		err = pins.finish(ctx)
	}
	stopPadding()
	if err != nil {
		w.frame(frameFailure, []byte(err.Error()))
	} else {
		w.frame(frameEnd, nil)
	}
	return errors.Join(err, w.out.Flush())
}

// beginStream writes all that comes before the manuscripts.
func beginStream(to io.Writer, h header, settings []Log) *writer {
	for _, setting := range settings {
		if setting.Log == Revocations {
			h.Revocations = len(setting.Records)
		}
	}
	w := &writer{out: bufio.NewWriterSize(to, 64<<10)}
	w.out.WriteString(magic)
	first, _ := json.Marshal(h)
	w.frame(frameHeader, first)
	for _, setting := range settings {
		w.frame(frameLog, setting.encode())
	}
	return w
}

// pad sends something every few seconds. Pinning can take minutes, and a proxy would give up on a silent stream.
func (w *writer) pad() (stop func()) {
	done := make(chan struct{})
	var padder sync.WaitGroup
	padder.Go(func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(10 * time.Second):
			}
			w.frame(framePadding, nil)
			w.mu.Lock()
			w.out.Flush()
			w.mu.Unlock()
		}
	})
	return func() {
		close(done)
		padder.Wait()
	}
}

func openCatalog(ctx context.Context, st store.Store) (stored *catalog.Catalog, err error) {
	err = step(ctx, func(ctx context.Context) (err error) {
		stored, err = catalog.Open(ctx, st)
		return err
	})
	return stored, err
}

func readSettings(ctx context.Context, s store.Store) (settings []Log, err error) {
	names, err := s.List(ctx, store.Setting)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		address := store.Log{Kind: store.Setting, Name: name}
		if !catalog.IsPortable(address) || address == seriesLog {
			continue
		}
		setting, err := readLog(ctx, s, address)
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

// inSteps makes each name's work one step.
func inSteps(work func(ctx context.Context, name string) error) func(context.Context, string) error {
	return func(ctx context.Context, name string) error {
		return step(ctx, func(ctx context.Context) error { return work(ctx, name) })
	}
}

// forEach does some work for each name, several at a time, and stops at the first error.
func forEach(ctx context.Context, atOnce int, names []string, work func(ctx context.Context, name string) error) error {
	group, working := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, name := range names {
		if working.Err() != nil {
			break
		}
		group.Go(func() error {
			if err := work(working, name); err != nil {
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
