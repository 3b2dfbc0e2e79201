package text

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/compress"
	"github.com/stetsync/stet/internal/lab/knownbug"
)

func TestLongCommentsOverAllBlocksAreStoredOnce(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ size, perCut, cuts int }{{16_000, 20, 1}, {3000, 1, 30}} {
		b, random := newShelvedBook(t, 80_000, smallEffort), rand.NewChaCha8([32]byte{})
		blocks, total := len(b.shelf.blocks), c.size*c.perCut*c.cuts
		isSmall := func(when string) {
			if stored, weight := len(b.shelf.Bytes()), b.shelf.Weights(0).Content; stored > total*2/3 || weight > (b.Len()+total)*11/10 {
				t.Errorf("%+v, %s: %d bytes are stored, and it weighs %d", c, when, stored, weight)
			}
		}
		for i := range c.perCut * c.cuts {
			noise := make([]byte, c.size/2)
			random.Read(noise)
			b.wrote(b.Mark(shelfAuthor, i, b.Len()-2*i, delta.Attribute{Type: "comment", Name: fmt.Sprint(i), Value: fmt.Sprintf(`"%x"`, noise)}))
			if (i+1)%c.perCut == 0 {
				b.takeCut(1)
			}
		}
		isSmall("while they show")

		pin := b.Cut()
		for i := range c.perCut * c.cuts {
			b.wrote(b.Mark(shelfAuthor, 0, b.Len(), delta.Attribute{Type: "comment", Name: fmt.Sprint(i)}))
		}
		b.takeCut(pin)
		b.takeCut(pin)
		isSmall("while only a pin has them")

		if b.takeCut(); len(b.shelf.blocks) != blocks {
			t.Errorf("%+v: it had %d blocks, and ends with %d", c, blocks, len(b.shelf.blocks))
		}
	}
}

// An address stays only while a laptop that has seen it holds its pin, even if the layer that lost it is tiny.
func TestAReleasedLayerKeepsNoAddressThatNoPinHasSeen(t *testing.T) {
	t.Parallel()
	for name, cutsBetween := range map[string]int{"in one window": 0, "in the pin's layer": 1, "in a layer that waits": 3} {
		b := newShelvedBook(t, 26_000, smallEffort)
		link := func(at int, value string) {
			b.wrote(b.Mark(shelfAuthor, at, 5, delta.Attribute{Type: "link", Value: value}))
		}
		goOn := func() {
			b.wrote(b.Insert(shelfAuthor, 20_000, "x"))
			b.takeCut(slices.Compact([]uint32{2, b.Cut()})...)
		}
		link(9000, `"seen"`)
		b.takeCut()
		for range 4 {
			b.reviseThroughout()
		}
		if cutsBetween != 1 {
			goOn()
		}
		link(50, `"secret"`)
		for range cutsBetween {
			goOn()
		}
		b.wrote(b.Delete(shelfAuthor, 8990, 30))
		b.wrote(b.Delete(shelfAuthor, 40, 30))
		b.wrote(b.Mark(shelfAuthor, 30, 30, delta.Attribute{Type: "link"}))
		goOn()
		goOn()
		for _, word := range []string{"secret", "seen"} {
			if got, want := sure(Mentions(b.shelf.Bytes(), word)), word == "seen"; got != want || sure(Mentions(b.Snapshot(), word)) != want {
				t.Errorf("%s: %q is mentioned: %v", name, word, got)
			}
		}
	}
}

