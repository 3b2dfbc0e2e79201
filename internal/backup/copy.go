package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/store"
)

// A copier writes the manuscripts of one backup, each with the logs that are attached to it.
type copier struct {
	w     *writer
	store store.Store
	pins  *pinner // nil if it takes none

	names          []string               // of all the manuscripts, sorted
	attached       map[string][]store.Log // by manuscript, as they were listed at the start
	fetching       chan struct{}          // has a place for each of the fetchers
	fetchingImages chan struct{}          // fewer if the store is far, since images are large
	reach          int
}

// copyAll writes each manuscript in a state whose newest cut is pinned. The first pass writes those that have not been cut
// since the backup point. The others are pinned again, and the second finds them so, unless a cut has come between. The few that are left go one by one.
func (c *copier) copyAll(ctx context.Context, stored *catalog.Catalog) (err error) {
	if c.reach, err = reach(ctx, c.store, stored.Names); err != nil {
		return err
	}
	c.fetching, c.fetchingImages = make(chan struct{}, fetchers*c.reach), make(chan struct{}, fetchers)
	if c.attached, err = listAttached(ctx, c.store); err != nil {
		return err
	}
	all := stored.Names
	c.names = all
	books := slices.DeleteFunc(slices.Clone(all), c.goesWithItsBook)
	left, err := c.pass(ctx, stored, books)
	if err == nil && len(left) > 0 && c.pins != nil {
		var names []string
		for _, book := range left {
			names = append(names, c.withComments(book)...)
		}
		if err := forEach(ctx, callers, names, inSteps(c.pins.pin)); err != nil {
			return err
		}
		err = step(ctx, func(ctx context.Context) (err error) {
			stored, err = catalog.OpenFor(ctx, c.store, names)
			return err
		})
		if err == nil {
			left, err = c.pass(ctx, stored, left)
		}
	}
	if err == nil {
		err = forEach(ctx, readers, left, c.copyRestless)
	}
	if err != nil {
		return err
	}
	return c.copyRemainingLogs(ctx, all)
}

// withComments returns the names of the manuscripts that are copied as one, since they are deleted as one.
func (c *copier) withComments(book string) []string {
	if c.goesWithItsBook(book + auth.CommentsSuffix) {
		return []string{book, book + auth.CommentsSuffix}
	}
	return []string{book}
}

func (c *copier) goesWithItsBook(name string) bool {
	book, isComments := strings.CutSuffix(name, auth.CommentsSuffix)
	if !isComments || strings.HasSuffix(book, auth.CommentsSuffix) {
		return false
	}
	_, hasBook := slices.BinarySearch(c.names, book)
	_, hasComments := slices.BinarySearch(c.names, name)
	return hasBook && hasComments
}

var (
	errUnpinned = errors.New("its newest cut is not pinned")
	errParted   = errors.New("a deletion may have come between the reads of a book and its comments")
)

// areParted reports whether a book and its comments have had different deletions. A discard looks the same, and so does a
// deletion that was broken off.
func areParted(both []catalog.Copy) bool {
	return len(both) == 2 && both[0].Ledger.Index > 0 && both[1].Ledger.Index > 0 && both[0].Ledger.Incarnation() != both[1].Ledger.Incarnation()
}

