package api_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/flaw"
	"github.com/stetsync/stet/internal/manuscriptlog"
)

// answerTo is send, with the whole answer.
func (s *mortalSite) answerTo(key, call string) *httptest.ResponseRecorder {
	req, w := requestOf(s.fill(call)), httptest.NewRecorder()
	req.Header = http.Header{"Authorization": {"Bearer " + s.Admin}, api.KeyHeader: {key}, "If-Match": {"*"}}
	apitest.RepeatPath(req)
	s.Handler(0).ServeHTTP(w, req)
	return w
}

// playKeys makes small edits, each in a paragraph of its own, and repeats those with keys at any later time. A laptop reads them all,
// and so brings back what a restore has lost. Each is made at most once, and an answer that is no repeat's has made it.
func playKeys(t *testing.T, seed uint64) error {
	const calls = 12
	random, s := rand.New(rand.NewPCG(seed, 4)), startClocked(t, 1)
	var book strings.Builder
	for i := range calls {
		fmt.Fprintf(&book, "Paragraph %d has its end%d.\n\n", i, i)
	}
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content?force=true", book.String())
	laptop := s.Laptop(client.Options{})
	m, file := s.Synced(laptop, "book"), s.Do(200, s.Admin, "POST", "backups", "")
	catchUp := func() {
		laptop.SetOffline(false)
		s.Eventually("the laptop has what the service has", func() bool { return m.Status().Unsaved == 0 && m.Text() == readBook(s.Site).Text() })
		laptop.SetOffline(true)
	}
	times := func(i int) int { return strings.Count(readBook(s.Site).Text(), fmt.Sprintf("w%dx", i)) }
	var keyed []int
	var story []string
	for made, restoresAt := 0, 3+random.IntN(6); made < calls; {
		i, key := made, ""
		switch n := random.IntN(8); {
		case made == restoresAt:
			catchUp()
			s.restore(file, time.Hour)
			story, restoresAt = append(story, "restore"), -1
			continue
		case n == 0:
			s.Stop()
			s.startOn(s.disk.Clone())
			story = append(story, "restart")
			continue
		case n < 4 && len(keyed) > 0:
			i = keyed[random.IntN(len(keyed))]
			key = fmt.Sprint("key", i)
		case n < 7:
			key, keyed = fmt.Sprint("key", i), append(keyed, i)
			fallthrough
		default:
			made++
		}
		story = append(story, fmt.Sprint(i, key))
		before := times(i)
		w := s.answerTo(key, fmt.Sprintf(`POST /edits {"edits":[{"suffix":"end%d.","replace":"w%dx "}]}`, i, i))
		isRepeat := w.Header().Get(api.RepeatedHeader) == "true"
		if w.Code != 200 || times(i) != 1 || isRepeat != (before == 1) || w.Body.String() != `{"results":[{"status":"applied"}]}`+"\n" {
			return fmt.Errorf("after %q, it gets %s, and its word has gone from %d times to %d", story, w.Body, before, times(i))
		}
	}
	catchUp()
	for i := range calls {
		if times(i) != 1 {
			return fmt.Errorf("after %q, word %d is there %d times: %q", story, i, times(i), readBook(s.Site).Text())
		}
	}
	return nil
}

func TestEachKeyTakesEffectOnce(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			check(t, playKeys(t, seed))
		})
	}
}

func TestTheLawOfKeysCatchesARepeatThatIsAdopted(t *testing.T) {
	defer flaw.Plant(t, flaw.AdoptRepeats)()
	for seed := range uint64(12) {
		if err := playKeys(t, seed); err != nil && strings.Contains(err.Error(), "2 times") {
			return
		}
	}
	t.Error("the flaw went unnoticed")
}

func TestTheAnswerToARepeatSaysSo(t *testing.T) {
	for _, writing := range writingCalls {
		call := writing[0]
		if regexp.MustCompile(` /v1/|image|/share|/cut|/anchors/drop`).MatchString(call) {
			continue // these are of no one manuscript, or log no receipt in it
		}
		t.Run(call, func(t *testing.T) {
			t.Parallel()
			s := startMortal(t, 1)
			call = s.fill(call)
			for _, want := range []string{"", "true"} {
				if w := s.answerTo("key", call); w.Code >= 300 || w.Header().Get(api.RepeatedHeader) != want {
					t.Errorf("it gets %d with %q, and not %q", w.Code, w.Header().Get(api.RepeatedHeader), want)
				}
			}
		})
	}
}

func TestTheTrashDoesNotRefuseTheRepeatOfACallThatWasMade(t *testing.T) {
	t.Parallel()
	s := startMortal(t, 1)
	calls := []string{`POST /edits {"edits":[{"suffix":"rained","replace":"had "}]}`, `POST /threads/t/remarks {"text":"Hm."}`}
	for _, call := range calls {
		s.send(0, "made", call)
	}
	s.send(0, "", "POST /trash")
	for _, call := range calls {
		if repeat, other := s.answerTo("made", call).Code, s.answerTo("new", call).Code; repeat != 503 || other != 404 {
			t.Errorf("%s gets %d as a repeat, and otherwise %d", call, repeat, other)
		}
	}
}

