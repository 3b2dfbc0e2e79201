package away

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
)

// parse reads a patch that is written as the text with its changes: [-deleted], [+inserted] and [*made bold].
func parse(written string) (shared string, patch delta.Delta) {
	var b delta.Builder
	for _, piece := range strings.FieldsFunc(written, func(r rune) bool { return r == '[' || r == ']' }) {
		switch rest := piece[1:]; piece[0] {
		case '+':
			b.Insert(rest, nil)
		case '-':
			b.Delete(len([]rune(rest)))
			shared += rest
		case '*':
			b.Retain(len([]rune(rest)), delta.Attributes{{Type: "bold", Value: "true"}})
			shared += rest
		default:
			b.Retain(len([]rune(piece)), nil)
			shared += piece
		}
	}
	return shared, b.Delta()
}

func show(parts []Part) (s string) {
	for _, p := range parts {
		s += strings.Replace(map[string]string{"same": "_", "added": "[+_]", "removed": "[-_]", "formatted": "[*_]"}[p.Kind], "_", p.Text, 1)
	}
	return s
}

func showText(doc delta.Delta) (s string) {
	for _, op := range doc {
		if len(op.Attributes) > 0 {
			s += "[*" + op.Insert + "]"
		} else {
			s += op.Insert
		}
	}
	return s
}

// meet returns the report that the writer of mine gets, and the merged text.
func meet(t *testing.T, mine, theirs string) (*Report, delta.Delta) {
	shared, made := parse(mine)
	other, their := parse(theirs)
	if shared != other {
		t.Fatalf("the two start from %q and %q", shared, other)
	}
	own, then := delta.Compose(delta.Delta{{Insert: shared}}, made), delta.Transform(made, their, true)
	r := &Report{}
	r.Unseen([]rune(own.Text()), then)
	r.FindStrays(delta.Delta{{Insert: shared}}, Side{Mine: true, Made: made, Text: own, Then: then})
	return r, delta.Compose(own, then)
}

const moved = "[-The old cat sat on the mat. ]It rained.[+ The old cat sat on the mat.]"

func TestStraysAreFoundAndCarried(t *testing.T) {
	for _, c := range []struct{ name, mine, theirs, carried string }{
		{"two words", "The old [+dog][-cat] sat on the [+rug][-mat]. It rained.", moved, "It rained. The old dog sat on the rug."},
		{"the first word", "[+An][-The] old cat sat on the mat. It rained.", moved, "It rained. An old cat sat on the mat."},
		{"a deletion", "The [-old ]cat sat on the mat. It rained.", moved, "It rained. The cat sat on the mat."},
		{"all of it deleted", "[-The old cat sat on the mat.] It rained.", moved, "It rained. "},
		{"a format", "The old [*cat] sat on the mat. It rained.", moved, "It rained. The old [*cat] sat on the mat."},
		{
			"the end of a paragraph", "One.\nThe second 😀 paragraph.[+ More.]\nThree.",
			"One.[-\nThe second 😀 paragraph.]\nThree.[+\nThe second 😀 paragraph.]", "One.\nThree.\nThe second 😀 paragraph. More.",
		},
		{
			"moved and changed", "The old cat sat on the [+red ]mat. It rained.",
			"[-The old cat sat on the mat. ]It rained.[+ A kitten sat on the mat!]", "It rained. A kitten sat on the red mat!",
		},
	} {
		t.Run(c.name, func(t *testing.T) {
			r, merged := meet(t, c.mine, c.theirs)
			if len(r.Strays) != 1 {
				t.Fatalf("the strays are %+v", r.Strays)
			}
			if got := showText(delta.Compose(merged, r.Carry(r.Strays[0].ID, merged))); got != c.carried {
				t.Errorf("carried, it reads %q", got)
			}
		})
	}
}

func TestEditsThatLandWellAreNotPointedOut(t *testing.T) {
	for _, c := range [][2]string{
		{"The [+old ]cat sat. It rained.", "The cat sat. It [+snowed][-rained]."},
		{"The [+old ]cat sat.", "The [+dog][-cat] sat."},
		{"One.[+ More.]\nThe next one goes.", "One.[-\nThe next one goes.]"},
		{"The first one goes.\n[+More. ]Two.", "[-The first one goes.\n]Two."},
		{"One.\nThe second goes.[+\nA new one.]\nThree.", "One.[-\nThe second goes.]\nThree."},
		{"The [-old ]cat sat. It rained.", "[-The old cat sat. ]It rained."},
	} {
		if r, _ := meet(t, c[0], c[1]); len(r.Strays) > 0 {
			t.Errorf("%q against %q has the strays %+v", c[0], c[1], r.Strays)
		}
	}
}

func TestWordsFromADeletedOrDoubledPassageGoWhereTheWriterSays(t *testing.T) {
	for _, inserted := range []string{"", "[+ The old cat sat on the mat. The old cat sat on the mat. ]"} {
		r, merged := meet(t, "The old [+dog][-cat] sat on the [+rug][-mat]. It rained.", "[-The old cat sat on the mat. ]It rained."+inserted)
		stray := r.View(merged).Strays[0]
		if was := show(stray.Was); stray.Moved != nil || was != "The old [-cat][+dog] sat on the [-mat][+rug]. It rained." {
			t.Errorf("it was %q, and is moved to %v", was, stray.Moved)
		}
		if got := delta.Compose(merged, r.CarryTo(stray.ID, len("dogrugIt rained."), merged)).Text(); !strings.HasPrefix(got, "It rained.dog rug") {
			t.Errorf("carried, it reads %q", got)
		}
	}
}

