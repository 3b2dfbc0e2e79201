package document

import (
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
)

// In a manuscript a footnote may stand anywhere, but files keep them apart from the body.

// A Note is a footnote that has been taken out of the body.
type Note struct {
	*blocks.Node
	ID string

	after *blocks.Node // the block of the body that came before it, if any
	depth int          // of the containers around it
}

// SplitNotes returns a tree without its footnotes, and those in the order of their references. The tree is not changed.
// A footnote stays in the body if it has no id of its own, is within another, or is all that its container has.
func SplitNotes(tree *blocks.Node) (body *blocks.Node, notes []Note) {
	var last *blocks.Node
	byID := map[string]Note{}
	var found []string
	var split func(n *blocks.Node, depth int) *blocks.Node
	split = func(n *blocks.Node, depth int) *blocks.Node {
		if !n.IsContainer() {
			last = n
			return n
		}
		without := *n
		without.Content = nil
		for i, child := range n.Content {
			id := child.Attrs.String("id")
			alone := depth > 0 && len(without.Content) == 0 && i == len(n.Content)-1
			if child.Type == "footnote" && child.IsContainer() && id != "" && byID[id].Node == nil && !alone {
				byID[id] = Note{child, id, last, depth}
				found = append(found, id)
			} else {
				without.Content = append(without.Content, split(child, depth+1))
			}
		}
		return &without
	}
	body = split(tree, 0)
	for _, id := range append(References(body), found...) {
		if note, ok := byID[id]; ok {
			notes = append(notes, note)
			delete(byID, id)
		}
	}
	return body, notes
}

// References returns the ids of the footnotes that a node refers to.
func References(n *blocks.Node) (ids []string) {
	for inner := range n.All() {
		if inner.Type == "footnoteReference" {
			ids = append(ids, inner.Attrs.String("id"))
		}
	}
	return ids
}

// PlaceNotes puts footnotes into a body, each after the outermost block that refers to it, or else at the end.
func PlaceNotes(body *blocks.Node, notes []*blocks.Node) {
	waiting := map[string]*blocks.Node{}
	for _, note := range slices.Backward(notes) {
		waiting[note.Attrs.String("id")] = note
	}
	placed := map[*blocks.Node]bool{}
	var content []*blocks.Node
	for _, block := range body.Content {
		content = append(content, block)
		for _, id := range References(block) {
			if note := waiting[id]; note != nil && !placed[note] {
				content = append(content, note)
				placed[note] = true
			}
		}
	}
	for _, note := range notes {
		if !placed[note] {
			content = append(content, note)
		}
	}
	body.Content = content
}

// ArrangeNotes returns a tree with its footnotes where an earlier one has them, so that comparing the two moves none.
func ArrangeNotes(tree, earlier *blocks.Node) (*blocks.Node, error) {
	earlierBody, earlierNotes := SplitNotes(earlier)
	if len(earlierNotes) == 0 {
		return tree, nil
	}
	body, notes := SplitNotes(tree)
	matched, err := blocks.Match(earlierBody, body)
	if err != nil {
		return nil, err
	}
	wanted := map[string]*blocks.Node{}
	for _, note := range notes {
		wanted[note.ID] = note.Node
	}
	order := map[*blocks.Node]int{}
	for n := range earlier.All() {
		order[n] = len(order)
	}
	slices.SortFunc(earlierNotes, func(a, b Note) int { return order[a.Node] - order[b.Node] })

	following := map[*blocks.Node][]Note{} // by the block of the body that they come after; nil is the start
	for _, old := range earlierNotes {
		if after := matched[old.after]; wanted[old.ID] != nil && (after != nil || old.after == nil) {
			following[after] = append(following[after], Note{Node: wanted[old.ID], depth: old.depth})
			delete(wanted, old.ID)
		}
	}
	insertNotes(body, 0, following[nil], following)

	var others []*blocks.Node
	for _, note := range notes {
		if wanted[note.ID] != nil {
			others = append(others, note.Node)
		}
	}
	PlaceNotes(body, others)
	return body, nil
}

// insertNotes puts each pending note at the next place in a container that is no deeper than it was. It returns those
// that must come after the container.
func insertNotes(n *blocks.Node, depth int, pending []Note, following map[*blocks.Node][]Note) []Note {
	takesNotes := !slices.Contains([]string{"bulletList", "orderedList", "taskList", "table", "tableRow"}, n.Type)
	var content []*blocks.Node
	flush := func() {
		for takesNotes && len(pending) > 0 && pending[0].depth >= depth {
			content = append(content, pending[0].Node)
			pending = pending[1:]
		}
	}
	for _, child := range n.Content {
		if child.IsContainer() {
			for takesNotes && len(pending) > 0 && pending[0].depth == depth {
				content = append(content, pending[0].Node)
				pending = pending[1:]
			}
			pending = insertNotes(child, depth+1, pending, following)
		} else {
			flush()
			pending = append(pending, following[child]...)
		}
		content = append(content, child)
	}
	flush()
	n.Content = content
	return pending
}

