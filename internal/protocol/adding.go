package protocol

import "github.com/stetsync/stet/text"

// TakesAway reports whether some edits are refused from a laptop that may only add to a manuscript.
func TakesAway(edits []text.Edit) bool {
	for i := 0; i < len(edits); i++ {
		if e := &edits[i]; text.StartsWithFence(edits[i:]) {
			i++
		} else if e.Kind != text.Insert && e.Kind != text.Mark || e.IsDetail() {
			return true
		}
	}
	return false
}