// pass writes those of the books that are pinned, and returns the others.
func (c *copier) pass(ctx context.Context, stored *catalog.Catalog, books []string) (left []string, err error) {
	var mu sync.Mutex
	err = forEach(ctx, readers*c.reach, books, func(ctx context.Context, book string) error {
		read := func(ctx context.Context, name string) (catalog.Copy, error) {
			return c.read(ctx, stored, name, c.pins != nil)
		}
		err := c.copy(ctx, book, read, func(both []catalog.Copy) bool { return !areParted(both) })
		if !errors.Is(err, errUnpinned) && !errors.Is(err, errParted) {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		left = append(left, book)
		return nil
	})
	return left, err
}

// read returns a manuscript. If its file is damaged, the backup takes that as it is, and Check reports it.
func (c *copier) read(ctx context.Context, stored *catalog.Catalog, name string, needsPin bool) (catalog.Copy, error) {
	m, err := stored.Read(ctx, name)
	if errors.Is(err, catalog.ErrIncomplete) { // laptops can bring the rest after a restore too; Check reports it
		err = nil
	}
	switch {
	case errors.Is(err, catalog.ErrDamagedFile):
		return stored.ReadRaw(ctx, name)
	case err != nil || !needsPin:
		return m, err
	case !m.Ledger.IsPinnedBy(c.pins.point):
		return m, errUnpinned
	}
	return m, c.pins.deferOldPins(ctx, name, m.Ledger)
}

// maxTries is far more than pinning takes, unless an operator keeps asking for cuts.
const maxTries = 20

// deletionPause is how long a book whose comments alone are deleted is left between tries, for its deletion to finish.
const deletionPause = 100 * time.Millisecond

// copyRestless writes a book that is cut often, or is being deleted. The last try takes it as it is, and Check reports a missing pin.
// If two reads in a row agree on the deletions, the book and its comments were like that at one moment.
func (c *copier) copyRestless(ctx context.Context, book string) error {
	var last [2]uint64
	for try := 1; ; try++ {
		read := func(ctx context.Context, name string) (m catalog.Copy, _ error) {
			from := func(stored *catalog.Catalog) (err error) {
				m, err = c.read(ctx, stored, name, c.pins != nil && try < maxTries)
				return err
			}
			if c.pins != nil {
				err := c.pins.pinAndRead(ctx, name, from)
				return m, err
			}
			stored, err := catalog.OpenOf(ctx, c.store, name)
			if err == nil {
				err = from(stored)
			}
			return m, err
		}
		isHalfDeleted := false
		err := c.copy(ctx, book, read, func(both []catalog.Copy) bool {
			if !areParted(both) || try == maxTries {
				return true
			}
			before := last
			last = [2]uint64{both[0].Ledger.Incarnation(), both[1].Ledger.Incarnation()}
			isHalfDeleted = both[1].Ledger.Erased && !both[0].Ledger.Erased
			return last == before && !isHalfDeleted
		})
		if !errors.Is(err, errUnpinned) && !errors.Is(err, errParted) {
			return err
		} else if isHalfDeleted {
			time.Sleep(deletionPause)
		}
	}
}

// copy writes a book and its comments as readText returns them, if they fit each other, with their attached logs. Those are read
// after the texts, since a cut moves text to the versions. If a deletion has come between, they may have been cleared, so it starts again.
func (c *copier) copy(ctx context.Context, book string, readText func(context.Context, string) (catalog.Copy, error), fit func([]catalog.Copy) bool) error {
	for {
		var texts []catalog.Copy
		for _, name := range c.withComments(book) {
			err := step(ctx, func(ctx context.Context) error {
				m, err := readText(ctx, name)
				texts = append(texts, m)
				return err
			})
			if err != nil {
				return err
			}
		}
		if !fit(texts) {
			return errParted
		}
		logs := &heldLogs{w: c.w}
		switch err := c.attach(ctx, texts, logs); {
		case err == nil:
			err = logs.flush()
			for _, m := range texts {
				err = errors.Join(err, c.w.manuscript(m))
			}
			return err
		case !errors.Is(err, catalog.ErrErased):
			return err
		case logs.bytes > maxHeld:
			return fmt.Errorf("%w, when some of its images were already written; make the backup again", err)
		}
	}
}

// attach fetches the logs of some manuscripts, and checks that they still belong to those.
func (c *copier) attach(ctx context.Context, texts []catalog.Copy, logs *heldLogs) error {
	for _, m := range texts {
		before := logs.bytes
		err := c.fetch(ctx, c.logsOf(m.Name), logs.add)
		if err == nil && logs.bytes > before && m.Ledger.Index > 0 { // clearing them leaves a record
			err = step(ctx, func(ctx context.Context) error { return m.CheckAttached(ctx, c.store) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// logsOf includes the versions even if they were not listed, since the first may have been kept since.
func (c *copier) logsOf(manuscript string) []store.Log {
	logs, versions := c.attached[manuscript], store.Log{Kind: store.Version, Name: manuscript}
	if slices.Contains(logs, versions) {
		return logs
	}
	return append([]store.Log{versions}, logs...)
}

// copyRemainingLogs writes the logs that have not gone with one of the given manuscripts. So the backup has every image
// that its texts show, however lately that was added.
func (c *copier) copyRemainingLogs(ctx context.Context, manuscripts []string) error {
	attached, err := listAttached(ctx, c.store)
	if err != nil {
		return err
	}
	var remaining []store.Log
	for manuscript, logs := range attached {
		written := map[store.Log]bool{}
		if _, found := slices.BinarySearch(manuscripts, manuscript); found {
			for _, log := range c.logsOf(manuscript) {
				written[log] = true
			}
		}
		remaining = append(remaining, slices.DeleteFunc(logs, func(log store.Log) bool { return written[log] })...)
	}
	return c.fetch(ctx, remaining, func(payload []byte) error { return c.w.frame(frameLog, payload) })
}

// fetch calls take, from several goroutines, with the payload of a frame for each log that has records.
func (c *copier) fetch(ctx context.Context, logs []store.Log, take func(payload []byte) error) error {
	group, working := errgroup.WithContext(ctx)
	for _, address := range logs {
		if working.Err() != nil {
			break
		}
		places := c.fetching
		if address.Kind == store.Image {
			places = c.fetchingImages
		}
		places <- struct{}{}
		group.Go(func() error {
			defer func() { <-places }()
			var log Log
			err := step(working, func(ctx context.Context) (err error) {
				log, err = readLog(ctx, c.store, address)
				return err
			})
			if err != nil {
				return fmt.Errorf("%v %q: %w", address.Kind, address.Name, err)
			} else if len(log.Records) == 0 {
				return nil
			}
			return take(log.encode())
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// listAttached returns the attached logs, by manuscript.
func listAttached(ctx context.Context, s store.Store) (map[string][]store.Log, error) {
	logs := map[string][]store.Log{}
	for kind := store.Setting + 1; kind < store.Kinds; kind++ {
		err := step(ctx, func(ctx context.Context) error {
			names, err := s.List(ctx, kind)
			for _, name := range names {
				manuscript, _, _ := strings.Cut(name, "\x00")
				logs[manuscript] = append(logs[manuscript], store.Log{Kind: kind, Name: name})
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return logs, nil
}

// maxHeld bounds the bytes of one manuscript's logs that are held back.
const maxHeld = 8 << 20

// heldLogs are frames that wait until it is known that they belong to their manuscript. If they are many, they do not wait.
type heldLogs struct {
	w        *writer
	mu       sync.Mutex
	payloads [][]byte
	bytes    int // of all that were added
}

func (h *heldLogs) add(payload []byte) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.payloads = append(h.payloads, payload)
	if h.bytes += len(payload); h.bytes > maxHeld {
		return h.flush()
	}
	return nil
}

func (h *heldLogs) flush() error {
	for _, payload := range h.payloads {
		if err := h.w.frame(frameLog, payload); err != nil {
			return err
		}
	}
	h.payloads = nil
	return nil
}
