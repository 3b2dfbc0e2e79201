package docx

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/internal/convert/document"
)

// An inline is where runs go, and the marks that the elements around them give.
type inline struct {
	block *blocks.Node
	style style // of the paragraph
	marks []blocks.Mark
}

func (in *inline) with(m blocks.Mark) *inline {
	return &inline{in.block, in.style, append(slices.Clip(in.marks), m)}
}

func link(address string) blocks.Mark {
	return blocks.Mark{Type: "link", Attrs: blocks.Attrs{"href": address}}
}

// runs reads what a paragraph, or a link or the like within it, holds.
func (s *story) runs(parent *element, in *inline) {
	for _, e := range parent.all() {
		switch {
		case s.err != nil:
			return
		case s.commentMark(e), s.labels.mark(e):
		case e.name == "r":
			s.run(e, in)
		case changeTypes[e.name] != "":
			s.runs(e, in.with(blocks.Mark{Type: changeTypes[e.name], Attrs: changeAttrs(e)}))
		case e.name == "hyperlink":
			s.hyperlink(e, in)
		case e.name == "fldSimple" && linkIn(e.attr("instr")) != "":
			s.runs(e, in.with(link(linkIn(e.attr("instr")))))
		case e.name == "fldSimple" && len(e.children) == 0:
			s.noteBlankField(e.attr("instr"))
		case e.name == "fldSimple":
			s.Lost.Add(lostFields)
			s.runs(e, in)
		case e.name == "oMathPara":
			for i, line := range e.outermost("oMath") {
				if i > 0 {
					s.add(blocks.New("hardBreak"), in, nil)
				}
				s.runs(&element{children: []*element{line}}, in)
			}
		case e.name == "oMath":
			s.Lost.Add("formulas became plain text, on one line, such as (1/2)·10^3")
			s.formula(e, in)
		case e.name == "AlternateContent":
			s.runs(alternative(e), in)
		case s.holdsText(e):
			s.runs(e, in)
		}
	}
}

func (s *story) hyperlink(e *element, in *inline) {
	address := s.relations[e.attr("id")].target
	if address == "" {
		s.Lost.Add("links within the document became plain text")
		s.runs(e, in)
		return
	}
	if anchor := e.attr("anchor"); anchor != "" {
		address += "#" + anchor
	}
	mark := link(address)
	if title := e.attr("tooltip"); title != "" {
		mark.Attrs["title"] = title
	}
	s.runs(e, in.with(mark))
}

// A field is one that has begun and not ended. Its instruction is left out, and its result is kept as text.
type field struct {
	instruction []byte
	struck      []byte       // what a tracked change deletes of that
	address     string       // if it is a link
	separated   bool         // its result has begun
	answer      string       // if it is part of a form
	before      *blocks.Node // the last inline node before it
}

// answerIn returns what Word shows for a form's tick box or list of choices. The field has no result for those.
func answerIn(form *element) string {
	if box := form.child("checkBox"); cmp.Or(box.child("checked"), box.child("default")).on() {
		return checkedBullet
	} else if box != nil {
		return uncheckedBullet
	}
	list := form.child("ddList")
	choices := list.outermost("listEntry")
	if i := cmp.Or(list.child("result"), list.child("default")).number("val", 0); 0 <= i && i < len(choices) {
		return choices[i].val()
	}
	return ""
}

const (
	maxFieldDepth = 32
	lostFields    = "fields, such as a table of contents, became plain text"
)

// noteBlankField lists a field whose result is not in the file. Word may still show one, as it does for SYMBOL and EQ.
func (s *story) noteBlankField(instruction string) {
	switch name, _, _ := strings.Cut(strings.TrimSpace(instruction), " "); strings.ToUpper(name) {
	case "XE", "TC", "TA", "RD", "SET":
		s.Lost.Add("fields that show no text, such as entries for an index, were left out")
	default:
		s.Lost.Add(fmt.Sprintf("fields of type %.40q were left out, with whatever Word shows for them", name))
	}
}

// linkField matches a link's address and, after any other switches, the place in the page that \l names.
var linkField = regexp.MustCompile(`^\s*HYPERLINK\s+"([^"]+)"(?:(?:[^"]|"(?:[^"\\]|\\.)*")*?\\l\s*(?:"([^"]*)"|([^\s"\\]+)))?`)

func linkIn(instruction string) string {
	found := linkField.FindStringSubmatch(instruction)
	if found == nil {
		return ""
	}
	if anchor := cmp.Or(found[2], found[3]); anchor != "" && !strings.Contains(found[1], "#") {
		return found[1] + "#" + anchor
	}
	return found[1]
}

