package api_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/versions"
)

func TestDeletionsThatWereUndoneAndMovedPastCanBeGathered(t *testing.T) {
	const drafts = 60
	s := startWith(t, "First. Last.")
	write(s, func(m *client.Manuscript) {
		for i := range drafts {
			words := pageOfText(fmt.Sprint("draft", i))
			check(t, m.Insert(8, words), m.Delete(8, len(words)))
			if i%3 == 0 {
				check(t, errorOf(m.Undo()), errorOf(m.Redo()), m.Move(1, 2, 6))
			}
		}
	})
	stored, log := apitest.Must(s.Servers[0].Read(s.Ctx, "book")), versions.Of(new(store.Memory), "book")
	check(t, log.KeepAllMoments(func() (context.Context, context.CancelFunc) { return s.Ctx, func() {} }, time.Nanosecond, stored.StoredLog, time.Now(), time.Hour))
	all := ""
	for _, log := range []versions.Log{log, s.Servers[0].Versions("book")} { // the server may have cut some away already
		set := apitest.Must(log.Load(s.Ctx))
		for _, v := range set.List() {
			all += apitest.Must(set.Read(v.ID)).Text()
		}
	}
	for i := range drafts {
		if !strings.Contains(all, pageOfText(fmt.Sprint("draft", i))) {
			t.Errorf("no version has draft %d", i)
		}
	}
}
