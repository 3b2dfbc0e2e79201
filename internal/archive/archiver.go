package archive

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/store"
)

// Config says where a server's archive is.
type Config struct {
	Objects  Objects
	Location string        // as the operator gave it
	Lock     *Lock         // nil if it is not to be encrypted
	Every    time.Duration // the time between passes; 0 for DefaultEvery

	// Open returns the Config of another place or other keys, for as long as those are the store's; see destination.go.
	Open  func(location string, keys []string) (Config, error)
	Peers *Peers

	IsFollowed bool // it is the store's place, and not the one that the node was given
}

// DefaultEvery leaves room for a failover and a slow upload, within the five seconds that a lost cluster may cost.
const DefaultEvery = time.Second

func (c Config) every() time.Duration { return cmp.Or(c.Every, DefaultEvery) }

// BackupPoints are how a shipper holds a pin on each manuscript of its partition; see journal/archive-pins.md. They belong to one
// ownership of the partition, and fail once that has ended.
type BackupPoints interface {
	// LogPoint logs a new point, and returns the last record whose entries come before it.
	LogPoint(ctx context.Context) (store.Pos, error)
	// Seal logs the manifest that will be published for the newest point. It may be repeated.
	Seal(ctx context.Context, manifest []byte) error
	// Release says that the sealed manifest has been published. It may be repeated, and even then fails if the ownership
	// has ended: a shipper that has been deposed must not tidy by its successor's manifest.
	Release(ctx context.Context) error
	// Sealed returns the manifest that any owner has sealed last. It may return nil if that has been released.
	Sealed() []byte
}

// An Archiver ships the partitions that one server owns.
type Archiver struct {
	host        *host.Host
	given       Config // by the node's flags
	counts      counts
	eraseWithin time.Duration
	poller      poller
	setting     *settingCache
	pacer       pacer
	deleting    atomic.Int32 // manifests that have been replaced

	mu       sync.Mutex
	shippers []*shipper // by partition; nil if it is not owned here
}

// New returns an archiver that ships nothing yet.
func New(h *host.Host, cfg Config, eraseWithin time.Duration) *Archiver {
	cfg.Every = cmp.Or(cfg.Every, min(DefaultEvery, eraseWithin/16))
	a := &Archiver{
		host: h, given: cfg, eraseWithin: eraseWithin,
		poller: poller{groups: map[int]*watched{}, down: map[int]bool{}, slowUntil: map[int]time.Duration{}}, shippers: make([]*shipper, h.Partitions),
	}
	a.cacheSetting()
	return a
}

// Ship begins to ship a partition that the server has taken over. Neither it nor stop blocks.
func (a *Archiver) Ship(partition int, points BackupPoints) (stop func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	s := a.newShipper(partition, points, a.given)
	s.start()
	return s.stop
}

// ErrNotOwned means that the server does not own a partition, or no longer does.
var ErrNotOwned = errors.New("this server does not archive the partition")

// AfterArchived calls done once a restore would have all that the store has confirmed so far of a partition's logs, or with
// ErrNotOwned. It waits for as long as the archive cannot be reached, unless cancel is called. Done must not block.
func (a *Archiver) AfterArchived(partition int, done func(error)) (cancel func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if s := a.shippers[partition]; s != nil {
		return s.await(done)
	}
	return a.host.Env.After(0, func() { done(ErrNotOwned) })
}

// hopelessLag is so far behind, as in a first upload, that no call would wait long enough.
const hopelessLag = 30 * time.Second

// Fails reports whether there is no use in waiting for a partition: its last pass has failed, or it is far behind.
func (a *Archiver) Fails(partition int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	s := a.shippers[partition]
	return s != nil && (s.failure != nil || s.env.Now()-s.current > hopelessLag)
}

// flushWithin is how long an archive that is out of reach may delay a server that is stopping.
const flushWithin = 5 * time.Second

// Flush blocks until all that the server's partitions have confirmed is archived, so that a cluster which is stopped can be
// restored without loss. If that fails it logs a warning.
func (a *Archiver) Flush() {
	var left atomic.Int32
	for _, s := range a.Status() {
		left.Add(1)
		defer a.AfterArchived(s.Partition, func(error) { left.Add(-1) })() // after an error, it is another server's
	}
	for deadline := a.host.Env.Now() + flushWithin; left.Load()+a.deleting.Load() > 0; a.host.Env.Sleep(host.Tick / 10) {
		if a.host.Env.Now() > deadline {
			a.host.Log.Warn("stopping, though the archive may lack the last changes", "partitions", left.Load())
			return
		}
	}
}

// A Status says how one partition's archive is doing.
type Status struct {
	Partition int
	Location  string
	Pass      uint64        // of its highest manifest
	Lag       time.Duration // a restore would have all that was confirmed this long ago
	Err       error         // why the last pass failed, or else the last tidying; or nil

	Unfinished error // what else keeps the archive from being known to be as the operator has asked; or nil
}

// Status describes the partitions that the server owns.
func (a *Archiver) Status() (all []Status) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range a.shippers {
		if s != nil {
			all = append(all, Status{s.partition, s.cfg.Location, s.published, s.env.Now() - s.current, cmp.Or(s.failure, s.tidyFailure), cmp.Or(a.given.Peers.checkAlike(), s.moving, s.unfinished)})
		}
	}
	return all
}

// Totals count what a server has asked of its archive since it started.
type Totals struct {
	Bytes    int64 // uploaded
	Requests int64
	Failures int64 // passes and tidyings
	Damaged  int64 // objects that were found missing or rotten
}

// Totals returns the counts so far.
func (a *Archiver) Totals() Totals {
	return Totals{a.counts.bytes.Load(), a.counts.requests.Load(), a.counts.failures.Load(), a.counts.damaged.Load()}
}

// counted are Objects that keep the Totals.
type counted struct {
	Objects
	*counts
}

type counts struct{ bytes, requests, failures, damaged atomic.Int64 }

func (c *counted) Put(ctx context.Context, name string, data []byte) error {
	c.requests.Add(1)
	err := c.Objects.Put(ctx, name, data)
	if err == nil {
		c.bytes.Add(int64(len(data)))
	}
	return err
}

func (c *counted) Get(ctx context.Context, name string) ([]byte, error) {
	c.requests.Add(1)
	return c.Objects.Get(ctx, name)
}

func (c *counted) List(ctx context.Context, dir string) ([]string, error) {
	c.requests.Add(1)
	return c.Objects.List(ctx, dir)
}

func (c *counted) Delete(ctx context.Context, name string) error {
	c.requests.Add(1)
	return c.Objects.Delete(ctx, name)
}
