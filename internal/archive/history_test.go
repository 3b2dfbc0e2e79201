package archive_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/versions"
)

func TestAuthorsHoursAndTheTrashComeBackFromTheArchiveUnlessTheyAreErased(t *testing.T) {
	var ahead atomic.Int64
	keeping, disk := catalog.Keeping{Authors: true, History: 24 * time.Hour}, new(store.Memory)
	p := startPress(t, server.Config{
		Store: disk, Partitions: 2, Keeping: func() (catalog.Keeping, bool) { return keeping, true },
		Wall: func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) },
	})
	p.ok(catalog.ChangeKeeping(p.Ctx, disk, func(k *catalog.Keeping) { *k = keeping }))
	p.Admin = p.Secret.Mint(auth.Claims{Subject: "root", Expires: time.Now().Add(24 * time.Hour), Grants: map[string]auth.Level{"*": auth.Admin}})
	p.put("novel", "The minister, a liar, spoke at length about the harbour.")
	p.put("draft", "In the trash.")
	p.cut("novel")
	ahead.Store(int64(2 * time.Hour))
	p.put("novel", "The minister spoke at length about the new harbour.")
	p.cut("novel")
	p.Do(204, p.Admin, "POST", "manuscripts/draft/trash", "")
	past := "manuscripts/novel/content?at=" + time.Now().Add(time.Hour).UTC().Format(time.RFC3339)
	authors := p.Do(200, p.Admin, "GET", "manuscripts/novel/authors", "")

	p.awaitArchive()
	p.loseAndRestore()
	if restored, _ := catalog.FollowKeeping(p.Ctx, p.cfg.Store)(); restored != keeping {
		t.Errorf("the setting is %+v", restored)
	}
	if got := p.Do(200, p.Admin, "GET", "manuscripts/novel/authors", ""); got != authors || strings.Count(got, `"root"`) < 3 {
		t.Errorf("the authors were %s, and are %s", authors, got)
	}
	if got := p.Do(200, p.Admin, "GET", past, ""); !strings.Contains(got, "a liar") {
		t.Errorf("it read %q", got)
	}
	p.Do(404, p.Admin, "GET", "manuscripts/draft", "")
	p.Do(204, p.Admin, "POST", "manuscripts/draft/untrash", "")
	p.Do(200, p.Admin, "GET", "manuscripts/draft", "")

	p.Do(204, p.Admin, "DELETE", "manuscripts/novel/versions", "")
	p.Do(404, p.Admin, "GET", past, "")
	if left := apitest.Must(versions.Of(p.archived("novel").Attached, "novel").Load(p.Ctx)).List(); len(left) > 0 {
		t.Errorf("the archive has %+v", left)
	}
}
