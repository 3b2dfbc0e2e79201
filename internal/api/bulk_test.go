package api_test

import (
	"flag"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api/apitest"
)

var rewrite = flag.Bool("rewrite", false, "try an import that takes too many edits")

const content = "manuscripts/book/content?format="

func comment(i int) delta.Attribute {
	return delta.Attribute{Type: "comment", Name: fmt.Sprint(i), Value: "true"}
}

func commented(s string, n int) delta.Op {
	op := delta.Op{Insert: s}
	for i := range n {
		op.Attributes = append(op.Attributes, comment(100_000+i))
	}
	return op
}

func longLink() delta.Attribute {
	return delta.Attribute{Type: "link", Value: delta.Quote("https://example.org/" + strings.Repeat("a", 16_000))}
}

// write has a laptop fill a manuscript, and saves that.
func write(s *apitest.Site, edit func(m *client.Manuscript)) {
	l := s.Laptop(client.Options{})
	edit(s.Synced(l, "book"))
	s.Synced(l, "book")
}

func TestAManuscriptThatWouldSwellIsNotConverted(t *testing.T) {
	for name, edit := range map[string]func(m *client.Manuscript){
		"nested comments": func(m *client.Manuscript) {
			const n = 200 // with long values, so that few are needed
			m.Insert(0, strings.Repeat("x", 2*n))
			for i := range n {
				a := comment(i)
				a.Value = delta.Quote(strings.Repeat("v", 8000))
				m.Mark(i, 2*(n-i), a)
			}
		},
		"one long link on many lines": func(m *client.Manuscript) {
			m.Insert(0, strings.Repeat("x\n", 20_000))
			m.Mark(0, 40_000, longLink())
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := start(t, 1)
			write(s, edit)
			for _, format := range []string{"delta", "markdown", "html"} {
				s.Do(http.StatusConflict, s.Admin, "GET", content+format, "")
			}
			s.Do(http.StatusConflict, s.Admin, "PUT", content+"markdown", "x")
			if got := pins(s, "book"); len(got) != 1 {
				t.Errorf("pins: %+v", got)
			}
			s.Do(200, s.Admin, "POST", "manuscripts/book/cut", "")
			write(s, func(m *client.Manuscript) { m.Delete(1, m.Len()-1) })
			s.Do(200, s.Admin, "GET", content+"delta", "")
		})
	}
}

func TestABodyThatWouldSwellCreatesNothing(t *testing.T) {
	s := start(t, 1)
	s.Do(413, s.Admin, "PUT", content+"delta", delta.Delta{commented("x", 1001)}.String())
	s.Do(413, s.Admin, "PUT", content+"delta", delta.Delta{commented(strings.Repeat("x", 10_000), 1000)}.String())
	s.Do(413, s.Admin, "PUT", content+"html", "<a href="+longLink().Value+">"+strings.Repeat("<b>x</b>y", 10_000))
	s.Do(400, s.Admin, "PUT", content+"markdown", "[a]: "+strings.Repeat("a", 100_000)+strings.Repeat("\n\n[a]", 1000))
	s.Do(400, s.Admin, "PUT", content+"markdown", strings.Repeat("|a", 1100)+"\n"+strings.Repeat("|-", 1100)+strings.Repeat("\nx", 1100))
	if names := list(s, s.Admin, ""); names != nil {
		t.Errorf("%q exist", names)
	}
}

func TestAnImportOfTooManyEditsChangesNothing(t *testing.T) {
	if !*rewrite {
		t.Skip("it makes a million edits; use -rewrite")
	}
	s := start(t, 1)
	var words []string
	for i := range 2500 {
		words = append(words, fmt.Sprint(i))
	}
	write(s, func(m *client.Manuscript) { m.Edit(delta.Delta{commented(strings.Join(words, " "), 500)}) })
	before := s.Do(200, s.Admin, "GET", content+"delta", "")
	body := delta.Delta{{Insert: strings.Join(words, " and ")}} // each old word takes an edit to come out from under each comment
	if answer := s.Do(413, s.Admin, "PUT", content+"delta&force=true", body.String()); !strings.Contains(answer, "edits") {
		t.Errorf("it is refused for another reason: %s", answer)
	}
	if s.Do(200, s.Admin, "GET", content+"delta", "") != before || len(pins(s, "book")) != 1 {
		t.Error("it has left edits or a pin")
	}
}

func TestATextUnderManyMarksIsExportedButNotCompared(t *testing.T) {
	s := start(t, 1)
	op := commented(strings.Repeat("x", 100_000), 100)
	for i := range op.Attributes {
		op.Attributes[i].Value = "1" // so they are not comments' anchors, which would be set aside
	}
	write(s, func(m *client.Manuscript) { m.Edit(delta.Delta{op}) })
	s.Do(200, s.Admin, "GET", content+"delta", "")
	s.Do(409, s.Admin, "PUT", content+"markdown", "x")
}
