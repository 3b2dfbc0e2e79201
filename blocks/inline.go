package blocks

// The content of an inline node is one value. An editor that changes it adds "$ids" to its first child, so that any two values
// can be merged, whichever saw what:
//
//	root  a hash of the last content that had no ids. Its letters are those of author 0.
//	runs  [author, first serial number, length] for the letters in order. A child without text counts as one.
//	seen  for each author, the serial number below which this value has or has deleted every letter.

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
)

// InlineContent is the type of the mark that holds an inline node's children.
const InlineContent = "atom." + contentAttr

type inlineIDs struct {
	Root int64           `json:"root"`
	Runs [][3]int64      `json:"runs"`
	Seen map[int64]int64 `json:"seen"`
}

type letterID struct{ author, serial int64 }

// An inlineLetter has the JSON of its child, less the text.
type inlineLetter struct {
	letterID
	text, child string
}

type inlineContent struct {
	ids     *inlineIDs // nil if it has none that fit; the letters are then numbered as a root's
	letters []inlineLetter
}

func readInline(value string) (c inlineContent) {
	children, _ := decodeValue(value).([]any)
	for i, each := range children {
		child, _ := each.(map[string]any)
		if spelled, _ := json.Marshal(child["$ids"]); i == 0 && json.Unmarshal(spelled, &c.ids) != nil {
			c.ids = nil
		}
		letters := []string{""}
		if words, ok := child["text"].(string); ok {
			letters = strings.Split(words, "")
		}
		delete(child, "$ids")
		delete(child, "text")
		rest, _ := marshal(child)
		for _, letter := range letters {
			c.letters = append(c.letters, inlineLetter{letterID{0, int64(len(c.letters))}, letter, rest})
		}
	}
	if c.ids != nil && !c.number() {
		c.ids = nil
	}
	return c
}

// number gives the letters their ids, and reports whether those fit.
func (c inlineContent) number() bool {
	rest := c.letters
	for _, run := range c.ids.Runs {
		if run[2] < 0 || run[2] > int64(len(rest)) {
			return false
		}
		for i := range run[2] {
			rest[i].letterID = letterID{run[0], run[1] + i}
		}
		rest = rest[run[2]:]
	}
	return len(rest) == 0 && c.ids.Seen != nil
}

func (c inlineContent) childrenByID() map[letterID]string {
	all := map[letterID]string{}
	for _, l := range c.letters {
		all[l.letterID] = l.child
	}
	return all
}

func (c inlineContent) hasSeen(l inlineLetter) bool { return l.serial < c.ids.Seen[l.author] }

// MergeInline merges two values of an inline node's content, if their ids allow. A letter stays unless one has deleted it.
// It has our marks, unless those are still as in base, which may be empty.
func MergeInline(base, ours, theirs string) (merged string, ok bool) {
	a, b := readInline(ours), readInline(theirs)
	if a.ids == nil || b.ids == nil || a.ids.Root != b.ids.Root {
		return "", false
	}
	inBase, inOurs, inTheirs := readInline(base).childrenByID(), a.childrenByID(), b.childrenByID()
	start := letterID{author: -1}
	after, previous := map[letterID][]inlineLetter{}, start
	for _, l := range b.letters {
		if inOurs[l.letterID] != "" {
			previous = l.letterID
		} else if !a.hasSeen(l) {
			after[previous] = append(after[previous], l)
		}
	}
	letters := after[start]
	for _, l := range a.letters {
		child, isShared := inTheirs[l.letterID]
		if isShared && l.child == inBase[l.letterID] {
			l.child = child
		}
		if isShared || !b.hasSeen(l) {
			letters = append(letters, l)
		}
		letters = append(letters, after[l.letterID]...)
		delete(after, l.letterID)
	}
	seen := maps.Clone(a.ids.Seen)
	for author, serial := range b.ids.Seen {
		seen[author] = max(seen[author], serial)
	}
	if slices.Equal(letters, a.letters) && maps.Equal(seen, a.ids.Seen) {
		return ours, true
	}
	return spellInline(letters, &inlineIDs{Root: a.ids.Root, Seen: seen}), true
}

// spellInline gives the value ids, unless those are nil.
func spellInline(letters []inlineLetter, ids *inlineIDs) string {
	if len(letters) == 0 {
		return ""
	}
	for _, l := range letters {
		if ids == nil {
			break
		} else if last := len(ids.Runs) - 1; last >= 0 && l.letterID == (letterID{ids.Runs[last][0], ids.Runs[last][1] + ids.Runs[last][2]}) {
			ids.Runs[last][2]++
		} else {
			ids.Runs = append(ids.Runs, [3]int64{l.author, l.serial, 1})
		}
	}
	var children []map[string]any
	for len(letters) > 0 {
		first, child := letters[0], map[string]any{}
		fields, _ := decodeValue(first.child).(map[string]any)
		maps.Copy(child, fields)
		words := []byte(first.text)
		for letters = letters[1:]; len(letters) > 0 && first.text != "" && letters[0].child == first.child; letters = letters[1:] {
			words = append(words, letters[0].text...)
		}
		if len(words) > 0 {
			child["text"] = string(words)
		}
		children = append(children, child)
	}
	if ids != nil {
		children[0]["$ids"] = ids
	}
	value, _ := encodeValue(children) // it was all read from JSON
	return value
}
