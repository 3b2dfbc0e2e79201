package versions

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/store"
)

func TestAServerWhoseClockIsAheadErasesNoVersionByAddingOne(t *testing.T) {
	ctx, log := t.Context(), Of(new(store.Memory), "novel")
	chapter := must(add(ctx, log, Deletion, delta.Delta{{Insert: "The only copy of a chapter."}}))
	nextYear := noon.AddDate(1, 0, 0)
	err := log.Update(ctx, func(s *Set) error {
		_, err := s.Add(Version{Reason: Export, Time: nextYear, Expires: nextYear.Add(time.Hour)}, delta.Delta{{Insert: "The rest."}})
		return err
	})
	if _, kept := must(log.Load(ctx)).Get(chapter.ID); !kept || err != nil {
		t.Errorf("the chapter's version is gone (%v)", err)
	}
}

func TestAnExpiredVersionDoesNotStandInForANewOne(t *testing.T) {
	var s Set
	reading, later := delta.Delta{{Insert: "A chapter."}}, noon.Add(2*time.Minute)
	must(s.Add(Version{Reason: Import, Time: noon, Expires: noon.Add(time.Minute)}, reading))
	if v := must(s.Add(Version{Reason: Import, Time: later, Expires: later.Add(time.Minute)}, reading)); v.Expired(later) {
		t.Errorf("it gave %+v", v)
	}
}

// The manuscript is deleted just after its first base has passed the check.
func TestAFirstBaseDoesNotOutliveADeletion(t *testing.T) {
	ctx, log := t.Context(), Of(new(store.Memory), "novel")
	errDeleted, deleted := errors.New("deleted"), false
	checked := log.WithCheck(func(ctx context.Context) error {
		if deleted {
			return errDeleted
		}
		deleted = true
		return log.Clear(ctx)
	})
	base := manuscriptlog.Base{Ledger: manuscriptlog.NewLedger(), Text: func() (delta.Delta, error) { return delta.Delta{{Insert: "Confidential."}}, nil }}
	err := checked.KeepBases(ctx, []manuscriptlog.Base{base}, noon, time.Hour)
	if left := must(log.Bases(ctx, noon)); len(left) > 0 || !errors.Is(err, errDeleted) {
		t.Errorf("keeping it gave %v, and %d bases are left", err, len(left))
	}
}

// A book is imported every hour, and no import pushes out the version of a chapter that was deleted a month ago.
func TestVersionsLastTheirTimeThoughManyOthersFollow(t *testing.T) {
	var s Set
	const hours = 30 * 24
	for hour := range hours {
		reason := []Reason{Deletion, Export, Import}[min(hour, 2)]
		must(s.Add(madeAt(reason, time.Duration(hour)*time.Hour), delta.Delta{{Insert: fmt.Sprint("Draft ", hour)}}))
	}
	if kept := len(s.List()); kept != hours {
		t.Errorf("%d of %d versions are left", kept, hours)
	}
}

// roomful is how many versions from madeAt there is room for.
const roomful = 1000

var padding = make([]byte, minAutomaticBytes/roomful-40)

func madeAt(reason Reason, after time.Duration) Version {
	return Version{Reason: reason, Time: noon.Add(after), Expires: noon.Add(after + DefaultLifetime), order: padding}
}

// Mallory deletes the book, and then pastes and deletes other text until the versions are over their limit.
func TestABurstOfVersionsPushesOutOnlyItsOwn(t *testing.T) {
	var s Set
	must(s.Add(madeAt(Import, 0), delta.Delta{{Insert: "An outline."}}))
	book := must(s.Add(madeAt(Deletion, 24*time.Hour), delta.Delta{{Insert: "The whole book."}}))
	for i := range roomful + 10 {
		must(s.Add(madeAt(Deletion, 24*time.Hour+time.Duration(i)*time.Second), delta.Delta{{Insert: fmt.Sprint("Noise ", i)}}))
	}
	export := must(s.Add(madeAt(Export, 25*time.Hour), delta.Delta{{Insert: "What is left."}}))
	for _, v := range []Version{book, export} {
		if _, err := s.Read(v.ID); err != nil {
			t.Errorf("the version of the %s: %v", v.Reason, err)
		}
	}
	if count, _ := s.measure(false); count < roomful || count > roomful+1 {
		t.Errorf("there are %d versions", count)
	}
}

