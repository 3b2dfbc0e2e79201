package docx

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/internal/convert/document"
)

// Each property in a file is read, or only lays out the page, or is listed. One that this file does not name is listed
// under its own name, so nothing has to be known for its loss to be seen.

const (
	lostFormatChanges = "tracked changes of formatting were accepted"
	lostPageBreaks    = "page breaks were left out"
	lostNoteNumbers   = "footnotes are numbered 1, 2, 3 through the whole text, whatever marks they had"
	unlisted          = ""
)

// losses has what to list for each property that is on.
var losses = func() map[string]string {
	all := map[string]string{}
	for loss, names := range map[string]string{
		unlisted: "" +
			// These are read.
			"rStyle b bCs i iCs u strike dstrike smallCaps vertAlign rtl cs position " +
			"pStyle numPr outlineLvl jc rPr sectPr framePr ins del moveFrom moveTo gridBefore gridSpan vMerge tblHeader footnotePr endnotePr " +
			// These place text on a page, or guide the proofing tools.
			"lang noProof kern spacing w fitText snapToGrid webHidden szCs ligatures numForm numSpacing stylisticSets cntxtAlts oMath " +
			"keepNext keepLines widowControl suppressLineNumbers pBdr tabs suppressAutoHyphens kinsoku wordWrap overflowPunct topLinePunct " +
			"autoSpaceDE autoSpaceDN adjustRightInd ind contextualSpacing mirrorIndents suppressOverlap textDirection textAlignment " +
			"textboxTightWrap divId cnfStyle collapsed " +
			"tblStyle tblpPr tblOverlap tblStyleRowBandSize tblStyleColBandSize tblW tblCellSpacing tblInd tblBorders tblLayout tblCellMar " +
			"tblLook gridAfter wBefore wAfter cantSplit trHeight tcW tcBorders noWrap tcMar tcFitText vAlign hideMark " +
			"headerReference footerReference type pgSz pgMar paperSrc pgBorders pgNumType cols formProt noEndnote titlePg rtlGutter " +
			"docGrid printerSettings footnoteColumns",
		document.LostLooks:     "color highlight shd sz rFonts bdr outline shadow emboss imprint effect glow reflection textOutline textFill",
		document.LostHiding:    "vanish specVanish hidden",
		document.LostDirection: "bidi bidiVisual",
		document.LostCapitals:  "caps",
		lostPageBreaks:         "pageBreakBefore",
		lostFormatChanges:      "rPrChange pPrChange tblPrChange trPrChange tcPrChange sectPrChange",

		"tracked changes of cells were accepted":                                  "cellIns cellMerge",
		"tracked changes of cells were left out, so those that were deleted stay": "cellDel",
		"the numbers of lines were left out":                                      "lnNumType",
		"dots of emphasis were left out":                                          "em",
		"the descriptions of tables were left out":                                "tblCaption tblDescription",
	} {
		for name := range strings.FieldsSeq(names) {
			all[name] = loss
		}
	}
	return all
}()

// noteProperties lists, once each, the losses among the properties of a run, paragraph, table, row, cell or section.
func (r *reader) noteProperties(properties *element) {
	listed := map[string]bool{unlisted: true}
	for _, p := range properties.all() {
		loss, known := losses[p.name]
		if !known {
			loss = fmt.Sprintf("Word's property %.40q was left out", p.name)
		}
		if !listed[loss] && hasEffect(p) {
			listed[loss] = true
			r.Lost.Add(loss)
		}
	}
}

func hasEffect(property *element) bool {
	if property.name == "shd" {
		fill := strings.ToLower(property.attr("fill"))
		return fill != "" && fill != "auto" && fill != "ffffff" || property.val() != "clear" && property.val() != "nil"
	}
	return property.on()
}

// noteNumbering lists it if a section, or the settings, number footnotes in another way than a manuscript does.
func (r *reader) noteNumbering(properties *element) {
	usual := map[string]string{"numFmt": "decimal", "numStart": "1", "numRestart": "continuous"}
	for _, p := range properties.child("footnotePr").all() {
		r.ownNoteNumbers = r.ownNoteNumbers || usual[p.name] != "" && p.val() != usual[p.name]
	}
}

func (r *reader) section(properties *element) {
	r.noteProperties(properties)
	r.noteNumbering(properties)
}

// wrappers are the elements around or between blocks and runs that show nothing of their own.
var wrappers = func() map[string]bool {
	all := map[string]bool{}
	for name := range strings.FieldsSeq("sdt sdtContent customXml smartTag bookmarkStart bookmarkEnd proofErr permStart permEnd " +
		"moveFromRangeStart moveFromRangeEnd moveToRangeStart moveToRangeEnd commentRangeStart commentRangeEnd tr tc") {
		all[name] = true
	}
	return all
}()

