package client_test

import (
	"context"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

// In these stories a log has gone on for days, through many owners and laptops. Its ledger must still show where two logs parted.

// A rewindable is a store that can go back in time, as if its disks were old.
type rewindable struct {
	store.Memory
	mu     sync.Mutex
	writes []func(store.Store)
}

func (r *rewindable) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	end, err := r.Memory.Append(ctx, log, after, data)
	if data := slices.Clone(data); err == nil {
		r.writes = append(r.writes, func(s store.Store) { s.Append(context.Background(), log, after, data) })
	}
	return end, err
}

func (r *rewindable) Trim(ctx context.Context, log store.Log, keep uint64, end store.Pos) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	err := r.Memory.Trim(ctx, log, keep, end)
	if err == nil {
		r.writes = append(r.writes, func(s store.Store) { s.Trim(context.Background(), log, keep, end) })
	}
	return err
}

// copy returns a store that holds what this one does now.
func (r *rewindable) copy() store.Store {
	r.mu.Lock()
	defer r.mu.Unlock()
	old := new(store.Memory)
	for _, write := range r.writes {
		write(old)
	}
	return old
}

// restartOn starts the server again on a store. Its short EraseWithin also shortens the waits that follow a start.
func (s *novelSite) restartOn(st store.Store) {
	s.Stop()
	s.store = st
	s.Start(server.Config{Store: st, Partitions: 1, EraseWithin: 400 * time.Millisecond, KeepVersions: s.keepVersions})
}

// rewindableNovel starts a site whose novel Ann has written.
func rewindableNovel(t *testing.T) (*novelSite, *novelLaptop, *rewindable) {
	t.Parallel()
	s, disks := &novelSite{Site: apitest.New(t, 1), t: t}, new(rewindable)
	s.Stop = func() {}
	s.restartOn(disks)
	ann := s.join("ann")
	check(t, ann.Insert(0, sevenParagraphs))
	ann.sync()
	return s, ann, disks
}

// passDays has many owners take the novel up, one after another. The laptop keeps up.
func (s *novelSite) passDays(l *novelLaptop) {
	for range 18 {
		l.goOffline()
		s.restartOn(s.store)
		l.sync()
	}
	s.cut(l)
	s.cut(l)
}

func TestALateLaptopFindsTheBaseOfAMuchOlderBackup(t *testing.T) {
	s, ann, _ := rewindableNovel(t)
	monday := s.backUp()
	s.cut(ann)
	s.backUp()
	s.passDays(ann)
	s.backUp()
	s.cut(ann)
	ann.typeAfter("Two", " ripe")
	ann.remove("\nFour figs.")
	ann.sync()
	ann.goOffline()

	s.restore(monday)
	s.endRecovery()
	cyd := s.join("cyd")
	cyd.remove("\nSeven nuts.")
	cyd.sync()
	ann.sync()
	s.expectText(paragraphsWith("Two", "Two ripe", "\nFour figs.", "", "\nSeven nuts.", ""))
}

// crowd has so many laptops join and leave that a ledger may have forgotten any earlier one.
func (s *novelSite) crowd() {
	text := s.read().Text()
	for range 130 {
		s.importText(text)
	}
}

// age has a laptop's co-editors come, write and go for so long that the ledger has forgotten the first of them.
func (s *novelSite) age(l *novelLaptop) {
	text := s.read().Text()
	for i := range 132 {
		s.importText(text + strings.Repeat("!", 1-i%2))
		if i%66 == 65 {
			s.cut(l)
		}
	}
}

// forgetSome has the ledger forget two more editors, and days pass.
func (s *novelSite) forgetSome(l *novelLaptop) {
	text := s.read().Text()
	s.importText(text + "!")
	s.importText(text)
	s.cut(l)
	s.backUp()
	s.passDays(l)
	s.backUp()
	s.cut(l)
}

