package convert

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"image"
	"image/png"
	"io"
	"math/rand/v2"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/convert/docx"
)

func pngOf(width, height int) []byte {
	var file bytes.Buffer
	png.Encode(&file, image.NewGray(image.Rect(0, 0, width, height)))
	return file.Bytes()
}

// everythingInWord has all that a Word file keeps.
func everythingInWord() *document.Document {
	picture := pngOf(40, 30)
	const ann = `data-author="Ann" datetime="2027-01-05T09:30:00Z"`
	d := must(HTML.Parse([]byte(strings.ReplaceAll(`
		<h1 data-stet-attrs='{"wordStyle":"Title"}'>A tale</h1><h2>One</h2>
		<p data-stet-attrs='{"wordStyle":"Epigraph"}' style="text-align: right">Said once.</p>
		<p><b>It</b> <i>was</i> <u>very</u> <s>dark</s>, <code>x</code> 10<sup>6</sup> H<sub>2</sub>O
		<span style="font-variant: small-caps">Death</span><br><a href="https://example.com/?a&amp;b" title="T">a <b>link</b></a>.<sup data-footnote-id="n1"></sup></p>
		<p>The <span data-comment="c1">old <ins `+ann+`>grey </ins><span data-comment="c2">man</span></span></p>
		<p data-stet-attrs='{"insertion":{"author":"Ben"}}'><span data-comment="c2">slept</span>
		<del `+ann+`>and <ins data-author="Ben">snored</ins></del></p>
		<blockquote><p>Who?</p><ul><li>me</ul></blockquote>
		<ol start=7 type=i><li>first<ul><li>inner</ul><p>more</p><blockquote>quoted</blockquote><li>second</ol><ol><li>anew</ol>
		<ul data-type="taskList"><li data-checked="true">done<li>not yet</ul><hr><pre>x	&lt; y
z</pre>
		<table><tr><th colspan=2>Sales<tr><td rowspan=2>1815<td><ul><li>few</ul>
		<tr data-stet-attrs='{"deletion":{"author":"Ann"}}'><td><table><tr><td><del data-author="Ann">inner</del></table></table>
		<p><img src="SRC" alt="A map"><img src="SRC" width="80"><img src="SRC" width="80" height="10"></p>
		<aside data-footnote-text="n1"><p>A <span data-comment="c3"><a href="/n">note</a></span>.<p><img src="SRC"></aside>`, "SRC", blocks.ImageSource(picture)))))
	d.Images = map[string][]byte{blocks.ImageSource(picture): picture}
	at := time.Date(2027, 1, 5, 9, 30, 0, 0, time.UTC)
	d.Threads = []document.Thread{
		{ID: "c1", Quote: "old grey man", Remarks: []document.Remark{{By: "Ann", Text: "How old?", At: at}, {By: "Ben", Text: "Very.\nToo old.", At: at}}},
		{ID: "c2", Quote: "manslept", Remarks: []document.Remark{{By: "Ann", Text: "<Who?>", At: at}}, Resolved: true},
		{ID: "c3", Quote: "note", Remarks: []document.Remark{{By: "Ann", Text: "How old?", At: at}}},
	}
	return d
}

func TestAWordFileKeepsTheTreeTheImagesAndTheThreads(t *testing.T) {
	want := everythingInWord()
	want.Version = want.Text.Digest()
	got := must(Word.Parse(Word.Render(want)))
	if err := MatchThreads(got, want.Text, want.Threads); err != nil {
		t.Fatal(err)
	}
	if patch := must(Word.Patch(want.Text, want.Threads, got)); patch != nil {
		t.Errorf("importing it changes %v", patch)
	}
	document.MatchNotes(got.Tree, want.Tree).Apply(got.Tree)
	if got, want := treeOf(must(blocks.Write(got.Tree))), treeOf(want.Text); got != want {
		t.Error(difference(got, want))
	}
	if !reflect.DeepEqual(got.Threads, want.Threads) || !reflect.DeepEqual(got.Images, want.Images) || got.Version != want.Version {
		t.Errorf("got version %q, %d images and %+v", got.Version, len(got.Images), got.Threads)
	}
	if len(got.Lost)+len(want.Lost) > 0 {
		t.Errorf("lost %v on the way out, and %v on the way in", want.Lost, got.Lost)
	}
}

