// Package images stores each manuscript's images beside its text, by their hash, and removes those that nothing can
// refer to any more. docs/features.md explains the rule.
package images

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/internal/store"
)

// Limits for one manuscript.
const (
	MaxCount = 10_000
	MaxBytes = 1 << 30
)

var (
	// ErrNotFound means that an image has not been uploaded yet, or has been removed.
	ErrNotFound = errors.New("there is no such image")
	// ErrFull means that a manuscript cannot take another image.
	ErrFull = fmt.Errorf("a manuscript can have %d images, of %d GiB in all", MaxCount, MaxBytes>>30)
)

// A Set is where one manuscript's images are stored. Any number of servers may use it at once.
//
// Each image has a log of its own, whose last record says what state it is in:
//
//	(nothing) ─▶ chunk 0 ─▶ chunk 1 … ─▶ stored ⇄ unused ─▶ removed ─▶ chunk 0 …
//
// Every step is a conditional append, so a removal cannot overtake an upload or a claim that came after it was decided.
// All who upload an image have the same chunks, so each simply adds whichever comes next.
type Set struct {
	store      store.Store
	manuscript string
	check      func(context.Context) error
	uploadedAt Age    // see During
	call       uint64 // see Once
}

// Of returns a manuscript's images, given the store that holds the manuscript.
func Of(s store.Store, manuscript string) Set {
	return Set{store: s, manuscript: manuscript, check: func(context.Context) error { return nil }}
}

// WithCheck returns the same set, but has Put and RemoveAll call a function, and give up if that fails. They then change
// only logs that nobody else has written to since before that call.
func (s Set) WithCheck(check func(context.Context) error) Set {
	s.check = check
	return s
}

// Once returns the same set, but has Put and Remove do nothing to an image that a call with this key has changed before.
// The key is in the very record that makes the change. The key 0 stands for none.
func (s Set) Once(key uint64) Set {
	s.call = key
	return s
}

// maxCalls is how many keys an image remembers.
const maxCalls = 1000

// noting returns the keys for a record that completes the set's call.
func (s Set) noting(im *image) []uint64 {
	if s.call == 0 {
		return im.Calls
	}
	return append(slices.Clip(im.Calls[max(0, len(im.Calls)+1-maxCalls):]), s.call)
}

const chunkBytes = 512 << 10

// A header starts each record of an image's log. It is one line of JSON; a chunk's bytes follow it.
type header struct {
	State state `json:"state"`
	Chunk int   `json:"chunk,omitempty"` // its number
	Size  int   `json:"size,omitempty"`  // of the image
	Age         // of one that is whole
	Seen  *Age  `json:"seen,omitempty"` // of one that is not, if a cut has dropped a reference to it; see NoteDropped

	// When it was first found unused, in Unix seconds, and the manuscript's newest cut then.
	Since int64  `json:"since,omitempty"`
	Cut   uint32 `json:"cut,omitempty"`

	Calls []uint64 `json:"calls,omitempty"` // the keys of those that have stored or removed it; each record hands them on
}

type state string

const (
	absent  state = ""
	chunk   state = "chunk"
	stored  state = "stored"
	unused  state = "unused"
	removed state = "removed"
)

func (h header) whole() bool { return h.State == stored || h.State == unused }

func parseRecord(data []byte) (h header, rest []byte, err error) {
	if len(data) == 0 {
		return h, nil, nil
	}
	line, rest, _ := bytes.Cut(data, []byte("\n"))
	if err := json.Unmarshal(line, &h); err != nil {
		return h, nil, fmt.Errorf("%w: an image's record: %w", store.ErrDamaged, err)
	}
	return h, rest, nil
}

// An image is one log, as it was when its last record was read.
type image struct {
	header
	log store.Log
	end store.Pos
}

// logOf names an image's log by 48 digits of its hash, since a log's name is short. Get checks the whole hash.
func (s Set) logOf(src string) store.Log {
	return store.Log{Kind: store.Image, Name: s.manuscript + "\x00" + shortHash(src)}
}

func shortHash(src string) string { return strings.TrimPrefix(src, blocks.ImagePrefix)[:48] }

func (s Set) look(ctx context.Context, log store.Log) (*image, error) {
	last, err := s.store.Last(ctx, log)
	if err != nil {
		return nil, err
	}
	h, _, err := parseRecord(last.Data)
	return &image{header: h, log: log, end: last.Pos}, err
}

