package api_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/server/servertest"
)

// refusedOpening opens a manuscript on a new laptop, and fails the test unless the service refuses that.
func refusedOpening(t *testing.T, s *apitest.Site, token, name string) *client.Manuscript {
	t.Helper()
	m := apitest.Must(s.Laptop(client.Options{Token: token}).Manuscript(name))
	s.Eventually("the service answers", func() bool { return m.Status().Refusal != nil || m.Status().Following })
	if m.Status().Following {
		t.Fatalf("%s is open, and reads %q", name, m.Text())
	}
	return m
}

func typeAs(s *apitest.Site, token, name, words string) {
	m := s.Synced(s.Laptop(client.Options{Token: token}), name)
	apitest.Must(0, m.Insert(0, words))
	apitest.Must(0, m.WaitSaved(s.Ctx))
}

func TestACommenterMakesNoBookButJoinsItOnceItIsMade(t *testing.T) {
	s := start(t, 1)
	cy := s.Token("cy", grants{"novel*": auth.Comment})
	book, notes := refusedOpening(t, s, cy, "novel"), refusedOpening(t, s, cy, "novel/comments")
	s.Do(404, s.Admin, "GET", "manuscripts/novel%2Fcomments", "")
	s.Do(201, s.Admin, "PUT", "manuscripts/novel", "")
	s.Eventually("the commenter joins", func() bool { return book.Status().Following && notes.Status().Following })
	apitest.Must(0, notes.Insert(0, "A remark.\n"))
	apitest.Must(0, notes.WaitSaved(s.Ctx))
	refusedOpening(t, s, cy, "novel/comments/comments")
}

func TestACommenterTypesIntoCommentsOnlyIfTheyHaveABook(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", "manuscripts/handbook%2Fcomments/content?format=delta", `[{"insert":"Be kind."}]`)
	cys := s.Synced(s.Laptop(client.Options{Token: s.Token("cy", grants{"handbook*": auth.Comment})}), "handbook/comments")
	if err := cys.Insert(1, "Do not "); !errors.Is(err, client.ErrCommentOnly) {
		t.Fatalf("typing into a chapter: %v", err)
	}
	s.Do(201, s.Admin, "PUT", "manuscripts/handbook", "")
	s.Eventually("they are that book's comments", func() bool { return !cys.Status().CommentOnly })
}

func TestNoCallMakesAChapterUnderTheNameOfComments(t *testing.T) {
	s := startWith(t, "A handbook.")
	for _, name := range []string{"manuscripts/book%2Fcomments", "manuscripts/unmade%2Fcomments"} {
		for _, format := range []string{"markdown", "html", "text"} {
			s.Do(400, s.Admin, "PUT", name+"/content?format="+format, "How to comment.")
		}
		s.Do(404, s.Admin, "GET", name, "")
		s.Do(201, s.Admin, "PUT", name, "")
		s.Do(400, s.Admin, "PATCH", name, `{"title":"How to comment"}`)
	}
}

func TestALinkToReadOrCommentGivesNoDeletedText(t *testing.T) {
	s := startWithAVersion(t, "It rained. The secret.")
	removeWords(s, " The secret.")
	typeAs(s, s.Admin, "book/comments", "A remark.\n")
	s.Do(201, s.Admin, "POST", "manuscripts/book%2Fcomments/versions", `{"name":"First"}`)
	check := func(token string, want int) {
		t.Helper()
		for _, name := range []string{"manuscripts/book", "manuscripts/book%2Fcomments"} {
			for _, call := range []string{"", "?stored_only=true", "/1/content", "/1/changes", "/present/changes?with=1"} {
				s.Do(want, token, "GET", name+"/versions"+call, "")
			}
		}
		s.Do(200, token, "GET", "manuscripts/book/content?with_version=true", "")
	}
	for level, want := range map[string]int{"read": 403, "comment": 403, "suggest": 200, "write": 200} {
		link := shareLink(s, s.Admin, "book", level).Token
		check(link, want)
		check(apitest.JSON[api.Link](s.Do(200, link, "POST", "guest", `{"name":"Maria"}`)).Token, want)
		check(shareLink(s, link, "book", "read").Token, 403)
	}
	check(s.Token("rex", grants{"book*": auth.Read}), 200)

	old := apitest.Must(s.Secret.Verify(shareLink(s, s.Admin, "book", "comment").Token, time.Now()))
	old.Book, old.Grants["book/comments"] = auth.Book{}, auth.Write // as in release 1.0
	check(s.Secret.Mint(old), 403)
}

