package player

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/text"
)

// This file has the steps that move, hide and keep text. Each checks what it has done to the laptop's own reading.

// The marks of a suggestion. The engine knows nothing of them.
const insertion, deletion = "insertion", "deletion"

var suggestionTypes = func() text.Types {
	types := text.Types{insertion: {}, deletion: {}}
	maps.Copy(types, text.DefaultTypes)
	return types
}()

// A token is what a laptop remembers of some characters, in order to bring them back.
type token struct {
	text.Passage
	hider uint64
	cut   uint32 // the laptop's, when it was made

	// What the laptop showed before it hid them, and where it stood afterwards.
	before   delta.Delta
	at, n    int
	edits    int
	position manuscriptlog.Position
}

// quoted turns the quotations in a step into positions. A passage is quoted whole, and a place by the text before it.
func quoted(s step, shown string) step {
	shape, known := map[string]string{
		"insert": "a", "type": "a", "paste": "a", "move": "pa", "shift": "pa",
		"delete": "p", "mark": "p", "unmark": "p", "hide": "p", "drop": "p", "keep": "p", "note": "p",
		"accept": "p", "reject": "p", "replace": "p", "erase": "p", "drag": "pa", "cut-out": "p", "put": "a", "write-in": "a",
	}[s.op]
	if _, err := strconv.Atoi(s.word(0)); !known || err == nil && !s.quotes || len(s.args) == 0 {
		return s
	}
	var args []string
	for i, kind := range shape {
		before, _, _ := strings.Cut(shown, s.args[i])
		if s.args[i] != "" && strings.Count(shown, s.args[i]) != 1 {
			panic(fmt.Sprintf("%q is not once in %q", s.args[i], shown))
		}
		at, n := utf8.RuneCountInString(before), utf8.RuneCountInString(s.args[i])
		if kind == 'p' {
			args = append(args, strconv.Itoa(at), strconv.Itoa(n))
		} else {
			args = append(args, strconv.Itoa(at+n))
		}
	}
	s.quotes, s.args = false, append(args, s.args[len(shape):]...)
	return s
}

// passage returns the range in a step's first two arguments, as far as the laptop shows it. Left out, it is the whole text.
func (d *device) passage(s step) (at, n int) {
	if len(s.args) == 0 {
		return 0, d.Doc().Len()
	}
	at = min(s.number(0), d.Doc().Len())
	return at, min(s.number(1), d.Doc().Len()-at)
}

// act makes edits on a laptop. It returns none if the laptop has good reason to refuse.
func (w *world) act(d *device, edit func(text.Author) ([]text.Edit, error)) []text.Edit {
	edits, err := d.Act(false, func(by text.Author) ([]text.Edit, error) {
		by.Generation = d.generation
		return edit(by)
	})
	d.made += len(edits)
	w.noteMade(d, edits, err)
	return edits
}

// noteMade takes the result of an action, and reports whether that was taken.
func (w *world) noteMade(d *device, edits []text.Edit, err error) bool {
	if errors.Is(err, replica.ErrLeft) && d.leaving || errors.Is(err, replica.ErrReadOnly) && d.options.ReadOnly {
		return false
	} else if err != nil {
		w.fail(fmt.Errorf("%s's edit is refused: %w", d.name, err))
		return false
	}
	for i := range edits {
		d.wrote = append(d.wrote, script.EditLine(w.name, d.name, &edits[i]))
		w.noteNames(&edits[i])
	}
	if len(edits) > 0 {
		d.actions = append(d.actions, len(d.wrote))
	}
	return true
}

// noteNames lets a forger name what an edit makes.
func (w *world) noteNames(e *text.Edit) {
	switch e.Kind {
	case text.Insert, text.Move:
		for stamp := e.Stamp; stamp.Tick <= e.LastStamp().Tick; stamp.Tick++ {
			w.typed = append(w.typed, stamp)
		}
	case text.Hide, text.Keep:
		w.claims = append(w.claims, e.Stamp)
	}
}

