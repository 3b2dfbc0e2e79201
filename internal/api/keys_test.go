package api_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
)

func callWithKey(t *testing.T, s *apitest.Site, want int, key, method, path, body string) string {
	t.Helper()
	req := apitest.Must(http.NewRequest(method, s.URLs[0]+"/v1/manuscripts/book"+path, strings.NewReader(body)))
	req.Header = http.Header{"Authorization": {"Bearer " + s.Admin}, api.KeyHeader: {key}, "If-Match": {"*"}}
	resp := apitest.Must(http.DefaultClient.Do(req))
	defer resp.Body.Close()
	answer := string(apitest.Must(io.ReadAll(resp.Body)))
	if resp.StatusCode != want {
		t.Fatalf("%s %s gets %d: %s", method, path, resp.StatusCode, answer)
	}
	return answer
}

func startWithAVersion(t *testing.T, markdown string) *apitest.Site {
	s := startWith(t, markdown)
	s.Do(201, s.Admin, "POST", "manuscripts/book/versions", `{"name":"First"}`)
	return s
}

func typeAtTheEnd(s *apitest.Site, words string) {
	write(s, func(m *client.Manuscript) { m.Insert(strings.LastIndex(m.Text(), ".")+1, words) })
}

func TestACallWithAKeyIsMadeOnce(t *testing.T) {
	const first = "It rained all day long."
	for _, call := range [][3]string{
		{"POST", "/versions/1/restore", `{}`}, {"POST", "/versions/1/restore", `{"from":1,"to":24}`},
		{"POST", "/versions/1/restore", `{"discard":true}`}, {"PUT", "/content", first},
	} {
		for _, before := range []string{" Cut.", ""} {
			t.Run(call[2]+before, func(t *testing.T) {
				s := startWithAVersion(t, first)
				typeAtTheEnd(s, before)
				send := func(key string) api.Restored {
					return apitest.JSON[api.Restored](callWithKey(t, s, 200, key, call[0], call[1], call[2]))
				}
				made := send("one")
				typeAtTheEnd(s, " Bob's.")
				if again := send("one"); made.Repeated || !again.Repeated || again.Before != made.Before {
					t.Errorf("%s is answered %+v, and then %+v", call, made, again)
				}
				expectBook(t, s, first+" Bob's.")
				send("two")
				expectBook(t, s, first)
			})
		}
	}
}

func TestARepeatedCopySucceeds(t *testing.T) {
	s := startWith(t, "Words.")
	callWithKey(t, s, 201, "one", "POST", "/copy", `{"to":"second"}`)
	callWithKey(t, s, 201, "one", "POST", "/copy", `{"to":"second"}`)
	callWithKey(t, s, 409, "two", "POST", "/copy", `{"to":"second"}`)
	if receipts := ledgerOf(s, "second").Receipts; len(receipts) != 1 || receipts[0].Harmless {
		t.Errorf("the copy has the receipts %+v", receipts)
	}
}

func TestAnOddArgumentIsRefused(t *testing.T) {
	s := startWithAVersion(t, "It rained.")
	typeAtTheEnd(s, " More.")
	for _, query := range []string{"suggest=True", "suggest=1", "suggest", "suggest=false&suggest=true"} {
		callWithKey(t, s, 400, "", "PUT", "/content?"+query, "It snowed. More.")
	}
	for _, body := range []string{`null`, `{"changes":null}`, `{"from":null,"to":null}`, `{}{"changes":[]}`} {
		callWithKey(t, s, 400, "", "POST", "/versions/1/restore", body)
	}
	expectBook(t, s, "It rained. More.")
}

func TestAnExportOutlastsANamedVersionOfItsText(t *testing.T) {
	s := startWithAVersion(t, "It rained all day.")
	file := exportAs(s, "markdown")
	s.Do(204, s.Admin, "DELETE", "manuscripts/book/versions/1", "")
	typeAtTheEnd(s, " More.")
	mustImport(t, s, "", strings.Replace(file, "rained", "snowed", 1), "")
	expectBook(t, s, "It snowed all day. More.")
}
