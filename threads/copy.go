package threads

import (
	"maps"
	"strings"

	"github.com/stetsync/stet/text"
)

// CopyTo returns the lines that other comments lack of the threads that About does, tied to another book. It reports
// false if they have any other line, such as a remark that has been deleted or reworded here since it was copied.
//
// A signature covers its manuscript's name, so none holds in a copy. For each that holds here, countersign returns that person's
// signature of a new message. Any other is left out, since it might hold there.
func (n *Notes) CopyTo(to *Notes, book, toBook uint64, ranges map[string][]text.Stretch, countersign func(signature, message string) string) (lines string, ok bool) {
	present := map[string]bool{}
	for _, line := range to.lines {
		present[line.written] = true
	}
	var out strings.Builder
	stale := maps.Clone(present)
	foreign, seen := n.Foreign(book), map[[4]string]bool{}
	for _, line := range n.lines {
		if line.Thread == "" || line.repeats(seen) || foreign[line.Thread] && len(ranges[line.Thread]) == 0 {
			continue
		}
		copied := *line
		copied.Signature, copied.Book = "", ""
		if n.signerOf(line) != nil {
			to.sign(&copied, Person{Sign: func(message string) string { return countersign(line.Signature, message) }})
		}
		written := to.Tie(copied.line(), toBook)
		if delete(stale, written); !present[written] {
			out.WriteString(written)
		}
	}
	return out.String(), len(stale) == 0
}
