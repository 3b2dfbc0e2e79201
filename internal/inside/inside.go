// Package inside lets Stet's own tests and tools reach the state machine inside a client.Manuscript, so that package
// client need not show the protocol's types to applications.
package inside

import (
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/text"
)

// Hooks are for studying a manuscript's log. Any may be nil. They run as the hooks of package client do.
type Hooks struct {
	Opened func(*replica.Manuscript)                  // what it is given may be read within any later hook
	Entry  func(index uint64, e *manuscriptlog.Entry) // see replica.Options.OnEntry
	Logged func(e *text.Edit, window uint32)          // see replica.Options.OnLogged
	Mended func([]text.Edit)                          // see replica.Options.OnMended; the laptop has yet to store them
}

// Package client sets these functions. This package cannot import it, and so cannot name the types that they take.
var (
	// Attach adds more to a *client.Hooks.
	Attach func(hooks any, more Hooks)

	// Do calls f with a *client.Manuscript's state machine, while nothing else can change it, and then stores and
	// sends what f did. Undo treats such edits as somebody else's.
	Do func(manuscript any, f func(*replica.Manuscript) error) error
)
