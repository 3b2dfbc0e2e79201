package backup_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/server"
)

// The book is wiped after the backup, so the version from before that is lost with the cluster. The laptop then brings
// back the wiped state, which replaces the backup's.
func TestARestoreKeepsVersionsAndABookThatAnAdoptedStateHasLost(t *testing.T) {
	t.Parallel()
	s := apitest.New(t, 1).Start(server.Config{KeepVersions: time.Hour})
	novel, book := s.Synced(s.Laptop(client.Options{}), "novel"), strings.Repeat("Call me Ishmael. ", 200)
	write := func(err error) {
		t.Helper()
		if err != nil || novel.WaitSynced(s.Ctx) != nil {
			t.Fatal("the edit was not saved:", err)
		}
	}
	write(novel.Insert(0, "An outline."))
	s.Do(201, s.Admin, "POST", "manuscripts/novel/versions", `{"name":"Outline"}`)
	write(novel.Insert(0, book))
	b := take(s)
	write(novel.Delete(0, len(book)))
	s.Do(200, s.Admin, "POST", "manuscripts/novel/cut", "")
	s.Stop()

	st := memory()
	restore(t, b, st, 4)
	s.Start(server.Config{Store: st, Partitions: 4, KeepVersions: time.Hour})
	s.Eventually("the laptop's state is adopted and stored", func() bool {
		l := apitest.Must(s.Servers[0].Call(s.Ctx, "novel", link.Stat, 0)).Ledger
		return l.Adopted > 0 && l.Sealed >= l.Adopted
	})
	if list := apitest.JSON[api.Versions](s.Do(200, s.Admin, "GET", "manuscripts/novel/versions", "")); len(list.Versions) != 2 {
		t.Fatalf("got %+v", list)
	}
	for id, want := range map[string]string{"1": "An outline.", "2": book + "An outline."} {
		if got := s.Do(200, s.Admin, "GET", "manuscripts/novel/versions/"+id+"/content", ""); strings.TrimSpace(got) != want {
			t.Errorf("version %s reads %.50q", id, got)
		}
	}
}

func TestErasedTextDoesNotComeBackWhenAnAdoptionLogsItsDeletionAgain(t *testing.T) {
	const libel = "\nThe mayor takes bribes."
	page := func(word string) string { return strings.Repeat(word+" ", 600) }
	for name, deleteLibel := range map[string]func(p *restorablePress, ann *pressPerson){
		"in one run with the chapter": func(p *restorablePress, ann *pressPerson) { p.replace(ann, libel, "") },
		"by another writer, after a page": func(p *restorablePress, ann *pressPerson) {
			cyd := p.person("cyd", auth.Write)
			p.replace(cyd, "Title.", "")
			p.replace(ann, "Subtitle.", "") // a search starts anew here, so the rest of Cyd's run has another stamp
			p.Eventually("Cyd has that", func() bool { return !strings.Contains(cyd.novel.Text(), "Subtitle.") })
			p.replace(cyd, page("one"), "")
			p.replace(cyd, libel, "")
			p.Eventually("Ann has it", func() bool { return !strings.Contains(ann.novel.Text(), libel) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startPress(t)
			ben := p.person("ben", auth.Write)
			p.add(ben, "\nTitle.Subtitle."+page("one")+libel+page("two")+page("three"))
			monday := p.backUp()
			p.add(ben, "\nBy Ben.")
			ben.SetOffline(true)

			p.restoreWithRecovery(monday, time.Hour)
			ann := p.person("ann", auth.Write)
			deleteLibel(p, ann)
			p.Do(204, p.Admin, "DELETE", "manuscripts/novel/versions", "")
			p.replace(ann, page("two"), "")
			if got := p.comeBack(ben); !strings.Contains(got, "By Ben") || strings.Contains(got, libel) {
				t.Fatalf("the novel reads %.200q", got)
			}
			var all string
			for _, v := range apitest.JSON[api.Versions](p.Do(200, p.Admin, "GET", "manuscripts/novel/versions", "")).Versions {
				all += p.Do(200, p.Admin, "GET", fmt.Sprintf("manuscripts/novel/versions/%d/content", v.ID), "")
			}
			if hasLibel, hasChapter := strings.Contains(all, "bribes"), strings.Contains(all, "two two"); hasLibel || !hasChapter {
				t.Errorf("some version has the libel: %v; the chapter: %v", hasLibel, hasChapter)
			}
		})
	}
}
