package api_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

// In a recovery, one laptop may bring a comment's anchor back days before another brings its thread.
func TestUncommentingWaitsForTheThreadsThatARecoveryMayBring(t *testing.T) {
	st := new(store.Memory)
	apitest.Must(recovery.Change(t.Context(), st, func(r *recovery.Setting) { r.ID, r.Until = 7, time.Now().Add(time.Hour) }))
	s := apitest.New(t, 1).Start(server.Config{Store: st, Partitions: 1})
	changeOnLaptop(s, "book", func(m *client.Manuscript) {
		m.Edit(delta.Delta{{Insert: "honest", Attributes: delta.Attributes{{Type: "comment", Name: "c1", Value: "true"}}}})
		m.Edit(delta.Delta{{Insert: "hostile", Attributes: delta.Attributes{{Type: "comment", Name: "c2", Value: "true"}}}})
	})
	if answer := s.Do(409, s.Admin, "POST", "manuscripts/book/uncomment", ""); !strings.Contains(answer, "--end") {
		t.Errorf("it answers %s", answer)
	}
	addCommentLines(s, `{"thread":"c1","id":"a","at":1600000000000,"by":"Ann","text":"Really?"}`)
	s.Do(409, s.Admin, "POST", "manuscripts/book/uncomment", "")

	s.Do(200, s.Admin, "DELETE", "manuscripts/book/recovery", "")
	s.Do(200, s.Admin, "POST", "manuscripts/book/uncomment", "")
	if commented := textUnder(readBook(s), "comment", ""); commented != "honest" {
		t.Errorf("the comments are on %q", commented)
	}
}
