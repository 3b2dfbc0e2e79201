package api_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

// A mortalStore takes so many more appends, and then none.
type mortalStore struct {
	store.Store
	left atomic.Int64
	dead chan struct{}
}

func (s *mortalStore) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	left := s.left.Add(-1)
	if left < 0 {
		return store.Pos{}, errors.New("dead")
	} else if left > 0 {
		return s.Store.Append(ctx, log, after, data)
	}
	defer close(s.dead)
	s.Store.Append(ctx, log, after, data)
	return store.Pos{}, errors.New("dead")
}

// A mortalSite has a book with a thread, a reply, an anchor and a named version.
type mortalSite struct {
	*apitest.Site
	store *mortalStore
	ids   map[string]string // see fill

	versionsLast time.Duration
}

func startMortal(t *testing.T, servers int) *mortalSite {
	s := &mortalSite{Site: apitest.New(t, servers), ids: map[string]string{}}
	s.start(new(store.Memory))
	for _, call := range []string{
		`PUT /content It rained all <span data-comment="bare">day</span>.`, `POST /threads {"id":"t","at":4,"quote":"rained","text":"Why?"}`,
		`POST /threads/t/remarks {"id":"r","text":"Clouds."}`, `POST /anchors {"ranges":[{"at":1,"quote":"It"}]}`, `POST /versions {"name":"First"}`,
	} {
		if answer := s.send(0, "", call); answer[0] != '2' {
			t.Fatal(call, answer)
		}
	}
	typeAtTheEnd(s.Site, " Cut.")
	return s
}

func (s *mortalSite) start(disk store.Store) {
	s.store = &mortalStore{Store: disk, dead: make(chan struct{})}
	s.store.left.Store(1 << 60)
	s.Start(server.Config{Store: s.store, Partitions: 1, KeepVersions: s.versionsLast})
}

// keepVersions restarts the site with automatic ones.
func (s *mortalSite) keepVersions() {
	s.Stop()
	s.versionsLast = time.Hour
	s.start(s.store.Store)
}

// send takes a method, a path from the book's unless it starts with /v1, and a body. It returns the status and the answer.
func (s *mortalSite) send(server int, key, call string) string {
	req, w := requestOf(s.fill(call)), httptest.NewRecorder()
	req.Header = http.Header{"Authorization": {"Bearer " + s.Admin}, api.KeyHeader: {key}, "If-Match": {"*"}}
	apitest.RepeatPath(req)
	s.Handler(server).ServeHTTP(w, req)
	return fmt.Sprint(w.Code, " ", strings.Replace(w.Body.String(), `,"repeated":true`, "", 1))
}

func requestOf(call string) *http.Request {
	part := append(strings.SplitN(call, " ", 3), "", "")
	if !strings.HasPrefix(part[1], "/v1/") {
		part[1] = "/v1/manuscripts/book" + part[1]
	}
	if part[0] == "DELETE" { // what follows its path only has fill make something
		part[2] = ""
	}
	return httptest.NewRequest(part[0], part[1], strings.NewReader(part[2]))
}

const smallestImage = "GIF89a\x01\x00\x01\x00\x00\x00\x00;"

var smallestImagePath = strings.TrimPrefix(imagePath("book", smallestImage), "manuscripts/book")

