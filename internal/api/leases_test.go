package api_test

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

func TestARevocationIsConfirmedOnlyOnceNoServerCanActOnItsToken(t *testing.T) {
	t.Parallel()
	for _, call := range []string{"revoke", "unshare", "unshare again"} {
		t.Run(call, func(t *testing.T) {
			t.Parallel()
			logs := new(store.Memory)
			s := apitest.New(t, 2).Start(server.Config{Store: logs, Partitions: 4})
			behind, itsLogs := apitest.New(t, 1), &deafStore{Store: logs}
			behind.Secret = s.Secret
			behind.Prepare = func(cfg *server.Config, _ *api.Access) { cfg.Alone, cfg.Leads = false, func(int) bool { return false } }
			behind.Start(server.Config{Store: itsLogs, Partitions: 4})
			s.Do(200, s.Admin, "PUT", "manuscripts/novel/content", "Hello")
			link := shareLink(s, s.Admin, "novel", "write")
			guests := s.Synced(behind.Laptop(client.Options{Token: link.Token}), "novel")

			itsLogs.deaf.Store(true)
			if call == "unshare again" { // the first call has got so far
				apitest.Must(logs.Append(s.Ctx, backup.Revocations, store.Pos{}, []byte(marshal(auth.Revocation{ID: link.ID}))))
			}
			if call == "revoke" {
				s.Do(201, s.Admin, "POST", "revocations", marshal(auth.Revocation{ID: link.ID}))
			} else {
				s.Do(204, s.Admin, "POST", "unshare", marshal(api.Link{Token: link.Token}))
			}
			apitest.Must(0, guests.Insert(1, "Too late. "))
			s.Eventually("the edit is saved, or the guest is sent away", func() bool { return guests.Status().Unsaved == 0 || !guests.Status().Online })
			if text, _ := s.Export("novel"); strings.Contains(text, "Too late") {
				t.Errorf("a revoked guest has written %q", text)
			}
		})
	}
}