func TestAnOldBookComesBackExactlyAfterOldDisks(t *testing.T) {
	s, ann, disks := rewindableNovel(t)
	s.age(ann)
	monday := disks.copy()
	s.forgetSome(ann)
	ann.typeAfter("Two", " ripe")
	ann.remove("\nFour figs.")
	ann.sync()
	ann.goOffline()

	s.Stop()
	s.Start(server.Config{Store: monday, Partitions: 1, EraseWithin: time.Hour}) // so no cut comes before Ann
	ann.sync()
	s.expectText(paragraphsWith("Two", "Two ripe", "\nFour figs.", ""))
	if told := ann.told(client.FellBack); len(told) > 0 {
		t.Errorf("Ann was told %q", told)
	}
}

func TestALateLaptopFindsTheBaseOfAnOlderBackupOfAnOldBook(t *testing.T) {
	s, ann, _ := rewindableNovel(t)
	s.age(ann)
	monday := s.backUp()
	s.forgetSome(ann)
	ann.typeAfter("Two", " ripe")
	ann.remove("\nFour figs.")
	ann.sync()
	ann.goOffline()

	s.restore(monday)
	cyd := s.join("cyd")
	cyd.remove("\nSeven nuts.")
	cyd.sync()
	ann.sync()
	s.expectText(paragraphsWith("Two", "Two ripe", "\nFour figs.", "", "\nSeven nuts.", ""))
}

// The lost log has forgotten the last editors that the backup lists.
func TestALateLaptopFindsTheBaseOfABackupThatACrowdHasFollowed(t *testing.T) {
	s, ann, _ := rewindableNovel(t)
	s.importText(sevenParagraphs + "!")
	s.importText(sevenParagraphs)
	monday := s.backUp()
	s.age(ann)
	s.forgetSome(ann)
	ann.remove("\nFour figs.")
	ann.sync()
	ann.goOffline()

	s.restore(monday)
	s.endRecovery()
	ann.sync()
	s.expectText(paragraphsWith("\nFour figs.", ""))
}

// Nobody has taken up the backup's newest cut, so nothing shows that the lost log had it.
func TestALateLaptopFindsTheBaseOfAnOldBookThatWasCutWhileAllWereAway(t *testing.T) {
	s, ann, _ := rewindableNovel(t)
	s.age(ann)
	ann.typeAfter("Six", " sour")
	ann.sync()
	ann.goOffline()
	s.cut()
	monday := s.backUp()
	ann.sync()
	s.forgetSome(ann)
	ann.remove("\nFour figs.")
	ann.sync()
	ann.goOffline()

	s.restore(monday)
	s.endRecovery()
	ann.sync()
	s.expectText(paragraphsWith("Six", "Six sour", "\nFour figs.", ""))
}

// Ben joined so early that both logs forget him as soon as he has gone. Only Dee, who has typed nothing, still has his word.
func TestAnOldBookKeepsTheWordsOfAnEditorWhomBothLogsHaveForgotten(t *testing.T) {
	s, ann, disks := rewindableNovel(t)
	ben := s.join("ben")
	s.age(ann)
	ann.goOffline()
	dee := s.join("dee")
	ben.sync()
	monday := disks.copy()
	ben.typeAfter("Two", " ripe")
	ben.sync()
	ben.goOffline()
	s.retire(ben)
	s.cut(dee)
	dee.goOffline()

	s.restartOn(monday)
	s.retire(ben)
	s.cut()
	s.proveLoss(dee)
	ann.sync() // writers wait for her
	dee.sync()
	s.expectWords("Two ripe pears.", 1)
}

// proveLoss has a laptop return that has read further than the old disks.
func (s *novelSite) proveLoss(further *novelLaptop) {
	further.laptop.SetOffline(false)
	s.Eventually("the loss is proved", func() bool {
		return apitest.JSON[api.Recovery](s.Do(200, s.Admin, "GET", "recovery", "")).Open
	})
}

// writeOnOldDisksBefore has Cyd write before anybody has noticed that the disks are old. Then a laptop returns that shows it.
func (s *novelSite) writeOnOldDisksBefore(further *novelLaptop) {
	cyd := s.join("cyd")
	cyd.typeAfter("Seven", " salted")
	cyd.sync()
	cyd.goOffline()
	s.proveLoss(further)
	cyd.sync() // writers wait for him
	further.sync()
}

