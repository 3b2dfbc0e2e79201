package api_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/versions"
)

// twoLives makes a book with comments, deletes it, and makes it again. It returns the ledgers of the first, and of its deletion.
func twoLives(t *testing.T) (s *apitest.Site, first, deleted *manuscriptlog.Ledger) {
	s = apitest.New(t, 1).Start(server.Config{KeepVersions: time.Hour})
	ledger := func() *manuscriptlog.Ledger {
		return apitest.Must(s.Servers[0].Call(s.Ctx, "book", server.Stat, 0)).Ledger
	}
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "The first.")
	s.Do(201, s.Admin, "PUT", "manuscripts/book%2Fcomments", "")
	first = ledger()
	s.Do(204, s.Admin, "DELETE", "manuscripts/book", "")
	deleted = ledger()
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "The second.")
	return s, first, deleted
}

func TestTheNextManuscriptOfANameCanHaveComments(t *testing.T) {
	s, _, _ := twoLives(t)
	s.Do(200, s.Admin, "GET", "manuscripts/book%2Fcomments", "")
	m := s.Synced(s.Laptop(client.Options{}), "book/comments")
	if err := errors.Join(m.Insert(0, "Source?"), m.WaitSaved(s.Ctx)); err != nil {
		t.Fatal(err)
	}
}

func TestCommentsCanBeMadeAgainAfterTheirManuscript(t *testing.T) {
	s, _, _ := twoLives(t)
	s.Do(201, s.Admin, "PUT", "manuscripts/book%2Fcomments", "")
	s.Do(200, s.Admin, "PUT", "manuscripts/book%2Fcomments/content", "Source?")
	s.Do(409, s.Admin, "PUT", "manuscripts/book%2Fcomments", "")
}

func TestALateCallDoesNothingToALaterLife(t *testing.T) {
	s, first, deleted := twoLives(t)
	if !apitest.Must(s.Servers[0].Call(s.Ctx, "book", server.Erase, first.Life())).Done {
		t.Error("a repeated deletion is not told that it is done")
	}
	if apitest.Must(s.Servers[0].Call(s.Ctx, "book", server.Discard, first.Life())).Done {
		t.Error("a late discard is told that it is done")
	}
	if got := s.Do(200, s.Admin, "GET", "manuscripts/book/content", ""); got != "The second.\n" {
		t.Errorf("the book reads %q", got)
	}
	s.Do(204, s.Admin, "DELETE", "manuscripts/book", "")
	apitest.Must(s.Servers[0].Call(s.Ctx, "book", server.Create, deleted.Life()))
	s.Do(404, s.Admin, "GET", "manuscripts/book", "")
}

func TestAVersionThatIsSavedLateIsNotTheNextManuscripts(t *testing.T) {
	s, first, _ := twoLives(t)
	err := s.Servers[0].VersionsOf("book", first).Update(s.Ctx, func(set *versions.Set) error {
		_, err := set.Add(versions.Version{Reason: versions.Named, Name: "Late"}, delta.Delta{{Insert: "The first."}})
		return err
	})
	kept := apitest.JSON[api.Versions](s.Do(200, s.Admin, "GET", "manuscripts/book/versions", "")).Versions
	if !errors.Is(err, server.ErrErased) || len(kept) > 0 {
		t.Errorf("saving it gave %v, and the versions are %+v", err, kept)
	}
}

// An owner that was paused in the middle of a deletion goes on with it.
func TestALateClearingSparesTheNextManuscript(t *testing.T) {
	s, _, deleted := twoLives(t)
	const picture = "GIF89a\x01\x00\x01\x00\x00\x00\x00"
	path := "manuscripts/book/images/" + blocks.ImageSource([]byte(picture))[len(blocks.ImagePrefix):]
	s.Do(204, s.Admin, "PUT", path, picture)
	s.Do(201, s.Admin, "POST", "manuscripts/book/versions", `{"name": "Final"}`)

	if err := s.Servers[0].ClearAttached(s.Ctx, "book", deleted); err != nil {
		t.Fatal(err)
	}
	s.Do(200, s.Admin, "GET", path, "")
	s.Do(200, s.Admin, "GET", "manuscripts/book/versions/1/content", "")
}
