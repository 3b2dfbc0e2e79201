package server

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/manuscriptlog"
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

	files    map[string]file
	recent   map[string]*recent
	recovery Recovery
	ownIDs   map[string]uint32 // read only if there are gaps
	logEnd   store.Pos         // of the partition that was read last
}

// OpenCatalog reads the partitions' logs, and lists the manuscripts.
func OpenCatalog(ctx context.Context, s store.Store) (*Catalog, error) {
	c := &Catalog{files: map[string]file{}, recent: map[string]*recent{}}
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
	if err := c.readRecovery(ctx, s); err != nil {
		return nil, err
	}
	names, err := s.List(ctx, store.Manuscript)
	if err != nil {
		return nil, err
	}
	for _, name := range slices.AppendSeq(names, maps.Keys(c.recovery.Gaps)) {
		c.files[name] = fileOf(s, name)
	}
	c.Names = slices.Sorted(maps.Keys(c.files))
	return c, nil
}

func (c *Catalog) readPartition(ctx context.Context, s store.Store, partition string) error {
	records, err := s.Read(ctx, store.Log{Kind: store.Partition, Name: partition}, 0)
	if err != nil {
		return err
	}
	if len(records) > 0 {
		c.logEnd = records[len(records)-1].Pos
	}
	found, err := recoverLog(records)
	if err != nil {
		return fmt.Errorf("partition %s: %w", partition, err)
	}
	for _, r := range found {
		if r.ledger != nil && r.ledger.Index > 0 || r.damage != nil && r.last > 0 { // or it was only asked about
			c.recent[r.name], c.files[r.name] = r, fileOf(s, r.name)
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
func (s *Server) Read(ctx context.Context, name string) (Copy, error) {
	for attempt := 1; ; attempt++ {
		c, err := catalogOf(ctx, s.cfg.Store, s.cfg.Partitions, name)
		if err != nil {
			return Copy{}, err
		}
		whole, err := c.Read(ctx, name)
		if err != nil || attempt == readAttempts || c.logEnd == (store.Pos{}) {
			return whole, err
		}
		since, err := s.cfg.Store.Read(ctx, partitionLog(PartitionOf(name, s.cfg.Partitions)), c.logEnd.Number)
		if err != nil {
			return Copy{}, err
		} else if len(since) > 0 && since[0].Pos == c.logEnd {
			return whole, nil
		}
	}
}

// OpenCatalogOf opens a catalog that serves for one manuscript. It lists nothing, so it is quick.
func OpenCatalogOf(ctx context.Context, s store.Store, name string) (*Catalog, error) {
	partitions, err := partitionsOf(ctx, s)
	if err != nil {
		return nil, err
	}
	return catalogOf(ctx, s, partitions, name)
}

func catalogOf(ctx context.Context, s store.Store, partitions int, name string) (*Catalog, error) {
	c := &Catalog{files: map[string]file{name: fileOf(s, name)}, recent: map[string]*recent{}}
	err := c.readPartition(ctx, s, partitionLog(PartitionOf(name, partitions)).Name)
	if err == nil {
		err = c.readRecovery(ctx, s)
	}
	return c, err
}

func (c *Catalog) readRecovery(ctx context.Context, s store.Store) (err error) {
	if c.recovery, _, err = ReadRecovery(ctx, s); err == nil && len(c.recovery.Gaps) > 0 {
		c.ownIDs, err = ReadOwnIDs(ctx, s, c.recovery)
	}
	return err
}

// ahead returns what the partition's log has of a manuscript, if that goes on from its file's head. Where the two
// disagree it believes the file, as an owner does.
func (c *Catalog) ahead(name string, h head) *recent {
	r := c.recent[name]
	if r == nil || r.damage != nil || !r.continues(h) || h.ledger.Index == r.ledger.Index {
		return nil
	}
	return r
}

// Ledger returns the ledger of one of the Names. Do not change it.
func (c *Catalog) Ledger(ctx context.Context, name string) (*manuscriptlog.Ledger, error) {
	h, err := c.files[name].head(ctx)
	if err != nil {
		return nil, err
	}
	if r := c.ahead(name, h); r != nil {
		return r.ledger, nil
	}
	return h.ledger, nil
}

// A Copy is all that is stored of a manuscript.
type Copy struct {
	Name    string
	Ledger  *manuscriptlog.Ledger // where the archive ends
	Archive manuscriptlog.Archive
	Past    manuscriptlog.Past // up to the archive's snapshot; it may be empty
}

// CheckAttached fails with ErrErased if the manuscript's versions and images may have been cleared since it was copied.
func (c Copy) CheckAttached(ctx context.Context, s store.Store) error {
	return fileOf(s, c.Name).checkOrigin(ctx, c.Ledger.Origin)
}

// Read returns one of the Names. With ErrIncomplete, it still returns what there is.
func (c *Catalog) Read(ctx context.Context, name string) (Copy, error) {
	h, a, err := c.files[name].read(ctx)
	if err != nil {
		return Copy{}, err
	}
	whole := Copy{name, h.ledger, a, h.past}
	if r := c.ahead(name, h); r != nil {
		rest, err := r.tail.From(h.ledger.Index)
		if err != nil {
			return Copy{}, err
		}
		whole.Ledger, whole.Archive.Segments = r.ledger, append(slices.Clip(a.Segments), rest)
	}
	return whole, c.checkComplete(name, whole.Ledger)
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
	return Copy{Name: name, Ledger: manuscriptlog.NewLedger(), Archive: manuscriptlog.Archive{Snapshot: raw}}, err
}

// Peek reads only the head of a manuscript's file, which may lag its log by some seconds.
func (s *Server) Peek(ctx context.Context, name string) (exists bool, stored int, err error) {
	h, err := fileOf(s.cfg.Store, name).head(ctx)
	if err != nil {
		return false, 0, err
	}
	return h.ledger.Index > 0 && !h.ledger.Erased, h.stored, nil
}

// A State is what a server is doing.
type State struct {
	Addr      string
	Laptops   int
	Draining  bool
	OwnerOnly bool
	Epochs    map[int]uint64 // of the partitions that it owns; of two claims, the higher is the newer

	Stuck   []Stuck            // the first few
	Waiting []Wait             // likewise
	Limited []limits.Encounter // the latest few
}

// listedInState keeps a State short enough to announce.
const listedInState = 10

// State returns what the server is doing.
func (s *Server) State() State {
	state, stuck := s.basicState(), s.Stuck()
	state.Stuck = stuck[:min(len(stuck), listedInState)]
	state.Waiting = s.waits()
	state.Limited = s.accounts.Encounters(listedInState)
	return state
}

func (s *Server) basicState() State {
	s.mu.Lock()
	defer s.mu.Unlock()
	state := State{Addr: s.cfg.Addr, Laptops: len(s.laptops), Draining: s.draining, OwnerOnly: s.cfg.OwnerOnly, Epochs: map[int]uint64{}}
	for _, p := range s.owned {
		if p != nil && p.epoch.Load() > 0 {
			state.Epochs[p.number] = p.epoch.Load()
		}
	}
	return state
}
