package text

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
)

var smallEffort = Effort{sizes: &shelfSizes{block: 2000, lightLayer: 300, perMarkInForce: 1, volume: 4000, inherited: 20_000}}

func sure[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// logAll applies edits that the document has just made, and returns them.
func logAll(d *Doc, edits []Edit) []Edit {
	for _, e := range edits {
		sure(0, d.Apply(e))
	}
	return edits
}

func cutOfRevision(d *Doc) {
	sure(d.CompactBy(CutRule{Keep: slices.DeleteFunc(d.Pins(), func(pin uint32) bool { return pin%4 == 3 }), Shelved: true}))
}

// revisedSample is movedSample with a closely marked passage, parts of which are then typed again or pasted elsewhere.
func revisedSample(steps int) *Doc {
	d, _ := movedSample(steps)
	rnd, by := rand.New(rand.NewPCG(3, 4)), Author{Replica: 1 << 60, Hides: true}
	logAll(d, sure(d.Insert(by, 0, strings.Repeat("word ", steps/5+9))))
	for i := range steps / 3 {
		marks := []delta.Attribute{{Type: "bold", Value: "true"}, {Type: "link", Value: fmt.Sprint(i % 90)}, {Type: "comment", Name: fmt.Sprint("n", i), Value: "true"}}
		logAll(d, sure(d.Mark(by, 3*i, 1+rnd.IntN(9), marks[i%3])))
	}
	for round := range 6 {
		cutOfRevision(d)
		for i := range steps / 30 {
			at, n := rnd.IntN(steps), 1+rnd.IntN(12)
			to := at
			if by.Generation = uint32(1 + round*steps + i/9); i == 0 {
				at, n, to = at/2, steps/9, steps
			}
			var typed delta.Builder
			logAll(d, sure(d.Edit(by, append(append(typed.Delta(), delta.Op{Retain: to}), d.Range(at, n)...))))
			logAll(d, sure(d.Hide(by, at+n*int(one(to == at)), n, Claim{})))
		}
	}
	sure(d.CompactBy(CutRule{Keep: d.Pins(), Shelved: true}))
	return d
}

// Reading a cell takes the very questions and contexts that wrote it, so this fails on almost any change to those.
func TestVersion4StaysReadable(t *testing.T) {
	t.Parallel()
	d := replayed(replayed(New(), "v3", cutOfSample), "v4", cutOfRevision)
	sure(d.CompactBy(CutRule{Keep: d.Pins(), Shelved: true}))
	for _, name := range []string{"whole", "divided", "loose"} {
		path := "testdata/v4." + name
		s := sure(OpenShelf(sure(os.ReadFile(path))))
		thawed, err := s.Thaw(s.Pins(), Effort{})
		if err != nil || s.Digest() != d.Digest() || !bytes.Equal(thawed.Snapshot(), d.Snapshot()) {
			t.Errorf("%s holds another state: %v", path, err)
		}
	}
}

func TestDamageToAShelfIsNoticed(t *testing.T) {
	t.Parallel()
	b := sure(Shelve(revisedSample(60), smallEffort)).Bytes()
	for i := range b {
		flipped := slices.Clone(b)
		flipped[i] ^= 1 << (i % 8)
		for _, bad := range [][]byte{flipped, b[:i], append(slices.Clone(b), 0)} {
			if _, err := OpenShelf(bad); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("damage at %d: %v", i, err)
			}
		}
	}
}

// forged returns a shelf's bytes with a good checksum.
func forged(index, body []byte) []byte {
	sum := crc32.Checksum(slices.Concat(index, body), castagnoli)
	return append(binary.LittleEndian.AppendUint32(slices.Clone(index), sum), body...)
}

func partsOf(s *Shelf) (index, body []byte) {
	index = s.Pieces()[0]
	return slices.Clone(index[:len(index)-4]), slices.Concat(s.Pieces()[1:]...)
}

func smallShelves() (all []*Shelf) {
	for _, steps := range []int{6, 30, 60, 200} {
		tiny := Effort{sizes: &shelfSizes{block: steps, lightLayer: 20, perMarkInForce: 1, volume: 12, inherited: 20_000}}
		all = append(all, sure(Shelve(revisedSample(steps), tiny)), sure(Shelve(revisedSample(steps), Effort{})))
		tiny.Loose = true
		all = append(all, sure(Shelve(revisedSample(steps), tiny)))
	}
	return append(all, sure(Shelve(New(), Effort{})))
}

