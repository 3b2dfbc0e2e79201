package convert

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/html"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/internal/convert/document"
)

func renderHTML(d *document.Document) []byte {
	body, notes := document.SplitNotes(d.Tree)
	w := newHTMLWriter(notes)
	w.images, w.newline, w.tag = d.Images, "\n", d.Tag
	w.out = make(page, 0, roomFor(d.Images))
	w.out.WriteString("<!doctype html>\n<meta charset=\"utf-8\">\n")
	if !isEmpty(d.Tree) {
		w.children(body)
	}
	if len(notes) > 0 {
		w.out.WriteString("<section role=\"doc-endnotes\">\n<hr>\n<ol>\n")
		for _, note := range notes {
			w.container(note.Node, tagFor("li", "footnote", note.Attrs).set("id", fmt.Sprint("fn", w.numbers[note.ID])))
		}
		w.out.WriteString("</ol>\n</section>\n")
	}
	return appendVersionComment(w.out, d.Version)
}

// A page is written once and handed on. With its images it can take a third of a conversion's memory, so a copy may not fit.
type page []byte

func (p *page) WriteString(s string) { *p = append(*p, s...) }
func (p page) String() string        { return string(p) }

// roomFor returns the bytes that some images take in a page, and some for the text around them.
func roomFor(images map[string][]byte) int {
	size := 0
	for _, data := range images {
		size += base64.StdEncoding.EncodedLen(len(data))
	}
	return size + size/64
}

type htmlWriter struct {
	out      page
	newline  string            // after each block, or "" to write one line
	numbers  map[string]int    // of the footnotes, by id
	images   map[string][]byte // to embed
	tag      string            // of the blocks' labels, if they are to have any
	labels   int               // given so far
	embedded int               // bytes of them so far
}

// maxEmbedded bounds the images in a page, in which one that is shown twice is written twice. The rest keep their src.
const maxEmbedded = 256 << 20

func newHTMLWriter(notes []document.Note) *htmlWriter {
	w := &htmlWriter{numbers: map[string]int{}}
	for i, note := range notes {
		w.numbers[note.ID] = i + 1
	}
	return w
}

func (w *htmlWriter) children(parent *blocks.Node) {
	for _, n := range parent.Content {
		w.node(n, parent.Type)
	}
}

// containerTags has the well-known containers, and for some the only parents in which the tag means that.
var containerTags = map[string]struct {
	tag     string
	parents []string
}{
	"blockquote":  {tag: "blockquote"},
	"bulletList":  {tag: "ul"},
	"orderedList": {tag: "ol"},
	"taskList":    {tag: "ul"},
	"table":       {tag: "table"},
	"listItem":    {"li", []string{"bulletList", "orderedList"}},
	"taskItem":    {"li", []string{"taskList"}},
	"tableRow":    {"tr", []string{"table"}},
	"tableCell":   {"td", []string{"tableRow"}},
	"tableHeader": {"th", []string{"tableRow"}},
}

func (w *htmlWriter) node(n *blocks.Node, parent string) {
	known, ok := containerTags[n.Type]
	ok = ok && (known.parents == nil || slices.Contains(known.parents, parent))
	switch {
	case ok && n.IsContainer():
		t := tagFor(known.tag, n.Type, n.Attrs)
		if n.Type == "taskList" {
			t.set("data-type", "taskList")
		}
		w.container(n, t)
	case n.IsContainer():
		w.out.WriteString(withMarks(tagFor("div", "", n.Attrs).set(dataContainer, n.Type), n).start() + w.newline)
		for _, child := range n.Content {
			w.node(child, "")
		}
		w.out.WriteString("</div>" + w.newline)
	case ok && known.parents != nil: // an item, row or cell that holds text, or nothing
		w.textBlock(n, tagFor(known.tag, "", n.Attrs).set(dataBlock, n.Type))
	default:
		w.block(n)
	}
}

func withMarks(t *tag, n *blocks.Node) *tag {
	if len(n.Marks) > 0 {
		t.set(dataMarks, string(marshal(n.Marks)))
	}
	return t
}

// blockStart returns the start tag of a block.
func (w *htmlWriter) blockStart(t *tag, n *blocks.Node) string {
	if w.tag != "" {
		w.labels++
		t.set(dataLabel, fmt.Sprint(w.tag, "_", w.labels))
	}
	return withMarks(t, n).start()
}

func (w *htmlWriter) container(n *blocks.Node, t *tag) {
	w.out.WriteString(withMarks(t, n).start() + w.newline)
	if n.Type == "taskItem" {
		box := (&tag{name: "input"}).set("type", "checkbox").set("disabled", "")
		if n.Attrs["checked"] == true {
			box.set("checked", "")
		}
		w.out.WriteString(box.start())
	}
	w.children(n)
	w.out.WriteString(t.end() + w.newline)
}

