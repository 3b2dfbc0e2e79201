package convert

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/textdiff"
)

// A claim is a sentence, which may have a footnote and may end its paragraph.
type claim struct {
	words, note string
	last        bool
}

// textOfClaims numbers the footnotes in order.
func textOfClaims(t *testing.T, claims []claim) delta.Delta {
	var body, notes strings.Builder
	n := 0
	for _, c := range claims {
		body.WriteString(c.words)
		if c.note != "" {
			n++
			fmt.Fprintf(&body, "[^%d]", n)
			fmt.Fprintf(&notes, "[^%d]: %s\n\n", n, c.note)
		}
		body.WriteString(map[bool]string{true: "\n\n", false: " "}[c.last])
	}
	return parse(t, Markdown, body.String()+"The end.\n\n"+notes.String())
}

// withNotesInPlace returns the words of a text, with each footnote's where its reference is.
func withNotesInPlace(text delta.Delta) string {
	body, notes := document.SplitNotes(blocks.Read(text))
	var out strings.Builder
	for n := range body.All() {
		out.WriteString(n.Text)
		for _, note := range notes {
			if n.Type == "footnoteReference" && note.ID == n.Attrs.String("id") {
				out.WriteString("(" + note.PlainText() + ")")
			}
		}
	}
	return fmt.Sprint(out.String(), len(notes))
}

func TestAChangeToOneOfManyEqualNotesStaysWithItsSentence(t *testing.T) {
	outcomes := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+uint64(documents()/2); seed++ {
		r := rand.New(rand.NewPCG(seed, 5))
		f := []*Format{Word, Markdown, HTML}[seed%3]
		var claims []claim
		for _, people := range strings.Fields("Celts Goths Huns Franks Danes Normans") {
			claims = append(claims, claim{"The " + people + " came.", []string{"", "Ibid.", "Ibid.", "Gibbon on the " + people}[r.IntN(4)], r.IntN(2) == 0})
		}
		order := r.Perm(len(claims))
		theirs, mine := order[0], order[1]
		claims[theirs].note = "Ibid."
		base := textOfClaims(t, claims)

		// They type at the start of their note.
		marked := slices.Clone(claims)
		marked[theirs].note = "§"
		before, _, _ := strings.Cut(textOfClaims(t, marked).Text(), "§")
		typed := new(delta.Builder).Retain(len([]rune(before)), nil).Insert("See ", nil).Delta()
		current := delta.Compose(base, typed)

		claims[mine].note = map[bool]string{true: "Ibid.", false: ""}[claims[mine].note == ""]
		if r.IntN(2) == 0 {
			claims[order[r.IntN(3)]].words += " They left."
		}
		file := must(f.Parse(f.Render(&document.Document{Text: textOfClaims(t, claims)})))
		patch := must(f.Patch(base, nil, file))
		delete(file.Lost, labelsKept)
		if f.Check(delta.Compose(base, patch), nil, file); len(file.Lost) > 0 {
			t.Errorf("seed %d: %q", seed, file.Lost.Lines())
		}
		claims[theirs].note = "See Ibid."
		results := map[string]delta.Delta{"offline": delta.Transform(typed, patch, true)}
		if slices.ContainsFunc(file.Outline.Doubtful, func(s textdiff.Span) bool { return s.Start <= typed[0].Retain && typed[0].Retain < s.End }) {
			outcomes["listed"]++
			clear(results)
		}
		if merged, err := MergeFile(base, delta.Compose(base, patch), current, file); err == nil {
			results["merged"] = merged
		}
		for how, patch := range results {
			outcomes[how]++
			if got, want := withNotesInPlace(delta.Compose(current, patch)), withNotesInPlace(textOfClaims(t, claims)); got != want {
				t.Errorf("seed %d, %s, %s:\nbase %s\ngot  %s\nwant %s", seed, f.Name, how, withNotesInPlace(base), got, want)
			}
		}
	}
	if t.Log(outcomes); outcomes["merged"] < outcomes["offline"]/2 || outcomes["listed"] > outcomes["offline"]/5 {
		t.Error("too few were merged")
	}
}

