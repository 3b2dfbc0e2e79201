package importer

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/textdiff"
	"github.com/stetsync/stet/internal/versions"
	"github.com/stetsync/stet/text"
)

// In a suggested move the inserted words are the original characters, and the struck ones are a copy, so that offline edits follow.
// A file knows nothing of that. It suggests a move by striking the original, and rejects one by deleting the original. So in both
// cases the two halves change places, at a moment when they read the same.

// An exchange is a patch in two parts, and the halves that change places between those.
type exchange struct {
	before, after delta.Delta
	halves        [][2]text.Stretch
	moves         []textdiff.Move // of the second part
}

// maxExchanged bounds the work.
const maxExchanged = textdiff.MaxShifts / 2

func (a *attempt) planExchange(p *plan) {
	if !a.Suggest {
		p.exchange = rejectedMoves(a.current, p.patch, a.file.Moves)
		p.merged = p.merged || len(p.exchange.before) > 0
	} else if a.request.mayWrite() && len(p.patch) > 0 { // any other token may only mark the characters that are there
		p.exchange = suggestedMoves(a.current, p.patch)
	}
	if len(p.exchange.halves) > 0 {
		p.patch = delta.Compose(p.exchange.before, p.exchange.after)
	}
}

// suggestedMoves makes a move of each paragraph that a patch strikes, and inserts under the same name.
func suggestedMoves(current, patch delta.Delta) (e exchange) {
	isNew := versions.Keys(versions.Reading{Text: patch}.Marks())
	result := delta.Compose(current, patch)
	letters, alike := []rune(result.Text()+blocks.Marker), map[string][]text.Marked{}
	for _, m := range (versions.Reading{Text: result}).Marks() {
		isTracked := (m.Type == "insertion" || m.Type == "deletion") && isNew[versions.KeyOf(m.Attribute)]
		if isTracked && m.At > 0 && letters[m.At-1] == '\n' && letters[m.At+m.Len] == '\n' {
			key := m.Name + string(letters[m.At:m.At+m.Len])
			alike[key] = append(alike[key], m)
		}
	}
	var naming []textdiff.Step
	for _, key := range slices.Sorted(maps.Keys(alike)) {
		both := alike[key]
		if len(both) != 2 || both[0].Type == both[1].Type || len(e.halves) == maxExchanged || strings.Contains(key, "\ufffc") ||
			both[0].At+both[0].Len+1 == both[1].At { // which only changes its format
			continue
		}
		name := fmt.Sprintf(`%s,"move":"1.%s"}`, strings.TrimSuffix(both[0].Name, "}"), strconv.FormatUint(rand.Uint64()>>24, 36))
		for _, m := range both {
			format := delta.Attributes{m.Attribute}.Diff(delta.Attributes{{Type: m.Type, Name: name, Value: m.Value}})
			naming = append(naming, textdiff.Step{From: m.At, To: m.At + m.Len, Format: format})
		}
		e.halves = append(e.halves, [2]text.Stretch{{At: both[0].At, Len: both[0].Len}, {At: both[1].At, Len: both[1].Len}})
	}
	e.before = delta.Compose(patch, patchOf(naming))
	return e
}

func patchOf(steps []textdiff.Step) delta.Delta {
	slices.SortStableFunc(steps, func(a, b textdiff.Step) int { return a.From - b.From })
	return textdiff.PatchOf(steps)
}

// rejectedMoves takes back each move that a patch rejects, with what has been done to its words since. The struck copy gets those
// changes first, and what was typed among the words goes from the new place, where the file would leave it alone.
func rejectedMoves(current, patch delta.Delta, moves []textdiff.Move) (e exchange) {
	rejected := halvesRejected(current, patch)
	if len(rejected) == 0 {
		return e
	}
	var spans []textdiff.Step
	for _, pieces := range rejected {
		struck, last := pieces[0], pieces[len(pieces)-1]
		spans = append(spans, textdiff.Step{From: struck.At, To: struck.At + struck.Len}, textdiff.Step{From: pieces[1].At, To: last.At + last.Len})
	}
	slices.SortFunc(spans, func(a, b textdiff.Step) int { return a.From - b.From })
	at := map[int]delta.Delta{}
	for i, words := range takenBy(spans, current) {
		if at[spans[i].From] = words; i > 0 && spans[i].From < spans[i-1].To { // one lies within another
			return e
		}
	}
	var copying, clearing []textdiff.Step
	for _, pieces := range rejected {
		struck, inserted := pieces[0], pieces[1:]
		words := at[inserted[0].At]
		unmarked := delta.Compose(words, delta.Delta{{Retain: words.Len(), Attributes: delta.Attributes{{Type: inserted[0].Type, Name: inserted[0].Name}}}})
		grown := 0
		for _, s := range textdiff.Steps(delta.Diff(delta.Delta{{Insert: at[struck.At].Text()}}, delta.Delta{{Insert: words.Text()}})) {
			copying = append(copying, textdiff.Step{From: struck.At + s.From, To: struck.At + s.To, Insert: unmarked.Slice(s.From+grown, s.From+grown+s.Insert.Len())})
			grown += s.Insert.Len() - (s.To - s.From)
		}
		for i, piece := range inserted[1:] {
			clearing = append(clearing, textdiff.Step{From: inserted[i].At + inserted[i].Len, To: piece.At})
		}
	}
	e.before = patchOf(copying)
	e.after = delta.Transform(e.before, delta.Compose(patch, delta.Transform(patch, patchOf(clearing), true)), true)
	for _, pieces := range rejected {
		n := at[pieces[1].At].Len()
		e.halves = append(e.halves, [2]text.Stretch{
			{At: delta.TransformPosition(e.before, pieces[0].At, true), Len: n}, {At: delta.TransformPosition(e.before, pieces[1].At, false), Len: n},
		})
	}
	if len(copying)+len(clearing) == 0 { // or their positions have changed
		e.moves = moves
	}
	return e
}

