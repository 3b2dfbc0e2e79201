package versions

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire/golden"
)

var noon = time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func add(ctx context.Context, log Log, reason Reason, reading delta.Delta) (added Version, err error) {
	v := Version{Reason: reason, Time: noon, Expires: noon.Add(time.Hour)}
	if reason == Named {
		v.Name, v.Expires = fmt.Sprint(rand.Int()), time.Time{}
	}
	err = log.Update(ctx, func(s *Set) (err error) {
		added, err = s.Add(v, reading)
		return err
	})
	return added, err
}

var formats = []delta.Attributes{
	nil, nil, {{Type: "bold", Value: "true"}},
	{{Type: "bold", Value: "true"}, {Type: "comment", Name: "c1", Value: "true"}},
	{{Type: "link", Value: `"https://example.org"`}},
}

// revise returns a reading with some random changes.
func revise(random *rand.Rand, reading delta.Delta, changes int) delta.Delta {
	words := []string{"the ", "whale", "sea ", "é", "🐋", "\n", ". ", "ship "}
	for range changes {
		var b delta.Builder
		at, format := random.IntN(reading.Len()+1), formats[random.IntN(len(formats))]
		n := random.IntN(min(12, reading.Len()-at) + 1)
		switch b.Retain(at, nil); random.IntN(4) {
		case 0:
			b.Delete(n)
		case 1:
			b.Retain(n, format)
		default:
			b.Insert(words[random.IntN(len(words))]+words[random.IntN(len(words))], format)
		}
		reading = delta.Compose(reading, b.Delta())
	}
	return reading
}

// noise returns text that takes about so many bytes however it is stored.
func noise(seed uint64, bytes int) delta.Delta {
	random := rand.New(rand.NewPCG(seed, 0))
	letters := make([]byte, bytes*4/3)
	for i := range letters {
		letters[i] = '0' + byte(random.IntN(64))
	}
	return delta.Delta{{Insert: string(letters)}}
}

// A dyingStore fails every write after a number of them, as if the server that uses it had died.
type dyingStore struct {
	store.Store
	left int
}

var errDied = errors.New("the server has died")

func (s *dyingStore) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	if s.left--; s.left < 0 {
		return store.Pos{}, errDied
	}
	return s.Store.Append(ctx, log, after, data)
}

func (s *dyingStore) Trim(ctx context.Context, log store.Log, keep uint64, end store.Pos) error {
	if s.left--; s.left < 0 {
		return errDied
	}
	return s.Store.Trim(ctx, log, keep, end)
}

func TestEveryVersionReadsAsItWasStoredWhileOthersComeAndGoAndServersDie(t *testing.T) {
	ctx := t.Context()
	for seed := range uint64(20) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), new(store.Memory)
		want := map[string]delta.Delta{} // by digest: all that was ever offered
		confirmed := map[int]bool{}      // by ID: true if it must be there, false if it must not
		var reading delta.Delta
		for step := range 25 {
			log := Of(&dyingStore{disk, random.IntN(6)}, "novel")
			if id := random.IntN(step + 1); random.IntN(3) == 0 && confirmed[id] {
				delete(confirmed, id)
				if log.Update(ctx, func(s *Set) error { return s.Remove(func(v Version) bool { return v.ID == id }) }) == nil {
					confirmed[id] = false
				}
			} else {
				if reading = revise(random, reading, 10); random.IntN(8) == 0 {
					reading = delta.Compose(reading, noise(random.Uint64(), inlineBytes)) // so that it takes several records
				}
				want[reading.Digest()] = reading
				if v, err := add(ctx, log, Named, reading); err == nil {
					confirmed[v.ID] = true
				}
			}
		}

		log := Of(disk, "novel")
		if err := log.Sweep(ctx, noon); err != nil {
			t.Fatal(err)
		}
		set := must(log.Load(ctx))
		for id, wanted := range confirmed {
			if _, there := set.Get(id); there != wanted {
				t.Fatalf("seed %d: version %d is there: %v", seed, id, there)
			}
		}
		for _, v := range set.List() {
			if !must(set.Read(v.ID)).Equal(want[v.Digest]) {
				t.Fatalf("seed %d: version %d has changed", seed, v.ID)
			}
		}
		records, bytes := must(disk.Read(ctx, log.log, 0)), 0
		for _, record := range records {
			bytes += len(record.Data)
		}
		if _, leftovers, _ := decodeLog(records); leftovers || must(log.Summary(ctx)).Bytes != bytes {
			t.Fatalf("seed %d: leftovers %v, and %d bytes for %+v", seed, leftovers, bytes, must(log.Summary(ctx)))
		}
	}
}

