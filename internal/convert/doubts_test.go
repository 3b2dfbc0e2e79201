package convert

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/lab/knownbug"
)

func TestLikeTablesAreToldApart(t *testing.T) {
	const (
		storm  = "Who|Stage|Fee/Anna|draft|due/Boris|done|due/Carl|done|due"
		calm   = "Who|Stage|Fee/Anna|held|due/Boris|proofs|due/Carl|done|@due"
		wreck  = "Who|Stage|Fee/Anna|done|due/Boris|waiting|due/Carl|done|due"
		rescue = "Who|Stage|Fee/Anna|editing|due/Boris|draft|due/Carl|done|due"
	)
	numbered := func(tables ...string) (s string) {
		for i, table := range tables {
			s += fmt.Sprintf("#Table %d=%s,%s,", i+1, document.NewID(table), table)
		}
		return s + "End.=end"
	}
	expectLabelsTell(t, "right",
		rework{numbered(storm, calm, wreck), numbered(wreck, storm, calm)},
		rework{numbered(storm, calm, wreck), numbered(calm, wreck, rescue)})
	next := rework{"#May,Who|Fee/Anna|due/Boris|@due,End.", "#May,Who|Fee/Anna|paid/Boris|@due,#June,Who|Fee/Anna|due/Boris|due,End."}
	if offline, merged, comment := next.outcomes(t); offline != "right" || merged == "wrong" || comment != "right" {
		t.Errorf("next month's is added: the offline edit is %s, the merge %s, the comment %s", offline, merged, comment)
	}
}

func TestNextMonthsTableIsToldApartAfterASentence(t *testing.T) {
	r := rework{
		"#May,The fees.,Who|Fee/Anna|due/Boris|@due,End.",
		"#May,The fees.,Who|Fee/Anna|paid/Boris|@due,#June,Who|Fee/Anna|due/Boris|due,End.",
	}
	if _, merged, _ := r.outcomes(t); merged == "wrong" {
		t.Error("the co-editor's change has gone to June")
	}
}

// renumberedWithAChangedCell is a file that adds a like Table 1, makes the old one Table 2, and changes a cell of that.
func renumberedWithAChangedCell() rework {
	const (
		old     = "Who|Fee|Note/Anna|due|open/Boris|due|@open/Carl|due|open/Dora|due|open/Emil|due|open"
		changed = "Who|Fee|Note/Anna|due|open/Boris|due|@open/Carl|paid|open/Dora|due|open/Emil|due|open"
		added   = "Who|Fee|Note/Anna|due|open/Boris|due|open/Carl|paid|open/Dora|due|open/Emil|paid|open"
	)
	return rework{"#Table 1=old," + old, "#Table 1=new," + added + ",#Table 2=old," + changed}
}

func TestARenumberedTableWithAChangedCellIsToldFromANewOne(t *testing.T) {
	if _, merged, _ := renumberedWithAChangedCell().outcomes(t); merged == "wrong" {
		t.Error("the co-editor's change has gone to the new table")
	}
}

func TestAnOfflineEditAndACommentFollowARenumberedTable(t *testing.T) {
	expectLabelsTell(t, "right", renumberedWithAChangedCell())
}

func TestNextWeeksTableDoesNotTakeThisWeeksEdits(t *testing.T) {
	const (
		old     = "Who|Fee|Note/Anna|due|open/Boris|due|@open/Carl|due|open/Dora|due|open/Emil|due|open"
		changed = "Who|Fee|Note/Anna|paid|open/Boris|due|@open/Carl|paid|open/Dora|due|open/Emil|due|open"
		added   = "Who|Fee|Note/Anna|due|open/Boris|due|open/Carl|due|open/Dora|due|open/Emil|paid|open"
	)
	r := rework{"#Week 1," + old + ",End.", "#Week 1," + changed + ",#Week 2," + added + ",End."}
	if offline, merged, comment := r.outcomes(t); offline != "right" || merged == "wrong" || comment != "right" {
		t.Errorf("the offline edit is %s, the merge %s, the comment %s", offline, merged, comment)
	}
}

