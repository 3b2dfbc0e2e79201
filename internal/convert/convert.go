// Package convert reads and writes manuscripts as Markdown, HTML and Quill Deltas.
//
// Nothing is copied through. Input is reduced to text and a few known marks, and output is written afresh from those,
// so no script, style or unsafe link survives in either direction.
package convert

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// A Format is one way to write a manuscript down.
type Format struct {
	Name, MediaType string
	Extensions      []string
	parse           func([]byte) (delta.Delta, error)
	Render          func(delta.Delta) []byte
}

// The formats.
var (
	Markdown = &Format{"markdown", "text/markdown", []string{".md", ".markdown", ".txt"}, parseMarkdown, renderMarkdown}
	HTML     = &Format{"html", "text/html", []string{".html", ".htm"}, parseHTML, renderHTML}
	Delta    = &Format{"delta", "application/json", []string{".json"}, parseDelta, renderDelta}
)

// Find returns the format with a name, media type or file extension, or nil.
func Find(s string) *Format {
	for _, f := range []*Format{Markdown, HTML, Delta} {
		if s == f.Name || s == f.MediaType || slices.Contains(f.Extensions, s) {
			return f
		}
	}
	return nil
}

// Parse reads a document.
func (f *Format) Parse(b []byte) (delta.Delta, error) {
	if !utf8.Valid(b) {
		return nil, errors.New("it is not UTF-8")
	}
	return f.parse([]byte(strings.TrimPrefix(string(b), "\ufeff")))
}

// Patch returns the change that makes a manuscript read like a document parsed from this format. It leaves alone
// what the format cannot say, such as comments.
func (f *Format) Patch(current, wanted delta.Delta) delta.Delta {
	var end delta.Builder
	if f != Delta && len(current) > 0 && !strings.HasSuffix(current[len(current)-1].Insert, "\n") {
		end.Retain(current.Len(), nil).Insert("\n", nil)
	}
	closing := end.Delta()
	// An export has the same positions as the manuscript, so a change to the one fits the other.
	exported, err := f.Parse(f.Render(current))
	if err != nil || exported.Len() != delta.Compose(current, closing).Len() {
		return delta.Diff(current, wanted)
	}
	if patch := delta.Diff(exported, wanted); len(patch) > 0 {
		return delta.Compose(closing, patch)
	}
	return nil
}

func parseDelta(b []byte) (delta.Delta, error) {
	var d delta.Delta
	if err := json.Unmarshal(b, &d); err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(d, func(op delta.Op) bool { return op.Retain+op.Delete > 0 }); i >= 0 {
		return nil, fmt.Errorf("op %d does not insert: send a document, not a patch", i)
	}
	return withSafeLinks(d), nil
}

func renderDelta(d delta.Delta) []byte { return append(withSafeLinks(d).AppendJSON(nil), '\n') }

func withSafeLinks(d delta.Delta) delta.Delta {
	unsafe := func(a delta.Attribute) bool { return a.Type == "link" && (a.Name != "" || href(a.Value) == "") }
	var out delta.Builder
	for _, op := range d {
		out.Insert(op.Insert, slices.DeleteFunc(slices.Clone(op.Attributes), unsafe))
	}
	return out.Delta()
}

// href returns the address in a link's value, or "" if following it might run a script.
func href(value string) (address string) {
	if len(value) > text.MaxValue || json.Unmarshal([]byte(value), &address) != nil {
		return ""
	}
	if strings.ContainsFunc(address, isControl) { // browsers skip some of these, even inside a scheme
		return ""
	}
	if i := strings.IndexAny(address, ":/?#"); i >= 0 && address[i] == ':' {
		if !slices.Contains([]string{"http", "https", "mailto", "tel"}, strings.ToLower(address[:i])) {
			return ""
		}
	}
	return address
}

func isControl(r rune) bool { return r < ' ' || r == 0x7f }

// printable turns control characters into spaces. A carriage return would end a line of Markdown, and with that a
// quote and the fence that keeps the code in it inert.
func printable(r rune) rune {
	if isControl(r) && r != '\n' && r != '\t' {
		return ' '
	}
	return r
}

// lineBreak is a break within a paragraph.
const lineBreak = "\u2028"

const maxIndent = 8

