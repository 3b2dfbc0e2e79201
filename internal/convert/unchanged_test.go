package convert

import (
	"io"
	"strings"
	"testing"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/unicode"

	"github.com/stetsync/stet/internal/convert/document"
)

// These tests hold an import to one rule: it never changes what a file says without listing that.

// wantRead checks a file's Markdown, and that it lists something with some words, or nothing if those are "".
func wantRead(t *testing.T, f *Format, file []byte, markdown, listed string) {
	t.Helper()
	d := must(f.Parse(file))
	lost := strings.Join(d.Lost.Lines(), "; ")
	if got := strings.TrimSpace(render(Markdown, d.Text)); got != markdown || !strings.Contains(lost, listed) || listed == "" && lost != "" {
		t.Errorf("it reads %q and lists %q; want %q and %q", got, lost, markdown, listed)
	}
}

func run(properties, text string) string {
	return `<w:r><w:rPr>` + properties + `</w:rPr><w:t xml:space="preserve">` + text + `</w:t></w:r>`
}

func withParts(body string, parts ...string) []byte {
	file := withBody(body)
	for i := 0; i < len(parts); i += 2 {
		file = rezip(file, "word/"+parts[i]+".xml", func(_ string, w io.Writer) { io.WriteString(w, "<all>"+parts[i+1]+"</all>") })
	}
	return file
}

func TestWordsRunsAreReadAsShownOrListed(t *testing.T) {
	t.Parallel()
	const styles = `<style styleId="Greek"><name val="Greek"/><rPr><rFonts ascii="Symbol"/></rPr></style>` +
		`<style styleId="Secret"><name val="Secret"/><rPr><vanish/></rPr></style>` +
		`<style styleId="Aside"><name val="Body Text"/><rPr><i/></rPr></style>`
	for _, c := range []struct{ paragraph, want, listed string }{
		{run("", "5 ") + run(`<w:rFonts w:ascii="Symbol"/>`, "m") + run("", "g"), "5 μg", "fonts"},
		{run(`<w:rStyle w:val="Greek"/>`, "a ± b ³ 1 μ"), "α ± β ≥ 1 μ", ""},
		{`<w:r><w:sym w:font="Symbol" w:char="F06D"/><w:sym w:font="Symbol" w:char="0057"/><w:sym w:font="Arial" w:char="00E9"/></w:r>`, "μΩé", ""},
		{run(`<w:rFonts w:ascii="Wingdings"/>`, "J!"), "☺\uf021", `"Wingdings" cannot be shown`},
		{run(`<w:bCs/><w:rtl/>`, "חדש") + run(`<w:bCs/>`, " new"), "**חדש** new", ""},
		{`<w:pPr><w:bidi/></w:pPr>` + run(`<w:iCs/><w:cs/>`, "מאוד"), "*מאוד*", "direction"},
		{`<w:bdo w:val="rtl">` + run("", "abc") + `</w:bdo>`, "abc", "direction"},
		{run("", "10") + run(`<w:position w:val="8"/>`, "3"), "10<sup>3</sup>", ""},
		{run("", "10") + run(`<w:position w:val="2"/>`, "3"), "103", "raised"},
		{run(`<w:caps/>`, "us"), "us", "capitals"},
		{run(`<w:rStyle w:val="Secret"/>`, "No."), "No.", "hidden"},
		{`<w:pPr><w:pStyle w:val="Aside"/></w:pPr>` + run("", "So."), "So.", "styles of paragraphs"},
		{run(`<w:sparkle/>`, "So."), "So.", `"sparkle"`},
		{`<w:pPr><w:sparkle/></w:pPr>` + run("", "So."), "So.", `"sparkle"`},
		{`<w:subDoc/>` + run(`<w:lang w:val="fr"/><w:caps w:val="0"/>`, "So."), "So.", `"subDoc"`},
		{`<w:pPr><w:ind w:left="1"/><w:bidi w:val="0"/></w:pPr><w:proofErr/>` + run(`<w:noProof/>`, "So."), "So.", ""},
		{run("", "5") + `<w:fldSimple w:instr="SYMBOL 109 \f Symbol"/>`, "5", `"SYMBOL"`},
		{`<w:fldSimple w:instr="DATE">` + run("", "Today") + `</w:fldSimple>`, "Today", "fields"},
	} {
		wantRead(t, Word, withParts("<w:p>"+c.paragraph+"</w:p>", "styles", styles, "footnotes", "", "comments", ""), c.want, c.listed)
	}
}