func TestANoteWhoseWordsGoToAnotherKeepsItsEditOrIsRefused(t *testing.T) {
	const end = "\n\nThe end.\n\n"
	base := parse(t, Markdown, "Goths rode.\n\nRome fell.[^rome]\n\nHuns came.[^huns]"+end+"[^rome]: Source to come.\n\n[^huns]: Bury.")
	before, _, _ := strings.Cut(base.Text(), " come")
	typed := new(delta.Builder).Retain(len([]rune(before)), nil).Insert(" BEN", nil).Delta()
	current := delta.Compose(base, typed)
	for _, c := range []struct {
		body, notes, want string
		needsLabels       bool // to place an offline edit
		merges            bool
	}{
		{"Goths rode.[^new]\n\nRome fell.[^rome]\n\nHuns came.[^huns]", "[^new]: Source to come.\n\n[^rome]: Gibbon. Source to come.", "fell.(Gibbon. Source to BEN come.)", false, false},
		{"Goths rode.[^new]\n\nRome fell at last.[^rome]\n\nHuns came.[^huns]", "[^new]: Source to come.\n\n[^rome]: Gibbon. Source to come.", "last.(Gibbon. Source to BEN come.)", true, false},
		{"Goths rode.[^new]\n\nRome fell.[^rome]\n\nHuns came.[^huns]", "[^new]: Ask.\n\n[^rome]: Gibbon. Source to come.", "fell.(Gibbon. Source to BEN come.)", false, true},
		{"Goths rode.\n\nRome fell.[^huns]\n\nHuns came.[^rome]", "[^rome]: Source to come.", "came.(Source to BEN come.)", true, false},
		{"Goths rode.\n\nRome fell.[^new][^rome]\n\nHuns came.[^huns]", "[^new]: Ask.\n\n[^rome]: Source to come.", "fell.(Ask.)(Source to BEN come.)", false, false},
		{"Goths rode.[^rome]\n\nRome fell.\n\nHuns came.[^huns]", "[^rome]: Source to come.", "rode.(Source to BEN come.)", false, true},
	} {
		for _, f := range []*Format{Markdown, HTML, Word} {
			wanted := parse(t, Markdown, c.body+end+c.notes+"\n\n[^huns]: Bury.")
			file := must(f.Parse(f.Render(&document.Document{Text: wanted})))
			patch := must(f.Patch(base, nil, file))
			mine := delta.Compose(base, patch)
			if f.Check(mine, nil, file); len(file.Lost) > 0 || withNotesInPlace(mine) != withNotesInPlace(wanted) {
				t.Errorf("%s, %q: got %q, and %q", f.Name, c.body, withNotesInPlace(mine), file.Lost.Lines())
			}
			offline := withNotesInPlace(delta.Compose(current, delta.Transform(typed, patch, true)))
			if !strings.Contains(offline, c.want) && (f != Word || !c.needsLabels) {
				t.Errorf("%s, %q: an offline edit gives %q", f.Name, c.body, offline)
			}
			if merged, err := MergeFile(base, mine, current, file); err != nil && c.merges {
				t.Errorf("%s, %q: %v", f.Name, c.body, err)
			} else if got := withNotesInPlace(delta.Compose(current, merged)); err == nil && !strings.Contains(got, c.want) {
				t.Errorf("%s, %q: a merge gives %q", f.Name, c.body, got)
			}
			if again, err := Merge(base, mine, mine); err != nil || len(again) > 0 {
				t.Errorf("%s, %q: a repeat gives %v, %v", f.Name, c.body, again, err)
			}
		}
	}
}

