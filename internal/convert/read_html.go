package convert

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"fmt"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/net/html"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/textdiff"
)

func parseHTML(file []byte, d *document.Document) error {
	return readHTML(fromXHTML(file, &d.Lost), anySpace, d)
}

// What counts as one space: in HTML, and in HTML that was made from Markdown, where only line wrapping does.
var (
	anySpace     = regexp.MustCompile("[ \t\n\r\f]+")
	wrappedSpace = regexp.MustCompile("(?:\n[ \t]*)+")
)

func readHTML(page []byte, space *regexp.Regexp, d *document.Document) error {
	root, err := parseTree(page)
	if err != nil {
		return err
	}
	return readTree(root, space, d)
}

func parseTree(page []byte) (*html.Node, error) {
	if err := checkRoots(page); err != nil {
		return nil, err
	}
	if checkUnclosed(page) != nil {
		return parseClosed(page)
	}
	return html.Parse(bytes.NewReader(page)) // it refuses very deep nesting
}

func readTree(root *html.Node, space *regexp.Regexp, d *document.Document) error {
	r := htmlReader{Document: d, noteTargets: map[string]bool{}, sheet: styleSheet{looks: map[string]look{}, unclear: map[string]string{}}, fromMarkdown: space == wrappedSpace}
	mayBeNote := map[string]bool{}
	for element := range root.Descendants() {
		if id := attribute(element, "id"); id != "" && holdsNote(element.Data) {
			mayBeNote[id] = true
		}
		if target := noteTarget(element); target != "" {
			r.noteTargets[target] = true
		}
		if element.Type == html.TextNode && element.Parent.Data == "style" && isForScreen(attribute(element.Parent, "media")) {
			r.sheet.read(element.Data)
		}
		if element.Data == "link" && strings.EqualFold(attribute(element, "rel"), "stylesheet") {
			d.Lost.Add("style sheets outside the file were not read, so any italics and the like that they give were left out")
		}
	}
	maps.DeleteFunc(r.noteTargets, func(id string, _ bool) bool { return !mayBeNote[id] }) // any other link stays one
	d.Tree = blocks.New("doc")
	r.walk(root, scope{parent: d.Tree, space: space})
	r.endBlock()
	document.PlaceNotes(d.Tree, r.notes)
	if r.copied > maxCopiedMarks {
		return blocks.ErrTooLarge
	}
	return nil
}

// A scope is what the enclosing elements mean for a piece of text.
type scope struct {
	parent  *blocks.Node // the container
	depth   int
	block   *blocks.Node // the type and attributes of the block that text would start; nil for a plain paragraph
	align   string       // of such a paragraph
	marks   []blocks.Mark
	space   *regexp.Regexp // nil if spaces are kept
	font    string         // if it is one of symbols
	apart   *html.Node     // an element whose children are laid out side by side
	inCode  bool
	inQuote bool // within an odd number of <q>
	inEnd   bool // within the list of footnotes
}

// An htmlReader turns a tree of HTML into a document.
type htmlReader struct {
	*document.Document
	notes        []*blocks.Node
	noteTargets  map[string]bool // the ids that footnotes' references link to
	sheet        styleSheet
	fromMarkdown bool

	open   *blocks.Node // the block that is taking text
	held   *blocks.Node // a space or break that counts only if more follows in that block
	blocks int          // started so far
	copied int          // marks and attributes that have been copied from one scope or block to another
}

// maxCopiedMarks stops a page in which one element with many marks holds many others.
const maxCopiedMarks = 16 << 20

// maxHTMLDepth leaves room for the items and cells that a list or table may lack.
const maxHTMLDepth = blocks.MaxDepth / 2