func TestAnUnlikeTableLeavesNoDoubt(t *testing.T) {
	const (
		short = "#Table 1,Town|People/Leeds|@many/York|few"
		long  = short + "/Hull|some/Bath|few/Ely|none/Derby|many/Ripon|few/Wells|some/Truro|few/Exeter|many"
		other = ",#Table 2,Item|Price/Tea|"
	)
	for _, r := range []rework{{short + other + "3", long + other + "4"}, {long + other + "3", short + other + "4"}, {short, long + other + "4"}} {
		if _, merged, _ := r.outcomes(t); merged != "right" {
			t.Errorf("%s to %s: the merge is %s", r.base, r.file, merged)
		}
	}
}

func TestAMergeIsRefusedOnlyIfALikeTableLeavesADoubt(t *testing.T) {
	const (
		old     = "Who|Fee/Anna|due/Boris|@due/Carl|due/Dora|due"
		changed = "Who|Fee/Anna|paid/Boris|@due/Carl|due/Dora|due"
		copied  = "Who|Fee/Anna|due/Boris|due/Carl|due/Dora|due"
		other   = "Who|Fee/Anna|held/Boris|due/Carl|held/Dora|held"
	)
	tables := strings.NewReplacer("<old>", old, "<changed>", changed, "<copied>", copied, "<other>", other)
	for _, c := range []struct{ base, file, merged string }{
		{"May,<old>", "May,<changed>,June,<copied>", "refused"},
		{"#Fees,<old>", "#Fees,<changed>,And next month:,<copied>", "refused"},
		{"#Table 1,<old>", "#Table 1,<other>,#Table 2,<changed>", "refused"},
		{"#Table 1,<other>,#Table 2,<old>", "#Table 1,<changed>", "refused"},
		{"#Table 1: May,<old>", "#Table 1: June,<copied>,#Table 2: May,<changed>", "refused"},
		{"#Table 1: May,<old>", "#Table 1: April,<other>,#Table 2: May,<changed>", "right"},
		{"#Table 1,<old>", "#Table 1,<changed>,#Table 2,<other>", "refused"},
		{"#Table 1,<old>", "#Table 1,<old>,#Table 2,<other>", "refused"},
		{"#Table 1,<old>,#Table 2,<copied>", "#Table 1,<changed>,#Table 2,<copied>", "right"},
		{"#May 2026,<old>", "#April 2026,<other>,#May 2026,<changed>", "right"},
	} {
		r := rework{tables.Replace(c.base) + ",End.", tables.Replace(c.file) + ",End."}
		if _, merged, _ := r.outcomes(t); merged != c.merged {
			t.Errorf("%s to %s: the merge is %s", c.base, c.file, merged)
		}
	}
}

func TestACopyInATablesPlaceIsToldFromTheTable(t *testing.T) {
	const base = "#Table 1=old,Who|Fee/Anna|due/Boris|@due"
	expectLabelsTell(t, "right",
		rework{base, "#Table 1=old,Who|Fee/Anna|due/Boris|@due,#Table 2=new,Who|Fee/Anna|paid/Boris|due"},
		rework{base, "#Table 1=new,Who|Fee/Anna|due/Boris|due,#Table 2=old,Who|Fee/Anna|paid/Boris|@due"})
}

func TestAnOfflineEditStaysInItsTableWhenALikeOneIsAdded(t *testing.T) {
	const base = "#Fees,See below.,Who=old|Fee/Anna|due/Boris|@due,End.=end"
	expectLabelsTell(t, "right",
		rework{base, "#Fees,See below.,Who=old|Fee/Anna|paid/Boris|@due,#More=new,Who|Fee/Anna|due/Boris|due,End.=end"},
		rework{base, "#Fees,See below.,Who=new|Fee/Anna|paid/Boris|due,#More,Who=old|Fee/Anna|due/Boris|@due,End.=end"})
}

// expectOfflineEditsFollow takes revisions whose text shows what has moved, so that they need no labels.
func expectOfflineEditsFollow(t *testing.T, reworks ...rework) {
	for _, r := range reworks {
		for _, f := range []*Format{Markdown, HTML, Word, ProseMirror} {
			if offline, _, _ := r.outcomesIn(t, f, false); offline != "right" {
				t.Errorf("%s, %s: the offline edit is %s", f.Name, r.file, offline)
			}
		}
	}
}

