package threads

import (
	"strings"

	"github.com/stetsync/stet/text"
)

// CopyTo returns the lines that other comments lack of the threads that About does, tied to another book.
//
// A signature covers its manuscript's name, so none holds in a copy. For each that holds here, countersign returns that person's
// signature of a new message. Any other is left out, since it might hold there.
func (n *Notes) CopyTo(to *Notes, book, toBook uint64, ranges map[string][]text.Stretch, countersign func(signature, message string) string) string {
	present := map[string]bool{}
	for _, line := range to.lines {
		present[line.written] = true
	}
	var out strings.Builder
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
		if written := to.Tie(copied.line(), toBook); !present[written] {
			out.WriteString(written)
		}
	}
	return out.String()
}