var (
	skipped = setOf("head title template noscript noembed noframes style colgroup")
	leftOut = map[string]string{
		"script": "scripts", "iframe": "frames", "object": "embedded objects", "embed": "embedded objects", "applet": "embedded objects",
		"svg": "drawings", "canvas": "drawings", "math": "formulas", "audio": "sounds", "video": "videos",
		"select": "form controls", "textarea": "form controls", "button": "form controls",
		"meter": "form controls", "progress": "form controls", "rt": "phonetic guides",
	}
	// divisions only end the paragraph before them.
	divisions = setOf("div section article header footer main aside nav address figure figcaption details summary " +
		"dl dt dd center form fieldset li legend hgroup menu dir dialog search listing xmp")
	// spans are the other elements that a file is expected to have. Any more may be words in angle brackets.
	spans          = setOf("html body thead tbody tfoot ol ul span input label q abbr mark dfn samp var time wbr picture source img ruby rt rp bdi bdo")
	headings       = setOf("h1 h2 h3 h4 h5 h6")
	containerTypes = map[string]string{"blockquote": "blockquote", "table": "table", "tr": "tableRow", "td": "tableCell", "th": "tableHeader"}
)

func (r *htmlReader) walk(n *html.Node, in scope) {
	switch {
	case r.copied > maxCopiedMarks, n.Type == html.DoctypeNode:
	case n.Type == html.CommentNode:
		if r.fromMarkdown && strings.TrimSpace(n.Data) != "" {
			r.Lost.Add("text within <!-- and --> was left out")
		}
	case n.Type == html.TextNode:
		r.text(n.Data, in)
	case skipped[n.Data]:
		r.noteSkipped(n)
	case n.Data == "rp", isBacklink(n) && !holdsPhrase(n), n.Data == "hr" && in.inEnd:
	case leftOut[n.Data] != "":
		r.Lost.Add(leftOut[n.Data] + " were left out")
	default:
		r.noteAttributes(n)
		in, ownLines := r.styled(n, in)
		if r.inlineNode(n, in) || r.structure(n, in) {
			return
		}
		breakLine := func() {
			switch {
			case !ownLines || r.open == nil:
			case !in.inCode:
				r.held = &blocks.Node{Type: "hardBreak"}
			case len(r.open.Content) > 0 && !strings.HasSuffix(r.open.Content[len(r.open.Content)-1].Text, "\n"):
				r.held = blocks.Text("\n")
			}
		}
		breakLine()
		r.span(n, r.marked(n, in))
		breakLine()
	}
}

// noteSkipped reports the text in an element that is not shown, unless that is only a page's title or styles.
func (r *htmlReader) noteSkipped(n *html.Node) {
	if !r.fromMarkdown && (n.Data == "head" || n.Data == "style") {
		return
	}
	for inner := range n.Descendants() {
		if inner.Type == html.TextNode && strings.TrimSpace(inner.Data) != "" {
			r.Lost.Add("text that a browser does not show, as in <title> or <template>, was left out")
			return
		}
	}
}

// noteAttributes reports what an element's attributes show or hide, and a manuscript cannot.
func (r *htmlReader) noteAttributes(n *html.Node) {
	has := func(key string) bool { _, ok := lookUp(n, key); return ok }
	if has("hidden") {
		r.Lost.Add(document.LostHiding)
	}
	if strings.EqualFold(attribute(n, "dir"), "rtl") {
		r.Lost.Add(document.LostDirection)
	}
	switch {
	case n.Data == "ol" && has("reversed"), n.Data == "li" && has("value") && n.Parent.Data == "ol":
		r.Lost.Add("lists that count down, or whose items have their own numbers, were numbered in order")
	case n.Data == "dl":
		r.Lost.Add("lists of definitions became paragraphs")
	case n.Data == "abbr" && has("title"):
		r.Lost.Add("the meanings of abbreviations were left out")
	case n.Data == "input" && (attribute(n, "type") != "checkbox" || !startsItem(n)):
		r.Lost.Add("form controls were left out")
	}
}

// span reads an element that only holds other things.
func (r *htmlReader) span(n *html.Node, in scope) {
	if n.Type == html.ElementNode && r.fromMarkdown && !spans[n.Data] && !formatting[n.Data] && markOfTag[n.Data] == "" {
		r.Lost.Add(fmt.Sprintf("<%.40s> was taken for a tag, and left out", n.Data))
	}
	if n.Data != "q" {
		r.walkChildren(n, in)
		return
	}
	quotes := [2]string{"“", "”"}
	if in.inQuote {
		quotes = [2]string{"‘", "’"}
	}
	in.inQuote = !in.inQuote
	r.text(quotes[0], in)
	r.walkChildren(n, in)
	r.text(quotes[1], in)
}