func TestALinkOpensNoLaterBookOfItsName(t *testing.T) {
	s := start(t, 1)
	ann := s.Token("ann", grants{"novel*": auth.Write})
	for range 2 {
		early := shareLink(s, ann, "novel", "write").Token
		s.Do(201, ann, "PUT", "manuscripts/novel", "")
		old := shareLink(s, ann, "novel", "write").Token
		links := []string{early, old, shareLink(s, old, "novel", "write").Token, apitest.JSON[api.Link](s.Do(200, old, "POST", "guest", `{"name":"Maria"}`)).Token}
		apitest.Must(s.Servers[0].Call(s.Ctx, "novel", link.Discard, 0))
		for _, token := range links {
			typeAs(s, token, "novel", "A poem.")
			typeAs(s, token, "novel/comments", "A remark.\n")
			s.Do(200, token, "GET", "manuscripts/novel/content", "")
		}

		s.Do(204, s.Admin, "DELETE", "manuscripts/novel", "")
		s.Do(404, old, "PUT", "manuscripts/novel", "")
		s.Do(201, ann, "PUT", "manuscripts/novel", "")
		typeAs(s, ann, "novel", "A secret.")
		for _, token := range links {
			s.Do(404, token, "GET", "manuscripts/novel/content", "")
			s.Do(404, token, "GET", "manuscripts/novel%2Fcomments/content", "")
			s.Do(404, token, "PUT", "manuscripts/novel/content?force=true", "Gone.")
			s.Do(404, token, "POST", "manuscripts/novel/share", `{"level":"read"}`)
			refusedOpening(t, s, token, "novel")
			refusedOpening(t, s, token, "novel/comments")
			if names := list(s, token, ""); names != nil {
				t.Errorf("the link lists %q", names)
			}
		}

		both := old + " " + shareLink(s, ann, "novel", "comment").Token
		if m := s.Synced(s.Laptop(client.Options{Token: both}), "novel"); !strings.Contains(m.Text(), "A secret.") || !m.Status().CommentOnly {
			t.Errorf("with an old link to write and a new one to comment: %q, %+v", m.Text(), m.Status())
		}
		s.Do(204, s.Admin, "DELETE", "manuscripts/novel", "")
	}
}

func TestAChannelThatOutlastsItsLinksBookReadsNoLaterOne(t *testing.T) {
	s := start(t, 1)
	for _, name := range []string{"novel", "novel/comments"} {
		s.Do(201, s.Admin, "PUT", "manuscripts/novel", "")
		typeAs(s, s.Admin, name, "A poem.")
		guest := new(servertest.Tap)
		h := s.Servers[0].AcceptLaptop(guest)
		h.Receive(slices.Concat(protocol.Frame{Kind: protocol.FrameAuth, Data: []byte(shareLink(s, s.Admin, "novel", "read").Token)}.Append(nil),
			servertest.OpenFrame(1, name), servertest.DataFrame(servertest.Hello(1)), servertest.DataFrame(servertest.AskToRead(1))))
		s.Eventually("the guest is answered", func() bool { return guest.Size() > 0 })
		s.Do(204, s.Admin, "DELETE", "manuscripts/novel", "")
		s.Do(201, s.Admin, "PUT", "manuscripts/novel", "")
		s.Eventually("the channel is closed", func() bool { return guest.Count(link.RefuseMoved.Reason) > 0 })
		s.Do(204, s.Admin, "DELETE", "manuscripts/novel", "")
	}
}

func TestALinkThatNamesNoBookGoesOnWorking(t *testing.T) {
	s := start(t, 1)
	s.Do(201, s.Admin, "PUT", "manuscripts/novel", "")
	claims := apitest.Must(s.Secret.Verify(shareLink(s, s.Admin, "novel", "write").Token, time.Now()))
	claims.Book = auth.Book{} // as in release 1.2
	old := s.Secret.Mint(claims)
	typeAs(s, old, "novel", "A poem.")
	typeAs(s, old, "novel/comments", "A remark.\n")
	s.Do(200, old, "GET", "manuscripts/novel/content", "")
}
