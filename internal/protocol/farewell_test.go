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

func TestOnlyASealedNoteIsVouchedFor(t *testing.T) {
	key, d := []byte("the cluster's key"), Departure{Manuscript: "novel", Key: Key{7}, Ask: 3, Vouched: true}
	d.At.Index = 9
	if got, ok := OpenNote(key, d.Seal(key)); !ok || got != d {
		t.Errorf("it opens as %+v", got)
	}
	for _, forged := range [][]byte{d.Note(), append([]byte{vouchedNote}, d.Note()[1:]...)} {
		if got, _ := OpenNote(key, forged); got.Vouched {
			t.Errorf("%q vouches for itself", forged)
		}
	}
}
