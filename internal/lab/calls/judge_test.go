//go:build linux

package calls

import (
	"maps"
	"slices"
	"testing"
)

func TestADeletionThatWasNeverAcknowledgedShowsOnlyUntilTheKill(t *testing.T) {
	letter := string(rune(firstRune))
	for _, c := range []struct {
		name                             string
		beforeIt, afterIt, afterTheStart string // what the laptop shows
		want                             []string
	}{
		{"as promised", letter, "", letter, nil},
		{"missing before the deletion", "", "", letter, []string{"a laptop does not show its own acknowledged edit"}},
		{"missing after the restart", letter, "", "", []string{"a laptop does not show its own acknowledged edit"}},
		{"not deleted", letter, letter, letter, []string{"a laptop does not show its own deletion"}},
	} {
		laptop := []event{
			{Kind: "insert", Run: 1, Start: 10, Action: 1, Text: letter},
			{Kind: "acked", Run: 1, Start: 20, Action: 1},
			{Kind: "view", Run: 1, Start: 30, Pieces: []piece{{Text: c.beforeIt}}},
			{Kind: "delete", Run: 1, Start: 40, Action: 2, Text: letter},
			{Kind: "view", Run: 1, Start: 50, Pieces: []piece{{Text: c.afterIt}}},
			{Kind: "view", Run: 2, Start: 60, Pieces: []piece{{Text: c.afterTheStart}}},
			{Kind: "final", Run: 2, Start: 70, Pieces: []piece{{Text: letter}}},
		}
		for i := range laptop {
			laptop[i].Doc, laptop[i].Who = "doc0", "ann"
		}
		api := []event{
			{Kind: "webhook", Doc: "doc0", Start: 65},
			{Kind: "final", Doc: "doc0", Start: 80, End: 90, Status: 200, Pieces: []piece{{Text: letter}}},
		}
		v := judge(&run{api: api, laptops: map[string][]event{"ann": laptop}}, "doc0")
		if got := slices.Sorted(maps.Keys(v.wrong)); !slices.Equal(got, c.want) {
			t.Errorf("%s: the judge found %q, want %q", c.name, got, c.want)
		}
	}
}
