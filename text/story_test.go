package text_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/flaw"
	"github.com/stetsync/stet/text"
)

var (
	bold   = delta.Attribute{Type: "bold", Value: "true"}
	italic = delta.Attribute{Type: "italic", Value: "true"}
)

func link(url string) delta.Attribute { return delta.Attribute{Type: "link", Value: delta.Quote(url)} }
func comment(id string) delta.Attribute {
	return delta.Attribute{Type: "comment", Name: id, Value: "true"}
}
func no(a delta.Attribute) delta.Attribute { return delta.Attribute{Type: a.Type, Name: a.Name} }

// show writes formatted text as in "plain [bold italic|formatted]", with a link's URL or a comment's id for its type.
func show(d delta.Delta) string {
	var b strings.Builder
	for _, op := range d {
		var marks []string
		for _, a := range op.Attributes {
			switch {
			case a.Name != "":
				marks = append(marks, a.Name)
			case a.Value != "true":
				marks = append(marks, strings.Trim(a.Value, `"`))
			default:
				marks = append(marks, a.Type)
			}
		}
		if marks == nil {
			b.WriteString(op.Insert)
		} else {
			fmt.Fprintf(&b, "[%s|%s]", strings.Join(marks, " "), op.Insert)
		}
	}
	return b.String()
}

func (l *laptop) find(words string) int {
	before, _, found := strings.Cut(l.Text(), words)
	require(found, "%q is not in %q", words, l.Text())
	return len([]rune(before))
}

func (l *laptop) typeAfter(words, s string)             { l.insert(l.find(words)+len(words), s) }
func (l *laptop) erase(words string)                    { l.delete(l.find(words), len(words)) }
func (l *laptop) style(words string, a delta.Attribute) { l.mark(l.find(words), len(words), a) }

// begin returns two laptops that show the text, at a cut that has forgotten who typed it.
func begin(s string) (w *world, ann, bob *laptop) {
	w = newWorld(text.Pinned)
	ann, bob = w.join(), w.join()
	ann.insert(0, s)
	w.settle()
	return w, ann, bob
}

// passTime takes some cuts that only the given laptops hear of.
func (w *world) passTime(present ...*laptop) {
	for range 3 {
		for _, l := range present {
			l.push(all)
		}
		w.cut()
		for _, l := range present {
			l.pull(all)
		}
	}
}

// expect checks that everyone ends up reading this, that the replay does, and that nothing dead is left.
func (w *world) expect(t *testing.T, want string) {
	t.Helper()
	w.settle()
	for _, l := range w.laptops {
		if got := show(l.Delta()); got != want {
			t.Fatalf("%s reads %q, want %q", l.name, got, want)
		}
		l.check()
	}
	if s := w.doc.Stats(); s.Tombstones+s.Roots > 0 {
		t.Errorf("history survives: %+v", s)
	}
}

