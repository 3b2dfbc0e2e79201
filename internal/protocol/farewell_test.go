package protocol

import (
	"bytes"
	"slices"
	"testing"
)

func TestOnlyItsClusterCanReadOrMakeASealedNote(t *testing.T) {
	key, d := []byte("the cluster's key"), Departure{Manuscript: "novel", Key: Key{7}, Ask: 3}
	sealed := d.Seal(key)
	for _, note := range [][]byte{d.Note(), sealed} {
		if got, ok := OpenNote(key, note); !ok || got != d {
			t.Errorf("%q opens as %+v", note, got)
		}
	}
	if _, ok := OpenNote([]byte("another key"), sealed); ok || bytes.Contains(sealed, []byte(d.Manuscript)) {
		t.Error("others can read it")
	}
	for i := range sealed {
		changed := slices.Clone(sealed)
		changed[i] ^= 1
		_, opensChanged := OpenNote(key, changed)
		if _, opensShort := OpenNote(key, sealed[:i]); opensChanged || opensShort {
			t.Errorf("it opens though it is damaged at byte %d", i)
		}
	}
}
