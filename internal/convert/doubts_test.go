package convert

import (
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
	numbered := func(x, y, z string) string { return "#Table 1," + x + ",#Table 2," + y + ",#Table 3," + z + ",End." }
	for name, r := range map[string]rework{
		"the last is moved to the front": {numbered(storm, calm, wreck), numbered(wreck, storm, calm)},
		"one is cut and one added":       {numbered(storm, calm, wreck), numbered(calm, wreck, rescue)},
		"next month's is added":          {"#May,Who|Fee/Anna|due/Boris|@due,End.", "#May,Who|Fee/Anna|paid/Boris|@due,#June,Who|Fee/Anna|due/Boris|due,End."},
	} {
		if offline, merged, comment := r.outcomes(t); offline != "right" || merged == "wrong" || comment != "right" {
			t.Errorf("%s: the offline edit is %s, the merge %s, the comment %s", name, offline, merged, comment)
		}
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
	return rework{"#Table 1," + old, "#Table 1," + added + ",#Table 2," + changed}
}

func TestARenumberedTableWithAChangedCellIsToldFromANewOne(t *testing.T) {
	if _, merged, _ := renumberedWithAChangedCell().outcomes(t); merged == "wrong" {
		t.Error("the co-editor's change has gone to the new table")
	}
}

func TestAnOfflineEditAndACommentFollowARenumberedTable(t *testing.T) {
	knownbug.Open(t, "UH3", "the offline edit is wrong")
	if offline, merged, comment := renumberedWithAChangedCell().outcomes(t); offline != "right" || merged == "wrong" || comment != "right" {
		t.Errorf("the offline edit is %s, the merge %s, the comment %s", offline, merged, comment)
	}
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
		{"#Table 1,<old>", "#Table 1,<changed>,#Table 2,<other>", "right"},
		{"#Table 1,<old>", "#Table 1,<old>,#Table 2,<other>", "right"},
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
	knownbug.Open(t, "UH3", "the offline edit is wrong")
	const base = "#Table 1,Who|Fee/Anna|due/Boris|@due"
	expectBothReadings(t,
		rework{base, "#Table 1,Who|Fee/Anna|due/Boris|@due,#Table 2,Who|Fee/Anna|paid/Boris|due"},
		rework{base, "#Table 1,Who|Fee/Anna|due/Boris|due,#Table 2,Who|Fee/Anna|paid/Boris|@due"})
}

func TestAnOfflineEditStaysInItsTableWhenALikeOneIsAdded(t *testing.T) {
	knownbug.Open(t, "UH2", "the offline edit is wrong")
	const base = "#Fees,See below.,Who|Fee/Anna|due/Boris|@due,End."
	expectBothReadings(t,
		rework{base, "#Fees,See below.,Who|Fee/Anna|paid/Boris|@due,#More,Who|Fee/Anna|due/Boris|due,End."},
		rework{base, "#Fees,See below.,Who|Fee/Anna|paid/Boris|due,#More,Who|Fee/Anna|due/Boris|@due,End."})
}

func expectOfflineEditsFollow(t *testing.T, reworks ...rework) {
	for _, r := range reworks {
		if offline, _, _ := r.outcomes(t); offline != "right" {
			t.Errorf("%s: the offline edit is %s", r.file, offline)
		}
	}
}

func TestAnOfflineEditFollowsWhatAFileHasMoved(t *testing.T) {
	knownbug.Open(t, "TL2", "the offline edit is wrong")
	expectOfflineEditsFollow(t,
		rework{"Anna|@paid/Boris|due/Carl|held", "Boris|due/Carl|held/Anna|@paid"},
		rework{"Fee|Who|Stage/@paid|Anna|draft", "Who|Stage|Fee/Anna|draft|@paid"})
}

func TestAnOfflineEditFollowsAMovedSection(t *testing.T) {
	knownbug.Open(t, "TL1", "the offline edit is wrong")
	expectOfflineEditsFollow(t,
		rework{"#Calm,All @quiet.,#Storm,The wind rose in the night.", "#Storm,The wind rose in the night.,#Calm,All @quiet."})
}

func TestAnOfflineEditFollowsARenumberedChapter(t *testing.T) {
	knownbug.Open(t, "TS5", "the offline edit is wrong")
	expectOfflineEditsFollow(t,
		rework{"#One,To @come.,The storm.,#Two,To come.,The calm.", "#One,To come.,New one.,#Two,To @come.,The storm.,#Three,To come.,The calm."})
}

func TestAnOfflineEditFollowsASwappedFootnote(t *testing.T) {
	knownbug.Open(t, "TT1", "Priscuszz")
	base := parse(t, Markdown, "Rome fell.[^1] Huns came.[^2]\n\n[^1]: Gibbon.\n\n[^2]: Priscus.\n")
	file := must(Markdown.Parse([]byte("Rome fell.[^1] Huns came.[^2]\n\n[^1]: Priscus.\n\n[^2]: Gibbon.\n")))
	before, _, _ := strings.Cut(base.Text(), "bon.")
	typed := delta.Delta{{Retain: len([]rune(before))}, {Insert: "zz"}}
	got := delta.Compose(delta.Compose(base, typed), delta.Transform(typed, must(Markdown.Patch(base, nil, file)), true))
	if !strings.Contains(got.Text(), "Gibzzbon.") {
		t.Errorf("footnotes: %q", got.Text())
	}
}

func TestANumberedTableThatNowReadsAsAnotherDidIsToldFromOneRenumbered(t *testing.T) {
	knownbug.Open(t, "UA2", "the offline edit is wrong")
	const base = "#Week 1,Who|Fee/Anna|paid/Boris|@due,#Week 2,Who|Fee/Anna|due/Boris|due"
	expectBothReadings(t,
		rework{base, "#Week 1,Who|Fee/Anna|closed/Boris|@due,#Week 2,Who|Fee/Anna|paid/Boris|due"},
		rework{base, "#Week 1,Who|Fee/Anna|closed/Boris|due,#Week 2,Who|Fee/Anna|paid/Boris|@due"})
}

func TestRepeatingAnImportThatPickedOtherIDsChangesNothing(t *testing.T) {
	knownbug.Open(t, "UA4", "both have changed the text near")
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
	current := delta.Compose(delta.Compose(base, earlier), delta.Delta{{Retain: 2}, {Insert: "zz"}})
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
