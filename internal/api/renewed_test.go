package api_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

func TestARemarkThatFollowsARevocationAndANewTokenIsSignedWithANewKey(t *testing.T) {
	t.Parallel()
	s := apitest.New(t, 1).Start(server.Config{Store: new(store.Memory), Partitions: 1})
	mint := func(id string) string {
		return s.Secret.Mint(auth.Claims{Subject: "ann", ID: id, IssuedAt: time.Now(), Expires: time.Now().Add(time.Hour), Grants: grants{"novel*": auth.Write}})
	}
	s.Do(200, s.Admin, "PUT", "manuscripts/novel/content?format=markdown", "It rained.")
	laptop := s.Laptop(client.Options{Token: mint("first")})
	threads := apitest.Must(s.Synced(laptop, "novel").Threads(s.Ctx))
	s.Do(201, s.Admin, "POST", "revocations", `{"id":"first"}`)
	laptop.SetToken(mint("second"))
	apitest.Must(threads.Start(4, "rained", "Poured?"))
	var listed struct {
		Threads []struct{ Remarks []struct{ Author string } }
	}
	s.Eventually("the remark is saved", func() bool {
		apitest.Must(0, json.Unmarshal([]byte(s.Do(200, s.Admin, "GET", "manuscripts/novel/threads", "")), &listed))
		return len(listed.Threads) == 1
	})
	if author := listed.Threads[0].Remarks[0].Author; author != "ann" {
		t.Errorf("it is by %q", author)
	}
}
