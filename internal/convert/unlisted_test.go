package convert

import (
	"fmt"
	"io"
	"strings"
	"testing"
)

func TestWhatAPageShowsIsReadOrListed(t *testing.T) {
	for page, want := range map[string]string{
		`<p>He read <a role="doc-noteref" href="#n">Gibbon</a>.</p><aside id="n">Note.</aside>`:                                   "Gibbon[^",
		`<p><a role="doc-noteref" href="#n">源氏</a></p><aside id="n">Note.</aside>`:                                                "源氏[^",
		`<p>So<a role="doc-noteref" href="#n">[iv]</a></p><aside id="n">Note.</aside>`:                                            "So[^",
		`<p><del style="text-decoration:none">5</del>2</p>`:                                                                       "~~5~~2",
		`<pre><span style="text-decoration:line-through">5</span>2</pre>`:                                                         lostInCode,
		"<pre><span style=display:block>cd</span><span style=display:block>ls</span>\n<span style=display:block>pwd</span></pre>": "cd\nls\npwd\n`",
		`<div style="display:flex"><span>10</span><span>20</span></div>`:                                                          "10 20",
		`<section role="doc-endnotes"><ol start="7"><li>Gibbon</li></ol></section>`:                                               "7. Gibbon",
	} {
		file := must(HTML.Parse([]byte(page)))
		if got := fmt.Sprint(render(Markdown, file.Text), file.Lost); !strings.Contains(got, want) {
			t.Errorf("%s gives %q", page, got)
		}
	}
}

func TestOnlyTheStylesThatAScreenShowsAreRead(t *testing.T) {
	const struck, span = `.a{text-decoration:line-through}`, `<p>x <span class="a b">y</span></p>`
	for page, want := range map[string]string{
		`<style media="print">` + struck + `</style>` + span:                                           "x y",
		`<style media="print, screen">` + struck + `</style>` + span:                                   "x ~~y~~",
		`<style>@media print and (color){` + struck + `}</style>` + span:                               "x y",
		`<style>@media speech{.b{color:red}` + struck + `} .b{font-weight:bold}</style>` + span:        "x **y**",
		`<style>@media not print{` + struck + `}</style>` + span:                                       "x ~~y~~",
		`<style>.a{font-style:italic !important}.b{font-style:normal}</style>` + span:                  "x *y*",
		`<style>.a{font-style:italic ! important;font-style:normal}</style>` + span:                    "x *y*",
		`<style>.a{font-style:normal!important}</style><p class="a" style="font-style:italic">x</p>`:   "x",
		`<ul><li style="vertical-align:super"><span style="vertical-align:super">14</span>C</li></ul>`: "- <sup>14</sup>C",
		`<p style="vertical-align:sub">x</p>`:                                                          "x",
		`<div style="display:inline;vertical-align:sub">x</div>`:                                       "<sub>x</sub>",
	} {
		file := must(HTML.Parse([]byte(page)))
		if got := strings.TrimSpace(render(Markdown, file.Text)); got != want || len(file.Lost) > 0 {
			t.Errorf("%s gives %q, and lists %v", page, got, file.Lost)
		}
	}
}

func TestWhatStandsAroundWordsRunsIsReadOrListed(t *testing.T) {
	const cells = `<w:tc><w:p><w:r><w:t>Bob</w:t></w:r></w:p></w:tc><w:tc><w:p><w:r><w:t>200</w:t></w:r></w:p></w:tc>`
	for body, want := range map[string]string{
		`<w:p><w:r><w:fldChar w:fldCharType="begin"/><w:instrText>HYPERLINK "https://example.org/</w:instrText><w:delInstrText>2025</w:delInstrText>` +
			`<w:instrText>2026"</w:instrText><w:fldChar w:fldCharType="separate"/><w:t>it</w:t><w:fldChar w:fldCharType="end"/></w:r></w:p>`: `org/2026"`,
		`<w:tbl><w:tr><w:commentRangeStart w:id="8388608"/>` + cells + `<w:commentRangeEnd w:id="8388608"/></w:tr></w:tbl>`: `"Bob","attributes":{"comment"`,
		`<w:tbl><w:tblPr><w:tblStyle w:val="Grid"/></w:tblPr><w:tr>` + cells + `</w:tr></w:tbl>`:                            "the styles of tables",
	} {
		file := must(Word.Parse(rezip(withBody(body), "word/styles.xml", func(old string, w io.Writer) {
			const style = `<w:style w:type="table" w:styleId="Grid"><w:tblStylePr w:type="firstRow"><w:rPr><w:i/></w:rPr></w:tblStylePr></w:style>`
			io.WriteString(w, strings.Replace(old, "</w:styles>", style+"</w:styles>", 1))
		})))
		if got := fmt.Sprint(file.Text, file.Lost); !strings.Contains(got, want) {
			t.Errorf("%s gives %s", body, got)
		}
	}
}
