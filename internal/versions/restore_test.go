package versions

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
)

func newComments(version, present delta.Delta) map[Key]bool {
	keys, had := commentsIn(present), commentsIn(version)
	maps.DeleteFunc(keys, func(k Key, _ bool) bool { return had[k] })
	return keys
}

var sketchMarks = map[byte]delta.Attribute{
	'c': {Type: "comment", Name: "c", Value: "true"},
	'b': {Type: "bold", Value: "true"},
	'+': {Type: "insertion", Name: `{"author":"Ann"}`, Value: "true"},
	'-': {Type: "deletion", Name: `{"author":"Ben"}`, Value: "true"},
	'p': {Type: "block.insertion", Value: delta.Quote(`json:{"author":"Cyd"}`)},
}

// sketch reads "¶One [c two]", in which "two" has the mark c.
func sketch(s string) delta.Delta {
	var text delta.Builder
	for i, piece := range strings.Split(strings.NewReplacer("¶", "\n", "]", "[").Replace(s), "[") {
		if i%2 == 0 {
			text.Insert(piece, nil)
		} else {
			text.Insert(piece[2:], delta.Attributes{sketchMarks[piece[0]]})
		}
	}
	return text.Delta()
}

func describe(changes []Change) string {
	var all []string
	for _, c := range changes {
		var parts []string
		for _, p := range c.Parts {
			parts = append(parts, strings.TrimSpace(fmt.Sprint(p.Kind, "(", strings.ReplaceAll(p.Text, "\n", "¶"), ")", p.Suggested, " ", p.Author)))
		}
		all = append(all, strings.Join(parts, " "))
	}
	return strings.Join(all, " | ")
}

func TestAComparisonShowsSuggestionsCommentsAndNewParagraphsAsSuch(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ first, second, want string }{
		{"¶The cat.", "¶The [+ old ]cat.", "same(The ) added(old )insertion Ann same(cat.)"},
		{"¶The old cat.", "¶The [- old ]cat.", "same(The ) suggested(old )deletion Ben same(cat.)"},
		{"¶The [+ old ]cat.", "¶The old cat.", "same(The ) suggested(old ) same(cat.)"},
		{"¶The [+ old ]cat.", "¶The cat.", "same(The ) removed(old )insertion Ann same(cat.)"},
		{"¶One. Two.", "¶One. [p ¶]Two.", "same(One. ) added(¶)insertion Cyd same(Two.)"},
		{"¶The old cat.", "¶The [c old] [b cat].", "same(The ) commented(old) same( ) formatted(cat) same(.)"},
		{"¶He left.¶End.", "¶He left early.¶Chapter two¶It rained.¶End.", "same(He left) added( early) same(.) | added(¶Chapter two¶It rained.)"},
		{"¶He left.", "¶Preface¶So he left.", "added(¶Preface) | removed(He) added(So he) same( left.)"},
		{"¶Yes¶End.", "¶No¶Chapter two¶End.", "removed(¶Yes) | added(¶No¶Chapter two)"},
		{"¶One.¶Two.¶End.", "¶One!¶End.", "same(One) removed(.) added(!) | removed(¶Two.)"},
	} {
		if got := describe(Compare(sketch(c.first), sketch(c.second), Orders{})); got != c.want {
			t.Errorf("%s and %s differ by\n%s, and not\n%s", c.first, c.second, got, c.want)
		}
	}
}

func TestARestoreLeavesCommentsOnTheWordsThatItLeaves(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ version, present, want string }{
		{"¶The old man slept. It rained.", "¶The [c old man] slept. It snowed.", "¶The [c old man] slept. It rained."},
		{"¶The old grey man slept.", "¶The [c old man] woke.", "¶The [c old grey man] slept."},
		{"¶The man slept.", "¶The [c young] man slept.", "¶The man slept."},
		{"¶The [c old] man slept.", "¶The man slept.", "¶The [c old] man slept."},
		{"¶The old man slept by the sea.¶It rained all day and night.¶A boy came down the lane.", "¶It rained all day and night.¶A boy came down the lane.¶The [c old man] slept by the sea.",
			"¶The [c old man] slept by the sea.¶It rained all day and night.¶A boy came down the lane."},
	} {
		version, present := sketch(c.version), sketch(c.present)
		var ids []string
		for _, change := range Compare(version, present, Orders{}) {
			ids = append(ids, change.ID)
		}
		for _, choice := range []Choice{{}, {Changes: ids}, {From: new(0), To: new(version.Len())}} {
			if got := delta.Compose(present, must(ChangeBack(version, present, Orders{}, nil, choice)).Patch); !got.Equal(sketch(c.want)) {
				t.Errorf("restoring %s in %s gives %v", c.version, c.present, got)
			}
		}
	}
}

func TestARestoreChangesOnlyWhatWasShown(t *testing.T) {
	t.Parallel()
	version := sketch("¶He left. She stayed.¶The end.")
	shown := Compare(version, sketch("¶He ran. She sat.¶The end."), Orders{})[0]
	byID, byPlace := Choice{Changes: []string{shown.ID}}, Choice{From: &shown.From, To: &shown.To}
	for _, c := range []struct {
		choice        Choice
		present, want string // which is empty if it is refused
	}{
		{byID, "¶He ran. She sat. Ben added this.¶The end.", ""},
		{byID, "¶He [b ran]. She sat.¶The end.", ""},
		{byID, "¶He left. She stayed.¶The end.", ""},
		{byID, "¶He ran. [c She] sat.¶The end.", "¶He left. [c She] stayed.¶The end."},
		{byID, "¶A preface¶He ran. She sat.¶A new chapter¶The very end.", "¶A preface¶He left. She stayed.¶A new chapter¶The very end."},
		{byPlace, "¶He ran. She sat.¶A new chapter¶The end.", "¶He left. She stayed.¶A new chapter¶The end."},
		{Choice{Changes: byID.Changes, From: new(1), To: new(9)}, "¶He ran. She sat.¶The end.", "¶He left. She sat.¶The end."},
		{Choice{Changes: []string{}}, "¶He ran.", "¶He ran."},
	} {
		present := sketch(c.present)
		change, err := ChangeBack(version, present, Orders{}, nil, c.choice)
		if got := delta.Compose(present, change.Patch); errors.Is(err, ErrChanged) != (c.want == "") || err == nil && !got.Equal(sketch(c.want)) {
			t.Errorf("in %s it gives %v, %v", c.present, got, err)
		}
	}
}

func TestASelectionComesBackWithTheSpacesThatItWasShownWith(t *testing.T) {
	const was = "\nOne, two, three, four.\nThe end."
	present := sketch("¶One, four.¶The end at last.")
	for words, want := range map[string]string{"two, ": "One, two, four.", "three, ": "One, three, four."} {
		from := strings.Index(was, words)
		back := must(ChangeBack(sketch(was), present, Orders{}, nil, Choice{From: &from, To: new(from + len(words))}))
		if got := delta.Compose(present, back.Patch).Text(); got != "\n"+want+"\nThe end at last." {
			t.Errorf("restoring %q gives %q", words, got)
		}
	}
}
