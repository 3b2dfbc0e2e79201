package backup_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

// reportLoss does what a store node does, in a later second than all that came before.
func (p *restorablePress) reportLoss() {
	time.Sleep(time.Second)
	p.ok(recovery.ReportLoss(p.Ctx, p.store, 7, time.Now()))
}

func (p *restorablePress) recovery() api.Recovery {
	return apitest.JSON[api.Recovery](p.Do(200, p.Admin, "GET", "recovery", ""))
}

func TestALossWithinARecoveryWaitsForEveryLaptopAgain(t *testing.T) {
	t.Parallel()
	p := startPress(t)
	ann, ben := p.person("ann", auth.Write), p.person("ben", auth.Write)
	b := p.backUp()
	p.add(ann, "After the backup.")
	p.restore(b)
	p.Eventually("both are back", func() bool { r := p.recovery(); return r.Adopted == 1 && r.LaptopsBack == 2 })
	p.add(ann, " Ann.")
	p.add(ben, " Ben.")
	ann.SetOffline(true)
	ben.SetOffline(true)
	first, _, err := recovery.Read(p.Ctx, p.store)
	p.ok(err)

	p.Stop()
	p.reportLoss()
	p.Start(server.Config{Store: p.store, Partitions: 2})
	if r := p.recovery(); len(r.LaptopsAway) != 2 || r.Waiting != 1 || !r.Began.After(first.Began) || r.Until.Sub(r.Began) != recovery.DefaultPeriod {
		t.Fatalf("after the loss, the recovery is %+v", r)
	}
	carl := apitest.Must(p.Laptop(client.Options{Name: "carl"}).Manuscript("novel"))
	p.ok(carl.Insert(0, "Carl."))
	p.Eventually("a new writer waits, though a state was adopted before the loss", func() bool {
		return len(apitest.JSON[api.Cluster](p.Do(200, p.Admin, "GET", "cluster", "")).Loss.Waiting) == 1
	})
	p.comeBack(ben)
	p.ok(carl.WaitSaved(p.Ctx))

	p.reportLoss() // by another node
	p.Eventually("those who have stayed connected count as back", func() bool {
		r := p.recovery()
		return r.LaptopsBack == 2 && len(r.LaptopsAway) == 1 && r.LaptopsAway[0].Name == "ann"
	})
	if last, _, err := recovery.Read(p.Ctx, p.store); err != nil || last.ID != first.ID {
		t.Errorf("the recovery's id has changed, which shuts out the restore's laptops (%v)", err)
	}
}

// A mirroredStore also appends to a second store, until that is set aside as an old disk.
type mirroredStore struct {
	store.Memory
	mu     sync.Mutex
	mirror *store.Memory
}

func (s *mirroredStore) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	pos, err := s.Memory.Append(ctx, log, after, data)
	if err == nil && s.mirror != nil {
		_, err = s.mirror.Append(context.WithoutCancel(ctx), log, after, data)
	}
	return pos, err
}

func (s *mirroredStore) setMirrorAside() (old *store.Memory) {
	s.mu.Lock()
	defer s.mu.Unlock()
	old, s.mirror = s.mirror, nil
	return old
}

// Ann's last edit is lost, and Ben writes on before she is back. A cut then would keep her state from being adopted.
func TestALossTakesAManuscriptBackIntoARecoveryThatWasEndedForIt(t *testing.T) {
	t.Parallel()
	disks := &mirroredStore{mirror: new(store.Memory)}
	p := &restorablePress{t: t, store: disks}
	p.Site = apitest.New(t, 1).Start(server.Config{Store: p.store, Partitions: 2})
	ann, ben := p.person("ann", auth.Write), p.person("ben", auth.Write)
	p.Stop()
	p.reportLoss()
	p.Start(server.Config{Store: p.store, Partitions: 2})
	p.add(ben, "\nOne.")
	isOpen := func(method string) bool {
		return apitest.JSON[api.Recovery](p.Do(200, p.Admin, method, "manuscripts/novel/recovery", "")).Open
	}
	if isOpen("DELETE") {
		t.Fatal("the manuscript's recovery has not ended")
	}
	p.comeBack(ann, ben)
	ben.SetOffline(true)
	old := disks.setMirrorAside()
	p.add(ann, " Ann.")
	ann.SetOffline(true)

	p.Stop()
	p.store = old
	p.reportLoss()
	p.Start(server.Config{Store: p.store, Partitions: 2})
	if r := p.recovery(); r.Waiting != 1 || len(r.LaptopsAway) != 2 {
		t.Errorf("after the loss, the recovery is %+v", r)
	}
	p.comeBack(ben)
	p.add(ben, " Ben.")
	if apitest.Must(p.Servers[0].Call(p.Ctx, "novel", link.Cut, 0)).Done {
		t.Error("it was cut")
	}
	if got := p.comeBack(ann, ben); strings.Count(got, "One.") != 1 || !strings.Contains(got, "Ann.") || !strings.Contains(got, "Ben.") {
		t.Errorf("it reads %q", got)
	}
	if r := p.recovery(); r.Adopted != 1 {
		t.Errorf("once Ann is back, the recovery is %+v", r)
	}

	isOpen("DELETE")
	p.Stop()
	p.Start(server.Config{Store: p.store, Partitions: 2})
	if isOpen("GET") || !apitest.Must(p.Servers[0].Call(p.Ctx, "novel", link.Cut, 0)).Done {
		t.Error("ending it again does not last")
	}
}

