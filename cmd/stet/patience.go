package main

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/apicall"
)

// Some calls work through every manuscript before they answer. So when nothing has moved for silenceAllowed, a command
// asks whether the server is alive, and goes on waiting if it says so as quickly. That ends after longestSilence,
// since behind a balancer it may be another server that says so.
var silenceAllowed = 20 * time.Second

const longestSilence = time.Hour

var errSilent = errors.New("the server has gone silent, so it is not known whether this was done")

// sendPatiently sends a request, which fails if the server goes silent before the end of the answer's body.
func sendPatiently(req *http.Request, healthURL string) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(req.Context())
	w := &silenceWatch{cancel: cancel}
	w.moved()
	go w.run(ctx, healthURL, silenceAllowed)
	req = req.WithContext(ctx)
	if req.ContentLength > 0 {
		req.Body = watchedBody{req.Body, w, func() {}}
	}
	resp, err := apicall.Do(http.DefaultClient, req)
	if err != nil {
		cancel(err)
		return nil, err
	}
	resp.Body = watchedBody{resp.Body, w, func() { cancel(nil) }}
	return resp, nil
}

type silenceWatch struct {
	cancel context.CancelCauseFunc
	last   atomic.Pointer[time.Time]
}

func (w *silenceWatch) moved() {
	now := time.Now()
	w.last.Store(&now)
}

func (w *silenceWatch) run(ctx context.Context, healthURL string, allowed time.Duration) {
	for sleep(ctx, allowed/2) {
		last := w.last.Load()
		silence := time.Since(*last)
		if silence > longestSilence || silence > allowed && !isAlive(ctx, healthURL, allowed) && w.last.Load() == last {
			w.cancel(errSilent)
		}
	}
}

func isAlive(ctx context.Context, healthURL string, within time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, healthURL, nil)
	if err != nil {
		return false
	}
	resp, err := http.DefaultTransport.RoundTrip(req)
	if err != nil {
		return false
	}
	resp.Body.Close()
	return resp.StatusCode < http.StatusInternalServerError
}

type watchedBody struct {
	io.ReadCloser
	watch  *silenceWatch
	closed func()
}

func (b watchedBody) Read(p []byte) (int, error) {
	b.watch.moved()
	defer b.watch.moved()
	return b.ReadCloser.Read(p)
}

func (b watchedBody) Close() error {
	defer b.closed()
	return b.ReadCloser.Close()
}