func TestAFormulaCanStillBeRead(t *testing.T) {
	t.Parallel()
	r := func(text string) string { return "<r><t>" + text + "</t></r>" }
	of := func(name string, parts ...string) (xml string) {
		for i := 0; i < len(parts); i += 2 {
			xml += "<" + parts[i] + ">" + parts[i+1] + "</" + parts[i] + ">"
		}
		return "<" + name + ">" + xml + "</" + name + ">"
	}
	half, cube := of("f", "num", r("1"), "den", r("2")), of("sSup", "e", r("10"), "sup", r("3"))
	for formula, want := range map[string]string{
		half + r("·") + cube:                                                                "(1/2)·10^3",
		cube + r("4"):                                                                       "10^3 4",
		of("f", "num", r("a+b"), "den", half):                                               "(a+b)/(1/2)",
		of("rad", "deg", "", "e", r("x")) + r("y"):                                          "√(x)y",
		of("rad", "deg", r("3"), "e", r("8")):                                               "√[3](8)",
		of("sSup", "e", of("d", "e", r("a-b")), "sup", r("n+1")):                            "(a-b)^(n+1)",
		of("func", "fName", r("sin"), "e", r("2x")):                                         "sin (2x)",
		of("m", "mr", "<e>"+r("1")+"</e><e>"+r("2")+"</e>", "mr", "<e>"+r("3")+"</e>"):      "[1, 2; 3]",
		of("nary", "naryPr", `<chr val="∑"/>`, "sub", r("i=1"), "sup", r("n"), "e", r("i")): "∑_(i=1)^n i",
		of("bar", "e", r("x")):                                                              "bar(x)",
	} {
		d := must(Word.Parse(leastWordFile("<w:p><oMath>" + formula + "</oMath></w:p>")))
		if got := d.Tree.PlainText(); got != want || len(d.Lost) != 1 {
			t.Errorf("%s reads %q, and lists %q", want, got, d.Lost.Lines())
		}
	}
}

func TestWordsNumbersAreKeptOrListed(t *testing.T) {
	t.Parallel()
	item := func(level, text string) string {
		return `<w:p><w:pPr><w:numPr><w:ilvl w:val="` + level + `"/><w:numId w:val="1"/></w:numPr></w:pPr>` + run("", text) + `</w:p>`
	}
	for _, c := range []struct{ inner, want, listed string }{
		{`<numFmt val="decimal"/><lvlText val="(%2)"/>`, "1. d", ""},
		{`<numFmt val="decimal"/><lvlText val="%2."/><lvlRestart val="0"/>`, "2. d", ""},
		{`<numFmt val="decimal"/><lvlText val="%1.%2"/>`, "1. d", `"1.2"`},
		{`<numFmt val="decimal"/><lvlText val="§ %2"/>`, "1. d", `"§ 2"`},
		{`<numFmt val="hebrew1"/><lvlText val="%2."/>`, "1. d", `"hebrew1"`},
		{`<numFmt val="bullet"/><lvlText val="NB"/>`, "- d", `"NB"`},
		{`<numFmt val="none"/><lvlText val="Note:"/>`, "\nd", `"Note:"`},
	} {
		d := must(Word.Parse(withParts(item("0", "a")+item("1", "b")+item("0", "c")+item("1", "d"), "footnotes", "", "numbering",
			`<abstractNum abstractNumId="0"><lvl ilvl="0"><numFmt val="decimal"/><lvlText val="%1."/></lvl><lvl ilvl="1">`+c.inner+
				`</lvl></abstractNum><num numId="1"><abstractNumId val="0"/></num>`)))
		lost := strings.Join(d.Lost.Lines(), "; ")
		if got := render(Markdown, d.Text); !strings.HasSuffix(got, c.want+"\n") || !strings.Contains(lost, c.listed) || c.listed == "" && lost != "" {
			t.Errorf("with %s it reads %q, and lists %q", c.inner, got, lost)
		}
	}
}