func (w *world) movingStep(d *device, s step) error {
	if !d.CanEdit() {
		return nil
	}
	switch s.op {
	case "unhide", "revive":
		return w.unhide(d, s)
	case "generation":
		d.generation = uint32(s.number(0))
		return nil
	case "drop-spent":
		return w.dropSpent(d)
	case "paste":
		return w.paste(d, s)
	case "type":
		return w.typeInSuggestion(d, s)
	}
	at, n := d.passage(s)
	switch {
	case n == 0:
	case s.op == "move" || s.op == "shift":
		return w.move(d, at, n, min(s.number(2), d.Doc().Len()), s.op == "move")
	case s.op == "hide" || s.op == "drop":
		return w.hide(d, at, n, s.op == "drop")
	case s.op == "keep":
		return w.keep(d, at, n)
	case s.op == "note":
		d.tokens = append(d.tokens, &token{Passage: d.Doc().Passage(at, n), cut: d.Doc().Cut()})
	case s.op == "replace":
		return w.replace(d, at, n, s.word(2))
	default:
		return w.giveVerdict(d, at, n, s.op == "accept")
	}
	return nil
}

// shows checks a laptop's reading after an edit of its own.
func (d *device) shows(what string, parts ...delta.Delta) error {
	var want delta.Builder
	for _, op := range slices.Concat(parts...) {
		want.Push(op)
	}
	if got := d.Doc().Delta(); !got.Equal(want.Delta()) {
		return fmt.Errorf("%s shows %s after its own %s, not %s", d.name, markUp(got), what, markUp(want.Delta()))
	}
	return nil
}

// moved returns the parts of a text after a move.
func moved(was delta.Delta, at, n, to int) []delta.Delta {
	end, length := at+n, utf8.RuneCountInString(was.Text())
	switch {
	case to < at:
		return []delta.Delta{was.Slice(0, to), was.Slice(at, end), was.Slice(to, at), was.Slice(end, length)}
	case to > end:
		return []delta.Delta{was.Slice(0, at), was.Slice(end, to), was.Slice(at, end), was.Slice(to, length)}
	}
	return []delta.Delta{was}
}

func (w *world) move(d *device, at, n, to int, keeps bool) error {
	was, move := d.Doc().Delta(), d.Doc().Shift
	if keeps {
		move = d.Doc().Move
	}
	edits := w.act(d, func(by text.Author) ([]text.Edit, error) { return move(by, at, n, to) })
	w.mean(d, edits, "")
	return d.shows("move", moved(was, at, n, to)...)
}

func (w *world) hide(d *device, at, n int, verdict bool) error {
	doc := d.Doc()
	t := &token{Passage: doc.Passage(at, n), cut: doc.Cut(), before: doc.Delta(), at: at, n: n}
	rest := []delta.Delta{doc.Slice(0, at), doc.Slice(at+n, doc.Len())}
	w.mayGo(t.Text)
	edits := w.act(d, func(by text.Author) ([]text.Edit, error) {
		t.hider = by.Replica
		return doc.Hide(by, at, n, text.Claim{Verdict: verdict})
	})
	w.mean(d, edits, t.before.Slice(at, at+n).Text())
	t.edits, t.position = len(d.wrote), d.Ledger().Position()
	d.tokens = append(d.tokens, t)
	return d.shows("Hide", rest...)
}

// mayGo notes that somebody has meant some letters to go.
func (w *world) mayGo(letters string) {
	for _, letter := range letters {
		w.deleted[letter] = true
	}
}

func (w *world) keep(d *device, at, n int) error {
	was := d.Doc().Delta()
	w.mean(d, w.act(d, func(by text.Author) ([]text.Edit, error) { return d.Doc().Keep(by, at, n, text.Claim{Verdict: true}) }), "")
	return d.shows("Keep", was)
}

// replace types over a passage, as an editor does.
func (w *world) replace(d *device, at, n int, s string) error {
	was := []rune(d.Doc().Text())
	w.mayGo(string(was[at:][:n]))
	w.noteTyped(s)
	w.mean(d, w.act(d, func(by text.Author) ([]text.Edit, error) {
		by.Hides = true
		return d.Doc().Edit(by, new(delta.Builder).Retain(at, nil).Insert(s, d.Doc().Range(at, 1)[0].Attributes).Delete(n).Delta())
	}), string(was[at:][:n]))
	if got, want := d.Doc().Text(), string(was[:at])+s+string(was[at+n:]); got != want {
		return fmt.Errorf("%s shows %q after its own replacement, not %q", d.name, got, want)
	}
	return nil
}

// token returns the laptop's nth newest token, counting from 1, or else its newest. It may have none.
func (d *device) token(nth int) *token {
	if len(d.tokens) == 0 {
		return nil
	} else if nth > len(d.tokens) {
		nth = 1
	}
	return d.tokens[len(d.tokens)-nth]
}

