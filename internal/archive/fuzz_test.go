package archive

import (
	"reflect"
	"testing"

	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

var samplePacks = []pack{{refOf(3, nil), []extent{{Log: image(1), keep: 2, from: 4, to: 6}, {Log: image(2), keep: 9}}}}

func FuzzManifest(f *testing.F) {
	m := manifest{place: place{Generation{1, 2, 1}, 0}, pass: 3, chapters: []ref{refOf(1, nil)}, recent: samplePacks}
	m.cursors = []cursor{{1, 2, store.History{7: 8}}, {}}
	sample := m.encode(nil)
	f.Add(sample[:len(sample)-4])
	f.Fuzz(func(t *testing.T, data []byte) {
		stored, err := decodeManifest(wire.Writer(data).Sum())
		if err != nil {
			return
		}
		m, err := stored.open(nil)
		if err != nil {
			return
		}
		if again, err := decodeManifest(m.encode(nil)); err != nil || !reflect.DeepEqual(again.manifest, stored.manifest) {
			t.Errorf("it is not read as it was written: %v", err)
		}
	})
}

func FuzzIndex(f *testing.F) {
	body, _ := unwrap(encodeIndex(samplePacks, nil))
	f.Add(wrap(body, true))
	f.Add(wrap(body, false))
	f.Fuzz(func(t *testing.T, data []byte) {
		packs, err := decodeIndex(data, nil)
		if err != nil {
			return
		}
		if again, err := decodeIndex(encodeIndex(packs, nil), nil); err != nil || !reflect.DeepEqual(again, packs) {
			t.Errorf("it is not read as it was written: %v", err)
		}
	})
}

func FuzzPack(f *testing.F) {
	f.Add(wrap([]byte("\x01a\x02bc"), true))
	f.Add(wrap([]byte("\x01a\x02bc"), false))
	f.Fuzz(func(t *testing.T, data []byte) {
		if records, err := decodePack(data, samplePacks[0].extents); err == nil && (len(records[0]) != 2 || len(records[1]) != 0) {
			t.Errorf("it has the wrong records: %v", records)
		}
	})
}
