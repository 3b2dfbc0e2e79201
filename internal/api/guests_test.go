package api_test

import (
	"testing"

	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
)

func TestTwoGuestsWhoGiveOneNameAreTwoPeople(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", "manuscripts/novel/content", "Hello")
	link := shareLink(s, s.Admin, "novel", "comment").Token
	asMaria := func() string {
		return apitest.JSON[api.Link](s.Do(200, link, "POST", "guest", `{"name":"Maria"}`)).Token
	}
	first, second := asMaria(), asMaria()
	id := apitest.JSON[struct{ ID string }](s.Do(201, first, "POST", "manuscripts/novel/threads", `{"at":1,"quote":"Hello","text":"Cut this."}`)).ID
	remark := "manuscripts/novel/threads/" + id + "/remarks/" + id
	s.Do(403, second, "PATCH", remark, `{"text":"Keep this."}`)
	s.Do(204, first, "PATCH", remark, `{"text":"Keep this."}`)
}

func TestAGuestCanWithdrawEveryLinkThatItHasMade(t *testing.T) {
	s := startWith(t, "A poem.")
	ann := s.Token("ann", grants{"book": auth.Write})
	share := func(token string) string { return shareLink(s, token, "book", "read").Token }
	guest := share(ann)
	links := []string{share(guest)}
	for range 999 {
		links = append(links, share(guest))
	}
	for _, token := range []string{guest, links[0]} {
		s.Do(429, token, "POST", "manuscripts/book/share", `{"level":"read"}`)
	}
	share(share(ann))
	for _, link := range links {
		s.Do(204, guest, "POST", "unshare", marshal(api.Link{Token: link}))
	}
}

func TestNobodyKeepsASharerFromWithdrawingALink(t *testing.T) {
	s := start(t, 1)
	ann := s.Token("ann", grants{"novel": auth.Write})
	share := func(token string) string { return shareLink(s, token, "novel", "read").Token }
	unshare := func(status int, caller, token string) {
		s.Do(status, caller, "POST", "unshare", marshal(api.Link{Token: token}))
	}
	hostile, other := share(ann), share(ann)
	for range 200 {
		unshare(204, hostile, share(hostile))
		unshare(204, ann, share(ann))
	}
	unshare(204, other, share(other))
	unshare(204, ann, hostile)
	s.Do(401, hostile, "GET", "manuscripts", "")
}
