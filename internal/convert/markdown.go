package convert

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/parser"
	"github.com/yuin/goldmark/renderer/html"
	"github.com/yuin/goldmark/text"
	"github.com/yuin/goldmark/util"

	"github.com/stetsync/stet/delta"
)

// Markdown is read by way of HTML, which lets its raw HTML through to the one place where that is made harmless.
var commonMark = goldmark.New(
	goldmark.WithExtensions(extension.Strikethrough, extension.Table),
	goldmark.WithRendererOptions(html.WithUnsafe()),
	goldmark.WithParserOptions(
		parser.WithInlineParsers(util.Prioritized(meter{}, 0)),
		parser.WithParagraphTransformers(util.Prioritized(meter{}, 0)),
	),
)

// A meter stops the parser before hostile input can keep it busy for long. Its time is quadratic within a paragraph:
// 100 kB of "_a* " takes seconds. So each marker is charged its paragraph's length, and so is each line.
type meter struct{}

const budget = 1 << 32 // some seconds at worst, and several times what a book with a mark on every word needs

const maxFilled = 1 << 20 // cells that the tables' rows leave out

var (
	spentKey   = parser.NewContextKey()
	filledKey  = parser.NewContextKey()
	errSwollen = errors.New("its links or tables would make it many times as long; import HTML")
	errTangled = errors.New("its paragraphs are too long for so many marks; break them up, or import HTML")
)

func (meter) charge(block ast.Node, times int, pc parser.Context) {
	if lines := block.Lines(); lines.Len() > 0 {
		spent := pc.ComputeIfAbsent(spentKey, func() any { return new(int64) }).(*int64)
		if *spent += int64(times) * int64(lines.At(lines.Len()-1).Stop-lines.At(0).Start); *spent > budget {
			panic(errTangled) // goldmark has no other way out
		}
	}
}

func (meter) Trigger() []byte { return []byte("*_~[]") }

func (m meter) Parse(block ast.Node, _ text.Reader, pc parser.Context) ast.Node {
	m.charge(block, 1, pc)
	return nil
}

func (m meter) Transform(p *ast.Paragraph, r text.Reader, pc parser.Context) {
	m.charge(p, p.Lines().Len(), pc)
	// If it is a table, each short row will be filled up with cells.
	widest, written := 0, 0
	for i := range p.Lines().Len() {
		line := p.Lines().At(i)
		bars := bytes.Count(line.Value(r.Source()), []byte("|"))
		widest, written = max(widest, bars), written+bars
	}
	filled := pc.ComputeIfAbsent(filledKey, func() any { return new(int) }).(*int)
	if *filled += widest*p.Lines().Len() - written; *filled > maxFilled {
		panic(errSwollen)
	}
}

// A boundedBuffer stops the renderer, which repeats a link's address wherever the text refers to it.
type boundedBuffer struct {
	data []byte
	most int
}

func (b *boundedBuffer) Write(p []byte) (int, error) {
	if b.data = append(b.data, p...); len(b.data) > b.most {
		panic(errSwollen)
	}
	return len(p), nil
}

// maxPrefix bounds the markers at the start of a line, and with them how deep quotes and lists can nest.
const maxPrefix = 200

func parseMarkdown(b []byte) (_ delta.Delta, err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("%v", p)
		}
	}()
	b = bytes.ReplaceAll(b, []byte("\r\n"), []byte("\n"))
	for l := range bytes.Lines(b) {
		prefix := l[:len(l)-len(bytes.TrimLeft(l, ">-+*0123456789.) \t"))]
		if bytes.Count(prefix, []byte(">"))+len(bytes.Fields(prefix)) > maxPrefix {
			return nil, fmt.Errorf("quotes or lists nest more than %d deep", maxPrefix/2)
		}
	}
	out := boundedBuffer{most: 16<<20 + 16*len(b)}
	if err := commonMark.Convert(b, &out); err != nil {
		return nil, err
	}
	return readHTML(out.data, wrappedSpace)
}

