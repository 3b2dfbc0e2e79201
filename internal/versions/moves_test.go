package versions

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/text"
)

// A draft is a real text, and a version of it that has been through the store.
type draft struct {
	*text.Doc
	t       *testing.T
	version delta.Delta
	order   Order
}

var drafter = text.Author{Replica: 1, Types: text.DefaultTypes}

func newDraft(t *testing.T, words string) *draft {
	d := &draft{Doc: text.New(), t: t}
	d.log(d.Insert(drafter, 0, words))
	return d.keep()
}

func (d *draft) log(edits []text.Edit, err error) *draft {
	if err = errors.Join(err, d.ApplyAll(edits)); err != nil {
		d.t.Fatal(err)
	}
	return d
}

func (d *draft) keep() *draft {
	log := Of(new(store.Memory), "novel")
	d.log(nil, log.Update(d.t.Context(), func(s *Set) error {
		_, err := s.AddFrom(Source{Ledger: manuscriptlog.NewLedger(), Order: d.StoredOrder()}, Version{Reason: Named}, d.Delta())
		return err
	}))
	d.version, d.order = d.Delta(), must(log.Load(d.t.Context())).List()[0].Order()
	must(d.Compact(nil))
	return d
}

func (d *draft) at(words string) int { return strings.Index(d.Text()+"$", words) }

func (d *draft) move(words, before string) *draft {
	return d.log(d.Move(drafter, d.at(words), len(words), d.at(before)))
}
func (d *draft) add(words, before string) *draft {
	return d.log(d.Insert(drafter, d.at(before), words))
}
func (d *draft) drop(words string) *draft { return d.log(d.Delete(drafter, d.at(words), len(words))) }

func (d *draft) changes() []Change {
	return Compare(d.version, d.Delta(), Orders{d.order, d.StoredOrder()})
}

func (d *draft) restore(c Choice) (string, error) {
	back, err := ChangeBack(d.version, d.Delta(), Orders{d.order, d.StoredOrder()}, nil, c)
	return delta.Compose(d.Delta(), back.Patch).Text(), err
}

const (
	owls  = " Two blue owls sat."
	perch = "\nAlpha." + owls + " Beta.\nMiddle one stays.\nDelta is last."
)

func TestRestoringEitherEndOfAMovePutsItBack(t *testing.T) {
	suggested := newDraft(t, perch).move(owls, "$").add(owls, " Beta")
	for kind, at := range map[string]int{"deletion": suggested.at(owls), "insertion": suggested.at(owls + "$")} {
		suggested.log(suggested.Mark(drafter, at, len(owls), delta.Attribute{Type: kind, Name: `{"author":"Ben","move":"m"}`, Value: "true"}))
	}
	old := newDraft(t, perch).move(owls, "$").drop("blue").add("grey", " owls")
	old.order = nil
	for name, d := range map[string]*draft{
		"a sentence":                newDraft(t, perch).move(owls, "$"),
		"words":                     newDraft(t, perch).move("blue owls ", "last"),
		"a paragraph":               newDraft(t, perch).move("\nDelta is last.", "\nAlpha"),
		"one with its last break":   newDraft(t, perch+"\nEnd.").move("Delta is last.\n", "Alpha"),
		"a first line":              newDraft(t, "It rained.\nWe left at noon, all of us.\nEnd.").move("It rained.\n", "End"),
		"a reworded one":            newDraft(t, perch).move(owls, "$").drop("blue owls").add("red hens", " sat"),
		"one that was moved before": newDraft(t, perch).move(owls, "$").keep().move(owls, " Beta"),
		"a suggested one":           suggested,
		"since release 1.2":         old,
	} {
		for _, c := range d.changes() {
			for _, choice := range []Choice{{Changes: []string{c.ID}}, {From: &c.From, To: &c.To}} {
				if got, err := d.restore(choice); err != nil || got != d.version.Text() || c.Group == "" {
					t.Errorf("%s: restoring %v gives %q, %v", name, c, got, err)
				}
			}
		}
	}
}

