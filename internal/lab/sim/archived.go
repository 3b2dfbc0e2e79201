package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/stetsync/stet/internal/archive"
	stetbackup "github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/compress"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// This file has what must hold of the archive.

// readArchive returns the manuscripts that a restore would. It takes no time.
func readArchive(objects archive.Objects) (map[string]catalog.Copy, error) {
	snapshot, err := archive.Open(context.Background(), objects, nil)
	if err != nil {
		return nil, err
	}
	copies := map[string]catalog.Copy{}
	return copies, snapshot.Each(context.Background(), 1, func(stetbackup.Log) error { return nil }, func(c catalog.Copy) error {
		copies[c.Name] = c
		return nil
	})
}

// check reads the archive. Once that has been whole it must stay so, and only move forwards, through states that were saved.
func (b *bucket) check() {
	w := b.w
	copies, err := readArchive(b.objects)
	if b.held == nil && errors.Is(err, archive.ErrEmpty) {
		return
	} else if err != nil {
		w.fail("the archive cannot be restored: %v", err)
	}
	w.paths["the archive is checked"]++
	held := map[*history]*entry{}
	for _, h := range w.histories {
		held[h] = h.entryOf(copies[h.name])
		if before := b.held[h]; before != nil && !h.rewound && !held[h].follows(before) {
			w.fail("the archive had %s up to entry %d, and now only up to %d", h.name, before.at.Index, held[h].at.Index)
		} else if c, has := copies[h.name]; has && b == w.bucket {
			h.checkCopy(c, held[h] != before && w.chance(0.2))
		}
	}
	b.held = held
}

func (h *history) entryOf(c catalog.Copy) *entry {

	if c.Ledger == nil {
		return h.entries[manuscriptlog.Position{}]
	}
	e := h.entries[c.Ledger.Position()]
	if e == nil {
		h.w.fail("the archive has %s at entry %d, which is not saved", h.name, c.Ledger.Index)
	}
	return e
}

// checkCopy demands that the manuscript still keeps the archive's newest cut, without which no restore is exact.
func (h *history) checkCopy(c catalog.Copy, readText bool) {
	w, l := h.w, h.ledger
	isSameBook := c.Ledger.Exists() && l.Exists() && l.Incarnation() == c.Ledger.Incarnation() && h.tip.follows(h.entryOf(c))
	if isSameBook && !h.inexact && !w.restoring && !slices.Contains(l.Kept(), c.Ledger.Newest().Cut) {
		w.fail("the archive has %s under cut %d, but only %v are kept", h.name, c.Ledger.Newest().Cut, l.Kept())
	}
	if !readText {
		return
	}
	if s, err := c.StoredLog.At(c.Ledger.Index); err != nil {
		w.fail("the archive's %s cannot be loaded: %v", h.name, err)
	} else if got, want := s.Doc.Delta(), h.read(h.entryOf(c), nil); !got.Equal(want) {
		w.fail("the archive's %s reads\n%.1000s\nbut the replay reads\n%.1000s", h.name, got, want)
	}
}

// awaitArchive does as a call that destroys something does. When that returns, the archive must have all that was saved before it.
func (w *world) awaitArchive(h *history) {
	saved, b, restores := h.tip, w.bucket, w.store.restores
	w.operate(h.name, link.AwaitArchive, 0, func(r link.Report) {
		if !r.Done || h.rewound || w.store.restores != restores {
			return
		}
		w.count(nil, "a call has waited for the archive")
		if b.check(); b.held == nil || !b.held[h].follows(saved) {
			w.fail("the archive is said to have %s up to entry %d, and has not", h.name, saved.at.Index)
		}
	})
}

// checkArchived follows a leaving. The laptop is about to delete its copy, so the archive must have its edits.
func (c *book) checkArchived() {
	w, h := c.laptop.w, c.history
	if w.bucket == nil || h.inexact || w.disaster == Deletion {
		return
	}
	w.bucket.check()
	for _, e := range c.owed {
		if w.bucket.held == nil || !e.in(w.bucket.held[h]) {
			w.fail("%v has left, and the archive lacks its edit:%s", c, describeEdits([]text.Edit{e.Edit}))
		}
	}
}

// settleArchive comes once all is quiet. The archive must catch up, forget what was deleted, and then fall silent.
func (w *world) settleArchive() {
	b := w.bucket
	w.within(2*w.config.EraseWithin, func() error { return first(b.lag, b.deletedWord) })
	w.pass(2 * w.config.EraseWithin)
	uploads := b.uploads
	if w.pass(w.config.EraseWithin); b.uploads > uploads {
		w.fail("uploads go on with nothing new to archive")
	}
	b.checkDamage()
}

func (b *bucket) lag() error {
	b.check()
	for _, h := range b.w.histories {
		if b.held[h] != h.tip {
			return fmt.Errorf("the archive lacks the end of %s", h.name)
		}
	}
	return nil
}

// deletedWord finds those that are not within a compressed record, as each word is when it is first saved.
func (b *bucket) deletedWord() error {
	for _, name := range b.objects.Names() {
		data, _ := b.objects.Get(context.Background(), name)
		r := wire.Reader{Rest: data}
		if _, codec, size := r.Byte(), r.Int(), r.Int(); strings.Contains(name, "/packs/") {
			var err error
			if data, err = compress.Expand(r.Rest, codec, size); err != nil {
				b.w.fail("%s cannot be expanded: %v", name, err)
			}
		}
		for _, s := range wordsIn(string(data)) {
			for _, h := range b.w.histories {
				if h.words[s] != nil && !strings.Contains(h.read(h.tip, nil).Text(), s) {
					return fmt.Errorf("%s still has the deleted word %s", name, s)
				}
			}
		}
	}
	return nil
}

// checkDamage loses each object in turn, or flips one of its bits. A restore must then name it, or else have no need of it.
func (b *bucket) checkDamage() {
	w, ctx := b.w, context.Background()
	whole, _ := readArchive(b.objects)
	for _, name := range b.objects.Names() {
		sound, _ := b.objects.Get(ctx, name)
		if damaged := bytes.Clone(sound); w.chance(0.5) {
			damaged[w.IntN(len(damaged))] ^= 1 << w.IntN(8)
			_ = b.objects.Put(ctx, name, damaged)
		} else {
			_ = b.objects.Delete(ctx, name)
		}
		copies, err := readArchive(b.objects)
		same := func(a, b catalog.Copy) bool { return a.Ledger.Position() == b.Ledger.Position() }
		if errors.Is(err, archive.ErrDamaged) && strings.Contains(err.Error(), path.Dir(name)) {
			w.paths["a damaged object is named"]++
		} else if err != nil || !maps.EqualFunc(copies, whole, same) {
			w.fail("without a sound %s, a restore gives other manuscripts, or does not name it: %v", name, err)
		}
		_ = b.objects.Put(ctx, name, sound)
	}
}
