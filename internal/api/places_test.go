package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/server"
)

func TestImportsThatWaitForTheirTurnHoldUpNoExport(t *testing.T) {
	api.SetTurn(t, time.Hour)
	for size, text := range map[string]string{"small": "Text.\n", "large": strings.Repeat("x", 200_000) + "\n"} {
		t.Run(size, func(t *testing.T) {
			s := start(t, 1)
			s.Do(200, s.Admin, "PUT", "manuscripts/other/content", text)
			s.Do(201, s.Admin, "PUT", "manuscripts/book", "")
			first := apitest.Must(api.NewImport(s.Servers[0], s.Admin, "book"))
			allSucceed(t, first.TakeTurn(s.Ctx))
			var waiting sync.WaitGroup
			for range 3 {
				waiting.Go(func() {
					req := apitest.Must(http.NewRequest("PUT", s.URLs[0]+"/v1/manuscripts/book/content?force=true", strings.NewReader(text)))
					req.Header.Set("Authorization", "Bearer "+s.Admin)
					resp := apitest.Must(http.DefaultClient.Do(req))
					if resp.Body.Close(); resp.StatusCode != 200 {
						t.Errorf("an import gets %s", resp.Status)
					}
				})
			}
			for range 10 { // by which time the imports have most likely arrived
				s.Do(200, s.Admin, "GET", "manuscripts/other/content", "")
			}
			allSucceed(t, first.Finish(s.Ctx, "First."))
			waiting.Wait()
			if got := s.Do(200, s.Admin, "GET", "manuscripts/book/content", ""); got != text {
				t.Errorf("it reads %.40q, with %d bytes", got, len(got))
			}
		})
	}
}

// The link is stored once, and an export repeats it on each piece of the text.
func TestASmallTextCanHaveALargeExport(t *testing.T) {
	s := start(t, 1)
	book := s.Synced(s.Laptop(client.Options{}), "book")
	allSucceed(t, book.Insert(0, strings.Repeat("x\n", 300)))
	address := "https://example.com/" + strings.Repeat("a", 2000)
	allSucceed(t, book.Mark(0, 600, delta.Attribute{Type: "link", Value: fmt.Sprintf("%q", address)}))
	allSucceed(t, book.WaitSaved(s.Ctx))
	if got := strings.Count(s.Do(200, s.Admin, "GET", content+"html", ""), address); got != 300 {
		t.Errorf("the export has %d links", got)
	}
}

func TestAnImportGoesOnIfItsManuscriptGrowsWhileItWaits(t *testing.T) {
	api.SetTurn(t, time.Hour) // which all tests share, so this one runs alone
	s := apitest.New(t, 1).Start(server.Config{KeepVersions: time.Hour})
	s.Do(201, s.Admin, "PUT", "manuscripts/book", "")
	first := apitest.Must(api.NewImport(s.Servers[0], s.Admin, "book"))
	allSucceed(t, first.TakeTurn(s.Ctx))
	var second sync.WaitGroup
	second.Go(func() { s.Do(200, s.Admin, "PUT", "manuscripts/book/content?force=true", "Second.\n") })
	s.Eventually("the second import waits", func() bool {
		return len(apitest.JSON[api.Manuscript](s.Do(200, s.Admin, "GET", "manuscripts/book", "")).Pins) == 2
	})
	allSucceed(t, first.Finish(s.Ctx, strings.Repeat("x", 200_000)))
	second.Wait()
	if got := s.Do(200, s.Admin, "GET", "manuscripts/book/content", ""); got != "Second.\n" {
		t.Errorf("it reads %.40q", got)
	}
}
