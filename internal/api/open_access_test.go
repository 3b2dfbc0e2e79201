package api_test

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/link"
)

func TestACommenterTypesIntoNoChapterThatIsNamedLikeABooksComments(t *testing.T) {
	knownbug.Open(t, "GR6", "the chapter has Cy's words")
	s := start(t, 1)
	s.Do(201, s.Admin, "PUT", "manuscripts/handbook", "")
	s.Do(200, s.Admin, "PUT", "manuscripts/handbook%2Fcomments/content", "Be kind.")
	cys := s.Synced(s.Laptop(client.Options{Token: s.Token("cy", grants{"handbook*": auth.Comment})}), "handbook/comments")
	if cys.Insert(1, "Do not ") == nil {
		apitest.Must(0, cys.WaitSaved(s.Ctx))
	}
	if strings.Contains(s.Do(200, s.Admin, "GET", "manuscripts/handbook%2Fcomments/content", ""), "Do not") {
		t.Error("the chapter has Cy's words")
	}
}

func TestAGuestIsNeverRefusedAWithdrawal(t *testing.T) {
	knownbug.Open(t, "GR12", "guests have withdrawn 200 links")
	s := start(t, 1)
	guest := shareLink(s, s.Admin, "novel", "read").Token
	for range 201 {
		s.Do(204, guest, "POST", "unshare", marshal(api.Link{Token: shareLink(s, guest, "novel", "read").Token}))
	}
}

// Only a cut erases deleted text.
func TestABookIsCutDuringARecovery(t *testing.T) {
	knownbug.Open(t, "KN155", "there was no cut")
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", "manuscripts/novel/content", "A poem.")
	backUpSite(s)()
	s.Do(200, s.Admin, "PUT", "manuscripts/novel/content?force=true", "A poem. A secret.")
	s.Do(200, s.Admin, "PUT", "manuscripts/novel/content?force=true", "A poem.")
	deleted := apitest.Must(s.Servers[0].Call(s.Ctx, "novel", link.Stat, 0)).Ledger.Index
	_, err := s.Servers[0].Call(s.Ctx, "novel", link.Cut, 0)
	if apitest.Must(s.Servers[0].Call(s.Ctx, "novel", link.Stat, 0)).Ledger.Checkpoint < deleted {
		t.Errorf("there was no cut: %v", err)
	}
}
