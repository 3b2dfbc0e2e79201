package archive

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/store"
)

// spoil deletes the packs that some work has a pass upload.
func (r *rig) spoil(work func()) {
	before := r.objects.Names()
	work()
	r.ok(r.pass())
	for _, name := range r.objects.Names() {
		if strings.Contains(name, "/packs/") && !slices.Contains(before, name) {
			r.ok(r.objects.Delete(r.Context(), name))
		}
	}
}

func TestADamagedManifestCostsOnlyItsPartition(t *testing.T) {
	r := newRig(t)
	r.fill(20)
	r.ok(r.pass())
	for _, name := range r.shippers[0].mirror.twins(1) {
		r.ok(r.objects.Put(t.Context(), name, []byte("rot")))
	}
	var told []Damage
	r.leaveOut = func(d Damage) { told = append(told, d) }
	if r.wantArchived(r.stored().of(1)); len(told) == 0 || told[0].Partition != 0 {
		t.Errorf("it tells of %v", told)
	}
}

func TestADamagedRevocationCostsNoOther(t *testing.T) {
	r := newRig(t)
	r.ok(r.tidy())
	r.spoil(func() { r.append(backup.Revocations, []byte("ann")) })
	r.append(backup.Revocations, []byte("ben"))
	r.ok(r.pass())
	var told []store.Log
	r.leaveOut = func(d Damage) { told = append(told, d.Log) }
	if r.wantArchived(contents{backup.Revocations: {[]byte("ben")}}); !slices.Contains(told, backup.Revocations) {
		t.Errorf("it tells of %v", told)
	}
}

func TestTheManuscriptsOfADamagedLogAreNamed(t *testing.T) {
	r := newRig(t)
	r.append(store.Log{Kind: store.Manuscript, Name: "novel"}, []byte("a file"))
	r.ok(r.tidy())
	r.spoil(func() { r.fill(20) })
	var named []string
	snapshot, err := OpenDamaged(t.Context(), r.objects, nil, func(d Damage) { named = append(named, d.Affected...) })
	r.ok(err)
	r.ok(snapshot.eachPart(t.Context(), func(p *part) error {
		_, _, err := p.readStart(t.Context(), 1, nil)
		return err
	}))
	if !slices.Equal(named, []string{"novel"}) {
		t.Errorf("it names %q", named)
	}
}

func TestTheClustersKeyOutlastsItsSetting(t *testing.T) {
	r := newRig(t)
	key := noise(32)
	r.ok(errors.Join(recovery.CopyKey(t.Context(), r.store, rigPartitions, 1, key), r.tidy()))
	r.spoil(func() { r.append(recovery.Log, recovery.Setting{Key: key}.Encode()) })
	snapshot, err := OpenDamaged(t.Context(), r.objects, nil, func(Damage) {})
	r.ok(err)
	var stream bytes.Buffer
	r.ok(snapshot.WriteBackup(t.Context(), &stream))
	restored := new(store.Memory)
	r.ok(second(backup.Restore(t.Context(), &stream, backup.Target{Store: restored, Partitions: 1}, func(int, int) {})))
	if setting, _, err := recovery.Read(t.Context(), restored); !bytes.Equal(setting.Key, key) {
		t.Errorf("the key is %x, %v", setting.Key, err)
	}
}

func TestARestoreThatHasFinishedWritesNothingMore(t *testing.T) {
	r := newRig(t)
	r.ok(r.pass())
	snapshot, err := Open(t.Context(), r.objects, nil)
	r.ok(err)
	r.store = new(store.Memory)
	for range 2 {
		var stream bytes.Buffer
		r.ok(snapshot.WriteBackup(t.Context(), &stream))
		r.ok(second(backup.Restore(t.Context(), &stream, backup.Target{Store: r.store, Partitions: 1, Archived: true}, func(int, int) {})))
		r.replace(catalog.PartitionLog(0), catalog.Record{Epoch: 2}.Encode()) // as its owner does
	}
}

func TestALostOrRottenManifestCostsNothing(t *testing.T) {
	for i, damage := range []string{"it is lost", "its copy is lost", "it rots", "its copy rots"} {
		t.Run(damage, func(t *testing.T) {
			twin, rots := i%2, i >= 2
			r := newRig(t)
			r.fill(20)
			r.ok(r.pass())
			r.append(store.Log{Kind: store.Image, Name: "novel\x00last"}, noise(10))
			r.ok(r.tidy())
			m := r.shippers[store.PartitionOf("novel", rigPartitions)].mirror
			name := m.twins(m.pass - 1)[twin]
			if r.ok(r.objects.Delete(t.Context(), name)); rots {
				r.ok(r.objects.Put(t.Context(), name, noise(50)))
			}
			r.wantArchived(r.stored())
			if head, err := ReadHead(t.Context(), r.objects, m.generation, m.partition); err != nil || head.Pass != m.pass-1 {
				t.Errorf("a store that starts finds pass %d of %d, and %v", head.Pass, m.pass-1, err)
			}
			r.ok(r.tidy())
			for _, name := range m.twins(m.pass - 1) {
				if data, _ := r.objects.Get(t.Context(), name); !bytes.Equal(data, m.published) {
					t.Errorf("%s is not mended", name)
				}
			}
		})
	}
}

func TestALostManifestOfRelease13IsMadeUpForByItsCopy(t *testing.T) {
	r := newRig(t)
	r.append(store.Log{Kind: store.Manuscript, Name: "novel"}, []byte("a file"))
	r.ok(r.pass())
	r.ok(r.tidy())
	m := r.shippers[store.PartitionOf("novel", rigPartitions)].mirror
	r.ok(r.objects.Put(t.Context(), m.oldCopyName(), m.published))
	for _, name := range m.twins(m.pass - 1) {
		r.ok(r.objects.Delete(t.Context(), name))
	}
	if _, err := r.archived(); !errors.Is(err, ErrDamaged) {
		t.Fatalf("without its manifest, the archive says %v", err)
	}
	var told Damage
	snapshot, err := OpenDamaged(t.Context(), r.objects, nil, func(d Damage) { told = d })
	r.ok(err)
	parts := 0
	r.ok(snapshot.eachPart(t.Context(), func(*part) error { parts++; return nil }))
	if parts != rigPartitions || told.AsOf.IsZero() || !slices.Contains(told.Affected, "novel") {
		t.Errorf("it reads %d partitions, and tells of %+v", parts, told)
	}
}
