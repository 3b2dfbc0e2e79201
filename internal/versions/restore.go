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
	// of it, is removed. But if they are those of a Change, just that is undone.
	From *int `json:"from,omitempty"`
	To   *int `json:"to,omitempty"`
}

// IsWhole reports whether the choice is all of the version.
func (c Choice) IsWhole() bool { return c.Changes == nil && c.From == nil && c.To == nil }

// ErrChanged means that a chosen Change is no longer how the present differs from the version.
var ErrChanged = errors.New("the text has changed there since it was compared")

// ChangeBack returns the change that makes the present text read as a version does, as far as that is chosen. Comments that have been
// made since stay on the words that stay. It ignores some marks, as the comparison has.
func ChangeBack(version, present delta.Delta, ignored map[Key]bool, c Choice) (textdiff.Change, error) {
	wanted := Without(version, ignored)
	if !c.IsWhole() {
		var err error
		if wanted, err = c.pick(wanted, Without(present, ignored)); err != nil {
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

// pick returns the present text with the chosen parts of the version, and with all that those are tied to.
func (c Choice) pick(version, present delta.Delta) (delta.Delta, error) {
	t := tiesOf(version, present)
	ids, _ := t.ids()
	chosen, found := map[string]bool{}, map[string]bool{}
	for _, id := range c.Changes {
		chosen[id] = true
	}
	isPassage := func(p pair) bool { return p.from() == *c.From && p.to() == *c.To && !p.first.Equal(p.second) }
	oneChange := c.Changes == nil && *c.To-*c.From < version.Len() && slices.ContainsFunc(t.pairs, isPassage)
	texts, whole := make([]delta.Delta, len(t.pairs)), map[int]bool{}
	for i, p := range t.pairs {
		if texts[i] = p.second; ids[i] != "" && chosen[ids[i]] {
			found[ids[i]] = true
		} else if c.Changes != nil || oneChange && !isPassage(p) {
			continue
		}
		switch {
		case c.From == nil || *c.From <= p.from() && p.to() <= *c.To:
			texts[i] = p.first
		case *c.From <= p.to() && p.from() <= *c.To:
			texts[i] = withPassage(p.first, p.second, *c.From-p.at, *c.To-p.at)
		}
		whole[t.leader[i]] = whole[t.leader[i]] || len(t.shared) > 0 && t.involves(texts[i], p.second)
	}
	if len(found) < len(chosen) {
		return nil, ErrChanged
	}
	for i, p := range t.pairs {
		if whole[t.leader[i]] && t.involves(p.first, texts[i]) {
			texts[i] = p.first
		}
	}
	return joined(texts), nil
}

// withPassage returns the present text with one passage as it is in a version.
func withPassage(version, present delta.Delta, from, to int) delta.Delta {
	// Words of a paragraph that has gone come back with the marker that opens it.
	if letters := []rune(version.Text()); len(present) == 0 && 0 < from && from < min(to, len(letters)) && letters[from] != '\n' {
		text := newCursor(version)
		before := paragraphsOf(text.take(from))
		if marker := newCursor(before[len(before)-1]).take(1); marker[0].Insert == "\n" {
			return joined([]delta.Delta{marker, text.take(to - from)})
		}
	}
	// Of the changes made since the version, keep those outside the passage.
	var kept delta.Builder
	at := 0
	for _, op := range delta.Diff(version, present) {
		if op.Insert != "" {
			if at < from || at > to {
				kept.Push(op)
			}
			continue
		}
		end := at + op.Len()
		before := max(0, min(end, from)-at)
		after := max(0, end-max(at, to))
		kept.Push(resized(op, before))
		kept.Retain(op.Len()-before-after, nil)
		kept.Push(resized(op, after))
		at = end
	}
	return delta.Compose(version, kept.Delta())
}

// resized returns a retain or a delete with another length.
func resized(op delta.Op, n int) delta.Op {
	if op.Delete > 0 {
		return delta.Op{Delete: n}
	}
	return delta.Op{Retain: n, Attributes: op.Attributes}
}
