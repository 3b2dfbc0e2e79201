package convert

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/convert/docx"
)

// Markdown cannot say everything, nor put every mark everywhere. So whatever is not trivial is read back, and is
// written as HTML instead if it has changed.

func renderMarkdown(d *document.Document) []byte {
	if last := len(d.Tree.Content) - 1; isEmpty(blocks.New("doc", d.Tree.Content[last])) {
		d.Tree.Content = d.Tree.Content[:last] // plain text ends with a line break, and so with an empty paragraph
	}
	if len(d.Tree.Content) == 0 {
		return appendVersionComment(nil, d.Version)
	}
	dropClutter(d)
	body, notes := document.SplitNotes(d.Tree)
	w := markdownWriter{labels: map[string]int{}, numbers: newHTMLWriter(notes).numbers}
	for _, note := range notes {
		if noteLabel.MatchString(note.ID) {
			w.labels[note.ID] = 1
		}
	}
	var parts []string
	alternate := false
	for i, n := range body.Content {
		alternate = i > 0 && wouldJoin(body.Content[i-1], n) && !alternate
		parts = append(parts, w.checked(n, func() string { return w.node(n, alternate) }))
	}
	for _, note := range notes {
		parts = append(parts, w.footnote(note))
	}
	return appendVersionComment([]byte(strings.Join(parts, "\n\n")+"\n"), d.Version)
}

// dropClutter removes what would only fill the Markdown with HTML. Importing it again leaves all this as it is.
func dropClutter(d *document.Document) {
	document.DropMarks(d.Tree, func(m blocks.Mark) bool {
		return m.Type == "comment" || !slices.ContainsFunc(markTags, func(known markTag) bool { return known.typ == m.Type })
	})
	for n := range d.Tree.All() {
		if n.Attrs[docx.StyleAttr] != nil {
			d.Lost.Add("Markdown does not show the names of Word's styles")
		}
		delete(n.Attrs, "colwidth")
		delete(n.Attrs, docx.StyleAttr)
		for _, m := range n.Marks {
			if m.Type == "link" {
				maps.DeleteFunc(m.Attrs, func(name string, _ any) bool { return name != "href" && name != "title" })
			}
		}
	}
	unshown := map[string]bool{}
	for _, op := range d.Text {
		for _, a := range op.Attributes {
			if !strings.Contains(a.Type, ".") && !inMarkdown[a.Type] && !unshown[a.Type+" "+a.Name] {
				unshown[a.Type+" "+a.Name] = true
				d.Lost.Add(fmt.Sprintf("Markdown does not show %.40q marks", a.Type))
			}
		}
	}
}

var inMarkdown = setOf("block in end atom recovered insertion deletion link bold italic strike underline smallCaps superscript subscript code")

type markdownWriter struct {
	labels  map[string]int // has the ids of the footnotes that are written as Markdown
	numbers map[string]int
}

// html returns a node as HTML on one line, which Markdown passes through.
func (w markdownWriter) html(n *blocks.Node) string {
	h := htmlWriter{numbers: w.numbers}
	h.node(n, "")
	if n.Type == "image" { // a tag that is alone on its line could be taken for a paragraph
		return "<div>" + h.out.String() + "</div>"
	}
	return h.out.String()
}

// readsAs reports whether some Markdown is read as a node.
func (w markdownWriter) readsAs(markdown string, n *blocks.Node) bool {
	var back document.Document
	if readMarkdown([]byte(markdown), w.labels, &back) != nil {
		return false
	}
	got, err := blocks.Write(back.Tree)
	if err != nil {
		return false
	}
	want, _ := blocks.Write(blocks.New("doc", n))
	return string(marshal(blocks.Read(got))) == printableJSON(blocks.Read(want))
}

func printableJSON(tree *blocks.Node) string {
	for n := range tree.All() {
		n.Text = printable(n.Text)
	}
	return string(marshal(tree))
}

// checked returns a node as write has it, or as HTML if that would be misread.
func (w markdownWriter) checked(n *blocks.Node, write func() string) string {
	written := write()
	if n.Type == "paragraph" || w.readsAs(written, n) {
		return written
	}
	return w.html(n)
}

