package away

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// An act is something that a writer does.
type act func(*text.Doc, text.Author) []text.Edit

func find(d *text.Doc, words string) (at, n int) {
	before, _, found := strings.Cut(d.Text(), words)
	if !found {
		panic(fmt.Sprintf("%q is not in %q", words, d.Text()))
	}
	return len([]rune(before)), len([]rune(words))
}

func replace(old, new string) act {
	return func(d *text.Doc, by text.Author) []text.Edit {
		at, n := find(d, old)
		return must(d.Edit(by, (&delta.Builder{}).Retain(at, nil).Insert(new, nil).Delete(n).Delta()))
	}
}

func typeAfter(words, new string) act {
	return func(d *text.Doc, by text.Author) []text.Edit {
		at, n := find(d, words)
		return must(d.Insert(by, at+n, new))
	}
}

func backspace(words string) act {
	return func(d *text.Doc, by text.Author) []text.Edit {
		at, n := find(d, words)
		return must(d.Delete(by, at, n))
	}
}

func bold(words string) act {
	return func(d *text.Doc, by text.Author) []text.Edit {
		at, n := find(d, words)
		return must(d.Mark(by, at, n, delta.Attribute{Type: "bold", Value: "true"}))
	}
}

func moveToEnd(words string) act {
	return func(d *text.Doc, by text.Author) []text.Edit {
		at, n := find(d, words)
		return must(d.Move(by, at, n, d.Len()))
	}
}

func do(d *text.Doc, replica uint64, acts ...act) (edits []text.Edit) {
	for _, a := range acts {
		edits = append(edits, a(d, text.Author{Replica: replica, Hides: true})...)
	}
	return edits
}

// A writer has a text and its report. The other's text is the log's.
type writer struct {
	*Report
	doc, other *text.Doc
}

func start(shared string) *writer {
	w := &writer{&Report{}, text.New(), text.New()}
	w.receive(0, do(w.other, 2, typeAfter("", shared)))
	return w
}

// receive logs the other's edits and some cuts, and returns the patch that they make to the writer's text.
func (w *writer) receive(cuts int, edits []text.Edit) delta.Delta {
	var patches []delta.Delta
	w.doc.Watch(func(patch delta.Delta) { patches = append(patches, patch) })
	defer w.doc.Watch(nil)
	for _, d := range []*text.Doc{w.doc, w.other} {
		for _, e := range edits {
			must(0, d.Apply(e))
		}
		for range cuts {
			must(d.Compact(d.Pins()))
		}
	}
	return delta.ComposeAll(patches)
}

// misses has the other do something unseen.
func (w *writer) misses(cuts int, acts ...act) *writer {
	mine, was := w.doc.Clone(), Read(w.doc)
	w.Unseen(was, w.doc, w.receive(cuts, do(w.other, 2, acts...)))
	if mine.Unsent() > 0 {
		w.FindStrays(mine, was, w.doc)
	}
	return w
}

func meet(shared string, mine, theirs []act, cuts int) *writer {
	w := start(shared)
	do(w.doc, 1, mine...)
	return w.misses(cuts, theirs...)
}

// reload stores the report, and loads it beside another Doc with the same text.
func (w *writer) reload() *writer {
	var stored Stored
	must(0, json.Unmarshal(must(json.Marshal(w.Store(w.doc))), &stored))
	doc := w.doc.Clone()
	return &writer{stored.Load(doc), doc, w.other}
}

func show(parts []Part) (s string) {
	forms := map[string]string{same: "_", added: "[+_]", removed: "[-_]", formatted: "[*_]", moved: "[>_]", restored: "[^_]"}
	for _, p := range parts {
		s += strings.Replace(forms[p.Kind], "_", p.Text, 1)
	}
	return s
}

func (w *writer) changesShown() string {
	var list []string
	for _, p := range w.View(w.doc).Changes {
		list = append(list, show(p.Parts))
	}
	return strings.Join(list, " | ")
}

func (w *writer) straysShown() string {
	var list []string
	for _, s := range w.View(w.doc).Strays {
		list = append(list, fmt.Sprintf("%s %v %s at %q", s.Kind, s.Mine, show(s.Was), read(w.doc, s.Left)))
	}
	return strings.Join(list, " | ")
}

const story = "\nThe old cat sat.\nIt rained all 😀 night long.\nNobody came, not one of them."

func TestChangesAreListedAsWhatTheyWere(t *testing.T) {
	for want, acts := range map[string][]act{
		"The old [-cat][+dog] [*sat].":                       {replace("cat", "dog"), bold("sat")},
		"Nobody came, not one of them.[>\nThe old cat sat.]": {moveToEnd("\nThe old cat sat.")},
		"The [-old ]cat sat.":                                {replace("old ", "")},
		"The old cat sat[+ down].":                           {typeAfter("sat", " down"), bold("down")},
		"Nobody came, not one of them.[>\nThe old dog sat.] | The old [-cat][+dog] sat.":                         {replace("cat", "dog"), moveToEnd("\nThe old dog sat.")},
		"[-\nThe old cat sat.]\nIt rained all 😀 night long.\nNobody came, not one of them.[+\nThe old cat sat.]": {replace("\nThe old cat sat.", ""), typeAfter("them.", "\nThe old cat sat.")},
	} {
		for _, cuts := range []int{0, 1, 5} {
			w := meet(story, nil, acts, cuts)
			got := w.changesShown()
			if again := w.reload().changesShown(); again != got {
				t.Errorf("%q is %q once it has been stored", got, again)
			}
			if got != want {
				t.Errorf("after %d cuts the changes are %q, and not %q", cuts, got, want)
			}
		}
	}
}