func TestATrashingThatIsRepeatedAfterARestoreUndoesNoLaterCall(t *testing.T) {
	t.Parallel()
	s := startClocked(t, 1)
	laptop := s.Laptop(client.Options{})
	m, file := s.Synced(laptop, "book"), s.Do(200, s.Admin, "POST", "backups", "")
	laptop.SetOffline(true)
	s.send(0, "key", "POST /trash")
	s.send(0, "", "POST /untrash")
	laptop.SetOffline(false)
	check(t, m.Insert(m.Len(), "."), m.WaitSynced(s.Ctx))
	laptop.SetOffline(true)
	s.restore(file, time.Hour)
	s.send(0, "key", "POST /trash")
	laptop.SetOffline(false)
	s.Eventually("its state is adopted", func() bool { return ledgerOf(s.Site, "book").Adopted > 0 })
	expectBook(t, s.Site, "Let it stand END.")
}

func TestAnyOtherWriteEndsTheCoverOfAGoProgramsCall(t *testing.T) {
	s := startWith(t, "The colour.")
	var loses atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && loses.Swap(false) {
			s.Handler(0).ServeHTTP(httptest.NewRecorder(), r)
			w.WriteHeader(http.StatusBadGateway)
		} else if r.Method == http.MethodPost {
			w.Header().Set(api.ArchivedHeader, "false")
			s.Handler(0).ServeHTTP(w, r)
		}
	}))
	defer proxy.Close()
	laptop := s.Laptop(client.Options{Servers: []string{proxy.URL}})
	replace := func(old, new string, isLost bool) client.Edited {
		loses.Store(isLost)
		answer, err := laptop.Edit(s.Ctx, "book", []client.Edit{client.Replace("", old, "", new)}, client.EditOptions{})
		if (err != nil) != isLost {
			t.Fatal(err)
		}
		return answer
	}
	replace("colour", "hue", true)
	if answer := replace("colour", "hue", false); answer.Written != (client.Written{Repeated: true, NotArchived: true}) {
		t.Errorf("a plain repeat gets %+v", answer)
	}
	for _, isLost := range []bool{false, true} {
		replace("hue", "colour", true)
		replace("colour", "hue", isLost)
		if answer := replace("hue", "colour", false); answer.Repeated {
			t.Errorf("a later call gets %+v", answer)
		}
		expectBook(t, s, "The colour.")
		replace("colour", "hue", false)
	}

	check(t, laptop.Trash(s.Ctx, "book"))
	loses.Store(true)
	if laptop.Untrash(s.Ctx, "book") == nil {
		t.Fatal("its answer was not lost")
	}
	check(t, laptop.Trash(s.Ctx, "book"), laptop.Untrash(s.Ctx, "book"))
	expectBook(t, s, "The hue.")
}

func TestANameThatIsMadeHasAHigherRevision(t *testing.T) {
	t.Parallel()
	s, had := startMortal(t, 1), uint64(0)
	for _, call := range []string{"PUT 2", "DELETE 2", "PUT 2", "PUT 2/content Words.", "POST 2/trash", "DELETE 2", "PUT 2"} {
		s.send(0, "", call)
		if now := ledgerOf(s.Site, "book2").Revision(); now <= had {
			t.Fatalf("%s takes it from %d to %d", call, had, now)
		} else {
			had = now
		}
	}
}

func TestAnEditWithANullOrACarriageReturnIsRefused(t *testing.T) {
	s := startWith(t, "It rained.")
	for _, body := range []string{
		`{"suggest":null,"edits":[{"quote":"rained","replace":"snowed"}]}`, `{"edits":[{"prefix":"It ","quote":null,"replace":"snowed"}]}`,
		`{"edits":[{"quote":"rained","replace":"one\r\ntwo"}]}`, `{"edits":[{"quote":"rained","replace":"one\u0000"}]}`,
	} {
		s.Do(400, s.Admin, "POST", "manuscripts/book/edits", body)
	}
	expectBook(t, s, "It rained.")
}

func TestCallsWithoutKeysPushNoKeyOut(t *testing.T) {
	t.Parallel()
	s := startMortal(t, 1)
	s.send(0, "ann", `PATCH  {"title":"Draft"}`)
	s.send(0, "", `PATCH  {"title":"Proofs"}`)
	for i := range manuscriptlog.MaxReceipts + 1 {
		words := [2]string{"rained", "snowed"}
		if got := s.send(0, "", fmt.Sprintf(`POST /edits {"edits":[{"quote":%q,"replace":%q}]}`, words[i%2], words[1-i%2])); !strings.Contains(got, "applied") {
			t.Fatal(got)
		}
	}
	if s.send(0, "ann", `PATCH  {"title":"Draft"}`); ledgerOf(s.Site, "book").Details.Title() != "Proofs" {
		t.Error("the repeat has set the title again")
	}
}
