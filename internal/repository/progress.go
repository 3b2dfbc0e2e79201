package repository

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// All I/O with a directory or a bucket has one deadline, and that is on progress: a call may take any time while bytes move.

// stallAfter is how long a call may go without any. Tests shorten it.
var stallAfter = 10 * time.Second

// What has been written may still be on its way, in buffers where its progress cannot be seen. So a call is also given the time
// that a very slow link would need for that, if it were shared by all the calls that wait for the same reason.
const (
	slowestLink  = 32 << 10 // bytes a second
	mostBuffered = 4 << 20
)

var draining atomic.Int64 // those calls

var errStalled = errors.New("the storage has stopped answering")

// A watch gives up on a call that makes no progress.
type watch struct {
	mu       sync.Mutex
	silence  time.Duration
	buffered int64
	isIdle   bool // it is the caller that is slow
}

// startWatch calls giveUp if there is no progress, until ctx ends.
func startWatch(ctx context.Context, giveUp context.CancelCauseFunc) *watch {
	w := new(watch)
	go w.run(ctx, stallAfter, giveUp)
	return w
}

func (w *watch) run(ctx context.Context, limit time.Duration, giveUp context.CancelCauseFunc) {
	step := limit / 10
	ticker := time.NewTicker(step)
	defer ticker.Stop()
	var counted int64 // in draining
	defer func() { draining.Add(-counted) }()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		w.mu.Lock()
		counts := min(1, w.buffered)
		sharers := draining.Add(counts - counted)
		if counted = counts; w.buffered > 0 {
			w.buffered = max(0, w.buffered-1-int64(slowestLink*step.Seconds())/sharers)
		} else if !w.isIdle {
			w.silence += step
		}
		isStalled := w.silence > limit
		if w.mu.Unlock(); isStalled {
			giveUp(errStalled)
		}
	}
}

// moved notes progress, in which so many bytes were written.
func (w *watch) moved(written int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.silence, w.buffered = 0, min(mostBuffered, w.buffered+int64(written))
}

// reading says whether the caller is waiting for bytes of an answer.
func (w *watch) reading(is bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.silence, w.buffered, w.isIdle = 0, 0, !is
}

// threads bounds the calls of file systems that are under way. One that hangs cannot be ended, and keeps its thread.
var threads = make(chan struct{}, 1024)

// watchedKey marks the context of work that is watched as a whole.
type watchedKey struct{}

// onFiles does some work on a file system, for which so many bytes may have to be written. If that stalls it is left behind.
func onFiles[T any](ctx context.Context, written int, work func() (T, error)) (none T, _ error) {
	if ctx.Value(watchedKey{}) != nil {
		return work()
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	startWatch(ctx, cancel).moved(written)
	select {
	case threads <- struct{}{}:
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
	var result T
	done := make(chan error, 1)
	go func() {
		defer func() { <-threads }()
		var err error
		result, err = work()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}

// doOnFiles is onFiles for work that has no result.
func doOnFiles(ctx context.Context, written int, work func() error) error {
	_, err := onFiles(ctx, written, func() (struct{}, error) { return struct{}{}, work() })
	return err
}

// A watchedFile has buffers of its own, since a call that is left behind may yet use one.
type watchedFile struct {
	ctx  context.Context
	file *os.File
}

func (f watchedFile) Read(p []byte) (int, error) {
	own := make([]byte, len(p))
	n, err := onFiles(f.ctx, 0, func() (int, error) { return f.file.Read(own) })
	return copy(p, own[:n]), err
}

func (f watchedFile) Write(p []byte) (int, error) {
	own := bytes.Clone(p)
	return onFiles(f.ctx, mostBuffered, func() (int, error) { return f.file.Write(own) })
}

func (f watchedFile) Close() error { return doOnFiles(context.Background(), 0, f.file.Close) }

// A watchedTransport watches each request, up to the end of its answer.
type watchedTransport struct{ http.RoundTripper }

type giveUpKey struct{}

// untilStalled returns a context that ends once a request has stalled, where the S3 client would try many times more.
func untilStalled(ctx context.Context) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	return context.WithValue(ctx, giveUpKey{}, cancel), cancel
}

func (t watchedTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(req.Context())
	giveUp, isSet := ctx.Value(giveUpKey{}).(context.CancelCauseFunc)
	if !isSet {
		giveUp = cancel
	}
	w := startWatch(ctx, giveUp)
	if req = req.WithContext(ctx); req.ContentLength != 0 {
		req.Body = sentBody{req.Body, w}
	}
	resp, err := t.RoundTripper.RoundTrip(req)
	if err != nil {
		defer cancel(nil)
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	w.reading(false)
	resp.Body = answerBody{resp.Body, w, cancel}
	return resp, nil
}

type sentBody struct {
	io.ReadCloser
	watch *watch
}

func (b sentBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.watch.moved(n)
	return n, err
}

type answerBody struct {
	io.ReadCloser
	watch *watch
	end   context.CancelCauseFunc
}

func (b answerBody) Read(p []byte) (int, error) {
	b.watch.reading(true)
	defer b.watch.reading(false)
	return b.ReadCloser.Read(p)
}

func (b answerBody) Close() error {
	defer b.end(nil)
	return b.ReadCloser.Close()
}