// These follow the examples in "Peritext: A CRDT for Collaborative Rich Text Editing" (Litt, Lim, Kleppmann and van
// Hardenberg, 2022). Ann and Bob edit at once. Bob's edits outrank Ann's unless she has passed a cut that he has not.
func TestPeritextExamples(t *testing.T) {
	type act = func(*laptop)
	style := func(words string, a delta.Attribute) act { return func(l *laptop) { l.style(words, a) } }
	typing := func(words, s string) act { return func(l *laptop) { l.typeAfter(words, s) } }
	for _, c := range []struct {
		name            string
		first, ann, bob act
		want            string
	}{
		{"both insert", nil, typing("The ", "quick "), typing("jumped", " high"), "The quick fox jumped high."},
		{"text typed into what turns bold is bold", nil, style("The fox jumped.", bold), typing("The ", "brown "), "[bold|The brown fox jumped.]"},
		{"overlapping bolds join", nil, style("The fox", bold), style("fox jumped.", bold), "[bold|The fox jumped.]"},
		{"bold and italic overlap", nil, style("The fox", bold), style("fox jumped.", italic), "[bold|The ][bold italic|fox][italic| jumped.]"},
		{"of two links one wins", nil, style("The fox", link("a")), style("fox jumped", link("b")), "[a|The ][b|fox jumped]."},
		{"bold against unbold", style("The fox jumped.", bold), style("fox jumped.", no(bold)), style("jumped", bold), "[bold|The ]fox [bold|jumped]."},
		{"comments overlap", nil, style("The fox", comment("a")), style("fox jumped", comment("b")), "[a|The ][a b|fox][b| jumped]."},
		{"bold grows at its end only", style("fox", bold), typing("The ", "sly "), typing("fox", "es"), "The sly [bold|foxes] jumped."},
		{"a link does not grow", style("fox", link("a")), typing("The ", "sly "), typing("fox", "es"), "The sly [a|fox]es jumped."},
		{"nor past its deleted end", style("fox jumped", link("a")), func(l *laptop) { l.erase("jumped"); l.typeAfter("fox ", "ran") },
			typing("The ", "sly "), "The sly [a|fox ]ran."},
	} {
		for _, late := range []bool{false, true} {
			t.Run(fmt.Sprint(c.name, ", Bob late: ", late), func(t *testing.T) {
				w, ann, bob := begin("The fox jumped.")
				if c.first != nil {
					c.first(ann)
					w.sync()
				}
				c.ann(ann)
				if c.bob(bob); late {
					w.passTime(ann)
				}
				w.expect(t, c.want)
			})
		}
	}
}

func TestAParagraphStyleSitsOnItsLineBreak(t *testing.T) {
	w, ann, bob := begin("One\nTwo\n")
	ann.mark(0, 8, delta.Attribute{Type: "block", Value: "1"})
	bob.typeAfter("One\n", "New\n")
	w.passTime(ann)
	w.expect(t, "One[1|\n]New\nTwo[1|\n]")
}

// "ab" is bold up to c, and c is deleted. Bob, away, has typed on both sides of c. Whichever live neighbour a cut
// moved the mark's end to, one of his letters would read wrongly.
func TestRewritingAMarkAtTheCutIsWrong(t *testing.T) {
	for _, c := range []struct {
		end     text.Name
		through bool
		want    string
	}{
		{text.Name{Number: 3}, false, "[bold|abX]Yd"}, // as written: before c
		{text.Name{Number: 2}, true, "[bold|ab]XYd"},  // moved left: through b
		{text.Name{Number: 4}, false, "[bold|abXY]d"}, // moved right: before d
	} {
		w, ann, bob := begin("abcd")
		bob.typeAfter("c", "Y")
		bob.typeAfter("b", "X")
		must(w.append("carol", text.Edit{Stamp: text.Stamp{Cut: ann.Cut(), Era: 1, Tick: 1, Replica: 9}, Kind: text.Mark,
			At: text.Name{Number: 1}, End: c.end, Through: c.through, Key: text.Key{Type: "bold"}, Value: "true"}))
		ann.erase("c")
		w.passTime(ann)
		if got := show(w.doc.Delta()); got != "[bold|ab]d" {
			t.Fatalf("at the cut all three should read alike, but one reads %q", got)
		}
		w.expect(t, c.want)
	}
}

