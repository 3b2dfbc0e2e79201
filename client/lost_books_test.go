package client_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

// In these stories a name has had several books, and the backup has none of them.

// lostBooks has the laptops of three books by their initials: Ann has the first, Ben and Cyd the second, and Eve the third.
type lostBooks struct {
	*novelSite
	monday  []byte
	laptops map[rune]*novelLaptop
}

var lostTitles = map[rune]string{'a': "Two pears.", 'b': "The next book.", 'c': "The next book.", 'e': "A third one."}

func writeThreeBooks(s *novelSite) lostBooks {
	b := lostBooks{s, s.backUp(), map[rune]*novelLaptop{}}
	s.importText(sevenParagraphs)
	b.laptops['a'] = s.join("ann")
	b.laptops['a'].goOffline()
	s.replaceNovel("\nThe next book.")
	b.laptops['b'] = s.join("ben")
	b.laptops['b'].goOffline()
	cyd := s.join("cyd")
	cyd.typeAfter("book.", "\nSaved by Cyd.")
	cyd.sync()
	cyd.goOffline()
	cyd.typeAfter("Cyd.", "\nUnsent.")
	s.replaceNovel("\nA third one.")
	b.laptops['c'], b.laptops['e'] = cyd, s.join("eve")
	b.laptops['e'].goOffline()
	return b
}

// restoreTooEarly restores a backup without the novel, and ends the recovery before any of its laptops is back.
func (s *novelSite) restoreTooEarly(backup []byte) {
	s.restore(backup)
	s.Do(200, s.Admin, "DELETE", "recovery", "")
	s.Stop() // so that the owner has heard
	s.Start(server.Config{Store: s.store, Partitions: 1})
}

func (b lostBooks) comeBack(order string) {
	b.t.Helper()
	first := lostTitles[rune(order[0])]
	for _, initial := range order {
		b.laptops[initial].sync()
	}
	b.expectWords(first, 1)
	for _, initial := range order {
		if title := lostTitles[initial]; title != first {
			b.laptops[initial].expectOnlyInACopy(title)
		} else if initial == 'c' {
			b.expectWords("Saved by Cyd.", 1)
			b.expectWords("Unsent.", 1)
		}
	}
}

func TestTheFirstLostBookToReturnKeepsItsName(t *testing.T) {
	late := func(b lostBooks) { b.restoreTooEarly(b.monday) }
	for name, c := range map[string]struct {
		wasDeleted bool
		lose       func(lostBooks)
	}{
		"an unused name": {lose: late},
		"a deleted name": {wasDeleted: true, lose: late},
		"an empty book that was cut": {lose: func(b lostBooks) {
			late(b)
			b.cut(b.join("dan"))
		}},
		"a new cluster": {lose: func(b lostBooks) {
			b.Stop()
			b.Start(server.Config{Store: new(store.Memory), Partitions: 1})
		}},
	} {
		for order := range strings.FieldsSeq("abce aecb bace beca cabe cbea eabc ecba") {
			t.Run(name+", "+order, func(t *testing.T) {
				t.Parallel()
				s := startNovelSite(t)
				if c.wasDeleted {
					s.importText("An earlier book.")
					s.Do(204, s.Admin, "DELETE", "manuscripts/novel", "")
				}
				b := writeThreeBooks(s)
				c.lose(b)
				b.comeBack(order)
			})
		}
	}
}

func TestLostBooksThatReturnAtOnceAreNotMixed(t *testing.T) {
	t.Parallel()
	b := writeThreeBooks(startNovelSite(t))
	b.restoreTooEarly(b.monday)
	for _, l := range b.laptops {
		l.laptop.SetOffline(false)
	}
	for _, l := range b.laptops {
		l.sync()
	}
	if got := b.read().Text(); !slices.Contains([]string{sevenParagraphs, "\nThe next book.\nSaved by Cyd.\nUnsent.", "\nA third one."}, got) {
		t.Errorf("the novel reads %q", got)
	}
}

// loseTwoBooks restores a backup that has neither Ann's book nor the next of its name, which Ben and Cyd have. Its recovery has ended.
func loseTwoBooks(t *testing.T) (s *novelSite, ann, ben, cyd *novelLaptop) {
	s = startNovelSite(t)
	monday := s.backUp()
	s.importText(sevenParagraphs)
	ann = s.join("ann")
	ann.goOffline()
	s.replaceNovel("\nThe next book.")
	ben, cyd = s.join("ben"), s.join("cyd")
	ben.goOffline()
	cyd.goOffline()
	s.restore(monday)
	s.join("dan").goOffline()
	s.endRecovery()
	return s, ann, ben, cyd
}

func TestEachLaptopOfALostSecondBookBringsItsWordsBack(t *testing.T) {
	s, _, ben, cyd := loseTwoBooks(t)
	cyd.typeAfter("book.", "\nBy Cyd.")
	ben.sync()
	cyd.sync()
	s.expectText("\nThe next book.\nBy Cyd.")
}

