package docx

import (
	"cmp"
	"errors"
	"iter"
	"slices"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/internal/convert/document"
)

// StyleAttr is the attribute in which a paragraph keeps the name of a style that has no meaning of its own here.
const StyleAttr = "wordStyle"

// A reader reads one file.
type reader struct {
	*document.Document
	archive   *archive
	styles    map[string]style
	plain     style
	numbering *numbering
	comments  *comments
	notes     map[string]unreadNote // by the name of a reference and its id
	read      []*blocks.Node        // the footnotes so far
	images    map[string]string     // the src of each part that has been read, or ""
	sizes     ownSizes

	symbolFonts    map[string]bool
	trackedLists   map[string]bool // in which a verdict will add or remove an item
	ownNoteNumbers bool            // some footnotes are not numbered 1, 2, 3

	copied int   // marks, from one run to the next
	err    error // the first
}

type unreadNote struct {
	content   *element
	relations relations
}

// maxCopied stops a file in which very many comments cover very many runs.
const maxCopied = 16 << 20

// Read reads a Word file into a document's Tree, Images, Threads and Lost.
func Read(file []byte, d *document.Document) error {
	a, err := openArchive(file)
	if err != nil {
		return err
	}
	r := &reader{Document: d, archive: a, notes: map[string]unreadNote{}, images: map[string]string{}, trackedLists: map[string]bool{}}
	main := r.relationsOf("").part("officeDocument")
	body, parts := r.parse(main).child("body"), r.relationsOf(main)
	if body == nil {
		return cmp.Or(r.err, errors.New("it is a zip file, but not a Word file"))
	}
	r.styles, r.plain = readStyles(r.parseRelated(parts, "styles"))
	r.numbering = readNumbering(r.parseRelated(parts, "numbering"))
	r.symbolFonts = readSymbolFonts(r.parse(parts.part("fontTable")))
	r.noteNumbering(r.parse(parts.part("settings")))
	r.comments = r.readComments(r.parseRelated(parts, "comments"), r.parseRelated(parts, "commentsExtended"))
	for _, kind := range []string{"footnote", "endnote"} {
		theirs := r.relationsOf(parts.part(kind + "s"))
		for _, note := range r.parseRelated(parts, kind+"s").all() {
			r.notes[kind+"Reference"+note.attr("id")] = unreadNote{note, theirs}
		}
	}
	for _, part := range parts {
		if (part.kind == "header" || part.kind == "footer") && r.parse(part.target).find("t") != nil {
			d.Lost.Add("headers and footers of pages were left out")
		}
	}

	s := story{reader: r, relations: parts}
	d.Tree = blocks.New("doc", s.flow(body, 0)...)
	document.PlaceNotes(d.Tree, r.read)
	if r.ownNoteNumbers && len(r.read) > 0 {
		d.Lost.Add(lostNoteNumbers)
	}
	for _, note := range r.notes {
		if note.content.attr("type") == "" && note.content.find("t") != nil {
			d.Lost.Add("footnotes that the body does not refer to were left out")
		}
	}
	d.Threads, d.PlaceTags = r.comments.threads()
	d.Exported = a.base()
	return r.err
}

func (r *reader) fail(err error) { r.err = cmp.Or(r.err, err) }

func (r *reader) parse(part string) *element {
	root, err := r.archive.parse(part)
	r.fail(err)
	return root
}

// parseRelated reads the part of a kind, if the file has one. It is an error if the file says so and has not.
func (r *reader) parseRelated(all relations, kind string) *element {
	name := all.part(kind)
	root := r.parse(name)
	if name != "" && root == nil {
		r.fail(damaged(name, errors.New("it is missing")))
	}
	return root
}

func (r *reader) relationsOf(part string) relations {
	all, err := r.archive.relationsOf(part)
	r.fail(err)
	return all
}