func (s *story) fieldChar(e *element, in *inline, marks []blocks.Mark) {
	switch last := len(s.fields) - 1; {
	case e.attr("fldCharType") == "begin" && last < maxFieldDepth:
		s.fields = append(s.fields, field{answer: answerIn(e.child("ffData")), before: s.last})
	case last < 0:
	case e.attr("fldCharType") == "separate":
		if f := &s.fields[last]; !f.separated {
			f.address, f.separated = linkIn(s.instructionOf(*f)), true
		}
	case e.attr("fldCharType") == "end":
		switch f := s.fields[last]; {
		case f.address != "":
		case f.separated && s.last != f.before:
			s.Lost.Add(lostFields)
		case f.answer != "":
			s.Lost.Add(lostFields)
			s.add(blocks.Text(f.answer), in, marks)
		case s.instructionOf(f) != "":
			s.noteBlankField(s.instructionOf(f))
		}
		s.fields = s.fields[:last]
	}
}

// instructionOf returns a field's, with its tracked changes made, unless they delete it all.
func (s *story) instructionOf(f field) string {
	if strings.TrimSpace(string(f.instruction)) == "" {
		return string(f.struck)
	} else if len(f.struck) > 0 {
		s.Lost.Add("tracked changes to the addresses of links, or to other fields, were accepted")
	}
	return string(f.instruction)
}

var specialCharacters = map[string]string{"tab": "\t", "ptab": "\t", "noBreakHyphen": "\u2011", "softHyphen": "\u00ad"}

func (s *story) run(e *element, in *inline) {
	l := s.lookOf(e, in.style)
	s.runParts(e, in, s.format(l, in.block), l.font())
}

// characters returns the text of one part of a run, or "" if it is not text.
func (r *reader) characters(part *element, font string) string {
	code, _ := strconv.ParseUint(part.attr("char"), 16, 21)
	switch part.name {
	case "t", "delText":
		return r.shown(part.text, font)
	case "sym":
		if char := rune(code); char&^0xff == 0xf000 { // which only a font of symbols has
			return r.InSymbolFont(part.attr("font"), string(char))
		}
		return r.shown(string(cmp.Or(rune(code), unicode.ReplacementChar)), part.attr("font"))
	case "symEx":
		return string(cmp.Or(rune(code), unicode.ReplacementChar))
	}
	return specialCharacters[part.name]
}

// alternative returns the content of an AlternateContent that can be read. The choice is for a drawing or a formula,
// and any other, such as an emoji, is for a newer Word.
func alternative(e *element) *element {
	choice, fallback := e.child("Choice"), e.child("Fallback")
	if fallback == nil || len(choice.outermost("t", "drawing", "pict", "object")) > 0 {
		return choice
	}
	return fallback
}

// showNothing are the parts of a run that have no text of their own.
var showNothing = []string{
	"rPr", "lastRenderedPageBreak", "footnoteRef", "endnoteRef", "annotationRef", "separator", "continuationSeparator",
}

func (s *story) runParts(parent *element, in *inline, marks []blocks.Mark, font string) {
	for _, part := range parent.all() {
		switch part.name {
		case "AlternateContent":
			s.runParts(alternative(part), in, marks, font)
		case "t", "delText", "sym", "symEx", "tab", "ptab", "noBreakHyphen", "softHyphen":
			s.add(blocks.Text(s.characters(part, font)), in, marks)
		case "br", "cr":
			if typ := part.attr("type"); typ == "page" || typ == "column" {
				s.Lost.Add(lostPageBreaks)
				if len(in.block.Content) == 0 {
					continue
				}
			}
			s.add(blocks.New("hardBreak"), in, marks)
		case "fldChar":
			s.fieldChar(part, in, marks)
		case "instrText", "delInstrText":
			if last := len(s.fields) - 1; last >= 0 && part.name == "instrText" {
				s.fields[last].instruction = append(s.fields[last].instruction, part.text...)
			} else if last >= 0 {
				s.fields[last].struck = append(s.fields[last].struck, part.text...)
			}
		case "footnoteReference", "endnoteReference":
			s.note(part, in)
		case "commentReference":
			s.commentMark(part)
		case "drawing", "pict", "object":
			s.drawing(part, in)
		case "ruby":
			s.Lost.Add(document.LostGuides)
			s.runs(part.child("rubyBase"), in)
		default:
			if !slices.Contains(showNothing, part.name) {
				s.Lost.Add(fmt.Sprintf("parts of the text of type %.40q were left out", part.name))
			}
		}
	}
}