func TestAnAdoptionKeepsWhatWasSavedOnOldDisks(t *testing.T) {
	for name, crowded := range map[string]bool{"of a few laptops": false, "of a crowd": true} {
		t.Run(name, func(t *testing.T) {
			s, ann, disks := rewindableNovel(t)
			monday := disks.copy()
			if crowded {
				s.crowd()
			}
			ann.typeAfter("Two", " ripe")
			s.passDays(ann)
			ann.goOffline()

			s.restartOn(monday)
			s.writeOnOldDisksBefore(ann)
			s.expectWords("Two ripe pears.", 1)
			s.expectWords("Seven salted nuts.", 1)
		})
	}
}

// loseBensWordForDays has Ben join and write after the disks were copied. The log then goes far past the place at which he stands.
func loseBensWordForDays(t *testing.T) (s *novelSite, ben *novelLaptop) {
	s, _, ben = loseBensWordWhileAnnWorks(t)
	return s, ben
}

func loseBensWordWhileAnnWorks(t *testing.T) (s *novelSite, ann, ben *novelLaptop) {
	s, ann, ben = loseBensWord(t)
	s.passDays(ann)
	s.passDays(ann)
	return s, ann, ben
}

func loseBensWord(t *testing.T) (s *novelSite, ann, ben *novelLaptop) {
	s, ann, disks := rewindableNovel(t)
	ann.goOffline()
	monday := disks.copy()
	ben = s.join("ben")
	ben.typeAfter("Two", " ripe")
	ben.sync()
	s.cut(ben)
	ben.goOffline()

	s.restartOn(monday)
	return s, ann, ben
}

func TestALaptopBringsBackWhatOldDisksLostDaysAgo(t *testing.T) {
	s, ben := loseBensWordForDays(t)
	ben.sync()
	s.expectWords("Two ripe pears.", 1)
}

func TestALaptopThatMayHaveBeenForgottenBringsItsWordsBack(t *testing.T) {
	s, ben := loseBensWordForDays(t)
	s.crowd()
	ben.sync()
	s.expectWords("Two ripe pears.", 1)
}

func TestAForgottenLaptopBringsItsWordsBackAfterARestoreToo(t *testing.T) {
	s, ben := loseBensWordForDays(t)
	s.crowd()
	s.cut()
	s.restore(s.backUp())
	ben.sync()
	s.expectWords("Two ripe pears.", 1)
}

// After most restores some laptop has read further than the backup. Its state has grown from the backup's, so it has not brought Ben's place back.
func TestAForgottenLaptopBringsItsWordsBackAfterAnAdoptionToo(t *testing.T) {
	for name, then := range map[string]func(*novelSite, *novelLaptop){
		"at once":             func(*novelSite, *novelLaptop) {},
		"after a restart":     func(s *novelSite, _ *novelLaptop) { s.restartOn(s.store) },
		"days later":          func(s *novelSite, ann *novelLaptop) { s.endRecovery(); s.passDays(ann) },
		"and another restore": func(s *novelSite, _ *novelLaptop) { s.restore(s.backUp()) },
	} {
		t.Run(name, func(t *testing.T) {
			s, ann, ben := loseBensWordWhileAnnWorks(t)
			s.crowd()
			s.cut()
			tuesday := s.backUp()
			ann.typeAfter("Six", " sour")
			s.passDays(ann)
			ann.goOffline()
			s.restore(tuesday)
			ann.sync()
			then(s, ann)
			ben.sync()
			s.expectWords("Two ripe pears.", 1)
			s.expectWords("Six sour dates.", 1)
		})
	}
}

// Ben returns before the adopted state's snapshot is stored, and with it the terms' note of that adoption.
func TestAForgottenLaptopBringsItsWordsBackWhileAnAdoptionIsUnsealed(t *testing.T) {
	s, ann, ben := loseBensWordWhileAnnWorks(t)
	s.crowd()
	s.cut()
	tuesday := s.backUp()
	ann.typeAfter("Six", " sour")
	s.passDays(ann)
	ann.goOffline()
	watched := s.restoreWatched(tuesday)
	watched.refusesFiles.Store(true)
	ann.laptop.SetOffline(false)
	s.Eventually("Ann's state is adopted", func() bool {
		report, err := s.Servers[0].Call(s.Ctx, "novel", link.Stat, 0)
		return err == nil && report.Ledger.Adopted > report.Ledger.Sealed
	})
	ben.laptop.SetOffline(false)
	s.Eventually("Ben falls back", func() bool { return len(ben.told(client.FellBack)) > 0 })
	watched.refusesFiles.Store(false)
	ben.sync()
	s.expectWords("Two ripe pears.", 1)
	s.expectWords("Six sour dates.", 1)
}

