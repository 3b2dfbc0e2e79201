package text

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/stetsync/stet/internal/compress"
)

// Packed is a snapshot that has been read back, and what it holds.
type Packed struct {
	Snapshot []byte
	Weights  Weights
	Stats    Stats
	Loose    bool // see Effort
}

var errNotReadBack = errors.New("the new snapshot does not load as it was written")

// Pack is SnapshotSmall for the only copy of a document that has no unsent edits. It loads the bytes again and compares.
// That, Weights and Stats together take one pass over the document, and one expansion of each column.
func (d *Doc) Pack(effort Effort) (Packed, error) {
	work := workspaces.Get().(*workspace)
	defer workspaces.Put(work)
	t, counts := d.logged().encodeToStore(work)
	return d.pack(t, counts, effort)
}

// CompactAndPack is CompactBy and then Pack. The digest and the snapshot share their pass over the document.
func (d *Doc) CompactAndPack(rule CutRule, effort Effort) (Packed, error) {
	work := workspaces.Get().(*workspace)
	defer workspaces.Put(work)
	var t *table
	var c counts
	err := d.compactNow(rule, func(next *Doc) {
		if rule.Shelved {
			next.digested(true)
			return
		}
		t, c = next.encode(work, toDigestAndStore)
		next.digest = next.hashColumns(t)
	})
	if err != nil {
		return Packed{}, err
	} else if t == nil || c.isSmall() {
		return d.Pack(effort)
	}
	return d.pack(t, d.storeDigested(t, c), effort)
}

func (d *Doc) pack(t *table, counts counts, effort Effort) (Packed, error) {
	pack := compress.TightlyUnchecked
	if effort.Loose {
		pack = compress.Quickly
	}
	snapshot := t.sealWith(counts.kind(), pack, effort)
	err := d.isReadFrom(snapshot, t)
	if err != nil && !effort.Loose { // a fault in the block sort must not stop every cut of one manuscript
		snapshot = t.sealWith(counts.kind(), compress.Quickly, effort)
		err = d.isReadFrom(snapshot, t)
	}
	return Packed{snapshot, counts.weights(), d.logged().stats(counts), effort.Loose}, err
}

// isReadFrom checks that a snapshot expands to the columns that were written, and that those load as the document.
func (d *Doc) isReadFrom(snapshot []byte, written *table) error {
	r, fated, err := unsealSnapshot(snapshot, math.MaxInt64)
	if err != nil || !slices.EqualFunc(r.columns, written.columns, func(a source, b column) bool { return bytes.Equal(a.rest, b) }) {
		return errors.Join(errNotReadBack, err)
	}
	again, err := (&loader{reader: r, fated: fated}).load()
	if err != nil || again.digest != d.Digest() || again.Text() != d.Text() {
		return errors.Join(errNotReadBack, err)
	}
	return nil
}
