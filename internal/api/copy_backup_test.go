package api_test

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/versions"
)

func TestADeletedBookIsCopiedOutOfABackup(t *testing.T) {
	s := start(t, 1)
	writeOriginal(s)
	s.Do(201, s.Admin, "POST", "manuscripts/novel/versions", `{"name":"With the image"}`)
	whole := s.Do(200, s.Admin, "GET", "backup", "")
	s.Do(201, s.Admin, "POST", "backup/copy?from=novel&to=copy", whole)
	expectWholeCopy(t, s, "copy")

	s.Do(200, s.Admin, "PUT", "manuscripts/novel/content?force=true", "# One\n\nNo image.")
	stream, threads := s.Do(200, s.Admin, "GET", "backup", ""), threadsOf(s, "novel")
	s.Do(409, s.Admin, "POST", "backup/copy?from=novel&to=novel", stream)
	s.Do(404, s.Admin, "POST", "backup/copy?from=none&to=other", stream)
	s.Do(400, s.Admin, "POST", "backup/copy?from=novel&to=other", stream[:len(stream)-1])
	s.Do(400, s.Admin, "POST", "backup/copy?from=novel&to=other%2Fcomments", stream)
	s.Do(400, s.Admin, "POST", "backup/copy?from=novel", stream)
	s.Do(404, s.Admin, "GET", "manuscripts/other", "")

	s.Do(204, s.Admin, "DELETE", "manuscripts/novel", "")
	s.Do(201, s.Admin, "POST", "backup/copy?from=novel&to=novel", stream)
	if got := s.Synced(s.Laptop(client.Options{}), "novel").Text(); got != "\nOne\nNo image." || threadsOf(s, "novel") != threads {
		t.Errorf("it reads %q, with the threads %s", got, threadsOf(s, "novel"))
	}
	kept := apitest.JSON[api.Versions](s.Do(200, s.Admin, "GET", "manuscripts/novel/versions", "")).Versions
	named := kept[len(kept)-1]
	if len(kept) != 2 || named.Name != "With the image" || named.OtherBook {
		t.Fatalf("its versions are %+v", kept)
	}
	s.Do(200, s.Admin, "POST", "manuscripts/novel/versions/"+marshal(named.ID)+"/restore", "{}")
	expectWholeCopy(t, s, "copy")
	s.Do(200, s.Admin, "GET", "manuscripts/novel"+copiedImagePath, "")
	if recovery := s.Do(200, s.Admin, "GET", "recovery", ""); strings.Contains(recovery, `"open":true`) {
		t.Errorf("the recovery is %s", recovery)
	}
}

func TestACopyOutOfABackupHasTheVersionsThatWereDue(t *testing.T) {
	s := startDated(t, keepingAll)
	chapter := strings.Repeat("The lost chapter. ", 200)
	m := s.Synced(s.Laptop(client.Options{}), "book")
	check(t, m.Insert(0, "It rained. "+chapter), m.WaitSaved(s.Ctx))
	s.pass(2)
	check(t, m.Delete(len("It rained. "), len(chapter)), m.WaitSaved(s.Ctx))
	s.pass(0)
	stream := s.Do(200, s.Admin, "GET", "backup", "")
	s.ahead.Store(0) // a copy mints itself a token by the real clock
	s.Do(201, s.Admin, "POST", "backup/copy?from=book&to=copy", stream)

	has := map[versions.Reason]bool{}
	for _, v := range apitest.JSON[api.Versions](s.Do(200, s.Admin, "GET", "manuscripts/copy/versions?hourly=true", "")).Versions {
		has[v.Reason] = has[v.Reason] || strings.Contains(s.Do(200, s.Admin, "GET", "manuscripts/copy/versions/"+marshal(v.ID)+"/content", ""), "lost chapter")
	}
	if !has[versions.Deletion] || !has[versions.Hour] {
		t.Errorf("the copy's versions with the chapter are %v", has)
	}
}

func TestACopyThatFollowsAnEmptyOneBringsItsOwnVersions(t *testing.T) {
	s := start(t, 1)
	m := s.Synced(s.Laptop(client.Options{}), "book")
	check(t, m.Insert(0, "Words."), m.WaitSaved(s.Ctx))
	s.Do(201, s.Admin, "POST", "manuscripts/book/versions", `{"name":"Monday"}`)
	monday := s.Do(200, s.Admin, "GET", "backup", "")
	check(t, m.Delete(0, m.Len()), m.WaitSaved(s.Ctx))
	s.Do(200, s.Admin, "PATCH", "manuscripts/book/versions/1", `{"name":"Tuesday"}`)
	tuesday := s.Do(200, s.Admin, "GET", "backup", "")
	for _, stream := range []string{tuesday, tuesday, monday} {
		s.Do(201, s.Admin, "POST", "backup/copy?from=book&to=rescued", stream)
	}
	if all := s.Do(200, s.Admin, "GET", "manuscripts/rescued/versions", ""); strings.Count(all, "Monday") != 1 || strings.Count(all, "Tuesday") != 1 {
		t.Errorf("it has %s", all)
	}
}
