package api_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/server"
)

// The second server's pings fail at the handshake, while the store works for both.
func TestTheStatusNamesAnOwnerThatAServerCannotReach(t *testing.T) {
	t.Parallel()
	s := apitest.New(t, 2).Start(server.Config{})
	owner, cutOff := s.Servers[0], s.Servers[1]
	owner.AnnounceOwning()
	owner.CheckReach(s.Secret.NodeTLS())
	cutOff.CheckReach(auth.NewSecret().NodeTLS())
	s.Eventually("the status fails, and blames only that server", func() bool {
		var c api.Cluster
		if err := json.Unmarshal([]byte(s.Do(200, s.Admin, "GET", "cluster", "")), &c); err != nil {
			t.Fatal(err)
		}
		return !c.Healthy && len(c.Servers) == 2 && !slices.ContainsFunc(c.Servers, func(row api.Server) bool {
			return strings.Contains(row.Error, owner.Addr) != (row.Address == cutOff.Addr)
		})
	})
}
