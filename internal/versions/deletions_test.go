package versions

import (
	"testing"

	"github.com/stetsync/stet/internal/lab/book"
	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/text"
)

// In a book's history 93% of what is typed is deleted again. A version for every 2,000 characters of that would be
// thousands of versions, so only deletions that come together may count.
func TestFewOfABooksDeletionsAreLarge(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays a book's history")
	}
	doc, f := text.New(), newFinder(0, nil)
	deleted, index := 0, uint64(0)
	for s := range must(book.Steps(book.Options{Seed: 1, Scale: *scale, Cuts: 1})) {
		if s.Op != script.Insert && s.Op != script.Delete || !s.Clamp(doc.Len()) {
			continue
		}
		var edits []text.Edit
		if s.Op == script.Insert {
			edits = must(doc.Insert(text.Author{Replica: 1}, s.At, s.Text))
		} else {
			edits = must(doc.Delete(text.Author{Replica: 1}, s.At, s.Len))
			deleted += s.Len
		}
		index++
		f.entry(index, 0, edits)
	}
	large, inLarge := 0, 0
	for _, r := range f.runs {
		if r.large(0) {
			large++
			inLarge += r.deleted
		}
	}
	t.Logf("%d actions deleted %d characters; %d runs were large, and took %d of them", index, deleted, large, inLarge)
	if large > deleted/largeDeletion/2 {
		t.Error("too many")
	}
}