// A laptop may offer any state that loads. If that can be shelved at all, its pins must come back as they were.
func TestAForgedStateIsShelvedExactlyOrRefused(t *testing.T) {
	t.Parallel()
	random, exact, refused := rand.New(rand.NewPCG(7, 8)), 0, 0
	written, counts := revisedSample(200).encode(new(workspace), toStore)
	for range 300 {
		forgery := table{columns: slices.Clone(written.columns), memory: written.memory}
		c := &forgery.columns[random.IntN(len(forgery.columns))]
		if *c = slices.Clone(*c); len(*c) > 0 {
			(*c)[random.IntN(len(*c))] ^= 1 << random.IntN(3)
		}
		d, err := Load(forgery.seal(counts.kind(), func(_, raw []byte) ([]byte, int) { return nil, compress.Stored }))
		if err != nil || len(*c) == 0 {
			continue
		}
		sure(d.CompactBy(CutRule{Keep: d.Pins(), Shelved: true}))
		if s, err := Shelve(d, smallEffort); errors.Is(err, ErrCorrupt) {
			refused++
		} else if exact++; !bytes.Equal(sure(sure(s, err).Thaw(s.Pins(), Effort{})).Snapshot(), d.Snapshot()) {
			t.Fatal("a forged state was shelved as another")
		}
	}
	if exact == 0 || refused == 0 {
		t.Errorf("%d were shelved, and %d refused", exact, refused)
	}
}

// A converted layer lacks the writes that were overwritten. Releasing its first pin can then change the plane above it, where no
// reader sees that. Its cell is coded given that plane, so the next cell up has to be rewritten too.
func TestReleasingAPinUnderAnOverwrittenMark(t *testing.T) {
	t.Parallel()
	b := newShelvedBook(t, 5000, smallEffort)
	b.wrote([]Edit{{Kind: Mark, Stamp: Stamp{1, 1, 2, 1}, At: number(1), End: number(3), Key: Key{Type: "link"}, Value: "1"}}, nil)
	b.takeCut(1)
	b.wrote(b.Insert(shelfAuthor, 1, "X"))
	b.takeCut(1, 2)
	b.wrote(b.Mark(shelfAuthor, 0, 2, delta.Attribute{Type: "link", Value: "2"}))
	for at := 100; at < 4000; at += 10 { // so that this layer is not joined to the one below
		b.wrote(b.Delete(shelfAuthor, at, 1))
	}
	b.takeCut(1, 2, 3)
	b.shelf = sure(Shelve(b.Doc, b.effort))
	b.takeCut(2, 3)
	if err := b.shelf.Verify(b.effort); err != nil {
		t.Error(err)
	}
}

func TestLooseCutsLeaveNothingBehind(t *testing.T) {
	t.Parallel()
	var sizes [2][2]int // when busy and at rest
	for i := range sizes {
		d := revisedSample(3000)
		b := &shelvedBook{T: t, Doc: d, shelf: sure(Shelve(d, smallEffort)), effort: smallEffort}
		b.effort.Loose = i == 1
		pin := b.Cut()
		for range 3 {
			b.reviseThroughout()
			b.takeCut(slices.Compact([]uint32{pin, b.Cut()})...)
		}
		if sizes[i][0] = len(b.shelf.Bytes()); b.shelf.IsLoose() != b.effort.Loose {
			t.Errorf("with %+v, it is loose: %v", b.effort, b.shelf.IsLoose())
		}
		b.effort.Loose = false
		b.takeCut(pin)
		sizes[i][1] = len(b.shelf.Bytes())
	}
	if tight, loose := sizes[0], sizes[1]; loose[0] <= tight[0] || loose[1] > tight[1]*101/100 {
		t.Errorf("with tight cuts it takes %v bytes, and with loose ones %v", tight, loose)
	}
}

func TestADeletedLinksAddressGoesThoughAPinHasSeenIt(t *testing.T) {
	knownbug.Open(t, "X21", "the address is still stored")
	b := newShelvedBook(t, 26_000, smallEffort)
	b.wrote(b.Mark(shelfAuthor, 9000, 5, delta.Attribute{Type: "link", Value: `"secret"`}))
	b.takeCut()
	pin := b.Cut()
	b.wrote(b.Delete(shelfAuthor, 8990, 30))
	for range Grace + 2 {
		b.wrote(b.Insert(shelfAuthor, 20_000, "x"))
		b.takeCut(slices.Compact([]uint32{pin, b.Cut()})...)
	}
	if sure(Mentions(b.Snapshot(), "secret")) {
		t.Error("the address is still stored")
	}
}
