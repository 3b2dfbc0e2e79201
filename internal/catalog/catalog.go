// Package catalog knows how manuscripts lie in the store, and reads and writes them there. It needs no running server, so
// backups and restores use it directly.
//
// A manuscript's newest entries are in its partition's log, which all of that partition's manuscripts share (record.go).
// Its owner later moves them to the manuscript's own file (file.go). A Catalog puts the two together. The cluster's
// settings are logs as well: its layout, its recovery, and what each subject has used.
package catalog

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// A Catalog reads manuscripts straight from the store while their owners work. What it returns has every entry that
// was saved before it was opened.
//
// That rests on the order of its reads: first the partitions' logs, and only then the files. An entry leaves a log
// only once it is in its file, and a file never loses ground, so an entry that the first read missed the second finds.
type Catalog struct {
	Names []string // sorted; deleted manuscripts too

	files    map[string]File
	recent   map[string]*Recent
	recovery recovery.Setting
	logEnd   store.Pos // of the partition that was read last
	readAt   time.Time // likewise
}

// Open reads the partitions' logs, and lists the manuscripts.
func Open(ctx context.Context, s store.Store) (*Catalog, error) {
	c, err := OpenFor(ctx, s, nil)
	if err != nil {
		return nil, err
	}
	names, err := s.List(ctx, store.Manuscript)
	if err != nil {
		return nil, err
	}
	for _, name := range slices.AppendSeq(names, maps.Keys(c.recovery.Gaps)) {
		c.files[name] = FileOf(s, name)
	}
	c.Names = slices.Sorted(maps.Keys(c.files))
	return c, nil
}

// OpenFor opens a catalog that serves for the given manuscripts. It does not list the others.
func OpenFor(ctx context.Context, s store.Store, names []string) (*Catalog, error) {
	c := &Catalog{files: map[string]File{}, recent: map[string]*Recent{}}
	for _, name := range names {
		c.files[name] = FileOf(s, name)
	}
	partitions, err := s.List(ctx, store.Partition)
	if err != nil {
		return nil, err
	}
	for _, partition := range partitions {
		if isWitness(store.Log{Name: partition}) {
			continue
		}
		if err := c.readPartition(ctx, s, partition); err != nil {
			return nil, err
		}
	}
	return c, c.readRecovery(ctx, s)
}

func (c *Catalog) readPartition(ctx context.Context, s store.Store, partition string) error {
	records, err := s.Read(ctx, store.Log{Kind: store.Partition, Name: partition}, 0)
	if err != nil {
		return err
	}
	if c.readAt = time.Now(); len(records) > 0 {
		c.logEnd = records[len(records)-1].Pos
	}
	found, err := FoldLog(records)
	if err != nil {
		return fmt.Errorf("partition %s: %w", partition, err)
	}
	for _, r := range found {
		if r.Ledger != nil && r.Ledger.Index > 0 || r.Damage != nil && r.Last > 0 { // or it was only asked about
			c.recent[r.Name], c.files[r.Name] = r, FileOf(s, r.Name)
		}
	}
	return nil
}

// readAttempts is bounded because a trim also takes records from a log, and may overtake every read of a large file.
const readAttempts = 3

// Read returns one manuscript as a Catalog would, with every entry that was saved before the call.
//
// A store that loses disks can go back between the log and the file, and the old file then needs the old log. So Read
// starts again unless the log still has the last record that it saw.
func Read(ctx context.Context, s store.Store, partitions int, name string) (Copy, error) {
	for attempt := 1; ; attempt++ {
		c, err := OpenIn(ctx, s, partitions, name)
		if err != nil {
			return Copy{}, err
		}
		whole, err := c.Read(ctx, name)
		if err != nil || attempt == readAttempts || c.logEnd == (store.Pos{}) {
			return whole, err
		}
		since, err := s.Read(ctx, PartitionLog(PartitionOf(name, partitions)), c.logEnd.Number)
		if err != nil {
			return Copy{}, err
		} else if len(since) > 0 && since[0].Pos == c.logEnd {
			return whole, nil
		}
	}
}

