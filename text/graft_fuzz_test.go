package text

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/compress"
)

// sampleGraft returns a thin replica, and the graft of a laptop that has done some of everything under a cold pin.
func sampleGraft() (thin *Doc, g *Graft) {
	ann, ben := Author{Replica: 1}, Author{Replica: 2}
	logged := func(d *Doc, edits []Edit, err error) { sure(0, errors.Join(err, d.ApplyAll(edits))) }
	whole := New()
	edits, err := whole.Insert(ann, 0, "\nOne \uFFFC.\nTwo é🙂.\nThree.\nFour.")
	logged(whole, edits, err)
	edits, err = whole.Mark(ann, 5, 1, delta.Attribute{Type: "atom.alt", Value: `"a cat"`})
	logged(whole, edits, err)
	sure(whole.Compact(nil))

	away := whole.Clone()
	late := slices.Concat(sure(away.Insert(ben, 10, "late")), sure(away.Mark(ben, 2, 20, delta.Attribute{Type: "comment", Name: "c1", Value: "true"})),
		sure(away.Move(ben, 0, 7, away.Len())), sure(away.Hide(ben, 9, 3, Claim{})), sure(away.Delete(ben, 14, 2)),
		sure(away.Mark(ben, 14, 1, delta.Attribute{Type: "atom.src", Value: `"x"`})), sure(away.Keep(ben, 1, 2, Claim{Verdict: true})))

	edits, err = whole.Hide(ann, 0, 7, Claim{})
	logged(whole, edits, err)
	for range Grace + 3 {
		sure(whole.CompactBy(CutRule{Keep: slices.Compact([]uint32{1, whole.Cut()}), Erasure: BeginsErasing, Shelved: true}))
	}
	over := whole.Cut() - 1
	return whole.Thinned(over), sure(sure(Shelve(whole, Effort{})).Graft(nil, late, over, Effort{}))
}

// graftParts returns a graft's three parts, uncompressed and without their checksums, so that a fuzzer can change single values.
func graftParts(g *Graft) (parts [3][]byte) {
	in := source{rest: g.Bytes(), reader: new(reader)}
	for i := range parts {
		b := []byte(in.string())
		var t table
		for _, c := range sure(unseal(b, b[0], int(b[1]))).columns {
			t.columns = append(t.columns, c.rest)
		}
		raw := t.seal(b[0], func(_, _ []byte) ([]byte, int) { return nil, compress.Stored })
		parts[i] = raw[:len(raw)-4]
	}
	return parts
}

// tryGraft requires that a graft is either refused with no change, or leaves a document that can still be used.
func tryGraft(t *testing.T, thin *Doc, parts [3][]byte) {
	var b column
	for _, part := range parts {
		b.string(string(checksummed(part)))
	}
	g, err := DecodeGraft(b)
	if err != nil {
		return
	}
	d := thin.Clone()
	sure(d.Insert(Author{Replica: 5}, 2, "unsent"))
	before, seen := d.Delta(), d.Delta()
	d.Watch(func(patch delta.Delta) { seen = delta.Compose(seen, patch) })
	if err := d.ApplyGraft(g); err != nil && !before.Equal(d.Delta()) {
		t.Fatalf("a refused graft has changed the text: %v", err)
	} else if !seen.Equal(d.Delta()) {
		t.Fatalf("the patches add up to %v, not %v", seen, d.Delta())
	}
	exercise(t, d)
}

func FuzzGraft(f *testing.F) {
	thin, g := sampleGraft()
	parts := graftParts(g)
	f.Add(parts[0], parts[1], parts[2])
	f.Fuzz(func(t *testing.T, scions, steps, places []byte) {
		if _, err := DecodeGraft(places); err != nil && !errors.Is(err, ErrCorrupt) {
			t.Fatal(err)
		}
		tryGraft(t, thin, [3][]byte{scions, steps, places})
	})
}

func TestAGraftWithAnyByteChangedDoesNoHarm(t *testing.T) {
	t.Parallel()
	thin, g := sampleGraft()
	if len(g.shoots) < 3 || len(g.paints) < 5 || len(g.steps) < 3 || thin.Clone().ApplyGraft(g) != nil {
		t.Fatalf("the sample is too plain, or does not fit: %+v", g)
	}
	parts := graftParts(g)
	for _, part := range parts {
		for i, was := range part {
			for _, part[i] = range []byte{was + 1, was - 1, was ^ 8, 0} {
				tryGraft(t, thin, parts)
			}
			part[i] = was
		}
	}
}

// A few kilobytes could otherwise have a replica give each of thousands of runs thousands of marks.
func TestAGraftOfVeryManyNestedMarksIsRefused(t *testing.T) {
	d := New()
	sure(0, d.ApplyAll(sure(d.Insert(Author{Replica: 1}, 0, strings.Repeat("x", 8000)))))
	sure(d.Compact(nil))
	g := &Graft{stock: 8000, scions: &Doc{state: newState(history{cut: 1, pins: pins{1}}, newBuilder(0, nil), newFormatTable(attrTable{}, 0))}}
	for i := range uint32(3000) {
		g.paints = append(g.paints, paint{attr{Key{Type: "comment", Name: fmt.Sprint(i)}, "true"}, 2*i + 1, 16000 - 2*i})
	}
	b := g.Bytes()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := d.ApplyGraft(sure(DecodeGraft(b)))
	if runtime.ReadMemStats(&after); !errors.Is(err, ErrGraft) || len(d.Marks()) > 0 {
		t.Errorf("%d bytes have taken %d of memory: %v", len(b), after.TotalAlloc-before.TotalAlloc, err)
	}
	if g.paints = g.paints[:20]; d.ApplyGraft(g) != nil || len(d.Marks()) != 20 {
		t.Error("a few are refused too")
	}
}

// Laptops' disks hold grafts, so one that a release has made must always do the same.
func TestAStoredGraftReadsAsItDid(t *testing.T) {
	d := sure(Load(sure(os.ReadFile("testdata/v6.graft-stock"))))
	sure(0, d.ApplyGraft(sure(DecodeGraft(sure(os.ReadFile("testdata/v6.graft"))))))
	got, digest := d.Text(), sure(d.CompactBy(CutRule{Shelved: true}))
	if got != "\nTwlateo \nThre\nFour.\nOne \uFFFC." || digest.String() != "bb4bbcec46276dad0713bdcb44dad9e9" {
		t.Errorf("it reads %v, with the digest %v", d.Delta(), digest)
	}
}