// A story is the body or one footnote. Comments and fields may span its paragraphs.
type story struct {
	*reader
	relations relations
	inNote    bool

	open     []*comment // whose ranges have started
	awaiting []*comment // that are at a point before any text
	places   []string   // the threads' tags since the last inline node
	fields   []field
	labels   labels
	last     *blocks.Node // the last inline node
	blank    bool         // the paragraph that is being read has none yet
	boxes    []textBox    // in that paragraph
}

type textBox struct {
	content *element
	tracked []blocks.Mark // of the changes around it
}

// A flow turns a sequence of paragraphs, each of which only says how deep in a list it is, into nested containers.
type flow struct {
	root    *blocks.Node
	depth   int          // of the tables around it
	quote   *blocks.Node // the one that is open, outside any list
	lists   []openList
	change  blocks.Attrs  // tracked, of the break after the last paragraph
	tracked []blocks.Mark // of the changes around the blocks that are being read
	boxes   []textBox     // that wait for a break which no verdict takes away
	dropCap *element      // that the next paragraph starts with
}

type openList struct {
	item // its last
	node *blocks.Node
}

// maxTableDepth leaves room for lists within the deepest cell.
const maxTableDepth = 8

// flow reads the blocks in an element.
func (s *story) flow(parent *element, depth int) []*blocks.Node {
	f := &flow{root: blocks.New("doc"), depth: depth}
	s.blocks(parent, f)
	if s.inNote && depth == 0 && f.change != nil {
		f.trackFirst()
	}
	s.dropChange(f)
	var content []*blocks.Node
	for i, n := range f.root.Content {
		// Word needs a paragraph between two tables, and after the last.
		afterTable := i > 0 && f.root.Content[i-1].Type == "table"
		if !afterTable || !isEmpty(n) || i+1 < len(f.root.Content) && f.root.Content[i+1].Type != "table" {
			content = append(content, n)
		}
	}
	return content
}

// trackFirst gives the change of the last paragraph's mark to the first block. That is how each tracks a whole footnote.
// If some of its text lacks the change, only that paragraph is meant.
func (f *flow) trackFirst() {
	first := f.root.Content[0]
	for name, value := range f.change {
		if _, lacks := sharesChange(f.root, name); !lacks && !first.IsContainer() {
			first.Set(name, value)
			delete(f.change, name)
		}
	}
	if len(f.change) == 0 {
		f.change = nil
	}
}

// sharesChange reports whether some of a node's text has a kind of tracked change, and whether some lacks it.
func sharesChange(parent *blocks.Node, mark string) (has, lacks bool) {
	for n := range parent.All() {
		if n.Type == "text" || n.Type == "image" {
			has, lacks = has || document.Has(n, mark), lacks || !document.Has(n, mark)
		}
	}
	return has, lacks
}

func (s *story) dropChange(f *flow) {
	if f.change["deletion"] != nil {
		s.Lost.Add("paragraph breaks whose deletion was tracked stay, where no paragraph follows them")
	} else if f.change != nil {
		s.Lost.Add("tracked paragraph breaks with no paragraph after them were accepted")
	}
	if f.change = nil; len(f.boxes) > 0 {
		s.readBoxes(f)
		s.dropChange(f)
	}
}

// readBoxes puts those that are waiting after the last paragraph.
func (s *story) readBoxes(f *flow) {
	boxes, outer := f.boxes, f.tracked
	f.boxes = nil
	for _, box := range boxes {
		s.Lost.Add("text boxes became paragraphs")
		before := len(f.root.Content)
		f.tracked = box.tracked
		s.blocks(box.content, f)
		for _, block := range f.root.Content[before:] {
			for _, change := range box.tracked {
				if !block.IsContainer() {
					block.Set(change.Type, map[string]any(change.Attrs))
				}
			}
		}
	}
	f.tracked = outer
}

