package backup_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

// restoreKeepingVersions is restore with no recovery, onto a server that keeps versions.
func (p *restorablePress) restoreKeepingVersions(b []byte) { p.restoreWithRecovery(b, 0) }

func (p *restorablePress) restoreWithRecovery(b []byte, recovery time.Duration) {
	p.Stop()
	p.store = new(store.Memory)
	_, err := backup.Restore(p.Ctx, bytes.NewReader(b), backup.Target{Store: p.store, Partitions: 2, Recovery: recovery}, func(int, int) {})
	p.ok(err)
	p.Start(server.Config{Store: p.store, Partitions: 2, KeepVersions: time.Hour})
}

func (p *restorablePress) storedBases() int {
	return len(apitest.Must(p.Servers[0].Versions("novel").Bases(p.Ctx, time.Now())))
}

// Three laptops miss a recovery, and return after cuts, and after the cluster has been lost once more.
func TestBasesOutlastCutsAndRestores(t *testing.T) {
	p := startPress(t)
	ann, ben, cyd := p.person("ann", auth.Write), p.person("ben", auth.Write), p.person("cyd", auth.Write)
	p.add(ann, "\nOne.\nTwo.\nThree.\nFour.")
	monday := p.backUp()
	p.replace(ann, "Two", "A libel")
	p.Synced(ben.Laptop, "novel")
	p.Eventually("Ben has it", func() bool { return strings.Contains(ben.novel.Text(), "libel") })
	ben.SetOffline(true)
	p.replace(ann, "A libel", "A draft")
	p.Eventually("Cyd has it", func() bool { return strings.Contains(cyd.novel.Text(), "draft") })
	cyd.SetOffline(true)
	p.replace(ann, "A draft", "The last word")
	p.replace(ann, "\nOne.", "")
	ann.SetOffline(true)

	p.restoreKeepingVersions(monday)
	dan := p.person("dan", auth.Write)
	p.replace(dan, "\nFour.", "")
	p.cut(1)
	if got, want := p.comeBack(cyd), "\nOne.\nA draft.\nThree."; got != want {
		t.Errorf("after Cyd the novel reads %q, not %q", got, want)
	}
	p.Eventually("Cyd's state is a base", func() bool { return p.storedBases() == 2 })
	p.cut(1)
	cyd.SetOffline(true)
	dan.SetOffline(true)

	p.restoreKeepingVersions(p.backUp())
	if got, want := p.comeBack(ben, ann), "\nThe last word.\nThree."; got != want {
		t.Errorf("in the end the novel reads %q, not %q", got, want)
	}
}

func TestBasesAreErasedAsVersionsAre(t *testing.T) {
	for name, erase := range map[string]func(*restorablePress){
		"with all versions": func(p *restorablePress) {
			p.Do(204, p.Admin, "DELETE", "manuscripts/novel/versions", "")
			p.cut(1)
		},
		"with the manuscript": func(p *restorablePress) { p.Do(204, p.Admin, "DELETE", "manuscripts/novel", "") },
	} {
		for _, stored := range []bool{false, true} {
			p := startPress(t)
			ann := p.person("ann", auth.Write)
			p.add(ann, "\nA libel.")
			monday := p.backUp()
			p.ok(ann.Close())
			p.restoreKeepingVersions(monday)
			p.replace(p.person("ben", auth.Write), "libel", "kindness")
			if stored {
				p.cut(1)
				p.Eventually("the base is stored", func() bool { return p.storedBases() == 1 })
			}
			erase(p)
			if n := p.storedBases(); n > 0 {
				t.Errorf("%s: %d bases are left (one had been stored: %v)", name, n, stored)
			}
		}
	}
}

// Laptops that are away have a libel, which is deleted and erased before they offer their states.
func TestErasedTextDoesNotComeBackInALaterBase(t *testing.T) {
	for name, recovery := range map[string]time.Duration{"merged": 0, "adopted": time.Hour} {
		t.Run(name, func(t *testing.T) {
			p := startPress(t)
			ann, ben := p.person("ann", auth.Write), p.person("ben", auth.Write)
			p.add(ann, "\nA libel.\nTwo.\nThree.")
			monday := p.backUp()
			p.add(ann, "\nFour.")
			p.Eventually("Ben has it", func() bool { return strings.Contains(ben.novel.Text(), "Four") })
			ben.SetOffline(true)
			p.add(ann, "\nFive.")
			ann.SetOffline(true)

			p.restoreWithRecovery(monday, recovery)
			p.replace(p.person("dan", auth.Write), "\nA libel.", "")
			p.Do(204, p.Admin, "DELETE", "manuscripts/novel/versions", "")
			if got := p.comeBack(ben, ann); strings.Contains(got, "libel") || !strings.Contains(got, "Five") {
				t.Errorf("the novel reads %q", got)
			}
			p.Do(200, p.Admin, "GET", "manuscripts/novel/versions", "") // which stores what a cut would
			for _, base := range apitest.Must(p.Servers[0].Versions("novel").Bases(p.Ctx, time.Now())) {
				if text := apitest.Must(base.Text()).Text(); strings.Contains(text, "libel") {
					t.Errorf("the store keeps %q", text)
				}
			}
		})
	}
}

// The first restore's bases are erased. Those of the next are stored again, since its backup is later than the erasure.
func TestAnErasureSparesTheBasesOfALaterRestore(t *testing.T) {
	p := startPress(t)
	ann := p.person("ann", auth.Write)
	p.add(ann, "\nA libel.")
	p.ok(ann.Close())
	p.restoreKeepingVersions(p.backUp())
	ben := p.person("ben", auth.Write)
	p.replace(ben, "libel", "kindness")
	p.ok(ben.Close())
	p.Do(204, p.Admin, "DELETE", "manuscripts/novel/versions", "")

	p.restoreKeepingVersions(p.backUp())
	p.add(p.person("cyd", auth.Write), " More.")
	p.cut(1)
	p.Eventually("the base is stored", func() bool { return p.storedBases() == 1 })
}

// The libel was written and deleted after the backup. Nobody has opened the book when the operator repeats the erasure.
func TestAnErasureJustAfterARestoreCoversTheLostLog(t *testing.T) {
	libel := strings.Repeat("\nA libel.", 300)
	p := startPress(t)
	ann, ben := p.person("ann", auth.Write), p.person("ben", auth.Write)
	p.add(ben, "\nA harmless book.")
	monday := p.backUp()
	p.add(ben, libel)
	ben.SetOffline(true)
	p.Eventually("Ann has it", func() bool { return strings.Contains(ann.novel.Text(), libel) })
	p.replace(ann, libel, "")
	ann.SetOffline(true)

	p.restoreWithRecovery(monday, time.Hour)
	p.Do(204, p.Admin, "DELETE", "manuscripts/novel/versions", "")
	if got := p.comeBack(ben, ann); got != "\nA harmless book." {
		t.Fatalf("the novel reads %.100q", got)
	}
	if list := apitest.JSON[api.Versions](p.Do(200, p.Admin, "GET", "manuscripts/novel/versions", "")); len(list.Versions) > 0 {
		t.Errorf("the versions are %+v", list.Versions)
	}
	if n := p.storedBases(); n > 0 {
		t.Errorf("%d bases are stored", n)
	}
}
