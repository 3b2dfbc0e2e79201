package player

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// These are stories of what writers get from moves, undos and verdicts, each played with several numbers of cuts.
//
// In their texts, ¶ is a block's marker, · ends a cell and | a row. [Brackets] are a comment, [+this+] is a suggested
// insertion, [-this-] a suggested deletion, and text that has been made bold is in capitals.
//
// "cuts N ann ben" has those laptops sync, and again after each of N cuts. N is the number that the story is played with,
// and N3 is the same but at most 3.

// Ann is online, and takes the cuts after both have edited. Ben is offline until the end.
var scenarios = []struct{ name, start, ann, ben, want string }{
	{"a word is changed", "The cat sat. It rained. ", `move "The cat sat. " "rained. "`, `replace cat dog`, "It rained. The dog sat. "},
	{"the first word is typed over", "The cat sat. It rained. ", `move "The cat sat. " "rained. "`, `replace The A`, "It rained. A cat sat. "},
	{"typing before a sentence stays behind", "The cat sat. It rained. ", `move "The cat sat. " "rained. "`, `insert "" "So "`, "So It rained. The cat sat. "},
	{"a comment and a deletion", "¶One big cat.¶Two.", `move "¶One big cat." Two.`, `delete "big "; mark cat comment c`, "¶Two.¶One [cat]."},
	{"typing at three edges", "¶One.¶Two.¶End.", `move ¶Two. End.`, `insert One. A; insert A¶ B; insert Two. C`, "¶One.A¶End.¶BTwo.C"},
	{"a comment across the edge", "¶aa¶bb¶cc", `move ¶bb cc`, `mark a¶b comment c`, "¶a[a]¶cc[¶b]b"},
	{"both move one paragraph", "¶a¶b¶c", `move ¶a b`, `move ¶a c`, "¶b¶a¶c"},
	{"a move within a moved chapter", "¶I¶a¶b¶II¶c", `move ¶I¶a¶b c`, `move ¶a b`, "¶II¶c¶I¶b¶a"},
	{"overlapping moves", "¶a¶b¶c¶d¶e", `move ¶a¶b¶c e`, `move ¶c¶d ""`, "¶c¶d¶e¶a¶b"},
	{"each into the other", "¶a¶b¶-¶c¶d", `move ¶a¶b c`, `move ¶c¶d a`, "¶c¶a¶b¶d¶-"},
	{"the destination is deleted", "¶a¶b¶c", `move ¶a b`, `delete ¶b¶c`, "¶a"},
	{"a column is moved while a row is added", "¶a·¶b·|", `move ¶a· b·`, `insert a X; insert | ¶c·¶d·|`, "¶b·¶aX·|¶c·¶d·|"},
	{"a suggested move is accepted", "¶a cat.¶b", `mark "¶a cat." link moving; insert b →; cuts 1 ann; move "¶a cat." →; delete →`,
		`insert cat. " More."; mark cat comment c`, "¶b¶a [cat]. More."},

	{"a paragraph is rescued", "¶a¶b¶c", `move ¶a c`, `hide ¶a¶b`, "¶c¶a"},
	{"it is rescued offline, after its erasure", "¶a¶b¶c", `hide ¶a¶b`, `move ¶a c`, "¶c¶a"},
	{"a word is deleted in a moved passage", "¶a big cat¶b", `move "¶a big cat" ¶b`, `hide "big "`, "¶b¶a cat"},
	{"a word, and then its chapter", "¶a big cat¶the rest¶c", `move "¶a big cat" ¶c`, `hide "big "; hide "¶a cat¶the rest"`, "¶c¶a cat"},
	{"just the moved passage is deleted", "¶a¶b", `move ¶a b`, `hide ¶a`, "¶b¶a"},
	{"the mover deletes it afterwards", "¶a¶b¶c", `move ¶a b; hide ¶b¶a`, `read`, "¶c"},
	{"both cut it, and one pastes", "¶a¶b", `hide ¶a`, `cut-out ¶a; put b`, "¶b¶a"},
	{"both delete it, and one undoes", "¶a¶b", `hide ¶a`, `erase ¶a; undo`, "¶b"},

	{"cut, a cut, paste", "¶a cat.¶b", `cut-out "¶a cat."; cuts 1 ann; put b`, `replace cat dog`, "¶b¶a dog."},
	{"delete, a cut, undo", "The fee is 100 now. ", `erase "The fee is 100 now. "; cuts 1 ann; undo`,
		`replace "100" 250; mark fee comment c`, "The [fee] is 250 now. "},
	{"delete, three cuts, undo", "The fee is 100 now. ", `erase "The fee is 100 now. "; cuts 3 ann; undo`, `replace "100" 250`, "The fee is 250 now. "},
	{"four cuts later, the undo types a copy", "The fee is 100 now. ", `erase "The fee is 100 now. "; cuts 4 ann; undo`, `replace "100" 250`, "The fee is 100 now. 250"},
	{"a move is undone", "¶a cat.¶b", `drag "¶a cat." b; cuts 5 ann; undo`, `replace cat dog`, "¶a dog.¶b"},
	{"an ending is cut, a paragraph is moved there, undo", "¶a end¶b¶c", `erase " end"; move ¶c a; undo`, `read`, "¶a end¶c¶b"},

	{"typing at the destination ties, and is mended", "¶a¶b¶c", `move ¶c a`, `insert a X`, "¶aX¶c¶b"},
	{"a tie moves with its chapter", "¶I¶a¶b¶II¶c", `move ¶c a; move ¶I¶a¶c¶b II`, `insert a X`, "¶II¶I¶aX¶c¶b"},

	// A small deletion inside a moved passage must stand, and so these three are not what both writers would want.
	{"it is deleted key by key", "¶a¶b¶c", `move ¶a c`, `delete ¶a¶b`, "¶c"},
	{"it has grown before the move", "¶a¶b", `insert a X; move ¶aX b`, `hide ¶a`, "¶bX"},
	{"a paragraph is joined to the one before", "¶a¶b¶c", `move ¶b c`, `delete 2 1`, "¶a¶cb"},
}

