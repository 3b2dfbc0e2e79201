package manuscript

import (
	"cmp"
	"time"

	"github.com/stetsync/stet/internal/catalog"
)

// deadlineIn returns what a commit notes of a cut that is due after some time, so that the next owner takes it at the same moment.
func (n *Node) deadlineIn(left time.Duration) catalog.Deadline {
	return catalog.Deadline{In: max(1, left), At: n.Date().Add(left).UnixMilli()}
}

// timeUntil returns how long deleted text may still stay, by what the last owner has noted.
// If that has no date, or one that shows a clock to be wrong, the note counts as being as old as it can be.
func (n *Node) timeUntil(d catalog.Deadline) time.Duration {
	oldest := 2 * n.RoundLength()
	left := time.UnixMilli(d.At).Sub(n.Date())
	if d.At <= 0 || left > d.In+oldest {
		left = cmp.Or(d.In, n.cfg.EraseWithin/2) - oldest
	}
	return max(1, left)
}