func (s *story) blocks(parent *element, f *flow) {
	all := parent.all()
	for i, e := range all {
		switch {
		case s.err != nil:
			return
		case s.commentMark(e), s.labels.mark(e):
		case e.name == "p" && isDropCap(e) && f.dropCap == nil && i+1 < len(all) && all[i+1].name == "p":
			f.dropCap = e
		case e.name == "p":
			s.paragraph(e, f)
		case e.name == "tbl" && f.depth < maxTableDepth:
			s.dropChange(f)
			f.quote, f.lists = nil, nil
			if table := s.table(e, f.depth+1); len(table.Content) > 0 {
				f.root.Content = append(f.root.Content, table)
			}
		case e.name == "tbl":
			s.Lost.Add("tables that nest very deeply became paragraphs")
			s.blocks(e, f)
		case e.name == "oMath", e.name == "oMathPara", e.name == "r": // outside any paragraph
			s.paragraph(&element{name: "p", children: []*element{e}}, f)
		case changeTypes[e.name] != "":
			outer := f.tracked
			f.tracked = append(slices.Clip(outer), blocks.Mark{Type: changeTypes[e.name], Attrs: changeAttrs(e)})
			s.blocks(e, f)
			f.tracked = outer
		case e.name == "altChunk":
			s.Lost.Add("embedded documents were left out")
		case e.name == "AlternateContent":
			s.blocks(alternative(e), f)
		case e.name == "sectPr":
			s.section(e)
		case s.holdsText(e): // such as a content control
			s.blocks(e, f)
		}
	}
}

// isDropCap reports whether a paragraph is only the large first letter of the next.
func isDropCap(paragraph *element) bool {
	kind := paragraph.child("pPr", "framePr").attr("dropCap")
	return kind == "drop" || kind == "margin"
}

var alignments = map[string]string{"center": "center", "right": "right", "end": "right", "both": "justify", "distribute": "justify"}

func (s *story) paragraph(e *element, f *flow) {
	properties := e.child("pPr")
	style, named := s.styles[properties.child("pStyle").val()]
	if !named {
		style = s.plain
	}
	block := blocks.New("paragraph")
	level := properties.child("outlineLvl").number("val", bodyLevel) + 1
	if style.role == headingRole {
		level = style.level
	}
	switch {
	case 1 <= level && level <= bodyLevel:
		block = blocks.New("heading").Set("level", float64(min(level, 6)))
		if level > 6 {
			s.Lost.Add("headings below level 6 were raised to it")
		}
	case style.role == codeRole:
		block = blocks.New("codeBlock")
	}
	s.blank = true
	s.runs(f.dropCap, &inline{block, style, f.tracked})
	f.dropCap = nil
	s.runs(e, &inline{block, style, f.tracked})
	if s.blank = false; s.last != nil {
		s.coverAwaited(s.last)
	}
	s.trimNoteStart(block, f)

	if len(block.Content) == 0 && (properties.child("pBdr", "bottom").on() || e.find("rect").attr("hr") == "t") {
		block = blocks.New("horizontalRule")
	} else if side := alignments[properties.child("jc").val()]; side != "" && block.Type != "codeBlock" {
		block.Set("textAlign", side)
	}
	if named && (style.role == customRole || style.role == headingRole && !strings.HasPrefix(strings.ToLower(style.name), "heading ")) {
		block.Set(StyleAttr, style.name)
	}
	s.labels.give(block)
	s.noteProperties(properties)
	s.section(properties.child("sectPr"))
	if properties.child("bidi") == nil && style.inherit["bidi"].on() {
		s.Lost.Add(document.LostDirection)
	}

	// In Word a paragraph's mark ends it. Here that same break is the marker that opens the next block.
	for name, value := range f.change {
		block.Set(name, value)
	}
	f.change = changesIn(properties.child("rPr"))

	it, loss := s.numbering.next(properties.child("numPr"), style)
	if it != nil && block.Type == "heading" && !it.continues {
		s.Lost.Add("the automatic numbers of headings were left out")
		it = nil
	} else if loss != "" {
		s.Lost.Add(loss)
	}
	if it != nil && it.typ == "orderedList" {
		if len(f.lists) == 0 && s.trackedLists[it.list] {
			s.Lost.Add("a list that goes on after other text has fixed numbers there, which no verdict on its earlier items changes")
		}
		s.trackedLists[it.list] = s.trackedLists[it.list] || f.change != nil
	}
	f.add(block, it, style.role == quoteRole)

	if f.boxes, s.boxes = append(f.boxes, s.boxes...), nil; f.change == nil {
		s.readBoxes(f)
	}
}

