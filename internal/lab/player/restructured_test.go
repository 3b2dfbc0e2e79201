package player

import (
	"bytes"
	"encoding/json"
	"flag"
	"slices"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/book"
	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/text"
)

var bookScale = flag.Float64("scale", 0.1, "of the book that is restructured; 1 is the full size")

// The judge here is what the writers meant, and not the replay: a merge can match the replay and still put every
// correction in the wrong place.
func TestOfflineEditsFollowARestructuredBook(t *testing.T) {
	t.Parallel()
	r := must(book.Restructured(uint64(*firstSeed), *bookScale))
	var out bytes.Buffer
	p := New(text.Pinned, &out, nil)
	for _, s := range r.Steps {
		check(p.Do(s))
	}

	var joined delta.Builder
	for _, s := range r.Meant {
		for _, op := range s.Text {
			joined.Push(op)
		}
	}
	meant := joined.Delta()
	for _, l := range p.docs[script.DefaultDoc].order {
		if !l.Doc().Delta().Equal(meant) {
			t.Errorf("%s does not read what the writers meant; it needs the patch %.300s", l.name, delta.Diff(l.Doc().Delta(), meant).String())
		}
	}
	right, edits := countInPlace(p.docs[script.DefaultDoc].order[0].Doc().Delta(), r.Meant)
	t.Logf("%d moves and %d undone deletions: %d of %d offline edits are in the right place", r.Moves, r.Undos, right, edits)
	if right != edits || edits != r.Moves+r.Undos {
		t.Fail()
	}

	var sizes []script.Storage
	for _, line := range linesOf(script.Stats, out.String()) {
		sizes = append(sizes, script.Storage{})
		check(json.Unmarshal([]byte(line), &sizes[len(sizes)-1]))
	}
	first, last := sizes[0], sizes[1]
	ratio := float64(last.StoredBytes) / float64(first.StoredBytes)
	t.Logf("it took %d bytes, and takes %d after %d cuts: %.3f times as many", first.StoredBytes, last.StoredBytes, last.Cut, ratio)
	allowance := 1000 * max(0, 1-*bookScale) // ten laptops' rows in the ledger do not shrink with the book
	if last.Tombstones+last.Roots > 0 || float64(last.StoredBytes) > 1.1*float64(first.StoredBytes)+allowance {
		t.Errorf("it ends with %+v", last)
	}
}

// countInPlace counts the corrected sentences that a reading has just as they were meant, between the right neighbours.
func countInPlace(reading delta.Delta, meant []book.Sentence) (right, all int) {
	got := []byte(reading.Text())
	for i, s := range meant {
		if !s.Corrected {
			continue
		}
		var before, after string
		if i > 0 {
			before = meant[i-1].Text.Text()
		}
		if i+1 < len(meant) {
			after = meant[i+1].Text.Text()
		}
		if at := bytes.Index(got, slices.Concat([]byte(before), []byte(s.Text.Text()), []byte(after))); at >= 0 {
			from := len(bytes.Runes(got[:at+len(before)]))
			if reading.Slice(from, from+len([]rune(s.Text.Text()))).Equal(s.Text) {
				right++
			}
		}
		all++
	}
	return right, all
}