func TestServersCanAddAtOnce(t *testing.T) {
	log := Of(new(store.Memory), "novel")
	var servers sync.WaitGroup
	for i := range uint64(8) {
		servers.Go(func() { must(add(t.Context(), log, Named, noise(i, 2*inlineBytes))) })
	}
	servers.Wait()
	set := must(log.Load(t.Context()))
	for i := range uint64(8) {
		if v, ok := set.Find(noise(i, 2*inlineBytes).Digest()); !ok || must(set.Read(v.ID)).Len() != v.Length {
			t.Errorf("server %d's version is missing", i)
		}
	}
}

func TestErasingAVersionErasesTheTextThatOnlyItHad(t *testing.T) {
	ctx, disk := t.Context(), new(store.Memory)
	log, book := Of(disk, "novel"), noise(1, 500)
	must(add(ctx, log, Named, book))
	must(add(ctx, log, Named, append(slices.Clone(book), delta.Op{Insert: " My PIN"})))
	must(add(ctx, log, Named, append(slices.Clone(book), delta.Op{Insert: " End."})))
	holdsSecret := func() bool {
		return slices.ContainsFunc(must(disk.Read(ctx, log.log, 0)), func(r store.Record) bool { return strings.Contains(string(r.Data), "PIN") })
	}
	if !holdsSecret() {
		t.Fatal("this test cannot see what is stored")
	}
	if err := log.Update(ctx, func(s *Set) error { return s.Remove(func(v Version) bool { return v.ID == 2 }) }); err != nil || holdsSecret() {
		t.Fatal("the text is still stored", err)
	}
}

func TestAutomaticVersionsStayWithinTheirBytesAndNamedOnesStay(t *testing.T) {
	if testing.Short() {
		t.Skip("it compresses 30 MB")
	}
	ctx, log := t.Context(), Of(new(store.Memory), "novel")
	const size = minAutomaticBytes / 6
	must(add(ctx, log, Named, noise(0, size)))
	for i, reason := range []Reason{Deletion, Deletion, Export, Import, Deletion, Deletion, Deletion} {
		must(add(ctx, log, reason, noise(uint64(i+1), size)))
	}
	set := must(log.Load(ctx))
	var ids []int
	for _, v := range set.List() {
		ids = append(ids, v.ID)
	}
	// The export went first, and then the oldest beyond their writer's share.
	if _, bytes := set.measure(false); bytes > minAutomaticBytes || !slices.Equal(ids, []int{1, 2, 3, 6, 7, 8}) {
		t.Errorf("versions %v remain, and the automatic ones take %d bytes", ids, bytes)
	}
}

func TestABookThatIsWipedAndRestoredIsStoredOnce(t *testing.T) {
	ctx, log := t.Context(), Of(new(store.Memory), "novel")
	book := revise(rand.New(rand.NewPCG(1, 0)), nil, 1000)
	first := must(add(ctx, log, Deletion, book))
	must(add(ctx, log, Restore, delta.Delta{{Insert: "x"}}))
	if again := must(add(ctx, log, Named, book)); again.Bytes() > first.Bytes()/10 {
		t.Errorf("%d bytes, after %d", again.Bytes(), first.Bytes())
	}
}

