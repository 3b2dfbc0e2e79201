package api_test

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
)

// operator stands for admin on all manuscripts.
const operator = auth.Admin + 1

// callsFrom lists each call under the lowest level that may make it. A manuscript's path is written as ~.
var callsFrom = map[auth.Level][]string{
	auth.None: {"GET manuscripts", "POST unshare", "POST guest", "POST certificates", "POST proofs", "GET changes"},
	auth.Read: {"GET ~", "POST ~/copy", "GET ~/content", "GET ~/versions", "GET ~/versions/{id}/content", "GET ~/versions/{id}/changes",
		"GET ~/images/{hash}", "POST ~/share", "GET ~/threads", "POST ~/anchors/find", "GET ~/outline", "GET ~/suggestions"},
	auth.Comment: {"POST ~/retract", "POST ~/threads", "PATCH ~/threads/{thread}", "DELETE ~/threads/{thread}", "POST ~/threads/{thread}/remarks",
		"PATCH ~/threads/{thread}/remarks/{remark}", "DELETE ~/threads/{thread}/remarks/{remark}", "POST ~/anchors", "POST ~/anchors/drop"},
	auth.Suggest: {"PUT ~/content?suggest=true", "POST ~/edits"},
	auth.Write: {"GET ~/authors", "GET ~/content?at=2020-01-01T00:00:00Z", "GET ~/versions?hourly=true",
		"PUT ~", "PATCH ~", "PUT ~/content", "POST ~/versions", "PATCH ~/versions/{id}", "POST ~/versions/{id}/restore", "POST ~/versions/{id}/revert",
		"POST ~/images", "PUT ~/images/{hash}"},
	auth.Admin: {"DELETE ~", "POST ~/trash", "POST ~/untrash", "DELETE ~/versions", "DELETE ~/versions/{id}", "DELETE ~/images/{hash}", "POST ~/cut", "POST ~/uncomment",
		"DELETE ~/anchors", "DELETE ~/laptops/{id}", "GET pins", "DELETE pins?subject=x", "DELETE laptops/{laptop}",
		"GET ~/recovery", "DELETE ~/recovery"},
	operator: {"GET revocations", "POST revocations", "GET cluster", "GET backup", "POST backup/copy", "POST backups", "POST backups/{id}/confirm",
		"GET recovery", "DELETE recovery"},
}

func marking(kind, name, value string) func(*client.Manuscript) error {
	return func(m *client.Manuscript) error {
		return m.Mark(1, 5, delta.Attribute{Type: kind, Name: name, Value: value})
	}
}

var editsFrom = []struct {
	level    auth.Level
	what, in string
	make     func(*client.Manuscript) error
}{
	{auth.Comment, "a new highlight", "", marking("comment", "new", "true")},
	{auth.Comment, "an anchor", "", func(m *client.Manuscript) error { _, err := m.AddAnchor(1, "It"); return err }},
	{auth.Comment, "a line", "/comments", func(m *client.Manuscript) error { return m.Insert(m.Len(), "Hm.\n") }},
	{auth.Write, "an insertion", "", func(m *client.Manuscript) error { return m.Insert(5, "x") }},
	{auth.Write, "a deletion", "", func(m *client.Manuscript) error { return m.Delete(5, 1) }},
	{auth.Write, "a long deletion", "", func(m *client.Manuscript) error { return m.Delete(3, 7) }},
	{auth.Write, "a move", "", func(m *client.Manuscript) error { return m.Move(3, 7, 14) }},
	{auth.Write, "a format", "", marking("bold", "", "true")},
	{auth.Write, "a title", "", func(m *client.Manuscript) error { return m.SetTitle("New") }},
	{auth.Write, "another's highlight, extended", "", marking("comment", "hers", "true")},
	{auth.Write, "another's highlight, removed", "", marking("comment", "hers", "")},
	{auth.Write, "an insertion", "/comments", func(m *client.Manuscript) error { return m.Insert(5, "x") }},
	{auth.Write, "a deletion", "/comments", func(m *client.Manuscript) error { return m.Delete(0, m.Len()) }},
	{auth.Write, "a move", "/comments", func(m *client.Manuscript) error { return m.Move(3, 7, 14) }},
	{auth.Write, "a format", "/comments", marking("bold", "", "true")},
	{auth.Write, "a title", "/comments", func(m *client.Manuscript) error { return m.SetTitle("New") }},
}

