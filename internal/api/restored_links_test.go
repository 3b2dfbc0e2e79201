package api_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/server/servertest"
	"github.com/stetsync/stet/internal/store"
)

// backUpSite returns a function that replaces the site with its present state, in a recovery.
func backUpSite(s *apitest.Site) (restore func()) {
	file := s.Do(200, s.Admin, "POST", "backups", "")
	return func() {
		s.Stop()
		cfg := server.Config{Store: new(store.Memory), Partitions: 1, KeepVersions: time.Hour}
		apitest.Must(backup.Restore(s.Ctx, strings.NewReader(file), backup.Target{Store: cfg.Store, Partitions: 1, Recovery: time.Hour}, func(int, int) {}))
		s.Start(cfg)
	}
}

func TestAfterARestoreALinkOpensOnlyItsOwnBook(t *testing.T) {
	s := start(t, 1)
	ann, cal := s.Token("ann", grants{"*": auth.Write}), s.Token("cal", grants{"*": auth.Write})
	s.Do(200, cal, "PUT", "manuscripts/kept/content", "A poem.")
	restore, links := backUpSite(s), map[string]string{}
	for _, name := range []string{"kept", "taken"} {
		s.Do(200, ann, "PUT", "manuscripts/"+name+"/content?force=true", "A draft.")
		links[name] = shareLink(s, ann, name, "write").Token
	}
	restore()
	s.Do(200, s.Admin, "DELETE", "recovery", "")
	typeAs(s, cal, "taken", "A secret.")
	typeAs(s, ann, "taken", "Nice.")

	s.Do(404, links["taken"], "GET", "manuscripts/taken/content", "")
	refusedOpening(t, s, links["taken"], "taken")
	refusedOpening(t, s, links["taken"], "taken/comments")
	typeAs(s, links["kept"], "kept", "More.")
}

func TestInARecoveryALinkReadsNoEarlierBookButBringsItsOwnBack(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", "manuscripts/memoir/content", "A secret.")
	restore := backUpSite(s)
	s.Do(204, s.Admin, "DELETE", "manuscripts/memoir", "")
	s.Do(200, s.Admin, "PUT", "manuscripts/memoir/content", "A draft.")
	link := shareLink(s, s.Admin, "memoir", "write").Token
	guest := s.Laptop(client.Options{Token: link})
	s.Synced(guest, "memoir")
	guest.SetOffline(true)
	restore()

	for _, name := range []string{"memoir", "memoir/comments"} {
		newcomer := new(servertest.Tap)
		s.Servers[0].AcceptLaptop(newcomer).Receive(slices.Concat(protocol.Frame{Kind: protocol.FrameAuth, Data: []byte(link)}.Append(nil),
			servertest.OpenFrame(1, name), servertest.DataFrame(servertest.Hello(1)), servertest.DataFrame(servertest.AskToRead(1))))
		s.Eventually("a new laptop is told to wait", func() bool { return newcomer.Count("no writer has brought") > 0 })
	}
	guest.SetOffline(false)
	s.Eventually("the guest's book is back", func() bool {
		text, _ := s.Export("memoir")
		return strings.Contains(text, "A draft.")
	})
	typeAs(s, link, "memoir", "More.")
}

func TestAGuestBringsBackABookThatARestoreLostWhole(t *testing.T) {
	s := start(t, 1)
	restore, guests := backUpSite(s), map[string]*client.Laptop{}
	for _, name := range []string{"early", "late"} {
		s.Do(200, s.Admin, "PUT", "manuscripts/"+name+"/content", "A draft.")
		guests[name] = s.Laptop(client.Options{Token: shareLink(s, s.Admin, name, "write").Token})
		s.Synced(guests[name], name)
		guests[name].SetOffline(true)
	}
	restore()
	bringBack := func(name string) {
		m := s.Synced(s.Laptop(client.Options{}), name)
		guests[name].SetOffline(false)
		s.Eventually("it is back", func() bool { return strings.Contains(m.Text(), "A draft.") })
	}
	bringBack("early")
	s.Do(200, s.Admin, "DELETE", "recovery", "")
	m := s.Synced(guests["early"], "early")
	apitest.Must(0, m.Insert(1, "More."))
	apitest.Must(0, m.WaitSaved(s.Ctx))
	bringBack("late")
}
