package convert

import (
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
)

// A suggested move takes the words themselves away, with their marks, and leaves a struck copy that has no others. Word knows nothing
// of that, and Reject All keeps every struck copy. So the copy of words that an earlier move had brought there must be an insertion too.

// suggestedMove returns the id of the move that a mark is a half of, or "". The id starts with its rank, which is above that of any
// move that its words were part of.
func suggestedMove(a delta.Attribute) (id string, rank int) {
	var origin struct{ Move string }
	if json.Unmarshal([]byte(a.Name), &origin) != nil {
		return "", 0
	}
	number, _, _ := strings.Cut(origin.Move, ".")
	rank, _ = strconv.Atoi(number)
	return origin.Move, rank
}

// movedWords is the two halves of a move, letter by letter.
type movedWords struct {
	struck, arrived []rune
	at              []int              // of each struck one, or -1 if it is an insertion already
	earlier         []*delta.Attribute // of each that has arrived, the earlier move that had brought it
}

// withCopiesInserted returns a text in which those copies have the earlier move's insertion. It leaves out a move whose halves read differently.
func withCopiesInserted(text delta.Delta) delta.Delta {
	inserted := map[int]*delta.Attribute{}
	for _, m := range movedWordsIn(text) {
		if !slices.Equal(m.struck, m.arrived) {
			continue
		}
		for i, mark := range m.earlier {
			if mark != nil && m.at[i] >= 0 {
				inserted[m.at[i]] = mark
			}
		}
	}
	if len(inserted) == 0 {
		return text
	}
	patch, end := new(delta.Builder), 0
	for _, at := range slices.Sorted(maps.Keys(inserted)) {
		patch.Retain(at-end, nil).Retain(1, delta.Attributes{*inserted[at]})
		end = at + 1
	}
	return delta.Compose(text, patch.Delta())
}

// movedWordsIn returns the moves that follow another, by their ids.
func movedWordsIn(text delta.Delta) map[string]*movedWords {
	moves, at := map[string]*movedWords{}, 0
	for _, op := range text {
		first, firstRank := firstInsertion(op.Attributes)
		for _, a := range op.Attributes {
			if a.Type != "insertion" && a.Type != "deletion" || !strings.Contains(a.Name, `"move":`) {
				continue
			}
			id, rank := suggestedMove(a)
			if rank < 2 {
				continue
			} else if moves[id] == nil {
				moves[id] = new(movedWords)
			}
			m := moves[id]
			for i, letter := range []rune(op.Insert) {
				switch {
				case a.Type == "deletion" && first != nil:
					m.struck, m.at = append(m.struck, letter), append(m.at, -1)
				case a.Type == "deletion":
					m.struck, m.at = append(m.struck, letter), append(m.at, at+i)
				case firstRank == onlySuggested: // it has no copy
				case firstRank < rank:
					m.arrived, m.earlier = append(m.arrived, letter), append(m.earlier, first)
				default:
					m.arrived, m.earlier = append(m.arrived, letter), append(m.earlier, nil)
				}
			}
		}
		at += utf8.RuneCountInString(op.Insert)
	}
	return moves
}

// onlySuggested is the rank of an insertion that is no move.
const onlySuggested = -1

// firstInsertion returns the one with the lowest rank, or nil.
func firstInsertion(marks delta.Attributes) (first *delta.Attribute, lowest int) {
	for i, a := range marks {
		if a.Type != "insertion" {
			continue
		}
		id, rank := suggestedMove(a)
		if id == "" {
			rank = onlySuggested
		}
		if first == nil || rank < lowest {
			first, lowest = &marks[i], rank
		}
	}
	return first, lowest
}