// add appends an inline node to the paragraph, with every mark that covers it.
func (s *story) add(n *blocks.Node, in *inline, own []blocks.Mark) {
	if n.Type == "text" && n.Text == "" {
		return
	}
	n.Marks = slices.Concat(own, in.marks)
	for _, f := range s.fields {
		if f.address != "" && !document.Has(n, "link") {
			n.Marks = append(n.Marks, link(f.address))
		}
	}
	s.cover(n)
	s.labels.cover()
	s.copied += len(n.Marks)
	if s.copied > maxCopied {
		s.fail(ErrTooLarge)
	}
	in.block.Content = append(in.block.Content, n)
	s.last, s.blank = n, false
}

// note reads a footnote or endnote where it is referred to.
func (s *story) note(reference *element, in *inline) {
	key := reference.name + reference.attr("id")
	unread, ok := s.notes[key]
	if !ok || s.inNote {
		s.Lost.Add("references to no footnote were left out")
		return
	}
	delete(s.notes, key)
	if mark := reference.attr("customMarkFollows"); mark == "1" || mark == "true" {
		s.ownNoteNumbers = true
	}
	if reference.name == "endnoteReference" {
		s.Lost.Add("endnotes became footnotes")
	}
	inner := story{reader: s.reader, relations: unread.relations, inNote: true}
	note := blocks.New("footnote", inner.flow(unread.content, 0)...)
	trimLabels(note)
	if len(note.Content) == 0 {
		appendTo(note, blocks.New("paragraph"))
	}
	for _, m := range in.marks { // LibreOffice tracks a whole note only on its reference and its text
		if has, lacks := sharesChange(note, m.Type); m.Type != "link" && has && !lacks && !note.Content[0].IsContainer() && note.Content[0].Attrs[m.Type] == nil {
			note.Content[0].Set(m.Type, map[string]any(m.Attrs))
		}
	}
	id := document.NewID(note.PlainText(), len(s.read))
	s.read = append(s.read, note.Set("id", id))
	s.add(blocks.New("footnoteReference").Set("id", id), in, nil)
}

// drawing reads the text boxes and pictures in one, which may be a group.
func (s *story) drawing(e *element, in *inline) {
	parts := e.outermost("txbxContent", "blip", "imagedata")
	if len(parts) == 0 && e.find("rect").attr("hr") != "t" {
		s.Lost.Add("charts, shapes and embedded objects were left out")
	}
	if slices.ContainsFunc(e.outermost("srcRect", "xfrm", "hlinkClick"), altersPicture) {
		s.Lost.Add("pictures are shown whole, upright and without their links")
	}
	for _, part := range parts {
		switch {
		case part.name == "txbxContent":
			s.boxes = append(s.boxes, textBox{part, slices.DeleteFunc(slices.Clone(in.marks), func(m blocks.Mark) bool { return m.Type == "link" })})
		case e.name == "object":
			s.Lost.Add("embedded objects became pictures, or were left out")
			s.picture(part, nil, in)
		case len(parts) == 1:
			s.picture(part, e, in)
		default:
			s.picture(part, nil, in)
		}
	}
}

// altersPicture reports whether the attributes of a crop, a turn or a link do anything.
func altersPicture(e *element) bool {
	return slices.ContainsFunc(e.attrs, func(a xml.Attr) bool { return a.Name.Space != "xmlns" && a.Value != "0" && a.Value != "false" })
}

// picture reads one. The frame, if it has one of its own, gives its size and description.
func (s *story) picture(e, frame *element, in *inline) {
	related := s.relations[cmp.Or(e.attr("embed"), e.attr("link"), e.attr("id"))]
	src := related.target
	if !related.external {
		src = s.image(related.target)
	}
	if src == "" {
		return
	}
	image := blocks.New("image").Set("src", src)
	for attr, word := range map[string]string{"alt": "descr", "title": "title"} {
		if value := frame.find("docPr").attr(word); value != "" {
			image.Set(attr, value)
		}
	}
	if extent := frame.find("extent"); extent != nil {
		setSize(image, s.sizes.of(src, s.Images[src]), extent.number("cx", 0), extent.number("cy", 0))
	}
	s.add(image, in, nil)
}

// image keeps the image in a part, and returns its src, or "".
func (r *reader) image(part string) string {
	part = strings.ToLower(part)
	if src, done := r.images[part]; done {
		return src
	}
	src := ""
	if f := r.archive.parts[part]; f == nil {
		r.Lost.Add("images that the file refers to but lacks were left out")
	} else if f.UncompressedSize64 > blocks.MaxImage {
		r.Lost.Add("images were left out: " + blocks.ErrImageSize.Error())
	} else {
		data, err := r.archive.unpack(part, &r.archive.imageBytes, maxImageBytes)
		r.fail(err)
		src = r.AddImage(data)
	}
	r.images[part] = src
	return src
}
