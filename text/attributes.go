package text

import (
	"iter"
	"slices"

	"github.com/stetsync/stet/delta"
)

// Attributes yields those of all the marks and removals that the text keeps, for its pins too, and perhaps some that it has dropped.
func (d *Doc) Attributes() iter.Seq[delta.Attribute] { return slices.Values(d.attrs) }
