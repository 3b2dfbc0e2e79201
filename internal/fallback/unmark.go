package fallback

import "github.com/stetsync/stet/delta"

// Unmarked returns current without the mark on those recovered paragraphs that base has too. A patch to the one fits the other.
//
// The service has merged a laptop's saved edits, and has marked some of its paragraphs. That is no change by a co-editor,
// so it must not keep the laptop's unsent edits out of them.
func Unmarked(base, current delta.Delta) delta.Delta {
	var table interner
	inBase := map[rune]bool{}
	for _, par := range table.split(base) {
		inBase[par.id] = true
	}
	var patch delta.Builder
	for i, par := range table.split(current) {
		length := par.content.Len()
		if i == 0 {
			length-- // the line break that split puts first
		}
		var change delta.Attributes
		if !inBase[par.id] && inBase[par.unmarkedID] {
			change = removeMark
		}
		patch.Retain(length, change)
	}
	return delta.Compose(current, patch.Delta())
}