func (r *htmlReader) walkChildren(n *html.Node, in scope) {
	for child := range n.ChildNodes() {
		if in.apart == n && r.open != nil && r.held == nil {
			r.held = blocks.Text(" ", in.marks...)
		}
		r.walk(child, in)
	}
}

func hasClass(n *html.Node, class string) bool {
	return slices.Contains(strings.Fields(attribute(n, "class")), class)
}

// noteTarget returns the id of the footnote that a link refers to, in the HTML of Pandoc, GitHub or Word.
func noteTarget(n *html.Node) string {
	if n.Data != "a" {
		return ""
	}
	target, local := strings.CutPrefix(attribute(n, "href"), "#")
	_, github := lookUp(n, "data-footnote-ref")
	if local && (github || attribute(n, "role") == "doc-noteref" || hasClass(n, "footnote-ref")) {
		return target
	}
	return ""
}

func holdsNote(tag string) bool { return divisions[tag] || tag == "p" }

func isBacklink(n *html.Node) bool {
	_, github := lookUp(n, "data-footnote-backref")
	return github || attribute(n, "role") == "doc-backlink" || hasClass(n, "footnote-back")
}

// holdsPhrase reports whether a link to or from a footnote is on some words of the text, and not only on a number or sign.
func holdsPhrase(link *html.Node) bool {
	var letters []rune
	for n := range link.Descendants() {
		for _, r := range n.Data {
			if n.Type == html.TextNode && unicode.IsLetter(r) {
				if letters = append(letters, r); len(letters) > len("ccclxxxviii") {
					return true
				}
			}
		}
	}
	return !lettersOfANumber.MatchString(string(letters)) && !(isBacklink(link) && strings.EqualFold(string(letters), "back"))
}

var lettersOfANumber = regexp.MustCompile(`^([a-zA-Z]|fn|c{0,3}(xc|xl|l?x{0,3})(ix|iv|v?i{0,3})|[IVXLC]+)$`)

// inlineNode reads an element that is a break, an image or the like, and reports whether it was.
func (r *htmlReader) inlineNode(n *html.Node, in scope) bool {
	node := &blocks.Node{Marks: in.marks, Inline: true}
	switch {
	case attribute(n, dataInline) != "":
		node.Type, node.Attrs = attribute(n, dataInline), readAttrs(n, "")
		node.Content = decodeAttribute[[]*blocks.Node](n, dataContent)
	case n.Data == "br" && in.inCode:
		node = blocks.Text("\n", in.marks...)
	case n.Data == "br":
		r.startBlock(in)
		if r.held != nil && r.held.Type == "hardBreak" {
			r.open.Content = append(r.open.Content, r.held)
		}
		r.held = &blocks.Node{Type: "hardBreak", Marks: in.marks}
		return true
	case n.Data == "img" && attribute(n, dataBlock) == "":
		node.Type, node.Attrs = "image", r.imageAttrs(n)
		if node.Attrs.String("src") == "" && attribute(n, "src") != "" {
			r.text(attribute(n, "alt"), in)
			return true
		}
	case attribute(n, "data-type") == "mention":
		node.Type, node.Attrs = "mention", readAttrs(n, "mention")
	case attribute(n, dataReference) != "":
		node.Type, node.Attrs = "footnoteReference", readAttrs(n, "footnoteReference")
	case r.noteTargets[noteTarget(n)]:
		if holdsPhrase(n) {
			r.walkChildren(n, in)
		}
		node.Type, node.Attrs = "footnoteReference", blocks.Attrs{"id": noteTarget(n)}
		node.Marks = withoutMark(in.marks, "superscript")
	default:
		return false
	}
	r.add(node, in)
	return true
}

