package archive

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/store"
)

// fill writes many small logs, and a large one.
func (r *rig) fill(logs int) {
	for i := range logs {
		r.append(image(i), noise(100))
	}
	for range 3 {
		r.append(image(-1), noise(pageBytes/2))
	}
}

func TestAPassCostsWhatChanged(t *testing.T) {
	r := newRig(t)
	r.fill(5000)
	r.ok(r.tidy())
	r.wantArchived(r.stored())
	for _, when := range []string{"under one owner", "after a takeover"} {
		if n := r.uploadedBy(r.tidy); n > 0 {
			t.Errorf("%s, an idle store uploads %d bytes", when, n)
		}
		r.append(image(-1), noise(100))
		if n := r.uploadedBy(r.pass); n > 1000 {
			t.Errorf("%s, a record of 100 bytes uploads %d", when, n)
		}
		r.wantArchived(r.stored())
		r.takeOver()
	}
}

// countedQuestions counts those for changes.
type countedQuestions struct {
	store.Store
	ofOne atomic.Int32 // partition, in a group of files
}

func (s *countedQuestions) Changes(ctx context.Context, q store.ChangeQuery) (store.Changes, error) {
	if !q.OfAll && q.Group >= q.Partitions {
		s.ofOne.Add(1)
	}
	return s.Store.Changes(ctx, q)
}

func TestAShipperAsksOnlyTheGroupsWithNewsForIt(t *testing.T) {
	r := newRig(t)
	questions := &countedQuestions{Store: r.store}
	r.shippers[0].host.Store = questions
	r.fill(20)
	r.ok(r.tidy())
	questions.ofOne.Store(0)
	r.append(image(1), noise(10))
	if r.ok(r.pass()); questions.ofOne.Load() != 1 {
		t.Errorf("one change takes %d questions", questions.ofOne.Load())
	}
	r.wantArchived(r.stored())
}

// paged follows each page that has changes with another.
type paged struct{ store.Store }

func (s paged) Changes(ctx context.Context, q store.ChangeQuery) (store.Changes, error) {
	page, err := s.Store.Changes(ctx, q)
	page.More = len(page.Logs) > 0
	return page, err
}

func TestASuccessorGoesOnWithALongPass(t *testing.T) {
	r := newRig(t)
	r.shippers[0].host.Store = paged{r.store}
	r.fill(1200)
	for _, points := range r.points {
		points.isStuck = true
	}
	if _ = r.pass(); !errors.Is(second(r.archived()), ErrEmpty) {
		t.Fatal("a pass that has not ended can be restored")
	}
	r.replace(image(1), noise(10))
	r.takeOver()
	if n := r.uploadedBy(r.pass); n > 10_000 {
		t.Errorf("the successor uploads %d bytes", n)
	}
	r.wantArchived(r.stored())
}

func second[T any](_ T, err error) error { return err }

func TestDiscardedRecordsLeaveAndThenAllIsQuiet(t *testing.T) {
	r := newRig(t)
	small, large := noise(50), noise(2*aloneBytes)
	r.append(image(7), small)
	r.append(image(-2), large)
	r.fill(5000)
	r.ok(r.tidy())
	if !r.holds(small) || !r.holds(large) {
		t.Fatal("the search does not work")
	}
	r.replace(image(7), noise(1))
	end := r.append(image(-2), noise(1))
	r.ok(r.pass())
	r.ok(r.store.Trim(t.Context(), image(-2), end.Number, end)) // a pass later than its append
	r.takeOver()
	if n := r.uploadedBy(r.tidy); n > sharedBytes/2 {
		t.Errorf("emptying one shared pack uploads %d bytes", n)
	}
	for range 3 { // an owner trims the backup points, and that must not keep the archive busy
		for p := range rigPartitions {
			r.replace(catalog.PartitionLog(p), catalog.Record{Epoch: 1}.Encode())
		}
		if n := r.uploadedBy(r.tidy); n > 0 {
			t.Errorf("a later tidying uploads %d bytes", n)
		}
	}
	if r.holds(small) || r.holds(large) {
		t.Error("discarded records are still there")
	}
	r.wantArchived(r.stored())
}

func TestAnyDamageIsNamed(t *testing.T) {
	r := newRig(t)
	r.fill(1200)
	r.ok(r.pass())
	r.fill(10)
	r.ok(r.pass())
	want := r.stored()
	for _, name := range r.objects.Names() {
		sound, _ := r.objects.Get(t.Context(), name)
		flipped := bytes.Clone(sound)
		flipped[len(flipped)/2] ^= 1
		for how, data := range map[string][]byte{"changed": flipped, "empty": {}, "missing": nil} {
			if r.ok(r.objects.Put(t.Context(), name, data)); data == nil {
				r.ok(r.objects.Delete(t.Context(), name))
			}
			got, err := r.archived()
			if !strings.Contains(name, "/packs/") { // a generation has two names, and a manifest a copy
				if err != nil || !reflect.DeepEqual(got, want) {
					t.Errorf("with %s %s, the archive is not whole: %v", name, how, err)
				}
			} else if !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), name) {
				t.Errorf("with %s %s: %v", name, how, err)
			}
		}
		r.ok(r.objects.Put(t.Context(), name, sound))
	}
}