func (w markdownWriter) footnote(note document.Note) string {
	if w.labels[note.ID] > 0 {
		if written := "[^" + note.ID + "]: " + indent(w.children(note.Node), "    "); w.readsAs(written, note.Node) {
			return written
		}
	}
	h := htmlWriter{numbers: w.numbers}
	h.container(note.Node, tagFor("aside", "footnote", note.Attrs))
	if w.labels[note.ID] > 0 { // its references need a definition, which the reader fills from the HTML
		return "[^" + note.ID + "]: " + h.out.String()
	}
	return h.out.String()
}

// indent puts a prefix before each line but the first.
func indent(s, prefix string) string {
	lines := strings.Split(s, "\n")
	for i := 1; i < len(lines); i++ {
		if lines[i] == "" {
			lines[i] = strings.TrimRight(prefix, " ")
		} else {
			lines[i] = prefix + lines[i]
		}
	}
	return strings.Join(lines, "\n")
}

func (w markdownWriter) children(parent *blocks.Node) string {
	var out strings.Builder
	alternate := false
	for i, n := range parent.Content {
		if i > 0 {
			before := parent.Content[i-1]
			alternate = wouldJoin(before, n) && !alternate
			out.WriteString("\n")
			tight := strings.HasSuffix(parent.Type, "Item") && listTypes[n.Type] && len(n.Attrs) == 0 && isPlainParagraph(before)
			if !tight {
				out.WriteString("\n")
			}
		}
		out.WriteString(w.node(n, alternate))
	}
	return out.String()
}

// wouldJoin reports whether two nodes are lists that have the same kind of marker.
func wouldJoin(a, b *blocks.Node) bool {
	return listTypes[a.Type] && listTypes[b.Type] && (a.Type == "orderedList") == (b.Type == "orderedList")
}

func isPlainParagraph(n *blocks.Node) bool {
	return n.Type == "paragraph" && len(n.Content) > 0 && len(n.Attrs)+len(n.Marks) == 0
}

// hasOnly reports whether a node has no marks, and no attributes but these.
func hasOnly(n *blocks.Node, attrs ...string) bool {
	for name := range n.Attrs {
		if !slices.Contains(attrs, name) {
			return false
		}
	}
	return len(n.Marks) == 0
}

// node returns a block or container. A list that follows another needs the alternate marker, or they would be one.
func (w markdownWriter) node(n *blocks.Node, alternate bool) string {
	switch level := n.Attrs.Int("level", 1); {
	case n.IsContainer():
		if n.Type == "blockquote" && hasOnly(n) {
			return "> " + indent(w.children(n), "> ")
		} else if listTypes[n.Type] && hasOnly(n, "start") {
			return w.list(n, alternate)
		} else if n.Type == "table" && isSimpleTable(n) {
			return w.table(n)
		}
	case n.Type == "paragraph" && hasOnly(n) && len(n.Content) == 0:
		return "<p></p>"
	case n.Type == "paragraph" && hasOnly(n):
		return w.inline(n.Content)
	case n.Type == "heading" && hasOnly(n, "level") && 1 <= level && level <= 6:
		return strings.TrimSpace(strings.Repeat("#", level) + " " + w.inline(n.Content))
	case n.Type == "codeBlock" && hasOnly(n, "language"):
		return fenced(n)
	case n.Type == "horizontalRule" && hasOnly(n):
		return "***"
	}
	return w.html(n)
}

func (w markdownWriter) list(n *blocks.Node, alternate bool) string {
	bullet, dot := "- ", ". "
	if alternate {
		bullet, dot = "+ ", ") "
	}
	var items []string
	for i, item := range n.Content {
		if !item.IsContainer() {
			return w.html(n)
		}
		marker, box := bullet, ""
		if n.Type == "orderedList" {
			marker = fmt.Sprint(n.Attrs.Int("start", 1)+i, dot)
		}
		if item.Attrs["checked"] == true {
			box = "[x] "
		} else if item.Type == "taskItem" {
			box = "[ ] "
		}
		items = append(items, marker+box+indent(w.children(item), strings.Repeat(" ", len(marker))))
	}
	return strings.Join(items, "\n")
}

