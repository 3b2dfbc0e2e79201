package view

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
)

// BenchmarkReplaceAll replaces 5,000 words of a full-size book that two pages show, and undoes that.
func BenchmarkReplaceAll(b *testing.B) {
	var marks, patch delta.Builder
	for range 5000 {
		marks.Retain(110, nil).Retain(10, someMarks[:1])
		patch.Retain(51, nil).Insert("term", nil).Delete(4).Retain(65, nil)
	}
	for b.Loop() {
		b.StopTimer()
		ann, ben := twoTabs(b, strings.Repeat("\n"+strings.Repeat("word ", 23)+"end.", 5000))
		settle := func() { ann.settle(); ben.settle() }
		ann.edit(Change{Patch: marks.Delta()}, Manner{})
		settle()
		b.StartTimer()
		ann.edit(Change{Patch: patch.Delta()}, Manner{})
		settle()
		ann.ask((*Page).Undo)
		settle()
	}
}
