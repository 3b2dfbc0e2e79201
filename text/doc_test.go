package text_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

func TestAnInvalidEditChangesNothing(t *testing.T) {
	w, ann, _ := begin("abc")
	ann.insert(3, "d")
	ann.push(all)
	ann.pull(all)
	ann.insert(4, "e") // unsent
	cut, d, e := ann.Cut(), ann.edits[1].Stamp, ann.edits[2].Stamp
	stamp, number := text.Stamp{Cut: cut, Era: 1, Tick: 1, Replica: 9}, func(n uint32) text.Name { return text.Name{Number: n} }
	mark := func(from, to uint32, value string) text.Edit {
		return text.Edit{Stamp: stamp, Kind: text.Mark, At: number(from), End: number(to), Key: text.Key{Type: "bold"}, Value: value}
	}
	remove := func(spans ...text.Span) text.Edit { return text.Edit{Stamp: stamp, Kind: text.Delete, Spans: spans} }
	for name, bad := range map[string]text.Edit{
		"a released pin":        {Stamp: text.Stamp{Era: 1, Tick: 9, Replica: 9}, Text: "x"},
		"a future cut":          {Stamp: text.Stamp{Cut: math.MaxUint32, Era: 1, Tick: 1}, Text: "x"},
		"an absurd tick":        {Stamp: text.Stamp{Cut: cut, Era: 1, Tick: math.MaxUint32}, Text: "x"},
		"era 0":                 {Stamp: text.Stamp{Cut: cut, Tick: 1}, Text: "x"},
		"a name of another era": {Stamp: text.Stamp{Cut: cut, Era: 3, Tick: 1}, At: text.Name{Stamp: text.Stamp{Cut: cut, Era: 2, Replica: d.Replica, Tick: d.Tick}}, Text: "x"},
		"invalid UTF-8":         {Stamp: stamp, Text: "\xff"},
		"an unknown kind":       {Stamp: stamp, Kind: 7},
		"an unknown number":     {Stamp: stamp, At: number(4), Text: "x"},
		"an unknown stamp":      {Stamp: stamp, At: text.Name{Stamp: text.Stamp{Cut: cut, Era: 1, Tick: 1, Replica: 5}}, Text: "x"},
		"a renumbered stamp":    {Stamp: stamp, At: text.Name{Stamp: ann.edits[0].Stamp}, Text: "x"},
		"a higher stamp":        {Stamp: text.Stamp{Cut: cut, Era: 1, Tick: 1}, At: text.Name{Stamp: d}, Text: "x"},
		"one bad span of two":   remove(text.Span{From: number(1), Len: 1}, text.Span{From: number(3), Len: 2}),
		"an absurd length":      remove(text.Span{From: number(1), Len: math.MaxUint32}),
		"a reversed range":      mark(3, 1, "true"),
		"an empty range":        mark(2, 2, "true"),
		"a value not JSON":      mark(1, 2, `"a"b"`),
	} {
		if bad.Check() == nil { // it uses up its stamp
			_ = ann.Apply(text.Edit{Stamp: bad.Stamp, Kind: text.Delete, Spans: []text.Span{{From: number(99), Len: 1}}})
		}
		before, reading := ann.Snapshot(), ann.Delta()
		err := ann.Apply(bad)
		if !errors.Is(err, text.ErrInvalid) || errors.Is(err, text.ErrReleased) != (name == "a released pin") {
			t.Errorf("%s: %v", name, err)
		}
		if !bytes.Equal(ann.Snapshot(), before) || !ann.Delta().Equal(reading) {
			t.Errorf("%s changed the document", name)
		}
	}
	afterUnsent := text.Edit{Stamp: text.Stamp{Cut: cut, Era: 9, Tick: 9, Replica: 9}, At: text.Name{Stamp: e}, Text: "x"}
	if ann.Apply(afterUnsent) == nil || w.doc.Apply(afterUnsent) == nil || ann.Era() != 9 {
		t.Errorf("a logged edit named an unsent character, or left the era at %d", ann.Era())
	}
}

