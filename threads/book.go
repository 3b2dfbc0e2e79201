package threads

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/stetsync/stet/text"
)

// A name that is deleted can go to another book. A book and its comments are restored and recovered separately, so the comments of one
// can end up beside the other. A thread's first line therefore says which book it is about, by an id that only a deletion changes.
// The id 0 stands for one that is not known.

// home stands for this very manuscript of comments. A line that somebody has copied here from another is meant for whatever book is here.
func (n *Notes) home() string {
	return fmt.Sprintf("%x.", crc32.ChecksumIEEE(fmt.Append(nil, n.ID, " ", n.Name)))
}

// Tie returns some new lines, as this package writes them, with the id of the book that they are about.
func (n *Notes) Tie(lines string, book uint64) string {
	if book == 0 {
		return lines
	}
	return strings.ReplaceAll(lines, "}\n", fmt.Sprintf(`,"book":"%s%x"}`+"\n", n.home(), book))
}

// Foreign returns the ids of the threads that were surely started in another book than the given one.
func (n *Notes) Foreign(book uint64) map[string]bool {
	foreign, seen := map[string]bool{}, map[string]bool{}
	home, own := n.home(), fmt.Sprintf("%x", book)
	for _, line := range n.lines {
		if about, isKnown := strings.CutPrefix(line.Book, home); isKnown && book != 0 && about != own && !seen[line.Thread] {
			foreign[line.Thread] = true
		}
		seen[line.Thread] = true
	}
	return foreign
}

// About is Threads without those of another book. A thread that this one highlights is its own, wherever it was started.
func (n *Notes) About(book uint64, ranges map[string][]text.Stretch) []Thread {
	foreign := n.Foreign(book)
	return slices.DeleteFunc(n.Threads(ranges), func(t Thread) bool { return foreign[t.ID] && len(t.Ranges) == 0 })
}