func TestTheServiceMergesTheStatesOfALostSecondBook(t *testing.T) {
	t.Parallel()
	b := writeThreeBooks(startNovelSite(t))
	b.restoreTooEarly(b.monday)
	ben, cyd := b.laptops['b'], b.laptops['c']
	ben.sync()
	ben.remove("next ")
	ben.sync()
	cyd.sync()
	b.expectText("\nThe book.\nSaved by Cyd.\nUnsent.")
}

func TestALostSecondBookIsNotAddedToTheLostFirst(t *testing.T) {
	s, ann, ben, _ := loseTwoBooks(t)
	ann.sync()
	ben.sync()
	s.expectText(sevenParagraphs)
	ben.expectOnlyInACopy("The next book.")
}

func TestALostFirstBookIsNotAddedToTheLostSecond(t *testing.T) {
	_, ann, ben, _ := loseTwoBooks(t)
	ben.sync()
	ann.sync()
	ann.expectOnlyInACopy("Two pears.")
}

func TestALostBookKeepsItsNameThroughTheNextRestore(t *testing.T) {
	for name, hasTheBook := range map[string]bool{"of a later backup": true, "of the same backup": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := writeThreeBooks(startNovelSite(t))
			backup := b.monday
			b.restoreTooEarly(backup)
			b.comeBack("b")
			if b.laptops['b'].goOffline(); hasTheBook {
				backup = b.backUp()
			}
			b.restore(backup)
			b.comeBack("baec")
		})
	}
}

func TestALostBookDoesNotDisturbALaptopThatOpenedItsEmptyName(t *testing.T) {
	t.Parallel()
	s, _, ben, _ := loseTwoBooks(t)
	online, away := s.join("fay"), s.join("gus")
	away.goOffline()
	check(t, away.Insert(0, "\nBy Gus."))
	ben.sync()
	check(t, online.Insert(0, "\nBy Fay."))
	for _, l := range []*novelLaptop{online, away} {
		if l.sync(); len(l.told(client.FellBack))+len(l.told(client.Alarm)) > 0 {
			t.Errorf("a laptop was told %q and %q", l.told(client.FellBack), l.told(client.Alarm))
		}
	}
	for _, words := range []string{"The next book.", "By Fay.", "By Gus."} {
		s.expectWords(words, 1)
	}
}

func TestAFormerReaderDoesNotAddALostBookToTheNext(t *testing.T) {
	t.Parallel()
	s := startNovelSite(t)
	monday := s.backUp()
	s.importText(sevenParagraphs)
	ann := s.open(t.TempDir(), client.Options{Token: s.token("ann", auth.Read), ReadOnly: func(string) bool { return true }})
	ann.sync()
	check(t, ann.laptop.Close())
	s.replaceNovel("\nThe next book.")
	ben := s.join("ben")
	ben.goOffline()

	s.restoreTooEarly(monday)
	ben.sync()
	ann = s.open(ann.dir, client.Options{Token: s.token("ann", auth.Write)})
	ann.sync()
	ann.expectOnlyInACopy("Two pears.")
}

// remarkAndGo has a new laptop write in the comments, and go offline. When it comes back, it reads them.
func (s *novelSite) remarkAndGo(who, words string) (comeBack func() string) {
	l := s.join(who)
	comments := novelLaptop{Manuscript: apitest.Must(l.laptop.Manuscript("novel/comments")), laptop: l.laptop, site: s}
	comments.sync()
	check(s.t, comments.Insert(0, words))
	comments.sync()
	l.goOffline()
	return func() string {
		l.sync()
		comments.sync()
		return comments.Text()
	}
}

func TestTheCommentsOfALostFirstBookAreNotAddedToThoseOfTheSecond(t *testing.T) {
	for _, second := range []string{"", "\nOn the second."} {
		t.Run(second, func(t *testing.T) {
			t.Parallel()
			s := startNovelSite(t)
			monday := s.backUp()
			s.importText(sevenParagraphs)
			ann := s.remarkAndGo("ann", "\nOn the first.")
			s.replaceNovel("\nThe next book.")
			ben := s.remarkAndGo("ben", second)

			s.restoreTooEarly(monday)
			if before, after := ben(), ann(); before != second || after != second {
				t.Errorf("the comments read %q, and then %q", before, after)
			}
		})
	}
}

func TestAForgedDeletionKeepsNoLostBookOut(t *testing.T) {
	for name, restore := range map[string]func(*novelSite, []byte){"in the recovery": (*novelSite).restore, "after it": (*novelSite).restoreTooEarly} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := writeThreeBooks(startNovelSite(t))
			state, attestation := b.look()
			restore(b.novelSite, b.monday)
			state.Ledger.Erasures++
			b.offer(state, attestation)
			b.comeBack("bc")
		})
	}
}
