// Package backup writes all that a cluster holds as one checksummed stream, and restores that into empty stores.
package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/protocol"
)

// Revocations is the log, in the first store, of withdrawn tokens. It is all that a backup holds besides manuscripts.
var Revocations = store.Log{Kind: store.Setting, Name: "revocations"}

// How many manuscripts are in flight. A backup shares the stores with edits; a restore has them to itself.
const (
	readers = 32
	writers = 64
)

// patience bounds each step on a store, so that one that is down is an error and not a hang.
const patience = time.Minute

// A Summary describes a backup.
type Summary struct {
	ID          string    `json:"id"`
	Time        time.Time `json:"time"`        // when it began
	Manuscripts int       `json:"manuscripts"` // those of comments, and the traces of deleted ones, included
	Revocations int       `json:"revocations"`
	Bytes       int64     `json:"bytes,omitempty"`
	Repeated    bool      `json:"repeated,omitempty"` // the stores had been restored from it already
}

// Progress is told how many manuscripts are done, from any goroutine.
type Progress func(done, total int)

// Write writes a backup that holds every edit saved before the call. The cluster may be at work. If it fails
// half-way, it ends the stream with the reason.
func Write(ctx context.Context, to io.Writer, stores []store.Store) error {
	s := Summary{ID: rand.Text(), Time: time.Now().UTC().Truncate(time.Second)}
	opening, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := server.CheckWhole(opening, stores); err != nil {
		return err
	}
	catalog, err := server.OpenCatalog(opening, stores)
	if err != nil {
		return err
	}
	revocations, err := stores[0].Read(opening, Revocations, 0)
	if err != nil {
		return err
	}
	s.Manuscripts, s.Revocations = len(catalog.Names), len(revocations)

	w := &writer{out: bufio.NewWriterSize(to, 64<<10)}
	w.out.WriteString(magic)
	header, _ := json.Marshal(s)
	w.frame(frameHeader, header)
	for _, r := range revocations {
		w.frame(frameRevocation, r.Data)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readers)
	for _, name := range catalog.Names {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			c, err := catalog.Read(ctx, name)
			if err != nil {
				return fmt.Errorf("reading %q: %w", name, err)
			}
			var payload wire.Writer
			payload.Text(name)
			payload.Bytes(c.Ledger.Encode())
			payload.Raw(c.Archive.Encode())
			return w.frame(frameManuscript, payload)
		})
	}
	if err = group.Wait(); err != nil {
		w.frame(frameFailure, []byte(err.Error()))
	} else {
		w.frame(frameEnd, nil)
	}
	return errors.Join(err, w.out.Flush())
}

// A visitor is what is done with the parts of a backup.
type visitor struct {
	begin      func(Summary) error
	revocation func(data []byte) error
	manuscript func(context.Context, server.Copy) error
	workers    int // calls of manuscript at a time
}

// visit reads a backup, and returns nil only if it was whole.
func (v visitor) visit(ctx context.Context, from io.Reader, progress Progress) (s Summary, err error) {
	r := &reader{in: bufio.NewReaderSize(from, 64<<10)}
	if start, err := r.read(int64(len(magic))); err != nil && !errors.Is(err, ErrDamaged) {
		return s, err
	} else if string(start) != magic {
		version := wire.Version
		fmt.Sscanf(string(start), magicFormat, &version)
		return s, cmp.Or(wire.CheckVersion(version), fmt.Errorf("%w: it does not start like one", ErrDamaged))
	}
	kind, payload, err := r.frame()
	if err == nil && (kind != frameHeader || json.Unmarshal(payload, &s) != nil) {
		err = ErrDamaged
	}
	if err == nil {
		err = v.begin(s)
	}
	if err != nil {
		return s, err
	}

	group, working := errgroup.WithContext(ctx)
	group.SetLimit(v.workers)
	var done atomic.Int64
	for err == nil && kind != frameEnd && working.Err() == nil {
		switch kind, payload, err = r.frame(); kind {
		case frameRevocation:
			err = v.revocation(payload)
		case frameFailure:
			err = fmt.Errorf("%w: making it failed: %s", ErrDamaged, payload)
		case frameManuscript:
			var c server.Copy
			if c, err = decode(payload); err == nil {
				group.Go(func() error {
					if err := v.manuscript(working, c); err != nil {
						return fmt.Errorf("%q: %w", c.Name, err)
					}
					progress(int(done.Add(1)), s.Manuscripts)
					return nil
				})
			}
		}
	}
	if err := errors.Join(err, group.Wait(), ctx.Err()); err != nil {
		return s, err
	}
	if _, err := r.in.ReadByte(); err != io.EOF || int(done.Load()) != s.Manuscripts {
		return s, fmt.Errorf("%w: it does not end where it should", ErrDamaged)
	}
	s.Bytes = r.offset
	return s, nil
}

func decode(payload []byte) (c server.Copy, err error) {
	r := wire.Reader{Rest: payload}
	c.Name = r.Text()
	if c.Ledger, err = protocol.DecodeLedger(r.Bytes()); err == nil {
		c.Archive, err = protocol.DecodeArchive(r.Rest)
	}
	if err = errors.Join(err, protocol.CheckName(c.Name)); err != nil {
		return c, fmt.Errorf("%w: %q: %w", ErrDamaged, c.Name, err)
	}
	return c, nil
}

// Check reads a whole backup and verifies its checksums. If deep, it also replays each manuscript, as a laptop would.
func Check(ctx context.Context, from io.Reader, deep bool, progress Progress) (Summary, error) {
	return visitor{
		begin:      func(Summary) error { return nil },
		revocation: func([]byte) error { return nil },
		workers:    runtime.GOMAXPROCS(0),
		manuscript: func(_ context.Context, c server.Copy) error {
			if !deep {
				return nil
			}
			state, err := c.Archive.At(c.Ledger.Index)
			if err == nil && !bytes.Equal(state.Ledger.Encode(), c.Ledger.Encode()) {
				err = errors.New("its log and its ledger disagree")
			}
			return err
		},
	}.visit(ctx, from, progress)
}

// Restore fills empty stores from a backup. They need not be as many as it was made from, nor have as many
// partitions. No server will use them until it has succeeded. After a failure, call it again with the same arguments.
func Restore(ctx context.Context, from io.Reader, stores []store.Store, partitions int, progress Progress) (Summary, error) {
	step := func(ctx context.Context, f func(context.Context) error) error {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		return f(ctx)
	}
	var restore *server.Restore
	var revoked store.Pos
	s, err := visitor{
		workers: writers,
		begin: func(s Summary) error {
			return step(ctx, func(ctx context.Context) (err error) {
				restore, err = server.BeginRestore(ctx, stores, partitions, s.ID)
				return err
			})
		},
		revocation: func(data []byte) error {
			return step(ctx, func(ctx context.Context) (err error) {
				if !restore.Filled {
					revoked, err = stores[0].Append(ctx, Revocations, revoked, data)
				}
				return err
			})
		},
		manuscript: func(ctx context.Context, c server.Copy) error {
			if restore.Filled || c.Ledger.Index == 0 {
				return nil
			}
			return step(ctx, func(ctx context.Context) error { return restore.Put(ctx, c) })
		},
	}.visit(ctx, from, progress)
	if err != nil {
		return s, err
	}
	s.Repeated = restore.Filled
	return s, step(ctx, restore.Finish)
}
