package versions

import (
	"errors"
	"maps"
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/textdiff"
)

// A Choice says what to restore of a version. The zero Choice is all of it.
type Choice struct {
	// Changes, if it is not nil, has the IDs of the only Changes to undo. Those are what a person has been shown.
	Changes []string `json:"changes,omitzero"`

	// From and To are a passage's positions in the version. Text that has since been added within it, or right at either end
	// of it, is removed, but for new paragraphs before or after it. If they are those of a Change, just that is undone.
	From *int `json:"from,omitempty"`
	To   *int `json:"to,omitempty"`
}

// IsWhole reports whether the choice is all of the version.
func (c Choice) IsWhole() bool { return c.Changes == nil && c.From == nil && c.To == nil }

// ErrChanged means that a chosen Change is no longer how the present differs from the version.
var ErrChanged = errors.New("the text has changed there since it was compared")

// ErrTorn means that restoring a passage would also undo changes to words outside it.
var ErrTorn = errors.New("the passage has only part of some text that has been moved and changed, which can only be restored whole")

// ChangeBack returns the change that makes the present text read as a version does, as far as that is chosen. Comments that have been
// made since stay on the words that stay. It ignores some marks, as the comparison has.
func ChangeBack(version, present delta.Delta, orders Orders, ignored map[Key]bool, c Choice) (textdiff.Change, error) {
	wanted := Without(version, ignored)
	if !c.IsWhole() {
		var err error
		if wanted, err = c.pick(wanted, Without(present, ignored), orders); err != nil {
			return textdiff.Change{}, err
		}
	}
	stay := commentsIn(present)
	for key := range commentsIn(version) {
		delete(stay, key)
	}
	maps.Copy(stay, ignored)
	if len(stay) == 0 {
		return textdiff.Diff(present, wanted), nil
	}
	change, _ := textdiff.Diff(Without(present, stay), Without(wanted, stay)).Carry(present)
	return change, nil
}

// pick returns the present text with the chosen parts of the version, and with the rest of each thing that those touch.
func (c Choice) pick(version, present delta.Delta, orders Orders) (delta.Delta, error) {
	t := tiesOf(version, present, orders)
	whole, partly, err := c.pairsIn(t, version.Len())
	if err != nil {
		return nil, err
	}
	overlays, undone, err := c.overlays(t, whole, partly)
	if err != nil {
		return nil, err
	}
	var all delta.Delta
	for i, p := range t.pairs {
		text := p.second
		if o, mixed := overlays[i]; mixed {
			text = o.text()
		} else if whole[i] {
			text = p.first
		}
		if isAlone := len(p.first) == 0 || len(p.second) == 0; isAlone && len(all) > 0 && len(text) > 0 && text[0].Insert[0] != '\n' {
			all = append(all, delta.Op{Insert: "\n"}) // a first line needs no marker until it follows another
		}
		all = append(all, text...)
	}
	if all = joined([]delta.Delta{all}); all.Equal(version) {
		return all, nil
	}
	reordered := map[string]int{}
	for i, thing := range t.things {
		if thing.kind == "order" && undone[i] {
			reordered[thing.id] = 0
		} else if thing.kind == "order" {
			reordered[thing.id] = 1
		}
	}
	return mendTables(all, [2]delta.Delta{version, present}, reordered), nil
}

// pairsIn returns those that the choice has all of, and those that it has some of, given the version's length.
func (c Choice) pairsIn(t ties, length int) (whole, partly map[int]bool, _ error) {
	ids, _ := t.ids()
	chosen, found := map[string]bool{}, map[string]bool{}
	for _, id := range c.Changes {
		chosen[id] = true
	}
	isPassage := func(p pair) bool { return p.from() == *c.From && p.to() == *c.To && p.differs() }
	byPlace := c.Changes == nil && *c.To-*c.From < length
	oneChange := byPlace && slices.ContainsFunc(t.pairs, isPassage)
	whole, partly = map[int]bool{}, map[int]bool{}
	for i, p := range t.pairs {
		if ids[i] != "" && chosen[ids[i]] {
			found[ids[i]] = true
		} else if ids[i] == "" || c.Changes != nil || oneChange && !isPassage(p) {
			continue
		}
		switch {
		case byPlace && !oneChange && len(p.first) == 0 && (p.at == *c.From || p.at == *c.To):
		case c.From == nil || *c.From <= p.from() && p.to() <= *c.To:
			whole[i] = true
		case *c.From <= p.to() && p.from() <= *c.To:
			partly[i] = true
		}
	}
	if len(found) < len(chosen) {
		return nil, nil, ErrChanged
	}
	return whole, partly, nil
}

// overlays returns one for each pair of which only some is undone, and the things that are.
func (c Choice) overlays(t ties, whole, partly map[int]bool) (map[int]overlay, map[int]bool, error) {
	undone, due := map[int]bool{}, []int{}
	undo := func(thing int) {
		if !undone[thing] {
			undone[thing], due = true, append(due, thing)
		}
	}
	overlays := map[int]overlay{}
	for i, p := range t.pairs {
		if partly[i] {
			overlays[i] = t.overlayOf(i)
			overlays[i].undoPassage(*c.From-p.at, *c.To-p.at)
		}
		for _, h := range t.in[i] {
			if !whole[i] && !(partly[i] && overlays[i].has(h.span, true)) {
				continue
			} else if partly[i] && t.things[h.thing].reworded && overlays[i].has(h.span, false) {
				return nil, nil, ErrTorn
			}
			undo(h.thing)
		}
	}
	for ; len(due) > 0; due = due[1:] {
		for _, s := range t.things[due[0]].spans {
			if whole[s.pair] {
				continue
			} else if _, made := overlays[s.pair]; !made {
				overlays[s.pair] = t.overlayOf(s.pair)
			}
			if t.things[due[0]].kind == "note" {
				s = overlays[s.pair].withDeletedWords(s)
			}
			overlays[s.pair].undo(s)
			for _, h := range t.in[s.pair] {
				if h.side == s.side && h.from < s.to && s.from < h.to {
					undo(h.thing)
				}
			}
		}
	}
	return overlays, undone, nil
}