func TestAWordFileKeepsEveryWordOfAnyDocument(t *testing.T) {
	t.Parallel()
	g := generator{Rand: rand.New(rand.NewPCG(5, 5)), custom: true}
	for range documents() {
		d := g.text()
		got, want := must(Word.Parse([]byte(render(Word, d)))).Text.Text(), d.Text()
		if strings.Count(got, "word") < strings.Count(want, "word") {
			t.Fatalf("got %q, want %q", got, want)
		}
	}
}

// rezip returns a Word file with one part replaced.
func rezip(file []byte, part string, change func(old string, w io.Writer)) []byte {
	var out bytes.Buffer
	z := zip.NewWriter(&out)
	for _, f := range must(zip.NewReader(bytes.NewReader(file), int64(len(file)))).File {
		if f.Name == part {
			change(string(must(io.ReadAll(must(f.Open())))), must(z.Create(part)))
		} else {
			z.Copy(f)
		}
	}
	z.Close()
	return out.Bytes()
}

func withBody(body string) []byte {
	return rezip(Word.Render(everythingInWord()), "word/document.xml", func(old string, w io.Writer) {
		head, _, _ := strings.Cut(old, "<w:body>")
		io.WriteString(w, head+"<w:body>"+body+"</w:body></w:document>")
	})
}

func TestWhatWordHasBesidesIsReadOrReported(t *testing.T) {
	run := func(s string) string { return `<w:r><w:t xml:space="preserve">` + s + `</w:t></w:r>` }
	field := func(instruction, result string) string {
		return `<w:r><w:fldChar w:fldCharType="begin"/><w:instrText>` + instruction + `</w:instrText><w:fldChar w:fldCharType="separate"/></w:r>` +
			run(result) + `<w:r><w:fldChar w:fldCharType="end"/></w:r>`
	}
	got := must(Word.Parse(withBody(`<w:sdt><w:sdtContent><w:p>` + run("In a control, ") + field(`HYPERLINK "https://example.com/"`, "a link") +
		field(`HYPERLINK "javascript:alert(1)"`, ", page ") + field("PAGE", "7") + `<w:r><w:commentReference w:id="8388608"/></w:r></w:p></w:sdtContent></w:sdt>` +
		`<w:p><w:r><w:br w:type="page"/></w:r><w:moveTo w:author="Ann">` + run("Moved") + `</w:moveTo>` +
		`<w:r><w:rPr><w:b w:val="0"/><w:color w:val="FF0000"/></w:rPr><w:t>.</w:t></w:r>` +
		`<w:r><w:drawing><w:txbxContent><w:p>` + run("Boxed.") + `</w:p></w:txbxContent><w:txbxContent><w:p>` + run("Too.") + `</w:p></w:txbxContent></w:drawing><w:drawing/></w:r></w:p>`)))
	want := "In a control, [a link](https://example.com/), page 7\n\n" + `<ins data-author="Ann">Moved</ins>.` + "\n\nBoxed.\n\nToo.\n"
	if written := render(Markdown, got.Text); written != want {
		t.Errorf("got %s", written)
	}
	if !strings.Contains(got.Text.String(), `"7","attributes":{"comment"`) {
		t.Errorf("a comment at a point has no anchor in %v", got.Text)
	}
	for _, lost := range []string{"unsafe", "fields", "page breaks", "colours", "text boxes", "charts"} {
		if !strings.Contains(fmt.Sprint(got.Lost), lost) {
			t.Errorf("%q is not in %v", lost, got.Lost.Lines())
		}
	}
}