var plainLanguage = regexp.MustCompile(`^[\w+#.-]+$`)

func without(attrs blocks.Attrs, name string) blocks.Attrs {
	attrs = maps.Clone(attrs)
	delete(attrs, name)
	return attrs
}

func (w *htmlWriter) block(n *blocks.Node) {
	var t *tag
	switch level := n.Attrs.Int("level", 1); {
	case n.Type == "codeBlock":
		w.codeBlock(n)
		return
	case n.Type == "horizontalRule":
		w.out.WriteString(w.blockStart(tagFor("hr", n.Type, n.Attrs), n) + w.newline)
		return
	case n.Type == "image":
		w.out.WriteString(w.blockStart(w.imageTag(n).set(dataBlock, n.Type), n) + w.newline)
		return
	case n.Type == "paragraph":
		t = tagFor("p", n.Type, n.Attrs)
	case n.Type == "heading" && 2 <= level && level <= 6:
		t = tagFor(fmt.Sprint("h", level), n.Type, without(n.Attrs, "level"))
	case n.Type == "heading":
		t = tagFor("h1", n.Type, n.Attrs)
	default:
		t = tagFor("p", "", n.Attrs).set(dataBlock, n.Type)
	}
	w.textBlock(n, t)
}

func (w *htmlWriter) textBlock(n *blocks.Node, t *tag) {
	if n.Type == "tableRow" { // which can hold no text, not even a break
		w.out.WriteString(withMarks(t, n).start() + t.end() + w.newline)
		return
	}
	if looseSpace.MatchString(outline(n.Content)) {
		t.set("style", "white-space: pre-wrap")
	}
	w.out.WriteString(w.blockStart(t, n) + w.inline(n.Content, html.EscapeString) + t.end() + w.newline)
}

func (w *htmlWriter) codeBlock(n *blocks.Node) {
	code, attrs := &tag{name: "code"}, n.Attrs
	if language := attrs.String("language"); plainLanguage.MatchString(language) {
		code.set("class", "language-"+language)
		attrs = without(attrs, "language")
	}
	escape := func(s string) string {
		return strings.ReplaceAll(html.EscapeString(printable(s)), "\n", cmp.Or(w.newline, "&#10;"))
	}
	w.out.WriteString(w.blockStart(tagFor("pre", n.Type, attrs), n) + code.start())
	nest(n.Content, func(marks []blocks.Mark) []wrapper { return wrappersOf(marks, nil) },
		func(m wrapper, opening bool) { w.out.WriteString(m.html(opening)) },
		func(inner *blocks.Node) { w.out.WriteString(w.inlineNode(inner, escape)) })
	w.out.WriteString(escape("\n") + "</code></pre>" + w.newline)
}

// looseSpace finds the spaces that a browser would collapse.
var looseSpace = regexp.MustCompile("^ | $|  |\t| \n|\n ")

// outline returns a block's text, with a character for each inline node.
func outline(content []*blocks.Node) string {
	var out strings.Builder
	for _, n := range content {
		switch n.Type {
		case "text":
			out.WriteString(printable(n.Text))
		case "hardBreak":
			out.WriteString("\n")
		default:
			out.WriteString(blocks.Placeholder)
		}
	}
	return out.String()
}

// inline returns the content of a block.
func (w *htmlWriter) inline(content []*blocks.Node, escape func(string) string) string {
	var out strings.Builder
	nest(content, func(marks []blocks.Mark) []wrapper { return wrappersOf(marks, markTags) },
		func(m wrapper, opening bool) { out.WriteString(m.html(opening)) },
		func(n *blocks.Node) { out.WriteString(w.inlineNode(n, escape)) })
	return out.String() + lastBreak(content)
}

// lastBreak is needed since a browser ignores the last break in a block, and does not show an empty block without one.
func lastBreak(content []*blocks.Node) string {
	if len(content) == 0 || content[len(content)-1].Type == "hardBreak" {
		return "<br>"
	}
	return ""
}