func TestTheLogOverrulesUnsentEdits(t *testing.T) {
	firstLetter := []text.Span{{From: text.Name{Number: 1}, Len: 1}}
	for name, c := range map[string]struct {
		logged func(unsent []text.Edit) text.Edit
		want   string
	}{
		"another edit with the same stamp": {func(u []text.Edit) text.Edit {
			return text.Edit{Stamp: u[2].Stamp, Kind: text.Delete, Spans: firstLetter}
		}, "ZbXY"},
		"an insert with the same stamp":      {func(u []text.Edit) text.Edit { return text.Edit{Stamp: u[1].Stamp, Text: "!"} }, "!ab"},
		"an echo ahead of an earlier insert": {func(u []text.Edit) text.Edit { return u[1] }, "Zab"},
		"an insert that takes its ticks": {func(u []text.Edit) text.Edit {
			u[0].Stamp.Tick++
			return text.Edit{Stamp: u[0].Stamp, Text: "!"}
		}, "Z!ab"},
		"an echo ahead of what it names": {func(u []text.Edit) text.Edit { return u[2] }, "ZabXY"},
	} {
		t.Run(name, func(t *testing.T) {
			w, ann, _ := begin("ab")
			ann.insert(2, "XY")
			ann.insert(0, "Z")
			ann.style("XY", italic)
			e := c.logged(ann.edits[1:])
			if got, want := ann.Apply(e), w.doc.Apply(e); (got == nil) != (want == nil) {
				t.Errorf("the laptop says %v, and the service %v", got, want)
			}
			must(ann.Verify())
			if ann.Text() != c.want || !ann.mirror.Equal(ann.Delta()) || !bytes.Equal(ann.Snapshot(), w.doc.Snapshot()) {
				t.Errorf("it reads %q and was told %q, want %q and the service's state", show(ann.Delta()), show(ann.mirror), c.want)
			}
		})
	}
}

func TestACutNeverDropsAnUnsentEdit(t *testing.T) {
	_, ann, _ := begin("ab")
	ann.insert(1, "X")
	cut := ann.Cut()
	if _, err := ann.Compact(nil); !errors.Is(err, text.ErrReleased) || ann.Text() != "aXb" || ann.Cut() != cut {
		t.Errorf("got %v and %q", err, ann.Text())
	}
	for _, pins := range [][]uint32{{0, cut}, {cut, cut}, {cut, cut + 1}} {
		if _, err := ann.Compact(pins); err == nil {
			t.Errorf("it kept %v, having only %v", pins, ann.Pins())
		}
	}
}

func TestBadLocalEditsChangeNothing(t *testing.T) {
	_, ann, _ := begin("abc")
	me := ann.author
	for i, try := range []func() ([]text.Edit, error){
		func() ([]text.Edit, error) { return ann.Insert(me, 4, "x") },
		func() ([]text.Edit, error) { return ann.Insert(me, 0, "\xff") },
		func() ([]text.Edit, error) { return ann.Delete(me, 1, math.MaxInt) },
		func() ([]text.Edit, error) { return ann.Delete(me, -1, 1) },
		func() ([]text.Edit, error) { return ann.Mark(me, 0, 1, delta.Attribute{Type: "", Value: "true"}) },
		func() ([]text.Edit, error) { return ann.Mark(me, 0, 1, comment("")) },
		func() ([]text.Edit, error) { return ann.Mark(me, 0, 1, delta.Attribute{Type: "link", Value: "x"}) },
		func() ([]text.Edit, error) { return ann.Edit(me, delta.Delta{{Insert: "x"}, {Retain: 2}, {Delete: 2}}) },
		func() ([]text.Edit, error) { return ann.Edit(me, delta.Delta{{Insert: "x"}, {Retain: -1}}) },
		func() ([]text.Edit, error) { return ann.Edit(me, delta.Delta{{Insert: "x", Delete: 1}}) },
	} {
		if edits, err := try(); err == nil || edits != nil || ann.Text() != "abc" || ann.Unsent() != 0 {
			t.Errorf("case %d: %v, %v, %q", i, edits, err, ann.Text())
		}
	}
}

func TestLargeEditsAreSplit(t *testing.T) {
	w, ann, bob := begin("")
	ann.Watch(nil)
	bob.Watch(nil)
	ann.insert(0, strings.Repeat("世", text.MaxText))
	for i := range text.MaxSpans {
		ann.insert(2*i, "x")
	}
	pasted := len(ann.edits) - text.MaxSpans
	ann.delete(0, ann.Len())
	if deletions := len(ann.edits) - text.MaxSpans - pasted; pasted != 4 || deletions != 2 {
		t.Errorf("the paste took %d edits and the deletion %d", pasted, deletions)
	}
	w.expect(t, "")
}

