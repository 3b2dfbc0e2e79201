package archive

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"time"
)

// A copy of a disk looks like that disk, and an idle cluster leaves its archive as still as a stopped one does. So a store that
// starts knocks. A cluster that is running answers with a manifest, and the copy is then behind the archive.
// This guards only against copies. A restored store needs the operator's word, whether or not anybody answers.

// knockPatience is how many times Config.Every a running cluster has to answer.
const knockPatience = 4

// knockName is among the manifests, so that it is deleted with its generation.
func knockName(g Generation) string { return place{g, 0}.manifests() + "knock" }

// Knock asks whoever is writing a generation for a new manifest, and returns how long that may take.
func Knock(ctx context.Context, cfg Config, g Generation) (time.Duration, error) {
	return knockPatience * cmp.Or(cfg.Every, DefaultEvery), cfg.Objects.Put(ctx, knockName(g), magic)
}

// listen has the first partition publish a manifest if anybody has knocked. A busy one need not look.
func (m *mirror) listen() error {
	if m.partition != 0 || m.isDirty {
		return nil
	}
	if m.wasKnockedAt { // and has answered, or it would be dirty
		if err := m.s.delete(knockName(m.generation)); err != nil {
			return err
		}
		m.wasKnockedAt, m.isDirty = false, true // for anybody who has knocked since that answer
		return nil
	}
	_, err := m.s.get(knockName(m.generation))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	m.wasKnockedAt, m.isDirty = err == nil, err == nil
	return err
}
