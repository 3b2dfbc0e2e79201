package convert

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"golang.org/x/net/html"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert/document"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func doc(ops string) (d delta.Delta) {
	err := json.Unmarshal([]byte(ops), &d)
	return must(d, err)
}

func parse(t testing.TB, f *Format, s string) delta.Delta {
	t.Helper()
	d, err := f.Parse([]byte(s))
	if err != nil {
		t.Fatal(err)
	}
	return d.Text
}

func render(f *Format, d delta.Delta) string { return string(f.Render(&document.Document{Text: d})) }

func treeOf(d delta.Delta) string { return string(marshal(blocks.Read(d))) }

// imported returns a text after a file has been imported into it.
func imported(f *Format, current delta.Delta, file string) delta.Delta {
	return delta.Compose(current, must(f.Patch(current, nil, must(f.Parse([]byte(file))))))
}

const chapter = `# One

It was *very* **dark**, ~~and~~ ` + "`wet`" + `.  See [this](https://example.com/a "A title").[^n1]

> Who?
>
> - me

7. first
   - inner
8. second

   and more

- [x] done
- [ ] not yet

| Year | Copies |
| --- | --: |
| 1815 | 10<sup>6</sup> |

***

` + "```go\n  x < y\n\n```" + `

<p></p>

<p style="text-align: center">The<br>end</p>

![A map](https://example.com/map.png) by <span data-id="7" data-label="Ann" data-type="mention">@Ann</span>

H<sub>2</sub>O, <span style="font-variant: small-caps">said Death</span>.

[^n1]: A note.

    In two parts.
`

func TestOrdinaryMarkdownComesBackAsItWas(t *testing.T) {
	d := parse(t, Markdown, chapter)
	for _, f := range formats {
		if got := render(Markdown, parse(t, f, render(f, d))); got != chapter && f != Word {
			t.Errorf("by way of %s, got\n%s", f.Name, got)
		}
	}
}

func TestOtherPeoplesHTML(t *testing.T) {
	got := must(HTML.Parse([]byte(`<html><head><title>no</title><style>p{}</style></head><body>
		<b style="font-weight:normal"><h2> A
		title </h2><div>loose <span style="font-weight:700; color: red">bold</span><br>
		text<p>inner<a href="#fn1" class="footnote-ref" role="doc-noteref"><sup>1</sup></a></p></div></b>
		<ul> <li><p>item</p></li><ol start=7><li>sub</ol> <li><input type=checkbox checked> task</ul>
		<table><caption>Sales</caption><tr><th>a</th> <th>b</th></tr><tr><td>c</table><img alt="picture" src="x"><video src=y></video>
		<section role="doc-endnotes"><hr><ol><li id="fn1"><p>Note.<a href="#fnref1" role="doc-backlink">↩</a></ol></section>`)))
	want := "## A title\n\nloose **bold**<br>text\n\ninner[^fn1]\n\n- item\n\n  7. sub\n\n+ [x] task\n\nSales\n\n" +
		"| a | b |\n| --- | --- |\n| c |  |\n\n![picture](x)\n\n[^fn1]: Note.\n"
	if written := render(Markdown, got.Text); written != want {
		t.Errorf("got\n%s", written)
	}
	if lost := fmt.Sprint(got.Lost.Lines()); lost != "[colours, fonts and sizes were left out (1) "+
		"images that are not within the file were kept only as addresses (1) videos were left out (1)]" {
		t.Errorf("lost %s", lost)
	}
}

func TestOurOwnHTMLKeepsTheCommentsAnchors(t *testing.T) {
	d := doc(`[{"insert":"\nThe "},{"insert":"old ","attributes":{"comment":["c1"]}},{"insert":"man","attributes":{"comment":["c1","c2"]}}]`)
	if got := imported(HTML, nil, render(HTML, d)); !got.Equal(d) {
		t.Errorf("got %v", got)
	}
}