func TestTwoNotesWithOneIDAreExportedWithTheirOwnReferences(t *testing.T) {
	passage := func(people, page string) string {
		return `{"insert":"\nThe ` + people + ` came."},{"insert":"\ufffc","attributes":{"atom":"footnoteReference","atom.id":"a"}},` +
			`{"insert":"\n","attributes":{"in":"footnote:` + people + `","in.` + people + `.id":"a"}},{"insert":"Page ` + page + `"}`
	}
	text := func(page string) delta.Delta {
		return doc("[" + passage("goths", "10") + "," + passage("huns", page) + `,{"insert":"\nThe end."}]`)
	}
	for _, f := range []*Format{Markdown, HTML, Word} {
		export := &document.Document{Text: text("99")}
		if got := withNotesInPlace(must(f.Parse(f.Render(export))).Text); got != "The goths came.(Page 10)The huns came.(Page 99)The end.2" || len(export.Lost) > 0 {
			t.Errorf("%s: got %q, and %q", f.Name, got, export.Lost.Lines())
		}
		for _, page := range []string{"99", "100"} {
			file := must(f.Parse(f.Render(&document.Document{Text: text(page)})))
			if got := delta.Compose(text("99"), must(f.Patch(text("99"), nil, file))); !got.Equal(text(page)) {
				t.Errorf("%s: importing it gives %v", f.Name, got)
			}
		}
	}
}

func TestANoteWithTwoReferencesKeepsThemBesideItsCopy(t *testing.T) {
	const reference = `{"insert":"\ufffc","attributes":{"atom":"footnoteReference","atom.id":"a"}}`
	text := func(second string) delta.Delta {
		return doc(`[{"insert":"\nOne."},` + reference + `,{"insert":" Again."},` + reference +
			`,{"insert":"\n","attributes":{"in":"footnote:x","in.x.id":"a"}},{"insert":"Gibbon.\nTwo."},` + reference +
			`,{"insert":"\n","attributes":{"in":"footnote:y","in.y.id":"a"}},{"insert":"` + second + `\nThe end."}]`)
	}
	for _, f := range []*Format{Markdown, HTML, Word} {
		for _, second := range []string{"Bury.", "See Bury."} {
			file := must(f.Parse(f.Render(&document.Document{Text: text(second)})))
			if got := withNotesInPlace(file.Text); !strings.HasPrefix(got, "One.(Gibbon.) Again.(Gibbon.)Two.("+second+")The end.") {
				t.Errorf("%s: got %q", f.Name, got)
			}
			if got := delta.Compose(text("Bury."), must(f.Patch(text("Bury."), nil, file))); !got.Equal(text(second)) {
				t.Errorf("%s: importing it gives %v", f.Name, got)
			}
		}
	}
}

func TestACommentWithoutADateIsKnownByItsPlace(t *testing.T) {
	fileOf := func(html string) *document.Document {
		export := &document.Document{Text: parse(t, HTML, strings.NewReplacer(
			"[", `<span data-comment="Source">`, "{", `<span data-comment="Why">`, "]", "</span>").Replace(html))}
		for _, id := range []string{"Why", "Source"} {
			if document.CommentsIn(export.Text)[id] {
				export.Threads = append(export.Threads, document.Thread{ID: id, Remarks: []document.Remark{{By: "Author", Text: id}}})
			}
		}
		return must(Word.Parse(Word.Render(export)))
	}
	first := fileOf("Rome fell. [Huns came.] Goths rode.")
	known := document.ReadThreads(document.NewLines(nil, first.Threads, "ann", time.Unix(1e9, 0)))
	for _, c := range []struct {
		current, file string
		same          bool
	}{
		{"", "[Rome fell.] Huns came. Goths rode.", false},
		{"", "Rome fell. Huns came. [Goths rode.]", false},
		{"", "Rome fell. Huns came.[ Goths rode.]", false},
		{"", "Rome fell. [Huns soon came.] Goths rode.", true},
		{"", "Rome fell. [Attila left!] Goths rode.", true},
		{"", "{Rome fell.] [Huns soon came.] Goths rode.", true},
		{"Rome fell. Goths rode.", "{Rome fell.] [Huns came.] Goths rode.", true},
		{"Rome fell. Goths rode.", "Rome fell. Huns came. [Goths rode.]", false},
	} {
		current, file := first.Text, fileOf(c.file)
		if c.current != "" {
			current = parse(t, HTML, c.current)
		}
		must(0, MatchThreads(file, current, known))
		if same := file.Threads[len(file.Threads)-1].ID == known[0].ID; same != c.same {
			t.Errorf("%+v: it is the same thread: %v", c, same)
		}
	}

	known[0].Remarks = []document.Remark{{By: "Ben", Text: "A reply, whose question has been deleted."}}
	file := fileOf("Rome fell. [Huns came.] Goths rode.")
	if must(0, MatchThreads(file, first.Text, known)); file.Threads[0].ID != known[0].ID {
		t.Error("a thread that has lost its first remark is not known")
	}
}

