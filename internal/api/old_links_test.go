package api_test

import (
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/link"
)

func TestALinkOfRelease12EndsWithItsBook(t *testing.T) {
	s := start(t, 1)
	ann := s.Token("ann", grants{"novel*": auth.Write})
	s.Do(201, ann, "PUT", "manuscripts/novel", "")
	claims := apitest.Must(s.Secret.Verify(shareLink(s, ann, "novel", "write").Token, time.Now()))
	claims.Book = auth.Book{}
	old := s.Secret.Mint(claims)
	links := []string{old, shareLink(s, old, "novel", "write").Token}
	writesBesideANewLink := func() bool {
		both := old + " " + shareLink(s, ann, "novel", "comment").Token
		return !s.Synced(s.Laptop(client.Options{Token: both}), "novel").Status().CommentOnly
	}
	apitest.Must(s.Servers[0].Call(s.Ctx, "novel", link.Discard, 0))
	for _, token := range links {
		typeAs(s, token, "novel", "A poem.")
		typeAs(s, token, "novel/comments", "A remark.\n")
	}
	if !writesBesideANewLink() {
		t.Error("a new link to the same book has ended the old one")
	}

	s.Do(204, s.Admin, "DELETE", "manuscripts/novel", "")
	s.Do(201, ann, "PUT", "manuscripts/novel", "")
	for range 2 {
		typeAs(s, ann, "novel", "A secret.")
		for _, token := range links {
			s.Do(404, token, "GET", "manuscripts/novel/content", "")
			refusedOpening(t, s, token, "novel")
			refusedOpening(t, s, token, "novel/comments")
		}
		if writesBesideANewLink() {
			t.Error("the old link adds to a new one's rights")
		}
		apitest.Must(s.Servers[0].Call(s.Ctx, "novel", link.Discard, 0))
	}
}