func TestChangesAreJoinedAndFollowTheWritersOwn(t *testing.T) {
	w := start(story).misses(0, replace("cat", "d")).misses(1, typeAfter("old d", "ogx")).misses(1, backspace("x"), bold("sat"))
	do(w.doc, 1, typeAfter("\n", "Look! "), moveToEnd("\nLook! The old dog sat."))
	w.receive(5, nil)
	if got := w.changesShown(); got != "Look! The old [-cat][+dog] [*sat]." || w.View(w.doc).Changes[0].From < len("\nIt rained all") {
		t.Errorf("the changes are %q", got)
	}
}

func TestAnUndoneDeletionIsNoChangeUnlessTheWriterSawIt(t *testing.T) {
	for want, sawIt := range map[string]bool{"": false, "The [^old ]cat sat.": true} {
		w := start(story)
		passage := w.other.Passage(find(w.other, "old "))
		if w.misses(0, replace("old ", "")); sawIt {
			w.DismissChanges()
		}
		w.misses(1, func(d *text.Doc, by text.Author) []text.Edit { return must(d.Unhide(by, passage, 2, text.Claim{})) })
		if got := w.changesShown(); got != want {
			t.Errorf("the changes are %q, and not %q", got, want)
		}
	}
}

func TestMergesToLookAtAreShownToEitherWriter(t *testing.T) {
	const a, b, c = "\nAa aa.", "\nBb bb bb.", "\nCc cc cc cc cc cc cc."
	for _, x := range []struct {
		first, other  []act
		merged, stray string
	}{
		{[]act{typeAfter("Aa ", "big ")}, []act{replace(a, "")}, "big " + b + c, `stranded %v Aa [+big ]aa. at "big "`},
		{
			[]act{replace("Aa", "Dog"), replace("aa", "rug")}, []act{replace(a, "")}, "Dogrug" + b + c,
			`stranded %v [-Aa][+Dog] [-aa][+rug]. at "Dogrug"`,
		},
		{[]act{replace(a+b, "")}, []act{moveToEnd(a)}, c + a, "returned %v [-" + a + b + `] at "\nAa aa."`},
		{[]act{moveToEnd(a)}, []act{backspace(a + b)}, c, "vanished %v Cc cc cc cc cc cc cc.[>" + a + `] at ""`},
		{
			[]act{typeAfter(a, "X"), moveToEnd(a + "X")}, []act{replace(a, "")}, b + c + "X",
			`stranded %[1]v Aa aa.[+X] at "X" | vanished %[1]v Cc cc cc cc cc cc cc.[>` + a + `]X at ""`,
		},
		{[]act{moveToEnd(b)}, []act{backspace("\nB")}, a + c + b[2:], "joined %v Cc cc cc cc cc cc cc.[>" + b + `] at "b bb bb."`},
	} {
		for _, cuts := range []int{0, 1, 5} {
			for mine, w := range map[bool]*writer{true: meet(a+b+c, x.first, x.other, cuts), false: meet(a+b+c, x.other, x.first, cuts)} {
				want := fmt.Sprintf(x.stray, mine)
				if got := w.straysShown(); w.doc.Text() != x.merged || got != want || w.reload().straysShown() != want {
					t.Errorf("after %d cuts it reads %q, with the strays\n     %q\nand not %q", cuts, w.doc.Text(), got, want)
				}
			}
		}
	}
}

func TestEditsThatLandWellAreNotPointedOut(t *testing.T) {
	const first, second = "\nThe old cat sat.", "\nIt rained all 😀 night long."
	for i, c := range [][2]act{
		{typeAfter("The ", "big "), replace("rained", "snowed")},
		{typeAfter("The ", "big "), replace("cat", "dog")},
		{typeAfter("sat.", " More."), replace(second, "")},
		{typeAfter("long.", "\nA new one."), replace(second, "")},
		{replace("old ", ""), replace(first, "")},
		{replace("cat", "dog"), moveToEnd(first)},
		{replace("old ", ""), moveToEnd(first)},
		{typeAfter("sat.", " More."), moveToEnd(first)},
		{bold("cat"), moveToEnd(first)},
		{moveToEnd(first), moveToEnd(first)},
		{replace("old cat sat", ""), typeAfter("them.", " The old cat sat.")},
	} {
		for _, w := range []*writer{meet(story, c[:1], c[1:], 1), meet(story, c[1:], c[:1], 1)} {
			if got := w.straysShown(); got != "" {
				t.Errorf("case %d has the strays %s", i, got)
			}
		}
	}
}

