package textdiff

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
)

// Each of these would take minutes if some rule looked at every two blocks.
func TestLongTextsAreComparedInBoundedTime(t *testing.T) {
	t.Parallel()
	const n = 20_000
	lines := func(format string) (all []string) {
		for i := range n {
			all = append(all, strings.ReplaceAll(format, "%", fmt.Sprint(i)))
		}
		return all
	}
	join, backwards := func(all []string) string { return strings.Join(all, ",") }, lines("a% b% c% d%=%")
	slices.Reverse(backwards)
	for name, sketches := range map[string][2]string{
		"reversed":         {join(lines("a% b% c% d%=%")), join(backwards)},
		"split":            {strings.Join(lines("a% b% c% d%"), " "), join(lines("a% b% c% d%"))},
		"split short":      {strings.Join(lines("a% b%"), " ") + ",end", "a0 b0 a1 b1 a2," + join(lines("a% b%")[3:])},
		"split, labelled":  {strings.Join(lines("a% b% c% d%"), " ") + "=1", join(lines("a% b% c% d%=1"))},
		"joined":           {join(lines("a% b% c% d%")), strings.Join(lines("a% b% c% d%"), " ")},
		"twins":            {join(lines("yes")), join(lines("yes")[1:]) + ",#no,no"},
		"renumbered":       {join(lines("#Part %,yes")), join(lines("#Part 1%,yes")[1:])},
		"rows":             {join(lines("%|due")), join(lines("%|paid")[1:])},
		"tied at far ends": {join(lines("a% b% c% d% e%")), join(lines("a% b% c% d%")) + "," + join(lines("b% c% d% e%"))},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := text(sketches[0]), text(sketches[1])
			if c := DiffFiles(a, b); delta.Compose(WithoutLabels(a), c.Patch).Text() != b.Text() {
				t.Error("the patch is wrong")
			}
		})
	}
}