// imageAttrs stores an embedded image, and drops a source that cannot be used.
func (r *htmlReader) imageAttrs(n *html.Node) blocks.Attrs {
	attrs := readAttrs(n, "image")
	src := strings.TrimSpace(attrs.String("src"))
	if src == "" {
		return attrs
	}
	if _, encoded, ok := strings.Cut(src, ";base64,"); ok && strings.HasPrefix(src, "data:") {
		if data, err := decodeBase64(encoded); err == nil {
			src = r.AddImage(data)
		} else {
			r.Lost.Add("images whose data is damaged were left out")
			src = ""
		}
	} else if !safeSource(src) {
		r.Lost.Add("images with unsafe addresses were left out")
		src = ""
	}
	attrs["src"] = src
	if src == "" {
		delete(attrs, "src")
	}
	return attrs
}

// decodeBase64 reads the data in a URL as browsers do: it may be percent-encoded, wrapped and unpadded.
func decodeBase64(encoded string) ([]byte, error) {
	encoded, err := url.PathUnescape(encoded)
	if err != nil {
		return nil, err
	}
	return base64.RawStdEncoding.DecodeString(strings.TrimRight(strings.Join(strings.Fields(encoded), ""), "="))
}

// structure reads an element that is a block or a container, and reports whether it was.
func (r *htmlReader) structure(n *html.Node, in scope) bool {
	node := func(typ, known string) *blocks.Node {
		return &blocks.Node{Type: typ, Attrs: readAttrs(n, known), Marks: decodeAttribute[[]blocks.Mark](n, dataMarks)}
	}
	switch tag := n.Data; {
	case attribute(n, dataNote) != "":
		r.footnote(n, node("footnote", "footnote"), in)
	case r.noteTargets[attribute(n, "id")] && holdsNote(tag):
		r.footnote(n, blocks.New("footnote").Set("id", attribute(n, "id")), in)
	case attribute(n, dataContainer) != "":
		r.container(n, node(attribute(n, dataContainer), ""), in)
	case attribute(n, dataBlock) != "":
		block := node(attribute(n, dataBlock), "")
		if tag == "img" {
			block.Attrs = r.imageAttrs(n)
		}
		r.block(n, block, in)
	case tag == "p":
		r.block(n, aligned(node("paragraph", "paragraph"), in.align), in)
	case headings[tag]:
		heading := aligned(node("heading", "heading"), in.align)
		if tag != "h1" {
			heading.Set("level", float64(tag[1]-'0'))
		}
		r.block(n, heading, in)
	case tag == "pre":
		r.codeBlock(n, node("codeBlock", ""), in)
	case tag == "hr":
		r.block(n, node("horizontalRule", ""), in)
	case (tag == "ul" || tag == "ol") && !(in.inEnd && r.holdsNotes(n)):
		r.list(n, in)
	case tag == "li" && in.block == nil && listTypes[in.parent.Type]:
		r.item(n, in)
	case tag == "caption":
		// The table has read it.
	case containerTypes[tag] != "":
		if tag == "table" {
			r.caption(n, in)
			arrangeRows(n)
		}
		r.container(n, node(containerTypes[tag], containerTypes[tag]), in)
	case divisions[tag]:
		_, github := lookUp(n, "data-footnotes")
		in.inEnd = in.inEnd || github || attribute(n, "role") == "doc-endnotes"
		in.align = cmp.Or(alignmentOf(n), map[string]string{"center": "center"}[tag], in.align)
		r.endBlock()
		r.walkChildren(n, in)
		r.endBlock()
	default:
		return false
	}
	return true
}

// holdsNotes reports whether any of a list's items is a footnote, and lists it if not all are.
func (r *htmlReader) holdsNotes(list *html.Node) (some bool) {
	all := true
	for item := range list.ChildNodes() {
		isNote := false
		for n := item; n != nil && !isNote; n = firstElement(n) {
			isNote = r.noteTargets[attribute(n, "id")] || attribute(n, dataNote) != ""
		}
		some, all = some || isNote, all && (isNote || item.Type != html.ElementNode)
	}
	if some && !all {
		r.Lost.Add("notes that nothing refers to became paragraphs, without their numbers")
	}
	return some
}

func firstElement(parent *html.Node) *html.Node {
	for n := range parent.ChildNodes() {
		if n.Type == html.ElementNode {
			return n
		}
	}
	return nil
}