func TestHTMLHoldsItsImages(t *testing.T) {
	png := []byte("\x89PNG\r\n\x1a\n and so on")
	page := `<img src="data:image/png;base64,` + base64.StdEncoding.EncodeToString(png) + `">`
	d := must(HTML.Parse([]byte(page + `<img alt="A drawing" src="data:image/svg+xml;base64,PHN2Zz4=">`)))
	if src := blocks.ImageSource(png); !bytes.Equal(d.Images[src], png) || !slices.Equal(blocks.Images(d.Text), []string{src}) || len(d.Lost) != 1 {
		t.Errorf("got %+v", d)
	}
	if got := HTML.Render(d); !bytes.Contains(got, []byte(page+"A drawing")) {
		t.Errorf("got %s", got)
	}
}

var unsafeLinks = []string{
	"javascript:alert(1)", "JaVaScRiPt:alert(1)", " javascript:alert(1)", "java\tscript:alert(1)", "\x01javascript:alert(1)",
	"data:text/html,<script>alert(1)</script>", "vbscript:x", "file:///etc/passwd",
}

func TestNothingHostileIsImported(t *testing.T) {
	inputs := []string{
		`<script>alert(1)</script><p onclick="alert(1)">safe</p>`, `<svg><a href="/x"><script>alert(1)</script></a></svg>safe`,
		`<iframe srcdoc="<script>alert(1)</script>">alert</iframe><img src=javascript:x onerror=alert(1)>safe`,
		`<math><mtext><table><mglyph><style><img src=javascript:x onerror=alert(1)></style></table></mtext></math>safe`,
		`<a href="jav&#x61;script&colon;alert(1)">safe</a>`,
		`<span data-stet-marks='[{"type":"link","attrs":{"href":"javascript:alert(1)"}}]'>safe</span>`,
		`<a href="/" data-stet-attrs='{"href":"javascript:alert(1)"}'>safe</a>`,
	}
	const want = `[{"insert":"\nsafe"}]`
	for _, link := range unsafeLinks {
		inputs = append(inputs, `<a href="`+html.EscapeString(link)+`">safe</a>`)
		if got := parse(t, Delta, `[{"insert":"\nsafe","attributes":{"link":`+delta.Quote(link)+`}}]`); got.String() != want {
			t.Errorf("%q: got %v", link, got)
		}
	}
	for _, input := range append(inputs, "[safe](javascript:alert(1))", "[safe](<javascript&colon;alert(1)>)") {
		for _, f := range []*Format{HTML, Markdown} {
			if got := parse(t, f, input); (f == Markdown || input[0] == '<') && got.String() != want {
				t.Errorf("%s %s: got %v", f.Name, input, got)
			}
		}
	}
}

func TestBadInputIsAnError(t *testing.T) {
	t.Parallel()
	manyMarks := `<span data-stet-marks='[` + strings.Repeat(`{"type":"a"},`, 10_000) + `{"type":"a"}]'>`
	for f, inputs := range map[*Format][]string{
		Markdown:    {"\xff", strings.Repeat(">", 1<<20), strings.Repeat("- ", 1<<19) + "x", strings.Repeat("_a* ", 1<<18), strings.Repeat("[a]: b\n", 1<<16)},
		HTML:        {strings.Repeat("<div>", 1<<16), manyMarks + strings.Repeat("<u>x</u>", 10_000), strings.Repeat("x", maxText+1)},
		Delta:       {`{`, `[{"retain":1}]`, `[{"insert":"` + strings.Repeat(`\n`, maxNodes+1) + `"}]`, `[{"insert":{"image":"x"}}]`},
		ProseMirror: {`null`, `{"type":"doc","content":[null]}`, `{"type":"doc","content":[{"type":"text","text":"x"}]}`},
	} {
		for _, input := range inputs {
			if _, err := f.Parse([]byte(input)); err == nil {
				t.Errorf("%s took %.20q", f.Name, input)
			}
		}
	}
}

// A generator makes documents of awkward text.
type generator struct {
	*rand.Rand
	hostile bool // with control characters, unsafe links and nodes in the wrong places
	custom  bool // with what Markdown leaves out: comments, unknown marks and the widths of columns
	notes   []*blocks.Node
}

func (g *generator) pick(choices ...string) string { return choices[g.IntN(len(choices))] }

func (g *generator) words() string {
	pieces := append(strings.Fields("a word é😀 * ** _ ` ``` ~~ [ ] ( ) ! [^n0] [x] <b> <script>alert(1)</script> & &amp; \\ # - + = 1. 2) > | : \" ' --- <!--"),
		" ", " ", "  ", "\t", "\u00a0")
	if g.hostile {
		pieces = append(pieces, "\r", "\r\r", "\x00", "\x0b", "\f", "\u0085")
	}
	return g.pick(pieces...)
}

