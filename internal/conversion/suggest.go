package conversion

import (
	"net/http"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/suggest"
)

var overlaying = defineStep("overlaying", http.StatusConflict, func(w work) (outcome, error) {
	file := w.File.unpack()
	patch := convert.Overlay(w.text(0), w.text(1), w.text(2), file, w.textsFrom(3)...)
	return outcome{Text: packedText(patch), Lost: file.Lost, Findings: file.Findings}, nil
})

// Overlay is package convert's, and adds to a file's Lost.
func (c Converter) Overlay(base, mine, current delta.Delta, file *document.Document, earlier ...delta.Delta) (delta.Delta, error) {
	return c.merge(overlaying, base, mine, current, file, earlier)
}

var tracking = defineStep("tracking", http.StatusConflict, func(w work) (outcome, error) {
	lost := w.File.Rest.Lost
	patch := suggest.Track(w.text(0), w.text(1), w.Author, lost.Add)
	return outcome{Text: packedText(patch), Lost: lost}, nil
})

// Track is package suggest's, and adds to a file's Lost.
func (c Converter) Track(current, patch delta.Delta, by suggest.Author, file *document.Document) (delta.Delta, error) {
	out, err := c.run(tracking, work{Texts: texts(current, patch), Author: by, File: pack(&document.Document{Lost: file.Lost})})
	if err != nil {
		return nil, err
	}
	file.Lost = out.Lost
	return c.ClearingLapsed(current, delta.Delta(out.Text))
}
