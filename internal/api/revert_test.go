package api_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/versions"
)

func TestARevertTakesOutAMergedImportAndKeepsLaterWork(t *testing.T) {
	t.Parallel()
	s := apitest.New(t, 1).Start(server.Config{KeepVersions: time.Hour})
	s.Do(200, s.Admin, "PUT", content+"markdown", "The old man slept.\n\nA dog barked at noon.\n\nNobody came.")
	file := replaceEach(t, exportAs(s, "markdown"), "old", "OLD", "dog", "cat", "Nobody came.", "Nobody *came*.")
	typeAtTheEnd(s, " Earlier.")
	s.Do(200, s.Admin, "PUT", content+"markdown", file)
	listed := apitest.JSON[api.Versions](s.Do(200, s.Admin, "GET", "manuscripts/book/versions", "")).Versions
	id := listed[slices.IndexFunc(listed, func(v api.Version) bool { return v.Reason == versions.Import })].ID

	changeOnLaptop(s, "book", func(m *client.Manuscript) { m.Insert(strings.Index(m.Text(), "cat")+3, "fish") })
	removeWords(s, " at noon")
	ann := s.Laptop(client.Options{})
	away := s.Synced(ann, "book")
	ann.SetOffline(true)
	apitest.Must(0, away.Insert(away.Len(), " Offline."))

	bob, unreverted := s.Laptop(client.Options{}), readBook(s)
	planned := apitest.Must(bob.Revert(s.Ctx, "book", id, client.RevertOptions{DryRun: true}))
	if !readBook(s).Equal(unreverted) {
		t.Fatal("a dry run changes the text")
	}
	done := apitest.Must(bob.Revert(s.Ctx, "book", id, client.RevertOptions{}))
	if planned.Before = done.Before; fmt.Sprint(planned) != fmt.Sprint(done) || len(done.Skipped) != 1 || !strings.Contains(done.Skipped[0].Near, "cat") {
		t.Errorf("it plans %+v, and does %+v", planned, done)
	}
	s.Do(200, s.Admin, "POST", fmt.Sprintf("manuscripts/book/versions/%d/revert", done.Before), "{}")
	if !readBook(s).Equal(unreverted) {
		t.Fatalf("reverting the revert leaves %v", readBook(s))
	}
	apitest.Must(bob.Revert(s.Ctx, "book", id, client.RevertOptions{}))
	ann.SetOffline(false)
	s.Synced(ann, "book")
	if got, _ := s.Export("book"); got != "The old man slept.\n\nA catfish barked.\n\nNobody came. Earlier. Offline.\n" {
		t.Errorf("it reads %q", got)
	}
}

func TestARevertNeedsAChangeWhoseResultIsKept(t *testing.T) {
	t.Parallel()
	s := apitest.New(t, 1).Start(server.Config{KeepVersions: time.Hour})
	revert := func(status, id int) {
		s.Do(status, s.Admin, "POST", fmt.Sprintf("manuscripts/book/versions/%d/revert", id), "{}")
	}
	s.Do(200, s.Admin, "PUT", content+"markdown", "One fine day in May.")
	s.Do(201, s.Admin, "POST", "manuscripts/book/versions", `{"name":"First"}`)
	revert(409, 1)
	revert(404, 9)
	removeWords(s, "fine ")
	restored := apitest.JSON[api.Restored](s.Do(200, s.Admin, "POST", "manuscripts/book/versions/1/restore", "{}"))
	typeAtTheEnd(s, " Later.")
	revert(200, restored.Before)
	s.Do(204, s.Admin, "DELETE", "manuscripts/book/versions/1", "")
	if revert(409, restored.Before); readBook(s).Text() != "\nOne day in May. Later." {
		t.Errorf("it reads %q", readBook(s).Text())
	}
}

func TestARevertListsTheThreadsThatTheImportChanged(t *testing.T) {
	r := startReview(t, "US?")
	file := editWordPart(t, r.answer(exportAs(r.Site, "docx"), "Done.", "2027-03-01T10:00:00Z"), "document", "dried", "faded")
	mustImport(t, r.Site, "format=docx", file, "")
	r.call(201, "POST", "/b/remarks", `{"id":"x","text":"Later."}`)
	listed := apitest.JSON[api.Versions](r.Do(200, r.Admin, "GET", "manuscripts/book/versions", "")).Versions
	id := listed[slices.IndexFunc(listed, func(v api.Version) bool { return v.Reason == versions.Import })].ID
	for _, dryRun := range []bool{true, false} {
		done := apitest.Must(r.Laptop(client.Options{}).Revert(r.Ctx, "book", id, client.RevertOptions{DryRun: dryRun}))
		if got := fmt.Sprint(done.Skipped); got != "[{colour a}]" {
			t.Errorf("it lists %s", got)
		}
	}
	r.expect("book", "a@5 US? Done.", "b@21 US? Later.")
}