// holdsText reports whether to look for text in an element that has no rule of its own, and lists one that is unknown.
func (r *reader) holdsText(e *element) bool {
	switch {
	case strings.HasSuffix(e.name, "Pr"), e.name == "tblPrEx", e.name == "tblGrid":
		return false
	case e.name == "dir", e.name == "bdo":
		r.Lost.Add(document.LostDirection)
	case !wrappers[e.name]:
		r.Lost.Add(fmt.Sprintf("parts of the text of type %.40q were left out, apart from their words", e.name))
	}
	return true
}

// A look finds a run's properties: its own, or else those of its style, or else those of its paragraph's.
type look struct {
	own              *element
	style, paragraph style
}

func (l look) ofRun(name string) *element { return cmp.Or(l.own.child(name), l.style.inherit[name]) }
func (l look) get(name string) *element   { return cmp.Or(l.ofRun(name), l.paragraph.inherit[name]) }

// font returns the name of the font for Latin letters, or "" if the theme chooses it.
func (l look) font() string {
	for _, fonts := range []*element{l.own.child("rFonts"), l.style.inherit["rFonts"], l.paragraph.inherit["rFonts"]} {
		if fonts.attr("asciiTheme") != "" {
			break
		} else if name := cmp.Or(fonts.attr("ascii"), fonts.attr("hAnsi")); name != "" {
			return name
		}
	}
	return ""
}

func (r *reader) lookOf(run *element, paragraph style) look {
	properties := run.child("rPr")
	return look{properties, r.styles[properties.child("rStyle").val()], paragraph}
}

// shown returns the characters that Word shows for some text in a font.
func (r *reader) shown(text, font string) string {
	if text = strings.ReplaceAll(text, "\n", " "); font != "" && (r.symbolFonts[font] || document.IsSymbolFont(font)) {
		return r.InSymbolFont(font, text)
	}
	return text
}

// readSymbolFonts returns the fonts that a file's table of them says are of symbols.
func readSymbolFonts(table *element) map[string]bool {
	fonts := map[string]bool{}
	for _, font := range table.all() {
		fonts[font.attr("name")] = font.child("charset").val() == "02"
	}
	return fonts
}

// switches give marks. Right-to-left and other complex scripts have their own for bold and italics.
var switches = []struct{ word, complex, mark string }{
	{"b", "bCs", "bold"}, {"i", "iCs", "italic"}, {"u", "", "underline"}, {"strike", "", "strike"}, {"dstrike", "", "strike"},
	{"smallCaps", "", "smallCaps"},
}

// leastRise is how far, in half points, text must stand off its line to read as a power or an index.
const leastRise = 4

// format returns the marks that a run's look gives, and lists the rest of it.
func (r *reader) format(l look, block *blocks.Node) (marks []blocks.Mark) {
	if l.style.role == linkRole || block.Type == "codeBlock" {
		l.style = style{} // that is only how links and highlighted code look
	}
	isComplex := l.get("rtl").on() || l.get("cs").on()
	for _, sw := range switches {
		property := l.ofRun(sw.word)
		if isComplex {
			property = cmp.Or(l.ofRun(sw.complex), property)
		}
		isOwnLook := l.paragraph.role != customRole && l.paragraph.role != bodyRole // as a heading's bold is
		if property.on() {
			marks = append(marks, blocks.Mark{Type: sw.mark})
		} else if l.paragraph.inherit[sw.word].on() && (!isOwnLook || sw.mark == "strike" || property != nil) { // a word may stand out by lacking it
			r.Lost.Add("the formats that the styles of paragraphs give, such as italics, were left out")
		}
	}
	switch position, rise := l.get("vertAlign").val(), l.get("position").number("val", 0); {
	case position == "superscript" || position == "subscript":
		marks = append(marks, blocks.Mark{Type: position})
	case rise >= leastRise:
		marks = append(marks, blocks.Mark{Type: "superscript"})
	case rise <= -leastRise:
		marks = append(marks, blocks.Mark{Type: "subscript"})
	case rise != 0:
		r.Lost.Add("text that was slightly raised or lowered is now on its line")
	}
	if l.style.role == codeRole {
		marks = append(marks, blocks.Mark{Type: "code"})
	}
	r.noteProperties(l.own)
	for _, name := range []string{"vanish", "caps"} {
		if l.own.child(name) == nil && l.get(name).on() {
			r.Lost.Add(losses[name])
		}
	}
	return marks
}
