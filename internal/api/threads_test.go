package api_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/text"
	"github.com/stetsync/stet/threads"
)

const novelThreads = "manuscripts/novel/threads"

func describeThreads(all []threads.Thread) (s string) {
	for _, thread := range all {
		s += fmt.Sprint(thread.Quote, thread.Ranges, thread.Resolved)
		for _, r := range thread.Remarks {
			s += "|" + r.Author + ": " + r.Text
		}
	}
	return s
}

func expectThreads(t *testing.T, s *apitest.Site, want string) {
	t.Helper()
	if got := describeThreads(apitest.JSON[api.Threads](s.Do(200, s.Admin, "GET", novelThreads, "")).Threads); got != want {
		t.Fatalf("the threads are\n%s\nnot\n%s", got, want)
	}
}

func TestThreadsOverHTTP(t *testing.T) {
	s := start(t, 1)
	ann, bo := s.Token("ann", grants{"novel*": auth.Write}), s.Token("bo", grants{"novel*": auth.Comment})
	cy := s.Token("cy", grants{"novel*": auth.Write - 1})
	s.Do(404, bo, "POST", novelThreads, `{"at":1,"quote":"x","text":"y"}`)
	s.Do(200, s.Admin, "PUT", "manuscripts/novel/content", "😀 one.\n\nTwo.")
	expectThreads(t, s, "")
	s.Do(404, bo, "POST", novelThreads+"/t/remarks", `{"text":"y"}`)
	for body, status := range map[string]int{
		`{"at":2,"quote":"one","text":"y"}`: 409, `{"at":9223372036854775807,"quote":"one","text":"y"}`: 409,
		`{"id":"..","at":3,"quote":"one","text":"y"}`: 400, `{"at":0,"quote":"\n","text":"y"}`: 400,
		`{"at":-1,"quote":"one","text":"y"}`: 400, `{"at":3,"text":"y"}`: 400, `{"at":3,"quote":"one","text":" "}`: 400,
		`{"at":3,"quote":"one","text":"y","author":"ann"}`:                               400,
		`{"at":3,"quote":"one","text":"` + strings.Repeat("y", threads.MaxText+1) + `"}`: 400,
	} {
		s.Do(status, bo, "POST", novelThreads, body)
	}
	first, thread := `{"id":"t/1","at":3,"quote":"one.\nTwo","text":"<b>Why?</b>\n"}`, novelThreads+"/t%2F1"
	s.Do(403, s.Token("dee", grants{"novel": auth.Write, "novel/comments": auth.Read}), "POST", novelThreads, first)
	s.Do(403, s.Token("dee", grants{"novel": auth.Write}), "GET", novelThreads, "")
	for range 2 {
		s.Do(201, bo, "POST", novelThreads, first)
		s.Do(201, cy, "POST", thread+"/remarks", `{"id":"r","text":"Because."}`)
		s.Do(204, cy, "PATCH", thread, `{"resolved":true}`)
	}
	s.Do(409, cy, "POST", novelThreads, `{"id":"t/1","at":1,"quote":"😀","text":"Mine"}`)
	s.Do(409, bo, "POST", thread+"/remarks", `{"id":"r","text":"Because."}`)
	for _, other := range []string{ann, bo} {
		s.Do(403, other, "PATCH", thread+"/remarks/r", `{"text":"Forged"}`)
	}
	s.Do(403, bo, "DELETE", thread+"/remarks/r", "")
	s.Do(403, cy, "DELETE", thread, "")
	s.Do(409, bo, "DELETE", thread+"/remarks/t%2F1", "")
	expectThreads(t, s, "one.\nTwo[{3 4} {8 3}] true|bo: <b>Why?</b>\n|cy: Because.")

	s.Do(204, s.Token("cy", grants{"*": auth.Comment}), "PATCH", thread+"/remarks/r", `{"text":"Well."}`)
	reply := apitest.JSON[api.Posted](s.Do(201, bo, "POST", thread+"/remarks", `{"text":"So?"}`)).ID
	expectThreads(t, s, "one.\nTwo[{3 4} {8 3}] false|bo: <b>Why?</b>\n|cy: Well.|bo: So?")
	s.Do(204, ann, "DELETE", thread+"/remarks/"+reply, "")
	s.Do(204, cy, "DELETE", thread+"/remarks/r", "")
	s.Do(204, cy, "PATCH", thread, `{"resolved":false}`)
	for _, deleter := range []string{bo, ann} {
		s.Do(201, bo, "POST", novelThreads, first)
		expectThreads(t, s, "one.\nTwo[{3 4} {8 3}] false|bo: <b>Why?</b>\n")
		s.Do(204, deleter, "DELETE", thread, "")
		expectThreads(t, s, "")
	}
	if got := s.Do(200, ann, "GET", "manuscripts/novel/content?format=delta", ""); strings.Contains(got, "comment") {
		t.Errorf("a mark is left: %s", got)
	}
	for _, name := range []string{"novel", "novel%2Fcomments"} {
		if pins := apitest.JSON[api.Manuscript](s.Do(200, s.Admin, "GET", "manuscripts/"+name, "")).Pins; len(pins) > 0 {
			t.Errorf("%s has the pins %v", name, pins)
		}
	}
}