// isSimpleTable reports whether a table has one row of headers, and one paragraph in each cell.
func isSimpleTable(table *blocks.Node) bool {
	for i, row := range table.Content {
		for _, cell := range row.Content {
			simple := len(cell.Content) == 1 && cell.Content[0].Type == "paragraph" && hasOnly(cell, "align")
			if !simple || (cell.Type == "tableHeader") != (i == 0) {
				return false
			}
		}
	}
	return true
}

var columnRules = map[string]string{"left": ":--", "center": ":-:", "right": "--:"}

func (w markdownWriter) table(table *blocks.Node) string {
	var lines []string
	for i, row := range table.Content {
		line, rule := "|", "|"
		for _, cell := range row.Content {
			line += " " + w.inline(cell.Content[0].Content) + " |"
			rule += " " + cmp.Or(columnRules[cell.Attrs.String("align")], "---") + " |"
		}
		lines = append(lines, line)
		if i == 0 {
			lines = append(lines, rule)
		}
	}
	return strings.Join(lines, "\n")
}

var backticks = regexp.MustCompile("`+")

func fenced(n *blocks.Node) string {
	code, fence := printable(n.PlainText()), "```"
	for _, run := range backticks.FindAllString(code, -1) {
		fence = max(fence, run+"`")
	}
	return fence + plainLanguage.FindString(n.Attrs.String("language")) + "\n" + code + "\n" + fence
}

var (
	blockMarker    = regexp.MustCompile(`^([-+=]|[0-9]+[.)])`)
	addressEscapes = strings.NewReplacer(`\`, `\\`, "(", `\(`, ")", `\)`, "<", `\<`, "&", `\&`, `"`, `\"`)
)

// target returns the part of a link or image that is in round brackets.
func target(address, title string) string {
	if title != "" {
		title = ` "` + addressEscapes.Replace(oneLine(title)) + `"`
	}
	return "(" + addressEscapes.Replace(address) + title + ")"
}

// inline returns the content of a block, on one line.
func (w markdownWriter) inline(content []*blocks.Node) string {
	if len(content) == 0 {
		return ""
	}
	var out strings.Builder
	possible := len(content) < 1000 // reading it back must stay cheap
	h := htmlWriter{numbers: w.numbers}
	nest(content, func(marks []blocks.Mark) []wrapper { return wrappersOf(marks, markTags) }, func(m wrapper, opening bool) {
		switch {
		case m.markdown != "":
			out.WriteString(m.markdown)
		case m.typ != "link":
			out.WriteString(m.html(opening))
		case opening:
			out.WriteString("[")
		default:
			out.WriteString("]" + target(m.attrs.String("href"), m.attrs.String("title")))
		}
	}, func(n *blocks.Node) {
		switch {
		case document.Has(n, "code"):
			possible = possible && n.Type == "text" && !strings.ContainsAny(n.Text, "`<|")
			out.WriteString(printable(n.Text))
		case n.Type == "image":
			out.WriteString("![" + escapeMarkdown(oneLine(n.Attrs.String("alt"))) + "]" + target(n.Attrs.String("src"), n.Attrs.String("title")))
		case n.Type == "footnoteReference" && w.labels[n.Attrs.String("id")] > 0:
			out.WriteString("[^" + n.Attrs.String("id") + "]")
		default:
			out.WriteString(h.inlineNode(n, escapeMarkdown))
		}
	})
	written := guardEnds(out.String() + lastBreak(content))
	plain := len(content) == 1 && content[0].Type == "text" && len(content[0].Marks) == 0
	if plain || possible && w.readsAs(written, blocks.New("paragraph", content...)) {
		return written
	}
	written = guardEnds(h.inline(content, escapeMarkdown))
	if len(content) == 1 && content[0].Type == "image" && len(content[0].Marks) == 0 {
		return "<span>" + written + "</span>" // alone on its line, a tag would start a block of HTML
	}
	return written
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
