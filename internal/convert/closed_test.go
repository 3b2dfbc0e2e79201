package convert

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"unicode/utf8"

	"golang.org/x/net/html"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert/document"
)

func textOf(root *html.Node) delta.Delta {
	var d document.Document
	readTree(root, anySpace, &d)
	text, _ := blocks.Write(d.Tree)
	return text
}

func TestLongPagesWhoseTagsAreClosedAreRead(t *testing.T) {
	t.Parallel()
	for _, paragraph := range []string{
		`<font face="Times New Roman" color="#0000%02d"><p>one <b>two</b></p></font>`,
		`<p><em class="a style with a long name %d">one <abbr title="1 > 0">two</abbr><!-- <b> --></em>`,
		`<a href="/%d"><ul><li><I class=%[1]d><q>one</q></I><li>two</ul></a><script>a("<b class='a style with a long name %[1]d'>")</script>`,
		`<table><tr><td><strong class="a style with a long name %d"><img alt="<b>x</b>"><svg><title/><a/></svg></strong></table>`,
	} {
		var page bytes.Buffer
		for i := range 3000 {
			fmt.Fprintf(&page, paragraph, i%30)
		}
		root, _ := html.Parse(bytes.NewReader(page.Bytes()))
		if got, err := HTML.Parse(page.Bytes()); err != nil || !got.Text.Equal(textOf(root)) {
			t.Errorf("%s is misread: %v", paragraph, err)
		}
	}
}

// Each of these would have the parser copy 400 elements into 12,000 paragraphs, though most have their end tags.
func TestTagsThatOnlySeemClosedAreRefusedCheaply(t *testing.T) {
	for _, around := range [][2]string{
		{"<p>", ""}, {"<p>", "<p>"}, {"<li>", "<li>"}, {"<div>", "</div>"}, {"<h1>", "</h2>"}, {"<table>", "<tr>"},
		{"<button>", "<button>"}, {"<svg><style><p>", "<p>"}, {"<p>", "</i><p>"},
	} {
		page := around[0]
		for i := range 400 {
			page += fmt.Sprintf("<b id=%d>", i)
		}
		body := []byte(page + around[1] + strings.Repeat("<p>x</p>", 12_000) + strings.Repeat("</b>", 400))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := HTML.Parse(body)
		runtime.ReadMemStats(&after)
		if memory := after.TotalAlloc - before.TotalAlloc; err != errUnclosed || memory > 100*uint64(len(body)) {
			t.Errorf("%q: %v, after allocating %d bytes for %d", around, err, memory, len(body))
		}
	}
}

// randomPage is mostly well nested.
func randomPage(r *rand.Rand, depth int) (page string) {
	tags := strings.Split(`b,B id=1,i,a href="/1",a href=/2,font style="font-weight:bold",nobr style="font-style:italic",code,p,p,div,`+
		`li,ul,h1,pre,span,table,tr,td,svg,math,mi,title,foreignObject,script,xmp,select,option,button,object,template,form,head`, ",")
	words := strings.Split("x,y,z , ,\n,<br>,<,&amp,<!--,-->,<![CDATA[,]]>,<img alt=',<img alt=,'>,<b/>,<a/>,</body>", ",")
	for range r.IntN(4) {
		tag := tags[r.IntN(1+r.IntN(len(tags)))]
		start, end := "<"+tag+">", "</"+strings.Fields(tag)[0]+">"
		switch n := r.IntN(30); {
		case n < 2:
			page += []string{start, end}[n]
		case n < 14 || depth == 0:
			page += words[r.IntN(1+r.IntN(len(words)))]
		default:
			page += start + randomPage(r, depth-1) + end
		}
	}
	return page
}

func readsAsWithoutDisguise(t *testing.T, page string) {
	// A frameset discards a body that has no text yet, and a sign is text.
	if root, err := parseClosed([]byte(page)); err == nil && utf8.ValidString(page) && !strings.Contains(strings.ToLower(page), "<frameset") {
		plain, _ := html.Parse(strings.NewReader(page))
		if got, want := textOf(root), textOf(plain); !got.Equal(want) {
			t.Fatalf("%q reads %v, not %v", page, got, want)
		}
	}
}

var pages = flag.Int("pages", 10_000, "random pages to read with and without a disguise")

func TestADisguiseChangesNoReading(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	for range *pages {
		readsAsWithoutDisguise(t, randomPage(r, 4))
	}
}

func FuzzParseClosed(f *testing.F) {
	f.Add(`<a href=/1><p><b>x</b><!-- </i> --><img alt="<u>"></p></a><table><td><svg><a/></svg></table><pre><i>y</i>`)
	f.Fuzz(readsAsWithoutDisguise)
}
