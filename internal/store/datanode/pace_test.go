//go:build linux

package datanode

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOnlyTablesRestAndOnlyWhileThereIsTime(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name, file              string
		most, stall, stop, want time.Duration // in rests
	}{
		{"at leisure", "1.sst", 9, 9, 9, 4},
		{"a write-ahead log", "1.log", 9, 9, 9, 0},
		{"the time is up", "1.sst", 2, 9, 9, 2},
		{"a write waits", "1.sst", 9, 2, 9, 2},
		{"the node stops", "1.sst", 9, 9, 2, 2},
	} {
		d := newDisk(vfs.NewMem(), "", slog.New(slog.DiscardHandler), nil)
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithTimeout(t.Context(), c.stop*sweepRest)
			defer stop()
			defer time.AfterFunc(c.stall*sweepRest, func() { d.options.EventListener.WriteStallBegin(pebble.WriteStallBeginInfo{}) }).Stop()
			d.files.pacer.slowDown(ctx, c.most*sweepRest)
			file, started := must(d.files.Create(c.file, vfs.WriteCategoryUnspecified)), time.Now()
			for _, size := range []int{0, 1 << 20, 3 << 20} {
				must(file.Write(make([]byte, size)))
			}
			if took := time.Since(started).Round(sweepRest); took != c.want*sweepRest {
				t.Errorf("%s: 4 MB took %v, and not %v", c.name, took, c.want*sweepRest)
			}
		})
	}
}
