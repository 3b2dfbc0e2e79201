package docx

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/internal/convert/document"
)

// A writer writes one file.
type writer struct {
	*document.Document
	ranges    *ranges
	notes     map[string]*blocks.Node
	usedNotes map[string]bool
	footnotes *part
	lists     []listDefinition
	styles    []string          // the names of the writer's own
	media     map[string]string // the name of each image's part, by src
	sizes     ownSizes
	labels    int // given so far
	ids       int // of footnotes, tracked changes and drawings so far
}

// A part is the body or the footnotes.
type part struct {
	xml       strings.Builder
	relations []relation
	known     map[relation]string
	opening   string // runs that the next paragraph starts with
}

func (p *part) takeOpening() string {
	opening := p.opening
	p.opening = ""
	return opening
}

func (p *part) printf(format string, args ...any) { fmt.Fprintf(&p.xml, format, args...) }

// relate returns the id by which the part refers to something.
func (p *part) relate(r relation) string {
	if p.known[r] == "" {
		if p.known == nil {
			p.known = map[relation]string{}
		}
		p.relations = append(p.relations, r)
		p.known[r] = fmt.Sprint("rId", len(p.relations))
	}
	return p.known[r]
}

// Write returns a document's Tree, Images, Threads and Version as a Word file, and adds to its Lost.
func Write(d *document.Document) []byte {
	body, notes := document.SplitNotes(d.Tree)
	w := &writer{Document: d, footnotes: &part{}, notes: map[string]*blocks.Node{}, usedNotes: map[string]bool{}, media: map[string]string{}}
	stories := []*blocks.Node{body}
	referred := map[string]bool{}
	for _, id := range document.References(body) {
		referred[id] = true
	}
	for _, note := range notes {
		if referred[note.ID] {
			w.notes[note.ID] = note.Node
			stories = append(stories, note.Node)
		} else {
			d.Lost.Add("footnotes that the body does not refer to were left out")
		}
	}
	w.ranges = findRanges(stories, d)
	main := &part{}
	w.flow(main, body.Content, nesting{})
	return w.pack(main)
}

// A nesting is what the containers around a block mean for its paragraph.
type nesting struct {
	quoted bool
	depth  int    // in lists
	bullet int    // the list whose bullet or number the next paragraph gets, or 0 if it continues an item
	align  string // of the cell
	inNote bool
	isNote bool // the blocks are all of one, and not of a cell in it
}

// A flat is a block or a table, with its place.
type flat struct {
	*blocks.Node
	nesting
}

// flatten lists the paragraphs and tables in some blocks. Word has no other containers.
func (w *writer) flatten(nodes []*blocks.Node, at *nesting, out []flat) []flat {
	for _, n := range nodes {
		inner := *at
		switch {
		case n.Type == "blockquote" && !n.IsContainer() && !at.quoted:
			inner.quoted = true
			out = w.flatten(blocksIn(n), &inner, out)
			at.bullet = 0
			continue
		case !n.IsContainer() || n.Type == "table":
			if n.Type == "table" && (at.depth > 0 || at.quoted) {
				w.Lost.Add("tables within lists or quotes were moved out of them")
			}
			out = append(out, flat{n, *at})
			at.bullet = 0
			continue
		case n.Type == "bulletList" || n.Type == "orderedList" || n.Type == "taskList":
			if at.bullet > 0 { // the outer item needs a paragraph for its own bullet
				out = append(out, flat{blocks.New("paragraph"), *at})
			}
			out = w.flattenList(n, inner, out)
			at.bullet = 0
			continue
		case n.Type == "blockquote" && at.quoted:
			w.Lost.Add("quotes within quotes became one")
		case n.Type == "blockquote":
			inner.quoted = true
		default:
			w.Lost.Add(fmt.Sprintf("the blocks in a %.40q were taken out of it", n.Type))
		}
		out = w.flatten(n.Content, &inner, out)
		at.bullet = 0
	}
	return out
}

func (w *writer) flattenList(list *blocks.Node, at nesting, out []flat) []flat {
	at.depth++
	if at.depth > bodyLevel {
		w.Lost.Add("lists that nest more than 9 deep were flattened")
		at.depth = bodyLevel
	}
	id := 0
	if list.Type != "taskList" {
		w.lists = append(w.lists, listDefinition{ordered: list.Type == "orderedList", start: list.Attrs.Int("start", 1), typ: list.Attrs.String("type")})
		id = firstOwnList + len(w.lists) - 1
	}
	for _, item := range list.Content {
		at.bullet = cmp.Or(id, uncheckedList)
		if id == 0 && item.Attrs["checked"] == true {
			at.bullet = checkedList
		}
		out = w.flatten(blocksIn(item), &at, out)
	}
	return out
}