func TestAVersionThatStandsInForANewOneLastsAsLong(t *testing.T) {
	ctx, log, reading := t.Context(), Of(new(store.Memory), "novel"), delta.Delta{{Insert: "A chapter."}}
	later := madeAt(Export, 23*time.Hour)
	for _, v := range []Version{madeAt(Export, 0), later} {
		must(0, log.Update(ctx, func(s *Set) error {
			_, err := s.Add(v, reading)
			return err
		}))
	}
	must(0, log.Sweep(ctx, later.Expires.Add(-time.Second)))
	if kept := must(log.Load(ctx)).List(); len(kept) != 1 {
		t.Errorf("just before the second export's time is up, the versions are %+v", kept)
	}
}

// All the versions that one search makes have the same time, Ann's two drafts as well as Mallory's noise.
func TestABurstSparesAnEarlierOne(t *testing.T) {
	var s Set
	must(s.Add(madeAt(Deletion, 0), delta.Delta{{Insert: "One draft."}}))
	second := must(s.Add(madeAt(Deletion, 0), delta.Delta{{Insert: "Another."}}))
	for i := range roomful {
		must(s.Add(madeAt(Deletion, time.Hour+time.Duration(i/maxMoments)*time.Second), delta.Delta{{Insert: fmt.Sprint("Noise ", i)}}))
	}
	if _, kept := s.Get(second.ID); !kept {
		t.Error("her second draft is gone")
	}
}

// One cut keeps two drafts. Mallory's stream is slower than that, and may have filled the versions beforehand. Each of
// her laptops has another name.
func TestAStreamOfVersionsSparesEarlierOnes(t *testing.T) {
	if testing.Short() {
		t.Skip("it adds 3,000 versions")
	}
	for _, c := range []struct {
		deleter     string
		noiseBefore int
	}{{"mallory/desk", 0}, {"ann/desk", roomful}} {
		ctx, log, minutes := t.Context(), Of(new(store.Memory), "novel"), 0
		var drafts []int
		keep := func(s *Set, author, words string) int {
			v := madeAt(Deletion, time.Duration(minutes)*time.Minute)
			v.Author = author
			return must(s.Add(v, delta.Delta{{Insert: words}})).ID
		}
		stream := func(s *Set, n int) {
			for range n {
				minutes++
				keep(s, fmt.Sprint("mallory/", minutes), fmt.Sprint("Noise ", minutes))
			}
		}
		must(0, log.Update(ctx, func(s *Set) error {
			stream(s, c.noiseBefore)
			drafts = []int{keep(s, c.deleter, "One draft."), keep(s, c.deleter, "Another.")}
			stream(s, roomful)
			return nil
		}))
		for _, id := range drafts {
			if _, err := must(log.Load(ctx)).Read(id); err != nil {
				t.Errorf("a draft that %s deleted after %d others: %v", c.deleter, c.noiseBefore, err)
			}
		}
	}
}

func TestSmallVersionsLastTheirTimeThoughTheyAreOverAThousand(t *testing.T) {
	const imports = maxChain + 100
	set := new(Set)
	for i := range imports {
		v := madeAt(Import, time.Duration(i)*time.Minute)
		v.order = nil
		must(set.Add(v, delta.Delta{{Insert: fmt.Sprint(pageNumbered(0), i)}}))
	}
	if kept, chain := len(set.List()), chainOf(set.versions[len(set.versions)-1], set.versions); kept != imports || chain > maxChain {
		t.Errorf("%d of %d are kept, and the last takes %d patches to read", kept, imports, chain)
	}
}
