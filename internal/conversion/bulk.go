package conversion

import (
	"fmt"
	"strings"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/versions"
)

// A mark is stored once, but a Delta repeats it on each piece of text that it covers, Markdown and HTML on each line,
// and an import compares it on each character. So a small manuscript can cost any amount to convert, and is measured
// first. docs/openapi.yaml gives these limits.
const (
	maxBulk    = 256 << 20 // bytes of marks, so repeated
	markBulk   = 32        // what each counts for besides its strings
	freeMarks  = 4         // on each character
	maxOverlap = 8 << 20   // marks beyond those, summed over the characters
	maxDepth   = 1000      // marks on one character of a body
)

// A Purpose says which limits apply to a text. Each has those of the ones before it too.
type Purpose int

const (
	ToRender Purpose = iota
	ToCompare
	toPaste
)

// Affords reports why a text's marks would cost too much. It stops at the first piece that is over a limit.
func (p Purpose) Affords(pieces versions.Pieces) error {
	var bulk, overlap int64
	for piece := range pieces(weigh) {
		bulk += piece.Weight*int64(1+piece.Breaks) + int64(piece.Removals)
		overlap += int64(piece.Len) * int64(max(0, piece.Marks-freeMarks))
		switch {
		case bulk > maxBulk:
			return fmt.Errorf("written out on all the text that they cover, its marks would take over %d MiB", maxBulk>>20)
		case p >= ToCompare && overlap > maxOverlap:
			return fmt.Errorf("too much of it is under more than %d marks at once", freeMarks)
		case p >= toPaste && piece.Marks > maxDepth:
			return fmt.Errorf("some of it is under more than %d marks at once", maxDepth)
		}
	}
	return nil
}

// weigh bounds what a mark takes in any format, escapes included.
func weigh(a delta.Attribute) int64 {
	size := markBulk
	for _, s := range []string{a.Type, a.Name, a.Value} {
		for _, c := range []byte(s) {
			size++
			if c < ' ' || c > '~' || strings.IndexByte(`"&'()<>\`, c) >= 0 {
				size += 5
			}
		}
	}
	return int64(size)
}
