package backup_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

// A restorablePress is a cluster that can be backed up, lost and restored.
type restorablePress struct {
	*apitest.Site
	t     *testing.T
	store store.Store
}

func startPress(t *testing.T) *restorablePress {
	p := &restorablePress{t: t, store: new(store.Memory)}
	p.Site = apitest.New(t, 1).Start(server.Config{Store: p.store, Partitions: 2})
	return p
}

func (p *restorablePress) ok(err error) {
	if p.t.Helper(); err != nil {
		p.t.Fatal(err)
	}
}

// backUp makes a backup and confirms it, as "stet backup" does.
func (p *restorablePress) backUp() []byte {
	var b bytes.Buffer
	p.ok(backup.Write(p.Ctx, &b, p.store, p.Servers[0]))
	summary, _, err := backup.Check(p.Ctx, bytes.NewReader(b.Bytes()), true, func(int, int) {})
	p.ok(err)
	p.ok(backup.Confirm(p.Ctx, p.store, p.Servers[0], summary.ID))
	return b.Bytes()
}

// restore loses the whole cluster, and starts a new one from a backup, with the usual recovery.
func (p *restorablePress) restore(b []byte) {
	p.Stop()
	p.store = new(store.Memory)
	target := backup.Target{Store: p.store, Partitions: 2, Recovery: backup.DefaultRecovery}
	_, err := backup.Restore(p.Ctx, bytes.NewReader(b), target, func(int, int) {})
	p.ok(err)
	p.Start(server.Config{Store: p.store, Partitions: 2})
}

// cut takes one, and waits until so many laptops have confirmed it.
func (p *restorablePress) cut(laptops int) {
	p.Do(200, p.Admin, "POST", "manuscripts/novel/cut", "")
	p.Eventually("the cut is confirmed", func() bool {
		ledger, confirmed := apitest.Must(p.Servers[0].Call(p.Ctx, "novel", link.Stat, 0)).Ledger, 0
		for _, m := range ledger.Members {
			if m.Held == ledger.Newest().Cut {
				confirmed++
			}
		}
		return confirmed >= laptops
	})
}

// A pressPerson has one laptop, which holds the novel.
type pressPerson struct {
	*client.Laptop
	novel *client.Manuscript

	mu      sync.Mutex
	notices []client.Notice
}

func (p *restorablePress) person(name string, level auth.Level) *pressPerson {
	who := new(pressPerson)
	note := func(n client.Notice) {
		who.mu.Lock()
		defer who.mu.Unlock()
		who.notices = append(who.notices, n)
	}
	who.Laptop = p.Laptop(client.Options{
		Name: name, Token: p.Token(name, map[string]auth.Level{"*": level}),
		ReadOnly: func(string) bool { return level == auth.Read },
		Hooks:    func(string) client.Hooks { return client.Hooks{Notice: note} },
	})
	who.novel = p.Synced(who.Laptop, "novel")
	return who
}

func (who *pressPerson) told() []client.Notice {
	who.mu.Lock()
	defer who.mu.Unlock()
	return slices.Clone(who.notices)
}

// replace changes the first place where some words stand, and waits until that is saved.
func (p *restorablePress) replace(who *pressPerson, old, with string) {
	p.t.Helper()
	at := strings.Index(who.novel.Text(), old)
	p.ok(who.novel.Delete(at, len(old)))
	if with != "" {
		p.ok(who.novel.Insert(at, with))
	}
	p.ok(who.novel.WaitSaved(p.Ctx))
}

func (p *restorablePress) add(who *pressPerson, words string) {
	p.t.Helper()
	p.ok(who.novel.Insert(who.novel.Len(), words))
	p.ok(who.novel.WaitSaved(p.Ctx))
}

// comeBack brings laptops online one after another, and returns what a newcomer then reads.
func (p *restorablePress) comeBack(people ...*pressPerson) string {
	p.t.Helper()
	for _, who := range people {
		who.SetOffline(false)
		p.ok(who.novel.WaitSynced(p.Ctx))
	}
	return p.person("newcomer", auth.Read).novel.Text()
}

// After a restore, a reader's laptop may hold the only copy of text that was confirmed as saved. It must not throw
// that away in silence: the text must come back, or else the reader must keep a copy and be told.
func TestAReaderDoesNotDestroyTheLastCopyOfSavedText(t *testing.T) {
	const chapter = "\nChapter two, which was saved after the backup."
	p := startPress(t)
	ann, rita := p.person("ann", auth.Write), p.person("rita", auth.Read)
	p.add(ann, "\nChapter one.")
	b := p.backUp()
	p.add(ann, chapter)
	p.Eventually("Rita has read the new chapter", func() bool { return strings.Contains(rita.novel.Text(), chapter) })

	rita.SetOffline(true)
	p.ok(ann.Close()) // her laptop is lost with the cluster, or is only away for now
	p.restore(b)
	text := p.comeBack(rita)

	kept := strings.Contains(text, chapter) || strings.Contains(rita.novel.Text(), chapter)
	copied := slices.ContainsFunc(apitest.Must(rita.Copies()), func(c client.Copy) bool { return strings.Contains(c.Delta.Text(), chapter) })
	if !kept && !(copied && len(rita.told()) > 0) {
		t.Errorf("Rita now shows %q. Has she a copy of the chapter: %v. She was told: %v", rita.novel.Text(), copied, rita.told())
	}
}