func (g *generator) address() string {
	links := []string{"https://example.com/a_(b)?c=d&amp;e", "/é f|", `mailto:"><script>alert(1)</script>`, "javascript&colon;alert(1)"}
	if g.hostile {
		links = append(links, unsafeLinks...)
	}
	return g.pick(links...)
}

func (g *generator) marks() (marks []blocks.Mark) {
	for _, known := range append(slices.Clone(markTags), markTag{typ: "glow"}) {
		m := blocks.Mark{Type: known.typ}
		switch m.Type {
		case "link":
			m.Attrs = blocks.Attrs{"href": g.address()}
		case "comment", "glow":
			m.Attrs = blocks.Attrs{"id": g.pick("c1", "c2")}
		case "insertion", "deletion":
			m.Attrs = blocks.Attrs{"author": g.words(), "time": "2027-01-05T04:00:00Z"}
		}
		if g.IntN(14) == 0 && (g.custom || m.Attrs["id"] == nil) {
			marks = append(marks, m)
		}
	}
	return marks
}

func (g *generator) inline(inNote bool) (content []*blocks.Node) {
	for range g.IntN(5) {
		n := blocks.Text(g.words())
		switch g.IntN(25) {
		case 0, 1:
			n = blocks.New("hardBreak")
		case 2:
			n = blocks.New("image").Set("src", g.address()).Set(g.pick("alt", "title", "width"), g.words())
		case 3:
			n = blocks.New("mention").Set("id", 7.0).Set("label", g.words())
		case 4:
			n = blocks.New("sticker", blocks.Text(g.words())).Set("pack", []any{g.words()})
		case 5:
			if !inNote {
				id := fmt.Sprint(g.pick("n", "odd id "), len(g.notes))
				n = blocks.New("footnoteReference").Set("id", id)
				g.notes = append(g.notes, blocks.New("footnote", g.blocks(1, true)...).Set("id", id))
			}
		}
		n.Marks, n.Inline = g.marks(), true
		content = append(content, n)
	}
	return content
}

func (g *generator) blocks(depth int, inNote bool) (content []*blocks.Node) {
	for range 1 + g.IntN(3) {
		kind := g.IntN(8 + 5*min(depth, 1))
		n := blocks.New("paragraph")
		switch kind {
		case 0:
			n = blocks.New("heading", g.inline(inNote)...).Set("level", float64(1+g.IntN(6)))
		case 1:
			n = blocks.New("codeBlock", blocks.Text(g.words()+g.pick("", "\n")+g.words())).Set("language", g.pick("go", g.words()))
		case 2:
			n = blocks.New(g.pick("horizontalRule", "video"))
		case 3:
			n = blocks.New(g.pick("paragraph", "verse"), g.inline(inNote)...).Set("textAlign", g.pick("center", g.words()))
		case 8, 9:
			n = blocks.New(g.pick("blockquote", "callout"), g.blocks(depth-1, inNote)...)
		case 10, 11:
			n = g.list(depth, inNote)
		case 12:
			n = g.table(depth, inNote)
		default:
			n.Content = g.inline(inNote)
		}
		if g.hostile && g.IntN(8) == 0 {
			n.Type = g.pick("listItem", "tableRow", "tableCell", "table", "footnote", "bulletList", "image", "heading")
		}
		content = append(content, n)
	}
	return content
}

func (g *generator) list(depth int, inNote bool) *blocks.Node {
	list := blocks.New(g.pick("bulletList", "orderedList", "taskList"))
	if list.Type == "orderedList" {
		list.Set("start", float64(g.IntN(12)))
	}
	for range 1 + g.IntN(3) {
		item := blocks.New("listItem", g.blocks(depth-1, inNote)...)
		if list.Type == "taskList" {
			item.Set("checked", g.IntN(2) == 0).Type = "taskItem"
		}
		list.Content = append(list.Content, item)
	}
	return list
}

