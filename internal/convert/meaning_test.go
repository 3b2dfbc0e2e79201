package convert

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert/document"
)

func replacingIn(file []byte, part string, oldNew ...string) []byte {
	return rezip(file, "word/"+part+".xml", func(xml string, w io.Writer) {
		for i := 0; i < len(oldNew); i += 2 {
			xml = strings.Replace(xml, oldNew[i], oldNew[i+1], 1)
		}
		io.WriteString(w, xml)
	})
}

func TestWhatAFileMeansIsReadOrListed(t *testing.T) {
	word := func(markdown string) []byte { return []byte(render(Word, parse(t, Markdown, markdown))) }
	r := func(s string) string { return `<w:r><w:t xml:space="preserve">` + s + `</w:t></w:r>` }
	p := func(s string) string { return `<w:p>` + s + `</w:p>` }
	field := func(data string) string {
		return `<w:r><w:fldChar w:fldCharType="begin"><w:ffData>` + data + `</w:ffData></w:fldChar><w:instrText>FORM</w:instrText>` +
			`<w:fldChar w:fldCharType="separate"/><w:fldChar w:fldCharType="end"/></w:r>`
	}
	const del, struck = `<w:del w:author="A"/>`, `<w:pPr><w:rPr><w:del w:author="A"/></w:rPr></w:pPr>`
	box := `<w:r><w:drawing><w:txbxContent>` + p(r("Boxed")) + `</w:txbxContent></w:drawing></w:r>`
	utf16 := rezip(word("Café"), "word/document.xml", func(xml string, w io.Writer) {
		io.WriteString(w, must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.Replace(xml, "UTF-8", "UTF-16", 1))))
	})
	for name, c := range map[string]struct {
		format        *Format
		file          any
		reads, listed string
	}{
		"LibreOffice's blank bullet":  {Word, replacingIn(word("1. Mix\n\n   Rest\n2. Bake"), "numbering", `w:val=" "`, "w:val=\"\uf020\""), "   Rest", ""},
		"a cross as a bullet":         {Word, replacingIn(word("- Brandy"), "numbering", "•", "✗"), "Brandy", "✗"},
		"a row that alone is tracked": {Word, leastWordFile(`<w:tbl><w:tr><w:trPr>` + del + `</w:trPr><w:tc>` + p(r("Bob")) + `</w:tc></w:tr></w:tbl>`), "Bob</del>", ""},
		"a last break that is struck": {Word, leastWordFile(p(struck + r("Fees"))), "Fees", "tracked stay"},
		"a struck box":                {Word, leastWordFile(p(`<w:del w:author="A">` + box + `</w:del>`)), "Boxed</del>", "boxes"},
		"a box at a tracked join":     {Word, leastWordFile(p(struck+r("It left ")+box) + p(r("at noon."))), "at noon.</p>\n\nBoxed", "boxes"},
		"a list after a struck item":  {Word, replacingIn(word("1. One\n2. Two\n\nProse\n\n1. Three"), "document", "</w:numPr>", "</w:numPr><w:rPr>"+del+"</w:rPr>", `numId w:val="5"`, `numId w:val="4"`), "3. Three", "fixed numbers"},
		"a default that is italic":    {Word, replacingIn(word("Never"), "styles", "</w:style>", "<w:rPr><w:i/></w:rPr></w:style>"), "Never", "italics"},
		"a word that is not bold":     {Word, replacingIn(word("# Petrel"), "document", "<w:r>", `<w:r><w:rPr><w:b w:val="0"/></w:rPr>`), "Petrel", "formats"},
		"a deep heading":              {Word, leastWordFile(p(`<w:pPr><w:outlineLvl w:val="6"/></w:pPr>` + r("Terns"))), "###### Terns", "level 6"},
		"a form": {Word, leastWordFile(p(field(`<w:checkBox><w:checked/></w:checkBox>`) +
			field(`<w:ddList><w:result w:val="1"/><w:listEntry w:val="granted"/><w:listEntry w:val="refused"/></w:ddList>`))), "☒refused", "fields"},
		"UTF-16":                  {Word, utf16, "Café", ""},
		"a foot before the body":  {HTML, `<table><tfoot><tr><td>Total<tbody><tr><td>Rope<thead><tr><th>Item</table>`, "| Rope |\n| Total |", ""},
		"a span of all rows":      {HTML, `<table><tr><td rowspan=0>Hull<td>Ada<tr><td>Bob</table>`, `rowspan="2"`, ""},
		"marks in code":           {HTML, `<pre>10<sup>3</sup></pre>`, "103", "preformatted"},
		"a line that is undone":   {HTML, `<style>.c{text-decoration:line-through}</style><span class=c style="text-decoration:none">Stet</span> <s><span style="text-decoration:none">no`, "Stet ~~no~~", ""},
		"a power by position":     {HTML, `10<span style="position:relative;top:-.5em">3</span>`, "10<sup>3</sup>", ""},
		"cells by style":          {HTML, `<span style="display:table-cell">12</span><span style="display:table-cell">50</span>`, "12<br>50", ""},
		"a hidden heading":        {HTML, `<style>.off{display:none}</style><h2 class=off>Draft</h2>`, "Draft", "hidden"},
		"a paragraph as a note":   {HTML, `<p>So<a href="#n" role="doc-noteref">17</a><p id="n">Log.`, "[^n]: Log.", ""},
		"a mark with no note":     {HTML, `<p>So<a href="#n" role="doc-noteref">17</a>`, "[17](#n)", ""},
		"a label in another case": {Markdown, "So[^Tide]\n\n[^tide]: Log.", "So[^tide]", ""},
		"a bare address":          {Markdown, "See https://example.org/.", "example.org", "addresses"},
		"Quill's power":           {Delta, `[{"insert":"10"},{"insert":"3","attributes":{"script":"super"}},{"insert":"\n"}]`, "10<sup>3</sup>", ""},
	} {
		d := must(c.format.Parse(fmt.Appendf(nil, "%s", c.file)))
		got, lost := render(Markdown, d.Text), strings.Join(d.Lost.Lines(), "; ")
		if !strings.Contains(got, c.reads) || !strings.Contains(lost, c.listed) || c.listed == "" && lost != "" {
			t.Errorf("%s reads %q, and lists %q", name, got, lost)
		}
	}

	d := must(Word.Parse(withBody(p(r("One.")) + p(`<w:r><w:commentReference w:id="8388608"/></w:r>`+r("Two.")))))
	if !strings.Contains(d.Text.String(), `"Two.","attributes":{"comment"`) {
		t.Errorf("a comment at the start of a paragraph gives %v", d.Text)
	}
}