// isFresh reports whether nothing has happened to the laptop since it made a token.
func (d *device) isFresh(t *token) bool {
	return t.before != nil && t.edits == len(d.wrote) && t.position == d.Ledger().Position() && t.Cut == t.cut
}

// renewTokens carries every laptop's tokens over to its newest cut, while its pin on the last one holds.
func (w *world) renewTokens() {
	for _, d := range w.devices {
		for _, t := range d.tokens {
			if t.Cut != d.Doc().Cut() {
				t.Passage = d.Doc().Renew(t.Passage)
			}
		}
	}
}

// unhide undoes a Hide. Or, to revive, it keeps the characters as a verdict would, whoever has hidden them.
func (w *world) unhide(d *device, s step) error {
	t := d.token(s.number(0))
	if t == nil {
		return nil
	}
	was, fresh, hider := d.Doc().Text(), d.isFresh(t) && s.op == "unhide", t.hider
	if s.op == "revive" {
		hider = 0
	}
	edits := w.act(d, func(by text.Author) ([]text.Edit, error) {
		return d.Doc().Unhide(by, t.Passage, hider, text.Claim{Verdict: s.op == "revive"})
	})
	w.mean(d, edits, "")
	w.seen.note(undosAfterCuts, s.op == "unhide" && d.Doc().Len() > utf8.RuneCountInString(was) && d.Doc().Cut() > t.cut)
	if fresh {
		return d.shows("undo", t.before)
	}
	isOld := func(letter rune) bool { return strings.ContainsRune(was, letter) }
	if now := d.Doc().Text(); !w.mayRepeat() && only(now, isOld) != only(was, isOld) {
		return fmt.Errorf("%s's undo has changed other text: %q became %q", d.name, was, now)
	}
	return nil
}

// only returns some of a text's letters, without its line breaks.
func only(s string, wanted func(rune) bool) string {
	return string(slices.DeleteFunc([]rune(s), func(letter rune) bool { return letter == '\n' || !wanted(letter) }))
}

func (w *world) paste(d *device, s step) error {
	t := d.token(s.number(1))
	if t == nil {
		return nil
	}
	to, fresh, length := min(s.number(0), d.Doc().Len()), d.isFresh(t), d.Doc().Len()
	w.mean(d, w.act(d, func(by text.Author) ([]text.Edit, error) { return d.Doc().Paste(by, t.Passage, t.hider, to) }), "")
	w.seen.note(pastesAfterCuts, d.Doc().Len() > length && d.Doc().Cut() > t.cut)
	if !fresh {
		return nil
	}
	if to > t.at {
		to += t.n
	}
	return d.shows("paste", moved(t.before, t.at, t.n, to)...)
}

// runsOf returns the unbroken stretches of a range that have a mark, last first, each as its start and length.
func runsOf(doc *text.Doc, at, n int, mark string) (runs [][2]int) {
	for _, op := range doc.Range(at, n) {
		if last := len(runs) - 1; op.Attributes.Get(mark, "") != "" && last >= 0 && runs[last][0]+runs[last][1] == at {
			runs[last][1] += op.Len()
		} else if op.Attributes.Get(mark, "") != "" {
			runs = append(runs, [2]int{at, op.Len()})
		}
		at += op.Len()
	}
	slices.Reverse(runs)
	return runs
}

// giveVerdict settles the suggestions in a range. It hides those that go, and keeps the others and takes their mark off.
func (w *world) giveVerdict(d *device, at, n int, accept bool) (err error) {
	stays, goes := insertion, deletion
	if !accept {
		stays, goes = goes, stays
	}
	for _, run := range runsOf(d.Doc(), at, n, goes) {
		err, n = errors.Join(err, w.hide(d, run[0], run[1], true)), n-run[1]
	}
	for _, run := range runsOf(d.Doc(), at, n, stays) {
		err = errors.Join(err, w.keep(d, run[0], run[1]), w.edit(d, do(d.name, "unmark", run[0], run[1], stays)))
	}
	return err
}

// typeInSuggestion first keeps any suggestion around the place, so that its words do not go from around the new ones.
func (w *world) typeInSuggestion(d *device, s step) (err error) {
	at, length := s.number(0), d.Doc().Len()
	for _, run := range slices.Concat(runsOf(d.Doc(), 0, length, insertion), runsOf(d.Doc(), 0, length, deletion)) {
		if run[0] < at && at < run[0]+run[1] {
			err = errors.Join(err, w.keep(d, run[0], run[1]))
		}
	}
	return errors.Join(err, w.edit(d, do(d.name, "insert", at, s.word(1))))
}
