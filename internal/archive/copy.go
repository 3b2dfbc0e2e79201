package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/stetsync/stet/internal/backup"
)

// Without its manifest, a partition's packs do not even say whose they are. So a recent one is kept twice. It may lack
// confirmed writes, so it is read only by a restore that is told to do without what is damaged.

const copyEvery = 10 // times Config.Every

func (p place) copyName() string { return fmt.Sprintf("%v/%d/copy", p.generation, p.partition) }

// copyManifest runs beside the passes.
func (s *shipper) copyManifest() error {
	s.mu.Lock()
	at, manifest := place{s.writing, s.partition}, s.manifest
	if s.mu.Unlock(); manifest == nil || bytes.Equal(manifest, s.copied) {
		return nil
	}
	err := s.put(at.copyName(), manifest)
	if err == nil {
		s.copied = manifest
	}
	return err
}

// readCopy returns the zero manifest if there is no sound one.
func (p place) readCopy(ctx context.Context, objects Objects) (storedManifest, error) {
	data, err := objects.Get(ctx, p.copyName())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return storedManifest{}, err
	}
	if m, err := decodeManifest(data); err == nil && m.place == p {
		return m, nil
	}
	return storedManifest{}, nil
}

// openCopy returns a partition as its copy has it, and tells of the damage. With no sound copy, it returns that damage.
func (s *Snapshot) openCopy(ctx context.Context, at place, damage error) (*part, error) {
	m, err := at.readCopy(ctx, s.objects)
	if m.bytes == nil {
		return nil, cmp.Or(err, damage)
	}
	p, err := s.openPart(m)
	if err != nil {
		return nil, err
	}
	index, recent, err := p.readStart(ctx, fetchers, func(backup.Log) error { return nil })
	if err != nil {
		return nil, err
	}
	s.onDamage(Damage{Err: damage, Partition: at.partition, Affected: append(index.withFiles(), index.withoutFiles(recent)...), AsOf: m.time})
	return p, nil
}
