//go:build linux

package calls

import (
	"maps"
	"slices"
	"strings"
	"testing"
)

func TestTheJudgeOfFieldsCatchesEachPlantedError(t *testing.T) {
	text := func(states ...string) string {
		s := firstText()
		for i := 0; i < len(states); i += 2 {
			s = strings.Replace(s, fieldStart(states[i])+">", fieldStart(states[i])+states[i+1]+">", 1)
		}
		return s
	}
	const busy, trashed = `{"code":"busy"}`, `{"code":"in_trash"}`
	applied, edited := []string{"applied"}, text("back0", "a", "back0"+twin, "a")
	last := text("back0", "a", "back0"+twin, "a", "desk", "d")
	sound := []event{
		{Kind: "step", Key: "back0", Action: 1, Text: "a", Start: 1, End: 2, Status: 503, Note: busy, Through: true},
		{Kind: "step", Key: "back0", Action: 1, Text: "a", Start: 10, End: 20, Status: 200, List: applied, Run: 7},
		{Kind: "trash", Action: 1, Start: 30, End: 40, Status: 204},
		{Kind: "typed", Who: "desk", Key: "desk", Action: 1, Text: "d", Start: 45},
		{Kind: "trash", Action: 2, Start: 50, End: 60, Status: 204},
		{Kind: "final", Start: 100, End: 110, Status: 200, Text: last},
	}
	read := func(start int64, text string) event {
		return event{Kind: "read", Start: start, End: start + 1, Status: 200, Text: text}
	}
	raise := event{Kind: "raise", Action: 1, Start: 120, End: 130, Status: 200, List: applied}
	for _, c := range []struct {
		want    string
		planted []event
	}{
		{"", []event{read(12, firstText()), read(14, edited), read(70, edited), read(80, last)}},
		{"a text lacks a saved edit", []event{read(22, firstText())}},
		{"a text lacks a saved edit", []event{read(12, edited), read(14, firstText())}},
		{"a text lacks a saved edit", []event{{Kind: "last view", Who: "ship", Start: 90, Text: edited}}},
		{"a text has what nobody had written", []event{read(5, edited)}},
		{"a text has what nobody had written", []event{read(22, text("back0", "aa", "back0"+twin, "aa"))}},
		{"a call's edits are not saved together", []event{read(12, text("back0", "a"))}},
		{"text that nobody edits has changed", []event{read(22, edited+"x")}},
		{"an answer does not fit the trash", []event{read(42, edited)}},
		{"an answer does not fit the trash", []event{{Kind: "read", Start: 62, End: 63, Status: 404, Note: trashed}}},
		{"a sound call is refused", []event{{Kind: "read", Start: 42, End: 43, Status: 404}}},
		{"a book's name is not kept for it", []event{{Kind: "create", Start: 42, End: 43, Status: 201}}},
		{"a laptop has a notice", []event{{Kind: "notice", Start: 42, Note: "fallback: "}}},
		{"a laptop has a notice", []event{{Kind: "notice", Start: 22, Note: "refused: the manuscript is in the trash"}}},
		{"a laptop saves in the trash", []event{{Kind: "saved", Key: "desk", Action: 1, Start: 47}}},
		{"two racing edits of one quote are both applied", []event{raise, raise}},
		{"a revision has gone back", []event{{Kind: "read", Start: 22, End: 23, Status: 200, Text: edited, Run: 6}}},
		{"the feed lacks a change of over 40 s ago", []event{{Kind: "feed", Start: 2 * feedLag, End: 3 * feedLag, Status: 200, Through: true, List: []string{"book0=6"}}}},
		{"words have the wrong author", []event{{Kind: "authors", Start: 120, Status: 200, Pieces: []piece{{last, "desk"}}}}},
		{"a laptop lacks a co-editor's presence", []event{{Kind: "presence", Start: 90}}},
		{"a busy server does not say when to ask again", []event{{Kind: "flood", Start: 3, Status: 503, Note: busy}}},
	} {
		record := slices.Concat(sound, c.planted)
		for i := range record {
			record[i].Doc = "book0"
		}
		if got := strings.Join(slices.Sorted(maps.Keys(judgeFields(&run{api: record}, "book0").wrong)), "; "); got != c.want {
			t.Errorf("the judge found %q, want %q", got, c.want)
		}
	}
}
