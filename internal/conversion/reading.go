package conversion

import (
	"net/http"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/problem"
	"github.com/stetsync/stet/internal/versions"
	"github.com/stetsync/stet/text"
)

// This file keeps long or numerous comments from stopping anything. See versions.Reading for how they are set aside.

// Read returns a manuscript's formatted text, if the server can afford to.
func Read(doc *text.Doc, p Purpose) (versions.Reading, error) {
	reading, err := Within(p, func(budget versions.Budget) (versions.Reading, error) { return versions.Read(doc, budget) })
	if err != nil {
		return reading, problem.New(http.StatusConflict,
			"the manuscript is too heavily marked for a server to convert: %v; remove some marks, or the text under them", err)
	}
	return reading, nil
}

// Within reads a text as an import would if it can, whatever the Purpose, so that an export can come back.
func Within(p Purpose, read func(versions.Budget) (versions.Reading, error)) (versions.Reading, error) {
	reading, err := read(ToCompare.Affords)
	if err != nil && p == ToRender {
		return read(ToRender.Affords)
	}
	return reading, err
}

// FileOf returns a reading for export. Only a Delta is worth the cost of writing long comments out in full.
func FileOf(reading versions.Reading, format *convert.Format) *document.Document {
	if len(reading.Long) == 0 {
		return &document.Document{Text: reading.Text}
	}
	if format == convert.Delta {
		if whole, err := reading.Whole(ToRender.Affords); err == nil {
			return &document.Document{Text: whole}
		}
	}
	file := &document.Document{Text: reading.Text}
	if format != convert.Markdown {
		file.Lost.Add("so many long marks overlap that each is shown only where it starts; importing this file leaves them as they are")
	}
	return file
}

// PartOf returns a range of a text for export.
func PartOf(doc *text.Doc, from, to int, format *convert.Format) (*document.Document, error) {
	file, err := rangeOf(doc, from, to, format)
	if err == nil && (format == convert.Markdown || format == convert.HTML) && convert.LacksNotes(file.Text) { // Word's writer lists it
		file.Lost.Add("footnotes that stand outside this part were left out")
	}
	return file, err
}

func rangeOf(doc *text.Doc, from, to int, format *convert.Format) (*document.Document, error) {
	if format == convert.Plain {
		return &document.Document{Text: new(delta.Builder).Insert(doc.TextAt(from, to-from), nil).Delta()}, nil
	}
	const fewMarks = 1 << 18 // with more, the whole text is measured first
	if part, ok := doc.RangeWithin(from, to-from, fewMarks); ok && ToCompare.Affords(versions.PiecesOf(part)) == nil {
		return &document.Document{Text: part}, nil
	}
	reading, err := Read(doc, ToRender)
	file := FileOf(reading, format)
	file.Text = file.Text.Slice(from, to)
	return file, err
}
