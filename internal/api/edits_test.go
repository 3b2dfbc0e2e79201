package api_test

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/manuscriptlog"
)

const editsPath = "manuscripts/book/edits"

func TestACopyEditorReadsAChapterAndSuggestsAndAWriterSettles(t *testing.T) {
	s := start(t, 2)
	s.Do(200, s.Admin, "PUT", content+"markdown", "# One\n\nShe will *recieve* it.\n\n# Two\n\nHe left.")
	ai, ann := s.Laptop(client.Options{Token: s.Token("ai", grants{"book": auth.Suggest})}), s.Laptop(client.Options{})
	outline := apitest.Must(ai.Outline(s.Ctx, "book"))
	for _, part := range []client.ReadOptions{{Section: "One"}, {From: outline[0].From + 1, To: outline[0].To - 1}} {
		if file := apitest.Must(ai.Read(s.Ctx, "book", "markdown", part)); string(file.Data) != "# One\n\nShe will *recieve* it.\n" || file.Version != "" {
			t.Errorf("%v reads %q", part, file)
		}
	}
	apitest.Must(ai.Read(s.Ctx, "book", "docx", client.ReadOptions{Section: "Two"}))

	fixes := []client.Edit{client.Replace("will ", "recieve", "", "receive"), client.Replace("left.", "", "", " Then")}
	made := apitest.Must(ai.Edit(s.Ctx, "book", fixes, client.EditOptions{Suggest: true})).Results
	more := []client.Edit{client.Append(made[1].Suggestion, 5, " he\ncame."), fixes[0]}
	if got := apitest.Must(ai.Edit(s.Ctx, "book", more, client.EditOptions{Suggest: true})).Results; fmt.Sprint(got) != "[{applied } {overlaps }]" {
		t.Errorf("going on gets %v", got)
	}
	open := apitest.Must(ann.Suggestions(s.Ctx, "book"))
	if len(open) != 2 || !strings.HasPrefix(open[0].ID, made[0].Suggestion) || open[0].Author != "ai" || open[0].Deleted != "recieve" || open[1].Inserted != " Then he\ncame." {
		t.Fatalf("the suggestions are %+v", open)
	}
	if own := apitest.Must(ai.Suggestions(s.Ctx, "book")); own[0].ID != made[0].Suggestion || own[1].ID != made[1].Suggestion {
		t.Errorf("their author has made %v, and is listed %+v", made, own)
	}
	verdicts := []client.Edit{client.Accept(open[0].ID), client.Reject(open[1].ID)}
	for _, outright := range [][]client.Edit{verdicts, fixes} {
		_, err := ai.Edit(s.Ctx, "book", outright, client.EditOptions{})
		if refusal, _ := errors.AsType[*client.FileError](err); refusal == nil || refusal.Status != 403 {
			t.Errorf("a token that only suggests gets %v", err)
		}
	}
	settled := apitest.Must(ann.Edit(s.Ctx, "book", verdicts, client.EditOptions{}))
	if got, _ := s.Export("book"); got != "# One\n\nShe will *receive* it.\n\n# Two\n\nHe left.\n" || settled.Revision != ledgerOf(s, "book").Revision() {
		t.Errorf("%+v leaves %q", settled, got)
	}
	if pins := apitest.JSON[api.Manuscript](s.Do(200, s.Admin, "GET", "manuscripts/book", "")).Pins; len(pins) > 0 {
		t.Errorf("the calls leave %+v", pins)
	}
}

func TestBadEditsAndPartsAreRefusedAndChangeNothing(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", content+"markdown", "# A\n\nword\n\n# A")
	const good = `{"quote":"word","replace":"x"},`
	for _, bad := range []string{`{}`, `{"quote":"A"}`, `{"replace":"A"}`, `{"quote":"A","replace":"","bold":true}`, `{"suggestion":"a"}`, `{"suggestion":"a","append":"x"}`,
		`{"quote":"A","replace":"\ud83d"}`, "{\"quote\":\"A\",\"replace\":\"\xe9\"}", `{"suggestion":"a","offset":1,"append":"\ude00"}`,
		`{"quote":"A","replace":""}]} {"edits":[`, `{"suggestion":"a","verdict":"maybe"}`, `{"suggestion":"a","offset":-1,"append":"x"}`, `{"suggestion":"a","verdict":"accept","quote":"A","replace":""}`} {
		s.Do(400, s.Admin, "POST", editsPath, `{"edits":[`+good+bad+`]}`)
	}
	s.Do(413, s.Admin, "POST", editsPath, `{"edits":[`+strings.Repeat(good, 64)+`{}]}`)
	s.Do(413, s.Admin, "POST", editsPath, `{"edits":[{"quote":"word","replace":"`+strings.Repeat("x", 1<<20)+`"}]}`)
	s.Do(413, s.Admin, "POST", editsPath, `{"edits":[{"quote":"word","replace":"`+strings.Repeat(`\n`, 1001)+`"}]}`)
	s.Do(404, s.Admin, "POST", "manuscripts/none/edits", `{"edits":[{"quote":"a","replace":""}]}`)
	s.Do(404, s.Admin, "GET", "manuscripts/none/outline", "")
	for query, status := range map[string]int{"section=B": 404, "section=A": 409, "section=A&to=1": 400, "from=2&to=1": 400, "from=x": 400, "from=-1": 400, "to=1&with_version=true": 400, "to=1&at=2020-01-01T00:00:00Z": 400, "from=99": 200} {
		s.Do(status, s.Admin, "GET", content+"markdown&"+query, "")
	}
	s.Do(400, s.Admin, "GET", "changes?cursor=AQ", "")
	if got := readBook(s).Text(); got != "\nA\nword\nA" || ledgerOf(s, "none").Exists() {
		t.Errorf("it reads %q", got)
	}
}

