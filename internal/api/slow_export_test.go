package api_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/lab/slow"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

// The wait stands for the time that a busy server takes to load the book.
func TestTheExportOfALargeBookMayOutlastOneStep(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	var busyUntil atomic.Int64
	st := slowToVersions{new(store.Memory), func() { time.Sleep(time.Until(time.Unix(0, busyUntil.Load()))) }}
	s := apitest.New(t, 1).Start(server.Config{Store: st, Partitions: 1})
	const line, lines = "All work and no play.", 50_000
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", strings.Repeat(line+"\n\n", lines))
	began := time.Now()
	busyUntil.Store(began.Add(32 * time.Second).UnixNano())
	file := s.Do(200, s.Admin, "GET", "manuscripts/book/content?with_version=true", "")
	if took, got := time.Since(began), strings.Count(file, line); got != lines || took < 31*time.Second {
		t.Errorf("after %v, the file has %d lines", took, got)
	}
}