func TestAnOfflineEditFollowsWhatAFileHasMoved(t *testing.T) {
	expectOfflineEditsFollow(t,
		rework{"Anna|@paid/Boris|due/Carl|held", "Boris|due/Carl|held/Anna|@paid"},
		rework{"Fee|Who|Stage/@paid|Anna|draft", "Who|Stage|Fee/Anna|draft|@paid"})
	expectLabelsTell(t, "refused", rework{"1=a|@paid/2=b|due/3=c|held", "1=b|due/2=c|held/3=a|@paid"})
}

func TestAnOfflineEditFollowsAMovedSection(t *testing.T) {
	expectOfflineEditsFollow(t,
		rework{"#Calm,All @quiet.,#Storm,The wind rose in the night.", "#Storm,The wind rose in the night.,#Calm,All @quiet."})
}

func TestAnOfflineEditFollowsARenumberedChapter(t *testing.T) {
	expectLabelsTell(t, "right", rework{
		"#One=old,To @come.,The storm.,#Two,To come.,The calm.",
		"#One=new,To come.,New one.,#Two=old,To @come.,The storm.,#Three,To come.,The calm.",
	})
}

func TestAnOfflineEditFollowsASwappedFootnote(t *testing.T) {
	base := parse(t, Markdown, "Rome fell.[^1] Huns came.[^2]\n\n[^1]: Gibbon.\n\n[^2]: Priscus.\n")
	swapped := parse(t, Markdown, "Rome fell.[^1] Huns came.[^2]\n\n[^1]: Priscus.\n\n[^2]: Gibbon.\n")
	at := len([]rune(strings.Split(base.Text(), "bon.")[0]))
	for _, f := range []*Format{Word, HTML} {
		file := must(f.Parse(editedExport(f, base, swapped, []int{0, 2, 1})))
		places, got := follow(base, must(f.Patch(base, nil, file)), file.Moves)
		got = delta.Compose(got, delta.Delta{{Retain: places[at]}, {Insert: "zz"}})
		if withNotesInPlace(got) != "Rome fell.(Priscus.) Huns came.(Gibzzbon.)2" || len(file.Doubts) > 0 {
			t.Errorf("%s: it reads %q, and doubts %v", f.Name, withNotesInPlace(got), file.Doubts)
		}
	}
	file := must(Markdown.Parse([]byte(render(Markdown, swapped))))
	if must(Markdown.Patch(base, nil, file)); len(file.Doubts) == 0 {
		t.Error("without labels, nothing is listed")
	}
}

func TestANumberedTableThatNowReadsAsAnotherDidIsToldFromOneRenumbered(t *testing.T) {
	const base = "#Week 1=a,Who|Fee/Anna|paid/Boris|@due,#Week 2=b,Who|Fee/Anna|due/Boris|due"
	expectLabelsTell(t, "right",
		rework{base, "#Week 1=a,Who|Fee/Anna|closed/Boris|@due,#Week 2=b,Who|Fee/Anna|paid/Boris|due"},
		rework{base, "#Week 1=new,Who|Fee/Anna|closed/Boris|due,#Week 2=a,Who|Fee/Anna|paid/Boris|@due"})
}

func TestRepeatingAnImportThatPickedOtherIDsChangesNothing(t *testing.T) {
	repeatWithOtherIDs(t, delta.Delta{{Retain: 2}, {Insert: "zz"}})
}

func TestRepeatingAnImportThatPickedOtherIDsChangesNothingBesideANewQuotation(t *testing.T) {
	knownbug.Open(t, "UA4", "both have changed the text near")
	repeatWithOtherIDs(t, delta.Delta{{Retain: 1, Attributes: delta.Attributes{{Type: "in", Value: `"blockquote:q"`}}}})
}