func TestWhatWordSaysOfNotesCellsAndCommentsIsKeptOrListed(t *testing.T) {
	t.Parallel()
	const note, reference = `<footnote id="1"><p><r><t>Ibid.</t></r></p></footnote>`, `<w:p><w:r><w:footnoteReference w:id="1"/></w:r></w:p>`
	for body, listed := range map[string]string{
		strings.Replace(reference, "w:id", `w:customMarkFollows="1" w:id`, 1):                   "numbered 1, 2, 3",
		reference + `<w:sectPr><w:footnotePr><w:numStart w:val="7"/></w:footnotePr></w:sectPr>`: "numbered 1, 2, 3",
		`<w:p/>`: "does not refer to",
		`<w:tbl><w:tr><w:tc><w:tcPr><w:cellDel/></w:tcPr>` + reference + `</w:tc></w:tr></w:tbl>`: "changes of cells",
		`<w:tbl><w:tr><w:trPr><w:hidden/></w:trPr><w:tc>` + reference + `</w:tc></w:tr></w:tbl>`:  "hidden",
		reference + `<w:p><w:r><w:drawing><blip/><srcRect l="50000"/></w:drawing></w:r></w:p>`:    "shown whole",
	} {
		if lost := must(Word.Parse(withParts(body, "footnotes", note))).Lost.Lines(); !strings.Contains(strings.Join(lost, "; "), listed) {
			t.Errorf("%s lists %q", body, lost)
		}
	}
	d := must(Word.Parse(withParts(`<w:p/>`, "comments", `<comment id="0"><p>`+run("", "5 ")+run(`<w:rFonts w:ascii="Symbol"/>`, "m")+
		`<r><sym font="Symbol" char="F057"/></r></p></comment>`)))
	if got := d.Threads[0].Remarks[0].Text; got != "5 μΩ" {
		t.Errorf("the comment reads %q", got)
	}
}

func TestHTMLIsReadAsShownOrListed(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ page, want, listed string }{
		{`<p>One.</p><script src="quiz.js"/><p>Two.</p>`, "One.\n\nTwo.", "scripts"},
		{`<head><title/><style/></head><p>One<b/><a id="x"/> two<br/>three.</p>`, "One two<br>three.", ""},
		{`<p><![CDATA[a < b]]></p>`, `a \< b`, ""},
		{`<p>One.<!-- to do<p>Two.`, "One.", "never ends"},
		{`<p>5 <font face="Symbol">m</font><span style="font-family: 'Symbol'">W</span>`, "5 μΩ", "fonts"},
		{`<p dir="rtl">ספר`, "ספר", "direction"},
		{`<p><ruby>漢<rp>(</rp><rt>kan</rt><rp>)</rp></ruby>字`, "漢字", "phonetic"},
		{`<p>10<span style="vertical-align: 0.4em">3</span>`, "10<sup>3</sup>", ""},
		{`<p><span style="display:block">One</span><span style="display:block">two</span>`, "One<br>two", ""},
		{`<fieldset><legend>One</legend>two</fieldset>`, "One\n\ntwo", ""},
		{`<p style="text-transform: uppercase; margin: 0">us`, "us", "capitals"},
		{`<ol style="list-style-type: lower-greek"><li>One</ol>`, "1. One", "list-style-type"},
		{`<p style="sparkle: yes">So.`, "So.", `"sparkle"`},
		{`<style>.poem span{font-style:italic}</style><p class="poem"><span>So.</span>`, "So.", `".poem span"`},
		{`<style>p.rule::before{content:"Not "}</style><p class="rule">so.`, "so.", "p.rule::before"},
		{`<style>p{margin:0;color:black} h1{font-weight:bold} td{font-style:italic}</style><p>So.`, "So.", ""},
		{`<link rel="stylesheet" href="book.css"><p class="it">So.`, "So.", "style sheets outside"},
		{`<p><input type="checkbox" checked> Guilty`, "Guilty", "form controls"},
	} {
		wantRead(t, HTML, []byte(c.page), c.want, c.listed)
	}
}

