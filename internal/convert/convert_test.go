package convert

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"golang.org/x/net/html"

	"github.com/stetsync/stet/delta"
)

func doc(t testing.TB, ops string) (d delta.Delta) {
	t.Helper()
	if err := json.Unmarshal([]byte(ops), &d); err != nil {
		t.Fatal(err)
	}
	return d
}

func parse(t testing.TB, f *Format, s string) delta.Delta {
	t.Helper()
	d, err := f.Parse([]byte(s))
	if err != nil {
		t.Fatal(err)
	}
	return d
}

const chapter = "# One\n\nIt was *very* **dark**, ~~and~~ `wet`.  See [this](https://example.com/a).\n\n> Who?\n>\n> - me\n\n" +
	"1. first\n   - inner\n2. second\n\n***\n\n```\n  x < y\n\n```\n\n<p></p>\n\nThe<br>end\n"

func TestOrdinaryMarkdownComesBackAsItWas(t *testing.T) {
	d := parse(t, Markdown, chapter)
	if got := string(Markdown.Render(parse(t, HTML, string(HTML.Render(d))))); got != chapter {
		t.Errorf("got\n%s\nfrom %v", got, d)
	}
}

func TestOtherPeoplesHTML(t *testing.T) {
	got := parse(t, HTML, `<html><head><title>no</title><style>p{}</style></head><body>
		<b style="font-weight:normal"><h2> A
		title </h2><div>loose <span style="font-weight:700">bold</span><br>
		text<p>inner</p></div></b><ul> <li><p>item</p><ol><li>sub</ol></li> </ul>
		<table><tr><td>a</td> <td>b</td></tr></table><img alt="picture" src="x">`)
	want := doc(t, `[{"insert":"A title"},{"insert":"\n","attributes":{"header":2}},{"insert":"loose "},
		{"insert":"bold","attributes":{"bold":true}},{"insert":"\u2028text\ninner\nitem"},{"insert":"\n","attributes":{"list":"bullet"}},
		{"insert":"sub"},{"insert":"\n","attributes":{"indent":1,"list":"ordered"}},{"insert":"a\tb\npicture\n"}]`)
	if !got.Equal(want) {
		t.Errorf("got %v", got)
	}
}

var unsafeLinks = []string{
	"javascript:alert(1)", "JaVaScRiPt:alert(1)", " javascript:alert(1)", "java\tscript:alert(1)", "\x01javascript:alert(1)",
	"data:text/html,<script>alert(1)</script>", "vbscript:x", "file:///etc/passwd",
}

func TestNothingHostileIsImported(t *testing.T) {
	inputs := []string{
		`<script>alert(1)</script><p onclick="alert(1)">safe</p>`, `<svg><a href="/x"><script>alert(1)</script></a></svg>safe`,
		`<iframe srcdoc="<script>alert(1)</script>">alert</iframe><img src=x onerror=alert(1)>safe`,
		`<math><mtext><table><mglyph><style><img src=x onerror=alert(1)></style></table></mtext></math>safe`,
		`<a href="jav&#x61;script&colon;alert(1)">safe</a>`,
	}
	for _, link := range unsafeLinks {
		inputs = append(inputs, `<a href="`+html.EscapeString(link)+`">safe</a>`)
		if got := parse(t, Delta, `[{"insert":"safe","attributes":{"link":`+delta.Quote(link)+`}}]`); got.String() != `[{"insert":"safe"}]` {
			t.Errorf("%q: got %v", link, got)
		}
	}
	for _, input := range append(inputs, "[safe](javascript:alert(1))", "[safe](<javascript&colon;alert(1)>)") {
		for _, f := range []*Format{HTML, Markdown} {
			if got := parse(t, f, input); (f == Markdown || input[0] == '<') && got.String() != `[{"insert":"safe\n"}]` {
				t.Errorf("%s %s: got %v", f.Name, input, got)
			}
		}
	}
}

func TestBadInputIsAnError(t *testing.T) {
	for f, inputs := range map[*Format][]string{
		Markdown: {"\xff", strings.Repeat(">", 1<<20), strings.Repeat("- ", 1<<19) + "x", strings.Repeat("_a* ", 1<<18), strings.Repeat("[a]: b\n", 1<<16)},
		HTML:     {strings.Repeat("<div>", 1<<16)},
		Delta:    {`{`, `[{"retain":1}]`, `[{"insert":{"image":"x"}}]`},
	} {
		for _, input := range inputs {
			if _, err := f.Parse([]byte(input)); err == nil {
				t.Errorf("%s took %.20q", f.Name, input)
			}
		}
	}
}

