package protocol

import (
	"bytes"
	"slices"
	"testing"
)

func TestOnlyItsClusterCanReadOrMakeASealedNote(t *testing.T) {
	key, d := []byte("the cluster's key"), Departure{Manuscript: "novel", Key: Key{7}, Ask: 3}
	sealed := d.Seal(key)
	for _, note := range [][]byte{d.Encode(), sealed} {
		if got, ok := OpenDeparture(key, note); !ok || got != d {
			t.Errorf("%q opens as %+v", note, got)
		}
	}
	if _, ok := OpenDeparture([]byte("another key"), sealed); ok || bytes.Contains(sealed, []byte(d.Manuscript)) {
		t.Error("others can read it")
	}
	for i := range sealed {
		changed := slices.Clone(sealed)
		changed[i] ^= 1
		_, opensChanged := OpenDeparture(key, changed)
		if _, opensShort := OpenDeparture(key, sealed[:i]); opensChanged || opensShort {
			t.Errorf("it opens though it is damaged at byte %d", i)
		}
	}
}

func TestOnlyASealedNoteIsVouchedFor(t *testing.T) {
	key, d := []byte("the cluster's key"), Departure{Manuscript: "novel", Key: Key{7}, Ask: 3, Vouched: true}
	d.At.Index = 9
	if got, ok := OpenDeparture(key, d.Seal(key)); !ok || got != d {
		t.Errorf("it opens as %+v", got)
	}
	for _, forged := range [][]byte{d.Encode(), append([]byte{vouchedBody}, d.Encode()[1:]...)} {
		if got, _ := OpenDeparture(key, forged); got.Vouched {
			t.Errorf("%q vouches for itself", forged)
		}
	}
}