func TestLettersThatAreCarriedAloneTakeTheirWordAlong(t *testing.T) {
	r, merged := meet(t, "He sat on a s[+uitcase][-tool] by the w[+h]ar[+v][-f]es. Go: ", "[-He sat on a stool by the warfes. ]Go: ")
	if got := delta.Compose(merged, r.CarryTo(r.Strays[0].ID, merged.Len(), merged)).Text(); got != "Go: suitcase wharves" {
		t.Errorf("carried, it reads %q", got)
	}
}

func TestCarryingSparesWhatHasBeenWrittenSince(t *testing.T) {
	r, text := meet(t, "The old [+dog][-cat] sat on the mat. It rained.", moved)
	_, since := parse("[+Well. ]d[+o]ogIt rained. The old c[+ar]at")
	r.Seen(since)
	text = delta.Compose(text, since)
	if got := delta.Compose(text, r.Carry(r.Strays[0].ID, text)).Text(); got != "Well. It rained. The old caratdoog sat on the mat." {
		t.Errorf("carried, it reads %q", got)
	}
	_, removal := parse("Well. [-doog]")
	if r.Seen(removal); len(r.Strays) > 0 {
		t.Error("a stray whose words are gone is still listed")
	}
}

func TestChangesAreJoinedAndExcludeTheWritersOwn(t *testing.T) {
	r, text := &Report{}, delta.Delta{{Insert: "The cat sat."}}
	for _, step := range []string{"The [+d][-cat] sat.", "The d[+ogx] sat.", "The dog[-x] [*sat].", "mine:[+Look! ]The dog sat."} {
		written, mine := strings.CutPrefix(step, "mine:")
		before, patch := parse(written)
		if mine {
			r.Seen(patch)
		} else {
			r.Unseen([]rune(before), patch)
		}
		text = delta.Compose(text, patch)
	}
	if changes := r.View(text).Changes; len(changes) != 1 || show(changes[0].Parts) != "Look! The [-cat][+dog] [*sat]." {
		t.Errorf("the changes are %+v", changes)
	}
}

func TestAnAcceptedDeletionReadsAsRemoved(t *testing.T) {
	r, text := &Report{}, delta.Delta{{Insert: "The old cat sat."}}
	verdict := delta.Delta{{Retain: 4}, {Retain: 4, Attributes: delta.Attributes{{Type: "dropped", Name: "a", Value: "true"}}}}
	r.Unseen([]rune(text.Text()), verdict)
	if got := show(r.View(delta.Compose(text, verdict)).Changes[0].Parts); got != "The [-old ]cat sat." {
		t.Errorf("the change is %q", got)
	}
}

func TestAReportIsBounded(t *testing.T) {
	mine := strings.Repeat("Some [+typed ]words here.\n"+strings.Repeat("kept ", 20)+"\n", 2000)
	r, merged := meet(t, mine, strings.Repeat("[-Some words here.]\n"+strings.Repeat("kept ", 20)+"\n", 2000))
	if v := r.View(merged); !v.MoreChanges || !v.MoreStrays || len(v.Strays) != mostStrays || len(v.Changes) > mostChanges {
		t.Errorf("it has %d changes and %d strays", len(v.Changes), len(v.Strays))
	}
}

// Every typed letter is a different one, so each can be followed.
func TestCarryingNeverLosesOrDoublesTyping(t *testing.T) {
	carried := 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		shared := make([]rune, 120)
		for i := range shared {
			shared[i] = []rune("abcdefg  \n")[random.IntN(10)]
		}
		from := random.IntN(60)
		to := from + random.IntN(40)
		passage := string(shared[from:to])
		theirs := string(shared[:from]) + "[-" + passage + "]" + string(shared[to:]) + "[+" + passage + "]"
		mine, typed := "", []rune{}
		for i, r := range shared {
			switch letter := rune(0x4e00 + i); random.IntN(30) {
			case 0:
				mine += "[-" + string(r) + "]"
			case 1:
				mine += "[*" + string(r) + "]"
			case 2, 3:
				mine, typed = mine+string(r)+"[+"+string(letter)+"]", append(typed, letter)
			default:
				mine += string(r)
			}
		}
		r, text := meet(t, mine, theirs)
		for _, stray := range r.View(text).Strays {
			patch := r.Carry(stray.ID, text)
			if stray.Moved == nil {
				patch = r.CarryTo(stray.ID, random.IntN(text.Len()), text)
			}
			text = delta.Compose(text, patch)
			r.Seen(patch)
			r.View(text)
			carried++
		}
		for _, letter := range typed {
			if strings.Count(text.Text(), string(letter)) != 1 {
				t.Fatalf("seed %d: %c is lost or doubled in %q", seed, letter, text.Text())
			}
		}
	}
	if carried < 1000 {
		t.Errorf("only %d strays were carried", carried)
	}
}
