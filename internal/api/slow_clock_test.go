package api_test

import (
	"testing"
	"time"

	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

func TestAServerThatIsBehindTheStoresMakesNoVersionThatHasExpired(t *testing.T) {
	t.Parallel()
	const month = 30 * 24 * time.Hour
	st, byTheStores := new(store.Memory), func() time.Time { return time.Now().Add(2 * month) }
	s := apitest.New(t, 1).Start(server.Config{Store: st, Partitions: 1, KeepVersions: month, HearClocks: true})
	go host.TellTime(t.Context(), st, "store", byTheStores)
	s.Eventually("the server has heard the time", func() bool { return time.Until(s.Servers[0].Date()) > month })
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "Ann's work.")
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content?force=true", "The wrong file.")
	kept := apitest.JSON[api.Versions](s.Do(200, s.Admin, "GET", "manuscripts/book/versions", "")).Versions
	if len(kept) == 0 || kept[0].Expires.Before(byTheStores()) {
		t.Errorf("the versions are %+v", kept)
	}
}
