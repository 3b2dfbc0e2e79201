package compress

import (
	"strings"
	"testing"
)

func FuzzUnsortBlock(f *testing.F) {
	for _, s := range []string{strings.Repeat("so many colours, ", 20), strings.Repeat("\x00", 999)} {
		b, _ := sortBlock([]byte(s))
		f.Add(b, uint16(len(s)))
	}
	f.Fuzz(func(t *testing.T, b []byte, size uint16) { _, _ = Expand(b, BlockSorted, int(size)) })
}
