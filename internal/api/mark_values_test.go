package api_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/text"
)

// quillText has marks with values of their own, as Quill writes them.
const quillText = `[{"insert":"\nA "},{"insert":"red","attributes":{"color":"#f00","size":14}},{"insert":" fox.\nThe end."}]`

func TestAnImportLeavesTheValuesOfOtherMarksAlone(t *testing.T) {
	for _, format := range []string{"markdown", "html", "prosemirror"} {
		t.Run(format, func(t *testing.T) {
			s := startService(t)
			m := s.Synced(s.Laptop(client.Options{}), "book")
			noErrors(t, m.Edit(apitest.JSON[delta.Delta](quillText)))
			noErrors(t, m.WaitSynced(s.Ctx))
			path := "manuscripts/book/content?format=" + format
			file := s.Do(200, s.Admin, "GET", path, "")
			answer := s.Do(200, s.Admin, "PUT", path+"&force=true", strings.Replace(file, "The end.", "The very end.", 1))

			got := apitest.JSON[delta.Delta](s.Do(200, s.Admin, "GET", "manuscripts/book/content?format=delta", ""))
			want := apitest.JSON[delta.Delta](strings.Replace(quillText, "The end.", "The very end.", 1))
			if !got.Equal(want) {
				t.Errorf("one word was added to another paragraph. The answer was %s and the text is now\n%v, not\n%v", answer, got, want)
			}
		})
	}
}

func TestEditTreeLeavesTheValuesOfOtherMarksAlone(t *testing.T) {
	s := startService(t)
	m := s.Synced(s.Laptop(client.Options{}), "book")
	noErrors(t, m.Edit(apitest.JSON[delta.Delta](quillText)))
	noErrors(t, m.EditTree(func(doc *blocks.Node) error {
		doc.Content[1].Content[0].Text = "The very end."
		return nil
	}))
	want := apitest.JSON[delta.Delta](strings.Replace(quillText, "The end.", "The very end.", 1))
	if got := m.Delta(); !got.Equal(want) {
		t.Errorf("one word was added to another paragraph, and the text is now\n%v, not\n%v", got, want)
	}
}

// Two laptops each change one word with EditTree, while they are apart. Nothing else may change.
func TestTwoEditsOfATreeDoNotBothWriteItsRepairs(t *testing.T) {
	cell := func(s string) *blocks.Node { return blocks.New("tableCell", blocks.New("paragraph", blocks.Text(s))) }
	paragraph := func(s string) *blocks.Node { return blocks.New("paragraph", blocks.Text(s)) }
	// A row lacks a cell whenever one writer adds a column while another adds a row.
	ragged := apitest.Must(blocks.Write(blocks.New("doc", paragraph("One."), paragraph("Two."), blocks.New("table",
		blocks.New("tableRow", cell("Year"), cell("Copies")), blocks.New("tableRow", cell("1816"))))))
	for name, start := range map[string]delta.Delta{"plain text": {{Insert: "One.\nTwo."}}, "a short row": ragged} {
		t.Run(name, func(t *testing.T) {
			s := startService(t)
			laptops := []*client.Laptop{s.Laptop(client.Options{}), s.Laptop(client.Options{})}
			ann := s.Synced(laptops[0], "book")
			noErrors(t, ann.Edit(start))
			noErrors(t, ann.WaitSynced(s.Ctx))
			want := ann.Tree()
			docs := []*client.Manuscript{ann, s.Synced(laptops[1], "book")}
			for i, m := range docs {
				laptops[i].SetOffline(true)
				noErrors(t, m.EditTree(func(doc *blocks.Node) error {
					doc.Content[i].Content[0].Text += " More."
					return nil
				}))
				want.Content[i].Content[0].Text += " More."
			}
			for i, m := range docs {
				laptops[i].SetOffline(false)
				noErrors(t, m.WaitSynced(s.Ctx))
			}
			got := s.Synced(s.Laptop(client.Options{}), "book").Tree()
			if a, b := treeOutline(got), treeOutline(want); a != b {
				t.Errorf("it reads\n%s, not\n%s", a, b)
			}
		})
	}
}

func treeOutline(n *blocks.Node) string {
	if n.Type == "text" {
		return n.Text
	}
	var parts []string
	for _, child := range n.Content {
		parts = append(parts, treeOutline(child))
	}
	return n.Type + "(" + strings.Join(parts, " ") + ")"
}