func TestADamagedWordFileIsAnError(t *testing.T) {
	file := Word.Render(everythingInWord())
	replace := func(part, content string) []byte {
		return rezip(file, part, func(_ string, w io.Writer) { io.WriteString(w, content) })
	}
	flipped := bytes.Clone(file)
	flipped[bytes.Index(file, []byte("word/document.xml"))+200] ^= 1
	for what, damaged := range map[string][]byte{
		"empty": nil, "text": []byte("hello"), "cut short": file[:len(file)/2], "a flipped bit": flipped,
		"an old Word file": []byte("\xd0\xcf\x11\xe0..."), "no body": replace("word/document.xml", "<a/>"),
		"broken XML": replace("word/footnotes.xml", "<a><b></a>"), "deep XML": withBody(strings.Repeat("<a>", 1000) + strings.Repeat("</a>", 1000)),
		"entities": replace("word/document.xml", `<!DOCTYPE a [<!ENTITY x SYSTEM "file:///etc/passwd">]><a><body>&x;</body></a>`),
	} {
		if _, err := Word.Parse(damaged); err == nil {
			t.Errorf("%s: no error", what)
		}
	}
}

func TestAZipBombIsRefusedCheaply(t *testing.T) {
	repeated := func(piece string, megabytes int) []byte {
		return rezip(Word.Render(everythingInWord()), "word/document.xml", func(_ string, w io.Writer) {
			for megabyte := strings.Repeat(piece, 1<<20/len(piece)); megabytes > 0; megabytes-- {
				io.WriteString(w, megabyte)
			}
		})
	}
	honest := repeated(" ", 200)
	lying := bytes.ReplaceAll(honest, []byte{0, 0, 200 << 4 & 0xff, 200 >> 4}, []byte{0, 1, 0, 0}) // its size, wherever that is given
	var comments, starts strings.Builder
	for i := range 5000 {
		fmt.Fprintf(&comments, `<comment id="%d"/>`, i)
		fmt.Fprintf(&starts, `<w:commentRangeStart w:id="%d"/>`, i)
	}
	overlapping := rezip(withBody("<w:p>"+starts.String()+strings.Repeat("<w:r><w:t>x</w:t></w:r>", 100_000)+"</w:p>"),
		"word/comments.xml", func(_ string, w io.Writer) { io.WriteString(w, "<comments>"+comments.String()+"</comments>") })

	for what, bomb := range map[string][]byte{"honest": honest, "lying": lying, "tiny elements": repeated("<a/>", 40), "overlapping": overlapping} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := Word.Parse(bomb)
		runtime.ReadMemStats(&after)
		refused := errors.Is(err, docx.ErrTooLarge) || what == "lying" && errors.Is(err, zip.ErrFormat)
		if memory := after.TotalAlloc - before.TotalAlloc; !refused || memory > 1<<30 {
			t.Errorf("%s: %v, after allocating %d bytes for %d", what, err, memory, len(bomb))
		}
	}
}

func TestEditsInWordReachTheManuscriptAndLeaveTheRest(t *testing.T) {
	d := everythingInWord()
	d.Text = delta.Compose(d.Text, delta.Delta{{Retain: 3, Attributes: delta.Attributes{{Type: "glow", Value: "true"}}}})
	edited := rezip(Word.Render(d), "word/footnotes.xml", func(old string, w io.Writer) {
		io.WriteString(w, strings.Replace(old, ">A <", ">A long <", 1))
	})
	file := must(Word.Parse(edited))
	MatchThreads(file, d.Text, d.Threads)
	if patch := must(Word.Patch(d.Text, d.Threads, file)); len(patch) != 2 || patch[1].Insert != "long " {
		t.Errorf("got %v", patch)
	}
}

func FuzzWordBody(f *testing.F) {
	rezip(Word.Render(everythingInWord()), "word/document.xml", func(old string, _ io.Writer) {
		_, body, _ := strings.Cut(strings.TrimSuffix(old, "</w:body></w:document>"), "<w:body>")
		f.Add(body)
	})
	f.Fuzz(func(t *testing.T, body string) {
		if d, err := Word.Parse(withBody(body)); err == nil {
			must(Word.Parse(Word.Render(d)))
		}
	})
}

func TestAStruckRowWithPlainTextComesBackFromWordUnchanged(t *testing.T) {
	want := must(HTML.Parse([]byte(`<table><tr><td>kept
		<tr data-stet-attrs='{"deletion":{"author":"Ann"}}'><td><table><tr><td>inner</table></table>`)))
	want.Version = want.Text.Digest()
	if patch := must(Word.Patch(want.Text, nil, must(Word.Parse(Word.Render(want))))); patch != nil {
		t.Errorf("importing it changes %v", patch)
	}
}