// SeparateNotes gives each footnote that has an earlier one's id, as a pasted copy can, an id of its own. If there are as many
// references as notes, they go together in order. Otherwise a note has those between it and the one before.
func SeparateNotes(tree *blocks.Node) {
	notes, references := map[string][]*blocks.Node{}, map[string][]*blocks.Node{}
	notesBefore := map[*blocks.Node]int{} // each reference, of its id
	for n := range tree.All() {
		if id := n.Attrs.String("id"); n.Type == "footnote" && id != "" {
			notes[id] = append(notes[id], n)
		} else if n.Type == "footnoteReference" {
			references[id] = append(references[id], n)
			notesBefore[n] = len(notes[id])
		}
	}
	for id, same := range notes {
		for i, reference := range references[id] {
			if len(references[id]) != len(same) {
				i = notesBefore[reference]
			}
			if 0 < i && i < len(same) {
				same[i].Set("id", NewID(id, "copy", i))
				reference.Set("id", NewID(id, "copy", i))
			}
		}
	}
}

// MatchNotes gives the footnotes of a tree the ids of those in an earlier one, for a file whose ids do not say which they are.
func MatchNotes(tree, earlier *blocks.Node) {
	renamed, _ := matchNotes(tree, earlier)
	for n := range tree.All() {
		if id := renamed[n.Attrs.String("id")]; id != "" && (n.Type == "footnote" || n.Type == "footnoteReference") {
			n.Set("id", id)
		}
	}
}

// Renumbered reports whether an id has passed from one footnote of an earlier tree to another footnote.
func Renumbered(tree, earlier *blocks.Node) bool {
	renamed, oldIDs := matchNotes(tree, earlier)
	var believed map[string]bool
	for id, old := range renamed {
		if id == old || !oldIDs[old] || !oldIDs[id] && renamed[old] == "" {
			continue
		}
		if believed == nil {
			believed = believableLabels(tree, earlier)
		}
		if !believed[id] && !believed[old] {
			return true
		}
	}
	return false
}

// believableLabels returns the ids that are not just their notes' numbers, and have kept their own text or their place.
func believableLabels(tree, earlier *blocks.Node) map[string]bool {
	body, notes := SplitNotes(tree)
	oldBody, old := SplitNotes(earlier)
	byText, byPlace := solePairs(notes, old, Note.PlainText, Note.PlainText), placesOf(body, notes).keptFrom(placesOf(oldBody, old))
	believed := map[string]bool{}
	for i, note := range notes {
		isNumber := strings.TrimLeft(note.ID, "fnote-_") == strconv.Itoa(i+1) // such as 1, fn1 or note-1
		believed[note.ID] = !isNumber && (byText[note.ID] == note.ID || byPlace[note.ID] == note.ID)
	}
	return believed
}

// DisputedNote returns a footnote that has changed from the base to their tree, and of which mine leaves it open which it
// has become: another note now has its text, or a new one has its place. It returns nil if there is none.
func DisputedNote(base, mine, theirs *blocks.Node) *blocks.Node {
	oldBody, old := SplitNotes(base)
	myBody, myNotes := SplitNotes(mine)
	_, theirNotes := SplitNotes(theirs)
	was, my, their := notesByID(old), notesByID(myNotes), notesByID(theirNotes)
	rivals := map[string]string{} // by the note that each may be
	for id, oldID := range solePairs(myNotes, old, Note.PlainText, Note.PlainText) {
		if id != oldID && (their[id] == nil || was[id] != nil && their[id].PlainText() != my[id].PlainText()) { // or both have done it
			rivals[oldID] = id
		}
	}
	isNew := func(id string) bool { return was[id] == nil && their[id] == nil }
	if slices.ContainsFunc(myNotes, func(n Note) bool { return isNew(n.ID) }) {
		for id, oldID := range placesOf(myBody, myNotes).keptFrom(placesOf(oldBody, old)) {
			if isNew(id) {
				rivals[oldID] = id
			}
		}
	}
	for _, note := range old {
		differs := func(a, b *blocks.Node) bool { return a != nil && b != nil && !reflect.DeepEqual(a.Content, b.Content) }
		if rivals[note.ID] != "" && differs(their[note.ID], note.Node) && differs(their[note.ID], my[note.ID]) {
			return note.Node
		}
	}
	return nil
}

func notesByID(notes []Note) map[string]*blocks.Node {
	byID := map[string]*blocks.Node{}
	for _, note := range notes {
		byID[note.ID] = note.Node
	}
	return byID
}