func TestOtherProgramsJSONAndMarkdownAreReadOrListed(t *testing.T) {
	t.Parallel()
	const item = `{"type":"list_item","content":[{"type":"paragraph","content":[{"type":"text","text":"oil","marks":[{"type":"em"}]}]}]}`
	for _, c := range []struct {
		f                  *Format
		file, want, listed string
	}{
		{ProseMirror, `{"type":"doc","content":[{"type":"ordered_list","attrs":{"order":3},"content":[` + item + `]}]}`, "3. *oil*", ""},
		{ProseMirror, `{"type":"doc","content":[{"type":"paragraph","children":[]}]}`, "", `"children"`},
		{ProseMirror, `{"type":"doc","content":[{"type":"paragraph","text":"oil"}]}`, "", "not in a node"},
		{Delta, `{"ops":[{"insert":"Stores"},{"insert":"\n","attributes":{"header":2}},{"insert":"We need:\noil"},{"insert":"\n","attributes":{"list":"ordered"}},` +
			`{"insert":"H"},{"insert":"2","attributes":{"script":"sub"}},{"insert":"\n","attributes":{"list":"checked","indent":1}},` +
			`{"insert":"tea"},{"insert":"\n","attributes":{"list":"ordered"}},{"insert":"a"},{"insert":"\n","attributes":{"code-block":true}},` +
			`{"insert":"b"},{"insert":"\n","attributes":{"code-block":true}}]}`,
			"## Stores\n\nWe need:\n\n1. oil\n   - [x] H<sub>2</sub>\n2. tea\n\n```\na\nb\n```", ""},
		{Delta, `[{"insert":"So."},{"insert":"\n","attributes":{"indent":2}}]`, "So.", `"indent"`},
		{Markdown, "---\ntitle: A Book\nlang: en\n---\n\nSo.", "So.", "front matter"},
		{Markdown, "---\r\ntitle: A Book\r\n...\r\nSo.", "So.", "front matter"},
		{Markdown, "+++\ntitle = 'A Book'\n+++\nSo.", "So.", "front matter"},
		{Markdown, "---\n\nAnn: So.\n\n---\n", "***\n\nAnn: So.\n\n***", ""},
		{Markdown, "# One\r\rSo.\r", "# One\n\nSo.", ""},
		{Text, "One.\r\n\r\nTwo.\r\n", "One.\n\nTwo.", ""},
		{Text, "One.\nTwo.\n", "One. Two.", `first at "One."`},
		{Text, "One.\n\n2*3*4\n", "One.\n\n2*3*4", `first at "2*3*4"`},
	} {
		wantRead(t, c.f, []byte(c.file), c.want, c.listed)
	}
}

func encoded(e encoding.Encoding, s string) []byte { return must(e.NewEncoder().Bytes([]byte(s))) }

func TestTextIsDecodedAsItSaysOrRefused(t *testing.T) {
	t.Parallel()
	marked := []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), unicode.UTF16(unicode.BigEndian, unicode.UseBOM)}
	old, next := strings.Repeat("a", 32), strings.Repeat("b", 32)+".1"
	for _, f := range []*Format{Markdown, Text, HTML, Delta, ProseMirror} {
		for _, e := range marked {
			file := encoded(e, string(f.Render(&document.Document{Text: parse(t, Markdown, "Café 😊"), Version: old})))
			wantRead(t, f, file, "Café 😊", "")
			stamped := must(f.Restamp(file, next, ""))
			if wantRead(t, f, stamped, "Café 😊", ""); f.Version(stamped) != next {
				t.Errorf("%s in %v has the version %q", f.Name, e, f.Version(stamped))
			}
		}
	}
	wantRead(t, HTML, encoded(charmap.Windows1252, `<meta http-equiv=Content-Type content="text/html; charset=windows-1252"><p>“Café”`), "“Café”", "")
	wantRead(t, HTML, encoded(charmap.KOI8R, `<?xml version="1.0" encoding="KOI8-R"?><p>Мир`), "Мир", "")
	wantRead(t, HTML, encoded(japanese.ShiftJIS, `<!-- <meta charset=latin1> --><meta charset='Shift_JIS'><p>漢字`), "漢字", "")
	wantRead(t, HTML, []byte("<p>"+strings.Repeat(" ", 2000)+"Café"), "Café", "")
	for file, cause := range map[string]string{
		"<p>One.\n<p>Caf\xe9":            "not UTF-8, from line 2",
		"<meta charset=utf-8>Caf\xe9":    "not UTF-8",
		"<meta charset=shift_jis>\x81":   "not shift_jis",
		"<meta charset=klingon>":         `"klingon"`,
		"<\x00p\x00>\x00O\x00n\x00e\x00": "zero byte",
		"PK\x03\x04":                     "Word file",
	} {
		if _, err := HTML.Parse([]byte(file)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gives %v", file, err)
		}
	}
}

func FuzzReadingText(f *testing.F) {
	f.Add([]byte(`<?xml encoding="latin1"?><style>a b{font:bold x}</style><p style="font-family:symbol"><script/><![CDATA[m]]>`))
	f.Add([]byte(`[{"insert":"a"},{"insert":"\n\n","attributes":{"list":"checked","indent":3,"header":"x"}}]`))
	f.Add([]byte(`{"type":"doc","content":[{"type":"ordered_list","attrs":{"order":3},"content":[null]}]}`))
	f.Add([]byte("\xff\xfe-\x00-\x00-\x00\r\x00"))
	f.Fuzz(func(t *testing.T, file []byte) {
		for _, format := range []*Format{Text, HTML, Delta, ProseMirror} {
			if d, err := format.Parse(file); err == nil && !utf8.ValidString(d.Text.Text()) {
				t.Errorf("as %s it reads %q", format.Name, d.Text.Text())
			}
		}
	})
}