// The loss is dated ahead, so that Ann's grant is not later, as if both were in one second.
func TestNobodyWaitsForAWriterWhoHasJoinedSinceALoss(t *testing.T) {
	t.Parallel()
	p := startPress(t)
	p.Stop()
	p.ok(recovery.ReportLoss(p.Ctx, p.store, 7, time.Now().Add(time.Hour)))
	p.Start(server.Config{Store: p.store, Partitions: 2})
	p.add(p.person("ann", auth.Write), "Ann.")
	p.add(p.person("ben", auth.Write), "Ben.")
}

func TestALossTakesInABookWhoseTextWasErasedInTheRecovery(t *testing.T) {
	for name, erase := range map[string]func(*restorablePress){
		"deleted": func(p *restorablePress) {
			p.Do(204, p.Admin, "DELETE", "manuscripts/novel", "")
			p.Do(201, p.Admin, "PUT", "manuscripts/novel", "")
		},
		"discarded": func(p *restorablePress) {
			p.Do(201, p.Admin, "POST", "manuscripts/novel/versions", `{"name": "First"}`)
			p.Do(200, p.Admin, "POST", "manuscripts/novel/versions/1/restore", `{"discard": true}`)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startPress(t)
			p.Do(200, p.Admin, "PUT", "manuscripts/novel/content", "One.")
			p.restore(p.backUp())
			erase(p)
			ann := p.person("ann", auth.Write)
			p.add(ann, " Ann.")
			ann.SetOffline(true)

			p.Stop()
			p.reportLoss()
			p.Start(server.Config{Store: p.store, Partitions: 2})
			if r := p.recovery(); r.Waiting != 1 || len(r.LaptopsAway) != 1 {
				t.Errorf("after the loss, the recovery is %+v", r)
			}
			if apitest.Must(p.Servers[0].Call(p.Ctx, "novel", link.Cut, 0)).Done {
				t.Error("it was cut")
			}
		})
	}
}

// Carl's state proves the loss, which gives the cluster a new id. The novel has logged its own id by then.
func TestABookThatWasTakenBackInIsExactThoughAnotherBooksLaptopReturnsFirst(t *testing.T) {
	for name, c := range map[string]struct{ saved, annFirst, crowded bool }{
		"with saved edits":  {saved: true},
		"with unsent ones":  {},
		"after an adoption": {saved: true, annFirst: true},
		"after a crowd":     {saved: true, crowded: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disks := &mirroredStore{mirror: new(store.Memory)}
			p := &restorablePress{t: t, store: disks}
			p.Site = apitest.New(t, 1)
			p.reportLoss()
			p.Start(server.Config{Store: p.store, Partitions: 2})
			ann, ben, dee := p.person("ann", auth.Write), p.person("ben", auth.Write), p.person("dee", auth.Write)
			carl := &pressPerson{Laptop: p.Laptop(client.Options{Name: "carl"})}
			carl.novel = p.Synced(carl.Laptop, "other")
			p.add(carl, "Other.")
			p.add(ben, "One brown fox.")
			for i := 0; c.crowded && i < 130; i++ {
				p.put(200, p.export())
			}
			p.Do(200, p.Admin, "DELETE", "manuscripts/novel/recovery", "")
			for _, who := range []*pressPerson{ann, ben, dee} {
				p.visit(who)
			}
			old := disks.setMirrorAside()
			p.visit(ann)
			p.ok(ann.novel.Insert(ann.novel.Len(), " Ann."))
			if c.saved {
				p.visit(ann)
			}
			p.visit(dee) // so her state is further still
			p.ok(dee.novel.Insert(1, "ld o"))
			p.visit(dee)
			p.add(carl, " Carl.")
			carl.SetOffline(true)

			p.Stop()
			p.store = old
			p.reportLoss()
			p.Start(server.Config{Store: p.store, Partitions: 2})
			p.comeBack(ben)
			p.replace(ben, " brown", "")
			if c.annFirst {
				p.comeBack(ann)
			}
			p.comeBack(carl)
			p.Stop() // so that the novel's owner knows the new id at once
			p.Start(server.Config{Store: p.store, Partitions: 2})
			if got := p.comeBack(ann, dee, ben); len(ann.told())+len(dee.told()) > 0 || got != "Old one fox. Ann." {
				t.Errorf("it reads %q, Ann is told %v, and Dee %v", got, ann.told(), dee.told())
			}
		})
	}
}

