package protocol

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

func (s *scene) typeAt(a *actor, at int, typed string) {
	_, err := a.Insert(at, typed)
	s.ok(err)
	s.sync(a)
}

func (s *scene) cuts(n int, present ...*actor) {
	for range n {
		s.ok(s.service.Cut())
		for _, a := range present {
			s.sync(a)
		}
	}
}

func (s *scene) backup() Archive {
	a, err := s.service.Archive()
	s.ok(err)
	a, _ = a.Restored(s.service.Ledger())
	return a
}

func (s *scene) stored() State {
	a, err := s.service.Archive()
	s.ok(err)
	state, err := a.At(a.Last())
	s.ok(err)
	return state
}

// Ann has not read Bob's word, but can guess its stamps, and all of his pin's name but its key.
func TestFalseAliasesKeepNoEditOut(t *testing.T) {
	const word = "secret "
	for _, lie := range []string{"deleted", "any letter"} {
		for _, saved := range []bool{true, false} {
			s := newRestore(t, true)
			s.sync(s.bob)
			backup := s.backup()
			s.cuts(2, s.ann, s.bob)
			edits, err := s.bob.Insert(0, word)
			if s.ok(err); saved {
				s.sync(s.bob)
			}
			s.bob.Tidy()
			s.goBack(backup, 3)
			s.sync(s.ann)
			junk, err := s.ann.Insert(s.ann.Doc().Len(), " abcdefghijklmnopqrstuvwxyz")
			s.ok(err)
			var list aliasList
			stamp, pin := edits[0].Stamp, s.bob.Ledger().spaces(nil)[edits[0].Stamp.Cut]
			pin.key++
			list.add(alias{space: pin, first: 1, n: 1000})
			for i := range uint32(len(word)) {
				for letter := range uint32(len(junk[0].Text)) {
					a := alias{space: ticksOf(stamp), first: stamp.Tick + i, n: 1}
					if lie == "any letter" {
						a.to = text.Name{Stamp: junk[0].Stamp}.Plus(letter)
					}
					list.add(a)
				}
			}
			s.sync(s.ann)
			claim := Stretch{Of: stamp.Replica, After: s.service.Ledger().reach()[stamp.Replica], Last: 1 << 40}
			s.ann.queue(item{kind: Salvage, lost: []Stretch{claim}, aliases: list.encode(1 << 20)[0]})
			s.sync(s.ann)
			s.sync(s.bob)
			if s.sync(s.ann); !strings.HasPrefix(s.ann.Doc().Text(), word+"later first ") {
				t.Errorf("%s, saved %v: the text is %.40q", lie, saved, s.ann.Doc().Text())
			}
		}
	}
}

func TestAliasesGoAfterAMonthOnceEveryLaptopIsBack(t *testing.T) {
	s := newRestore(t, true)
	s.sync(s.bob)
	cutOn := func(day uint64, present ...*actor) int {
		s.ok(s.service.cutAt(day * 24 * 3600))
		for _, a := range present {
			s.sync(a)
		}
		return len(s.stored().aliases.pages)
	}
	s.bob.link.Close()
	if cutOn(1, s.ann) == 0 || cutOn(50, s.ann) == 0 {
		t.Fatal("they have gone while Bob is away")
	}
	s.bob.link = s.service.Connect(true)
	s.bob.Reset()
	s.sync(s.bob)
	if n := cutOn(51, s.ann, s.bob); n > 0 || len(s.bob.state.aliases.pages) > 0 {
		t.Errorf("%d pages are left", n)
	}
}

// Each alias covers a text that is then cut into thousands of pieces.
func TestHostileAliasesAreBounded(t *testing.T) {
	s := newScene(t)
	s.typeAt(s.ann, 0, strings.Repeat("ab", 4000))
	s.cuts(1, s.ann)
	var list aliasList
	for i := range uint64(8000) {
		list.add(alias{space: space{numbers, 1, i % 2, 1}, first: 1, n: 8000, to: text.Name{Number: 1}})
	}
	s.ann.queue(item{kind: Salvage, aliases: list.encode(1 << 20)[0]})
	for i := range 4000 {
		_, err := s.ann.Delete(i, 1)
		s.ok(err)
	}
	s.sync(s.ann)
	s.cuts(3, s.ann)
	if size := len(s.stored().aliases.encode()); size > maxAliasBytes {
		t.Errorf("they take %d bytes", size)
	}
	s.service.Retire(s.bob.ID())
	if s.ok(s.sync(s.bob)); !s.bob.Status().Settled {
		t.Errorf("bob has %+v", s.bob.Status())
	}
}

