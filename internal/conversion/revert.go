package conversion

import (
	"fmt"
	"net/http"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/textdiff"
)

var reverting = defineStep("reverting", http.StatusConflict, func(w work) (outcome, error) {
	file := new(document.Document)
	patch, skipped, err := convert.Revert(w.text(0), w.text(1), w.text(2), file)
	if err != nil {
		return outcome{}, fmt.Errorf("too much has been changed since (%w); restore passages of the version instead", err)
	}
	return outcome{Text: packedText(patch), Findings: file.Findings, Skipped: skipped}, nil
}).taking(comparisonTime)

// Revert is package convert's.
func (c Converter) Revert(before, after, current delta.Delta) (patch delta.Delta, _ []textdiff.Move, skipped []string, _ error) {
	out, err := c.run(reverting, work{Texts: texts(before, after, current)})
	if err == nil {
		patch, err = c.ClearingLapsed(current, delta.Delta(out.Text))
	}
	return patch, out.Findings.Moves, out.Skipped, err
}