// Each story needs one rule of compaction, and goes wrong in the given way without it.
func TestWhyEachRuleIsNeeded(t *testing.T) {
	for _, c := range []struct {
		flaw        flaw.Flaw
		story       func(w *world, ann, bob *laptop)
		want, wrong string
	}{
		{flaw.WrongSiblings, func(w *world, ann, bob *laptop) {
			bob.typeAfter("a", "X")
			w.passTime(ann)
			ann.typeAfter("a", "n") // under a newer cut, so it goes ahead of X
		}, "anXb", "aXnb"},
		{flaw.NoRoots, func(w *world, ann, bob *laptop) {
			bob.typeAfter("a", "X")
			w.passTime(ann)
			ann.typeAfter("a", "n")
			ann.style("n", bold) // from n up to b, which is where X will land
			ann.erase("n")
		}, "a[bold|X]b", "aXb"},
		{flaw.ForgetRemovals, func(w *world, ann, bob *laptop) {
			bob.style("ab", bold)
			w.passTime(ann)
			ann.style("b", no(bold))
		}, "[bold|a]b", "[bold|ab]"},
		{flaw.LateArrivals, func(w *world, ann, bob *laptop) {
			bob.typeAfter("a", "X")
			bob.typeAfter("X", "Y")
			w.passTime(ann)
			bob.push(1) // X arrives late, and Y is still on its way
			ann.pull(all)
			ann.erase("X")
		}, "aYb", "ab"},
		{flaw.ForgetAPin, func(w *world, ann, bob *laptop) {
			ann.insert(0, "12")
			w.passTime(ann)
			w.join().typeAfter("1", "X") // a second laptop leaves, with another numbering
			w.passTime(ann)
			ann.erase("1")
		}, "X2ab", "2Xab"},
	} {
		for _, flawed := range []bool{false, true} {
			t.Run(fmt.Sprint(c.flaw, ": ", flawed), func(t *testing.T) {
				w, ann, bob := begin("ab")
				if flawed {
					defer flaw.Plant(t, c.flaw)()
				}
				c.story(w, ann, bob)
				w.passTime(ann)
				if !flawed {
					w.expect(t, c.want)
					return
				}
				for _, l := range w.laptops {
					for _, e := range l.edits[l.pushed:] {
						_ = w.doc.Apply(e)
					}
				}
				if got := show(w.doc.Delta()); got != c.wrong {
					t.Errorf("with the flaw it reads %q, want %q", got, c.wrong)
				}
			})
		}
	}
}

// Everyone has seen T deleted, yet its tombstone must stay: it is what stops X from passing over N.
func TestATombstoneStopsAnInsert(t *testing.T) {
	w, ann, bob := begin("PT")
	carol := w.join()
	for range 3 { // Bob's clock runs ahead
		bob.style("P", no(bold))
	}
	bob.typeAfter("T", "N")
	ann.erase("T")
	ann.push(all)
	carol.pull(all)
	carol.typeAfter("P", "X")
	w.passTime(ann, bob)
	w.expect(t, "PXN")
}

func scaled(n int) int {
	if testing.Short() {
		return n / 50
	}
	return n
}

// Bob's inserts, all at one spot, arrive across many cuts. Each must pass over all that Ann has typed there since.
func TestManyMergesAtOneSpotAcrossCuts(t *testing.T) {
	for _, cuts := range []int{1, 20} {
		t.Run(fmt.Sprint(cuts), func(t *testing.T) { mergeAtOneSpot(t, cuts) })
	}
}

func mergeAtOneSpot(t *testing.T, cuts int) {
	each := scaled(100_000) / cuts
	w, ann, bob := begin("<>")
	ann.Watch(nil)
	bob.Watch(nil)
	letter := func(i int) string { return string(rune('a' + i%26)) }
	for i := range cuts * each {
		bob.insert(1, strings.ToUpper(letter(i)))
	}
	w.passTime(ann)
	for range cuts {
		for i := range each {
			ann.insert(1, letter(i))
		}
		ann.push(all)
		bob.push(each)
		w.cut()
		ann.pull(all)
	}
	bob.seen = len(w.log)
	bob.reopen(w.doc)

	// Newest first, and all of Ann's outrank all of Bob's.
	var want strings.Builder
	for i := cuts*each - 1; i >= 0; i-- {
		want.WriteString(letter(i % each))
	}
	for i := cuts*each - 1; i >= 0; i-- {
		want.WriteString(strings.ToUpper(letter(i)))
	}
	if got := ann.Text(); got != "<"+want.String()+">" || bob.Text() != got {
		t.Error("the letters are out of order")
	}
}