// Here the adoption comes while the ledger still remembers all its terms, and the days pass afterwards.
func TestAForgottenLaptopBringsItsWordsBackAfterAnEarlyAdoptionToo(t *testing.T) {
	s, ann, ben := loseBensWord(t)
	for range 8 { // the log passes Ben's place
		ann.typeAfter("Seven", "!")
		ann.sync()
	}
	s.cut(ann)
	tuesday := s.backUp()
	ann.typeAfter("Six", " sour")
	ann.sync()
	s.cut(ann)
	ann.goOffline()
	s.restore(tuesday)
	ann.sync()
	s.endRecovery()
	s.cut(ann)
	s.backUp() // which releases the last one's pin, and the terms with it
	s.passDays(ann)
	s.crowd()
	s.cut(ann)
	ben.sync()
	s.expectWords("Two ripe pears.", 1)
	s.expectWords("Six sour dates.", 1)
}

// Nothing is lost here. Ben was retired and forgotten, and Ann has deleted his word since.
func TestAForgottenLaptopBringsNoDeletedTextBackAfterARestore(t *testing.T) {
	s, ann, _ := rewindableNovel(t)
	ben := s.join("ben")
	ben.typeAfter("Two", " ripe")
	ben.sync()
	ben.goOffline()
	s.retire(ben)
	s.crowd()
	ann.sync()
	ann.remove(" ripe")
	s.passDays(ann)
	ann.goOffline()
	s.restore(s.backUp())
	ben.sync()
	s.expectText(sevenParagraphs)
	if told := ben.told(client.FellBack); len(told) > 0 {
		t.Errorf("Ben is told %q", told)
	}
}

// An adopted state has a higher index than the log that goes on from it.
func TestALateLaptopIsMergedAgainstTheLaterOfTwoBackups(t *testing.T) {
	t.Parallel() // laptops wait a little after each start
	s, ann := writtenNovel(t)
	s.Prepare = func(cfg *server.Config, _ *api.Access) { cfg.KeepVersions = time.Hour }
	monday := s.backUp()
	for range 40 {
		ann.sync() // each is an entry
	}
	ann.goOffline()

	s.restore(monday)
	ann.sync()
	s.endRecovery()
	ann.typeAfter("Two pears.", "\nA libel.")
	ann.sync()
	tuesday := s.backUp()
	ann.typeAfter("Six", " ripe")
	ann.sync()
	ann.goOffline()

	s.restore(tuesday)
	s.endRecovery()
	ben := s.join("ben")
	ben.remove("\nA libel.")
	ben.sync()
	ann.sync()
	s.expectText(paragraphsWith("Six", "Six ripe"))
}

func TestAnAdoptionUndoesNoDeletionThatWasMadeOnOldDisks(t *testing.T) {
	s, ann, disks := rewindableNovel(t)
	monday := disks.copy()
	s.passDays(ann)
	ann.goOffline()

	s.restartOn(monday)
	s.Do(204, s.Admin, "DELETE", "manuscripts/novel", "")
	ann.visit()
	s.Do(404, s.Admin, "GET", "manuscripts/novel", "")
}

// This is TestADeletionThatWasUndoneLeavesLaterWordsInACopy, under a name that was used before, and days ago.
func TestADeletionThatWasUndoneLeavesAnOldBookInACopy(t *testing.T) {
	s, first, _ := rewindableNovel(t)
	first.goOffline()
	s.replaceNovel(sevenParagraphs)
	ann := s.join("ann")
	s.passDays(ann)
	ann.goOffline()
	monday := s.backUp()
	s.replaceNovel("\nThe next book.")
	ben := s.join("ben")
	ben.goOffline()
	s.writeAfterRestore(monday, ann)

	s.restore(monday)
	ben.sync()
	ann.sync()
	s.expectWords("The next book.", 1)
	ann.expectOnlyInACopy("Two ripe pears.")
}

