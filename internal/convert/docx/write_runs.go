package docx

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"slices"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/internal/convert/document"
)

func escape(s string) string {
	var out strings.Builder
	xml.EscapeText(&out, []byte(s)) // it replaces what XML cannot hold
	return out.String()
}

// textXML returns the content of a run. The tag is w:t, or w:delText in a tracked deletion.
func textXML(s, tag string) string {
	var out strings.Builder
	for s != "" {
		end := strings.IndexAny(s, "\t\n")
		if end < 0 {
			end = len(s)
		}
		switch {
		case end > 0:
			fmt.Fprintf(&out, `<%s xml:space="preserve">%s</%[1]s>`, tag, escape(s[:end]))
			s = s[end:]
		case s[0] == '\t':
			out.WriteString("<w:tab/>")
			s = s[1:]
		default:
			out.WriteString("<w:br/>")
			s = s[1:]
		}
	}
	return out.String()
}

func markOf(n *blocks.Node, typ string) (blocks.Mark, bool) {
	if i := slices.IndexFunc(n.Marks, func(m blocks.Mark) bool { return m.Type == typ }); i >= 0 {
		return n.Marks[i], true
	}
	return blocks.Mark{}, false
}

// runs writes the content of a paragraph.
func (w *writer) runs(p *part, content []*blocks.Node, inNote bool) {
	openLink := ""
	setLink := func(tag string) {
		if tag != openLink && openLink != "" {
			p.printf("</w:hyperlink>")
		}
		if tag != openLink {
			p.printf("%s", tag)
		}
		openLink = tag
	}
	for _, n := range content {
		for _, bookmark := range w.ranges.places[n] {
			setLink("")
			p.printf("%s", bookmark)
		}
		for _, id := range w.ranges.starts[n] {
			setLink("")
			p.printf(`<w:commentRangeStart w:id="%d"/>`, id)
		}
		setLink(linkTag(p, n))
		w.tracked(p, n, w.run(p, n, inNote))
		for _, id := range w.ranges.ends[n] {
			setLink("")
			p.printf(`<w:commentRangeEnd w:id="%d"/><w:r><w:commentReference w:id="%[1]d"/></w:r>`, id)
		}
		delete(w.ranges.starts, n) // a footnote that is referred to twice is written twice
		delete(w.ranges.ends, n)
		delete(w.ranges.places, n)
	}
	setLink("")
}

func linkTag(p *part, n *blocks.Node) string {
	link, _ := markOf(n, "link")
	address := link.Attrs.String("href")
	if address == "" {
		return ""
	}
	tag := fmt.Sprintf(`<w:hyperlink r:id="%s"`, p.relate(relation{"hyperlink", address, true}))
	if title := link.Attrs.String("title"); title != "" {
		tag += ` w:tooltip="` + escape(title) + `"`
	}
	return tag + ">"
}

// tracked writes a run within the changes that it is part of.
func (w *writer) tracked(p *part, n *blocks.Node, run string) {
	if run == "" {
		return
	}
	for _, change := range slices.Backward(changeTags) {
		if m, ok := markOf(n, change.mark); ok {
			run = "<" + change.tag + w.changeXML(m.Attrs) + ">" + run + "</" + change.tag + ">"
		}
	}
	p.printf("%s", run)
}

type runProperty struct{ mark, element, value string }

// runProperties are in the order that Word requires. Of two with the same element, only the first is written.
var runProperties = []runProperty{
	{"code", "rStyle", "VerbatimChar"}, {"link", "rStyle", "Hyperlink"},
	{"bold", "b", ""}, {"bold", "bCs", ""}, {"italic", "i", ""}, {"italic", "iCs", ""},
	{"smallCaps", "smallCaps", ""}, {"strike", "strike", ""}, {"underline", "u", "single"},
	{"superscript", "vertAlign", "superscript"}, {"subscript", "vertAlign", "subscript"},
}

func (w *writer) propertiesOf(n *blocks.Node) string {
	xml, last := "", ""
	for _, p := range runProperties {
		if !document.Has(n, p.mark) || p.element == last {
			continue
		}
		last = p.element
		if p.value == "" {
			xml += "<w:" + p.element + "/>"
		} else {
			xml += "<w:" + p.element + ` w:val="` + p.value + `"/>`
		}
	}
	for _, m := range n.Marks {
		known := m.Type == "comment" || m.Type == "insertion" || m.Type == "deletion"
		if !known && !slices.ContainsFunc(runProperties, func(p runProperty) bool { return p.mark == m.Type }) {
			w.Lost.Add(fmt.Sprintf("marks of type %.40q were left out", m.Type))
		}
	}
	if xml == "" {
		return ""
	}
	return "<w:rPr>" + xml + "</w:rPr>"
}

