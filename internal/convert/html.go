package convert

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/html"

	"github.com/stetsync/stet/delta"
)

func renderHTML(d delta.Delta) []byte {
	out := bytes.NewBufferString("<!doctype html>\n<meta charset=\"utf-8\">\n")
	var open []string // the elements around the line
	for _, l := range append(split(d), line{style: style{header: -1}}) {
		want := l.containers(open)
		keep := 0
		for keep < min(len(open), len(want)) && open[keep] == want[keep] {
			keep++
		}
		if l.list != "" {
			keep = min(keep, len(want)-1) // each line is an item of its own
		}
		for _, tag := range slices.Backward(open[keep:]) {
			fmt.Fprintf(out, "</%s>\n", tag)
		}
		for _, tag := range want[keep:] {
			if tag == "li" {
				out.WriteString("<li>")
			} else {
				fmt.Fprintf(out, "<%s>\n", tag)
			}
		}
		switch open = want; {
		case l.list != "" && spacing(l.text) != "": // not on the item, whose inner lists would inherit it
			fmt.Fprintf(out, "<span%s>%s</span>", spacing(l.text), inlineHTML(l.text, html.EscapeString))
		case l.list != "":
			out.WriteString(inlineHTML(l.text, html.EscapeString))
		case l.code:
			out.WriteString(html.EscapeString(l.text.Text()) + "\n")
		case l.divider:
			out.WriteString("<hr>\n")
		case l.header > 0:
			fmt.Fprintf(out, "<h%d%s>%s</h%[1]d>\n", l.header, spacing(l.text), inlineHTML(l.text, html.EscapeString))
		case l.header == 0:
			fmt.Fprintf(out, "<p%s>%s</p>\n", spacing(l.text), inlineHTML(l.text, html.EscapeString))
		}
	}
	return out.Bytes()
}

// containers returns the elements that a line belongs in, given those around the line before.
func (s style) containers(before []string) (tags []string) {
	if s.quote {
		tags = append(tags, "blockquote")
	}
	if s.indent > 0 {
		tags = slices.Clone(before[:len(tags)+2*s.indent])
	}
	switch {
	case s.list == "ordered":
		return append(tags, "ol", "li")
	case s.list != "":
		return append(tags, "ul", "li")
	case s.code:
		return append(tags, "pre")
	}
	return tags
}

var looseSpace = regexp.MustCompile("^ | $|  |\t| \u2028|\u2028 ")

// spacing returns the attribute that keeps a browser from collapsing a line's spaces, if it would.
func spacing(d delta.Delta) string {
	if looseSpace.MatchString(d.Text()) {
		return ` style="white-space: pre-wrap"`
	}
	return ""
}

func inlineHTML(d delta.Delta, escape func(string) string) string {
	var out strings.Builder
	nest(d, func(kind int, address string, opening bool) { out.WriteString(tagOf(kind, address, opening)) },
		func(s string, _ bool) { out.WriteString(escape(s)) })
	return withBreaks(out.String(), d)
}

func tagOf(kind int, address string, opening bool) string {
	switch tag := inlineMarks[kind].tag; {
	case !opening:
		return "</" + tag + ">"
	case tag == "a":
		return `<a href="` + strings.ReplaceAll(html.EscapeString(address), lineBreak, "&#x2028;") + `">`
	default:
		return "<" + tag + ">"
	}
}

// withBreaks writes a line's breaks as elements. A browser ignores a last one, and does not show an empty line without.
func withBreaks(written string, d delta.Delta) string {
	if len(d) == 0 || strings.HasSuffix(d[len(d)-1].Insert, lineBreak) {
		written += lineBreak
	}
	return strings.ReplaceAll(written, lineBreak, "<br>")
}

func parseHTML(b []byte) (delta.Delta, error) { return readHTML(b, anySpace) }

// What counts as one space: in HTML, and in HTML that was made from Markdown, where only line wrapping does.
var (
	anySpace     = regexp.MustCompile("[ \t\n\r\f]+")
	wrappedSpace = regexp.MustCompile("(?:\n[ \t]*)+")
)

func readHTML(b []byte, space *regexp.Regexp) (delta.Delta, error) {
	root, err := parseTree(b)
	if err != nil {
		return nil, err
	}
	return readTree(root, space), nil
}

func parseTree(b []byte) (*html.Node, error) {
	if checkUnclosed(b) != nil {
		return parseClosed(b)
	}
	return html.Parse(bytes.NewReader(b)) // it refuses very deep nesting
}

func readTree(root *html.Node, space *regexp.Regexp) delta.Delta {
	var r reader
	r.walk(root, scope{space: space})
	r.endLine(style{}, false)
	return r.out.Delta()
}

// A scope is what the enclosing elements mean for a piece of text.
type scope struct {
	style
	marks     delta.Attributes
	space     *regexp.Regexp // nil if spaces are kept
	paragraph bool
	began     int // how many lines came before the block
}

// A reader turns a tree of HTML into a document.
type reader struct {
	out     delta.Builder
	lines   int
	started bool     // the line has something in it
	held    delta.Op // a space or break that counts only if more follows on the line
}

func setOf(words string) map[string]bool {
	set := map[string]bool{}
	for word := range strings.FieldsSeq(words) {
		set[word] = true
	}
	return set
}

