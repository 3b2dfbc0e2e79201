package datanode

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	sweepRest = time.Second / 16 // for each megabyte of tables, which takes a few milliseconds of a core to write
	restEvery = 128 << 10        // bytes
)

// A pacer makes a sweep rest as it writes tables, or it would take a whole core from the commits. The rests end for good once
// the time for them is up, or a write has to wait for Pebble. See journal/a-keystroke.md.
type pacer struct {
	current atomic.Pointer[leisure] // or nil
}

type leisure struct {
	context.Context
	end context.CancelFunc
}

// slowDown has tables written slowly for so long at most, or until hurry is called.
func (p *pacer) slowDown(ctx context.Context, most time.Duration) {
	ctx, end := context.WithTimeout(ctx, most)
	p.current.Store(&leisure{ctx, end})
}

func (p *pacer) hurry() {
	if l := p.current.Swap(nil); l != nil {
		l.end()
	}
}

type pacedFile struct {
	vfs.File
	pacer   *pacer
	written int // since the last rest
}

func (f *pacedFile) Write(b []byte) (int, error) {
	if l := f.pacer.current.Load(); l != nil {
		if f.written += len(b); f.written >= restEvery {
			sleep(l, time.Duration(f.written)*sweepRest>>20)
			f.written = 0
		}
	}
	return f.File.Write(b)
}