// exerciseShelf does everything to some bytes. Any step may refuse them, but what is thawed must be sound.
func exerciseShelf(t *testing.T, b []byte) {
	works := func(err error) bool {
		if err != nil && !errors.Is(err, ErrCorrupt) {
			t.Fatal(err)
		}
		return err == nil
	}
	s, err := OpenShelf(b)
	if !works(err) {
		return
	}
	_, err = Mentions(b, "nowhere")
	works(err)
	_, err = Inspect(b)
	works(err)
	s.Weights(0)
	var late []Edit
	for _, pin := range s.Pins() {
		late = append(late, Edit{Stamp: Stamp{pin, 3, 77, 1}, At: Name{Number: 1}, Text: "late"},
			Edit{Kind: Keep, Stamp: Stamp{pin, 3, 77, 5}, Spans: []Span{{Name{Number: 2}, 2}}, Text: "ok", Claim: Claim{Size: 1}})
	}
	for _, keep := range [][]uint32{nil, s.Pins()[:1], s.Pins()} {
		if d, err := s.Thaw(keep, Effort{}); works(err) {
			exercise(t, d)
		}
		if s.Cut() < maxCut {
			_, _, err := s.Next(late[:2*len(keep)], CutRule{Keep: keep}, smallEffort)
			works(err)
		}
	}
}

func TestForgedShelvesDoNoHarm(t *testing.T) {
	t.Parallel()
	rnd, shelves := rand.New(rand.NewPCG(5, 6)), smallShelves()
	for i := range 1000 {
		index, body := partsOf(shelves[i%len(shelves)])
		part := [][]byte{index, body, body, body}[rnd.IntN(4)]
		part[rnd.IntN(len(part))] ^= 1 << rnd.IntN(8)
		exerciseShelf(t, forged(index, body))
	}
}

func FuzzOpenShelf(f *testing.F) {
	for _, s := range smallShelves() {
		index, body := partsOf(s)
		f.Add(index, body)
	}
	f.Fuzz(func(t *testing.T, index, body []byte) { exerciseShelf(t, forged(index, body)) })
}

// Hardly any change to a cell's bytes leaves its counts right. So this changes what a cell holds, and codes that properly.
func FuzzForgedCell(f *testing.F) {
	shelves := smallShelves()
	for i := range 128 {
		f.Add(uint8(i), []byte{byte(i), byte(7 * i), byte(i / 8), byte(3 * i)})
	}
	f.Fuzz(func(t *testing.T, which uint8, changes []byte) {
		s := shelves[int(which)%len(shelves)]
		p, d := s.unchanged(Effort{}), sure(s.descend(0, newSymbols()))
		var blocks []stack
		for i := range s.blocks {
			blocks = append(blocks, p.kept(i))
		}
		for d.layer > 0 {
			above := d.plane
			own := sure(d.next())
			for c := range slices.Chunk(changes, 4) {
				if len(c) == 4 && int(c[0])%(len(s.layers)-1) == d.layer {
					forge(own, int(c[1]), c[2], int(c[3]))
				}
			}
			if blocks[0].encode(d.layer, s.frame(d.layer), thawed{d.symbols, own, nil}, d.plane, above, Effort{Loose: which&64 != 0}) != nil {
				return
			}
		}
		if next, err := p.shelve(blocks); err == nil {
			exerciseShelf(t, next.Bytes())
		}
	})
}

// forge gives one of a sheet's strips or changes a part of another.
func forge(s sheet, i int, part byte, j int) {
	if n := len(s.writes); part%8 >= 6 && n > 0 {
		if a, b := &s.writes[i%n], s.writes[j%n]; b.value <= removed {
			a.ink = b.ink
		} else if a.value != 0 {
			a.who, a.tick = b.who, b.tick
		}
	} else if n := len(s.strips); n > 0 {
		switch a, b := &s.strips[i%n], &s.strips[j%n]; part % 4 {
		case 0:
			*a, *b = *b, *a
		case 1:
			a.stamp, a.born = b.stamp, b.born
		case 2:
			a.died = b.died
		case 3:
			a.fate = b.fate
		}
	}
}

func TestAShelfAllocatesInProportion(t *testing.T) {
	d := New()
	logAll(d, sure(d.Insert(Author{}, 0, strings.Repeat("a", 4<<20))))
	sure(d.CompactBy(CutRule{Keep: d.Pins(), Shelved: true}))
	s := sure(Shelve(d, Effort{}))
	if thawed := sure(s.Thaw(s.Pins(), Effort{})); thawed.Len() != d.Len() {
		t.Fatal("a shelf so repetitive that it is padded has lost text")
	}

	index, body := partsOf(s)
	end := len(bytes.TrimRight(index, "\x00"))
	unpadded := forged(append(index[:end-2], 0), body)

	boastful := sure(Shelve(revisedSample(6), Effort{}))
	index, _ = partsOf(boastful)
	top := boastful.top()
	top.cells[0].marks += 1 << 28
	index[len(index)-len(boastful.layers)-1] += 4 // the top's length
	lying := forged(index, slices.Concat(top.encode(), slices.Concat(boastful.Pieces()[2:]...)))
	for i, b := range [][]byte{unpadded, lying} {
		if _, err := OpenShelf(b); err == nil || !strings.Contains(err.Error(), "more than its size allows") {
			t.Errorf("case %d: %v", i, err)
		}
	}
}