func repeatWithOtherIDs(t *testing.T, since delta.Delta) {
	base := sketch(t, "Intro.,A|B/one|,End.")
	patch, _ := edit(HTML, base, blocks.Read(sketch(t, "Intro.,A|B/one|/two|2,End.")))
	mine := delta.Compose(base, patch)

	// 1.0 made the same change, with another id for the new row.
	var earlier delta.Delta
	for _, op := range patch {
		if path := strings.Split(stringOf(op.Attributes.Get("in", "")), "/"); len(path) > 1 {
			path[1] = path[1][:strings.Index(path[1], ":")+1] + "old10"
			op.Attributes = append(delta.Attributes(nil), op.Attributes...)
			for i, a := range op.Attributes {
				if a.Type == "in" {
					op.Attributes[i].Value = delta.Quote(strings.Join(path, "/"))
				}
			}
		}
		earlier = append(earlier, op)
	}
	current := delta.Compose(delta.Compose(base, earlier), since)
	if same := WithIDsOf(base, mine, current); same != nil {
		mine = same
	}
	if patch, err := Merge(base, mine, current); err != nil || len(patch) > 0 {
		t.Errorf("the repeat gives %v, %v", patch, err)
	}
}

// The file would go on with ids that the book lacks, and its next import would split the list.
func TestAListThatBothHaveAddedUnderOtherIDsDoesNotPassForMerged(t *testing.T) {
	const start, list = "<p>Intro.<p>Milk<p>End.", "<ol start=3><li>a<li>b</ol>"
	base := parse(t, HTML, start)
	imported := func(html string) delta.Delta {
		return delta.Compose(base, must(HTML.Patch(base, nil, must(HTML.Parse([]byte(html))))))
	}
	theirs := imported(strings.Replace(start, "Intro", "Preface", 1) + list)
	if patch, err := Merge(base, imported(start+list), theirs); err == nil && len(patch) == 0 {
		t.Error("the merge does nothing, and succeeds")
	}
}

func TestLikeCommentsInTwoPlacesAreTwoThreads(t *testing.T) {
	for _, date := range []time.Time{{}, time.Unix(1e9, 0)} {
		fileOf := func(html string) *document.Document {
			html = strings.NewReplacer("[", `<span data-comment="c">`, "]", "</span>").Replace(html)
			return must(Word.Parse(Word.Render(&document.Document{
				Text:    parse(t, HTML, html),
				Threads: []document.Thread{{ID: "c", Remarks: []document.Remark{{By: "Author", At: date, Text: "Who is this?"}}}},
			})))
		}
		first := fileOf("<p>First came [Jon].<p>A long time passed.<p>Last left Jon.")
		known := document.ReadThreads(document.NewLines(nil, first.Threads, "ann", time.Unix(2e9, 0)))
		for html, same := range map[string]bool{
			"<p>First came Jon.<p>A long time passed.<p>Last left [Jon].":         false,
			"<p>First came Jon.<p>A [long] time passed.<p>Last left Jon.":         false,
			"<p>Now.<p>First came old [Jon].<p>A long time passed.<p>Jon left.":   true,
			"<p>A long time passed.<p>Last left Jon.<p>First came [Jon].":         true,
			"<p>Last left Jon.<p>A long time passed.<p>First came [Jon].":         true,
			"<p>First came Jon.<p>A long time passed for [Jon].<p>Last left Jon.": false,
			"<p>A long time passed.<p>Last left Jon.<p>And then came our [Jon].":  true,
		} {
			file := fileOf(html)
			if must(0, MatchThreads(file, first.Text, known)); (file.Threads[0].ID == known[0].ID) != same {
				t.Errorf("%s, dated %v: it is the same thread: %v", html, date, !same)
			}
		}
		first = fileOf("<p>Then [Jon] left the house.")
		known = document.ReadThreads(document.NewLines(nil, first.Threads, "ann", time.Unix(2e9, 0)))
		for _, html := range []string{"<p>Then Jon woke, and at noon [Jon] left the house.", "<p>Then [Jon] woke, and at noon Jon left the house."} {
			file := fileOf(html)
			if must(0, MatchThreads(file, first.Text, known)); file.Threads[0].ID != known[0].ID {
				t.Errorf("%s, dated %v: it is a new thread", html, date)
			}
		}
	}
}