func TestAPartUnderThousandsOfCommentsIsReadAsTheWholeIs(t *testing.T) {
	s := start(t, 1)
	changeOnLaptop(s, "book", func(m *client.Manuscript) {
		apitest.Must(0, m.Insert(0, strings.Repeat("a", 1000)))
		for i := range 1000 {
			apitest.Must(0, m.Mark(i, 1000-i, delta.Attribute{Type: "comment", Name: fmt.Sprint(i), Value: "true"}))
		}
	})
	if s.Do(200, s.Admin, "GET", content+"delta&from=1", "") != s.Do(200, s.Admin, "GET", content+"delta", "") {
		t.Error("they differ")
	}
}

func TestTheLargestEditIsMadeAndRejected(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", content+"markdown", "*A* word.")
	laptop := s.Laptop(client.Options{})
	longest := client.Replace("", "A", "", strings.Repeat(strings.Repeat("x", 1000)+"\n", 1000))
	made := apitest.Must(laptop.Edit(s.Ctx, "book", []client.Edit{longest}, client.EditOptions{Suggest: true})).Results[0]
	apitest.Must(laptop.Edit(s.Ctx, "book", []client.Edit{client.Reject(made.Suggestion)}, client.EditOptions{}))
	if got, _ := s.Export("book"); made.Status != "applied" || got != "*A* word.\n" {
		t.Errorf("%v leaves %.100q", made, got)
	}
}

func TestAWordThatTwoServersRaceForIsChangedOnce(t *testing.T) {
	t.Parallel()
	s := startMortal(t, 2)
	for i, word := 0, "rained"; i < 20; i++ {
		call := fmt.Sprintf(`POST /edits {"edits":[{"quote":%q,"replace":"<%d>"}]}`, word, i)
		a, b := s.atOnce("", call, call)
		if word = fmt.Sprintf("<%d>", i); strings.Count(a+b, "applied") != 1 || readBook(s.Site).Text() != "\nIt "+word+" all day. Cut." {
			t.Fatalf("%s and %s leave %q", a, b, readBook(s.Site).Text())
		}
	}
}

// The servers are warm whenever they can be, and a whole export is always cold.
func TestWarmAndColdAnswersAreEqualThroughCutsRestoresAndReusedNames(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, random := startMortal(t, 2), rand.New(rand.NewPCG(seed, 0))
			away := s.Laptop(client.Options{})
			late := s.Synced(away, "book")
			away.SetOffline(true)
			for i := range 40 {
				word := fmt.Sprintf("<%d>", i)
				switch n := random.IntN(8); {
				case i == 20:
					apitest.Must(0, late.Insert(1, word))
					away.SetOffline(false)
					apitest.Must(0, late.WaitSaved(s.Ctx))
					away.Close()
				case n < 3:
					s.send(0, "", "POST /cut")
				case n < 5:
					typeAtTheEnd(s.Site, word)
				case n < 6:
					s.send(0, "", "POST /versions/1/restore {}")
				case n < 7 && i > 20:
					s.send(0, "", "DELETE")
					if got := s.send(random.IntN(2), "", "GET /outline"); got[:3] != "404" {
						t.Fatalf("a deleted book gets %s", got)
					}
					s.send(0, "", "PUT /content Another "+word)
				}
				before := s.send(0, "", "GET /content?format=text")[4:]
				answer := s.send(random.IntN(2), "", fmt.Sprintf(`POST /edits {"suggest":%t,"edits":[{"prefix":%q,"replace":"+"},{"quote":"?","replace":"!"}]}`, i%2 == 0, before))
				cold, warm := s.send(0, "", "GET /content?format=delta"), s.send(random.IntN(2), "", "GET /content?format=delta&from=0")
				if cold != warm || s.send(0, "", "GET /content?format=text")[4:] != before+"+" {
					t.Fatalf("step %d: %q gets %s, and reads\n%s cold and\n%s warm", i, before, answer, cold, warm)
				}
			}
		})
	}
}