// fill makes what each $name in a call stands for, once, and puts that in its place.
func (s *mortalSite) fill(call string) string {
	for name, create := range map[string]func() string{
		"$anchors": func() string { return s.send(0, "", `POST /anchors {"ranges":[{"at":11,"quote":"all"}]}`)[4:] },
		"$trashed": func() string { s.send(0, "", "POST /trash"); return "{}" },
		"$stream":  func() string { return s.Do(200, s.Admin, "GET", "backup", "") },
		"$link":    func() string { return shareLink(s.Site, s.Admin, "book", "read").Token },
		"$import": func() string {
			s.keepVersions()
			s.send(0, "", "PUT /content?with_version=true&force=true It snowed all day.")
			return "2"
		},
		"$image": func() string {
			s.Do(204, s.Admin, "PUT", imagePath("book", smallestImage), smallestImage)
			return smallestImagePath
		},
		"$laptop": func() string {
			away := s.Laptop(client.Options{Token: s.Token("ann", grants{"book": auth.Write})})
			s.Synced(away, "book")
			away.SetOffline(true)
			members := ledgerOf(s.Site, "book").Members
			return fmt.Sprintf("%x", members[slices.IndexFunc(members, func(m manuscriptlog.Member) bool { return m.Subject() == "ann" })].ID)
		},
		"$backup": func() string {
			summary, _, err := backup.Check(s.Ctx, strings.NewReader(s.Do(200, s.Admin, "POST", "backups", "")), true, func(int, int) {})
			return apitest.Must(summary, err).ID
		},
		"$retraction": func() string {
			r := api.Retraction{Thread: "t", Note: "r"}
			r.Signature = s.Secret.KeyFor(s.Admin, apitest.Must(s.Secret.Verify(s.Admin, time.Now()))).Sign(r.Message("book/comments"))
			return marshal(r)
		},
	} {
		if !strings.Contains(call, name) {
			continue
		} else if s.ids[name] == "" {
			s.ids[name] = create()
		}
		call = strings.ReplaceAll(call, name, s.ids[name])
	}
	return call
}

// cutOff sends a call with a key, and restarts the servers after so many writes. It returns the answer, if that came first.
func (s *mortalSite) cutOff(writes int64, call string) (first string) {
	answered, call := make(chan string, 1), s.fill(call)
	s.store.left.Store(writes)
	go func() { answered <- s.send(0, "key", call) }()
	select {
	case first = <-answered:
	case <-s.store.dead:
	}
	if !strings.HasPrefix(first, "2") && s.store.left.Load() <= 0 {
		first = ""
	}
	s.Stop()
	s.store.left.Store(-1)
	s.start(s.store.Store)
	return first
}

func (s *mortalSite) edit(calls []string) {
	for _, call := range calls {
		s.send(0, "", call)
	}
	if ledgerOf(s.Site, "book").InUse() {
		typeAtTheEnd(s.Site, " Bob's.")
	}
}

var shownOfBook = regexp.MustCompile(`^\d+|"(title|named","name|text)":"[^"]*"|"resolved":\w+|"insert":"[^"]*"|"comment"|"ann\b`)

func (s *mortalSite) state() (all string) {
	for _, path := range []string{"", "/content?format=delta", "/threads", "/versions", "2/content?format=delta", "2/threads", "2/versions", "/v1/revocations", smallestImagePath} {
		all += fmt.Sprintln(shownOfBook.FindAllString(s.send(0, "", "GET "+path), -1))
	}
	return all + s.send(0, "", "DELETE /anchors")
}

