package backup

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// A visitor is what is done with the parts of a backup. Any of its functions may be nil.
type visitor struct {
	begin      func(context.Context, Summary) error
	log        func(context.Context, Log) error // it has no deadline, since a log may be of any length
	manuscript func(context.Context, catalog.Copy) error
	recovery   *recovery.Setting // if not nil, it gets the cluster's setting, which comes before the manuscripts
	workers    int               // calls of log and manuscript at a time
}

// visit reads a backup, and returns nil only if it was whole.
func (v visitor) visit(ctx context.Context, from io.Reader, progress Progress) (Summary, error) {
	r := &reader{in: bufio.NewReaderSize(from, 64<<10)}
	first, err := r.header()
	summary := first.Summary
	if err == nil && v.begin != nil {
		err = step(ctx, func(ctx context.Context) error { return v.begin(ctx, summary) })
	}
	if err != nil {
		return summary, err
	}

	group, working := errgroup.WithContext(ctx)
	group.SetLimit(v.workers)
	var done, deletedComments atomic.Int64
	var kind byte
	pasts, histories := map[string][]byte{}, map[string][]byte{} // that wait for their manuscripts
	for err == nil && kind != frameEnd && working.Err() == nil {
		var payload []byte
		switch kind, payload, err = r.frame(); kind {
		case frameLog:
			v.noteRecovery(payload)
			group.Go(func() error { return v.visitLog(working, payload) })
		case framePast:
			pasts[nameIn(payload)] = payload
		case frameHistory:
			histories[nameIn(payload)] = payload
		case frameManuscript:
			name := nameIn(payload)
			past, history := pasts[name], histories[name]
			delete(pasts, name)
			delete(histories, name)
			group.Go(func() error {
				c, err := v.visitManuscript(working, payload, past, history)
				if err == nil && c.Ledger.Erased && strings.HasSuffix(c.Name, auth.CommentsSuffix) {
					deletedComments.Add(1)
				}
				progress(int(done.Add(1)), first.Manuscripts)
				return err
			})
		case frameEnd:
			if len(payload) > 0 {
				summary.Manuscripts = (&wire.Reader{Rest: payload}).Int()
			}
		case frameFailure:
			err = fmt.Errorf("%w: making it failed: %s", ErrDamaged, payload)
		}
	}
	if err := errors.Join(err, group.Wait(), ctx.Err()); err != nil {
		return summary, err
	}
	if _, err := r.in.ReadByte(); err != io.EOF || int(done.Load()) != summary.Manuscripts {
		return summary, fmt.Errorf("%w: it does not end where it should", ErrDamaged)
	}
	summary.Bytes = r.offset
	summary.Manuscripts -= int(deletedComments.Load()) // every deleted manuscript has those, and counts once
	return summary, nil
}

func (v visitor) noteRecovery(payload []byte) {
	if v.recovery == nil {
		return
	}
	if log, _ := decodeLog(payload); log.Log == recovery.Log && len(log.Records) > 0 {
		*v.recovery, _ = recovery.Decode(log.Records[len(log.Records)-1])
	}
}

func (v visitor) visitLog(ctx context.Context, payload []byte) error {
	log, err := decodeLog(payload)
	if err == nil && v.log != nil {
		err = v.log(ctx, log)
	}
	if err != nil {
		return fmt.Errorf("%q: %w", log.Name, err)
	}
	return nil
}

func (v visitor) visitManuscript(ctx context.Context, payload, past, history []byte) (catalog.Copy, error) {
	c, err := decodeManuscript(payload, past, history)
	if err == nil && v.manuscript != nil {
		err = step(ctx, func(ctx context.Context) error { return v.manuscript(ctx, c) })
	}
	if err != nil {
		return c, fmt.Errorf("%q: %w", c.Name, err)
	}
	return c, nil
}

// header reads the magic and the first frame.
func (r *reader) header() (h header, err error) {
	start, err := r.read(int64(len(magic)))
	if err != nil && !errors.Is(err, ErrDamaged) {
		return h, err
	}
	var version int
	if _, err := fmt.Sscanf(string(start), magicFormat+"\n", &version); err != nil {
		return h, fmt.Errorf("%w: it does not start like one", ErrDamaged)
	}
	if err := wire.CheckVersion(version); err != nil {
		return h, err
	}
	kind, payload, err := r.frame()
	if err == nil && (kind != frameHeader || json.Unmarshal(payload, &h) != nil) {
		err = ErrDamaged
	}
	return h, err
}

// Each calls f, from one goroutine, with every manuscript in a backup except the deleted ones.
func Each(ctx context.Context, from io.Reader, progress Progress, f func(catalog.Copy)) (Summary, error) {
	return visitor{
		workers: 1,
		manuscript: func(_ context.Context, c catalog.Copy) error {
			if c.Ledger.Index > 0 && !c.Ledger.Erased {
				f(c)
			}
			return nil
		},
	}.visit(ctx, from, progress)
}

// An Excerpt is one manuscript out of a backup.
type Excerpt struct {
	Manuscript *catalog.Copy // nil if the backup lacks it
	Comments   *catalog.Copy // the manuscript with its comment threads, or nil
	Attached   store.Store   // in memory, with its images and versions
	Time       time.Time     // the backup has all that was saved of it by then
}

// Extract reads one manuscript out of a backup. If there is damage, it also returns what it found before that.
func Extract(ctx context.Context, from io.Reader, name string, progress Progress) (Excerpt, error) {
	excerpt := Excerpt{Attached: new(store.Memory)}
	_, err := visitor{
		workers: 1,
		begin: func(_ context.Context, summary Summary) error {
			whole := summary.wholeUntil()
			excerpt.Time = time.Unix(int64(whole[catalog.PartitionOf(name, len(whole))]), 0).UTC()
			return nil
		},
		manuscript: func(_ context.Context, c catalog.Copy) error {
			switch {
			case c.Ledger.Index == 0 || c.Ledger.Erased:
			case c.Name == name:
				excerpt.Manuscript = &c
			case c.Name == name+"/comments":
				excerpt.Comments = &c
			}
			return nil
		},
		log: func(ctx context.Context, log Log) (err error) {
			if manuscript, _, _ := strings.Cut(log.Name, "\x00"); manuscript != name || log.Kind == store.Setting {
				return nil
			}
			var end store.Pos
			for i := 0; i < len(log.Records) && err == nil; i++ {
				end, err = excerpt.Attached.Append(ctx, log.Log, end, log.Records[i])
			}
			return err
		},
	}.visit(ctx, from, progress)
	return excerpt, err
}