// Nobody has written on the old disks, but they have been cut, so Ann's state cannot be adopted.
func TestOldDisksThatWereOnlyCutAreTheBaseOfAMerge(t *testing.T) {
	s, ann, disks := rewindableNovel(t)
	monday := disks.copy()
	ann.typeAfter("Two", " ripe")
	ann.remove("\nFour figs.")
	for range 20 {
		ann.sync() // each is an entry
	}
	ann.goOffline()

	s.restartOn(monday)
	s.cut()
	ann.sync()
	s.expectText(paragraphsWith("Two", "Two ripe", "\nFour figs.", ""))
}

// Ann's state lacks the cut under which Cyd writes, so it cannot be adopted.
func TestThePlaceWhereTwoLogsPartedIsTheBaseOfAMerge(t *testing.T) {
	s, ann, disks := rewindableNovel(t)
	monday := disks.copy()
	ann.typeAfter("Two", " ripe")
	ann.remove("\nFour figs.")
	ann.sync()
	s.cut(ann)
	s.cut(ann)
	ann.goOffline()

	s.restartOn(monday)
	s.writeOnOldDisksBefore(ann)
	s.expectText(paragraphsWith("Two", "Two ripe", "\nFour figs.", "", "Seven", "Seven salted"))
}

// Nothing is ever lost here, but the ledger forgets all that it can while three laptops are away. Only Ben has edited, so the
// pin of Cyd expires. The server then has too little memory to load a laptop's state.
func TestLaptopsThatWereOnlyAwayDoNotFallBack(t *testing.T) {
	s, ann, _ := rewindableNovel(t)
	s.importText(sevenParagraphs + "\nEight plums.")
	ben := s.join("ben")
	ben.typeAfter("Two", " ripe")
	ben.sync()
	ben.goOffline()
	s.cut(ann)
	s.cut(ann)
	s.restartOn(s.store) // his pin keeps the terms so far
	cyd := s.join("cyd")
	cyd.goOffline()
	dee := s.open(t.TempDir(), client.Options{Token: s.token("dee", auth.Write), ReadOnly: func(string) bool { return true }})
	dee.sync()
	dee.goOffline()
	ben.typeAfter("Six", " sour")
	s.retire(cyd)
	s.crowd()
	ann.sync()
	ann.remove("\nFour figs.")
	s.passDays(ann)

	s.Stop()
	s.Start(server.Config{Store: s.store, Partitions: 1, EraseWithin: 400 * time.Millisecond, CutMemory: 1})
	for name, l := range map[string]*novelLaptop{"Ben": ben, "Cyd": cyd, "Dee": dee} {
		if err := l.trySync(); err != nil || len(l.told(client.FellBack)) > 0 {
			t.Errorf("%s has synced with %v, and is told %q", name, err, l.told(client.FellBack))
		}
	}
	s.expectText(paragraphsWith("Two", "Two ripe", "Six", "Six sour", "\nFour figs.", "") + "\nEight plums.")
}

// A rewoundBen is a laptop whose disk goes back in time together with the store. Dee reads what he writes before that.
type rewoundBen struct {
	*novelLaptop
	ann, dee *novelLaptop
	oldDir   string
	oldStore store.Store
}

func copyBenAndTheStore(t *testing.T) (*novelSite, *rewoundBen) {
	s, ann, disks := rewindableNovel(t)
	ann.goOffline()
	b := &rewoundBen{novelLaptop: s.join("ben"), ann: ann, dee: s.join("dee"), oldDir: t.TempDir()}
	check(t, b.laptop.Close(), os.CopyFS(b.oldDir, os.DirFS(b.dir)))
	b.oldStore = disks.copy()
	return s, b
}

// typeInRuns has Ben start so many times, and type once each time.
func (b *rewoundBen) typeInRuns(runs int, after, more string) {
	for range runs {
		b.novelLaptop = b.site.open(b.dir, client.Options{Token: b.site.token("ben", auth.Write)})
		b.typeAfter(after, more)
		b.sync()
		check(b.site.t, b.laptop.Close())
	}
}

