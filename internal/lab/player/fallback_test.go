package player

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/fallback"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/text"
)

const (
	changesMade   = "deletions and formats that a fallback made"
	changesListed = "deletions and formats that a fallback listed as not made"
)

// A fallbackWatch is what a laptop knew just before it took an answer that its outbox did not fit.
type fallbackWatch struct {
	logged, shown delta.Delta
	removed       string // see removedLetters
}

// watchFallback is a laptop's CatchingUp hook.
func (w *world) watchFallback(d *device, exactly bool) (done func()) {
	if exactly || w.forged || w.lettersRepeat {
		return func() {}
	}
	before := fallbackWatch{d.Doc().Logged().Delta(), d.Doc().Delta(), removedLetters(d.Doc())}
	unsent, told := d.Unsent(), len(d.notices)
	return func() {
		// If the log had some of the edits already, others may since have undone them.
		if len(d.notices) > told && d.notices[told].Kind == replica.FellBack && !w.wasEverLogged(unsent) {
			w.checkFallback(d, before, d.notices[told])
		}
	}
}

func (w *world) wasEverLogged(edits []text.Edit) bool {
	return slices.ContainsFunc(edits, func(e text.Edit) bool { return w.everLogged[e.Stamp] })
}

// checkFallback checks that each unsent deletion and format of a laptop is made or listed, and that the fallback has added
// no letter more often than the laptop showed it. No letter is typed twice in a random history, so each stands for itself.
func (w *world) checkFallback(d *device, before fallbackWatch, n replica.Notice) {
	logged, shown, after := formatsOf(before.logged), formatsOf(before.shown), formatsOf(d.Doc().Delta())
	current := formatsOf(d.Doc().Logged().Delta())
	for letter, was := range logged {
		if len(was) > 1 || len(shown[letter]) > 1 || len(current[letter]) != 1 || len(shown[letter]) == 1 && shown[letter][0].Equal(was[0]) {
			continue // an earlier fallback has doubled it, perhaps in hidden text; or others have deleted it, or the laptop has left it alone
		}
		made := len(after[letter]) == 0
		if len(shown[letter]) > 0 {
			change := was[0].Diff(shown[letter][0])
			// The laptop has removed one copy of the letter, and shows another. If the fallback has too, it may mark what it adds.
			if strings.ContainsRune(before.removed, letter) && strings.ContainsRune(removedLetters(d.Doc()), letter) {
				change = slices.DeleteFunc(change, func(a delta.Attribute) bool { return a == delta.Attribute{Type: fallback.MarkType} })
			}
			made = !slices.ContainsFunc(after[letter], func(has delta.Attributes) bool { return !has.Apply(change).Equal(has) })
		}
		listed := slices.ContainsFunc(n.Skipped, func(s fallback.Skipped) bool { return !s.Present && strings.ContainsRune(s.Text, letter) })
		if !made && !listed {
			w.fail(fmt.Errorf("%s has neither made nor listed its change to %q: from %s to %s, and now %s",
				d.name, letter, markUp(before.logged), markUp(before.shown), markUp(d.Doc().Delta())))
		}
		w.seen.note(changesMade, made)
		w.seen.note(changesListed, !made)
	}
	for letter, formats := range after {
		if len(formats) > len(current[letter])+len(shown[letter]) {
			w.fail(fmt.Errorf("%s's fallback has multiplied %q: from %s to %s", d.name, letter, markUp(before.shown), markUp(d.Doc().Delta())))
		}
	}
}

// removedLetters returns the logged characters that unsent edits have removed. It goes by which they are, not by how they read.
func removedLetters(shown *text.Doc) (removed string) {
	doc := shown.Logged()
	letters, ids := []rune(doc.Text()), doc.IDs(0, doc.Len())
	doc.Replace(shown.Clone())
	for _, span := range ids {
		for place := range doc.Places(span) {
			if !place.Shown {
				removed += string(letters[:place.Len])
			}
			letters = letters[place.Len:]
		}
	}
	return removed
}

func TestAFallbackReplacesOneCopyOfALetterByAnother(t *testing.T) {
	w, steps := randomHistory(newColdAuthor(2328, true))
	if err := underEveryPolicy(steps, w); err != nil {
		report(t, "seed 2328", steps, err)
	}
}

// formatsOf returns the format of each letter, once for each time that the text has it.
func formatsOf(doc delta.Delta) map[rune][]delta.Attributes {
	formats := map[rune][]delta.Attributes{}
	for _, op := range doc {
		for _, letter := range strings.ReplaceAll(op.Insert, "\n", "") {
			formats[letter] = append(formats[letter], op.Attributes)
		}
	}
	return formats
}
