package convert

import (
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
)

// WithIDsOf is for a file that may have added the same lists, rows or tables as a co-editor, under other ids. It gives mine the ids that
// current has gained since the base, in order. It returns nil unless those are as many as its own, and differ.
func WithIDsOf(base, mine, current delta.Delta) delta.Delta {
	own, theirs := newIDs(base, mine), newIDs(base, current)
	if len(own) != len(theirs) || slices.Equal(own, theirs) {
		return nil
	}
	renamed := map[string]string{}
	for i, id := range own {
		renamed[id] = theirs[i]
	}
	var out delta.Builder
	for _, op := range mine {
		if op.Attributes.Get("in", "") == "" {
			out.Push(op)
			continue
		}
		var marks delta.Attributes
		for _, a := range op.Attributes {
			if parts := strings.SplitN(a.Type, ".", 3); len(parts) == 3 && parts[0] == "in" && renamed[parts[1]] != "" {
				a.Type = "in." + renamed[parts[1]] + "." + parts[2]
			} else if a.Type == "in" {
				path := strings.Split(stringOf(a.Value), "/")
				for i, step := range path {
					if kind, id, _ := strings.Cut(step, ":"); renamed[id] != "" {
						path[i] = kind + ":" + renamed[id]
					}
				}
				a.Value = delta.Quote(strings.Join(path, "/"))
			}
			marks = marks.Apply(delta.Attributes{a})
		}
		out.Insert(op.Insert, marks)
	}
	return out.Delta()
}

// newIDs returns those of a text's containers that the base lacks.
func newIDs(base, text delta.Delta) (ids []string) {
	seen := map[string]bool{"": true}
	for _, each := range []delta.Delta{base, text} {
		ids = nil
		for _, op := range each {
			for step := range strings.SplitSeq(stringOf(op.Attributes.Get("in", "")), "/") {
				if _, id, _ := strings.Cut(step, ":"); !seen[id] {
					ids, seen[id] = append(ids, id), true
				}
			}
		}
	}
	return ids
}