// A manuscript is made after the backup. After the restore, somebody opens its name and types before any laptop that
// holds it is back. Those laptops must still bring it back as it was.
func TestTypingUnderANameThatTheBackupHasAsDeletedDoesNotSpoilItsRecovery(t *testing.T) {
	p := startPress(t)
	p.Do(201, p.Admin, "PUT", "manuscripts/novel", "")
	p.Do(204, p.Admin, "DELETE", "manuscripts/novel", "")
	b := p.backUp()
	p.Do(201, p.Admin, "PUT", "manuscripts/novel", "")
	ann, ben := p.person("ann", auth.Write), p.person("ben", auth.Write)
	p.add(ann, "\nIt was a drak night.\nA libel, since deleted.\nThe end.")
	p.cut(2)
	ben.SetOffline(true)
	p.replace(ann, "drak", "dark")
	p.replace(ann, "\nA libel, since deleted.", "")
	p.cut(1)
	want := p.Synced(ann.Laptop, "novel").Text()
	ann.SetOffline(true)

	p.restore(b)
	p.Do(201, p.Admin, "PUT", "manuscripts/novel", "")
	const typed = "\nHello?"
	p.add(p.person("cy", auth.Write), typed)
	text := p.comeBack(ann, ben)
	if !strings.Contains(text, typed) || strings.Replace(text, typed, "", 1) != want || len(ann.told())+len(ben.told()) > 0 {
		t.Errorf("the novel reads %q, with the notices %v and %v. It should be %q, and what Cy typed", text, ann.told(), ben.told(), want)
	}
}

// The cluster's first backup lacks the novel, which is made afterwards. Its owner may have been there since before.
func TestEveryWayOfMakingAManuscriptGivesTheBackupItsPin(t *testing.T) {
	checkPin := func(t *testing.T, p *restorablePress) {
		l := apitest.Must(p.Servers[0].Call(p.Ctx, "novel", link.Cut, 0)).Ledger
		if !l.Exists() || !slices.ContainsFunc(l.Members, func(m manuscriptlog.Member) bool { return m.IsBackup() && m.Pins(0) }) {
			t.Errorf("the novel exists: %v. No backup is among %v", l.Exists(), l.Members)
		}
	}
	t.Run("a late laptop", func(t *testing.T) {
		p := startPress(t)
		p.Do(201, p.Admin, "PUT", "manuscripts/novel", "")
		p.Do(204, p.Admin, "DELETE", "manuscripts/novel", "")
		b := p.backUp()
		p.Do(201, p.Admin, "PUT", "manuscripts/novel", "")
		dan := p.person("dan", auth.Write)
		p.add(dan, "Dan was here.")
		dan.SetOffline(true)
		p.restore(b)
		p.Do(200, p.Admin, "DELETE", "recovery", "")
		p.Eventually("the recovery has ended", func() bool {
			return !apitest.Must(p.Servers[0].Call(p.Ctx, "novel", link.RepeatLeave, 0)).Done
		})
		p.backUp()
		p.comeBack(dan)
		checkPin(t, p)
	})
	for way, create := range map[string]func(*restorablePress){
		"a call":   func(p *restorablePress) { p.Do(201, p.Admin, "PUT", "manuscripts/novel", "") },
		"a writer": func(p *restorablePress) { p.add(p.person("ann", auth.Write), "Hello.") },
	} {
		t.Run(way, func(t *testing.T) {
			p := startPress(t)
			apitest.Must(p.Servers[0].Call(p.Ctx, "novel", link.Stat, 0))
			p.backUp()
			create(p)
			checkPin(t, p)
		})
	}
}

func TestTypingUnderALostNameDoesNotSpoilItsRecovery(t *testing.T) {
	for _, typed := range []string{"", "\nHello?"} { // the first is a control
		t.Run(fmt.Sprintf("typed %q", typed), func(t *testing.T) {
			p := startPress(t)
			b := p.backUp()
			ann, ben := p.person("ann", auth.Write), p.person("ben", auth.Write)
			p.add(ann, "\nIt was a drak night.\nA libel, since deleted.\nThe end.")
			p.cut(2)
			ben.SetOffline(true)
			p.replace(ann, "drak", "dark")
			p.replace(ann, "\nA libel, since deleted.", "")
			p.cut(1)
			want := p.Synced(ann.Laptop, "novel").Text()
			ann.SetOffline(true)

			p.restore(b)
			if cy := p.person("cy", auth.Write); typed != "" {
				p.add(cy, typed)
			}
			text := p.comeBack(ann, ben)
			if !strings.Contains(text, typed) || strings.Replace(text, typed, "", 1) != want {
				t.Errorf("the novel reads %q. It should be %q, and what Cy typed", text, want)
			}
		})
	}
}