func TestARestoreTakesOnlyTheMovedWordsFromAnotherParagraph(t *testing.T) {
	for want, d := range map[string]*draft{
		perch + " Bob's words.":  newDraft(t, perch).move(owls, "$").add(" Bob's words.", "$"),
		perch + owls + " Typed.": newDraft(t, perch).drop(owls).add(owls+" Typed.", "$"),
	} {
		for _, choice := range []Choice{{Changes: []string{d.changes()[0].ID}}, {From: new(3), To: new(28)}} {
			if got, err := d.restore(choice); err != nil || got != want {
				t.Errorf("it reads %q, and not %q: %v", got, want, err)
			}
		}
	}
}

func TestPartOfAMovedAndChangedPassageIsNotRestored(t *testing.T) {
	d := newDraft(t, perch).move(owls, "$").add("old ", "owls")
	if got, err := d.restore(Choice{From: new(8), To: new(11)}); err != ErrTorn {
		t.Errorf("it reads %q: %v", got, err)
	}
}

func TestAChangeIsStaleIfTheOtherEndOfItsMoveHasChanged(t *testing.T) {
	d := newDraft(t, perch).move(owls, "$")
	choice := Choice{Changes: []string{d.changes()[0].ID}}
	if _, err := d.add(" Unseen.", "$").restore(choice); err != ErrChanged {
		t.Errorf("the error is %v", err)
	}
}

func TestAPassageDoesNotTakeNewParagraphsBesideIt(t *testing.T) {
	d := newDraft(t, "\nHe left. She stayed.\nThe end.").drop("stayed").add("sat", ".\nThe").add("\nA new chapter", "\nThe")
	if got, err := d.restore(Choice{From: new(10), To: new(21)}); got != "\nHe left. She stayed.\nA new chapter\nThe end." {
		t.Errorf("it reads %q: %v", got, err)
	}
}

// Every word is typed once, so the texts alone say what must become of it.
func TestNoRestoreLosesOrDoublesAWordThatBothReadingsHave(t *testing.T) {
	t.Parallel()
	for seed := range uint64(600) {
		random, typed := rand.New(rand.NewPCG(seed, 0)), 0
		fresh := func(n int) (s string) {
			for range n {
				typed++
				s += fmt.Sprintf("%sw%03dx", []string{" \n ", " ", " ", " "}[random.IntN(4)], typed)
			}
			return s
		}
		d := newDraft(t, "\nTitle"+fresh(40))
		gap := func(from, within int) int {
			from = min(from+random.IntN(within), d.Len())
			return from + strings.IndexByte(d.Text()[from:]+" ", ' ')
		}
		for step := range 8 {
			if step == 2 {
				d.keep()
			}
			switch at := gap(0, d.Len()); random.IntN(4) {
			case 0:
				d.log(d.Insert(drafter, at, fresh(3)))
			case 1:
				d.log(d.Delete(drafter, at, gap(at, 20)-at))
			default:
				d.log(d.Move(drafter, at, gap(at, 60)-at, gap(0, d.Len())))
			}
		}
		was, changes := strings.Fields(d.version.Text()), d.changes()
		for range 5 {
			first := random.IntN(len(was))
			from, last := strings.Index(d.version.Text(), was[first]), was[min(first+random.IntN(6), len(was)-1)]
			got, err := d.restore(Choice{From: &from, To: new(strings.Index(d.version.Text(), last) + len(last))})
			for _, word := range was {
				if n := strings.Count(got, word); err != ErrTorn && n != 1 && strings.Contains(d.Text(), word) {
					t.Fatalf("seed %d: from %q\nand %q,\nrestoring %s to %s leaves %s %d times:\n%q", seed, d.version.Text(), d.Text(), was[first], last, word, n, got)
				}
			}
		}
		for _, c := range changes {
			got, shown := must(d.restore(Choice{Changes: []string{c.ID}})), ""
			for _, other := range changes {
				if other.ID == c.ID || c.Group != "" && other.Group == c.Group {
					shown += fmt.Sprint(other.Parts)
				}
			}
			for _, word := range strings.Fields(d.Text()) {
				if n := strings.Count(got, word); n != 1 && (n > 1 || slices.Contains(was, word) || !strings.Contains(shown, word)) {
					t.Fatalf("seed %d: from %q\nand %q,\nrestoring %v leaves %s %d times:\n%q", seed, d.version.Text(), d.Text(), c, word, n, got)
				}
			}
		}
	}
}