func TestTheReceiptsOfManyEditsDoNotMakeEachWorthACut(t *testing.T) {
	if testing.Short() {
		t.Skip("it makes a thousand calls")
	}
	t.Parallel()
	s := startMortal(t, 1)
	edit := func(i int) {
		s.send(0, fmt.Sprint(i), fmt.Sprintf(`POST /edits {"edits":[{"suffix":" Cut.","replace":" %d"}]}`, i))
	}
	for i := range manuscriptlog.MaxReceipts {
		edit(i)
	}
	s.send(0, "", "POST /cut")
	before := ledgerOf(s.Site, "book").Newest().Cut
	for i := range 50 {
		edit(-1 - i)
	}
	if cuts := ledgerOf(s.Site, "book").Newest().Cut - before; cuts > 10 {
		t.Errorf("50 edits have caused %d cuts", cuts)
	}
}

// A follower has the revision of each manuscript, or minus that if it is deleted.
type follower struct {
	cursor    string
	revisions map[string]int
	restarts  int
}

func (f *follower) poll(s *apitest.Site, token string) {
	r, w := httptest.NewRequest("GET", "/v1/changes?cursor="+f.cursor, nil), httptest.NewRecorder()
	r.Header.Set("Authorization", "Bearer "+token)
	if s.Handler(0).ServeHTTP(w, r); w.Code == 410 {
		*f = follower{"", map[string]int{}, f.restarts + 1}
	} else if w.Code == 200 {
		page := apitest.JSON[api.Feed](string(apitest.Must(io.ReadAll(w.Body))))
		for _, c := range page.Changes {
			if had := f.revisions[c.Manuscript]; int(c.Revision) > max(had, -had) {
				f.revisions[c.Manuscript] = int(c.Revision) * map[bool]int{false: 1, true: -1}[c.Deleted]
			}
		}
		f.cursor = page.Cursor
	}
}

func TestAFollowerOfTheFeedEndsWithEachLastRevision(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, random, f := startMortal(t, 1), rand.New(rand.NewPCG(seed, 0)), follower{revisions: map[string]int{}}
			token := s.Token("index", grants{"book0*": auth.Read, "book1*": auth.Read, "book2*": auth.Read})
			catchUp := func() {
				want := map[string]int{}
				for n := range 3 {
					name := fmt.Sprint("book", n)
					if l := ledgerOf(s.Site, name); l.Erased || l.InTrash() {
						want[name] = -int(l.Revision())
					} else if l.Exists() {
						want[name] = int(l.Revision())
						s.send(0, "", fmt.Sprintf("POST %d/cut", n)) // which writes its file now
					}
				}
				for f.poll(s.Site, token); !maps.Equal(f.revisions, want); f.poll(s.Site, token) {
					select { // some files are written only after most of the time that Eventually would wait
					case <-time.After(50 * time.Millisecond):
					case <-s.Ctx.Done():
						t.Fatalf("the feed has %v, not %v", f.revisions, want)
					}
				}
			}
			for i := range 30 {
				call := fmt.Sprintf([]string{"PUT %d/content Words.", `POST %d/edits {"edits":[{"suffix":".","replace":"s"}]}`, "POST %d/cut", "DELETE %d", "POST %d/trash", "POST %d/untrash"}[random.IntN(6)], random.IntN(4))
				if i%10 == 9 {
					s.cutOff(1+random.Int64N(4), call)
				} else {
					s.send(0, "", call)
				}
				f.poll(s.Site, token)
			}
			s.send(0, "", "POST 0/untrash")
			s.send(0, "", "PUT 0/content Before.")
			restore := backUpSite(s.Site)
			s.send(0, "", "PUT 0/content Lost.")
			if catchUp(); f.restarts > 0 {
				t.Error("a restart has made the cursor void")
			}
			restore()
			if catchUp(); f.restarts != 1 {
				t.Errorf("a restore makes it void %d times", f.restarts)
			}
		})
	}
}

func TestCallsAreCountedByRouteAndHaveAnID(t *testing.T) {
	s, w := start(t, 1), httptest.NewRecorder()
	s.Handler(0).ServeHTTP(w, httptest.NewRequest("GET", "/v1/manuscripts/secret/outline", nil))
	if all := fmt.Sprint(apitest.Must(s.Servers[0].Metrics().Gather())); !strings.Contains(all, "GET /v1/manuscripts/{name}/outline") || !strings.Contains(all, "4xx") || strings.Contains(all, "secret") {
		t.Errorf("the metrics are %s", all)
	} else if w.Header().Get(api.RequestIDHeader) == "" {
		t.Errorf("the headers are %v", w.Header())
	}
}

func TestAVerdictOnOnesOwnStreamSettlesOnlyWhatWasListed(t *testing.T) {
	knownbug.Open(t, "AP5", "a chunk that was not listed is accepted")
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", content+"markdown", "The fee is END.")
	backend := s.Laptop(client.Options{})
	edit := func(e client.Edit, suggests bool) client.EditResult {
		return apitest.Must(backend.Edit(s.Ctx, "book", []client.Edit{e}, client.EditOptions{Suggest: suggests})).Results[0]
	}
	id := edit(client.Replace("", "END", "", "ten"), true).Suggestion
	listed := apitest.Must(backend.Suggestions(s.Ctx, "book"))[0].ID
	edit(client.Append(id, 3, " a word"), true)
	if edit(client.Accept(listed), false).Status == "applied" {
		t.Error("a chunk that was not listed is accepted")
	}
}
