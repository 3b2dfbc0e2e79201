package docx

import (
	"archive/zip"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// MediaType is that of a Word file.
const MediaType = "application/vnd.openxmlformats-officedocument.wordprocessingml.document"

const (
	schemas    = "http://schemas.openxmlformats.org/"
	namespaces = ` xmlns:w="` + schemas + `wordprocessingml/2006/main" xmlns:r="` + schemas + `officeDocument/2006/relationships"` +
		` xmlns:wp="` + schemas + `drawingml/2006/wordprocessingDrawing" xmlns:a="` + schemas + `drawingml/2006/main"` +
		` xmlns:pic="` + schemas + `drawingml/2006/picture" xmlns:mc="` + schemas + `markup-compatibility/2006"` +
		` xmlns:w14="http://schemas.microsoft.com/office/word/2010/wordml"` +
		` xmlns:w15="http://schemas.microsoft.com/office/word/2012/wordml" mc:Ignorable="w14 w15"`

	separators = `<w:footnote w:type="separator" w:id="-1"><w:p><w:r><w:separator/></w:r></w:p></w:footnote>` +
		`<w:footnote w:type="continuationSeparator" w:id="0"><w:p><w:r><w:continuationSeparator/></w:r></w:p></w:footnote>`
	settings = `<w:footnotePr><w:footnote w:id="-1"/><w:footnote w:id="0"/></w:footnotePr>` +
		`<w:compat><w:compatSetting w:name="compatibilityMode" w:uri="http://schemas.microsoft.com/office/word" w:val="15"/></w:compat>`
)

// pack writes the zip file. Writing to memory cannot fail.
func (w *writer) pack(body *part) []byte {
	var file bytes.Buffer
	z := zip.NewWriter(&file)
	add := func(name string, content ...string) {
		out, _ := z.Create(name)
		io.WriteString(out, `<?xml version="1.0" encoding="UTF-8" standalone="yes"?>`+"\n")
		for _, s := range content {
			io.WriteString(out, s)
		}
	}
	parts := []struct{ name, root, content string }{
		{"styles", "w:styles", w.stylesXML()},
		{"numbering", "w:numbering", w.numberingXML()},
		{"settings", "w:settings", settings},
		{"footnotes", "w:footnotes", separators + w.footnotes.xml.String()},
		{"comments", "w:comments", w.ranges.xml.String()},
		{"commentsExtended", "w15:commentsEx", w.ranges.extras.String()},
	}

	types := `<Default Extension="rels" ContentType="application/vnd.openxmlformats-package.relationships+xml"/>` +
		`<Default Extension="xml" ContentType="application/xml"/>`
	for _, ending := range []string{"png", "jpeg", "gif", "webp", "avif"} {
		types += fmt.Sprintf(`<Default Extension="%s" ContentType="image/%[1]s"/>`, ending)
	}
	types += `<Override PartName="/word/document.xml" ContentType="` + MediaType + `.main+xml"/>` +
		`<Override PartName="/docProps/custom.xml" ContentType="application/vnd.openxmlformats-officedocument.custom-properties+xml"/>`
	for _, p := range parts {
		types += fmt.Sprintf(`<Override PartName="/word/%s.xml" ContentType="%s%[1]s+xml"/>`, p.name, strings.TrimSuffix(MediaType, "document"))
		body.relate(relation{p.name, p.name + ".xml", false})
	}
	add("[Content_Types].xml", `<Types xmlns="`+schemas+`package/2006/content-types">`, types, `</Types>`)
	add("_rels/.rels", relationsXML([]relation{{"officeDocument", "word/document.xml", false}, {"custom-properties", "docProps/custom.xml", false}}))
	add("docProps/custom.xml", w.propertiesXML())
	add("word/document.xml", `<w:document`+namespaces+`><w:body>`, body.xml.String(), `<w:sectPr/></w:body></w:document>`)
	add("word/_rels/document.xml.rels", relationsXML(body.relations))
	add("word/_rels/footnotes.xml.rels", relationsXML(w.footnotes.relations))
	for _, p := range parts {
		add("word/"+p.name+".xml", "<"+p.root+namespaces+">", p.content, "</"+p.root+">")
	}
	for _, src := range slices.Sorted(maps.Keys(w.media)) {
		out, _ := z.CreateHeader(&zip.FileHeader{Name: "word/" + w.media[src], Method: zip.Store})
		out.Write(w.Images[src])
	}
	z.Close()
	return file.Bytes()
}

func relationsXML(all []relation) string {
	var out strings.Builder
	out.WriteString(`<Relationships xmlns="` + schemas + `package/2006/relationships">`)
	for i, r := range all {
		family, mode := schemas+"officeDocument/2006/relationships/", ""
		if r.kind == "commentsExtended" {
			family = "http://schemas.microsoft.com/office/2011/relationships/"
		}
		if r.external {
			mode = ` TargetMode="External"`
		}
		fmt.Fprintf(&out, `<Relationship Id="rId%d" Type="%s%s" Target="%s"%s/>`, i+1, family, r.kind, escape(r.target), mode)
	}
	return out.String() + `</Relationships>`
}

func (w *writer) propertiesXML() string {
	xml := `<Properties xmlns="` + schemas + `officeDocument/2006/custom-properties" xmlns:vt="` + schemas + `officeDocument/2006/docPropsVTypes">`
	return xml + stampXML(w.Version, w.Exported.Encode(), 2) + `</Properties>`
}

// A styleDefinition is one that every file has.
type styleDefinition struct{ typ, id, name, properties string }

var builtInStyles = func() []styleDefinition {
	const monospace = `<w:rPr><w:rFonts w:ascii="Courier New" w:hAnsi="Courier New" w:cs="Courier New"/></w:rPr>`
	const basedOnNormal = `<w:basedOn w:val="Normal"/>`
	borders := ""
	for _, side := range []string{"top", "left", "bottom", "right", "insideH", "insideV"} {
		borders += `<w:` + side + ` w:val="single" w:sz="4" w:space="0" w:color="auto"/>`
	}
	all := []styleDefinition{
		{"paragraph", "Title", "Title", basedOnNormal + `<w:pPr><w:keepNext/><w:jc w:val="center"/></w:pPr><w:rPr><w:b/><w:sz w:val="52"/></w:rPr>`},
		{"paragraph", "Quote", "Quote", basedOnNormal + `<w:pPr><w:ind w:left="720" w:right="720"/></w:pPr>`},
		{"paragraph", "SourceCode", "Source Code", basedOnNormal + monospace},
		{"paragraph", "FootnoteText", "footnote text", basedOnNormal + `<w:rPr><w:sz w:val="20"/></w:rPr>`},
		{"character", "FootnoteReference", "footnote reference", `<w:rPr><w:vertAlign w:val="superscript"/></w:rPr>`},
		{"character", "VerbatimChar", "Verbatim Char", monospace},
		{"character", "Hyperlink", "Hyperlink", `<w:rPr><w:color w:val="0563C1"/></w:rPr>`},
		{"table", "TableGrid", "Table Grid", `<w:tblPr><w:tblBorders>` + borders + `</w:tblBorders>` +
			`<w:tblCellMar><w:left w:w="108" w:type="dxa"/><w:right w:w="108" w:type="dxa"/></w:tblCellMar></w:tblPr>`},
	}
	for i, halfPoints := range []int{40, 32, 28, 26, 24, 24} {
		all = append(all, styleDefinition{"paragraph", fmt.Sprint("Heading", i+1), fmt.Sprint("heading ", i+1), fmt.Sprintf(
			basedOnNormal+`<w:next w:val="Normal"/><w:qFormat/><w:pPr><w:keepNext/><w:spacing w:before="360"/><w:outlineLvl w:val="%d"/></w:pPr>`+
				`<w:rPr><w:b/><w:sz w:val="%d"/></w:rPr>`, i, halfPoints)})
	}
	return all
}()

func isBuiltIn(name string) bool {
	return slices.ContainsFunc(builtInStyles, func(s styleDefinition) bool { return strings.EqualFold(s.name, name) })
}

func ownStyleID(index int) string { return fmt.Sprint("Own", index+1) }

func (w *writer) stylesXML() string {
	var out strings.Builder
	out.WriteString(`<w:docDefaults><w:rPrDefault><w:rPr><w:sz w:val="24"/></w:rPr></w:rPrDefault>` +
		`<w:pPrDefault><w:pPr><w:spacing w:after="160"/></w:pPr></w:pPrDefault></w:docDefaults>` +
		`<w:style w:type="paragraph" w:default="1" w:styleId="Normal"><w:name w:val="Normal"/><w:qFormat/></w:style>`)
	all := slices.Clone(builtInStyles)
	for i, name := range w.styles {
		all = append(all, styleDefinition{"paragraph", ownStyleID(i), name, `<w:basedOn w:val="Normal"/>`})
	}
	for _, s := range all {
		fmt.Fprintf(&out, `<w:style w:type="%s" w:styleId="%s"><w:name w:val="%s"/>%s</w:style>`, s.typ, s.id, escape(s.name), s.properties)
	}
	return out.String()
}

// The ids of the lists that every file has. Each list of the manuscript has one more, so that it counts by itself.
const (
	blankList = iota + 1
	uncheckedList
	checkedList
	firstOwnList
)

type listDefinition struct {
	ordered bool
	start   int
	typ     string // of an ordered list
	bullet  string
}

func (w *writer) numberingXML() string {
	all := append([]listDefinition{{bullet: blankBullet}, {bullet: uncheckedBullet}, {bullet: checkedBullet}}, w.lists...)
	var out strings.Builder
	for i, list := range all {
		fmt.Fprintf(&out, `<w:abstractNum w:abstractNumId="%d"><w:multiLevelType w:val="multilevel"/>`, i+1)
		for level := range bodyLevel {
			format, label := "bullet", cmp.Or(list.bullet, "•")
			if list.ordered {
				format, label = "decimal", fmt.Sprintf("%%%d.", level+1)
			}
			for word, typ := range numberFormats {
				if list.ordered && typ == list.typ {
					format = word
				}
			}
			fmt.Fprintf(&out, `<w:lvl w:ilvl="%d"><w:start w:val="%d"/><w:numFmt w:val="%s"/><w:lvlText w:val="%s"/><w:lvlJc w:val="left"/>`+
				`<w:pPr><w:ind w:left="%d" w:hanging="360"/></w:pPr></w:lvl>`, level, max(list.start, 0), format, label, 720*(level+1))
		}
		out.WriteString(`</w:abstractNum>`)
	}
	for i := range all {
		fmt.Fprintf(&out, `<w:num w:numId="%d"><w:abstractNumId w:val="%[1]d"/></w:num>`, i+1)
	}
	return out.String()
}
