package protocol

import "github.com/stetsync/stet/text"

// TakesAway reports whether an edit is refused from a laptop that may only add to a manuscript.
func TakesAway(e text.Edit) bool { return e.Kind != text.Insert && e.Kind != text.Mark || e.IsDetail() }
