package backup

import (
	"errors"
	"io"
	"sync/atomic"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/wire"
)

// An Assembly is a backup that is being written from something other than a store. Any goroutine may add to it.
type Assembly struct {
	w           *writer
	manuscripts atomic.Uint64
}

// Assemble begins a backup. The summary's number of manuscripts may be an estimate.
func Assemble(to io.Writer, summary Summary, settings []Log) *Assembly {
	return &Assembly{w: beginStream(to, header{Summary: summary}, settings)}
}

// Log adds a log that is attached to a manuscript.
func (a *Assembly) Log(log Log) error { return a.w.frame(frameLog, log.encode()) }

// Manuscript adds a manuscript.
func (a *Assembly) Manuscript(c catalog.Copy) error {
	a.manuscripts.Add(1)
	return a.w.manuscript(c)
}

// Finish ends the backup.
func (a *Assembly) Finish() error {
	var count wire.Writer
	count.Uint(a.manuscripts.Load())
	return errors.Join(a.w.frame(frameEnd, count), a.w.out.Flush())
}