func (g *generator) table(depth int, inNote bool) *blocks.Node {
	table, simple := blocks.New("table"), g.IntN(2) == 0
	for i := range 1 + g.IntN(3) {
		row := blocks.New("tableRow")
		for range 2 {
			cell := blocks.New("tableCell", blocks.New("paragraph"))
			if simple {
				cell.Content[0].Content = g.inline(inNote)
			} else {
				cell.Content = g.blocks(depth-1, inNote)
				cell.Set(g.pick("colspan", "rowspan"), float64(1+g.IntN(2)))
			}
			if i == 0 {
				cell.Type = "tableHeader"
			}
			if g.custom {
				cell.Set("colwidth", []any{120.0})
			}
			row.Content = append(row.Content, cell)
		}
		table.Content = append(table.Content, row)
	}
	return table
}

func (g *generator) text() delta.Delta {
	g.notes = nil
	tree := blocks.New("doc", g.blocks(2, false)...)
	if g.hostile {
		tree.Content = append(g.notes, tree.Content...)
	} else {
		document.PlaceNotes(tree, g.notes)
	}
	return must(blocks.Write(tree))
}

func documents() int {
	if testing.Short() {
		return 100
	}
	return 500
}

func TestEveryFormatKeepsTheWholeTree(t *testing.T) {
	for _, f := range []*Format{Markdown, HTML, Delta, ProseMirror} {
		g := generator{Rand: rand.New(rand.NewPCG(1, 1)), custom: f != Markdown}
		for range documents() {
			d := append(g.text(), delta.Op{Insert: "\nThe end."})
			written := render(f, d)
			if got, want := treeOf(parse(t, f, written)), treeOf(d); got != want {
				t.Fatalf("%s:\n%s\n%s", f.Name, written, difference(got, want))
			}
		}
	}
}

func difference(got, want string) string {
	same := 0
	for same < min(len(got), len(want)) && got[same] == want[same] {
		same++
	}
	return fmt.Sprintf("got  …%.400s\nwant …%.400s", got[max(same-150, 0):], want[max(same-150, 0):])
}

func TestNothingHostileIsExported(t *testing.T) {
	elements := setOf("html head meta body p h1 h2 h3 h4 h5 h6 blockquote ul ol li pre code hr br a strong em s del ins u span " +
		"sup sub img table thead tbody tr td th div section aside input")
	attributes := setOf("href src style charset alt title start type checked disabled colspan rowspan id role class datetime")
	unsafe := func(a html.Attribute) bool {
		isAddress := a.Key == "href" || a.Key == "src"
		return isAddress && a.Val != "" && !safeLink(a.Val) || !attributes[a.Key] && !strings.HasPrefix(a.Key, "data-")
	}
	g := generator{Rand: rand.New(rand.NewPCG(2, 2)), hostile: true, custom: true}
	for range documents() {
		d := g.text()
		var viewed bytes.Buffer // as a viewer that trusts raw HTML would show it
		commonMark.Convert([]byte(strings.ReplaceAll(render(Markdown, d), "\r", "\n")), &viewed)
		for _, page := range []string{render(HTML, d), viewed.String()} {
			for n := range must(html.Parse(strings.NewReader(page))).Descendants() {
				if n.Type == html.ElementNode && (!elements[n.Data] || slices.ContainsFunc(n.Attr, unsafe)) {
					t.Fatalf("<%s %v> in %s", n.Data, n.Attr, page)
				}
			}
		}
	}
}

func TestImportingAnExportChangesOnlyWhatWasEdited(t *testing.T) {
	t.Parallel()
	g := generator{Rand: rand.New(rand.NewPCG(4, 4)), hostile: true, custom: true}
	for range documents() / 4 {
		d := g.text()
		edited := delta.Compose(d, delta.Delta{{Retain: d.Len()}, {Insert: "\nfixed"}})
		d = delta.Compose(d, delta.Delta{{Retain: d.Len()}, {Insert: "\ntypo"}})
		for _, f := range formats {
			if patch := must(f.Patch(d, nil, must(f.Parse([]byte(render(f, d)))))); len(patch) > 0 {
				t.Fatalf("%s: importing an export of %v changes it by %v", f.Name, d, patch)
			}
			if got, want := treeOf(imported(f, d, render(f, edited))), treeOf(edited); got != want {
				t.Fatalf("%s:\n%s", f.Name, difference(got, want))
			}
		}
	}
}

