package api_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

func TestAnImportThatIsRepeatedBeforeItsAnswerAddsItsTextOnce(t *testing.T) {
	s := start(t, 2)
	for i := range 5 {
		body := fmt.Sprint("Draft ", i, ".\n")
		var repeats sync.WaitGroup
		for _, server := range append(s.URLs[:2:2], s.URLs...) {
			repeats.Go(func() {
				req := apitest.Must(http.NewRequest("PUT", server+"/v1/manuscripts/book/content?force=true", strings.NewReader(body)))
				req.Header.Set("Authorization", "Bearer "+s.Admin)
				apitest.Must(http.DefaultClient.Do(req)).Body.Close()
			})
		}
		repeats.Wait()
		if got := s.Do(200, s.Admin, "GET", "manuscripts/book/content", ""); got != body {
			t.Fatalf("got %q, want %q", got, body)
		}
	}
}

func TestASlowImportIsNotOvertakenOnItsOwnServer(t *testing.T) {
	t.Parallel()
	s, st, _ := watchedSite(t)
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "A draft.")
	stalled, goOn := make(chan struct{}), make(chan struct{})
	st.watch(func(log store.Log) error {
		if log == versionsOfBook { // the import has its turn, and has sent nothing
			st.unwatch()
			close(stalled)
			<-goOn
		}
		return nil
	})
	first := inBackground(s, "PUT", "manuscripts/book/content?force=true", "The first.")
	<-stalled
	second := inBackground(s, "PUT", "manuscripts/book/content?force=true", "The second.")
	s.Do(200, s.Admin, "GET", "manuscripts/book", "") // by which time the second has most likely arrived
	close(goOn)
	if a, b := <-first, <-second; a != 200 || b != 200 {
		t.Errorf("the imports get %d and %d", a, b)
	}
	if got := s.Do(200, s.Admin, "GET", "manuscripts/book/content", ""); got != "The second.\n" {
		t.Errorf("it reads %q", got)
	}
}

// stallImport starts an import on the first server, and returns once that has compared its file with the text, and sent nothing.
func stallImport(s *apitest.Site, st *watchedStore, query, body string) (goOn func() (status int)) {
	stalled, resume := make(chan struct{}), make(chan struct{})
	st.watch(func(log store.Log) error {
		if log == versionsOfBook {
			st.unwatch()
			close(stalled)
			<-resume
		}
		return nil
	})
	status := inBackground(s, "PUT", "manuscripts/book/content?"+query, body)
	<-stalled
	return func() int {
		close(resume)
		return <-status
	}
}

func twoWatchedServers(t *testing.T) (*apitest.Site, *watchedStore) {
	st := &watchedStore{Store: new(store.Memory)}
	return apitest.New(t, 2).Start(server.Config{Store: st, Partitions: 2, KeepVersions: time.Hour}), st
}

// The second import neither waits for the first nor retires it.
func TestAnImportThatAnotherServerOvertakesIsPlannedAgain(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		second []string
		status int
		want   string
	}{
		"the same file":   {[]string{"old", "very old"}, 200, "The very old man slept by the sea."},
		"the same change": {[]string{"old", "very old", "sea", "lake"}, 200, "The very old man slept by the lake."},
		"another change":  {[]string{"sea", "lake"}, 200, "The very old man slept by the lake."},
		"a rival change":  {[]string{"old", "quite old"}, 412, "The quite old man slept by the sea."},
		"a long chapter":  {[]string{"sea.", "sea." + strings.Repeat(" On.", 100_000)}, 200, "The very old man slept by the sea." + strings.Repeat(" On.", 100_000)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, st := twoWatchedServers(t)
			s.Do(200, s.Admin, "PUT", content+"markdown", "The old man slept by the sea.")
			file := exportAs(s, "markdown")
			goOn := stallImport(s, st, "", replaceEach(t, file, "old", "very old"))
			s.Do(200, s.Admin, "PUT", content+"markdown", replaceEach(t, file, c.second...))
			if status, got := goOn(), readBook(s).Text(); status != c.status || got != "\n"+c.want || len(pins(s, "book")) > 0 {
				t.Errorf("it gets %d, and the book reads %.60q, with the pins %v", status, got, pins(s, "book"))
			}
		})
	}
}

func TestAnImportThatIsRetiredAddsNothingAndCountsForNothing(t *testing.T) {
	t.Parallel()
	for name, last := range map[string]string{"repeated": "listened", "edited further": "heard"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, st := twoWatchedServers(t)
			s.Do(200, s.Admin, "PUT", content+"markdown", "The minister spoke.\n\nNobody listened.")
			file := replaceEach(t, exportAs(s, "markdown"), "The ", "The corrupt ")
			goOn := stallImport(s, st, "", file) // it goes on to store its body
			s.Do(200, s.Admin, "DELETE", "manuscripts/book/laptops/"+pins(s, "book")[0].Laptop, "")
			s.Do(200, s.Admin, "POST", "manuscripts/book/cut", "")
			if status, got := goOn(), readBook(s).Text(); status != 503 || strings.Contains(got, "corrupt") {
				t.Fatalf("it gets %d, and the book reads %q", status, got)
			}
			visitOften(t, s)
			s.Do(200, s.Admin, "POST", "manuscripts/book/cut", "")
			s.Do(200, s.Admin, "PUT", content+"markdown", strings.Replace(file, "listened", last, 1))
			if got := readBook(s).Text(); got != "\nThe corrupt minister spoke.\nNobody "+last+"." {
				t.Errorf("it reads %q", got)
			}
		})
	}
}

func TestDeadImportsHoldUpNobody(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", content+"markdown", "A draft.")
	for i := range 10 {
		if dead := s.Importer("book"); i%2 == 0 { // the others' server is only paused
			dead.HangUp()
		}
	}
	if status, answer := tryCall(s, 8*time.Second, s.Admin, "PUT", content+"markdown&force=true", "A new draft."); status != 200 {
		t.Errorf("it gets %d: %s", status, answer)
	}
}

func TestImportsThatWaitForTheirTurnHoldUpNoExport(t *testing.T) {
	t.Parallel()
	for size, text := range map[string]string{"small": "Text.\n", "large": strings.Repeat("x", 200_000) + "\n"} {
		t.Run(size, func(t *testing.T) {
			s, st, _ := watchedSite(t)
			s.Do(200, s.Admin, "PUT", "manuscripts/other/content", text)
			s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "A draft.")
			goOn := stallImport(s, st, "force=true", "First.")
			var waiting []<-chan int
			for range 3 {
				waiting = append(waiting, inBackground(s, "PUT", "manuscripts/book/content?force=true", text))
			}
			for range 10 { // by which time the imports have most likely arrived
				s.Do(200, s.Admin, "GET", "manuscripts/other/content", "")
			}
			if got := []int{goOn(), <-waiting[0], <-waiting[1], <-waiting[2]}; !slices.Equal(got, []int{200, 200, 200, 200}) {
				t.Errorf("the imports get %v", got)
			}
			if got := s.Do(200, s.Admin, "GET", "manuscripts/book/content", ""); got != text {
				t.Errorf("it reads %.40q, with %d bytes", got, len(got))
			}
		})
	}
}
