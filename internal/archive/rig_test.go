package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/store"
)

// A rig takes the passes of two partitions one at a time, over logs that the test writes itself. Manuscripts, with their real
// owners and backup points, are tested in server_test.go.
type rig struct {
	*testing.T
	store    *store.Memory
	objects  *faulty
	lock     *Lock
	unlock   Unlock
	leaveOut func(Damage)
	shippers []*shipper
	points   [rigPartitions]*loggedPoints
}

const rigPartitions = 2

func newRig(t *testing.T) *rig {
	t.Parallel()
	r := &rig{T: t, store: new(store.Memory), objects: new(faulty)}
	r.takeOver()
	return r
}

// takeOver gives each partition a new shipper, and deposes the old.
func (r *rig) takeOver() { r.takeOverThrough(r.store) }

func (r *rig) takeOverThrough(st store.Store) {
	h := &host.Host{Env: host.Real(nil), Store: st, Log: slog.New(slog.DiscardHandler), Partitions: rigPartitions}
	a := New(h, Config{Objects: r.objects, Location: "here", Lock: r.lock, Every: time.Microsecond}, time.Hour)
	r.shippers = nil
	for p, old := range r.points {
		r.points[p] = &loggedPoints{store: r.store, partition: p}
		if old != nil && old.store == r.store {
			old.deposed, r.points[p].sealed = true, old.sealed
		}
		r.shippers = append(r.shippers, a.newShipper(p, r.points[p], a.given))
	}
}

func (r *rig) ok(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

func (r *rig) pass() (err error) {
	for _, s := range r.shippers {
		err = errors.Join(err, s.pass())
		awaitTidying(s)
	}
	return err
}

func awaitTidying(s *shipper) {
	for m := s.mirror; m != nil && m.tidying != nil && !m.tidying.isOver.Load() || s.deleting.Load() > 0; {
		time.Sleep(100 * time.Microsecond)
	}
}

// tidy has each partition tidied, and publishes the result.
func (r *rig) tidy() error {
	err := r.pass()
	for _, s := range r.shippers {
		if s.mirror != nil {
			s.mirror.tidyAt = 0
		}
	}
	return errors.Join(err, r.pass(), r.pass())
}

func image(n int) store.Log {
	return store.Log{Kind: store.Image, Name: fmt.Sprintf("book %d\x00hash", n)}
}

func (r *rig) append(log store.Log, data []byte) store.Pos {
	last, err := r.store.Last(r.Context(), log)
	r.ok(err)
	end, err := r.store.Append(r.Context(), log, last.Pos, data)
	r.ok(err)
	return end
}

// replace appends a record, and discards those before it.
func (r *rig) replace(log store.Log, data []byte) {
	end := r.append(log, data)
	r.ok(r.store.Trim(r.Context(), log, end.Number, end))
}

// noise cannot be compressed, so it can be searched for in the objects.
func noise(n int) []byte {
	data := make([]byte, n)
	for i := range data {
		data[i] = byte(rand.Uint32())
	}
	return data
}

type contents map[store.Log][][]byte

func (r *rig) stored() contents {
	all := contents{}
	names, err := r.store.List(r.Context(), store.Image)
	r.ok(err)
	for _, name := range names {
		log := store.Log{Kind: store.Image, Name: name}
		records, err := r.store.Read(r.Context(), log, 0)
		r.ok(err)
		all[log] = asBackupLog(log, records).Records
	}
	return all
}

func (r *rig) archived() (contents, error) {
	snapshot, err := OpenDamaged(r.Context(), &r.objects.Memory, r.unlock, r.leaveOut)
	if err != nil {
		return nil, err
	}
	all := contents{}
	return all, snapshot.Each(r.Context(), 1, func(log backup.Log) error {
		all[log.Log] = log.Records
		return nil
	}, nil)
}

func (r *rig) wantArchived(want contents) {
	r.Helper()
	got, err := r.archived()
	if r.ok(err); !reflect.DeepEqual(got, want) {
		r.Fatalf("the archive's %d logs are not the %d that it should have", len(got), len(want))
	}
}

func (r *rig) holds(data []byte) bool {
	return slices.ContainsFunc(r.objects.Names(), func(name string) bool { return Holds(r.objects, name, data) })
}

// Holds reports whether an object has some bytes, compressed or not.
func Holds(objects Objects, name string, data []byte) bool {
	object, _ := objects.Get(context.Background(), name)
	body, _ := unwrap(object)
	return bytes.Contains(object, data) || bytes.Contains(body, data)
}

// uploadedBy returns the bytes that some work uploads.
func (r *rig) uploadedBy(work func() error) int64 {
	r.Helper()
	before := r.shippers[0].Totals().Bytes
	r.ok(work())
	return r.shippers[0].Totals().Bytes - before
}

// loggedPoints write an empty record for each backup point.
type loggedPoints struct {
	store     store.Store
	partition int
	sealed    []byte
	deposed   bool
	isStuck   bool // no backup point can be logged
}

func (m *loggedPoints) LogPoint(ctx context.Context) (store.Pos, error) {
	if m.deposed || m.isStuck || m.sealed != nil {
		return store.Pos{}, errors.New("no mark may be logged now")
	}
	last, err := m.store.Last(ctx, catalog.PartitionLog(m.partition))
	if err == nil {
		_, last.Pos, err = catalog.AppendCommit(ctx, m.store, m.partition, catalog.Record{Epoch: 1}, last.Pos, nil, nil)
	}
	return last.Pos, err
}

func (m *loggedPoints) Seal(_ context.Context, manifest []byte) error {
	if m.deposed {
		return ErrNotOwned
	}
	m.sealed = manifest
	return nil
}

func (m *loggedPoints) Release(ctx context.Context) error { return m.Seal(ctx, nil) }
func (m *loggedPoints) Sealed() []byte                    { return m.sealed }

// faulty objects fail some uploads. Those arrive all the same when deliver is called.
type faulty struct {
	Memory
	fails func(name string) bool

	mu   sync.Mutex
	late map[string][]byte
}

var errUnreachable = errors.New("the archive cannot be reached")

func (f *faulty) Put(ctx context.Context, name string, data []byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.fails == nil || !f.fails(name) {
		return f.Memory.Put(ctx, name, data)
	}
	if f.late == nil {
		f.late = map[string][]byte{}
	}
	f.late[name] = data
	return errUnreachable
}

func (f *faulty) deliver() {
	for name, data := range f.late {
		f.Memory.Put(context.Background(), name, data)
	}
	f.late = nil
}
