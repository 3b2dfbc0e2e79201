package backup

import (
	"errors"
	"io"

	"github.com/stetsync/stet/internal/catalog"
)

// An Assembly is a backup that is being written from something other than a store. Any goroutine may add to it.
type Assembly struct{ w *writer }

// Assemble begins a backup, which must get as many manuscripts as its summary says.
func Assemble(to io.Writer, summary Summary, settings []Log) Assembly {
	return Assembly{beginStream(to, header{Summary: summary}, settings)}
}

// Log adds a log that is attached to a manuscript.
func (a Assembly) Log(log Log) error { return a.w.frame(frameLog, log.encode()) }

// Manuscript adds a manuscript.
func (a Assembly) Manuscript(c catalog.Copy) error { return a.w.manuscript(c) }

// Finish ends the backup.
func (a Assembly) Finish() error { return errors.Join(a.w.frame(frameEnd, nil), a.w.out.Flush()) }
