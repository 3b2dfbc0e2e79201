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
	places          []int              // of each struck one
	isInserted      []bool             // of each struck one, whether it is an insertion already
	earlier         []*delta.Attribute // of each that has arrived, the earlier move that had brought it
	arrivedAt       []int              // and its place
}

// withCopiesInserted returns a text in which those copies have the earlier move's insertion. It leaves out a move whose halves read differently.
func withCopiesInserted(text delta.Delta) delta.Delta {
	inserted := map[int]*delta.Attribute{}
	for _, m := range movedWordsIn(text, 2) {
		if !slices.Equal(m.struck, m.arrived) {
			continue
		}
		for i, mark := range m.earlier {
			if mark != nil && !m.isInserted[i] {
				inserted[m.places[i]] = mark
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

// withSecondMovesSettled completes a patch that deletes the struck copy of a second move, which is to accept that. Word shows only the
// first move on its words, so nobody could take the second off them there, and to reject that alone would drop them.
func withSecondMovesSettled(current, patch delta.Delta) delta.Delta {
	moves := movedWordsIn(current, 2)
	if len(moves) == 0 {
		return patch
	}
	after := delta.Compose(current, patch)
	left := movedWordsIn(after, 2)
	isAccepted := func(id string) bool {
		m := moves[id]
		return m != nil && len(m.struck) > 0 && left[id] != nil && len(left[id].struck) == 0 && deletesAll(patch, m.places)
	}
	var settling delta.Builder
	for _, op := range after {
		var off delta.Attributes
		first, _ := firstInsertion(op.Attributes)
		for _, a := range op.Attributes {
			if id, _ := suggestedMove(a); a.Type == "insertion" && a != *first && isAccepted(id) {
				off = append(off, delta.Attribute{Type: a.Type, Name: a.Name})
			}
		}
		settling.Retain(op.Len(), off)
	}
	return delta.Compose(patch, settling.Delta())
}

// deletesAll reports whether a patch deletes the characters at some positions, which are in order.
func deletesAll(patch delta.Delta, places []int) bool {
	end := 0
	for _, op := range patch {
		for end += op.Retain + op.Delete; len(places) > 0 && places[0] < end; places = places[1:] {
			if op.Delete == 0 {
				return false
			}
		}
	}
	return len(places) == 0
}

// movedWordsIn returns the moves of at least some rank, by their ids. From 2, those are the ones that follow another.
func movedWordsIn(text delta.Delta, least int) map[string]*movedWords {
	moves, at := map[string]*movedWords{}, 0
	for _, op := range text {
		first, firstRank := firstInsertion(op.Attributes)
		for _, a := range op.Attributes {
			if a.Type != "insertion" && a.Type != "deletion" || !strings.Contains(a.Name, `"move":`) {
				continue
			}
			id, rank := suggestedMove(a)
			if rank < least {
				continue
			} else if moves[id] == nil {
				moves[id] = new(movedWords)
			}
			m := moves[id]
			for i, letter := range []rune(op.Insert) {
				switch {
				case a.Type == "deletion":
					m.struck, m.places, m.isInserted = append(m.struck, letter), append(m.places, at+i), append(m.isInserted, first != nil)
				case firstRank == onlySuggested: // it has no copy
				case firstRank < rank:
					m.arrived, m.earlier, m.arrivedAt = append(m.arrived, letter), append(m.earlier, first), append(m.arrivedAt, at+i)
				default:
					m.arrived, m.earlier, m.arrivedAt = append(m.arrived, letter), append(m.earlier, nil), append(m.arrivedAt, at+i)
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
