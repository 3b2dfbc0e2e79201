package compress

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"
)

func FuzzUnsortBlock(f *testing.F) {
	for _, s := range []string{strings.Repeat("so many colours, ", 20), strings.Repeat("\x00", 999)} {
		b, _ := sortBlock([]byte(s))
		f.Add(b, uint16(len(s)))
	}
	f.Fuzz(func(t *testing.T, b []byte, size uint16) {
		_, _ = Expand(b, BlockSorted, int(size))
		_, _ = Expand(b, BlockSorted, maxSorted+int(size))
	})
}

func TestALongColumnIsSortedInPieces(t *testing.T) {
	t.Parallel()
	words, random := strings.Fields("red orange yellow green blue indigo violet light"), rand.New(rand.NewPCG(1, 1))
	var raw []byte
	for len(raw) <= maxSorted {
		raw = append(raw, words[random.IntN(len(words))]...)
	}
	packed, codec := Tightly(nil, raw)
	if back, err := Expand(packed, codec, len(raw)); codec != BlockSorted || err != nil || !bytes.Equal(back, raw) {
		t.Fatalf("codec %d gives %d of %d bytes back: %v", codec, len(back), len(raw), err)
	}
	for _, damaged := range [][]byte{packed[:len(packed)-1], append(packed, 0)} {
		if _, err := Expand(damaged, codec, len(raw)); err == nil {
			t.Errorf("%d bytes in place of %d are accepted", len(damaged), len(packed))
		}
	}
}

func TestAHugeColumnIsNotSorted(t *testing.T) {
	t.Parallel()
	words, random := strings.Fields("red orange yellow green blue indigo violet light"), rand.New(rand.NewPCG(1, 1))
	var raw []byte
	for len(raw) <= maxColumn {
		raw = append(raw, words[random.IntN(len(words))]...)
	}
	if _, codec := Tightly(nil, raw); codec != Zstandard {
		t.Errorf("it has codec %d", codec)
	}
}