func tokenAt(s *apitest.Site, level auth.Level) string {
	if level == operator {
		return s.Token("ben", grants{"*": auth.Admin})
	}
	return s.Token("ben", grants{"book*": level})
}

func TestEachGrantAllowsJustItsOwnCallsAndEdits(t *testing.T) {
	t.Parallel()
	unlisted := api.RouteLevels()
	for _, call := range slices.Concat(slices.Collect(maps.Values(callsFrom))...) {
		pattern, _, _ := strings.Cut(strings.NewReplacer(" ", " /v1/", "~", "manuscripts/{name}").Replace(call), "?")
		delete(unlisted, pattern)
	}
	if len(unlisted) > 0 {
		t.Errorf("callsFrom lacks %v", unlisted)
	}
	for level := auth.None; level <= operator; level++ {
		for _, recovering := range []bool{false, true} {
			t.Run(fmt.Sprint(level, " recovering=", recovering), func(t *testing.T) {
				s := start(t, 1)
				for i := range editsFrom {
					s.Do(200, s.Admin, "PUT", fmt.Sprintf("manuscripts/book%d/content", i), "It rained. He lied.")
					s.Do(201, s.Admin, "POST", fmt.Sprintf("manuscripts/book%d/threads", i), `{"id":"hers","at":1,"quote":"It","text":"True."}`)
				}
				if recovering {
					backUpSite(s)()
				}
				tryEachEdit(t, s, level)
				tryEachCall(t, s, level)
			})
		}
	}
}

// tryEachEdit gets past the laptop's own checks: it edits offline as a writer, and comes back with the level.
func tryEachEdit(t *testing.T, s *apitest.Site, level auth.Level) {
	for i, edit := range editsFrom {
		name := fmt.Sprint("book", i, edit.in)
		read := func() string {
			judge := s.Laptop(client.Options{}) // a new one has all that is saved
			defer judge.Close()
			m := s.Synced(judge, name)
			if edit.in != "" && edit.level == auth.Write { // refused words may be added at the end
				first := append(m.Delta(), delta.Op{})[0]
				return fmt.Sprint(m.Title(), strings.Split(first.Insert, "\n")[0], first.Attributes)
			}
			return fmt.Sprint(m.Title(), m.Text(), m.Marks())
		}
		before, laptop := read(), s.Laptop(client.Options{Token: tokenAt(s, auth.Write)})
		m := s.Synced(laptop, name)
		laptop.SetOffline(true)
		apitest.Must(0, edit.make(m))
		laptop.SetToken(tokenAt(s, level))
		laptop.SetOffline(false)
		s.Eventually("the service answers", func() bool { return m.Status().Refusal != nil || m.Status().Unsaved == 0 })
		made := read() != before
		if edit.what == "an anchor" { // which no reading shows
			made = m.Status().Unsaved == 0
		}
		if made != (level >= edit.level) {
			t.Errorf("%s in %s: made is %v", edit.what, cmp.Or(edit.in, "the book"), made)
		}
		laptop.Close()
	}
}

func tryEachCall(t *testing.T, s *apitest.Site, level auth.Level) {
	for needs := auth.None; needs <= operator; needs++ {
		for i, call := range callsFrom[needs] {
			method, path, _ := strings.Cut(strings.NewReplacer("~", fmt.Sprint("manuscripts/book", i%len(editsFrom)), "{", "", "}", "").Replace(call), " ")
			r, w := httptest.NewRequestWithContext(s.Ctx, method, "/v1/"+path, nil), httptest.NewRecorder()
			r.Header.Set("Authorization", "Bearer "+tokenAt(s, level))
			if s.Handler(0).ServeHTTP(w, r); w.Code == http.StatusUnauthorized || (w.Code == http.StatusForbidden) != (level < needs) {
				t.Errorf("%s gets %d: %.200s", call, w.Code, w.Body)
			}
		}
	}
}

func TestASuggestedFileMovesNobodysHighlight(t *testing.T) {
	d := startDebate(t)
	d.Do(200, d.Token("cy", grants{"novel*": auth.Suggest}), "PUT", "manuscripts/novel/content?suggest=true&force=true&format=delta",
		`[{"insert":"\nIt rained. "},{"insert":"He","attributes":{"comment":["his"]}},{"insert":" "},{"insert":"lied.","attributes":{"comment":["hers"]}}]`)
	d.expect(undisturbed)
}
