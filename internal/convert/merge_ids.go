package convert

import (
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
)

// withTheirIDs returns mine with the ids that the current text has for the containers which both have added, in the same place and
// with the same text. It returns nil if there are none, or if they do not pair off.
func withTheirIDs(base, mine, current delta.Delta) delta.Delta {
	type place struct {
		from, to int
		text     string
	}
	theirs := map[place][]string{}
	for _, c := range changesIn(blocks.DiffTexts(base, current), false) {
		theirs[place{c.From, c.To, c.Insert.Text()}] = c.containers()
	}
	old, taken, renamed := containersOf(base), containersOf(mine), map[string]string{}
	for _, c := range changesIn(blocks.DiffTexts(base, mine), true) {
		my, their := c.containers(), theirs[place{c.From, c.To, c.Insert.Text()}]
		for i := 0; i < len(my) && len(my) == len(their); i++ {
			if my[i] == their[i] || renamed[my[i]] == their[i] {
				continue
			} else if old[my[i]] || old[their[i]] || taken[their[i]] || renamed[my[i]] != "" {
				return nil
			}
			renamed[my[i]], taken[their[i]] = their[i], true
		}
	}
	if len(renamed) == 0 {
		return nil
	}
	var out delta.Builder
	for _, op := range mine {
		var marks delta.Attributes
		for _, a := range op.Attributes {
			marks = marks.Apply(delta.Attributes{withRenamed(a, renamed)})
		}
		out.Insert(op.Insert, marks)
	}
	return out.Delta()
}

// withRenamed changes the ids in a block's path, or in the type of a container's attribute.
func withRenamed(a delta.Attribute, renamed map[string]string) delta.Attribute {
	if a.Type == "in" {
		steps := strings.Split(stringOf(a.Value), "/")
		for i, step := range steps {
			if typ, id, _ := strings.Cut(step, ":"); renamed[id] != "" {
				steps[i] = typ + ":" + renamed[id]
			}
		}
		a.Value = delta.Quote(strings.Join(steps, "/"))
	} else if rest, isContainers := strings.CutPrefix(a.Type, "in."); isContainers {
		if id, attr, _ := strings.Cut(rest, "."); renamed[id] != "" {
			a.Type = "in." + renamed[id] + "." + attr
		}
	}
	return a
}

// containers returns the ids in each path that a change sets, in order.
func (c *change) containers() []string {
	ids := idsInPath(c.Format)
	for _, op := range c.Insert {
		ids = append(ids, idsInPath(op.Attributes)...)
	}
	return ids
}

func containersOf(text delta.Delta) map[string]bool {
	ids := map[string]bool{}
	for _, op := range text {
		for _, id := range idsInPath(op.Attributes) {
			ids[id] = true
		}
	}
	return ids
}

func idsInPath(marks delta.Attributes) (ids []string) {
	for step := range strings.SplitSeq(stringOf(marks.Get("in", "")), "/") {
		if _, id, found := strings.Cut(step, ":"); found {
			ids = append(ids, id)
		}
	}
	return ids
}