func aligned(block *blocks.Node, side string) *blocks.Node {
	if side != "" && block.Attrs["textAlign"] == nil {
		block.Set("textAlign", side)
	}
	return block
}

// caption puts a table's caption before it.
func (r *htmlReader) caption(table *html.Node, in scope) {
	for child := range table.ChildNodes() {
		if child.Type == html.ElementNode && child.Data == "caption" {
			r.endBlock()
			r.walkChildren(child, in)
		}
	}
}

func (r *htmlReader) block(n *html.Node, block *blocks.Node, in scope) {
	r.endBlock()
	if label := attribute(n, dataLabel); label != "" {
		block.Set(textdiff.LabelAttr, label)
	}
	in.block = block
	before := r.blocks
	r.walkChildren(n, in)
	if r.blocks == before {
		r.startBlock(in)
	}
	if r.open != nil && r.open.Type == "codeBlock" && len(r.open.Content) > 0 {
		last := r.open.Content[len(r.open.Content)-1]
		last.Text = strings.TrimSuffix(last.Text, "\n")
	}
	r.endBlock()
}

func (r *htmlReader) codeBlock(n *html.Node, block *blocks.Node, in scope) {
	for code := range n.ChildNodes() {
		for class := range strings.FieldsSeq(attribute(code, "class")) {
			if language, ok := strings.CutPrefix(class, "language-"); ok {
				block.Set("language", language)
			}
		}
	}
	in.inCode, in.marks = true, nil
	r.block(n, block, in)
}

func (r *htmlReader) container(n *html.Node, container *blocks.Node, in scope) {
	r.endBlock()
	if in.depth >= maxHTMLDepth {
		r.Lost.Add("lists, quotes and tables that nest very deeply were flattened")
		r.walkChildren(n, in)
		r.endBlock()
		return
	}
	parent := in.parent
	r.fill(n, container, in)
	switch {
	case len(container.Content) > 0:
	case container.Type == "table" || container.Type == "tableRow" && !hasRowspans(parent):
		return
	case container.Type != "tableRow":
		container.Content = []*blocks.Node{blocks.New("paragraph")}
	}
	parent.Content = append(parent.Content, container)
}

// hasRowspans reports whether the last row of a table reaches into the next, which may then have no cells.
func hasRowspans(table *blocks.Node) bool {
	return len(table.Content) > 0 && slices.ContainsFunc(table.Content[len(table.Content)-1].Content, func(cell *blocks.Node) bool {
		return cell.Attrs.Int("rowspan", 1) > 1
	})
}

// fill reads an element's children into a container.
func (r *htmlReader) fill(n *html.Node, container *blocks.Node, in scope) {
	r.endBlock()
	in.parent = container
	in.depth++
	in.block = nil
	in.align = ""
	in.inEnd = false
	r.walkChildren(n, in)
	r.endBlock()
}

func (r *htmlReader) footnote(n *html.Node, note *blocks.Node, in scope) {
	in.depth = 0
	before := len(r.notes)
	r.fill(n, note, in)
	if len(note.Content) == 0 && len(r.notes) > before {
		return // in Markdown, it only wraps one that had to be written as HTML
	}
	if len(note.Content) == 0 {
		note.Content = []*blocks.Node{blocks.New("paragraph")}
	}
	r.notes = append(r.notes, note)
}

var listTypes = setOf("bulletList orderedList taskList")

func (r *htmlReader) list(n *html.Node, in scope) {
	list := &blocks.Node{Type: "bulletList", Marks: decodeAttribute[[]blocks.Mark](n, dataMarks)}
	if n.Data == "ol" {
		list.Type = "orderedList"
	} else if attribute(n, "data-type") == "taskList" {
		list.Type = "taskList"
	}
	list.Attrs = readAttrs(n, list.Type)
	if items := in.parent.Content; listTypes[in.parent.Type] && len(items) > 0 && items[len(items)-1].IsContainer() {
		in.parent = items[len(items)-1] // a list directly in a list belongs to the item before it
	}
	if in.depth >= maxHTMLDepth {
		r.container(n, list, in)
		return
	}
	r.fill(n, list, in)

	// Tasks and other items cannot share a list, so each run of one kind gets its own.
	var run *blocks.Node
	for i, item := range list.Content {
		typ := list.Type
		if item.Type == "taskItem" {
			typ = "taskList"
		}
		if run == nil || run.Type != typ {
			run = blocks.New(typ)
			if typ == list.Type && i == 0 {
				run.Attrs, run.Marks = list.Attrs, list.Marks
			} else if typ == "orderedList" {
				run.Set("start", float64(list.Attrs.Int("start", 1)+i))
			}
			in.parent.Content = append(in.parent.Content, run)
		}
		run.Content = append(run.Content, item)
	}
}

