package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/store"
)

// A Snapshot is what a restore takes from an archive: the highest manifest of each partition, in the newest generation that has
// one for every partition.
type Snapshot struct {
	Generation Generation
	Unfinished []Generation // newer ones, whose stores had not uploaded everything
	backup.Label

	parts []*part
}

var (
	// ErrEmpty means that no store has finished its first upload to an archive.
	ErrEmpty = errors.New("the archive holds no complete copy of a store")
	// ErrLocked means that an archive is encrypted, and that no key was given.
	ErrLocked = errors.New("the archive is encrypted")
)

// Open reads an archive's manifests. Unlock may be nil if it is not encrypted.
func Open(ctx context.Context, objects Objects, unlock Unlock) (*Snapshot, error) {
	l, err := listGenerations(ctx, objects)
	if err != nil {
		return nil, err
	}
	s := &Snapshot{}
	for _, g := range slices.Backward(l.all) {
		var manifests []storedManifest
		for partition := range g.Partitions {
			m, err := place{g, partition}.requireManifest(ctx, objects, l.whole[g])
			if err != nil {
				return nil, err
			} else if m.pass == 0 {
				break
			}
			manifests = append(manifests, m)
		}
		if len(manifests) == g.Partitions {
			s.Generation = g
			return s, s.open(manifests, objects, unlock)
		}
		s.Unfinished = append(s.Unfinished, g)
	}
	return nil, ErrEmpty
}

func (s *Snapshot) open(manifests []storedManifest, objects Objects, unlock Unlock) (err error) {
	hash := sha256.New()
	for _, m := range manifests {
		p := &part{objects: objects, contents: map[ref][]byte{}}
		if m.lockID != "" {
			if unlock == nil {
				return ErrLocked
			}
			if p.key, err = unlock(m.lockedKey); err != nil {
				return err
			} else if len(p.key) != indexKeyBytes {
				return unreadable(m.manifestName(m.pass), nil)
			}
			p.unlock = unlock
		}
		if p.manifest, err = m.open(p.key); err != nil {
			return err
		}
		s.parts = append(s.parts, p)
		hash.Write(m.bytes)
		if m.time.After(s.Time) {
			s.Time = m.time.Truncate(time.Second)
		}
	}
	s.ID = fmt.Sprintf("archive-%x", hash.Sum(nil)[:12])
	return nil
}

// AllowNext lets a store that has been filled from the snapshot begin the archive's next generation.
func (s *Snapshot) AllowNext(ctx context.Context, st store.Store) error {
	from := &restored{Generation: s.Generation}
	for _, p := range s.parts {
		from.Passes = append(from.Passes, p.pass)
	}
	return changeSetting(ctx, st, func(s *setting) { s.Restored = from })
}

// fetchers is how many objects WriteBackup downloads at a time.
const fetchers = 16

// WriteBackup writes the snapshot as a backup, so that all which reads those reads archives too.
func (s *Snapshot) WriteBackup(ctx context.Context, to io.Writer) error {
	summary := backup.Summary{Label: s.Label}
	var mu sync.Mutex
	var settings []backup.Log
	for _, p := range s.parts {
		index, recent, err := p.readStart(ctx, fetchers, func(setting backup.Log) error {
			mu.Lock()
			defer mu.Unlock()
			settings = append(settings, setting)
			return nil
		})
		if err != nil {
			return err
		}
		summary.Manuscripts += index.files + len(index.withoutFiles(recent))
	}
	out := backup.Assemble(to, summary, settings)
	attached := func(log backup.Log) error {
		if log.Kind == store.Setting {
			return nil
		}
		return out.Log(log)
	}
	if err := s.Each(ctx, fetchers, attached, out.Manuscript); err != nil {
		return err
	}
	return out.Finish()
}

// Each visits every setting, attached log and manuscript, so many at a time. With one worker it starts no goroutine, and
// its order is fixed. A manuscript whose file is damaged comes as from catalog.Catalog.ReadRaw.
func (s *Snapshot) Each(ctx context.Context, workers int, visitLog func(backup.Log) error, visitManuscript func(catalog.Copy) error) error {
	for _, p := range s.parts {
		index, recent, err := p.readStart(ctx, workers, visitLog)
		if err != nil {
			return err
		}
		visit := func(log store.Log, records []store.Record) error {
			if log.Kind != store.Manuscript {
				return visitLog(asBackupLog(log, records))
			}
			c, err := catalog.Join(log.Name, records, recent[log.Name])
			if err != nil {
				return fmt.Errorf("%q: %w", log.Name, err)
			}
			return visitManuscript(c)
		}
		for _, name := range index.withoutFiles(recent) {
			if err := visit(store.Log{Kind: store.Manuscript, Name: name}, nil); err != nil {
				return err
			}
		}
		if err := index.gather(ctx, workers, func(k store.Kind) bool { return !comesFirst(k) }, visit); err != nil {
			return err
		}
	}
	return nil
}

func comesFirst(k store.Kind) bool { return k == store.Partition || k == store.Setting }

// readStart reads a partition's index, visits its settings, and folds its log.
func (p *part) readStart(ctx context.Context, workers int, visitSetting func(backup.Log) error) (*index, map[string]*catalog.Recent, error) {
	index, err := p.readIndex(ctx)
	if err != nil {
		return nil, nil, err
	}
	recent := map[string]*catalog.Recent{}
	return index, recent, index.gather(ctx, workers, comesFirst, func(log store.Log, records []store.Record) error {
		if log.Kind == store.Setting {
			return visitSetting(asBackupLog(log, records))
		}
		found, err := catalog.FoldLog(records)
		if err != nil {
			return fmt.Errorf("partition %d: %w", p.partition, err)
		}
		for _, r := range found {
			if r.Ledger != nil && r.Ledger.Index > 0 {
				recent[r.Name] = r
			}
		}
		return nil
	})
}

// withoutFiles returns the manuscripts that are only in the partition's log so far, sorted.
func (x *index) withoutFiles(recent map[string]*catalog.Recent) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(recent)), func(name string) bool {
		return x.logs[store.Log{Kind: store.Manuscript, Name: name}] != nil
	})
}

func asBackupLog(log store.Log, records []store.Record) backup.Log {
	copied := backup.Log{Log: log}
	for _, r := range records {
		copied.Records = append(copied.Records, r.Data)
	}
	return copied
}