// A style is what the marks on a paragraph's "\n" say. It is at most one of a list item, code, a divider and a heading.
type style struct {
	quote, code, divider bool
	list                 string // "bullet" or "ordered"
	indent, header       int
}

func isSet(a delta.Attributes, mark string) bool {
	return !slices.Contains([]string{"", "false", "null", "0", `""`}, a.Get(mark, ""))
}

func styleOf(a delta.Attributes, empty bool) style {
	s := style{quote: isSet(a, "blockquote")}
	header, _ := strconv.Atoi(a.Get("header", ""))
	switch {
	case isSet(a, "list"):
		if s.list = "bullet"; a.Get("list", "") == `"ordered"` {
			s.list = "ordered"
		}
		s.indent, _ = strconv.Atoi(a.Get("indent", ""))
	case isSet(a, "code-block"):
		s.code = true
	case isSet(a, "divider") && empty:
		s.divider = true
	case 1 <= header && header <= 6:
		s.header = header
	}
	return s
}

func (s style) attributes() (a delta.Attributes) {
	set := func(on bool, mark, value string) {
		if on {
			a = append(a, delta.Attribute{Type: mark, Value: value})
		}
	}
	item := s.list != "" && !s.code && !s.divider
	set(s.quote, "blockquote", "true")
	set(s.code, "code-block", "true")
	set(s.divider, "divider", "true")
	set(s.header > 0 && !item && !s.code && !s.divider, "header", strconv.Itoa(s.header))
	set(item && s.indent > 0, "indent", strconv.Itoa(s.indent))
	set(item, "list", delta.Quote(s.list))
	return a
}

// A line is one paragraph. Its text has only the marks that Markdown and HTML can show.
type line struct {
	style
	text delta.Delta
}

// inlineMarks are those marks, from the outermost in.
var inlineMarks = []struct{ name, tag, markdown string }{
	{"link", "a", ""}, {"bold", "strong", "**"}, {"italic", "em", "*"}, {"strike", "s", "~~"}, {"underline", "u", ""}, {"code", "code", "`"},
}

func shown(a delta.Attributes) (kept delta.Attributes) {
	for _, m := range inlineMarks {
		value := "true"
		if m.name == "link" {
			value = delta.Quote(href(a.Get("link", "")))
		}
		if isSet(a, m.name) && value != `""` {
			kept = kept.Apply(delta.Attributes{{Type: m.name, Value: value}})
		}
	}
	return kept
}

func split(d delta.Delta) (lines []line) {
	var b delta.Builder
	deepest := 0 // a list item can be one level below the last
	end := func(a delta.Attributes) {
		l := line{text: b.Delta()}
		l.style = styleOf(a, len(l.text) == 0)
		if len(lines) > 0 && lines[len(lines)-1].quote != l.quote {
			deepest = 0
		}
		if l.indent, deepest = max(0, min(l.indent, deepest, maxIndent)), 0; l.list != "" {
			deepest = l.indent + 1
		}
		lines = append(lines, l)
	}
	open := false
	for _, op := range d {
		marks := shown(op.Attributes)
		for piece := range strings.Lines(strings.Map(printable, op.Insert)) {
			words, ended := strings.CutSuffix(piece, "\n")
			if b.Insert(words, marks); ended {
				end(op.Attributes)
			}
			open = !ended
		}
	}
	if open {
		end(nil)
	}
	return lines
}

// nest walks a line's text, opening and closing marks so that they nest. Code is always innermost.
func nest(d delta.Delta, mark func(kind int, address string, opening bool), words func(s string, code bool)) {
	type entry struct {
		kind  int
		value string
	}
	var stack []entry
	for _, op := range append(slices.Clip(d), delta.Op{}) {
		keep := 0
		for ; keep < len(stack); keep++ {
			if name := inlineMarks[stack[keep].kind].name; name == "code" || op.Attributes.Get(name, "") != stack[keep].value {
				break
			}
		}
		for _, e := range slices.Backward(stack[keep:]) {
			mark(e.kind, href(e.value), false)
		}
		stack = stack[:keep]
		for kind, m := range inlineMarks {
			if e := (entry{kind, op.Attributes.Get(m.name, "")}); e.value != "" && !slices.Contains(stack, e) {
				stack = append(stack, e)
				mark(kind, href(e.value), true)
			}
		}
		words(op.Insert, isSet(op.Attributes, "code"))
	}
}