func (r *htmlReader) item(n *html.Node, in scope) {
	item := &blocks.Node{Type: "listItem", Marks: decodeAttribute[[]blocks.Mark](n, dataMarks)}
	box := checkbox(n)
	if box != nil || in.parent.Type == "taskList" {
		item.Type = "taskItem"
	}
	item.Attrs = readAttrs(n, item.Type)
	if box != nil {
		if _, checked := lookUp(box, "checked"); checked {
			item.Set("checked", true)
		}
		if next := box.NextSibling; next != nil && next.Type == html.TextNode {
			next.Data = strings.TrimPrefix(next.Data, " ")
		}
	}
	r.container(n, item, in)
}

func startsItem(box *html.Node) bool {
	for outer := range box.Ancestors() {
		if outer.Data == "li" {
			return checkbox(outer) == box
		}
	}
	return false
}

// checkbox returns the one that an item starts with, if it does.
func checkbox(item *html.Node) *html.Node {
	for n := range item.Descendants() {
		switch {
		case n.Type == html.TextNode && strings.TrimSpace(n.Data) == "":
		case n.Data == "input" && attribute(n, "type") == "checkbox":
			return n
		case n.Type != html.ElementNode || n.Data != "p" && n.Data != "label":
			return nil
		}
	}
	return nil
}

func (r *htmlReader) text(s string, in scope) {
	if in.font != "" {
		s = r.InSymbolFont(in.font, s)
	}
	switch {
	case s == "":
	case in.inCode:
		if s[0] == '\n' && r.held != nil && r.held.Text == "\n" {
			r.held = nil
		}
		r.add(blocks.Text(s, in.marks...), in)
	case r.open == nil && in.block == nil && strings.Trim(s, " \t\n\r\f") == "": // between blocks
	case in.space == nil:
		r.add(blocks.Text(s, in.marks...), in)
	default:
		for i, words := range in.space.Split(s, -1) {
			if i > 0 && r.open != nil && r.held == nil {
				r.held = blocks.Text(" ", in.marks...)
			}
			if words != "" {
				r.add(blocks.Text(words, in.marks...), in)
			}
		}
	}
}

// startBlock opens a block for text, unless one is open.
func (r *htmlReader) startBlock(in scope) {
	if r.open != nil {
		return
	}
	r.open = aligned(blocks.New("paragraph"), in.align)
	if in.block != nil {
		r.open = &blocks.Node{Type: in.block.Type, Attrs: maps.Clone(in.block.Attrs), Marks: in.block.Marks}
		r.copied += len(in.block.Attrs)
	}
	in.parent.Content = append(in.parent.Content, r.open)
	r.blocks++
}

// add appends an inline node to the open block.
func (r *htmlReader) add(n *blocks.Node, in scope) {
	r.startBlock(in)
	if r.held != nil {
		r.join(r.held)
	}
	r.join(n)
	r.held = nil
}

// join keeps down the number of nodes, by adding words to a short text that came from the same scope.
func (r *htmlReader) join(n *blocks.Node) {
	if count := len(r.open.Content); count > 0 && n.Type == "text" {
		last := r.open.Content[count-1]
		sameMarks := len(last.Marks) == len(n.Marks) && (len(n.Marks) == 0 || &last.Marks[0] == &n.Marks[0])
		if last.Type == "text" && sameMarks && len(last.Text) < 256 {
			last.Text += n.Text
			return
		}
	}
	r.open.Content = append(r.open.Content, n)
}

func (r *htmlReader) endBlock() { r.open, r.held = nil, nil }