// Each call is followed by what a co-editor does before it is repeated, besides typing.
var writingCalls = [][]string{
	{`PUT /content?force=true It snowed.`},
	{`PUT /content?force=true It snowed, briefly.`, `DELETE`},
	{`POST /versions/1/restore {}`},
	{`POST /edits {"edits":[{"prefix":"rained","replace":" hard"},{"quote":"snow","replace":""}]}`},
	{`POST /edits {"suggest":true,"edits":[{"prefix":"rained","replace":" hard"}]}`, `POST /edits {"edits":[{"quote":" hard","replace":""}]}`},
	{`POST /versions/$import/revert {}`, `POST /edits {"edits":[{"quote":"rained","replace":"snowed"}]}`},
	{`POST /copy {"to":"book2"}`},
	{`PATCH  {"title":"Rain"}`, `PATCH  {"title":"Snow"}`},
	{`DELETE`, `DELETE`, `PUT /content Another book.`},
	{`POST /trash`, `POST /untrash`},
	{`POST /untrash $trashed`, `POST /untrash`, `POST /trash`},
	{`POST /versions {"name":"Second"}`},
	{`PATCH /versions/1 {"name":"Draft"}`, `PATCH /versions/1 {"name":"Final"}`},
	{`DELETE /versions/1`},
	{`DELETE /versions`, `POST /versions {"name":"Later"}`},
	{`POST /uncomment?all=true`, `POST /threads {"id":"u","at":1,"quote":"It","text":"What?"}`},
	{`POST /threads {"id":"u","at":1,"quote":"It","text":"What?"}`, `DELETE /threads/u`},
	{`POST /threads {"at":1,"quote":"It","text":"What?"}`},
	{`POST /threads/t/remarks {"id":"s","text":"No."}`, `DELETE /threads/t/remarks/s`},
	{`PATCH /threads/t {"resolved":true}`, `PATCH /threads/t {"resolved":false}`},
	{`PATCH /threads/t/remarks/r {"text":"Fog."}`, `PATCH /threads/t/remarks/r {"text":"Mist."}`},
	{`DELETE /threads/t/remarks/r`, `POST /threads/t/remarks {"id":"r","text":"Again."}`},
	{`DELETE /threads/t`, `POST /threads {"id":"t","at":4,"quote":"rained","text":"Again."}`},
	{`POST /anchors {"ranges":[{"at":4,"quote":"rained"}]}`},
	{`DELETE /anchors`, `POST /anchors {"ranges":[{"at":4,"quote":"rained"}]}`},
	{`POST /anchors/drop $anchors`},
	{`POST /versions/1/restore {"discard":true}`},
	{`PUT 2`},
	{`POST /retract $retraction`},
	{`POST /images {"images":[]}`},
	{"PUT " + smallestImagePath + " " + smallestImage, "DELETE " + smallestImagePath},
	{`DELETE $image`, "PUT $image " + smallestImage},
	{`POST /cut`},
	{`POST /share {"level":"read"}`},
	{`POST /v1/unshare {"token":"$link"}`},
	{`POST /v1/revocations {"subject":"ann"}`},
	{`DELETE /laptops/$laptop`},
	{`DELETE /v1/pins?subject=ann $laptop`},
	{`DELETE /v1/laptops/ann $laptop`},
	{`POST /v1/backup/copy?from=book&to=book2 $stream`},
	{`POST /v1/backups`},
	{`POST /v1/backups/$backup/confirm`},
	{`DELETE /recovery`},
	{`DELETE /v1/recovery`},
}

func TestEveryWritingCallIsAmongThoseThatAreCutOff(t *testing.T) {
	spec, mux, left := apitest.Must(os.ReadFile("../../docs/openapi.yaml")), http.NewServeMux(), map[string]bool{}
	path := ""
	for _, line := range regexp.MustCompile(`(?m)^  (/v1/.*):$|^    (put|post|patch|delete):$`).FindAllStringSubmatch(string(spec), -1) {
		if path = cmp.Or(line[1], path); line[2] != "" {
			pattern := strings.ToUpper(line[2]) + " " + path
			mux.Handle(pattern, http.NotFoundHandler())
			left[pattern] = true
		}
	}
	for _, calls := range writingCalls {
		_, pattern := mux.Handler(requestOf(strings.Replace(calls[0], "$image", smallestImagePath, 1)))
		delete(left, pattern)
	}
	storeNothing := []string{"POST /v1/certificates", "POST /v1/guest", "POST /v1/manuscripts/{name}/anchors/find", "POST /v1/proofs"}
	if got := slices.Sorted(maps.Keys(left)); !slices.Equal(got, storeNothing) {
		t.Errorf("writingCalls lacks some of %q", got)
	}
}

// These answer with the manuscript as it is now, or with a new link or backup.
var answersAfresh = regexp.MustCompile(`^PUT 2|/cut|/share|/laptops|/pins|/backups$`)

func TestACallThatIsCutOffAtAnyWriteAndRepeatedIsMadeOnce(t *testing.T) {
	for _, calls := range writingCalls {
		t.Run(strings.TrimSuffix(calls[0], smallestImage), func(t *testing.T) {
			t.Parallel()
			early, late := startMortal(t, 1), startMortal(t, 1)
			early.send(0, "", calls[0])
			early.edit(calls[1:])
			late.fill(calls[0]) // as cutOff does, before the co-editor comes
			late.edit(calls[1:])
			late.send(0, "", calls[0])
			ifEarly, ifLate := early.state(), late.state()
			for writes, first := int64(1), ""; first == ""; writes++ {
				s := startMortal(t, 1)
				first = s.cutOff(writes, calls[0])
				s.edit(calls[1:])
				again := s.send(0, "key", calls[0])
				if got := s.state(); again[0] != '2' || first != "" && got != ifEarly || got != ifEarly && got != ifLate {
					t.Fatalf("after %d writes and %q, the repeat gets %s and leaves\n%s\nnot\n%s\nor\n%s", writes, first, again, got, ifEarly, ifLate)
				} else if counts, _, _ := strings.Cut(first, `"formatted"`); !strings.HasPrefix(again, counts) && !answersAfresh.MatchString(calls[0]) {
					t.Errorf("it is answered %s, and then %s", first, again)
				}
				s.Stop()
			}
		})
	}
}

