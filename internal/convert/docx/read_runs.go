package docx

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/internal/convert/document"
)

// An inline is where runs go, and the marks that the elements around them give.
type inline struct {
	block *blocks.Node
	marks []blocks.Mark
}

func (in *inline) with(m blocks.Mark) *inline {
	return &inline{in.block, append(slices.Clip(in.marks), m)}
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
		case s.commentMark(e), e.name == "pPr", e.name == "sdtPr":
		case e.name == "r":
			s.run(e, in)
		case changeTypes[e.name] != "":
			s.runs(e, in.with(blocks.Mark{Type: changeTypes[e.name], Attrs: changeAttrs(e)}))
		case e.name == "hyperlink":
			s.hyperlink(e, in)
		case e.name == "fldSimple" && linkIn(e.attr("instr")) != "":
			s.runs(e, in.with(link(linkIn(e.attr("instr")))))
		case e.name == "fldSimple" && len(e.children) == 0:
			s.Lost.Add(lostEntries)
		case e.name == "oMath":
			s.Lost.Add("formulas became plain text")
			s.formula(e, in)
		case e.name == "AlternateContent":
			s.runs(alternative(e), in)
		default:
			s.runs(e, in)
		}
	}
}

// formula reads a formula's text, with its tracked changes. Those may be around its runs or within them.
func (s *story) formula(parent *element, in *inline) {
	for _, e := range parent.all() {
		switch {
		case changeTypes[e.name] != "":
			s.formula(e, in.with(blocks.Mark{Type: changeTypes[e.name], Attrs: changeAttrs(e)}))
		case e.name == "t", e.name == "delText":
			s.add(blocks.Text(strings.ReplaceAll(e.text, "\n", " ")), in, nil)
		case e.name == "pPr":
		case e.name == "p": // of a text box
			s.add(blocks.New("hardBreak"), in, nil)
			s.formula(e, in)
		case e.name == "br", e.name == "cr":
			s.add(blocks.New("hardBreak"), in, nil)
		case specialCharacters[e.name] != "":
			s.add(blocks.Text(specialCharacters[e.name]), in, nil)
		default:
			s.formula(e, in)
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
	address     string // if it is a link
}

const (
	maxFieldDepth = 32
	lostEntries   = "fields that show no text, such as entries for an index, were left out"
)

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

func (s *story) fieldChar(e *element) {
	switch last := len(s.fields) - 1; {
	case e.attr("fldCharType") == "begin" && last < maxFieldDepth:
		s.fields = append(s.fields, field{})
	case last < 0:
	case e.attr("fldCharType") == "separate":
		s.fields[last] = field{address: linkIn(string(s.fields[last].instruction))}
		if s.fields[last].address == "" {
			s.Lost.Add("fields, such as a table of contents, became plain text")
		}
	case e.attr("fldCharType") == "end":
		if len(s.fields[last].instruction) > 0 { // it had no result
			s.Lost.Add(lostEntries)
		}
		s.fields = s.fields[:last]
	}
}

var specialCharacters = map[string]string{"tab": "\t", "ptab": "\t", "noBreakHyphen": "\u2011", "softHyphen": "\u00ad"}

func (s *story) run(e *element, in *inline) {
	s.runParts(e, in, s.format(e.child("rPr"), in.block))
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

func (s *story) runParts(parent *element, in *inline, marks []blocks.Mark) {
	for _, part := range parent.all() {
		switch part.name {
		case "AlternateContent":
			s.runParts(alternative(part), in, marks)
		case "symEx":
			if code, err := strconv.ParseInt(part.attr("char"), 16, 32); err == nil {
				s.add(blocks.Text(string(rune(code))), in, marks)
			}
		case "t", "delText":
			s.add(blocks.Text(strings.ReplaceAll(part.text, "\n", " ")), in, marks)
		case "tab", "ptab", "noBreakHyphen", "softHyphen":
			s.add(blocks.Text(specialCharacters[part.name]), in, marks)
		case "sym":
			code, _ := strconv.ParseUint(part.attr("char"), 16, 16)
			s.Lost.Add("characters from symbol fonts may look different")
			s.add(blocks.Text(string(rune(code))), in, marks)
		case "br", "cr":
			if typ := part.attr("type"); typ == "page" || typ == "column" {
				s.Lost.Add("page breaks were left out")
				if len(in.block.Content) == 0 {
					continue
				}
			}
			s.add(blocks.New("hardBreak"), in, marks)
		case "fldChar":
			s.fieldChar(part)
		case "instrText", "delInstrText":
			if last := len(s.fields) - 1; last >= 0 {
				s.fields[last].instruction = append(s.fields[last].instruction, part.text...)
			}
		case "footnoteReference", "endnoteReference":
			s.note(part, in)
		case "commentReference":
			s.commentMark(part)
		case "drawing", "pict", "object":
			s.drawing(part, in)
		case "ruby":
			s.Lost.Add("phonetic guides were left out")
			s.runs(part.child("rubyBase"), in)
		default:
			if !slices.Contains(showNothing, part.name) {
				s.Lost.Add(fmt.Sprintf("parts of the text of type %.40q were left out", part.name))
			}
		}
	}
}

var switches = []struct{ word, mark string }{
	{"b", "bold"}, {"i", "italic"}, {"u", "underline"}, {"strike", "strike"}, {"dstrike", "strike"}, {"smallCaps", "smallCaps"},
}

var looks = []string{"color", "highlight", "shd", "sz", "rFonts", "caps"}

// format returns the marks that a run's properties and its style give.
func (s *story) format(properties *element, block *blocks.Node) (marks []blocks.Mark) {
	if properties == nil {
		return nil
	}
	style := s.styles[properties.child("rStyle").val()]
	if style.role == linkRole || block.Type == "codeBlock" {
		style.role, style.inherit = customRole, nil // that is only how links and highlighted code look
	}
	get := func(name string) *element { return cmp.Or(properties.child(name), style.inherit[name]) }
	for _, sw := range switches {
		if get(sw.word).on() {
			marks = append(marks, blocks.Mark{Type: sw.mark})
		}
	}
	if position := get("vertAlign").val(); position == "superscript" || position == "subscript" {
		marks = append(marks, blocks.Mark{Type: position})
	}
	if style.role == codeRole {
		marks = append(marks, blocks.Mark{Type: "code"})
	}
	if slices.ContainsFunc(properties.children, func(e *element) bool { return slices.Contains(looks, e.name) }) {
		s.Lost.Add("colours, fonts and sizes were left out")
	}
	if properties.child("vanish").on() {
		s.Lost.Add("hidden text is now shown")
	}
	if properties.child("rPrChange") != nil {
		s.Lost.Add(lostFormatChanges)
	}
	return marks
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
	s.copied += len(n.Marks)
	if s.copied > maxCopied {
		s.fail(ErrTooLarge)
	}
	in.block.Content = append(in.block.Content, n)
	s.last = n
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
	if reference.name == "endnoteReference" {
		s.Lost.Add("endnotes became footnotes")
	}
	inner := story{reader: s.reader, relations: unread.relations, inNote: true}
	note := blocks.New("footnote", inner.flow(unread.content, 0)...)
	if len(note.Content) == 0 {
		appendTo(note, blocks.New("paragraph"))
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
	for _, part := range parts {
		switch {
		case part.name == "txbxContent":
			s.boxes = append(s.boxes, part)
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