func allocated(f func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestManySmallPagesCostLittle(t *testing.T) {
	s := newScene(t)
	for range 10_000 {
		s.ann.queue(item{kind: Salvage, aliases: []byte{0}})
	}
	if bytes := allocated(func() { s.sync(s.ann); s.cuts(3, s.ann) }); bytes > 500<<20 {
		t.Errorf("it took %d bytes", bytes)
	}
}

// The backup has the aliases too, so a salvage finds them on both sides.
func TestHostileAliasesOnBothSidesCostLittle(t *testing.T) {
	var list aliasList
	for range 50 {
		same := space{numbers, 1, 1, 1}
		list = append(list, alias{space: same, first: 1, n: 2000, to: text.Name{Number: 1}}, alias{space: same, first: 1, n: 2000, dropped: true})
	}
	for i := range uint32(100_000) {
		list = append(list, alias{space: space{numbers, 1, 2, 1}, first: 1 + 2*i, n: 1})
	}
	s := newScene(t)
	s.typeAt(s.ann, 0, strings.Repeat("ab", 1000))
	s.cuts(1, s.ann)
	s.ann.queue(item{kind: Salvage, aliases: list.encode(1 << 20)[0]})
	s.sync(s.ann)
	s.sync(s.bob)
	backup := s.backup()
	s.typeAt(s.bob, 0, "hello")
	want := s.bob.Doc().Text()
	s.goBack(backup, 3)
	if bytes := allocated(func() { s.sync(s.bob) }); bytes > 1<<30 || s.bob.Doc().Text() != want {
		t.Errorf("it took %d bytes, and the text is %.40q", bytes, s.bob.Doc().Text())
	}
}

// Neither has the log in which the link was changed, nor the text as it was in the backup.
func TestAChangedFormatSurvivesCutsOfTheRestoredText(t *testing.T) {
	s := newScene(t)
	link := func(to string) {
		_, err := s.bob.Mark(0, 3, delta.Attribute{Type: "link", Value: to})
		s.ok(err)
		s.sync(s.bob)
	}
	s.sync(s.bob)
	link(`"old"`)
	backup := s.backup()
	link(`"new"`)
	s.cuts(3, s.ann, s.bob)
	s.bob.Tidy()
	want := s.bob.Doc().Delta()
	s.goBack(backup, 3)
	s.cuts(3)
	if s.sync(s.bob); !s.bob.Doc().Delta().Equal(want) {
		t.Errorf("the text starts with %v", s.bob.Doc().Range(0, 3))
	}
}

// Bob's salvage takes several entries. Ann has read the same, and comes when he has sent only some.
func TestASalvageThatStopsHalfWayIsFinishedByAnother(t *testing.T) {
	s, r := newScene(t), rand.New(rand.NewPCG(1, 1))
	s.sync(s.bob)
	backup := s.backup()
	var long strings.Builder
	for long.Len() < 2*remakeEditBytes {
		fmt.Fprintf(&long, "%x ", r.Uint64())
	}
	s.typeAt(s.bob, 0, long.String())
	for range 4 {
		s.sync(s.bob)
		s.sync(s.ann)
	}
	want := s.bob.Doc().Text()
	s.goBack(backup, 2)
	for s.bob.salvages == 0 {
		s.bob.save()
		s.bob.link.Send(s.bob.Poll()...)
		s.bob.deliver()
	}
	s.bob.save()
	s.bob.link.Send(s.bob.Poll()...)
	if n := s.stored().Doc.Len(); n < remakeEditBytes/2 || n >= len(want)-1000 {
		t.Fatalf("%d characters of %d have been sent", n, len(want))
	}
	for _, a := range []*actor{s.ann, s.bob} {
		s.sync(a)
		if s.sync(a); s.stored().Doc.Text() != want {
			t.Errorf("the text has %d characters, not %d", s.stored().Doc.Len(), len([]rune(want)))
		}
	}
}

// Each term is a time that a server took the manuscript up. Ledgers forget all but a few.
func TestALaptopKnowsABackupFromManyTermsAgo(t *testing.T) {
	s := newScene(t)
	s.sync(s.bob)
	s.typeAt(s.ann, 0, "regretted ")
	s.cuts(2, s.ann, s.bob)
	backup := s.backup()
	_, err := s.bob.Delete(0, len("regretted "))
	s.ok(err)
	for term := range uint64(3 * keptPositions) {
		a, err := s.service.Archive()
		s.ok(err)
		s.goBack(a, 10+term)
		s.typeAt(s.bob, 0, "more ")
		s.sync(s.ann)
		s.cuts(1, s.bob)
		s.bob.Tidy()
		s.bob.save()
		s.bob = s.open(100+term, s.bob.disk)
	}
	want := s.bob.Doc().Text()
	s.goBack(backup, 2)
	for _, a := range []*actor{s.bob, s.ann} {
		if s.sync(a); s.stored().Doc.Text() != want {
			t.Errorf("the text is %q, not %q", s.stored().Doc.Text(), want)
		}
	}
}

func FuzzAliases(f *testing.F) {
	f.Add(sampleAliases.encode(100)[0])
	s := newRestore(f, true)
	s.sync(s.bob)
	f.Add(s.stored().aliases.pages[0].data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if list := decodeAliases(data); !slices.Equal(decodeAliases(slices.Concat(list.encode(1<<30)...)), list) {
			t.Errorf("%v does not read back", list)
		}
		s := newRestore(t, true)
		s.ann.queue(item{kind: Salvage, aliases: data})
		s.sync(s.ann)
		s.cuts(2, s.ann)
		if s.ok(s.sync(s.bob)); !s.bob.Status().Settled {
			t.Errorf("bob has %+v", s.bob.Status())
		}
	})
}