func TestAStrayFollowsItsWordsAndGoesWithThem(t *testing.T) {
	w := meet(story, []act{typeAfter("old ", "grey ")}, []act{replace("The old cat sat.", "")}, 1)
	do(w.doc, 1, moveToEnd("grey "))
	if left := w.View(w.doc).Strays[0].Left; left.To != w.doc.Len() || left.len() != len("grey ") {
		t.Errorf("it is at %v", left)
	}
	if do(w.doc, 1, replace("grey ", "")); w.straysShown() != "" || len(w.Store(w.doc).Strays) > 0 {
		t.Error("a stray whose words are gone is still listed")
	}
}

func TestAReportOfAnEarlierReleaseIsRead(t *testing.T) {
	var stored Stored
	must(0, json.Unmarshal([]byte(`{"Back":[{"retain":5},{"insert":"young"},{"delete":3},{"retain":5},{"retain":3,"attributes":{"reformatted":true}}],
		"Strays":[{"ID":2,"Mine":true,"Was":[{"kind":"added","text":"cat"}],"Edits":[{"Typed":true,"Left":{"from":9,"to":12},"OldSum":1,"Before":"","After":""}]}],
		"MoreChanges":false,"MoreStrays":false,"Revision":2}`), &stored))
	w := start(story)
	w.Report = stored.Load(w.doc)
	if changes, strays := w.changesShown(), w.straysShown(); changes != "The [-young][+old] cat [*sat]." || strays != `stranded true [+cat] at "cat"` {
		t.Errorf("it has %q and %q", changes, strays)
	}
}

func TestAReportIsBounded(t *testing.T) {
	line := "\nSome words here.\n" + strings.Repeat("kept ", 20)
	each := func(op func(*delta.Builder)) []act {
		return []act{func(d *text.Doc, by text.Author) []text.Edit {
			var patch delta.Builder
			for range 2000 {
				op(&patch)
			}
			return must(d.Edit(by, patch.Delta()))
		}}
	}
	w := meet(strings.Repeat(line, 2000),
		each(func(b *delta.Builder) { b.Retain(6, nil).Insert("typed ", nil).Retain(len(line)-6, nil) }),
		each(func(b *delta.Builder) { b.Retain(1, nil).Delete(16).Retain(len(line)-17, nil) }), 0)
	if v := w.View(w.doc); !v.MoreChanges || !v.MoreStrays || len(v.Strays) != mostStrays || len(v.Changes) > mostChanges {
		t.Errorf("it has %d changes and %d strays", len(v.Changes), len(v.Strays))
	}
}

// Every letter is a different one, so each can be followed.
func TestRandomReportsListJustWhatHasComeAndGone(t *testing.T) {
	kinds := map[string]int{}
	for seed := range uint64(1500) {
		random, letter := rand.New(rand.NewPCG(seed, 0)), rune(0x4e00)
		letters := func(n int) (s string) {
			for range n {
				letter++
				s += string(letter)
			}
			return s
		}
		anything := func(d *text.Doc, by text.Author) []text.Edit {
			at := random.IntN(d.Len() + 1)
			n := min(random.IntN(9), d.Len()-at)
			switch random.IntN(4) {
			case 0:
				return must(d.Move(by, at, n, random.IntN(d.Len()+1)))
			case 1:
				return must(d.Delete(by, at, n))
			case 2:
				return must(d.Hide(by, at, n, text.Claim{}))
			}
			return must(d.Insert(by, at, letters(1+n)))
		}
		w := start(letters(40))
		do(w.doc, 1, slices.Repeat([]act{anything}, random.IntN(3))...)
		before := w.doc.Text()
		for range 1 + random.IntN(3) {
			w.misses(random.IntN(3), slices.Repeat([]act{anything}, 1+random.IntN(3))...)
		}
		listed := map[string]string{}
		for _, passage := range w.View(w.doc).Changes {
			for _, part := range passage.Parts {
				listed[part.Kind] += part.Text
				kinds[part.Kind]++
			}
		}
		for _, s := range w.View(w.doc).Strays {
			kinds[s.Kind]++
		}
		for r := rune(0x4e01); r <= letter; r++ {
			had, has := strings.ContainsRune(before, r), strings.ContainsRune(w.doc.Text(), r)
			came, went := strings.ContainsRune(listed[added]+listed[restored], r), strings.ContainsRune(listed[removed], r)
			if has && !had && !came || had && !has && !went || came && !has || went && !had || had && has && came != went {
				t.Fatalf("seed %d: from %q to %q, %c is misreported in %q", seed, before, w.doc.Text(), r, w.changesShown())
			}
		}
	}
	for _, kind := range []string{added, removed, moved, stranded, returned, vanished} {
		if kinds[kind] < 10 {
			t.Errorf("only %d were %s", kinds[kind], kind)
		}
	}
}