// atOnce sends each call to a server of its own.
func (s *mortalSite) atOnce(key, first, second string) (string, string) {
	answered := make(chan string)
	go func() { answered <- s.send(0, key, first) }()
	answer := s.send(1, key, second)
	return <-answered, answer
}

func TestADiscardThatMeetsItsRepeatLeavesTheVersion(t *testing.T) {
	t.Parallel()
	const discard = `POST /versions/1/restore {"discard":true}`
	s := startMortal(t, 2)
	for i := range 20 {
		before := ledgerOf(s.Site, "book").Erasures
		s.atOnce(fmt.Sprint(i), discard, discard)
		s.send(0, fmt.Sprint(i), discard)
		if got := readBook(s.Site).Text(); got != "\nIt rained all day." || ledgerOf(s.Site, "book").Erasures != before+1 {
			t.Fatalf("round %d leaves %q", i, got)
		}
	}
}

func TestNoNoteIsSavedAcrossAnotherServersCallOnItsThread(t *testing.T) {
	t.Parallel()
	s := startMortal(t, 2)
	for i := range 20 {
		start := fmt.Sprintf(`POST /threads {"id":"%d","at":1,"quote":"It","text":`, i)
		before := ledgerOf(s.Site, "book/comments")
		a, b := s.atOnce("", start+`"One."}`, start+`"Two."}`)
		if after := ledgerOf(s.Site, "book/comments"); min(a, b)[:3]+max(a, b)[:3] != "201409" || after.Imports != before.Imports {
			t.Fatalf("two starts get %s and %s, and %d notes are taken back", a, b, after.Imports-before.Imports)
		}
		s.atOnce("", fmt.Sprint("DELETE /threads/", i), fmt.Sprintf(`POST /threads/%d/remarks {"text":"Late."}`, i))
		if listed := s.send(0, "", "GET /threads"); strings.Contains(listed, "Late.") {
			t.Fatalf("a deletion and a reply leave %s", listed)
		}
	}
}

func TestARepeatMakesNoManuscriptAgain(t *testing.T) {
	t.Parallel()
	s := startMortal(t, 1)
	for range 2 {
		if got := s.send(0, "key", "PUT 3")[:3] + s.send(0, "key", `POST /copy {"to":"book2"}`)[:3]; got != "201201" {
			t.Fatalf("a creation and a copy get %s", got)
		} else if s.send(0, "", "DELETE 2"); ledgerOf(s.Site, "book2").Erasures != 1 {
			t.Error("the copy has come back")
		}
	}
}

func TestListedChangesAreRestoredThoughAThreadIsDeletedAndAMarkHasNone(t *testing.T) {
	t.Parallel()
	s := startMortal(t, 1)
	s.send(0, "", "DELETE /threads/t")
	removeWords(s.Site, "day")
	changes := apitest.JSON[api.Comparison](s.send(0, "", "GET /versions/1/changes")[4:]).Changes
	answer := s.send(0, "", fmt.Sprintf(`POST /versions/1/restore {"changes":[%q]}`, changes[0].ID))
	if book := readBook(s.Site); textUnder(book, "comment", "bare") != "day" || textUnder(book, "comment", "t") != "" {
		t.Errorf("the answer is %s, and the book %v", answer, book)
	} else if left := s.send(0, "", "GET /versions/1/changes"); !strings.Contains(left, "[]") {
		t.Errorf("what cannot be restored is listed: %s", left)
	}
}