func TestTypingAtTheEndOfAHalfArrivedPasteBreaksNothingInIt(t *testing.T) {
	for _, unit := range []string{"\nThree whole words.", "Abcdef "} {
		w, ann, bob := begin("")
		paste := strings.Repeat(unit, text.MaxText/len(unit)+10)
		ann.insert(0, paste)
		ann.push(1)
		bob.pull(all)
		arrived := bob.Text()
		if arrived == paste || !strings.HasSuffix(arrived, unit) {
			t.Fatalf("the first part has %d of %d bytes, and ends with %q", len(arrived), len(paste), arrived[len(arrived)-20:])
		}
		bob.insert(bob.Len(), "Mine.")
		bob.push(all)
		ann.push(all)
		if rest := strings.ReplaceAll(w.doc.Text(), unit, ""); rest != "Mine." || w.doc.Len() != len(paste)+len(rest) {
			t.Errorf("besides whole copies of %q, the text has %q", unit, rest)
		}
	}
}

// A newline opens a paragraph, and has its format.
func TestAParagraphAddedToAHalfArrivedPasteTakesNoWordsOfIt(t *testing.T) {
	const paragraph = "\nThree whole words."
	w, ann, bob := begin("")
	ann.insert(0, strings.Repeat(paragraph, text.MaxText/len(paragraph)+10))
	ann.push(1)
	bob.pull(all)
	bob.insert(bob.Len(), "\nMine.")
	bob.push(all)
	ann.push(all)
	if rest := strings.ReplaceAll(w.doc.Text(), paragraph, ""); rest != "\nMine." {
		t.Errorf("besides the pasted paragraphs, the text has %q", rest)
	}
}

func TestEditWritesNoNeedlessMarks(t *testing.T) {
	_, ann, _ := begin("ab")
	ann.style("a", bold)
	for _, c := range []struct {
		op    delta.Op
		edits int
	}{
		{delta.Op{Insert: "x", Attributes: delta.Attributes{bold}}, 1},
		{delta.Op{Retain: 1, Attributes: delta.Attributes{bold, no(italic)}}, 0},
		{delta.Op{Insert: "y"}, 4}, // two are the fence of its one mark
		{delta.Op{Insert: "z", Attributes: delta.Attributes{bold, link("u")}}, 2},
	} {
		if edits, err := ann.Edit(ann.author, delta.Delta{{Retain: 1}, c.op}); err != nil || len(edits) != c.edits {
			t.Errorf("%v took %d edits, want %d: %v", c.op, len(edits), c.edits, err)
		}
	}
	if got := show(ann.Delta()); got != "[bold|a][bold u|z]y[bold|x]b" {
		t.Error(got)
	}
}

func TestAPasteTakesOneEditForEachMark(t *testing.T) {
	_, ann, _ := begin("ab")
	edits, err := ann.Edit(ann.author, delta.Delta{
		{Retain: 2}, {Insert: "c", Attributes: delta.Attributes{bold}}, {Insert: "d", Attributes: delta.Attributes{bold, link("u")}}, {Insert: "e"},
	})
	if got := show(ann.Delta()); err != nil || len(edits) != 3 || got != "ab[bold|c][bold u|d]e" {
		t.Errorf("%d edits made %s: %v", len(edits), got, err)
	}
}

func TestACommentIsTheOneThatShows(t *testing.T) {
	w, ann, bob := begin("abcd")
	bob.style("cd", comment("c"))
	w.passTime(ann)
	ann.style("ab", comment("c")) // the same name, but another comment
	w.expect(t, "[c|abcd]")
	before := len(ann.edits)
	ann.style("bc", no(comment("c")))
	ann.style("bc", no(comment("unknown")))
	if n := len(ann.edits) - before; n != 2 {
		t.Errorf("removing both took %d edits", n)
	}
	w.expect(t, "[c|a]bc[c|d]")
}

