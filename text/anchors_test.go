package text_test

import (
	"errors"
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

var anchorSeeds = flag.Int("anchor-seeds", 30, "random histories with anchors")

func sure[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// In these histories no two characters are the same letter. So the model of an anchor is just its words.
type modelAnchor struct {
	written, words string
	strays         map[rune]bool // those that may have been typed among them by somebody who did not know of it
}

type anchoringLaptop struct {
	doc     *text.Doc
	by      text.Author
	anchors map[*modelAnchor]bool // those that it knows of; false once it knows that one is dropped
	unsent  []text.Edit
	hidden  []text.Passage
}

// An anchorHistory has one laptop that follows the log, and two that come and go. The service keeps their pins in a shelf.
type anchorHistory struct {
	*testing.T
	*rand.Rand
	shelf   *text.Shelf
	window  []text.Edit
	laptops [3]*anchoringLaptop
	all     []*modelAnchor
	letter  rune
	states  map[text.AnchorState]int
}

const firstLetter = 0x4e00

func (h *anchorHistory) start(anchors map[*modelAnchor]bool) *anchoringLaptop {
	doc := sure(text.Load(sure(h.shelf.Thaw(nil, text.Effort{})).Snapshot()))
	return &anchoringLaptop{doc: doc, by: text.Author{Replica: h.Uint64N(1<<40) + 1, Hides: true}, anchors: maps.Clone(anchors)}
}

func (h *anchorHistory) newLetters(l *anchoringLaptop) (s string) {
	for range 1 + h.IntN(8) {
		h.letter++
		s += string(h.letter)
		for _, a := range h.all {
			_, known := l.anchors[a]
			a.strays[h.letter] = !known
		}
	}
	return s
}

func (h *anchorHistory) edit(l *anchoringLaptop) []text.Edit {
	d, size := l.doc, l.doc.Len()
	at := h.IntN(size + 1)
	n := min(1+h.IntN(10), size-at)
	switch kind := h.IntN(12); {
	case n == 0 || kind < 3:
		return sure(d.Insert(l.by, at, h.newLetters(l)))
	case kind == 3:
		return sure(d.Edit(l.by, delta.Delta{{Retain: at}, {Insert: h.newLetters(l)}, {Delete: n}}))
	case kind == 4:
		return sure(d.Delete(l.by, at, min(n, 3)))
	case kind == 5:
		l.hidden = append(l.hidden, d.Passage(at, n))
		return sure(d.Hide(l.by, at, n, text.Claim{}))
	case kind == 6 && len(l.hidden) > 0:
		return sure(d.Unhide(l.by, l.hidden[h.IntN(len(l.hidden))], l.by.Replica, text.Claim{}))
	case kind <= 8:
		return sure(d.Move(l.by, at, n, h.IntN(size+1)))
	case kind == 9 && len(h.all) > 0:
		if a := h.all[h.IntN(len(h.all))]; l.anchors[a] && h.IntN(2) == 0 {
			l.anchors[a] = false
			return sure(d.DropAnchors(l.by, []string{a.written}))
		}
		return sure(d.Mark(l.by, at, n, delta.Attribute{Type: "bold", Value: "true"}))
	}
	id, words, before := h.Uint64(), d.Range(at, n).Text(), d.Delta()
	a := &modelAnchor{text.AnchorFor(text.AnchorName("ann", id), words), words, map[rune]bool{}}
	for letter := rune(firstLetter); letter <= h.letter; letter++ {
		a.strays[letter] = true
	}
	for _, shown := range d.Text() {
		a.strays[shown] = false
	}
	h.all, l.anchors[a] = append(h.all, a), true
	edits := sure(d.AddAnchor(l.by, text.AnchorName("ann", id), text.Quote{At: at, Text: words}))
	if !d.Delta().Equal(before) {
		h.Fatal("an anchor shows in the text")
	}
	return edits
}

// cut folds in the edits of any laptop that has come back. Then the others start again from what is stored.
func (h *anchorHistory) cut() {
	rule, online, returned := text.CutRule{Shelved: true}, h.laptops[0], false
	for i, l := range h.laptops[1:] {
		if h.IntN(5) > 0 {
			rule.Keep = append(rule.Keep, l.doc.Cut())
			continue
		}
		for a, kept := range l.anchors {
			was, known := online.anchors[a]
			online.anchors[a] = kept && (was || !known)
		}
		h.window, h.laptops[i+1], returned = append(h.window, l.unsent...), nil, true
	}
	slices.Sort(rule.Keep)
	rule.Keep = slices.Compact(rule.Keep)
	next, invalid, err := h.shelf.Next(h.window, rule, text.Effort{})
	if err != nil || len(invalid) > 0 {
		h.Fatal(invalid, err)
	}
	h.shelf, h.window = sure(text.OpenShelf(next.Bytes())), nil
	if !returned && sure(online.doc.CompactBy(text.CutRule{Shelved: true, Keep: []uint32{online.doc.Cut()}})) != next.Digest() {
		h.Fatal("the digests differ")
	}
	for i, passage := range online.hidden {
		online.hidden[i] = online.doc.Renew(passage)
	}
	for i, l := range h.laptops {
		if l == nil || i == 0 && returned {
			h.laptops[i] = h.start(online.anchors)
		}
	}
}

func (h *anchorHistory) check(l *anchoringLaptop) {
	whole, written := l.doc.Text(), []string{}
	for _, a := range h.all {
		written = append(written, a.written)
	}
	for i, found := range sure(l.doc.FindAnchors(written)) {
		a, kept, covered := h.all[i], l.anchors[h.all[i]], ""
		for _, s := range found.Ranges {
			covered += l.doc.Range(s.At, s.Len).Text()
		}
		h.states[found.State]++
		isOther := func(letter rune) bool { return !strings.ContainsRune(a.words, letter) && !a.strays[letter] }
		isMissed := func(letter rune) bool {
			return strings.ContainsRune(whole, letter) && !strings.ContainsRune(covered, letter)
		}
		isWrong := strings.ContainsFunc(covered, isOther) || (found.State == text.Gone) != (covered == "") || found.State == text.Intact && covered != a.words
		if isWrong || kept && (strings.ContainsFunc(a.words, isMissed) || covered == a.words && len(found.Ranges) == 1 && found.State != text.Intact) {
			h.Fatalf("the anchor on %s is %s on %s, in %s", a.words, found.State, covered, whole)
		}
	}
}

func TestAnchorsKeepToTheirCharactersInRandomHistories(t *testing.T) {
	t.Parallel()
	states := map[text.AnchorState]int{}
	for seed := range uint64(*anchorSeeds) {
		t.Run("", func(t *testing.T) {
			h := &anchorHistory{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), shelf: sure(text.Shelve(text.New(), text.Effort{})), letter: firstLetter, states: states}
			for i := range h.laptops {
				h.laptops[i] = h.start(map[*modelAnchor]bool{})
			}
			for range 200 {
				i := h.IntN(4) % 3
				l := h.laptops[i]
				l.unsent = append(l.unsent, h.edit(l)...)
				if h.check(l); i == 0 {
					for _, e := range l.unsent {
						sure(0, l.doc.Apply(e))
					}
					h.window, l.unsent = append(h.window, l.unsent...), nil
				}
				if h.IntN(6) == 0 {
					sure(0, l.doc.Verify())
					h.cut()
				}
			}
		})
	}
	if t.Log(states); len(states) < 3 {
		t.Error("some state never came up")
	}
}

func TestAnAnchorIsGoneWhenAnAbsentCoEditorReplacesItsWords(t *testing.T) {
	t.Parallel()
	d, ann := text.New(), text.Author{Replica: 1}
	log := func(edits []text.Edit, err error) {
		for _, e := range sure(edits, err) {
			sure(0, d.Apply(e))
		}
	}
	log(d.Insert(ann, 0, "a cat sat"))
	absent := d.Clone()
	log(d.AddAnchor(ann, text.AnchorName("ann", 7), text.Quote{At: 2, Text: "cat"}))
	log(absent.Edit(text.Author{Replica: 2, Hides: true}, delta.Delta{{Retain: 2}, {Insert: "dog"}, {Delete: 3}}))
	if found := sure(d.FindAnchors([]string{text.AnchorFor(text.AnchorName("ann", 7), "cat")})); d.Text() != "a dog sat" || found[0].State != text.Gone {
		t.Errorf("%v in %q", found, d.Text())
	}
}

func TestTypingLeavesAnAnchorOnClosedTextThatALateMoveBringsBack(t *testing.T) {
	t.Parallel()
	d, ann, name := text.New(), text.Author{Replica: 1}, text.AnchorName("ann", 7)
	log := func(edits []text.Edit, err error) int {
		for _, e := range sure(edits, err) {
			sure(0, d.Apply(e))
		}
		return len(edits)
	}
	log(d.Insert(ann, 0, "abcdef"))
	log(d.AddAnchor(ann, name, text.Quote{Text: "abcdef"}))
	absent := d.Clone()
	log(d.Hide(ann, 2, 2, text.Claim{}))
	for range text.Grace + 2 {
		sure(d.Compact([]uint32{0}))
	}
	log(d.Insert(ann, 2, "X"))
	if n := log(d.Insert(ann, 3, "Y")); n != 1 {
		t.Errorf("the second keystroke takes %d edits", n)
	}
	log(absent.Move(text.Author{Replica: 2}, 2, 2, 6))
	found := sure(d.FindAnchors([]string{text.AnchorFor(name, "abcdef")}))[0]
	if want := []text.Stretch{{At: 0, Len: 2}, {At: 4, Len: 4}}; d.Text() != "abXYefcd" || !slices.Equal(found.Ranges, want) {
		t.Errorf("%v in %q", found, d.Text())
	}
}

func TestDroppedAnchorsLeaveNothing(t *testing.T) {
	t.Parallel()
	ann, words := text.Author{Replica: 1}, text.Quote{At: 4, Text: "two three"}
	storedWith := func(anchors uint64) []byte {
		d := text.New()
		log := func(edits []text.Edit, err error) {
			for _, e := range sure(edits, err) {
				sure(0, d.Apply(e))
			}
		}
		log(d.Insert(ann, 0, "one two three"))
		var written []string
		for id := range anchors {
			log(d.AddAnchor(ann, text.AnchorName("ann", id), words))
			written = append(written, text.AnchorFor(text.AnchorName("ann", id), words.Text))
		}
		if _, err := d.Clone().AddAnchor(ann, text.AnchorName("ann", anchors), words); errors.Is(err, text.ErrInvalid) != (anchors == text.MaxAnchorDepth) {
			t.Errorf("one more than %d: %v", anchors, err)
		}
		sure(d.Compact(nil))
		log(d.Insert(ann, 10, "…"))
		hidden := d.Passage(0, 6)
		log(d.Hide(ann, 0, 6, text.Claim{}))
		log(d.DropAnchors(ann, written))
		log(d.Unhide(ann, hidden, ann.Replica, text.Claim{}))
		sure(d.Compact(nil))
		return d.Snapshot()
	}
	if with, without := storedWith(text.MaxAnchorDepth), storedWith(0); !slices.Equal(with, without) {
		t.Errorf("%d bytes are stored, and not the %d of a text that never had any", len(with), len(without))
	}
}

func FuzzFindAnchors(f *testing.F) {
	f.Add(text.AnchorFor(text.AnchorName("ann", 7), "cat"))
	f.Add("7-zz-0")
	f.Fuzz(func(t *testing.T, written string) {
		d, ann := text.New(), text.Author{Replica: 1}
		sure(d.Insert(ann, 0, "a cat"))
		sure(d.AddAnchor(ann, text.AnchorName("ann", 7), text.Quote{At: 2, Text: "cat"}))
		if found, err := d.FindAnchors([]string{written}); err == nil && found[0].State != text.Gone && !slices.Equal(found[0].Ranges, []text.Stretch{{At: 2, Len: 3}}) {
			t.Error(found)
		}
	})
}
