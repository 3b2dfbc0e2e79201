package convert

import (
	"errors"
	"io"
	"strconv"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert/document"
)

func TestNothingInMarkdownIsDroppedInSilence(t *testing.T) {
	const rest = "\n\n# Two\n\nThe *last* words.\n"
	for _, c := range []struct{ markdown, kept, listed string }{
		{"A <title> here.", "A <title> here.", ""},
		{"Use <title>.\n\nEnd with </title>.", "Use <title>.", ""},
		{"<style> is a tag.", "<style> is a tag.", ""},
		{"<SCRIPT>", "<SCRIPT>", ""},
		{"<textarea>", "<textarea>", ""},
		{"Press <button> or <select>.", "Press <button> or <select>.", ""},
		{"<pre> means before.", "<pre> means before.", ""},
		{"A <plaintext> or <xmp>.", "A <plaintext> or <xmp>.", ""},
		{"<!-- to do", "<!-- to do", ""},
		{"<div><!-- to do", "<!-- to do", ""},
		{"<? what", "<? what", ""},
		{"<!DOCTYPE is a word", "<!DOCTYPE is a word", ""},
		{"`<title>`\n\n    <style>", "<title>\n<style>", ""},
		{"He said <q>no, <q>never</q></q>.", "“no, ‘never’”", ""},
		{strings.Repeat("1 ", 300) + "end", "1 1 end", ""},
		{"One <title>secret</title>.", "One .", "does not show"},
		{"<!--\n\nA note to self, on <title>.\n\n-->", "", "<!-- and -->"},
		{"Dear <reader>,", "Dear ,", "<reader>"},
		{"Dear <name>,", "Dear ,", "<name>"},
		{"<Figure 3.1 near here>\n\n<Table 2 here>", "<Figure 3.1 near here>\n<Table 2 here>", ""},
		{"He said <a word or two>, <I think>.", "He said <a word or two>, <I think>.", ""},
		{"<details open>Shown.</details><hr noshade />", "\nShown.\n\n", ""},
		{"[Mom]: Okay.\n\n[Mom]: Where are you?", "Where are you?", "[Mom]"},
		{"[Source]: https://example.org/", "", "[Source]"},
		{"See [this] ![and][that].\n\n[this]: https://example.org/\n[that]: stet:sha256:" + strings.Repeat("0", 64), "See this", ""},
		{"| a | b |\n| - | - |\n| c | d | e |", "d", "cells beyond"},
		{"| a | b |\n| - | - |\n| c \\| x | |", "c | x", ""},
	} {
		d := must(Markdown.Parse([]byte(c.markdown + rest)))
		lost := strings.Join(d.Lost.Lines(), "; ")
		if !strings.Contains(d.Text.Text(), c.kept) || !strings.HasSuffix(render(Markdown, d.Text), strings.TrimLeft(rest, "\n")) {
			t.Errorf("%q reads %v", c.markdown, d.Text)
		}
		if !strings.Contains(lost, c.listed) || c.listed == "" && lost != "" {
			t.Errorf("%q lists %q", c.markdown, lost)
		}
	}
}

func TestADropCapStartsItsParagraph(t *testing.T) {
	d := must(Word.Parse(leastWordFile(`<w:p><w:pPr><w:framePr w:dropCap="drop" w:lines="3"/></w:pPr><w:r><w:t>C</w:t></w:r></w:p>` +
		`<w:p><w:r><w:t>all me Ishmael.</w:t></w:r></w:p>`)))
	if got := d.Text.Text(); got != "\nCall me Ishmael." {
		t.Errorf("it reads %q", got)
	}
}