var (
	unread = setOf("head title script style template noscript noembed noframes iframe object embed applet svg math " +
		"audio video canvas select textarea button")
	blocks = setOf("p h1 h2 h3 h4 h5 h6 li pre ul ol blockquote hr div section article header footer main aside nav " +
		"address figure figcaption details summary dl dt dd table caption tr center form fieldset")
	paragraphs = setOf("p h1 h2 h3 h4 h5 h6 li")
	markOfTag  = map[string]string{
		"b": "bold", "strong": "bold", "i": "italic", "em": "italic", "cite": "italic", "u": "underline",
		"s": "strike", "strike": "strike", "del": "strike", "code": "code", "tt": "code", "kbd": "code",
	}
	// Word processors write formatting as styles.
	marksOfStyle = []struct {
		pattern *regexp.Regexp
		change  delta.Attribute
	}{
		{regexp.MustCompile(`font-weight:\s*(bold|[6-9]00)`), delta.Attribute{Type: "bold", Value: "true"}},
		{regexp.MustCompile(`font-weight:\s*(normal|[1-5]00)`), delta.Attribute{Type: "bold"}},
		{regexp.MustCompile(`font-style:\s*italic`), delta.Attribute{Type: "italic", Value: "true"}},
		{regexp.MustCompile(`text-decoration[-a-z]*:[^;]*line-through`), delta.Attribute{Type: "strike", Value: "true"}},
	}
	keepsSpaces = regexp.MustCompile(`white-space:\s*(pre-wrap|break-spaces)`)
)

func attribute(n *html.Node, key string) string {
	for _, a := range n.Attr {
		if a.Key == key {
			return a.Val
		}
	}
	return ""
}

// within returns the scope inside an element.
func (s scope) within(n *html.Node) scope {
	mark := func(a delta.Attribute) { s.marks = s.marks.Apply(delta.Attributes{a}) }
	switch tag := n.Data; {
	case markOfTag[tag] != "":
		mark(delta.Attribute{Type: markOfTag[tag], Value: "true"})
	case tag == "a":
		if value := delta.Quote(strings.TrimSpace(attribute(n, "href"))); href(value) != "" {
			mark(delta.Attribute{Type: "link", Value: value})
		}
	case tag == "ul" || tag == "ol":
		if s.list != "" {
			s.indent = min(s.indent+1, maxIndent)
		}
		s.list = map[string]string{"ul": "bullet", "ol": "ordered"}[tag]
	case paragraphs[tag] && tag[0] == 'h':
		s.header = int(tag[1] - '0')
	}
	s.quote, s.code, s.divider = s.quote || n.Data == "blockquote", s.code || n.Data == "pre", n.Data == "hr"
	if blocks[n.Data] {
		s.paragraph = paragraphs[n.Data]
	}
	if css := attribute(n, "style"); css != "" {
		for _, m := range marksOfStyle {
			if m.pattern.MatchString(css) {
				mark(m.change)
			}
		}
		if keepsSpaces.MatchString(css) {
			s.space = nil
		}
	}
	return s
}

func (r *reader) walk(n *html.Node, outer scope) {
	if n.Type == html.TextNode {
		r.text(n.Data, outer)
		return
	} else if n.Type == html.CommentNode || unread[n.Data] {
		return
	}
	inner := outer.within(n)
	switch {
	case blocks[n.Data]:
		r.endLine(outer.style, outer.paragraph && r.lines == outer.began && inner.indent > outer.indent) // an empty item with a list
	case n.Data == "br" && inner.code:
		r.endLine(inner.style, true)
	case n.Data == "br":
		if r.held.Insert == lineBreak {
			r.out.Push(r.held)
		}
		r.held, r.started = delta.Op{Insert: lineBreak, Attributes: inner.marks}, true
	case n.Data == "img":
		r.text(attribute(n, "alt"), inner)
	case (n.Data == "td" || n.Data == "th") && r.started:
		r.held = delta.Op{Insert: "\t"}
	}
	if blocks[n.Data] {
		inner.began = r.lines
	}
	for child := range n.ChildNodes() {
		r.walk(child, inner)
	}
	if blocks[n.Data] {
		r.endLine(inner.style, r.lines == inner.began && (inner.paragraph || inner.divider))
	}
}

func (r *reader) text(s string, in scope) {
	switch {
	case in.code:
		for piece := range strings.Lines(s) {
			words, ended := strings.CutSuffix(piece, "\n")
			if r.write(words, nil); ended {
				r.endLine(in.style, true)
			}
		}
	case !r.started && !in.paragraph && strings.Trim(s, " \t\n\r\f") == "": // between blocks
	case in.space == nil:
		r.write(strings.ReplaceAll(s, "\n", lineBreak), in.marks)
	default:
		for i, words := range in.space.Split(s, -1) {
			if i > 0 && r.started && r.held.Insert == "" {
				r.held = delta.Op{Insert: " ", Attributes: in.marks}
			}
			r.write(words, in.marks)
		}
	}
}

func (r *reader) write(s string, marks delta.Attributes) {
	if s != "" {
		r.out.Push(r.held).Insert(s, marks)
		r.held, r.started = delta.Op{}, true
	}
}

func (r *reader) endLine(s style, evenIfEmpty bool) {
	if r.started || evenIfEmpty {
		r.out.Insert("\n", s.attributes())
		r.lines++
	}
	r.held, r.started = delta.Op{}, false
}