// random returns a document of awkward text. If it is hostile, its marks may make no sense.
func random(r *rand.Rand, hostile bool) delta.Delta {
	pieces := append(strings.Fields("a word é😀 * ** _ ` ``` ~~ [ ] ( ) ! <b> <script>alert(1)</script> & &amp; \\ # - + = 1. 2) > | : \" ' --- <!--"),
		" ", " ", "  ", "\t", lineBreak, "\u00a0")
	links := []string{"https://example.com/a_(b)?c=d&amp;e", "/é f", `mailto:"><script>alert(1)</script>`, "javascript&colon;alert(1)"}
	if hostile {
		pieces, links = append(pieces, "\r", "\r\r", "\x00", "\x0b", "\f", "\u0085"), append(links, unsafeLinks...)
	}
	var b delta.Builder
	var before style
	for range r.IntN(6) {
		s := []style{{}, {}, {header: 1 + r.IntN(6)}, {list: "bullet"}, {list: "ordered"}, {code: true}, {divider: true}}[r.IntN(7)]
		if s.quote = r.IntN(3) == 0; s.list != "" && (hostile || before.list != "" && before.quote == s.quote) {
			s.indent = r.IntN(before.indent + 2)
		}
		for range r.IntN(6) {
			var marks delta.Attributes
			for _, m := range inlineMarks {
				if a := (delta.Attribute{Type: m.name, Value: "true"}); r.IntN(6) == 0 && (hostile || !s.code) {
					if m.name == "link" {
						a.Value = delta.Quote(links[r.IntN(len(links))])
					}
					marks = marks.Apply(delta.Attributes{a})
				}
			}
			if hostile || !s.divider {
				b.Insert(pieces[r.IntN(len(pieces))], marks)
			}
		}
		b.Insert("\n", s.attributes())
		before = s
	}
	return b.Delta()
}

func documents() int {
	if testing.Short() {
		return 300
	}
	return 5000
}

func TestEveryFormatKeepsTextAndMarks(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range documents() {
		d := random(r, false)
		for _, f := range []*Format{Markdown, HTML, Delta} {
			if written := f.Render(d); !parse(t, f, string(written)).Equal(d) {
				t.Fatalf("%s:\n%v\n%s\n%v", f.Name, d, written, parse(t, f, string(written)))
			}
		}
	}
}

func TestNothingHostileIsExported(t *testing.T) {
	allowed := setOf("html head meta body p h1 h2 h3 h4 h5 h6 blockquote ul ol li pre code hr br a strong em s del u span")
	r := rand.New(rand.NewPCG(2, 2))
	for range documents() {
		d := random(r, true)
		var viewed bytes.Buffer // as a viewer that trusts raw HTML would show it
		commonMark.Convert(bytes.ReplaceAll(Markdown.Render(d), []byte("\r"), []byte("\n")), &viewed)
		for _, page := range [][]byte{HTML.Render(d), viewed.Bytes()} {
			root, _ := html.Parse(bytes.NewReader(page))
			for n := range root.Descendants() {
				unsafe := func(a html.Attribute) bool {
					return a.Key == "href" && href(delta.Quote(a.Val)) == "" || !setOf("href style charset")[a.Key]
				}
				if n.Type == html.ElementNode && (!allowed[n.Data] || slices.ContainsFunc(n.Attr, unsafe)) {
					t.Fatalf("<%s> in %s", n.Data, page)
				}
			}
		}
		for _, f := range []*Format{Markdown, HTML, Delta} {
			if patch := f.Patch(d, parse(t, f, string(f.Render(d)))); len(patch) > 0 {
				t.Fatalf("%s: importing an export of %v changes it by %v", f.Name, d, patch)
			}
		}
	}
}

func TestAnImportChangesOnlyWhatDiffers(t *testing.T) {
	current := doc(t, `[{"insert":"The "},{"insert":"old man","attributes":{"comment":["c1"]}},{"insert":" slept."}]`)
	got := delta.Compose(current, Markdown.Patch(current, parse(t, Markdown, "The old *man* woke.\n\nLater.")))
	want := doc(t, `[{"insert":"The "},{"insert":"old ","attributes":{"comment":["c1"]}},
		{"insert":"man","attributes":{"comment":["c1"],"italic":true}},{"insert":" woke.\nLater.\n"}]`)
	if !got.Equal(want) {
		t.Errorf("got %v", got)
	}
}