func TestDamageToAManifestAndItsCopyIsNamed(t *testing.T) {
	for _, how := range []string{"changed", "empty", "missing"} {
		t.Run(how, func(t *testing.T) {
			r := newRig(t)
			for range 2 {
				r.fill(20)
				r.ok(r.pass())
			}
			m := r.shippers[0].mirror
			flipped := bytes.Clone(m.published)
			flipped[len(flipped)/2] ^= 1
			named := m.manifestName(m.pass - 1)
			for _, name := range m.twins(m.pass - 1) {
				if r.ok(r.objects.Put(t.Context(), name, map[string][]byte{"changed": flipped}[how])); how == "missing" {
					r.ok(r.objects.Delete(t.Context(), name))
					named = m.manifests() // nothing else has its number
				}
			}
			if _, err := r.archived(); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), named) {
				t.Errorf("with both %s: %v", how, err)
			}
		})
	}
}

func TestTheRestCanBeReadWithoutADamagedPack(t *testing.T) {
	r := newRig(t)
	r.fill(400)
	r.ok(r.pass())
	r.fill(4)
	r.ok(r.pass())
	m := r.shippers[0].mirror
	for _, p := range m.recent {
		if p.pass == 2 {
			r.ok(r.objects.Delete(t.Context(), m.packs()+p.String()))
		}
	}
	want := r.stored()
	r.leaveOut = func(d Damage) { delete(want, d.Log) }
	if r.wantArchived(want); len(want) < 395 || len(want) == len(r.stored()) {
		t.Errorf("%d logs are left", len(want))
	}
}

// loseCopy deletes the copy of the last manifest, and returns the name of the manifest itself.
func (r *rig) loseCopy(m *mirror) string {
	r.ok(r.objects.Delete(r.Context(), m.twins(m.pass - 1)[1]))
	return m.manifestName(m.pass - 1)
}

func TestWhatVanishesIsUploadedAgain(t *testing.T) {
	r := newRig(t)
	r.fill(1200)
	r.ok(r.tidy())
	m := r.shippers[0].mirror
	for what, name := range map[string]func() string{
		"manifest": func() string { return r.loseCopy(m) },
		"chapter":  func() string { return m.packs() + m.chapters[0].String() },
		"pack": func() string {
			packs, _ := m.readChapter(t.Context(), r.objects, m.chapters[0], nil, m.contents)
			return m.packs() + packs[0].String()
		},
	} {
		r.ok(r.objects.Delete(t.Context(), name()))
		if _, err := r.archived(); err == nil {
			t.Fatalf("the %s was not needed", what)
		}
		r.ok(r.tidy())
		r.wantArchived(r.stored())
	}
}

// Each partition of the archive must always be as the store was at some moment since its last pass that succeeded.
func TestLostAndLateUploadsAndStaleShippers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			r := newRig(t)
			random, luck := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
			r.ok(r.pass())
			r.objects.fails = func(string) bool { return luck.IntN(6) == 0 }
			var stale []*shipper
			var discarded [][]byte
			allowed := []contents{r.stored()}
			for range 150 {
				log, data := image(random.IntN(12)), noise([]int{20, 20, 20, aloneBytes}[random.IntN(4)])
				err := errUnreachable
				switch random.IntN(12) {
				case 0:
					stale = append(stale, r.shippers...)
					r.takeOver()
				case 1:
					r.objects.deliver()
				case 2:
					for _, s := range stale {
						if m := s.mirror; m != nil && !m.isDirty {
							m.tidying, m.tidyAt = nil, 0
							m.startTidying()
							awaitTidying(s)
						}
						if random.IntN(3) == 0 {
							_ = s.pass()
							awaitTidying(s)
						}
					}
				case 3:
					err = r.tidy()
				case 4, 5, 6:
					err = r.pass()
				case 7, 8:
					discarded = append(discarded, r.stored()[log]...)
					r.replace(log, data)
				default:
					r.append(log, data)
				}
				if err == nil {
					allowed = nil
				}
				allowed = append(allowed, r.stored())
				r.wantOneOf(allowed)
			}
			r.objects.deliver()
			r.objects.fails = nil
			r.ok(errors.Join(r.tidy(), r.tidy()))
			r.wantArchived(r.stored())
			if slices.ContainsFunc(discarded, r.holds) {
				t.Error("a discarded record is still there")
			}
		})
	}
}

