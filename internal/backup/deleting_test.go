package backup_test

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

// lateComments is a store that calls a function before it first reads the comments' file.
type lateComments struct {
	store.Store
	once   sync.Once
	before func()
}

func (s *lateComments) Read(ctx context.Context, log store.Log, from uint64) ([]store.Record, error) {
	if log == (store.Log{Kind: store.Manuscript, Name: "book/comments"}) {
		s.once.Do(s.before)
	}
	return s.Store.Read(ctx, log, from)
}

func TestABookThatIsDeletedDuringABackupIsNotPartedFromItsComments(t *testing.T) {
	t.Parallel()
	for _, isMadeAgain := range []bool{false, true} {
		for _, pins := range []bool{false, true} {
			t.Run(fmt.Sprint("made again ", isMadeAgain, ", pins ", pins), func(t *testing.T) {
				t.Parallel()
				st := memory()
				s := apitest.New(t, 1).Start(server.Config{Store: st, Partitions: 2})
				write := func(words string) {
					s.Do(200, s.Admin, "PUT", "manuscripts/book/content?format=text", words)
					s.Do(201, s.Admin, "POST", "manuscripts/book/threads", fmt.Sprintf(`{"at":1,"quote":%q,"text":"Why?"}`, words))
				}
				write("Rain")
				for _, name := range []string{"book", "book%2Fcomments"} { // so that their files have them
					s.Do(200, s.Admin, "POST", "manuscripts/"+name+"/cut", "")
				}
				during := &lateComments{Store: st, before: func() {
					time.Sleep(200 * time.Millisecond) // in which a book that is copied by itself would be written
					if s.Do(204, s.Admin, "DELETE", "manuscripts/book", ""); isMadeAgain {
						write("Snow")
					}
					for _, name := range []string{"book", "book/comments"} {
						s.Eventually("its file has the deletion", func() bool {
							head, _, err := catalog.FileOf(st, name).Read(s.Ctx)
							return err == nil && head.Ledger.Erasures > 0
						})
					}
				}}
				var owners backup.Owners
				if pins {
					owners = s.Servers[0]
				}
				var b bytes.Buffer
				if err := backup.Write(s.Ctx, &b, during, owners); err != nil {
					t.Fatal(err)
				}
				to := memory()
				apitest.Must(backup.Restore(s.Ctx, &b, into(to, 2), quiet))
				restored := apitest.Must(catalog.Open(s.Ctx, to))
				book, comments := apitest.Must(restored.Ledger(s.Ctx, "book")), apitest.Must(restored.Ledger(s.Ctx, "book/comments"))
				if book.Incarnation() != comments.Incarnation() {
					t.Errorf("the book has the incarnation %d, and its comments %d", book.Incarnation(), comments.Incarnation())
				}
			})
		}
	}
}