func (b *rewoundBen) rewind() {
	b.dee.sync()
	b.dee.goOffline()
	lostAt := time.Now().Unix()
	b.site.Eventually("a ledger can tell that it is later", func() bool { return time.Now().Unix() > lostAt })
	b.site.Stop()
	b.site.Start(server.Config{Store: b.oldStore, Partitions: 1, EraseWithin: time.Hour}) // so it takes no cut by itself
	b.dir = b.oldDir
}

func (b *rewoundBen) allReturn() {
	b.site.proveLoss(b.dee)
	b.ann.laptop.SetOffline(false) // writers wait for each other
	b.site.open(b.dir, client.Options{Token: b.site.token("ben", auth.Write)}).sync()
	b.ann.sync()
	b.dee.sync()
}

func TestALongerStreamOnOldDisksDoesNotHideTheWordsOfALostOne(t *testing.T) {
	s, ben := copyBenAndTheStore(t)
	ben.typeInRuns(1, "Two", " ripe")
	ben.rewind()
	ben.typeInRuns(manuscriptlog.KeptWriters+1, "Seven", "!")
	ben.allReturn()
	s.expectWords("Two ripe pears.", 1)
	s.expectWords("Seven!!!!!!!!! nuts.", 1)
}

// rewindWithClock has Ben type a word on the old disks, and more often in the lost log. The two histories are played in the other
// order, so the old disks get the earlier dates, as if the clock had gone back with them.
func (b *rewoundBen) rewindWithClock(onOldDisks, inLostLog func()) {
	lost, lostDir := b.site.store, b.dir
	b.rewind()
	b.typeInRuns(1, "Two", " ripe")
	onOldDisks()
	time.Sleep(time.Second) // dates are in whole seconds

	b.site.restartOn(lost)
	b.dir = lostDir
	b.typeInRuns(manuscriptlog.KeptWriters+3, "Seven", "!")
	inLostLog()
	b.rewind()
}

func TestALostLogDoesNotHideTheWordsOfOldDisksWhoseClockWentBack(t *testing.T) {
	s, ben := copyBenAndTheStore(t)
	ben.rewindWithClock(func() { s.cut() }, func() {})
	ben.allReturn()
	s.expectWords("Two ripe pears.", 1)
	s.expectWords("Seven!!!!!!!!!!! nuts.", 1)
}

func TestALostLogDoesNotHideTheWordsOfOldDisksWhoseClockWasPutRight(t *testing.T) {
	s, ben := copyBenAndTheStore(t)
	ben.rewindWithClock(func() {}, func() { time.Sleep(time.Second) })
	s.cut()
	ben.allReturn()
	s.expectWords("Two ripe pears.", 1)
}

// outliveTerms leaves no pin that would keep the terms of the log so far, and lets days pass.
func (b *rewoundBen) outliveTerms() {
	b.site.retire(b.ann)
	b.site.restartOn(b.site.store)
	b.novelLaptop = b.site.open(b.dir, client.Options{Token: b.site.token("ben", auth.Write)})
	b.dee.sync()
	b.site.cut(b.novelLaptop, b.dee)
	b.goOffline()
	b.site.passDays(b.dee)
	check(b.site.t, b.laptop.Close())
}

func TestALostLogOfManyDaysDoesNotHideTheWordsOfOldDisksWhoseClockWentBack(t *testing.T) {
	s, ben := copyBenAndTheStore(t)
	ben.rewindWithClock(func() {}, ben.outliveTerms)
	ben.allReturn()
	s.expectWords("Two ripe pears.", 1)
}

// The ledgers are like those of the last two stories. But here the lost log has had Ben's word, and Dee has deleted it.
func TestALostLogOfManyDaysIsAdoptedThoughItHasForgottenAWriter(t *testing.T) {
	s, ben := copyBenAndTheStore(t)
	ben.typeInRuns(1, "Two", " ripe")
	ben.oldStore = s.store.(*rewindable).copy()
	ben.typeInRuns(manuscriptlog.KeptWriters+1, "Seven", "!")
	ben.dee.sync()
	ben.dee.remove(" ripe")
	ben.outliveTerms()
	ben.dee.goOffline()
	s.restartOn(ben.oldStore)
	s.proveLoss(ben.dee)
	ben.ann.laptop.SetOffline(false)
	ben.dee.sync()
	s.expectText(paragraphsWith("Seven", "Seven!!!!!!!!!"))
}