func TestScenariosOfMoving(t *testing.T) {
	t.Parallel()
	by := func(name, steps string) string {
		return strings.ReplaceAll(name+": "+strings.ReplaceAll(steps, "; ", "; "+name+": "), name+": cuts", "cuts")
	}
	for _, s := range scenarios {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			story := fmt.Sprintf("cuts 1 ann; ben: sync; cuts 1 ann; %s; %s; cuts N ann; ben: sync", by("ann", s.ann), by("ben", s.ben))
			for _, n := range []int{0, 1, 5} {
				playScenario(t, s.start, story, n, s.want)
			}
		})
	}
}

// Any of three writers may be offline. With more than three cuts, hidden text has closed. A story then goes on with its late
// steps, if it has any, and may end otherwise.
var verdictScenarios = []struct{ name, start, steps, want, lateSteps, lateWant string }{
	{name: "a suggestion is undone offline, unaware of its acceptance", start: "is [-not -]so", want: "is not so",
		steps: `ben: accept; cuts N ben cy; ann: reject`},
	{name: "it is undone offline, two cuts after the acceptance was seen", start: "is [-not -]so", want: "is not so",
		steps: `ann: note "not "; ben: accept; cuts 2 ann ben cy; cuts N ben cy; ann: revive; ann: unmark "not " deletion`},
	{name: "a verdict is undone while a co-editor is away", start: "¶[-fee is 100 pounds, not more.-]",
		steps: `cy: replace "100" 250; cy: delete ", not more"; cy: mark pounds bold; ben: accept; cuts N ann ben; ben: unhide`,
		want:  "¶[-fee is 250 POUNDS.-]", lateSteps: `ben: insert ¶ "fee is 100 pounds, not more."`, lateWant: "¶fee is 100 pounds, not more.[-250-]"},
	{name: "that undo is made offline, and the co-editor returns first", start: "¶[-fee is 100.-]",
		steps: `cy: replace "100" 250; ben: accept; cuts N ann ben; ben: unhide; cuts N ann cy`,
		want:  "¶[-fee is 250.-]", lateSteps: `ben: insert ¶ "fee is 100."`, lateWant: "¶fee is 100.[-250-]"},
	{name: "an undo meets an offline keep", start: "is [-not -]so", want: "is not so",
		steps: `cy: reject; ben: accept; cuts N ann ben; ben: unhide`, lateSteps: `ben: insert "is " "not "`, lateWant: "is not not so"},
	{name: "an undo with all online", start: "is [-not -]so", want: "is [-not -]so", steps: `ben: accept; cuts N3 ann ben cy; ben: unhide`},
	{name: "early cuts do not shorten the time for an undo", start: "is [-not -]so", want: "is [-not -]so",
		steps: `ben: accept; cuts 1 ann ben cy; cut early; ben: sync; cut early; ben: sync; cut early; ben: sync; cut early; ben: sync; ben: unhide`},
	{name: "a word is typed in a dropped passage, and taken out again", start: "was [-not at all -]guilty", want: "was [-not at all -]guilty",
		steps: `ann: accept; ben: type "not " "really "; cuts N ann cy; cuts N ann ben cy; cy: delete "really "`},
	{name: "an import drops what somebody offline keeps", start: "is [-not -]so very", want: "is not so",
		steps: `ben: reject; cy: drop "not "; cy: hide " very"; cuts N ann cy`},
	{name: "a cell is merged and all is rejected, while a word in it is accepted", start: "¶a·|¶[+good +]day·|", want: "¶a¶good day·|·|",
		steps: `ben: accept; cuts N ben cy; ann: move "¶good day" ¶a; ann: reject`},
	{name: "a verdict comes without its Keep, which follows later", start: "is [-not -]so", want: "is not so",
		steps: `ben: unmark "not " deletion; ann: accept; cuts N ann cy; ben: push; cuts N ann cy; ben: keep "not "`},
	{name: "opposite verdicts", start: "a [-cat-][+dog+]", want: "a catdog", steps: `ann: accept; cuts N ann; ben: reject`},
	{name: "all is accepted, and one word rejected", start: "a [+big red +]cat[+ sat+]", want: "a big red cat sat",
		steps: `ann: reject "red "; cuts N ann; ben: accept`},
	{name: "all is rejected, and one word accepted", start: "a [+big red +]cat[+ sat+]", want: "a red cat",
		steps: `ann: reject; cuts N ann; ben: accept "red "`},
	{name: "all is accepted, and one word deleted by hand", start: "a [+big red +]cat", want: "a big cat",
		steps: `ann: hide "red "; cuts N ann; ben: accept`},
	{name: "all is accepted, and deleted by hand", start: "a [+big red +]cat", want: "a ", steps: `ann: hide "big red cat"; cuts N ann; ben: accept`},
	{name: "all is rejected, and a paragraph moved", start: "¶a[+bc+]¶d[+efghij+]", want: "¶d¶a", steps: `ann: reject; cuts N ann; ben: move ¶abc j`},
	{name: "a sentence is moved out of an accepted deletion", start: "¶[-One. Two.-]¶End.", want: "¶¶End.[- Two.-]",
		steps: `ann: accept; cuts N ann; ben: move " Two." End.`},
	{name: "typing in a rejected insertion", start: "a [+big cat+]", want: "a [+big red cat+]",
		steps: `ann: reject; cuts N ann; ben: type "big " "red "`},
	{name: "a rejection that has seen that typing", start: "a [+big cat+]", want: "a ",
		steps: `ben: type "big " "red "; cuts N ann ben; ann: reject`},
	{name: "part of a cut passage is moved before the paste", start: "¶abc¶d¶e", want: "¶d¶aXbc¶e",
		steps: `ann: hide ¶abc; ben: insert a X; ben: move c e; cuts N3 ann ben; ann: paste d`},
	{name: "a rescue, long after the deletion", start: "¶a¶b¶c", want: "¶c¶a", steps: `ann: hide ¶a¶b; cuts N ann cy; ben: move ¶a c`},
	{name: "two late keepers write on before the log has their Keeps", start: "is [-not -]so", want: "is noot! so",
		steps: `ben: reject; cy: reject; ann: accept; cuts N ann; ben: pull; cy: pull; ben: insert not !; cy: insert no o`},
	{name: "a late keeper writes after a letter that another late laptop deletes", start: "is [-not -]so", want: "is no! so",
		steps: `ben: reject; cy: delete t; ann: accept; cuts N ann; ben: pull; ben: insert not !; cy: sync`},
	{name: "a revived word has its own format, and what has spanned it since", start: "a [-big-] cat", want: "[+a Big c+]at",
		steps: `ann: mark b bold; cuts 1 ann ben cy; ben: reject; ann: accept; cuts N ann cy; ann: mark 0 4 insertion`},
	{name: "its paragraph has been moved since", start: "¶is [-not -]so¶b", want: "¶b¶is not so",
		steps: `ben: reject; ann: accept; cuts N ann cy; ann: move "¶is so" b`},
	{name: "a laptop that left after the closing returns after the revival", start: "is [-not -]so", want: "is not so!",
		steps: `ben: reject; ann: accept; cuts N ann cy; cy: insert so !; cuts N ann ben`},

	// A move cannot name closed or deleted text, which goes with its stored neighbour.
	{name: "a revived word was at the edge of an earlier move", start: "A. [-Not -]so. B. ", want: "B. Not so. A. ", lateWant: "B. so. A. Not ",
		steps: `ann: move "Not so. " "B. "; cuts 1 ann ben cy; ben: reject; ann: accept; cuts N ann cy; ann: move "A. " "so. "`},
	{name: "typing after deleted letters at such an edge", start: "A. Not so. B. ", want: "B. so. A. quite ",
		steps: `ann: move "Not so. " "B. "; cuts 1 ann ben cy; ben: insert "Not " "quite "; ann: delete "Not "; cuts 1 ann cy; cuts N ann cy; ann: move "A. " "so. "`},
}

