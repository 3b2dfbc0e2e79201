package player

import "testing"

// An erased letter stands between the correction and the old character that it follows, until a cut closes it.
func TestAPlainReplacementStaysPlainWhenHiddenTextCloses(t *testing.T) {
	for cuts := range 8 {
		b := newTable(1, "¶See {link=old:the report} here")
		b.ann.on("See the ", "type", "w")
		b.ann.on("w", "delete", "")
		b.merge()
		for range cuts {
			orPanic(b.m.service.Cut())
			b.merge()
		}
		b.part()
		b.ann.on("the report", "replace", "Ben")
		for range 5 {
			b.ben.on("here", "type", "!")
			b.ben.sync()
			orPanic(b.m.service.Cut())
		}
		if b.merge(); !reads("¶See Ben here!!!!!")(b) {
			t.Errorf("after %d cuts: %s", cuts, b.ann.reading())
		}
	}
}