// trimNoteStart removes the space that follows a footnote's own number.
func (s *story) trimNoteStart(block *blocks.Node, f *flow) {
	if !s.inNote || f.depth > 0 || len(f.root.Content) > 0 || len(block.Content) == 0 || block.Content[0].Type != "text" {
		return
	}
	first := block.Content[0]
	first.Text = strings.TrimPrefix(first.Text, "\t")
	if !strings.HasPrefix(first.Text, "\t") {
		first.Text = strings.TrimPrefix(first.Text, " ")
	}
	if first.Text == "" {
		block.Content = block.Content[1:]
	}
}

// changeTypes gives the mark for each of Word's tracked changes. A move is a deletion and an insertion.
var changeTypes = map[string]string{"ins": "insertion", "moveTo": "insertion", "del": "deletion", "moveFrom": "deletion"}

func changeAttrs(e *element) blocks.Attrs {
	attrs := blocks.Attrs{"author": cmp.Or(e.attr("author"), "Unknown")}
	if date := e.attr("date"); date != "" {
		attrs["time"] = date
	}
	return attrs
}

// changesIn returns the tracked changes among the properties of a paragraph's mark or a row, as attributes.
func changesIn(properties *element) (attrs blocks.Attrs) {
	for _, e := range properties.all() {
		if typ := changeTypes[e.name]; typ != "" {
			if attrs == nil {
				attrs = blocks.Attrs{}
			}
			attrs[typ] = map[string]any(changeAttrs(e))
		}
	}
	return attrs
}

// add puts a block in the list and quote that it belongs to. A quote is around a list whose first paragraph is quoted.
func (f *flow) add(block *blocks.Node, it *item, quoted bool) {
	for len(f.lists) > 0 && (it == nil || f.lists[len(f.lists)-1].level > it.level) {
		f.lists = f.lists[:len(f.lists)-1]
	}
	if it != nil && it.continues && len(f.lists) == 0 {
		it = nil
	}
	outermost := len(f.lists) == 0 || len(f.lists) == 1 && f.lists[0].level == it.level && !it.continues
	if outermost && quoted != (f.quote != nil) {
		f.quote, f.lists = nil, nil
		if quoted {
			f.quote = appendTo(f.root, blocks.New("blockquote"))
		}
	}
	if it != nil && !it.continues {
		f.addItem(*it)
	}
	parent := f.innermost()
	if quoted && f.quote == nil {
		if n := len(parent.Content); n == 0 || parent.Content[n-1].Type != "blockquote" {
			appendTo(parent, blocks.New("blockquote"))
		}
		parent = parent.Content[len(parent.Content)-1]
	}
	appendTo(parent, block)
}

func appendTo(parent, child *blocks.Node) *blocks.Node {
	parent.Content = append(parent.Content, child)
	return child
}

// innermost returns the container that the next block goes in.
func (f *flow) innermost() *blocks.Node {
	if len(f.lists) == 0 {
		return cmp.Or(f.quote, f.root)
	}
	items := f.lists[len(f.lists)-1].node.Content
	return items[len(items)-1]
}