// No more than eight can undo it, which bounds what a hostile writer can make a character remember.
func TestManyWritersHideOneWordAndUndoThat(t *testing.T) {
	for writers, want := range map[int]string{8: "a cat", 9: "a "} {
		var joins, hides, undos string
		for i := range writers {
			joins += fmt.Sprintf("w%d: sync; ", i)
			hides += fmt.Sprintf("w%d: hide cat; w%[1]d: sync; ", i)
			undos += fmt.Sprintf("; w%d: unhide", i)
		}
		playScenario(t, "a cat", "ann: sync; "+joins+hides+"cut"+undos, 0, want)
	}
}

func TestScenariosOfVerdicts(t *testing.T) {
	t.Parallel()
	for _, s := range verdictScenarios {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			for _, n := range []int{0, 1, 2, 3, 4, 5, 20} {
				story, want := "cuts 2 ann ben cy; "+s.steps, s.want
				if n > 3 {
					story, want = story+"; "+cmp.Or(s.lateSteps, "stats"), cmp.Or(s.lateWant, want)
				}
				playScenario(t, s.start, story, n, want)
			}
		})
	}
}

// playScenario has Ann type a start, plays a story with n cuts under every policy, and checks what all then read.
func playScenario(t *testing.T, start, story string, n int, want string) {
	t.Helper()
	steps := typeMarkedUp("ann", strings.ReplaceAll(start, "¶", "\n"))
	for _, s := range parseSteps(story) {
		for i := range s.args {
			s.args[i] = strings.ReplaceAll(s.args[i], "¶", "\n")
		}
		if s.op != "cuts" {
			steps = append(steps, s)
			continue
		}
		s.args[0] = strings.NewReplacer("N3", fmt.Sprint(min(n, 3)), "N", fmt.Sprint(n)).Replace(s.args[0])
		steps = append(steps, syncsAndCuts(s.number(0), s.args[1:])...)
	}
	steps = append(steps, do("ann", "read"), do("ben", "read"), do("", "settle"))
	w := newWorld(text.Pinned)
	_ = w.take(steps...) // the world remembers it
	if err := underEveryPolicy(steps, w); err != nil {
		t.Errorf("with %d cuts: %v\n%s", n, err, formatSteps(steps))
	} else if got := inNotation(w.devices["ann"].Doc().Delta()); got != want {
		t.Errorf("with %d cuts all read %q, not %q", n, got, want)
	}
}