func renderMarkdown(d delta.Delta) []byte {
	type level struct {
		list          string
		number, width int
	}
	var out bytes.Buffer
	var levels []level
	lines := split(d)
	for i := 0; i < len(lines); i++ {
		l, prefix := lines[i], ""
		if l.quote {
			prefix = "> "
		}
		if i > 0 {
			switch before := lines[i-1]; {
			case before.quote == l.quote && before.list != "" && l.list != "":
			case before.quote && l.quote:
				out.WriteString(">\n")
				levels = nil
			default:
				out.WriteString("\n")
				levels = nil
			}
		}
		write := func(s string) { out.WriteString(prefix + s + "\n") }
		switch {
		case l.list != "":
			if len(levels) <= l.indent || levels[l.indent].list != l.list {
				levels = append(levels[:l.indent], level{list: l.list})
			}
			levels = levels[:l.indent+1]
			marker, at := "- ", &levels[l.indent]
			if at.number++; l.list == "ordered" {
				marker = fmt.Sprintf("%d. ", at.number)
			}
			at.width = len(marker)
			for _, outer := range levels[:l.indent] {
				prefix += strings.Repeat(" ", outer.width)
			}
			write(marker + inlineMarkdown(l.text, "<span></span>"))
		case l.code:
			n := 1
			for i+n < len(lines) && lines[i+n].style == l.style {
				n++
			}
			fenced(lines[i:i+n], write)
			i += n - 1
		case l.divider:
			write("***")
		case l.header > 0:
			write(strings.Repeat("#", l.header) + " " + inlineMarkdown(l.text, ""))
		default:
			write(inlineMarkdown(l.text, "<p></p>"))
		}
	}
	return out.Bytes()
}

var backticks = regexp.MustCompile("`+")

func fenced(lines []line, write func(string)) {
	fence := "```"
	for _, l := range lines {
		for _, run := range backticks.FindAllString(l.text.Text(), -1) {
			fence = max(fence, run+"`")
		}
	}
	write(fence)
	for _, l := range lines {
		write(l.text.Text())
	}
	write(fence)
}

var blockMarker = regexp.MustCompile(`^([-+=]|[0-9]+[.)])`)

// inlineMarkdown writes a line's text. Markdown cannot put every mark everywhere, so the line is read back, and
// gets HTML tags instead if it has changed.
func inlineMarkdown(d delta.Delta, ifEmpty string) string {
	if len(d) == 0 {
		return ifEmpty
	}
	var out strings.Builder
	possible := len(d) < 1000 // reading it back must stay cheap
	nest(d, func(kind int, address string, opening bool) {
		switch m := inlineMarks[kind]; {
		case m.markdown != "":
			out.WriteString(m.markdown)
		case m.name != "link":
			out.WriteString(tagOf(kind, address, opening))
		case opening:
			out.WriteString("[")
		default:
			out.WriteString("](" + strings.NewReplacer(`\`, `\\`, "(", `\(`, ")", `\)`, "<", `\<`, "&", `\&`).Replace(address) + ")")
		}
	}, func(s string, code bool) {
		if !code {
			s = escapeMarkdown(s)
		} else if strings.ContainsAny(s, "`<"+lineBreak) {
			possible = false
		}
		out.WriteString(s)
	})
	written := guardEnds(withBreaks(out.String(), d))
	if len(d) == 1 && len(d[0].Attributes) == 0 {
		return written
	}
	if possible {
		if back, err := parseMarkdown([]byte(written)); err == nil && back.Equal(append(slices.Clip(d), delta.Op{Insert: "\n"})) {
			return written
		}
	}
	return guardEnds(inlineHTML(d, escapeMarkdown))
}

func escapeMarkdown(s string) string {
	var out strings.Builder
	for i, r := range s {
		rest := s[i+utf8.RuneLen(r):]
		if strings.ContainsRune("\\`*_[]<>~|#", r) || r == '!' && rest == "" || r == '&' && !strings.HasPrefix(rest, " ") {
			out.WriteByte('\\')
		}
		out.WriteRune(r)
	}
	return out.String()
}

// guardEnds keeps a line from being trimmed, or taken for the start of a list.
func guardEnds(s string) string {
	if r, n := utf8.DecodeLastRuneInString(s); unicode.IsSpace(r) {
		s = fmt.Sprintf("%s&#%d;", s[:len(s)-n], r)
	}
	if r, n := utf8.DecodeRuneInString(s); unicode.IsSpace(r) {
		s = fmt.Sprintf("&#%d;%s", r, s[n:])
	}
	if n := len(blockMarker.FindString(s)); n > 0 {
		s = s[:n-1] + `\` + s[n-1:]
	}
	return s
}
