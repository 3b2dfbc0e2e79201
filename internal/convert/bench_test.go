package convert

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/lab/book"
)

// BenchmarkABook converts 600,000 characters, with a mark on one word in ten or on every other one.
func BenchmarkABook(b *testing.B) {
	for _, oneIn := range []int{10, 2} {
		r := rand.New(rand.NewPCG(1, 1))
		var text delta.Builder
		for word := range strings.SplitAfterSeq("\n"+book.Prose(1, 600_000), " ") {
			if r.IntN(oneIn) > 0 {
				text.Insert(word, nil)
			} else {
				text.Insert(word, delta.Attributes{{Type: []string{"bold", "italic"}[r.IntN(2)], Value: "true"}})
			}
		}
		d := text.Delta()
		for _, f := range formats {
			file := f.Render(&document.Document{Text: d})
			b.Run(fmt.Sprintf("export/%s/1in%d", f.Name, oneIn), func(b *testing.B) {
				for b.Loop() {
					f.Render(&document.Document{Text: d})
				}
			})
			b.Run(fmt.Sprintf("import/%s/1in%d", f.Name, oneIn), func(b *testing.B) {
				for b.Loop() {
					must(f.Patch(d, nil, must(f.Parse(file))))
				}
			})
		}
	}
}