func syncsAndCuts(cuts int, online []string) (steps []step) {
	for i := range cuts + 1 {
		if i > 0 {
			steps = append(steps, do("", "cut"))
		}
		for j := range 2 * len(online) {
			steps = append(steps, do(online[j%len(online)], "sync"))
		}
	}
	return steps
}

// typeMarkedUp returns the steps that type a text with suggestions.
func typeMarkedUp(by, markedUp string) []step {
	steps, plain := make([]step, 1), ""
	for i, part := range strings.Split(strings.ReplaceAll(markedUp, "]", "["), "[") {
		if i%2 == 1 {
			mark := map[byte]string{'+': insertion, '-': deletion}[part[0]]
			part = part[1 : len(part)-1]
			steps = append(steps, do(by, "mark", utf8.RuneCountInString(plain), utf8.RuneCountInString(part), mark))
		}
		plain += part
	}
	steps[0] = do(by, "insert", 0, plain)
	return steps
}

func inNotation(doc delta.Delta) string {
	var b strings.Builder
	open := [2]string{}
	for _, op := range append(doc, delta.Op{}) {
		var brackets [2]string
		for _, a := range op.Attributes {
			if a.Type == "bold" {
				op.Insert = strings.ToUpper(op.Insert)
			} else if known, ok := map[string][2]string{"comment": {"[", "]"}, insertion: {"[+", "+]"}, deletion: {"[-", "-]"}}[a.Type]; ok {
				brackets = known
			}
		}
		if brackets != open {
			b.WriteString(open[1] + brackets[0])
		}
		open = brackets
		b.WriteString(strings.ReplaceAll(op.Insert, "\n", "¶"))
	}
	return b.String()
}