// docs/features.md says that the format delta keeps everything. A laptop may also refuse to write such a mark.
func TestAnExportedDeltaComesBackAsItWas(t *testing.T) {
	for name, mark := range map[string]delta.Attribute{
		"a named mark with a value": {Type: "cite", Name: "k1", Value: `"p. 12"`},
		"an object":                 {Type: "box", Value: `{"width":3}`},
		"an array":                  {Type: "rgb", Value: `[255,0,0]`},
	} {
		t.Run(name, func(t *testing.T) {
			s := startService(t)
			m := s.Synced(s.Laptop(client.Options{}), "book")
			noErrors(t, m.Insert(0, "Call me Ishmael."))
			if m.Mark(8, 7, mark) != nil {
				return
			}
			noErrors(t, m.WaitSynced(s.Ctx))
			want := m.Marks()
			file := s.Do(200, s.Admin, "GET", "manuscripts/book/content?format=delta", "")
			if status, answer := callForAnswer(s, "PUT", "/content?format=delta&force=true", file); status != 200 {
				t.Fatalf("the unchanged export %s is refused: %d %s", file, status, answer)
			}
			if got := s.Synced(s.Laptop(client.Options{}), "book").Marks(); !slices.Equal(got, want) {
				t.Errorf("importing the unchanged export %s has changed the marks from %v to %v", file, want, got)
			}
		})
	}
}

// One schema's highlights can overlap, and so have names. Another's cannot. Ben's paragraph has one of each, and his pin is
// retired while he is away. A laptop may also refuse to write the second kind.
func TestTheFallbackTakesBothKindsOfOneMark(t *testing.T) {
	s := startService(t)
	laptop := s.Laptop(client.Options{Name: "ben"})
	ben, ann := s.Synced(laptop, "book"), s.Synced(s.Laptop(client.Options{Name: "ann"}), "book")
	noErrors(t, ann.Insert(0, "Call me Ishmael."))
	noErrors(t, ann.Mark(0, 4, delta.Attribute{Type: "highlight", Value: "true"}))
	ann.Mark(8, 7, delta.Attribute{Type: "highlight", Name: "yellow", Value: "true"})
	noErrors(t, ann.WaitSynced(s.Ctx))
	s.Eventually("Ben has it", func() bool { return ben.Delta().Equal(ann.Delta()) })

	laptop.SetOffline(true)
	noErrors(t, ben.Insert(ben.Len(), " A week of work."))
	noErrors(t, ann.Insert(0, "Please. "))
	noErrors(t, ann.WaitSynced(s.Ctx))
	for _, pin := range pins(s, "book") {
		if strings.HasSuffix(pin.Name, "ben") {
			s.Do(200, s.Admin, "DELETE", "manuscripts/book/laptops/"+pin.Laptop, "")
		}
	}
	laptop.SetOffline(false)
	ctx, cancel := context.WithTimeout(s.Ctx, 30*time.Second)
	defer cancel()
	err := ben.WaitSaved(ctx)
	if saved := s.Do(200, s.Admin, "GET", "manuscripts/book/content?format=delta", ""); !strings.Contains(saved, "A week of work.") {
		t.Errorf("Ben's edit is not saved: %v; his status is %+v", err, ben.Status())
	}
}

// Links can overlap in a schema that says excludes: "". The JavaScript package then gives them names.
func TestAVersionWithOverlappingLinksCanBeRestored(t *testing.T) {
	s := startService(t)
	m := s.Synced(s.Laptop(client.Options{Types: text.Types{}}), "book") // as in the JavaScript package, link is not declared
	noErrors(t, m.Insert(0, "Call me Ishmael. Some years ago, never mind how long."))
	noErrors(t, m.Mark(8, 7, delta.Attribute{Type: "link", Name: `{"href":"/ishmael"}`, Value: "true"}))
	noErrors(t, m.WaitSynced(s.Ctx))
	noErrors(t, m.Insert(m.Len(), " The end."))
	want := m.Delta()
	noErrors(t, m.Delete(0, m.Len())) // a slip of the hand
	noErrors(t, m.WaitSynced(s.Ctx))

	kept := apitest.JSON[api.Versions](s.Do(200, s.Admin, "GET", "manuscripts/book/versions", "")).Versions
	if status, answer := callForAnswer(s, "POST", fmt.Sprintf("/versions/%v/restore", kept[0].ID), "{}"); status != 200 {
		t.Fatalf("restoring: %d %s", status, answer)
	}
	if got := s.Synced(s.Laptop(client.Options{}), "book").Delta(); !got.Equal(want) {
		t.Errorf("it reads %v, not %v", got, want)
	}
}
