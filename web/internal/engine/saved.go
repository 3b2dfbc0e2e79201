package engine

import "github.com/stetsync/stet/internal/replica"

// A page's saved() waits for all of its own edits, and for those that the laptop's other pages made before the call. It must
// not wait for their later ones, which may never pause. So the page tells the engine of each call, and the status answers.

// saves are one session's calls of saved().
type saves struct {
	waiting  []saveCall // the oldest first
	answered int        // the last call before which all of the laptop's edits have been saved
	awaited  uint64     // the laptop's last action, when the page last edited or the laptop last caught up
}

type saveCall struct {
	number int
	after  uint64 // the laptop's last action when it came
}

// lastSaved returns the number of the last call that need wait no longer, or 0.
func (s *saves) lastSaved(now replica.Status) int {
	// Edits of earlier runs, and those that the fallback makes again, have no action of their own. But they are sent before
	// those of any later action. So only the saving of a later one shows that they have been saved.
	for len(s.waiting) > 0 && now.Following && (now.Unsaved == 0 || now.Saved > s.waiting[0].after) {
		s.answered, s.waiting = s.waiting[0].number, s.waiting[1:]
	}
	if now.Following && now.Saved > s.awaited {
		return s.answered
	}
	return 0
}