// Every mark is made again and again between new characters, which are then deleted, while a laptop stays away. So each
// needs retention roots, and each time other ones.
func TestMarksThatKeepLosingTheirBoundariesDoNotGrow(t *testing.T) {
	marks, cuts := *marksFlag, 200
	if testing.Short() {
		marks, cuts = 100, 40
	}
	const word = "abbz " // marked over bb
	markOf := func(i int) delta.Attribute { return []delta.Attribute{bold, link("x"), comment(fmt.Sprint(i))}[i%3] }
	d, me := text.New(), text.Author{Replica: 1}
	log := func(edits []text.Edit, err error) {
		must(err)
		for _, e := range edits {
			must(d.Apply(e))
		}
	}
	log(d.Insert(me, 0, strings.Repeat(word, marks)))
	for i := range marks {
		log(d.Mark(me, i*len(word)+1, 2, markOf(i)))
	}
	cut := func(pins ...uint32) {
		_, err := d.Compact(pins)
		must(err)
	}
	cut()
	want, away := d.Delta(), d.Cut()
	cut(away)

	const turns = 10 // cuts in which every mark has a turn
	halfway, bytesHalfway := text.Stats{}, 0
	for n := 1; n <= cuts; n++ {
		for i := n % turns; i < marks; i += turns {
			at := i * len(word)
			log(d.Insert(me, at+3, ">|"))
			log(d.Insert(me, at+1, "<"))
			log(d.Mark(me, at+1, 4, markOf(i))) // from "<", through ">" or up to "|"
			log(d.Delete(me, at+4, 2))
			log(d.Delete(me, at+1, 1))
		}
		if cut(away, d.Cut()); n%(cuts/10) == 0 && testing.Verbose() {
			t.Logf("cut %d: %d roots in %d bytes", n, d.Stats().Roots, len(d.Snapshot()))
		}
		if n == cuts/2 {
			halfway, bytesHalfway = d.Stats(), len(d.Snapshot())
		}
	}
	if end, size := d.Stats(), len(d.Snapshot()); end != halfway || end.Roots < marks || size > bytesHalfway+bytesHalfway/50+16 {
		t.Errorf("it grew from %+v in %d bytes to %+v in %d", halfway, bytesHalfway, end, size)
	}
	t.Logf("after %d cuts: %+v in %d bytes; after %d: %d bytes", cuts/2, halfway, bytesHalfway, cuts, len(d.Snapshot()))
	cut()
	if s := d.Stats(); s != (text.Stats{Live: marks * len(word), MarkRuns: marks}) || !d.Delta().Equal(want) {
		t.Errorf("once the laptop is back it reads differently, or holds %+v", s)
	}
}

// However long a laptop is away it holds only the records that it saw, and at most a root beside each that is kept.
func TestAnAbsentLaptopHoldsOnlyWhatItSaw(t *testing.T) {
	const length = 50
	rnd := rand.New(rand.NewPCG(1, 0))
	w, ann, bob := begin(strings.Repeat("a", length))
	bob.insert(length/2, "X")
	for step := range scaled(20_000) {
		ann.insert(rnd.IntN(length), "b")
		ann.delete(rnd.IntN(length), 1)
		ann.mark(rnd.IntN(length-5), 1+rnd.IntN(5), []delta.Attribute{bold, no(bold)}[rnd.IntN(2)])
		if step%50 == 0 {
			w.passTime(ann)
			if s := w.doc.Stats(); s.Tombstones > length || s.Roots > 2*length {
				t.Fatalf("step %d: %+v", step, s)
			}
		}
	}
	w.settle()
	bob.check()
}

// Each change of style while drafting at the end is a mark up to the edge of the text. By the time of its echo it
// covers all that was typed later.
func TestTheEchoOfALongDraft(t *testing.T) {
	w, ann, _ := begin("")
	ann.Watch(nil)
	words := scaled(30_000)
	for i := range words {
		ann.insert(ann.Len(), "ab")
		ann.mark(ann.Len()-2, 2, []delta.Attribute{bold, no(bold)}[i%2])
	}
	for i, e := range ann.edits {
		must(errors.Join(w.doc.Apply(e), ann.Apply(e)))
		if i%words == words-1 && !bytes.Equal(ann.Snapshot(), w.doc.Snapshot()) {
			t.Fatalf("after %d echoes the logged states differ", i+1)
		}
	}
	if show(ann.Delta()) != strings.Repeat("[bold|ab]ab", words/2) {
		t.Error("it reads wrongly")
	}
}