func (w *htmlWriter) inlineNode(n *blocks.Node, escape func(string) string) string {
	var t *tag
	var shown string
	switch plain := len(n.Content) == 0; {
	case n.Type == "text":
		return escape(printable(n.Text))
	case plain && n.Type == "hardBreak" && len(n.Attrs) == 0:
		return "<br>"
	case plain && n.Type == "image":
		return w.imageTag(n).start()
	case plain && n.Type == "mention":
		t = tagFor("span", n.Type, n.Attrs).set("data-type", "mention")
		shown = escape(oneLine("@" + cmp.Or(n.Attrs.String("label"), n.Attrs.String("id"))))
	case plain && n.Type == "footnoteReference" && properties[n.Type][0].write(n.Attrs) != "":
		t = tagFor("sup", n.Type, n.Attrs)
		shown = "?"
		if number := w.numbers[n.Attrs.String("id")]; number > 0 && document.Has(n, "link") {
			shown = fmt.Sprint(number) // links cannot nest
		} else if number > 0 {
			shown = fmt.Sprintf(`<a href="#fn%d" role="doc-noteref">%[1]d</a>`, number)
		}
	default:
		t, shown = tagFor("span", "", n.Attrs).set(dataInline, n.Type), escape(oneLine(n.PlainText()))
		if !plain {
			t.set(dataContent, string(marshal(n.Content)))
		}
	}
	return t.start() + shown + t.end()
}

func oneLine(s string) string { return strings.ReplaceAll(printable(s), "\n", " ") }

func (w *htmlWriter) imageTag(n *blocks.Node) *tag {
	t := tagFor("img", "image", n.Attrs)
	data := w.images[n.Attrs.String("src")]
	if mediaType, err := blocks.ImageType(data); err == nil && w.embedded < maxEmbedded {
		w.embedded += len(data)
		t.set("src", "data:"+mediaType+";base64,"+base64.StdEncoding.EncodeToString(data))
	}
	return t
}

// A markTag is a mark that HTML has an element for.
type markTag struct{ typ, tag, markdown string }

// markTags are in order from the outermost in.
var markTags = []markTag{
	{"comment", "span", ""}, {"insertion", "ins", ""}, {"deletion", "del", ""}, {"link", "a", ""},
	{"bold", "strong", "**"}, {"italic", "em", "*"}, {"strike", "s", "~~"}, {"underline", "u", ""},
	{"smallCaps", "span", ""}, {"superscript", "sup", ""}, {"subscript", "sub", ""}, {"code", "code", "`"},
}

// A wrapper is an element around some text. It stands for one mark, or for all that have no element of their own.
type wrapper struct {
	start, end string
	markTag
	attrs blocks.Attrs
}

func (m wrapper) html(opening bool) string {
	if opening {
		return m.start
	}
	return m.end
}

// maxWrappers keeps a page shallow enough to be read again.
const maxWrappers = 32

func wrappersOf(marks []blocks.Mark, tags []markTag) (wrappers []wrapper) {
	if len(marks) == 0 {
		return nil
	}
	others := slices.Clone(marks)
	for _, known := range tags {
		others = slices.DeleteFunc(others, func(m blocks.Mark) bool {
			if m.Type != known.typ || m.Overlaps || hasValue(m) || len(wrappers) >= maxWrappers {
				return false
			}
			// The first property is what tells a reader which mark the element is.
			if props := properties[m.Type]; props != nil && props[0].write(m.Attrs) == "" {
				return false
			}
			t := tagFor(known.tag, m.Type, m.Attrs)
			if m.Type == "smallCaps" {
				if len(m.Attrs) > 0 {
					return false
				}
				t.set("style", "font-variant: small-caps")
			}
			wrappers = append(wrappers, wrapper{t.start(), t.end(), known, m.Attrs})
			return true
		})
	}
	if len(others) > 0 {
		t := (&tag{name: "span"}).set(dataMarks, string(marshal(others)))
		wrappers = slices.Insert(wrappers, 0, wrapper{start: t.start(), end: t.end()})
	}
	return wrappers
}

// nest walks a block's content, opening and closing wrappers so that they nest. Code is always innermost.
func nest(content []*blocks.Node, wrap func([]blocks.Mark) []wrapper, toggle func(m wrapper, opening bool), write func(*blocks.Node)) {
	var open []wrapper
	among := func(all []wrapper, m wrapper) bool {
		return slices.ContainsFunc(all, func(other wrapper) bool { return other.start == m.start })
	}
	closeFrom := func(keep int) {
		for _, m := range slices.Backward(open[keep:]) {
			toggle(m, false)
		}
		open = open[:keep]
	}
	for _, n := range content {
		wanted, keep := wrap(n.Marks), 0
		for keep < len(open) && open[keep].typ != "code" && among(wanted, open[keep]) {
			keep++
		}
		closeFrom(keep)
		for _, m := range wanted {
			if !among(open, m) {
				open = append(open, m)
				toggle(m, true)
			}
		}
		write(n)
	}
	closeFrom(0)
}