// OpenOf opens a catalog that serves for one manuscript. It lists nothing, so it is quick.
func OpenOf(ctx context.Context, s store.Store, name string) (*Catalog, error) {
	partitions, err := PartitionsOf(ctx, s)
	if err != nil {
		return nil, err
	}
	return OpenIn(ctx, s, partitions, name)
}

// OpenIn is OpenOf for a caller that knows the number of partitions.
func OpenIn(ctx context.Context, s store.Store, partitions int, name string) (*Catalog, error) {
	c := &Catalog{files: map[string]File{name: FileOf(s, name)}, recent: map[string]*Recent{}}
	err := c.readPartition(ctx, s, PartitionLog(PartitionOf(name, partitions)).Name)
	if err == nil {
		err = c.readRecovery(ctx, s)
	}
	return c, err
}

func (c *Catalog) readRecovery(ctx context.Context, s store.Store) (err error) {
	c.recovery, _, err = recovery.Read(ctx, s)
	return err
}

// ahead returns what the partition's log has of a manuscript, if that goes on from its file's head. Where the two
// disagree it believes the file, as an owner does.
func (c *Catalog) ahead(name string, h Head) *Recent {
	r := c.recent[name]
	if r == nil || r.Damage != nil || !r.Continues(h) || h.Ledger.Index == r.Ledger.Index {
		return nil
	}
	return r
}

// Ledger returns the ledger of one of the Names. Do not change it.
func (c *Catalog) Ledger(ctx context.Context, name string) (*manuscriptlog.Ledger, error) {
	h, err := c.files[name].Head(ctx)
	if err != nil {
		return nil, err
	}
	if r := c.ahead(name, h); r != nil {
		return r.Ledger, nil
	}
	return h.Ledger, nil
}

// A Copy is all that is stored of a manuscript.
type Copy struct {
	Name      string
	Ledger    *manuscriptlog.Ledger // where the stored log ends
	StoredLog manuscriptlog.StoredLog
	Past      manuscriptlog.Past // up to the stored log's snapshot; it may be empty
	History
}

// CheckAttached fails with ErrErased if the manuscript's versions and images may have been cleared since it was copied.
func (c Copy) CheckAttached(ctx context.Context, s store.Store) error {
	return FileOf(s, c.Name).CheckOrigin(ctx, c.Ledger.Origin)
}

// Read returns one of the Names. With ErrIncomplete, it still returns what there is.
func (c *Catalog) Read(ctx context.Context, name string) (Copy, error) {
	h, a, err := c.files[name].Read(ctx)
	if err != nil {
		return Copy{}, err
	}
	whole := Copy{name, h.Ledger, a, h.Past, h.History}
	if r := c.ahead(name, h); r != nil {
		rest, err := r.Tail.From(h.Ledger.Index)
		if err != nil {
			return Copy{}, err
		}
		whole.Dates = whole.Dates.Add(r.Dates.After(h.Ledger.Index)...).By(uint64(max(0, c.readAt.Unix())))
		whole.Ledger, whole.StoredLog.Segments = r.Ledger, append(slices.Clip(a.Segments), rest)
	}
	return whole, c.CheckComplete(name, whole.Ledger)
}

// ReadRaw stands in for Read if that has failed with ErrDamagedFile. It returns the file's bytes as a snapshot that cannot be
// loaded, under an empty ledger.
func (c *Catalog) ReadRaw(ctx context.Context, name string) (Copy, error) {
	f := c.files[name]
	records, err := f.store.Read(ctx, f.log, 0)
	raw := wire.Writer("damaged file")
	for _, r := range records {
		raw.Bytes(r.Data)
	}
	return Copy{Name: name, Ledger: manuscriptlog.NewLedger(), StoredLog: manuscriptlog.StoredLog{Snapshot: raw}}, err
}
