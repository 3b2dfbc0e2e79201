package main

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/auth"
)

const (
	logBacklog  = 10_000                // lines
	logPatience = 20 * time.Millisecond // for one line
	logLinger   = 2 * time.Second       // for all that are left at the end
)

// nodeLogger returns the log of a command that serves. Its reader cannot hold the node up, though much is logged under locks.
func nodeLogger(cmd *cobra.Command, level slog.Level) *slog.Logger {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // or the node would end with its log's reader
	q := &logQueue{out: cmd.ErrOrStderr()}
	cobra.OnFinalize(func() { q.flush(logLinger) })
	return slog.New(slog.NewTextHandler(q, &slog.HandlerOptions{Level: level}))
}

// A logQueue writes lines in order. While its reader keeps up, Write waits for it, so that the last words before a crash get out.
// Otherwise they wait, and those beyond logBacklog are only counted. Revocations always wait, since a restore reads them here.
type logQueue struct {
	out io.Writer

	mu      sync.Mutex
	lines   [][]byte
	dropped int
	drained chan struct{} // closed once all is written; nil while nothing is being
}

func (q *logQueue) Write(line []byte) (int, error) {
	q.mu.Lock()
	if len(q.lines) < logBacklog || auth.IsLoggedRevocation(string(line)) {
		q.lines = append(q.lines, bytes.Clone(line))
	} else {
		q.dropped++
	}
	keepsUp := q.drained == nil
	if keepsUp {
		q.drained = make(chan struct{})
		go q.drain()
	}
	q.mu.Unlock()
	if keepsUp {
		q.flush(logPatience)
	}
	return len(line), nil
}

func (q *logQueue) drain() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.lines) > 0 {
		lines, dropped := q.lines, q.dropped
		q.lines, q.dropped = nil, 0
		q.mu.Unlock()
		for _, line := range lines {
			_, _ = q.out.Write(line) // there is nowhere to report a failure
		}
		if dropped > 0 {
			slog.New(slog.NewTextHandler(q.out, nil)).Warn("the log was not being read, so some of it is missing", "lines", dropped)
		}
		q.mu.Lock()
	}
	close(q.drained)
	q.drained = nil
}

// flush waits until all is written, but only for so long.
func (q *logQueue) flush(patience time.Duration) {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(patience):
	}
}