func TestAComparisonAccountsForBothReadingsAndEachChangeCanBeRestored(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		version := revise(random, nil, random.IntN(40))
		present := revise(random, version, random.IntN(6))
		letters := []rune(version.Text())
		var rebuilt strings.Builder
		done := 0
		sides := func(change Change) (before, after string) {
			for _, part := range change.Parts {
				if part.Kind != Added {
					before += part.Text
				}
				if part.Kind != Removed {
					after += part.Text
				}
			}
			return before, after
		}
		changes := Compare(version, present, Orders{})
		for _, change := range changes {
			before, after := sides(change)
			if before != string(letters[change.From:change.To]) {
				t.Fatalf("seed %d: %+v is not that part of %q", seed, change, version.Text())
			}
			rebuilt.WriteString(string(letters[done:change.From]))
			restored := delta.Compose(present, must(ChangeBack(version, present, Orders{}, nil, Choice{Changes: []string{change.ID}})).Patch).Text()
			want, at := "", 0
			for _, other := range changes {
				if _, stays := sides(other); other.ID != change.ID {
					if other.From == other.To && stays[0] != '\n' && change.From == 0 && change.To == other.From {
						stays = "\n" + stays // the present's first line now follows the version's
					}
					want, at = want+string(letters[at:other.From])+stays, other.To
				}
			}
			// Nothing has been moved. So each change is undone alone.
			if want += string(letters[at:]); change.Group != "" || restored != want {
				t.Fatalf("seed %d: restoring %+v gives %q, not %q", seed, change, restored, want)
			}
			rebuilt.WriteString(after)
			done = change.To
		}
		if got := rebuilt.String() + string(letters[done:]); got != present.Text() {
			t.Fatalf("seed %d: the changes lead to %q, not %q", seed, got, present.Text())
		}
		all := must(ChangeBack(version, present, Orders{}, nil, Choice{From: new(0), To: new(version.Len())})).Patch
		if since := newComments(version, present); !Without(delta.Compose(present, all), since).Equal(version) {
			t.Fatalf("seed %d: restoring the whole as a passage does not give the version", seed)
		}
	}
}

func TestFormatOfARecord(t *testing.T) {
	ctx, disk := t.Context(), new(store.Memory)
	log, reading := Of(disk, "novel"), revise(rand.New(rand.NewPCG(1, 0)), nil, 40)
	must(add(ctx, log, Deletion, reading))
	for _, sample := range golden.All(t, "record", must(disk.Last(ctx, log.log)).Data) {
		set, _, err := decodeLog([]store.Record{{Data: sample}})
		if err != nil || !must(set.Read(1)).Equal(reading) || !set.List()[0].Expires.Equal(noon.Add(time.Hour)) {
			t.Errorf("the sample no longer reads as it did: %v", err)
		}
	}
}

func FuzzDecodePatch(f *testing.F) {
	f.Add(encodePatch(revise(rand.New(rand.NewPCG(1, 0)), nil, 20)))
	f.Fuzz(func(_ *testing.T, b []byte) { _, _ = decodePatch(b) })
}

// Release 1.0 stored a version from before a deletion with the marks that hide text.
func TestNamingAnOldVersionTakesOffItsHidingMarksAndSparesLaterOnes(t *testing.T) {
	ctx, log := t.Context(), Of(new(store.Memory), "novel")
	plain := noise(1, 2000)
	hidden := delta.Compose(plain, delta.Delta{{Retain: 10, Attributes: delta.Attributes{{Type: "dropped", Name: "v:1", Value: "true"}}}})
	later := delta.Compose(hidden, delta.Delta{{Insert: "More. "}})
	first, second := must(add(ctx, log, Deletion, hidden)), must(add(ctx, log, Import, later))
	if err := log.Update(ctx, func(s *Set) error { _, err := s.SetName(first.ID, "Kept"); return err }); err != nil {
		t.Fatal(err)
	}
	if set := must(log.Load(ctx)); !must(set.Read(first.ID)).Equal(plain) || !must(set.Read(second.ID)).Equal(later) {
		t.Error("a version reads differently")
	}
}