// advance appends a record, or returns store.ErrConflict if somebody else has since the image was looked at.
func (s Set) advance(ctx context.Context, im *image, h header, data []byte) error {
	if h.Calls == nil {
		h.Calls = im.Calls
	}
	line, _ := json.Marshal(h)
	end, err := s.store.Append(ctx, im.log, im.end, append(append(line, '\n'), data...))
	if err == nil {
		im.header, im.end = h, end
	}
	return err
}

// retrying calls f again whenever it loses a race.
func retrying(f func() error) error {
	for {
		if err := f(); !errors.Is(err, store.ErrConflict) {
			return err
		}
	}
}

// Put stores an image, and returns once a quorum has it. Repeating it is safe.
func (s Set) Put(ctx context.Context, data []byte) error {
	if _, err := blocks.ImageType(data); err != nil {
		return err
	}
	log := s.logOf(blocks.ImageSource(data))
	return retrying(func() error {
		im, err := s.look(ctx, log)
		if err != nil || slices.Contains(im.Calls, s.call) {
			return err
		}
		if im.State == absent || im.State == removed {
			err = s.charge(ctx, im, Usage{Count: 1, Bytes: len(data)})
		}
		for err == nil && !im.whole() {
			next := 0
			if im.State == chunk {
				next = im.Chunk + 1
			}
			if next*chunkBytes >= len(data) {
				break
			}
			part := data[next*chunkBytes : min((next+1)*chunkBytes, len(data))]
			err = s.advance(ctx, im, header{State: chunk, Chunk: next, Seen: im.Seen}, part)
		}
		if err != nil || im.State == stored {
			return err
		}
		if err := s.check(ctx); err != nil {
			if !im.whole() {
				s.Once(0).remove(ctx, im) // or else a sweep will
			}
			return err
		}
		age := s.uploadedAt
		if im.whole() {
			age = im.Age
		} else if im.Seen != nil {
			age = age.older(*im.Seen)
		}
		return s.advance(ctx, im, header{State: stored, Size: len(data), Age: age, Calls: s.noting(im)}, nil)
	})
}

// Get returns an image's bytes.
func (s Set) Get(ctx context.Context, src string) ([]byte, error) {
	records, err := s.store.Read(ctx, s.logOf(src), 0)
	if err != nil {
		return nil, err
	}
	var data []byte
	var h header
	for _, r := range records {
		var part []byte
		if h, part, err = parseRecord(r.Data); err != nil {
			return nil, err
		}
		if h.State == chunk && h.Chunk == 0 {
			data = nil
		}
		data = append(data, part...)
	}
	if !h.whole() || blocks.ImageSource(data) != src {
		return nil, ErrNotFound
	}
	return data, nil
}

// Claim says that the text refers to an image, or soon will, so that it is kept for at least Grace from now. It reports
// whether the image is there.
func (s Set) Claim(ctx context.Context, src string) (present bool, err error) {
	err = retrying(func() error {
		im, err := s.look(ctx, s.logOf(src))
		if err != nil {
			return err
		}
		present = im.whole()
		if im.State == unused {
			return s.advance(ctx, im, header{State: stored, Size: im.Size, Age: im.Age}, nil)
		}
		return nil
	})
	return present, err
}

// Remove erases an image at once, whatever refers to it.
func (s Set) Remove(ctx context.Context, src string) error {
	return retrying(func() error {
		im, err := s.look(ctx, s.logOf(src))
		if err != nil || im.State == absent || im.State != removed && slices.Contains(im.Calls, s.call) {
			return err
		}
		return s.remove(ctx, im)
	})
}

// remove also finishes a removal that a crash interrupted.
func (s Set) remove(ctx context.Context, im *image) error {
	if im.State != removed {
		if err := s.advance(ctx, im, header{State: removed, Seen: im.Seen, Calls: s.noting(im)}, nil); err != nil {
			return err
		}
	} else if records, err := s.store.Read(ctx, im.log, 0); err != nil || len(records) == 1 {
		return err
	}
	return s.store.Trim(ctx, im.log, im.end.Number, im.end)
}

