package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/service"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

// asEditorsWrite returns an inline node's content, with an author of its own for each letter.
func asEditorsWrite(letters string) string {
	var runs, seen []string
	for _, letter := range letters {
		runs, seen = append(runs, fmt.Sprintf("[%d,0,1]", letter)), append(seen, fmt.Sprintf(`"%d":1`, letter))
	}
	const form = `json:[{"$ids":{"root":1,"runs":[%s],"seen":{%s}},"text":%q,"type":"text"}]`
	return delta.Quote(fmt.Sprintf(form, strings.Join(runs, ","), strings.Join(seen, ","), letters))
}

// playInInlineNode plays a story in which Ann hears nothing until the end. Her letters are A to C, and Bob's are 1 and 2.
// She sends at ">", and there is a cut at "|". At "=" he writes again the value that he has.
func playInInlineNode(t *testing.T, story string) {
	for _, ids := range [][2]uint64{{1, 2}, {2, 1}} {
		s := &scene{TB: t}
		var err error
		s.service, err = service.New(text.Pinned, manuscriptlog.StoredLog{}, 1)
		s.ok(err)
		ann, bob := s.open(ids[0], nil), s.open(ids[1], nil)
		var want []rune
		read := func(a *actor) string { return strings.TrimSuffix(asTree(a.Doc().Delta()), "|") }
		set := func(a *actor, letters string) {
			value := asEditorsWrite(letters)
			_, err := a.Edit(delta.Delta{{Retain: 1}, {Retain: 1, Attributes: delta.Attributes{{Type: inlineContent, Value: value}}}})
			s.ok(err)
		}
		add := func(a *actor, letter rune) {
			set(a, read(a)+string(letter))
			want = append(want, letter)
		}
		_, err = bob.Edit(delta.Delta{{Insert: "\n"}, {Insert: "\ufffc", Attributes: delta.Attributes{{Type: "atom", Value: `"sidenote"`}}}})
		s.ok(err)
		add(bob, '.')
		s.ok(s.sync(bob))
		s.ok(s.sync(ann))
		for _, step := range story {
			switch step {
			case '1', '2':
				add(bob, step)
			case '=':
				was := read(bob)
				add(bob, '?')
				set(bob, was)
				want = want[:len(want)-1]
			case '>':
				ann.save()
				ann.link.Send(ann.Poll()...)
			case '|':
				s.ok(s.service.Cut())
			default:
				add(ann, step)
			}
			s.ok(s.sync(bob))
		}
		s.comeBack(ann)
		s.ok(s.sync(bob))
		if got := []rune(read(bob)); !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
			t.Errorf("letters are lost: after %s it reads %s", story, string(got))
		}
	}
}

func TestAnInlineNodeKeepsWhatIsWrittenAroundEditsThatWereSavedUnheard(t *testing.T) {
	t.Parallel()
	for _, story := range []string{"A>1B", "A>1B|", "A>1B>|", "1A>|2", "1A>B|2C", "A>1B||||||"} {
		playInInlineNode(t, story)
	}
}

func TestAnInlineNodeKeepsWordsThatARepeatedValueOutranks(t *testing.T) {
	t.Parallel()
	for _, story := range []string{"A>B=", "A>BC=="} {
		playInInlineNode(t, story)
	}
}

func TestAnInlineNodeKeepsWordsThatAnUnheardEditHidesInASnapshot(t *testing.T) {
	t.Parallel()
	playInInlineNode(t, "1A>||||||")
}

func TestEachOfFourTypistsLettersIsInAnInlineNodeOnce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		s, random := &scene{TB: t}, rand.New(rand.NewPCG(seed, 0))
		var err error
		s.service, err = service.New(text.Pinned, manuscriptlog.StoredLog{}, 1)
		s.ok(err)
		typists := []*actor{s.open(1, nil), s.open(2, nil), s.open(3, nil), s.open(4, nil)}
		read := func(a *actor) string { return strings.TrimSuffix(asTree(a.Doc().Delta()), "|") }
		add := func(a *actor, letter rune) {
			content := delta.Attributes{{Type: inlineContent, Value: asEditorsWrite(read(a) + string(letter))}}
			_, err := a.Edit(delta.Delta{{Retain: 1}, {Retain: 1, Attributes: content}})
			s.ok(err)
		}
		syncAll := func() {
			for _, a := range slices.Repeat(typists, 2) {
				s.ok(s.sync(a))
			}
		}
		_, err = typists[0].Edit(delta.Delta{{Insert: "\n"}, {Insert: "\ufffc", Attributes: delta.Attributes{{Type: "atom", Value: `"sidenote"`}}}})
		s.ok(err)
		add(typists[0], '.')
		syncAll()
		const letters = "ABCDEFGHIJKLMNOPQRSTUVWXYZ"
		for _, letter := range letters {
			if add(typists[random.IntN(4)], letter); random.IntN(2) == 0 {
				s.ok(s.sync(typists[random.IntN(4)]))
			}
		}
		syncAll()
		for _, a := range typists {
			if got := read(a); got != read(typists[0]) || string(slices.Sorted(slices.Values([]rune(got)))) != "."+letters {
				t.Errorf("at seed %d one reads %s, and the first %s", seed, got, read(typists[0]))
			}
		}
	}
}

func TestAnInlineNodeKeepsAnEarlierValueThatReplacedAnUnheardEdit(t *testing.T) {
	t.Parallel()
	s := &scene{TB: t}
	var err error
	s.service, err = service.New(text.Pinned, manuscriptlog.StoredLog{}, 1)
	s.ok(err)
	ann, bob := s.open(1, nil), s.open(2, nil)
	set := func(a *actor, letters string) {
		_, err := a.Edit(delta.Delta{{Retain: 1}, {Retain: 1, Attributes: delta.Attributes{{Type: inlineContent, Value: asEditorsWrite(letters)}}}})
		s.ok(err)
	}
	_, err = bob.Edit(delta.Delta{{Insert: "\n"}, {Insert: "\ufffc", Attributes: delta.Attributes{{Type: "atom", Value: `"sidenote"`}}}})
	s.ok(err)
	set(bob, "A")
	s.ok(s.sync(bob))
	s.ok(s.sync(ann))

	set(ann, "AB")
	ann.save()
	ann.link.Send(ann.Poll()...)
	s.ok(s.sync(bob))
	if got := asTree(bob.Doc().Delta()); got != "AB|" {
		t.Fatalf("her edit was not saved: he has %s", got)
	}
	set(bob, "A")
	s.ok(s.sync(bob))
	s.ok(s.service.Cut())
	s.ok(s.sync(bob))
	s.comeBack(ann)
	s.ok(s.sync(bob))
	if got := asTree(bob.Doc().Delta()); got != "A|" {
		t.Errorf("it reads %s", got)
	}
}