func TestHTMLKeepsTheFormatsOfClassesAndTheWordsOfNotesLinks(t *testing.T) {
	for page, want := range map[string]string{
		`<style>/* .c3{font-weight:700} */ .c1,span.c2{font-style:italic} h1.c3{font-weight:bold} .c4{font-style:normal}</style>` +
			`<h1 class="c3">One</h1><p class="c2">I <span class="c0 c1">never</span> <span class="c2 c3">did</span>.` +
			`<p class="c1">In<span class="c4">verse</span>`: "# One\n\nI *never* *did*.\n\n*In*verse\n",
		`<p><a role="doc-noteref" href="#n">The war ended</a>.<aside id="n"><a role="doc-backlink" href="javascript:">war ended:</a> See Ann.` +
			`<a role="doc-backlink" href="#r">Back</a></aside>`: "The war ended[^n].\n\n[^n]: war ended: See Ann.\n",
	} {
		if got := render(Markdown, parse(t, HTML, page)); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestTheRulesOfClassesRankAsInABrowser(t *testing.T) {
	for _, css := range []string{
		`.plain{font-style:normal} .it{font-style:italic}`,
		`span.it{font-style:italic} .plain{font-style:normal}`,
		`@media print { .x{color:red} .y{color:red} } .it{font-style:italic} @media print { .it{font-style:normal} }`,
		`<!-- .it{FONT-STYLE: ITALIC} -->`,
	} {
		if got := render(Markdown, parse(t, HTML, `<style>`+css+`</style><p><span class="it plain">never</span>`)); got != "*never*\n" {
			t.Errorf("with %s it reads %q", css, got)
		}
	}
}

func TestARowThatStartsBeforeTheFirstColumnInWordIsKept(t *testing.T) {
	const row = `<w:tr><w:trPr><w:gridBefore w:val="-3"/></w:trPr><w:tc><w:p><w:r><w:t>100</w:t></w:r></w:p></w:tc></w:tr>`
	if d := must(Word.Parse(leastWordFile(`<w:tbl>` + row + `</w:tbl>`))); !strings.Contains(d.Text.Text(), "100") {
		t.Errorf("it reads %v", d.Text)
	}
}

func TestARowThatStartsLateInWordStaysUnderItsHeadings(t *testing.T) {
	cell := func(s string) string { return `<w:tc><w:p><w:r><w:t>` + s + `</w:t></w:r></w:p></w:tc>` }
	d := must(Word.Parse(leastWordFile(`<w:tbl><w:tr><w:trPr><w:tblHeader/></w:trPr>` + cell("Owed") + cell("Paid") + `</w:tr>` +
		`<w:tr><w:trPr><w:gridBefore w:val="1"/></w:trPr>` + cell("100") + `</w:tr></w:tbl>`)))
	if got := render(Markdown, d.Text); !strings.HasSuffix(got, "|  | 100 |\n") {
		t.Errorf("it reads\n%s", got)
	}
}

func TestAVerdictInWordCannotTakeOtherTextAwayWithARow(t *testing.T) {
	const row = `<tr data-stet-attrs='{"deletion":{"author":"Ann"}}'><td><del data-author="Ann">Struck.</del>`
	d := &document.Document{Text: parse(t, HTML, "<table>"+row+row+" Typed by Ben.</table>")}
	rows := must(Word.Parse(Word.Render(d))).Tree.Content[0].Content
	if rows[0].Attrs["deletion"] == nil || rows[1].Attrs["deletion"] != nil || len(d.Lost) != 1 {
		t.Errorf("the rows have %v and %v, and it lists %v", rows[0].Attrs, rows[1].Attrs, d.Lost)
	}
}

// Or a verdict that takes its text and its reference away would leave an empty footnote.
func TestAFootnoteThatIsTrackedInWordIsSuggestedWhole(t *testing.T) {
	file := rezip(withBody(`<w:p><w:ins w:author="Ann"><w:r><w:footnoteReference w:id="1"/></w:r></w:ins></w:p>`), "word/footnotes.xml",
		func(_ string, w io.Writer) {
			io.WriteString(w, `<all><footnote id="1"><p><pPr><rPr><ins author="Ann"/></rPr></pPr><ins author="Ann"><r><t>Ibid.</t></r></ins></p></footnote></all>`)
		})
	for range 2 {
		d := must(Word.Parse(file))
		if note := d.Tree.Content[1]; note.Content[0].Attrs["insertion"] == nil || len(d.Lost) > 0 {
			t.Fatalf("it reads %v, and lists %v", d.Text, d.Lost)
		}
		file = Word.Render(&document.Document{Text: d.Text})
	}
}

func TestTrackingAFootnotesLastParagraphSuggestsNothingOfItsFirst(t *testing.T) {
	file := rezip(withBody(`<w:p><w:r><w:footnoteReference w:id="1"/></w:r></w:p>`), "word/footnotes.xml", func(_ string, w io.Writer) {
		io.WriteString(w, `<all><footnote id="1"><p><r><t>Old.</t></r></p>`+
			`<p><pPr><rPr><del author="Ann"/></rPr></pPr><del author="Ann"><r><delText>Gone.</delText></r></del></p></footnote></all>`)
	})
	d := must(Word.Parse(file))
	if note := d.Tree.Content[1]; note.Content[0].Attrs["deletion"] != nil || len(d.Lost) != 1 {
		t.Errorf("it reads %v, and lists %v", d.Text, d.Lost)
	}
}

// A suggestion has taken "Two" out of its list. Rejecting it puts back the path in its note, which must be into that list.
func TestASuggestedChangeOfStyleStillNamesItsListInACopy(t *testing.T) {
	restyled := func(in, note string) string {
		return `{"insert":"\n","attributes":{` + in + `"block.restyle":` + strconv.Quote(`json:{"author":"Ann",`+note+`}`) + `}},{"insert":"Two"}`
	}
	const one = `[{"insert":"\n","attributes":{"in":"orderedList:list/listItem:one"}},{"insert":"One"},`
	text := doc(one + restyled("", `"now":{"in":null},"was":{"in":"orderedList:list/listItem:two"}`) + `,` +
		restyled(`"in":"blockquote:quote",`, `"now":{"in":"blockquote:quote"},"was":{"in":null}`) + `]`)
	for _, f := range []*Format{HTML, ProseMirror, Markdown} {
		file := render(f, text)
		for _, into := range []delta.Delta{nil, parse(t, Markdown, "1. One\n2. Two\n\n> Two"), text} {
			copied := imported(f, into, file)
			if !strings.HasPrefix(stringOf(copied[0].Attributes.Get("in", "")), "orderedList:list/") || !copied[2:].Equal(text[2:]) {
				t.Errorf("%s: it reads %v", f.Name, copied)
			}
		}
		if got := imported(f, text, file); !got.Equal(text) {
			t.Errorf("%s: an export that nobody has touched makes it %v", f.Name, got)
		}
	}
}

func TestWhatHTMLHidesOrSaysInAttributesIsListed(t *testing.T) {
	for page, listed := range map[string]string{
		`<p hidden>Cut this.`:                                      "hidden text",
		`<p>A <span style="display: none">secret</span>.`:          "hidden text",
		`<style>.note{visibility:hidden}</style><p class=note>No.`: "hidden text",
		`<ol reversed><li>Two<li>One</ol>`:                         "numbered in order",
		`<ol><li>One<li value=7>Seven</ol>`:                        "numbered in order",
		`<p>Name: <input value="Ann">`:                             "form controls",
		`<ul><li><input type=checkbox checked> Done</ul>`:          "",
	} {
		lost := strings.Join(must(HTML.Parse([]byte(page))).Lost.Lines(), "; ")
		if !strings.Contains(lost, listed) || listed == "" && lost != "" {
			t.Errorf("%q lists %q", page, lost)
		}
	}
}

func TestWhatWordHidesInFieldsCommentsAndNumbersIsListed(t *testing.T) {
	const entry = `<w:r><w:fldChar w:fldCharType="begin"/><w:instrText>XE "whales"</w:instrText><w:fldChar w:fldCharType="end"/></w:r>`
	file := withBody(`<w:p><w:pPr><w:numPr><w:numId w:val="1"/></w:numPr></w:pPr><w:r><w:t>Whales.</w:t></w:r>` + entry +
		`<w:fldSimple w:instr="XE Ahab"/></w:p>`)
	for part, content := range map[string]string{
		"word/comments.xml": `<comment id="0"><p><r><t>See 10</t><noBreakHyphen/><t>12 </t></r><hyperlink id="x"><r><t>here</t></r></hyperlink></p></comment>`,
		"word/numbering.xml": `<abstractNum abstractNumId="0"><lvl ilvl="0"><numFmt val="decimal"/><lvlText val="Rule %1"/></lvl></abstractNum>` +
			`<num numId="1"><abstractNumId val="0"/></num>`,
	} {
		file = rezip(file, part, func(_ string, w io.Writer) { io.WriteString(w, "<all>"+content+"</all>") })
	}
	d := must(Word.Parse(file))
	for _, want := range []string{"index, were left out (2)", "within comments", "automatic numbers"} {
		if !strings.Contains(strings.Join(d.Lost.Lines(), "; "), want) {
			t.Errorf("%q is not in %q", want, d.Lost.Lines())
		}
	}
	if got := d.Threads[0].Remarks[0].Text; got != "See 10\u201112 here" {
		t.Errorf("the comment reads %q", got)
	}
}

func TestWhatAFileLacksFollowsItsWordsOrIsListed(t *testing.T) {
	const (
		first  = "The old man slept by the sea all day."
		second = "The boy brought him coffee and the papers."
	)
	current := doc(`[{"insert":"\nThe "},{"insert":"old man","attributes":{"comment":["c1"]}},{"insert":" slept by the sea all day.\n` +
		second + ` He sat down, and waited for a long time."}]`)
	for _, c := range []struct{ old, new, commented, listed string }{
		{"old man", "old grey man", "old grey man", ""},
		{first + "\n\n" + second + " He sat down, and waited for a long time.",
			second + " He sat down, and waited for a long time.\n\nThe old man slept by the sea all night.", "old man", ""},
		{first + "\n\n" + second + " He sat down, and waited for a long time.",
			second + " He sat down, and waited for a long time. " + first, "", "did not follow"},
		{"old man ", "", "", "lost their text"},
	} {
		file := must(Markdown.Parse([]byte(strings.Replace(render(Markdown, current), c.old, c.new, 1))))
		got, commented := delta.Compose(current, must(Markdown.Patch(current, nil, file))), ""
		for _, op := range got {
			if op.Attributes.Get("comment", "c1") != "" {
				commented += op.Insert
			}
		}
		lost := strings.Join(file.Lost.Lines(), "; ")
		if c.listed == "" && (commented != c.commented || lost != "") || !strings.Contains(lost, c.listed) {
			t.Errorf("%q: got %v, and lost %q", c.new, got, lost)
		}
	}
}

func TestAMergeListsAFormatThatIsMadeInPart(t *testing.T) {
	var file document.Document
	current := parse(t, Markdown, "The very young man slept.")
	patch := must(MergeFile(parse(t, Markdown, "The very old man slept."), parse(t, Markdown, "The *very old man* slept."), current, &file))
	if got := delta.Compose(current, patch); len(file.Lost) != 1 || got.Text() != current.Text() || got.Equal(current) {
		t.Errorf("got %v, and lost %v", got, file.Lost)
	}
}

func TestAMoveConflictsWithADeletion(t *testing.T) {
	const rest = "The sea was calm all day long.\n\n"
	base, moved, deleted := parse(t, Markdown, "A libel.\n\n"+rest), parse(t, Markdown, rest+"A libel."), parse(t, Markdown, rest)
	for _, sides := range [][2]delta.Delta{{moved, deleted}, {deleted, moved}} {
		if patch, err := Merge(base, sides[0], sides[1]); !errors.As(err, new(*Conflict)) {
			t.Errorf("got %v, %v", patch, err)
		}
	}
	if patch := must(Merge(base, moved, moved)); patch != nil {
		t.Errorf("the same move is made again: %v", patch)
	}
}

func TestTwoNotesWithOneLabelAreBothKeptOnce(t *testing.T) {
	const book = "The old man slept.\n\nThe sea was calm.\n\nThe boy woke."
	for _, note := range []string{"Ibid.", "Another."} {
		base := parse(t, Markdown, book)
		current := imported(Markdown, base, strings.Replace(book, "slept.", "slept.[^1]", 1)+"\n\n[^1]: Ibid.")
		mine := imported(Markdown, base, book+"[^1]\n\n[^1]: "+note)
		for range 2 {
			current = delta.Compose(current, must(Merge(base, mine, current)))
			if _, notes := document.SplitNotes(document.New(current).Tree); len(notes) != 2 || notes[1].PlainText() != note {
				t.Fatalf("it reads\n%s", render(Markdown, current))
			}
		}
	}
}

func TestAFileKeepsTheValuesOfMarks(t *testing.T) {
	d := doc(`[{"insert":"\nIt was "},{"insert":"red","attributes":{"bold":700,"color":"#e60000"}},{"insert":"der","attributes":{"color":"#f00"}}]`)
	for _, f := range []*Format{HTML, ProseMirror, Delta} {
		if got := imported(f, nil, render(f, d)); !got.Equal(d) {
			t.Errorf("%s: got %v", f.Name, got)
		}
		changed := strings.Replace(render(f, d), "#f00", "#00f", 1)
		if got, want := imported(f, d, changed), doc(strings.Replace(d.String(), "#f00", "#00f", 1)); !got.Equal(want) {
			t.Errorf("%s: got %v", f.Name, got)
		}
	}
	// ProseMirror itself drops them, as 1.0's exports did.
	const without = `{"type":"doc","content":[{"type":"paragraph","content":[{"type":"text","text":"It is "},
		{"type":"text","text":"red","marks":[{"type":"bold"},{"type":"color"}]},{"type":"text","text":"der","marks":[{"type":"color"}]}]}]}`
	if got, want := imported(ProseMirror, d, without), doc(strings.Replace(d.String(), "was", "is", 1)); !got.Equal(want) {
		t.Errorf("got %v", got)
	}
}

func TestRestampingChangesOnlyTheVersion(t *testing.T) {
	old, next := strings.Repeat("a", 32), strings.Repeat("b", 32)+".2"
	d := parse(t, Markdown, "It was version "+old+".")
	for _, f := range formats {
		base := document.ExportedCommentsOf("book", []document.Thread{{ID: strings.Repeat("long", 200), Remarks: []document.Remark{{Text: "Why?"}}}})
		got := must(f.Parse(must(f.Restamp(f.Render(&document.Document{Text: d, Version: old}), next, base.Encode()))))
		if got.Version != next || !got.Text.Equal(d) || f == Word && got.Exported.Encode() != base.Encode() {
			t.Errorf("%s: got %+v", f.Name, got)
		}
	}
}

func TestDeletingAWordWithAnUnshownMarkListsNothing(t *testing.T) {
	current := doc(`[{"insert":"\nHe saw the "},{"insert":"blue ","attributes":{"color":"#00f"}},{"insert":"mountains far away."}]`)
	file := must(Markdown.Parse([]byte("He saw the mountains far away.")))
	if must(Markdown.Patch(current, nil, file)); len(file.Lost) > 0 {
		t.Errorf("it lists %v", file.Lost)
	}
}

func TestCommonWordsThatMoveWithoutTheirUnshownMarkAreListed(t *testing.T) {
	const rest = " by the sea, and he saw her there.\nThe boy woke, and went home at last."
	for _, marks := range []string{`{"color":"#00f"}`, `{"comment":["c1"]}`} {
		current := doc(`[{"insert":"\nThe old man slept "},{"insert":"and he","attributes":` + marks + `},{"insert":"` + strings.ReplaceAll(rest, "\n", `\n`) + `"}]`)
		edited := strings.NewReplacer("slept and he", "slept", "home at", "home and he at").Replace(render(Markdown, current))
		file := must(Markdown.Parse([]byte(edited)))
		if must(Markdown.Patch(current, nil, file)); !strings.Contains(strings.Join(file.Lost.Lines(), ""), "did not follow") {
			t.Errorf("%s: it lists %v", marks, file.Lost)
		}
	}
}

// In some schemas a heading with no level has level 2.
func TestAProseMirrorFileKeepsAHeadingsLevelOfOne(t *testing.T) {
	const file = `{"type":"doc","content":[{"type":"heading","attrs":{"level":1},"content":[{"type":"text","text":"One"}]}]}`
	want := doc(`[{"insert":"\n","attributes":{"block":"heading","block.level":1}},{"insert":"One"}]`)
	for _, current := range []delta.Delta{nil, parse(t, Markdown, "One"), parse(t, Markdown, "### One"), want} {
		if got := imported(ProseMirror, current, file); !got.Equal(want) {
			t.Errorf("%v became %v", current, got)
		}
	}
	// What it does not change stays as it is stored.
	current := parse(t, Markdown, "# Won")
	if got := imported(ProseMirror, current, file); !got.Equal(parse(t, Markdown, "# One")) {
		t.Errorf("got %v", got)
	}
}

func TestACommentFollowsItsRowOrIsListed(t *testing.T) {
	const commented = `<span data-comment="c1">yes</span>`
	table := func(rows ...string) delta.Delta {
		return parse(t, HTML, "<table><tr><th>Day<th>Name<th>Paid<tr><td>"+strings.ReplaceAll(strings.Join(rows, "<tr><td>"), "|", "<td>")+"</table><p>End.")
	}
	current := table("Mon|Ann|"+commented, "Tue|Ben|yes")
	for _, c := range []struct {
		want   delta.Delta
		listed bool
	}{
		{table("Tue|Ben|yes", "Mon|Ann|"+commented), false},
		{table("Sun|Abe|yes", "Mon|Ann|"+commented, "Tue|Ben|yes"), false},
		{table("Mon|Ben|"+commented, "Tue|Ann|yes"), true}, // it may be about the day, or about Ann
	} {
		file := must(Markdown.Parse([]byte(render(Markdown, c.want))))
		got := delta.Compose(current, must(Markdown.Patch(current, nil, file)))
		if treeOf(got) != treeOf(c.want) || len(file.Lost) > 0 != c.listed {
			t.Errorf("%s lists %v", render(HTML, got), file.Lost)
		}
	}
}

func TestDeletingAParagraphThatWasMovedBesideAnEarlierFilesChangeIsAConflict(t *testing.T) {
	const libel, calm, wind = "A libel is here.\n\n", "The sea was calm all day long and nothing stirred.\n\n", "Then came wind from north, with rain and thunder.\n\n"
	const added, end = "New words were put in.\n\n", "So ends it all."
	text := func(s string) delta.Delta { return parse(t, Markdown, s) }
	base, earlier := text(libel+calm+wind+end), text(libel+calm+wind+added+end)
	var file document.Document
	current := text(calm + wind + added + libel + end)
	patch, err := MergeFile(base, text(calm+wind+added+end), current, &file, earlier)
	if !errors.As(err, new(*Conflict)) {
		t.Errorf("it reads %q, and lists %q; %v", delta.Compose(current, patch).Text(), file.Lost.Lines(), err)
	}
}

func TestAMoveThatAnEarlierFileMadeStillCounts(t *testing.T) {
	const moved, calm, wind = "A libel is here.\n\n", "The sea was calm all day long and nothing stirred.\n\n", "Then came wind from north, with rain and thunder.\n\n"
	text := func(s string) delta.Delta { return parse(t, Markdown, s) }
	base, earlier := text(moved+calm+wind+"The end of it all."), text(calm+moved+wind+"The end of it all.")
	for _, mine := range []string{calm + wind + moved, calm + wind} {
		patch, err := MergeFile(base, text(mine+"The end of it all."), earlier, new(document.Document), earlier)
		if !errors.As(err, new(*Conflict)) {
			t.Errorf("%q: got %v, %v", mine, patch, err)
		}
	}
	for _, since := range []string{moved, "A libel is here, she said.\n\n", ""} {
		current := text(calm + since + wind + "The end of it all.")
		patch, err := MergeFile(base, text(calm+moved+wind+"The close of it all."), current, new(document.Document), earlier)
		if got := delta.Compose(current, patch); err != nil || !got.Equal(text(calm+since+wind+"The close of it all.")) {
			t.Errorf("%q: got %v, %v", since, got, err)
		}
	}
}

func TestWordsOtherSpellingsOfListsChangesAndLinksAreKept(t *testing.T) {
	const (
		item      = `<w:p><w:pPr><w:numPr><w:numId w:val="2"/></w:numPr></w:pPr><w:r><w:t>one</w:t></w:r></w:p>`
		numbering = `<all><abstractNum abstractNumId="1"><numStyleLink val="House"/></abstractNum>` +
			`<abstractNum abstractNumId="0"><styleLink val="House"/><lvl ilvl="0"><numFmt val="decimal"/></lvl></abstractNum>` +
			`<num numId="2"><abstractNumId val="1"/></num></all>`
		changed = `<w:p><w:r><w:t>x=</w:t></w:r><w:del w:author="Ed"><w:r><w:delText>2</w:delText></w:r></w:del>` +
			`<w:ins w:author="Ed"><w:r><w:t>3</w:t></w:r></w:ins></w:p>`
	)
	read := func(body string) string {
		file := rezip(withBody(body), "word/numbering.xml", func(_ string, w io.Writer) { io.WriteString(w, numbering) })
		return string(Markdown.Render(must(Word.Parse(file))))
	}
	link := func(switches string) string {
		return `<w:p><w:fldSimple w:instr='HYPERLINK "https://example.org/x" ` + switches + `'><w:r><w:t>a</w:t></w:r></w:fldSimple></w:p>`
	}
	for _, c := range [][2]string{
		{item, "1. one"},
		{`<w:p><oMath><r><t>x=</t></r><del author="Ed"><r><t>2</t></r></del><r><ins author="Ed"><t>3</t></ins></r></oMath></w:p>`, read(changed)},
		{link(`\l "sec"`), "[a](https://example.org/x#sec)"},
		{link(`\o "not \l this" \l sec \h`), "[a](https://example.org/x#sec)"},
		{link(`\o "not \l this"`), "[a](https://example.org/x)"},
		{link(`\o "say \"C:\\lib\" now"`), "[a](https://example.org/x)"},
		{strings.Replace(link(`\l "sec"`), "/x", "/x#sec", 1), "[a](https://example.org/x#sec)"},
		{`<w:p><oMath><r><t>a</t><p><pPr><tabs><tab/></tabs></pPr><t>one</t></p><p><t>two</t></p></r></oMath></w:p>`, "a<br>one<br>two"},
		{`<oMathPara><oMath><r><t>x=2</t></r></oMath></oMathPara>` + item, "x=2\n\n1. one"},
		{`<del author="Ed"><oMath><t>x=1</t></oMath></del>` + item, `<del data-author="Ed">x=1</del>` + "\n\n1. one"},
		{`<moveTo author="Ed"><oMathPara><oMath><t>x</t></oMath></oMathPara></moveTo>`, `<ins data-author="Ed">x</ins>`},
		{`<del author="Ed"><p><del author="Ed"><r><t>a</t></r></del><r><t>b</t></r></p></del>`, `<del data-author="Ed">ab</del>`},
	} {
		if got := read(c[0]); !strings.HasPrefix(got, c[1]) {
			t.Errorf("%s reads %q, not %q", c[0], got, c[1])
		}
	}
}
