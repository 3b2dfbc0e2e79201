package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/stetsync/stet/internal/backup"
)

// Release 1.3 kept one recent manifest of each partition twice. That copy may lack confirmed writes, so it is read only by
// a restore that is told to do without what is damaged.

func (p place) oldCopyName() string { return fmt.Sprintf("%v/%d/copy", p.generation, p.partition) }

// openOldCopy returns a partition as that copy has it, and tells of the damage. With no sound one, it returns that damage.
func (s *Snapshot) openOldCopy(ctx context.Context, at place, damage error) (*part, error) {
	data, err := s.objects.Get(ctx, at.oldCopyName())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	m, err := decodeManifest(data)
	if err != nil || m.place != at {
		return nil, damage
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