func TestCursorsFollowTheirText(t *testing.T) {
	for _, how := range []string{"log", "snapshot", "snapshot without its cut"} {
		w, ann, bob := begin("ha ha ha ha")
		left, right, selection := bob.Cursor(3, text.Left), bob.Cursor(3, text.Right), bob.Select(6, 2)
		anchor := bob.Anchor(3)
		ann.insert(8, "!")
		ann.insert(6, "oh ")
		ann.insert(3, "so ")
		if how != "snapshot without its cut" {
			ann.delete(0, 3) // only identity can tell which "ha " this was
		}
		w.passTime(ann)
		want := []int{0, 3, 9, 2}
		switch how {
		case "log":
			if len(w.log)%2 == 0 { // or it would go by snapshot
				w.cut()
			}
			bob.pull(all)
		case "snapshot":
			bob.Replace(reload(w.doc))
		default:
			bob.held, want = nil, []int{3, 6, 12, 2}
			w.passTime(ann)
			bob.Replace(reload(w.doc))
		}
		at, n := selection.Range()
		if got := []int{left.Pos(), right.Pos(), at, n}; !reflect.DeepEqual(got, want) || !bob.mirror.Equal(ann.Delta()) {
			t.Errorf("by %s: got %v in %q, want %v", how, got, show(bob.mirror), want)
		}
		if pos, ok := ann.Locate(anchor); ok != (bob.held != nil) || pos != 0 {
			t.Errorf("by %s: the anchor is at %d, %v", how, pos, ok)
		}
		selection.Close()
		left.Close()
	}
}

func TestASnapshotHoldsNothingDeleted(t *testing.T) {
	w, ann, _ := begin("a secret b")
	ann.style("a", link("hidden"))
	ann.style("a", no(link("")))
	ann.erase("secret")
	ann.push(all)
	ann.pull(all)
	ann.insert(0, "unsent")
	for _, s := range [][]byte{ann.Snapshot(), w.doc.Snapshot()} { // too small to be compressed
		if !bytes.Contains(s, []byte("a  b")) || bytes.Contains(s, []byte("secret")) || bytes.Contains(s, []byte("hidden")) || bytes.Contains(s, []byte("unsent")) {
			t.Errorf("%q", s)
		}
	}
}

// Unused formats are collected many times here, with edits unsent and with a copy that shares its arrays.
func TestMarkingOverAndOver(t *testing.T) {
	w, ann, _ := begin("abcdef")
	ann.style("ab", comment("c"))
	copied, want := ann.Clone(), ann.Delta()
	for i := range 3000 {
		if ann.mark(i%5, 2, link(fmt.Sprint(i))); i%700 == 0 {
			w.sync()
			ann.mark(i%5, 1, comment("c"))
			must(ann.Verify())
		}
	}
	if !copied.Delta().Equal(want) {
		t.Error("the copy changed")
	}
	w.expect(t, "[c 2995|a][c 2996|b][2997|c][2998|d][2999|ef]")
}

func BenchmarkKeystroke(b *testing.B) {
	here, there, me := text.New(), text.New(), text.Author{Replica: math.MaxUint64}
	b.ReportAllocs()
	for b.Loop() {
		edits, _ := here.Insert(me, here.Len(), "x")
		edits, _ = text.DecodeBatch(text.EncodeBatch(edits))
		must(errors.Join(there.Apply(edits[0]), here.Apply(edits[0])))
	}
}

// A known limit outside a Batch: a mark visits every run that it covers, so comments that all overlap cost the square of their number.
func BenchmarkOverlappingComments(b *testing.B) {
	for _, n := range []int{100, 1000, 3000} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				d, me := text.New(), text.Author{Replica: 1}
				d.Insert(me, 0, strings.Repeat("x", 2*n))
				for i := range n {
					d.Mark(me, i, n, comment(fmt.Sprint(i)))
				}
			}
		})
	}
}

// A laptop that only ever catches up goes from one logged copy to the next.
func TestCopiesDoNotKeepUnusedLabelsForEver(t *testing.T) {
	t.Parallel()
	d, by := text.New(), text.Author{Replica: 1}
	must(d.Apply(get(d.Insert(by, 0, "word"))[0]))
	for i := range 2000 {
		must(d.Apply(get(d.Mark(by, 0, 4, delta.Attribute{Type: "link", Value: fmt.Sprint(i)}))[0]))
		d = d.Logged()
	}
	if d.CountAttrs() > 500 {
		t.Errorf("it holds %d labels for one link", d.CountAttrs())
	}
}