// blocksIn returns the blocks of an item or a cell. One that holds its text directly gets a paragraph for it.
func blocksIn(n *blocks.Node) []*blocks.Node {
	if n.IsContainer() {
		return n.Content
	}
	return []*blocks.Node{blocks.New("paragraph", n.Content...)}
}

// flow writes the blocks of the body, a footnote or a cell.
func (w *writer) flow(p *part, nodes []*blocks.Node, at nesting) {
	flats := w.flatten(nodes, &at, nil)
	isTable := func(i int) bool { return flats[i].Type == "table" && flats[i].IsContainer() }
	// A whole footnote is tracked on its first block here, and on the mark of its last paragraph in Word.
	tracksNote := at.isNote && len(flats) > 0 && flats[0].Node == nodes[0] && !isTable(0) && !isTable(len(flats)-1)
	for i, f := range flats {
		if (i == 0 && !tracksNote || i > 0 && isTable(i-1)) && !isTable(i) && w.changes(f.Attrs) != "" {
			w.Lost.Add("tracked paragraph breaks with no paragraph before them were accepted")
		}
		last := i == len(flats)-1
		if isTable(i) {
			w.table(p, f.Node, at.inNote)
			if last || isTable(i+1) { // Word needs a paragraph at the end, and would join two tables
				p.printf("<w:p/>")
			}
			continue
		}
		// The marker that opens the next block is, for Word, the mark that ends this paragraph.
		ending := ""
		if !last && !isTable(i+1) {
			ending = w.changes(flats[i+1].Attrs)
		} else if last && tracksNote {
			ending = w.changes(flats[0].Attrs)
		}
		w.paragraph(p, f, ending)
	}
}

// changes returns the tracked changes in the attributes of a block or a row.
func (w *writer) changes(attrs blocks.Attrs) (xml string) {
	for _, change := range changeTags {
		if who, ok := attrs[change.mark].(map[string]any); ok {
			xml += "<" + change.tag + w.changeXML(who) + "/>"
		}
	}
	return xml
}

// rowChanges returns the tracked changes of a row, except those that some of its text lacks. A verdict in Word would
// take the rest away too.
func (w *writer) rowChanges(row *blocks.Node) string {
	attrs := maps.Clone(row.Attrs)
	for _, change := range changeTags {
		if attrs[change.mark] == nil {
			continue
		}
		if _, lacks := sharesChange(row, change.mark); lacks {
			w.Lost.Add("tracked rows that have other text too became plain rows")
			delete(attrs, change.mark)
		}
	}
	return w.changes(attrs)
}

var changeTags = []struct{ mark, tag string }{{"insertion", "w:ins"}, {"deletion", "w:del"}}

func (w *writer) changeXML(who blocks.Attrs) string {
	w.ids++
	xml := fmt.Sprintf(` w:id="%d" w:author="%s"`, firstChangeID+w.ids, escape(cmp.Or(who.String("author"), "Unknown")))
	if when := who.String("time"); !parseTime(when).IsZero() {
		xml += ` w:date="` + escape(when) + `"`
	}
	return xml
}

// firstChangeID keeps the ids of tracked changes apart from those of comments, as Word requires.
const firstChangeID = 1 << 24

var justifications = map[string]string{"center": "center", "right": "right", "justify": "both"}

func (w *writer) paragraph(p *part, f flat, ending string) {
	if f.Attrs["restyle"] != nil {
		w.Lost.Add("changes of style that come with a suggestion are shown as made")
	}
	p.printf("<w:p><w:pPr>")
	if style := w.styleOf(f); style != "" {
		p.printf(`<w:pStyle w:val="%s"/>`, style)
	}
	if f.depth > 0 {
		p.printf(`<w:numPr><w:ilvl w:val="%d"/><w:numId w:val="%d"/></w:numPr>`, f.depth-1, cmp.Or(f.bullet, blankList))
	}
	if f.Type == "horizontalRule" {
		p.printf(`<w:pBdr><w:bottom w:val="single" w:sz="6" w:space="1" w:color="auto"/></w:pBdr>`)
	}
	if side := justifications[cmp.Or(f.Attrs.String("textAlign"), f.align)]; side != "" {
		p.printf(`<w:jc w:val="%s"/>`, side)
	}
	if ending != "" {
		p.printf("<w:rPr>%s</w:rPr>", ending)
	}
	start, end := w.label()
	p.printf("</w:pPr>%s%s", p.takeOpening(), start)
	if f.Type == "image" {
		w.runs(p, []*blocks.Node{f.Node}, f.inNote)
	} else {
		w.runs(p, f.Content, f.inNote)
	}
	p.printf("%s</w:p>", end)
}

