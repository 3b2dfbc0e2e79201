package versions

import (
	"flag"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/book"
	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/text"
)

var (
	scale   = flag.Float64("scale", 0.1, "of the manuscript in TestTwentyVersions; 1 is full size")
	visible = flag.Bool("visible", false, "put all of that manuscript's marks on text that survives")
)

// TestTwentyVersions stores twenty readings of a book, each 1% from the one before, and compares their bytes with the
// floor: the last reading alone, as the engine would store it.
func TestTwentyVersions(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays a book's history")
	}
	written := lastReadings(t, 20)
	last := written[len(written)-1]
	for _, c := range []struct {
		name     string
		readings []delta.Delta
	}{
		{"as the book was written", written},
		{"one word in a hundred replaced, all over the book", scatteredWords(last, 20)},
	} {
		log, started := Of(new(store.Memory), "novel"), time.Now()
		for _, reading := range c.readings {
			must(add(t.Context(), log, Named, reading))
		}
		adding, started := time.Since(started)/20, time.Now()
		set := must(log.Load(t.Context()))
		if !must(set.Read(20)).Equal(c.readings[19]) {
			t.Fatal("the last version has changed")
		}
		reading := time.Since(started)
		stored, floor := must(log.Summary(t.Context())).Bytes, floorOf(last)
		t.Logf("%s: %d characters; %d bytes (the first takes %d), %.2f times the floor of %d; %v to add one, %v to read the last",
			c.name, last.Len(), stored, set.List()[0].Bytes(), float64(stored)/float64(floor), floor, adding, reading)
		if stored > 2*floor {
			t.Errorf("%s: they take over twice the floor", c.name)
		}
	}
}

func floorOf(reading delta.Delta) int {
	doc := text.New()
	for _, e := range must(text.New().Edit(text.Author{Replica: 1}, reading)) {
		if err := doc.Apply(e); err != nil {
			panic(err)
		}
	}
	must(doc.Compact(nil))
	return len(doc.SnapshotSmall())
}

// lastReadings plays a book's history. It takes a reading whenever 1% of the final length has been inserted since the
// last one and is still there, however much has been deleted or formatted besides. It returns the last few.
func lastReadings(t *testing.T, n int) (readings []delta.Delta) {
	doc, author := text.New(), text.Author{Replica: 1}
	percent := int(*scale * 6000)
	var since []delta.Delta
	doc.Watch(func(patch delta.Delta) { since = append(since, patch) })
	steps := 0
	for s := range must(book.Steps(book.Options{Seed: 1, Scale: *scale, Visible: *visible, Cuts: 1})) {
		if !s.IsEdit() || !s.Clamp(doc.Len()) {
			continue
		}
		var edits []text.Edit
		switch s.Op {
		case script.Insert:
			edits = must(doc.Insert(author, s.At, s.Text))
		case script.Delete:
			edits = must(doc.Delete(author, s.At, s.Len))
		default:
			name, value := s.MarkValue()
			edits = must(doc.Mark(author, s.At, s.Len, delta.Attribute{Type: s.Type, Name: name, Value: value}))
		}
		for _, e := range edits {
			if err := doc.Apply(e); err != nil {
				t.Fatal(err)
			}
		}
		if steps++; steps%(percent/20) != 0 || len(since) == 0 {
			continue
		}
		since = []delta.Delta{delta.ComposeAll(since)}
		if len([]rune(since[0].Text())) >= percent {
			readings, since = append(readings[max(0, len(readings)-n+1):], doc.Delta()), nil
			must(doc.Compact(nil))
		}
	}
	return readings
}

// scatteredWords returns readings in each of which 1% of the words have been replaced by others from the book.
func scatteredWords(reading delta.Delta, n int) (readings []delta.Delta) {
	random := rand.New(rand.NewPCG(1, 0))
	for range n {
		readings = append(readings, reading)
		words := strings.Split(reading.Text(), " ")
		var b delta.Builder
		for _, word := range words {
			if length := len([]rune(word)); random.IntN(100) == 0 {
				b.Insert(words[random.IntN(len(words))], nil).Delete(length)
			} else {
				b.Retain(length, nil)
			}
			b.Retain(1, nil)
		}
		reading = delta.Compose(reading, b.Delta())
	}
	return readings
}