func TestThreadsFromGo(t *testing.T) {
	for _, level := range []auth.Level{auth.Comment, auth.Write} {
		t.Run(level.String(), func(t *testing.T) {
			s := start(t, 1)
			s.Do(200, s.Admin, "PUT", "manuscripts/novel/content", "One two.")
			token, dir := s.Token("bo", grants{"novel*": level}), t.TempDir()
			s.Do(201, s.Token("ann", grants{"*": auth.Comment}), "POST", novelThreads, `{"id":"a","at":1,"quote":"One","text":"Hers"}`)
			s.Do(201, token, "POST", novelThreads+"/a/remarks", `{"id":"r","text":"By HTTP"}`)
			open := func(offline bool) (*client.Laptop, *client.Manuscript, *client.Threads) {
				l := apitest.Must(client.Open(dir, client.Options{Servers: s.URLs, Token: token, Offline: offline}))
				t.Cleanup(func() { l.Close() })
				novel := apitest.Must(l.Manuscript("novel"))
				return l, novel, apitest.Must(novel.Threads(s.Ctx))
			}
			laptop, novel, _ := open(false)
			apitest.Must(0, errors.Join(novel.WaitSynced(s.Ctx), laptop.Close()))

			laptop, novel, all := open(true)
			if _, err := all.Start(4, "two", "His"); !errors.Is(err, text.ErrMisquoted) {
				t.Errorf("at the wrong position: %v", err)
			}
			if err := all.Reword(s.Ctx, "a", "a", "Forged"); !errors.Is(err, threads.ErrNotOwn) {
				t.Errorf("rewording hers: %v", err)
			}
			his := apitest.Must(all.Start(5, "two", "His"))
			reply := apitest.Must(all.Reply("a", "Offline"))
			apitest.Must(0, all.Resolve("a", true))
			if err := all.Reword(s.Ctx, his, his, "Mine"); errors.Is(err, client.ErrOffline) != (level < auth.Write) {
				t.Errorf("rewording offline: %v", err)
			}
			laptop.SetOffline(false)
			apitest.Must(0, errors.Join(all.WaitSaved(s.Ctx), all.Reword(s.Ctx, his, his, "Mine"), all.Reword(s.Ctx, "a", "r", "By Go")))
			agree := func(want string) {
				t.Helper()
				if got := describeThreads(all.List()); got != want {
					t.Fatalf("the laptop has %s", got)
				}
				apitest.Must(0, all.WaitSaved(s.Ctx))
				expectThreads(t, s, want)
			}
			agree("One[{1 3}] true|ann: Hers|bo: By Go|bo: Offline" + "two[{5 3}] false|bo: Mine")
			apitest.Must(0, errors.Join(all.DeleteRemark(s.Ctx, "a", reply), all.Delete(s.Ctx, his)))
			agree("One[{1 3}] true|ann: Hers|bo: By Go")
			if err := all.Delete(s.Ctx, "a"); errors.Is(err, threads.ErrNotOwn) != (level < auth.Write) || (len(novel.Marks()) == 0) != (err == nil) {
				t.Errorf("deleting hers: %v, with the marks %v", err, novel.Marks())
			}
		})
	}
}

func TestALineThatIsTypedUnderAnothersNameIsNotTheirs(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", "manuscripts/novel/content", "One two.")
	bo := newSpeaker(s, s.Token("bo", grants{"novel*": auth.Write - 1}))
	notes := s.Synced(s.Laptop(client.Options{Token: bo.token}), "novel/comments")
	apitest.Must(0, notes.Insert(0, bo.note("t", "1", "Signed", "One")+`{"thread":"t","id":"2","at":1,"by":"x","text":"Unsigned"}`))
	apitest.Must(0, notes.WaitSaved(s.Ctx))
	const want = "One[] false|(unverified) x: Signed|(unverified) x: Unsigned"
	expectThreads(t, s, want)
	xs := s.Synced(s.Laptop(client.Options{Token: s.Token("x", grants{"*": auth.Write})}), "novel")
	if got := describeThreads(apitest.Must(xs.Threads(s.Ctx)).List()); got != want {
		t.Errorf("a laptop reads %s", got)
	}
}