func (r *rig) wantOneOf(allowed []contents) {
	r.Helper()
	got, err := r.archived()
	r.ok(err)
	for p := range rigPartitions {
		if !slices.ContainsFunc(allowed, func(c contents) bool { return reflect.DeepEqual(c.of(p), got.of(p)) }) {
			r.Fatalf("partition %d is in none of the %d states that it may be in", p, len(allowed))
		}
	}
}

func (c contents) of(partition int) contents {
	some := contents{}
	for log, records := range c {
		if log.Partition(rigPartitions) == partition {
			some[log] = records
		}
	}
	return some
}

func TestAnOldOrForeignStoreLeavesTheArchiveAlone(t *testing.T) {
	r := newRig(t)
	r.fill(20)
	r.ok(r.pass())
	old := r.store.Clone()
	r.fill(20)
	r.ok(r.pass())
	want, names := r.stored(), r.objects.Names()
	for refusal, disks := range map[error]*store.Memory{ErrBehind: old, ErrForeign: new(store.Memory)} {
		r.store = disks
		r.fill(40)
		r.takeOver()
		if err := r.tidy(); !errors.Is(err, refusal) || !slices.Equal(r.objects.Names(), names) {
			t.Errorf("where it should say %q and change nothing, it says %v", refusal, err)
		}
		r.wantArchived(want)
	}
}

func TestAGenerationStaysUntilTheNextIsWhole(t *testing.T) {
	r := newRig(t)
	words := noise(50)
	r.append(image(1), words)
	r.ok(r.pass())
	first := r.stored()
	snapshot, err := Open(t.Context(), r.objects, nil)
	r.ok(err)

	r.store = new(store.Memory)
	r.fill(20)
	r.ok(snapshot.AllowNext(t.Context(), r.store))
	r.takeOver()
	r.shippers[0].eraseWithin = 0
	r.objects.fails = func(name string) bool {
		return strings.Contains(name, "/1/manifests/") || strings.Contains(name, "/1/copies/")
	}
	if r.tidy() == nil {
		t.Fatal("the second partition was to fail")
	}
	r.wantArchived(first)

	r.objects.fails = nil
	r.ok(errors.Join(r.tidy(), r.tidy()))
	r.wantArchived(r.stored())
	if r.holds(words) || strings.Contains(strings.Join(r.objects.Names(), " "), snapshot.Generation.String()) {
		t.Error("the first generation is still there")
	}
}

func TestADrillDoesNotReplaceTheArchiveOfALiveCluster(t *testing.T) {
	r := newRig(t)
	r.ok(r.pass())
	snapshot, err := Open(t.Context(), r.objects, nil)
	r.ok(err)
	drill := new(store.Memory)
	r.ok(snapshot.AllowNext(t.Context(), drill))
	for range 2 {
		r.append(image(1), noise(10))
		r.ok(r.pass())
	}
	if _, err := Check(t.Context(), r.objects, drill, "here"); !errors.Is(err, ErrForeign) {
		t.Errorf("the drill is told %v", err)
	}
	if _, err := Check(t.Context(), new(Memory), r.store, "here"); !errors.Is(err, ErrGone) {
		t.Errorf("of an archive that has vanished, the store is told %v", err)
	}
	if g, err := Check(t.Context(), new(Memory), r.store, "elsewhere"); err != nil || g != (Generation{}) {
		t.Errorf("of a new place, the store is told %v, %v", g, err)
	}
}

func TestEncryptionHidesNamesAndCannotBeDropped(t *testing.T) {
	r := newRig(t)
	words := noise(50)
	r.append(image(1), words)
	r.fill(1200)
	r.ok(r.pass())
	key := indexKey(noise(indexKeyBytes))
	r.lock, r.unlock = &Lock{ID: "a key", Encrypt: func(plain []byte) ([]byte, error) { return key.encrypt(plain), nil }}, key.decrypt
	plain, env := r.objects.Names(), &skipping{Env: r.shippers[0].env}
	for range 2 {
		r.takeOver()
		r.shippers[0].env = env
		r.replace(image(2), noise(10))
		r.ok(r.tidy())
		r.wantArchived(r.stored())
	}
	for _, name := range r.objects.Names() {
		if !slices.Contains(plain, name) && (Holds(r.objects, name, words) || Holds(r.objects, name, []byte("book 1"))) {
			t.Errorf("the new object %s can be read", name)
		}
	}
	env.skipped.Store(int64(r.shippers[0].eraseWithin)) // the generation that is not encrypted stays for so long
	r.ok(r.tidy())
	r.wantArchived(r.stored())
	if r.holds(words) || r.holds([]byte("book 1")) {
		t.Error("text or names can be read")
	}
	if _, err := Open(t.Context(), r.objects, nil); !errors.Is(err, ErrLocked) {
		t.Errorf("without the key: %v", err)
	}
	r.lock = nil
	r.takeOver()
	if err := r.pass(); !errors.Is(err, errNoLock) {
		t.Errorf("a node without the public key: %v", err)
	}
}
