package replay

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
)

// A move is a slot, which is typed at the destination as a character would be, and a mark on each piece of the passage.
// Nothing changes its stored place. In "ab·c" with the slot at the dot, a mark on "a" makes the text read "bac".

// A move is the key of one move's marks.
type move struct {
	slot Stamp
	size int64
}

func (d *Doc) slot(l *Line, index int32) error {
	err := d.insert(&Line{ID: l.ID, After: l.After, Text: "·"}, index)
	if e := d.edits[index]; e.len > 0 {
		d.tree.nodes[e.first].slot = true
	}
	return err
}

func (d *Doc) move(l *Line, index int32) (err error) {
	m := mark{edit: index, key: key{move: move{l.Slot, l.Size}}}
	if string(l.Value) != "null" {
		m.value = string(l.Value)
		if m.piece, err = strconv.ParseInt(m.value, 10, 64); err != nil || m.piece < 0 {
			return fmt.Errorf("%q does not number a piece", m.value)
		}
	}
	if l.Size <= 0 {
		return errors.New("it has no size")
	}
	return d.cover(l, m)
}

// holder returns where a character shows, given the moves that are marked on it. The smallest of them holds it, so that
// a sentence which is moved leaves a chapter which is moved. Of equals, the one whose slot has the highest stamp does.
// A move counts only for a reader who has its slot.
func holder(moves []*mark, slots map[Stamp]char) (slot char, piece int64) {
	moves = slices.DeleteFunc(moves, func(m *mark) bool { return slots[m.key.slot] == root })
	if len(moves) == 0 {
		return root, 0
	}
	m := slices.MinFunc(moves, func(a, b *mark) int {
		return cmp.Or(cmp.Compare(a.key.size, b.key.size), b.key.slot.compare(a.key.slot))
	})
	return slots[m.key.slot], m.piece
}

// arrange puts parts from stored order into reading order, and leaves the slots out. A slot shows what it holds, by piece
// and then in stored order. What nothing holds shows where it is stored.
func (d *Doc) arrange(parts []part) (read []*part) {
	d.breakCycles(parts)
	held := map[char][]*part{}
	for i, p := range parts {
		held[p.heldBy] = append(held[p.heldBy], &parts[i])
	}
	var show func(slot char)
	show = func(slot char) {
		slices.SortStableFunc(held[slot], func(a, b *part) int { return cmp.Compare(a.piece, b.piece) })
		for _, p := range held[slot] {
			if c := p.chars[0]; d.tree.nodes[c].slot {
				show(c)
			} else {
				read = append(read, p)
			}
		}
	}
	show(root)
	return read
}

// breakCycles frees the first, in stored order, of any slots that hold each other: nothing holds it.
func (d *Doc) breakCycles(parts []part) {
	var slots []*part
	partOf := map[char]*part{}
	for i, p := range parts {
		if c := p.chars[0]; d.tree.nodes[c].slot {
			slots, partOf[c] = append(slots, &parts[i]), &parts[i]
		}
	}
	for _, s := range slots {
		met := map[char]bool{}
		for up := s.heldBy; up != root && !met[up]; up = partOf[up].heldBy {
			met[up] = true
		}
		if met[s.chars[0]] {
			s.heldBy, s.piece = root, 0
		}
	}
}