func TestANewCommentWithoutADateIsNotTakenForAnEarlierOne(t *testing.T) {
	var known []document.Thread
	var current delta.Delta
	const second = `<span data-comment="b">two</span>`
	for i, html := range []string{`one and ` + second, `<span data-comment="a">one</span> and ` + second, `<span data-comment="a">one</span> and ` + second} {
		export := &document.Document{Text: parse(t, HTML, html)}
		for _, id := range []string{"a", "b"}[1-min(i, 1):] {
			export.Threads = append(export.Threads, document.Thread{ID: id, Remarks: []document.Remark{{By: "Author", Text: "Source?"}}})
		}
		file := must(Word.Parse(Word.Render(export)))
		must(0, MatchThreads(file, current, known))
		current, known = delta.Compose(current, must(Word.Patch(current, known, file))), file.Threads
		if got := document.CommentsIn(current); len(got) != len(export.Threads) {
			t.Errorf("import %d leaves the comments %v", i+1, got)
		}
	}
}

func TestAFileWithoutABaseDoesNotDeleteACommentThatHasANewReply(t *testing.T) {
	const rest = ` in <span data-comment="b">Leeds</span>`
	exportedAt := time.Unix(1e9, 0)
	remark := func(text string, after time.Duration) document.Remark {
		return document.Remark{By: "Ann", Text: text, At: exportedAt.Add(after)}
	}
	current := parse(t, HTML, `<span data-comment="a">1984</span>`+rest)
	for _, after := range []time.Duration{-time.Minute, time.Minute} {
		known := []document.Thread{
			{ID: "a", Remarks: []document.Remark{remark("Check", -time.Hour), remark("It is wrong", after)}},
			{ID: "b", Remarks: []document.Remark{remark("Source?", -time.Hour)}},
		}
		file := must(Word.Parse(Word.Render(&document.Document{Text: parse(t, HTML, "1984"+rest), Threads: known[1:]})))
		must(0, MatchThreads(file, current, known))
		must(0, RecallExported(file, current, current, exportedAt, known))
		got := delta.Compose(current, must(Word.Patch(current, known, file)))
		if kept := document.CommentsIn(got)["a"]; kept != (after > 0) {
			t.Errorf("with a reply %v after the export, the anchor is kept: %v", after, kept)
		}
	}
}

func TestACommentThatHasLostItsWordsIsNotSaidToBeKept(t *testing.T) {
	const rest = ` in <span data-comment="b">Leeds</span>`
	exportedAt := time.Unix(1e9, 0)
	check := document.Remark{By: "Ann", Text: "Check", At: exportedAt.Add(-time.Hour)}
	known := []document.Thread{
		{ID: "a", Remarks: []document.Remark{check, {By: "Ben", Text: "It is wrong", At: exportedAt.Add(time.Hour)}}},
		{ID: "b", Remarks: []document.Remark{{By: "Ann", Text: "Source?", At: check.At}}},
	}
	current := parse(t, HTML, `Born <span data-comment="a">1984</span>`+rest)
	for text, want := range map[string]bool{"Born 1984": true, "Born 1985": true, "Born": false} {
		file := must(Word.Parse(Word.Render(&document.Document{Text: parse(t, HTML, text+rest), Threads: known[1:]})))
		must(0, MatchThreads(file, current, known))
		must(0, RecallExported(file, current, current, exportedAt, known))
		kept := document.CommentsIn(delta.Compose(current, must(Word.Patch(current, known, file))))["a"]
		if listed := file.Lost[CommentKept] > 0; kept != want || listed != want {
			t.Errorf("%q: the anchor is kept: %v; the import lists %v", text, kept, file.Lost)
		}
	}
}