// styleOf returns the id of a paragraph's style.
func (w *writer) styleOf(f flat) string {
	name := f.Attrs.String(StyleAttr)
	hasRole := f.Type == "heading" || f.Type == "codeBlock" // a paragraph has only one style
	if hasRole && f.quoted {
		w.Lost.Add("headings and code within quotes were moved out of them")
	}
	if name != "" && (hasRole || f.quoted) && !(f.Type == "heading" && strings.EqualFold(name, "title")) {
		w.Lost.Add("headings, quotes and code have Word's own styles, in place of those that they came with")
	}
	switch {
	case f.Type == "heading" && strings.EqualFold(name, "title"):
		return "Title"
	case f.Type == "heading":
		return fmt.Sprint("Heading", min(max(f.Attrs.Int("level", 1), 1), 6))
	case f.Type == "codeBlock":
		if f.Attrs.String("language") != "" {
			w.Lost.Add("the languages of code blocks were left out")
		}
		return "SourceCode"
	case !slices.Contains([]string{"paragraph", "horizontalRule", "image"}, f.Type):
		w.Lost.Add(fmt.Sprintf("blocks of type %.40q became paragraphs", f.Type))
	}
	const mostStyles = 1000
	switch own := name != "" && roles[strings.ToLower(name)] == customRole && !isBuiltIn(name); {
	case f.quoted:
		return "Quote"
	case own && (slices.Contains(w.styles, name) || len(w.styles) < mostStyles):
		if !slices.Contains(w.styles, name) {
			w.styles = append(w.styles, name)
		}
		return ownStyleID(slices.Index(w.styles, name))
	case f.inNote:
		return "FootnoteText"
	}
	return ""
}

const (
	pageWidth    = 9000 // between the margins, in twentieths of a point
	widestTable  = 1000 // columns
	twipsInPixel = 15
)

func (w *writer) table(p *part, table *blocks.Node, inNote bool) {
	rows, width := blocks.Grid(table)
	p.printf(`<w:tbl><w:tblPr><w:tblStyle w:val="TableGrid"/><w:tblW w:w="0" w:type="auto"/></w:tblPr><w:tblGrid>`)
	for _, twips := range columnWidths(rows, min(width, widestTable)) {
		p.printf(`<w:gridCol w:w="%d"/>`, twips)
	}
	p.printf("</w:tblGrid>")
	var reachingDown []blocks.Cell // sorted by column; Rows counts down
	for i, row := range rows {
		p.printf("<w:tr><w:trPr>")
		if len(row) > 0 && !slices.ContainsFunc(row, func(c blocks.Cell) bool { return c.Type != "tableHeader" }) {
			p.printf("<w:tblHeader/>")
		} else if slices.ContainsFunc(row, func(c blocks.Cell) bool { return c.Type == "tableHeader" }) {
			w.Lost.Add("header cells that do not fill a row became plain cells")
		}
		p.printf("%s</w:trPr>", w.rowChanges(table.Content[i]))
		cells := slices.Concat(reachingDown, row)
		slices.SortFunc(cells, func(a, b blocks.Cell) int { return a.Column - b.Column })
		reachingDown = nil
		if len(cells) == 0 {
			p.printf("<w:tc><w:p/></w:tc>")
		}
		for _, cell := range cells {
			w.cell(p, cell, inNote)
			if cell.Rows > 1 {
				reachingDown = append(reachingDown, blocks.Cell{Column: cell.Column, Columns: cell.Columns, Rows: cell.Rows - 1})
			}
		}
		p.printf("</w:tr>")
	}
	p.printf("</w:tbl>")
}

func columnWidths(rows [][]blocks.Cell, columns int) []int {
	widths := slices.Repeat([]int{pageWidth / max(columns, 1)}, columns)
	for _, cell := range rows[0] {
		chosen, _ := cell.Attrs["colwidth"].([]any)
		for i, value := range chosen {
			if pixels, _ := value.(float64); 1 <= pixels && pixels < largestSide && cell.Column+i < columns {
				widths[cell.Column+i] = int(pixels) * twipsInPixel
			}
		}
	}
	return widths
}

// cell writes one, or with no Node the part of one that reaches down from the row above.
func (w *writer) cell(p *part, cell blocks.Cell, inNote bool) {
	p.printf("<w:tc><w:tcPr>")
	if cell.Columns > 1 {
		p.printf(`<w:gridSpan w:val="%d"/>`, cell.Columns)
	}
	if cell.Node == nil {
		p.printf("<w:vMerge/>")
	} else if cell.Rows > 1 {
		p.printf(`<w:vMerge w:val="restart"/>`)
	}
	p.printf("</w:tcPr>")
	if cell.Node != nil {
		w.flow(p, blocksIn(cell.Node), nesting{align: cell.Attrs.String("align"), inNote: inNote})
	} else {
		p.printf("<w:p/>")
	}
	p.printf("</w:tc>")
}