func TestAnExportListsTheStructureThatItDrops(t *testing.T) {
	for page, f := range map[string]*Format{
		`<blockquote><h1>Notice`: Word, `<table><tr><th>Ada<td>100`: Word,
		`<h1 data-stet-attrs='{"wordStyle":"Chapter"}'>One`: Word, `<p data-stet-attrs='{"wordStyle":"Epigraph"}'>One`: Markdown,
	} {
		d := &document.Document{Text: parse(t, HTML, page)}
		if f.Render(d); len(d.Lost) != 1 {
			t.Errorf("%s lists %v", page, d.Lost)
		}
	}
}

func TestANoteThatIsCitedTwiceIsCorrectedInEitherCopy(t *testing.T) {
	const book = "Tides[^1] and winds[^1] and fog[^2].\n\n[^1]: Log, page 12.\n\n[^2]: Other.\n"
	text := parse(t, Markdown, book)
	for _, edits := range [][]string{{}, {"page 12", "page 99"}, {"page 12", "page 99", "page 12", "page 99"}, {"page 12", "XX", "page 12", "page 99", "XX", "page 12"}} {
		file := must(Word.Parse(replacingIn(Word.Render(&document.Document{Text: text, Version: text.Digest()}), "footnotes", edits...)))
		if got := render(Markdown, delta.Compose(text, must(Word.Patch(text, nil, file)))); got != strings.Replace(book, "12", "99", len(edits)) {
			t.Errorf("%q gives %q", edits, got)
		}
	}
}

func TestAMergeIsReadForWhatNeitherSideHad(t *testing.T) {
	sides := func(base string, edited ...string) (all []delta.Delta) {
		all = append(all, parse(t, Markdown, base))
		for _, file := range edited {
			all = append(all, delta.Compose(all[0], must(Markdown.Patch(all[0], nil, must(Markdown.Parse([]byte(file)))))))
		}
		return all
	}
	s := sides("It rained.[^1]\n\nShe stayed.\n\nNobody came.\n\n[^1]: Rain.", "It rained.\n\nShe stayed.\n\nNobody came.", "It rained.[^1]\n\nShe stayed.\n\nNobody came.[^1]\n\n[^1]: Rain.")
	if _, err := Merge(s[0], s[1], s[2]); !errors.As(err, new(*Conflict)) {
		t.Errorf("deleting a note that has been cited again gives %v", err)
	}

	var file document.Document
	s = sides("1. Beat\n2. Bake", "- Beat\n- Bake", "1. Beat\n2. Stir\n3. Bake")
	if must(MergeFile(s[0], s[1], s[2], &file)); !strings.Contains(fmt.Sprint(file.Lost), "in parts") {
		t.Errorf("a torn list gives %v", file.Lost)
	}

	s = sides("Two blue owls sat.", "Two green owls sat.", `<span data-comment="c">Two blue owls sat.</span>`)
	if patch, err := Merge(s[0], s[1], s[2]); err != nil || delta.Compose(s[2], patch).Text() != s[1].Text() {
		t.Errorf("a correction under a new comment gives %v, %v", patch, err)
	}

	const rain, home, nobody = "It rained all day.\n\n", "She stayed at home all day long. Yes. She read.", "Nobody came to call."
	s = sides(rain+home+"\n\n"+nobody, rain+home+" "+nobody, home+"\n\n"+rain+nobody)
	if Overlay(s[0], s[1], s[2], &file); !strings.Contains(fmt.Sprint(file.Lost), "in its place") {
		t.Errorf("a join to a paragraph that has moved gives %v", file.Lost)
	}
	s = sides(home+"\n\n"+nobody, strings.Replace(home, "Yes. ", "Yes.\n\n", 1)+"\n\n"+nobody, strings.Replace(home, " Yes.", "\n\nYes.", 1)+" Then slept.\n\n"+nobody)
	if got := delta.Compose(s[2], Overlay(s[0], s[1], s[2], &file)).Text(); strings.Count(got, "She read.") != 1 {
		t.Errorf("two splits give %q", got)
	}
}

func TestANoteWhoseReferenceAndTextAreStruckIsStruckWhole(t *testing.T) {
	text := parse(t, HTML, `<p>So<del data-author="A"><sup data-footnote-id="n"></sup></del><aside data-footnote-text="n"><p><del data-author="A">Log.</del>`)
	if got := parse(t, Word, render(Word, text)).String(); !strings.Contains(got, "block.deletion") {
		t.Errorf("it reads %s", got)
	}
}

func TestRepeatingAMergeOfMovedSectionsAddsNothing(t *testing.T) {
	if _, err := checkMerged(4116, false); err != nil {
		t.Error(err)
	}
}