func (f *flow) addItem(it item) {
	var list *blocks.Node
	if n := len(f.lists); n > 0 && f.lists[n-1].level == it.level {
		before := f.lists[n-1]
		f.lists = f.lists[:n-1]
		counted := it.typ == "orderedList" && it.number == before.number+1 && it.format == before.format
		if before.typ == it.typ && (counted || it.typ != "orderedList" && it.list == before.list) {
			list = before.node
		}
	}
	if list == nil {
		list = appendTo(f.innermost(), blocks.New(it.typ))
		if it.typ == "orderedList" {
			list.Set("start", float64(it.number))
		}
		if it.format != "" {
			list.Set("type", it.format)
		}
	}
	if it.typ == "taskList" {
		appendTo(list, blocks.New("taskItem").Set("checked", it.checked))
	} else {
		appendTo(list, blocks.New("listItem"))
	}
	f.lists = append(f.lists, openList{it, list})
}

// within yields the children with a name, also those that a content control or the like wraps. It heeds the comments between them.
func (s *story) within(parent *element, name string) iter.Seq[*element] {
	return func(yield func(*element) bool) {
		for _, e := range parent.all() {
			if e.name == name && !yield(e) {
				return
			} else if e.name == name || s.commentMark(e) || !s.holdsText(e) {
				continue
			}
			for inner := range s.within(e, name) {
				if !yield(inner) {
					return
				}
			}
		}
	}
}

func (s *story) table(e *element, depth int) *blocks.Node {
	table := blocks.New("table")
	s.noteProperties(e.child("tblPr"))
	if s.styles[e.child("tblPr", "tblStyle").val()].formats {
		s.Lost.Add("the formats that the styles of tables give, such as a bold first row, were left out")
	}
	above := map[int]*blocks.Node{} // the cell that a merged one in each column continues
	for tr := range s.within(e, "tr") {
		s.noteProperties(tr.child("trPr"))
		row := &blocks.Node{Type: "tableRow", Attrs: changesIn(tr.child("trPr"))}
		column := max(tr.child("trPr", "gridBefore").number("val", 0), 0)
		if column > 0 { // or its cells would stand under the wrong headings
			appendTo(row, blocks.New("tableCell", blocks.New("paragraph")).Set("colspan", float64(column)))
		}
		for tc := range s.within(tr, "tc") {
			s.noteProperties(tc.child("tcPr"))
			content := s.flow(tc, depth)
			s.labels = labels{} // Word may put a bookmark's end outside its cell
			columns, merge := max(tc.child("tcPr", "gridSpan").number("val", 1), 1), tc.child("tcPr", "vMerge")
			if top := above[column]; merge != nil && merge.val() != "restart" && top != nil {
				top.Set("rowspan", float64(top.Attrs.Int("rowspan", 1)+1))
				if len(content) > 1 || len(content) == 1 && !isEmpty(content[0]) {
					top.Content = append(top.Content, content...)
				}
			} else {
				if len(content) == 0 {
					content = []*blocks.Node{blocks.New("paragraph")}
				}
				above[column] = appendTo(row, blocks.New("tableCell", content...).Set("colspan", float64(columns)))
				if tr.child("trPr", "tblHeader").on() {
					above[column].Type = "tableHeader"
				}
			}
			column += columns
		}
		if column > 0 {
			appendTo(table, trackText(row))
		}
	}
	return table
}

// trackText gives a row's tracked changes to its text, if none of that has them. Some programs track only the row.
func trackText(row *blocks.Node) *blocks.Node {
	for _, change := range changeTags {
		who, tracked := row.Attrs[change.mark].(map[string]any)
		if !tracked {
			continue
		} else if has, _ := sharesChange(row, change.mark); has {
			continue
		}
		for n := range row.All() {
			if n.Type == "text" || n.Type == "image" || n.Type == "hardBreak" || n.Type == "footnoteReference" {
				n.Marks = append(slices.Clip(n.Marks), blocks.Mark{Type: change.mark, Attrs: who})
			}
		}
	}
	return row
}

func isEmpty(n *blocks.Node) bool { return n.Type == "paragraph" && len(n.Content) == 0 }