// Ben has started too often for the lost log to know his stream. But the old disks show that nobody has written on them.
func TestOldDisksThatWereOnlyCutAreTheBaseForALongerStream(t *testing.T) {
	s, ben := copyBenAndTheStore(t)
	ben.typeInRuns(1, "Two", " ripe")
	ben.oldStore = s.store.(*rewindable).copy()
	ben.typeInRuns(manuscriptlog.KeptWriters+1, "Seven", "!")
	ben.dee.sync()
	ben.dee.remove("\nFour figs.")
	ben.dee.sync()
	ben.dee.goOffline()
	s.restartOn(ben.oldStore)
	s.cut()
	s.proveLoss(ben.dee)
	ben.ann.laptop.SetOffline(false)

	ben.dee.sync()
	s.expectText(paragraphsWith("Two", "Two ripe", "\nFour figs.", "", "Seven", "Seven!!!!!!!!!"))
}

func TestOldDisksThatWereOnlyOpenedAndCutAreTheBaseForALongerStream(t *testing.T) {
	s, ben := copyBenAndTheStore(t)
	ben.typeInRuns(1, "Two", " ripe")
	ben.oldStore = s.store.(*rewindable).copy()
	ben.typeInRuns(manuscriptlog.KeptWriters+1, "Seven", "!")
	ben.dee.sync()
	ben.dee.remove("\nFour figs.")
	ben.dee.sync()
	ben.dee.goOffline()
	time.Sleep(time.Second) // dates are in whole seconds
	s.restartOn(ben.oldStore)
	eve := s.join("eve")
	eve.goOffline()
	s.cut()
	s.proveLoss(ben.dee)
	eve.laptop.SetOffline(false)
	ben.ann.laptop.SetOffline(false)

	ben.dee.sync()
	s.expectText(paragraphsWith("Two", "Two ripe", "\nFour figs.", "", "Seven", "Seven!!!!!!!!!"))
}

// The disks go back to an older copy, on which Ben writes, and then to a newer one. So that was cut before he was last seen.
func TestANewerCopyOfOldDisksIsTheBaseForALongerStreamOnAnOlderOne(t *testing.T) {
	s, ben := copyBenAndTheStore(t)
	ben.typeInRuns(1, "Two", " ripe")
	ben.dee.sync()
	ben.dee.goOffline()
	newer := s.store
	older := newer.(*rewindable).copy()
	s.restartOn(newer)
	eve := s.join("eve")
	eve.goOffline()
	s.cut()

	s.restartOn(older)
	ben.typeInRuns(manuscriptlog.KeptWriters+1, "Seven", "!")
	ben.dee.sync()
	ben.dee.remove("\nFour figs.")
	ben.dee.sync()
	ben.dee.goOffline()
	s.restartOn(newer)
	eve.laptop.SetOffline(false)
	ben.allReturn()
	s.expectText(paragraphsWith("Two", "Two ripe", "\nFour figs.", "", "Seven", "Seven!!!!!!!!!"))
}

func TestALongerStreamInALostLogDoesNotHideTheWordsOfOldDisks(t *testing.T) {
	s, ben := copyBenAndTheStore(t)
	ben.typeInRuns(manuscriptlog.KeptWriters+3, "Seven", "!")
	ben.rewind()
	ben.typeInRuns(1, "Two", " ripe")
	s.cut() // so Dee's state is merged, and not adopted
	ben.allReturn()
	s.expectWords("Two ripe pears.", 1)
	s.expectWords("Seven!!!!!!!!!!! nuts.", 1)
}

func TestAnAdoptionKeepsTheWordsOfAStreamThatItsStateHasOutgrown(t *testing.T) {
	s, ben := copyBenAndTheStore(t)
	ben.typeInRuns(manuscriptlog.KeptWriters+3, "Seven", "!")
	ben.rewind()
	ben.typeInRuns(1, "Two", " ripe")
	ben.allReturn()
	s.expectWords("Two ripe pears.", 1)
	s.expectWords("Seven!!!!!!!!!!! nuts.", 1)
}