// The file has lost a stretch of the manuscript, and gained one of another.
func TestAnImportMakesEveryChangeOrSaysThatItCouldNot(t *testing.T) {
	t.Parallel()
	for _, f := range formats {
		g := generator{Rand: rand.New(rand.NewPCG(7, 7))}
		cases, inexact := documents()/2, 0
		for range cases {
			d, other := g.text(), g.text()
			from, at := g.IntN(d.Len()), g.IntN(other.Len())
			edited := slices.Concat(d.Slice(0, from), other.Slice(at, at+g.IntN(30)), d.Slice(from+g.IntN(30), d.Len()))
			written := render(f, append(edited, delta.Op{Insert: "\nThe end."}))
			before, file := append(d, delta.Op{Insert: "\nThe end."}), must(f.Parse([]byte(written)))
			after := delta.Compose(before, must(f.Patch(before, nil, file)))
			exported := must(f.Parse([]byte(render(f, after))))
			if f == Word {
				document.MatchNotes(exported.Tree, file.Tree).Apply(exported.Tree)
			}
			got, want := withNotesInOrder(exported.Tree), withNotesInOrder(file.Tree)
			if got == want {
				continue
			}
			inexact++
			renumbered := file.Lost[labelsKept] > 0
			file.Lost = nil
			if f.Check(after, nil, file); len(file.Lost) == 0 && !renumbered {
				t.Errorf("%s:\n%s", f.Name, difference(got, want))
			}
		}
		if t.Logf("%s: %d of %d were inexact", f.Name, inexact, cases); inexact > cases/10 {
			t.Fail()
		}
	}
}

// withNotesInOrder hides the order of footnotes that nothing refers to, which an import leaves as it is.
func withNotesInOrder(tree *blocks.Node) string {
	body, notes := document.SplitNotes(tree)
	slices.SortFunc(notes, func(a, b document.Note) int { return strings.Compare(a.ID, b.ID) })
	return string(marshal([]any{body, notes}))
}

func TestAnImportKeepsWhatItsFormatCannotSay(t *testing.T) {
	current := doc(`[{"insert":"The "},{"insert":"old man","attributes":{"comment":["c1"]}},{"insert":" slept.","attributes":{"glow":true}}]`)
	got := imported(Markdown, current, "# The old grey *man* slept.\n\nLater.")
	want := doc(`[{"insert":"\n","attributes":{"block":"heading"}},{"insert":"The "},{"insert":"old grey ","attributes":{"comment":["c1"]}},
		{"insert":"man","attributes":{"comment":["c1"],"italic":true}},{"insert":" slept.","attributes":{"glow":true}},{"insert":"\nLater."}]`)
	if !got.Equal(want) {
		t.Errorf("got %v", got)
	}
}

func TestAFootnoteIsEditedWhereItStands(t *testing.T) {
	current := doc(`[{"insert":"\nOne"},{"insert":"\ufffc","attributes":{"atom":"footnoteReference","atom.id":"n"}},{"insert":"\nTwo"},
		{"insert":"\n","attributes":{"in":"footnote:f","in.f.id":"n"}},{"insert":"A note.\nThree"}]`)
	for _, f := range []*Format{Markdown, HTML} {
		patch := must(f.Patch(current, nil, must(f.Parse([]byte(strings.Replace(render(f, current), "A note", "A long note", 1))))))
		if want := `[{"retain":12},{"insert":"long "}]`; patch.String() != want {
			t.Errorf("%s: got %v", f.Name, patch)
		}
	}
}

// Whatever can be read can be written in every format, and importing that changes nothing.
func FuzzEveryFormat(f *testing.F) {
	for i, format := range formats[:4] {
		f.Add(uint8(i), render(format, parse(f, Markdown, chapter)))
		f.Add(uint8(i), render(format, everythingInWord().Text))
	}
	f.Fuzz(func(t *testing.T, format uint8, file string) {
		d, err := formats[format%4].Parse([]byte(file))
		if err != nil {
			return
		}
		for _, format := range formats {
			exported, err := format.Parse([]byte(render(format, d.Text)))
			if err != nil {
				t.Fatalf("%s: %v", format.Name, err)
			}
			if patch, err := format.Patch(d.Text, nil, exported); err != nil || len(patch) > 0 {
				t.Fatalf("%s: %v, %v", format.Name, patch, err)
			}
		}
	})
}