// RemoveAll erases every image, and what has arrived of those that are being uploaded.
func (s Set) RemoveAll(ctx context.Context) error {
	if _, end, err := s.usage(ctx); err != nil || end.Number == 0 {
		return err
	}
	all, err := List(ctx, s.store)
	if err != nil {
		return err
	}
	for logs := range slices.Chunk(all[s.manuscript], 64) {
		if err := retrying(func() error { return s.removeTogether(ctx, logs) }); err != nil {
			return err
		}
	}
	return retrying(func() error {
		_, end, err := s.usage(ctx)
		if err == nil {
			err = s.check(ctx)
		}
		if err != nil {
			return err
		}
		return s.setUsage(ctx, end, Usage{})
	})
}

// removeTogether works even on an image whose header cannot be parsed.
func (s Set) removeTogether(ctx context.Context, logs []store.Log) error {
	found := make([]image, len(logs))
	var looking, removing errgroup.Group
	for i, log := range logs {
		looking.Go(func() error {
			last, err := s.store.Last(ctx, log)
			h, _, _ := parseRecord(last.Data)
			found[i] = image{h, log, last.Pos}
			return err
		})
	}
	if err := looking.Wait(); err != nil {
		return err
	}
	if err := s.check(ctx); err != nil {
		return err
	}
	for i := range found {
		removing.Go(func() error { return s.remove(ctx, &found[i]) })
	}
	return removing.Wait()
}

// List returns the logs of all the images in a store, by manuscript.
func List(ctx context.Context, s store.Store) (map[string][]store.Log, error) {
	names, err := s.List(ctx, store.Image)
	logs := map[string][]store.Log{}
	for _, name := range names {
		if manuscript, _, isImage := strings.Cut(name, "\x00"); isImage {
			logs[manuscript] = append(logs[manuscript], store.Log{Kind: store.Image, Name: name})
		}
	}
	return logs, err
}

// Usage is how much a manuscript's images take. An upload adds to it before it starts, and a sweep counts afresh.
type Usage struct {
	Count int `json:"count"`
	Bytes int `json:"bytes"`
	Notes int `json:"notes,omitempty"` // for images that have not arrived; see NoteDropped
}

func (s Set) usageLog() store.Log { return store.Log{Kind: store.Image, Name: s.manuscript} }

// A tally is a record of the usage's log.
type tally struct {
	Usage
	Uploads []uint64 `json:"uploads,omitempty"` // the last that were charged, so that one which starts again is not charged again
	Time    int64    `json:"time"`              // keeps two charges of one size from being taken for the same append
}

// maxUploads is how many a tally lists.
const maxUploads = 64

// Usage returns how much the images take.
func (s Set) Usage(ctx context.Context) (Usage, error) {
	t, _, err := s.usage(ctx)
	return t.Usage, err
}

func (s Set) usage(ctx context.Context) (t tally, end store.Pos, err error) {
	last, err := s.store.Last(ctx, s.usageLog())
	if err == nil && last.Number > 0 {
		err = json.Unmarshal(last.Data, &t)
	}
	return t, last.Pos, err
}

func (s Set) setUsage(ctx context.Context, after store.Pos, u Usage, uploads ...uint64) error {
	data, _ := json.Marshal(tally{u, uploads, time.Now().UnixNano()})
	end, err := s.store.Append(ctx, s.usageLog(), after, data)
	if err == nil && end.Number%64 == 0 {
		return s.store.Trim(ctx, s.usageLog(), end.Number, end)
	}
	return err
}

// charge pays for an image's next record. An upload is known by the place in the log at which it starts.
func (s Set) charge(ctx context.Context, im *image, more Usage) error {
	sum := sha256.Sum256(fmt.Append(nil, im.log.Name, " ", im.end.Number))
	upload := binary.BigEndian.Uint64(sum[:])
	return retrying(func() error {
		t, end, err := s.usage(ctx)
		if err != nil || more.Count > 0 && slices.Contains(t.Uploads, upload) {
			return err
		}
		u := Usage{t.Count + more.Count, t.Bytes + more.Bytes, t.Notes + more.Notes}
		if more.Count > 0 && (u.Count > MaxCount || u.Bytes > MaxBytes) || u.Notes > maxNotes {
			return ErrFull
		} else if more.Count > 0 {
			t.Uploads = append(t.Uploads[max(0, len(t.Uploads)+1-maxUploads):], upload)
		}
		return s.setUsage(ctx, end, u, t.Uploads...)
	})
}