// halvesRejected returns the marks of each move that a patch rejects: its struck half, and then the pieces of its inserted one.
func halvesRejected(current, patch delta.Delta) (all [][]text.Marked) {
	unstrikes := func(op delta.Op) bool {
		return slices.ContainsFunc(op.Attributes, func(a delta.Attribute) bool { return a.Type == "deletion" && a.Value == "" })
	}
	if !slices.ContainsFunc(patch, unstrikes) {
		return nil
	}
	marks, letters := map[string][]text.Marked{}, []rune(current.Text())
	for _, m := range (versions.Reading{Text: current}).Marks() {
		if id := versions.SuggestedMove(delta.Attributes{m.Attribute}); id != "" && m.Name != "" {
			marks[id] = append(marks[id], m)
		}
	}
	patch = slices.DeleteFunc(slices.Clone(patch), func(op delta.Op) bool { return op.Insert != "" })
	starts := []int{0}
	for _, op := range patch {
		starts = append(starts, starts[len(starts)-1]+op.Len())
	}
	throughout := func(at, end int, does func(delta.Op) bool) bool {
		from, to := sort.SearchInts(starts, at+1)-1, sort.SearchInts(starts, end)
		return to <= len(patch) && !slices.ContainsFunc(patch[from:to], func(op delta.Op) bool { return !does(op) })
	}
	isRejected := func(pieces []text.Marked) bool {
		for i, m := range pieces {
			settles := func(op delta.Op) bool {
				return slices.Contains(op.Attributes, delta.Attribute{Type: m.Type, Name: m.Name})
			}
			drops := func(op delta.Op) bool { return op.Delete > 0 || op.Retain == 1 && settles(op) } // it may keep a space at one end for that at the other
			leaves := func(op delta.Op) bool { return op.Retain > 0 && len(op.Attributes) == 0 }
			if i == 0 && (m.Type != "deletion" || !throughout(m.At, m.At+m.Len, settles)) || i > 0 && (m.Type != "insertion" || !throughout(m.At, m.At+m.Len, drops)) {
				return false
			} else if i < 2 {
				continue
			}
			if from := pieces[i-1].At + pieces[i-1].Len; from >= m.At || !throughout(from, m.At, leaves) || slices.Contains(letters[from:m.At], '\n') {
				return false
			}
		}
		return len(pieces) > 1
	}
	for _, id := range slices.Sorted(maps.Keys(marks)) {
		pieces := marks[id]
		if slices.SortStableFunc(pieces, func(a, b text.Marked) int { return strings.Compare(a.Type, b.Type) }); isRejected(pieces) {
			all = append(all, pieces)
		}
	}
	return all[:min(len(all), maxExchanged)]
}

// makeExchange leaves the laptop with the text that the second part is a patch to.
func (v *Laptop) makeExchange(ctx context.Context, e exchange) error {
	if err := v.Apply(ctx, e.before); err != nil {
		return err
	}
	doc := v.Doc()
	v.reading.Text = delta.Compose(v.reading.Text, e.before)
	for _, halves := range e.halves {
		first, second, n := min(halves[0].At, halves[1].At), max(halves[0].At, halves[1].At), halves[0].Len
		was := map[int]delta.Delta{first: doc.Range(first, n), second: doc.Range(second, n)}
		if first+n > second || was[first].Text() != was[second].Text() || ctx.Err() != nil {
			continue
		}
		for _, shift := range []textdiff.Shift{{At: second, N: n, To: first}, {At: first + n, N: n, To: second + n}} {
			if _, err := v.Act(false, func(by text.Author) ([]text.Edit, error) { return doc.Shift(by, shift.At, shift.N, shift.To) }); err != nil {
				return err
			}
		}
		for at, wanted := range was {
			marks := append(delta.Delta{{Retain: at}}, delta.Diff(doc.Range(at, n), wanted)...)
			if _, err := v.Act(false, func(by text.Author) ([]text.Edit, error) { return doc.Edit(by, marks) }); err != nil {
				return err
			}
		}
	}
	return nil
}