// visit has a laptop connect afresh, sync, and go away.
func (p *restorablePress) visit(who *pressPerson) {
	who.SetOffline(true)
	p.comeBackAlone(who)
	who.SetOffline(true)
}

// Ben's state was lost by a restore, whose recovery is over. Ann's is lost later, and Ben returns first.
func TestAStateOfAnEarlierRecoveryDoesNotSpoilALaterOne(t *testing.T) {
	for name, deleted := range map[string]bool{"that has no edits": false, "in which the book was deleted": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			returnFromAnEarlierRecovery(t, deleted, "", "")
		})
	}
}

func TestUnsentEditsOfAnEarlierRecoveryDoNotSpoilALaterOne(t *testing.T) {
	returnFromAnEarlierRecovery(t, false, "Ben. ", "manuscripts/novel/recovery")
}

func TestUnsentEditsOfAnEarlierRecoveryDoubleNoParagraph(t *testing.T) {
	knownbug.Open(t, "XF2", `One fox.\nBen. One brown fox. Ann.`)
	if got := returnFromAnEarlierRecovery(t, false, "Ben. ", "manuscripts/novel/recovery"); got != "Ben. One fox. Ann." {
		t.Errorf("it reads %q", got)
	}
}

func TestUnsentEditsDoNotSpoilALaterRecoveryThoughTheEndOfTheirOwnIsLost(t *testing.T) {
	knownbug.Open(t, "XF2", `Ben. One fox.\nOne brown fox. Ann.`)
	returnFromAnEarlierRecovery(t, false, "Ben. ", "")
}

// Deleting ending, if there is one, logs the end of the first recovery.
func returnFromAnEarlierRecovery(t *testing.T, deleted bool, unsent, ending string) (got string) {
	p := startPress(t)
	ann := p.person("ann", auth.Write)
	p.add(ann, "One brown fox.")
	ann.SetOffline(true)
	b := p.backUp()
	if deleted {
		p.Do(204, p.Admin, "DELETE", "manuscripts/novel", "")
		p.Do(201, p.Admin, "PUT", "manuscripts/novel", "")
	}
	ben := p.person("ben", auth.Write)
	if deleted {
		p.add(ben, "Another book.")
	}
	if ben.SetOffline(true); unsent != "" {
		p.ok(ben.novel.Insert(0, unsent))
	}
	p.restore(b)
	cyd := p.person("cyd", auth.Write)
	if cyd.SetOffline(true); ending != "" {
		p.Do(200, p.Admin, "DELETE", ending, "")
	}
	p.Do(200, p.Admin, "DELETE", "recovery", "")
	putBack := p.copyDisks()
	if !deleted {
		p.ok(ann.novel.Insert(ann.novel.Len(), " Ann."))
		p.visit(ann)
	}
	putBack()
	p.Stop()
	p.reportLoss()
	p.startOn(p.store)
	p.comeBack(cyd)
	want := "One brown fox."
	if !deleted {
		p.replace(cyd, " brown", "")
		want = "One fox. Ann."
	}
	got = p.comeBack(ben, ann)
	if unsent == "" && got != want || unsent != "" && !(strings.Contains(got, unsent) && strings.Contains(got, " Ann.")) || len(ann.told()) > 0 {
		t.Errorf("it reads %q, and Ann is told %v", got, ann.told())
	}
	if copies, _ := ben.Copies(); deleted && (len(ben.told()) != 1 || len(copies) != 1 || copies[0].Delta.Text() != "Another book.") {
		t.Errorf("Ben is told %v, and has the copies %v", ben.told(), copies)
	}
	return got
}

// Ben has only opened the book, and has missed a restore. Cyd then starts so often that the log forgets the writer that he knows.
func TestAStateWithNoEditsDoesNotSpoilALaterRecoveryThoughAWriterIsForgotten(t *testing.T) {
	t.Parallel()
	p := startPress(t)
	ann, cyd, dir := p.person("ann", auth.Write), new(pressPerson), t.TempDir()
	t.Cleanup(func() { cyd.Close() })
	restartAndType := func() {
		if cyd.Laptop != nil {
			p.ok(cyd.Close())
		}
		cyd.Laptop = apitest.Must(client.Open(dir, client.Options{Name: "cyd", Servers: p.URLs, Token: p.Admin}))
		cyd.novel = p.Synced(cyd.Laptop, "novel")
		p.add(cyd, "!")
		cyd.SetOffline(true)
	}
	p.add(ann, "One brown fox")
	ann.SetOffline(true)
	restartAndType()
	b := p.backUp()
	ben := p.person("ben", auth.Write)
	ben.SetOffline(true)
	p.restore(b)
	p.Do(200, p.Admin, "DELETE", "recovery", "")
	for range manuscriptlog.KeptWriters + 1 {
		restartAndType()
	}
	p.visit(ann)
	putBack := p.copyDisks()
	p.ok(ann.novel.Insert(ann.novel.Len(), " Ann."))
	p.visit(ann)

	putBack()
	p.Stop()
	p.reportLoss()
	p.startOn(p.store)
	p.comeBack(cyd)
	p.replace(cyd, " brown", "")
	if got := p.comeBack(ben, ann); got != "One fox!!!!!!!!!! Ann." || len(ann.told()) > 0 {
		t.Errorf("it reads %q, and Ann is told %v", got, ann.told())
	}
}