// run returns an inline node as a run, or "" if it has nothing to show.
func (w *writer) run(p *part, n *blocks.Node, inNote bool) string {
	tag, text := "w:t", n.Text
	if document.Has(n, "deletion") {
		tag = "w:delText"
	}
	switch n.Type {
	case "text":
	case "hardBreak":
		text = "\n"
	case "image":
		return w.image(p, n)
	case "footnoteReference":
		return w.footnote(n.Attrs.String("id"), inNote)
	case "mention":
		w.Lost.Add("mentions became plain text")
		text = "@" + cmp.Or(n.Attrs.String("label"), n.Attrs.String("id"))
	default:
		w.Lost.Add(fmt.Sprintf("inline nodes of type %.40q became plain text", n.Type))
		text = n.PlainText()
	}
	if text == "" {
		return ""
	}
	return "<w:r>" + w.propertiesOf(n) + textXML(text, tag) + "</w:r>"
}

// maxRepeatedNotes bounds the XML of the footnotes beyond which one is not written again for a second reference.
const maxRepeatedNotes = 16 << 20

// footnote writes one to its part, and returns the run that refers to it.
func (w *writer) footnote(id string, inNote bool) string {
	note := w.notes[id]
	if note == nil || inNote || w.usedNotes[id] && w.footnotes.xml.Len() > maxRepeatedNotes {
		w.Lost.Add("references to no footnote, or within one, were left out")
		return ""
	}
	const style = `<w:rPr><w:rStyle w:val="FootnoteReference"/></w:rPr>`
	if w.usedNotes[id] {
		w.Lost.Add("footnotes that are cited again were written again")
	}
	w.usedNotes[id] = true
	w.ids++
	number := w.ids
	w.footnotes.printf(`<w:footnote w:id="%d">`, number)
	w.footnotes.opening = `<w:r>` + style + `<w:footnoteRef/></w:r><w:r><w:t xml:space="preserve"> </w:t></w:r>`
	w.flow(w.footnotes, note.Content, nesting{inNote: true, isNote: true})
	w.footnotes.printf("</w:footnote>")
	return fmt.Sprintf(`<w:r>%s<w:footnoteReference w:id="%d"/></w:r>`, style, number)
}

const drawingXML = `<w:r><w:drawing><wp:inline><wp:extent cx="%[1]d" cy="%[2]d"/>` +
	`<wp:docPr id="%[3]d" name="Picture %[3]d" descr="%[4]s" title="%[5]s"/>` +
	`<a:graphic><a:graphicData uri="http://schemas.openxmlformats.org/drawingml/2006/picture"><pic:pic>` +
	`<pic:nvPicPr><pic:cNvPr id="%[3]d" name="Picture %[3]d"/><pic:cNvPicPr/></pic:nvPicPr>` +
	`<pic:blipFill><a:blip %[6]s/><a:stretch><a:fillRect/></a:stretch></pic:blipFill>` +
	`<pic:spPr><a:xfrm><a:off x="0" y="0"/><a:ext cx="%[1]d" cy="%[2]d"/></a:xfrm><a:prstGeom prst="rect"><a:avLst/></a:prstGeom></pic:spPr>` +
	`</pic:pic></a:graphicData></a:graphic></wp:inline></w:drawing></w:r>`

// image embeds one whose bytes are at hand, and links to any other.
func (w *writer) image(p *part, n *blocks.Node) string {
	src := n.Attrs.String("src")
	if src == "" {
		w.Lost.Add("images with no source were left out")
		return ""
	}
	data := w.Images[src]
	var reference string
	if mediaType, err := blocks.ImageType(data); err == nil {
		if w.media[src] == "" {
			w.media[src] = fmt.Sprintf("media/image%d.%s", len(w.media)+1, strings.TrimPrefix(mediaType, "image/"))
		}
		reference = `r:embed="` + p.relate(relation{"image", w.media[src], false}) + `"`
	} else {
		reference = `r:link="` + p.relate(relation{"image", src, true}) + `"`
	}
	width, height := sizeOf(w.sizes.of(src, data), n.Attrs.Int("width", 0), n.Attrs.Int("height", 0))
	w.ids++
	return fmt.Sprintf(drawingXML, width*unitsPerPixel, height*unitsPerPixel, w.ids, escape(n.Attrs.String("alt")), escape(n.Attrs.String("title")), reference)
}