// solePairs returns, by a note's id, that of the old one with the same key, where no other has that key.
func solePairs(notes, old []Note, key, oldKey func(Note) string) map[string]string {
	byKey, oldByKey := map[string][]string{}, map[string][]string{}
	for _, note := range notes {
		byKey[key(note)] = append(byKey[key(note)], note.ID)
	}
	for _, note := range old {
		oldByKey[oldKey(note)] = append(oldByKey[oldKey(note)], note.ID)
	}
	pairs := map[string]string{}
	for k, ids := range byKey {
		if k != "" && len(ids) == 1 && len(oldByKey[k]) == 1 {
			pairs[ids[0]] = oldByKey[k][0]
		}
	}
	return pairs
}

// matchNotes returns the id that each footnote of a tree is to have. One whose reference follows the same words is the same
// note, whatever it says now. Others match if no other has their text, or else by where their references are: many may say "Ibid.".
func matchNotes(tree, earlier *blocks.Node) (renamed map[string]string, oldIDs map[string]bool) {
	body, notes := SplitNotes(tree)
	oldBody, old := SplitNotes(earlier)
	oldIDs = map[string]bool{}
	for _, note := range old {
		oldIDs[note.ID] = true
	}
	renamed, taken := map[string]string{}, map[string]bool{}
	match := func(pairs map[string]string) {
		for id, oldID := range pairs {
			renamed[id], taken[oldID] = oldID, true
		}
	}
	// left forgets the notes that have been matched, and reports whether both trees have others.
	left := func() bool {
		notes = slices.DeleteFunc(notes, func(n Note) bool { return renamed[n.ID] != "" })
		old = slices.DeleteFunc(old, func(n Note) bool { return taken[n.ID] })
		return len(notes) > 0 && len(old) > 0
	}
	match(solePairs(notes, old, placesOf(body, notes).wordsBefore, placesOf(oldBody, old).wordsBefore))
	if left() {
		match(solePairs(notes, old, Note.PlainText, Note.PlainText))
	}
	if left() { // by both, where each alone recurs
		match(solePairs(notes, old, placesOf(body, notes).keyOf, placesOf(oldBody, old).keyOf))
	}
	if left() {
		is, was := placesOf(body, notes), placesOf(oldBody, old)
		match(is.keptFrom(was))
		left()
		isReferredTo := func(p places) func(Note) bool { return func(n Note) bool { return p.endOf[n.ID] > 0 } }
		loose, oldLoose := slices.DeleteFunc(slices.Clone(notes), isReferredTo(is)), slices.DeleteFunc(slices.Clone(old), isReferredTo(was))
		for i := range min(len(loose), len(oldLoose)) {
			match(map[string]string{loose[i].ID: oldLoose[i].ID})
		}
	}
	left()
	for _, note := range notes { // which are new, and must not pass for old ones
		id := note.ID
		for oldIDs[id] {
			id = NewID(id, len(oldIDs))
		}
		renamed[note.ID] = id
	}
	return renamed, oldIDs
}

// The places of some footnotes are where a body's plain text first refers to each.
type places struct {
	text  []rune
	idAt  map[int]string
	endOf map[string]int // the position after each reference
}

func placesOf(body *blocks.Node, notes []Note) places {
	p := places{idAt: map[int]string{}, endOf: map[string]int{}}
	wanted := map[string]bool{}
	for _, note := range notes {
		wanted[note.ID] = true
	}
	for n := range body.All() {
		if id := n.Attrs.String("id"); n.Type == "footnoteReference" && wanted[id] {
			delete(wanted, id)
			p.idAt[len(p.text)] = id
			p.text = append(p.text, []rune(blocks.Placeholder)...)
			p.endOf[id] = len(p.text)
		} else if len(n.Content) > 0 && !n.IsContainer() {
			p.text = append(p.text, '\n')
		} else {
			p.text = append(p.text, []rune(n.Text)...)
		}
	}
	return p
}

func (p places) delta() delta.Delta { return delta.Delta{{Insert: string(p.text)}} }

// keptFrom returns, by a note's id, that of the one whose reference had its place in an earlier body.
func (p places) keptFrom(was places) map[string]string {
	pairs := map[string]string{}
	from, to := 0, 0
	for _, op := range append(blocks.DiffTexts(was.delta(), p.delta()), delta.Op{Retain: len(was.text)}) {
		for i := range op.Retain {
			if oldID, id := was.idAt[from+i], p.idAt[to+i]; oldID != "" && id != "" {
				pairs[id] = oldID
			}
		}
		from, to = from+op.Retain+op.Delete, to+op.Len()-op.Delete
	}
	return pairs
}

// wordsBefore returns the last words that a block has before a note's reference. References that stand together have the same.
func (p places) wordsBefore(n Note) string {
	const enough = 30
	var before []rune
	for at := p.endOf[n.ID] - 1; at >= 0 && p.text[at] != '\n' && len(before) < enough; at-- {
		if p.idAt[at] == "" {
			before = append(before, p.text[at])
		}
	}
	slices.Reverse(before)
	return string(before)
}

func (p places) keyOf(n Note) string { return p.wordsBefore(n) + "\n" + n.PlainText() }