func TestALossTakesInAManuscriptWhoseRecoveryItsOwnerWasAskedToEnd(t *testing.T) {
	t.Parallel()
	p := startPress(t)
	ann := p.person("ann", auth.Write)
	p.restore(p.backUp())
	p.add(ann, " Ann.")
	apitest.Must(p.Servers[0].Call(p.Ctx, "novel", link.EndRecovery, 0))
	ann.SetOffline(true)
	p.Stop()
	p.reportLoss()
	p.Start(server.Config{Store: p.store, Partitions: 2})
	if r := p.recovery(); len(r.LaptopsAway) != 1 {
		t.Errorf("after the loss, the recovery is %+v", r)
	}
}

// The owner has yet to hear of the loss when it is asked.
func TestALossJustBeforeAnEndingDoesNotUndoIt(t *testing.T) {
	t.Parallel()
	p := startPress(t)
	ann := p.person("ann", auth.Write)
	p.restore(p.backUp())
	p.add(ann, " Ann.")
	ann.SetOffline(true)
	p.reportLoss()
	apitest.Must(p.Servers[0].Call(p.Ctx, "novel", link.EndRecovery, 0))
	p.Stop()
	p.Start(server.Config{Store: p.store, Partitions: 2})
	if r := p.recovery(); len(r.LaptopsAway) > 0 {
		t.Errorf("after the ending, the recovery is %+v", r)
	}
}

// It counts the cut's work and not its time, which is long only on a starved machine.
func TestTheFirstCutAfterARecoveryNeedNotMakeAllItsVersions(t *testing.T) {
	knownbug.Sometimes(t, "UP2", "versions first")
	const drafts = 40
	p, _ := startNovel(t)
	ann := p.person("ann", auth.Write)
	p.restoreWithRecovery(p.backUp(), time.Hour)
	for i := range drafts {
		draft := fmt.Sprint(" Draft ", i, strings.Repeat(" page", 500))
		p.add(ann, draft)
		p.replace(ann, draft, "")
	}
	count := func() int { return apitest.Must(p.Servers[0].Versions("novel").Summary(p.Ctx)).Count }
	before := count()
	p.Do(200, p.Admin, "DELETE", "manuscripts/novel/recovery", "")
	p.cut(0)
	if made := count() - before; made >= drafts {
		t.Errorf("the cut had to make %d versions first", made)
	}
}

func TestABackupThatOldDisksHaveForgottenIsStillRestoredExactly(t *testing.T) {
	for name, isCut := range map[string]bool{"with a cut since": true, "with none": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			restoreForgotten(t, true, isCut)
		})
	}
}

func TestAFirstBackupThatOldDisksHaveForgottenIsRestoredExactly(t *testing.T) {
	knownbug.Open(t, "KN137", "merged by paragraphs")
	restoreForgotten(t, false, true)
}

// restoreForgotten restores a backup of which old disks know nothing, though they may know of an earlier one.
func restoreForgotten(t *testing.T, hasEarlier, isCut bool) {
	p := startPress(t)
	ann := p.person("ann", auth.Write)
	p.add(ann, "One brown fox.")
	if hasEarlier {
		p.backUp()
	}
	putBack := p.copyDisks()
	p.add(ann, " Two.")
	p.cut(1)
	forgotten := p.backUp()
	if p.add(ann, " Three."); isCut {
		p.cut(1)
	}
	ann.SetOffline(true)
	putBack()
	p.visit(ann)
	p.Do(200, p.Admin, "DELETE", "manuscripts/novel/recovery", "")
	p.comeBackAlone(ann)
	for range 2 {
		p.add(ann, " More.")
		p.cut(1)
	}
	p.visit(ann)

	p.restore(forgotten)
	p.replace(p.person("ben", auth.Write), " brown", "")
	if got := p.comeBack(ann); got != "One fox. Two. Three. More. More." || len(ann.told()) > 0 {
		t.Errorf("it reads %q, and Ann is told %v", got, ann.told())
	}
}
