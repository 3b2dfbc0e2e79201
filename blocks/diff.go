package blocks

import (
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/textdiff"
)

// Diff returns a small patch after which a text reads as a tree. Lists and tables that both have stay the same
// containers, so what co-editors add to them meanwhile stays in them. What the tree does not show stays as it is.
// New containers get random ids, so that they stay apart from any that co-editors add beside them.
func Diff(current delta.Delta, doc *Node) (delta.Delta, error) {
	patch, _, err := DiffAltered(current, doc, nil)
	return patch, err
}

// DiffAltered is Diff for Stet's own clients, which know what each node of the tree was. It also returns what the patch moves.
func DiffAltered(current delta.Delta, doc *Node, origins Origins) (delta.Delta, []textdiff.Stretch, error) {
	shown, restore := WithoutDropped(current)
	was := Read(shown)
	before, err := write(was)
	if err != nil {
		return nil, nil, err
	}
	if hasNullNode(doc) {
		return nil, nil, errNullNode
	}
	known := origins.nodes(was, doc)
	for n, origin := range known {
		n.id = origin.id
	}
	assignIDs(doc, rand.Uint64(), was) // or writing would give new containers the ids that an earlier writing gave to others
	draft, err := write(doc)
	if err != nil {
		return nil, nil, err
	}
	labelsBefore, labelsAfter := labelBlocks(before.blocks, draft.blocks, known)
	diff := func(a, b delta.Delta) textdiff.Change { return textdiff.DiffLabelled(a, b, labelsBefore, labelsAfter) }
	if err := keepIDs(doc, was, diff); err != nil {
		return nil, nil, err
	}
	assignIDs(doc, rand.Uint64(), was)
	after, err := Write(doc)
	if err != nil {
		return nil, nil, err
	}
	repaired := before.out.Delta()
	change, _ := RewriteChange(shown, repaired, after, diff(repaired, after))
	change = change.Rebase(restore, func(patch delta.Delta) delta.Delta { return delta.Transform(restore, patch, false) })
	return change.Patch, change.Stretches(current, repaired, after, unchangedInlines(before.blocks, draft.blocks, known)), nil
}

// Rewrite returns the patch that makes a text read as after does. Before must be Write(Read(text)).
//
// Read may add things that the text lacks, such as a table's missing cell. If two writers both stored that, it would be
// there twice. So the patch has repairs only if it would read wrongly without them: first those in the parts that it
// changes, and failing that all.
//
// It also returns the places in before where words have moved without something that the tree does not show.
func Rewrite(text, before, after delta.Delta) (patch delta.Delta, stranded []int) {
	change, stranded := RewriteChange(text, before, after, textdiff.Diff(before, after))
	return change.Patch, stranded
}

// RewriteChange is Rewrite for Stet's own converters, which know already how before has become after.
func RewriteChange(text, before, after delta.Delta, change textdiff.Change) (result textdiff.Change, stranded []int) {
	if len(change.Patch) == 0 || text.Equal(before) {
		return change, nil
	}
	if len(text) == 0 {
		return textdiff.Change{Patch: after}, nil
	}
	r := repairer{text: []rune(text.Text()), all: textdiff.Align(text, before), change: textdiff.Steps(change.Patch)}
	nowhere, everywhere := func(int) bool { return false }, func(int) bool { return true }
	want := reading(after)
	for _, repairs := range []func() delta.Delta{
		func() delta.Delta { return r.repairs(nowhere, false) },
		func() delta.Delta { return r.repairs(touchedBy(r.change, before), false) },
		func() delta.Delta { return r.repairs(everywhere, true) },
	} {
		first := repairs()
		repaired := delta.Compose(text, first)
		result, stranded = change.Carry(repaired)
		result = result.Rebase(delta.Invert(first, text), func(patch delta.Delta) delta.Delta { return delta.Compose(first, patch) })
		if reading(delta.Compose(text, result.Patch)).Equal(want) {
			break
		}
	}
	return result, stranded
}

// reading returns a text that is the same for any two that read alike.
func reading(text delta.Delta) delta.Delta {
	tree := Read(text)
	for n := range tree.All() {
		n.id = ""
	}
	written, _ := Write(tree) // if it is too large, its start has to do
	return written
}

// Repairs returns the patch that gives a text the structure of repaired, which must be Write(Read(text)). It leaves
// alone all formatting.
func Repairs(text, repaired delta.Delta) delta.Delta {
	r := repairer{text: []rune(text.Text()), all: textdiff.Align(text, repaired)}
	return r.repairs(func(int) bool { return true }, true)
}

// A repairer chooses among the differences between a text and Write(Read(text)).
type repairer struct {
	text   []rune
	all    delta.Delta
	change []textdiff.Step // that is to be made to the repaired text
}

// repairs returns those of the structure at some positions of the repaired text. A block's own attributes are among them
// only if asked: a default is left out in writing, but another schema may have another default.
//
// Wherever the change sets or removes a mark, it also adds and removes what is stored otherwise in that mark's family.
func (r repairer) repairs(wanted func(at int) bool, blockAttrs bool) delta.Delta {
	var out delta.Builder
	rest, change, at := r.text, r.change, 0
	for _, op := range r.all {
		switch {
		case op.Insert != "" && wanted(at):
			out.Push(op)
		case op.Delete > 0 && wanted(max(at-1, 0)):
			out.Push(op)
		case op.Attributes == nil || op.Insert != "":
			out.Retain(op.Retain+op.Delete, nil)
		default:
			for i, char := range rest[:op.Retain] {
				for len(change) > 0 && change[0].To <= at+i {
					change = change[1:]
				}
				var changed delta.Attributes
				if len(change) > 0 && change[0].From <= at+i {
					changed = change[0].Format
				}
				out.Retain(1, slices.DeleteFunc(slices.Clone(op.Attributes), func(a delta.Attribute) bool {
					family := textdiff.Family(a.Type)
					if slices.ContainsFunc(changed, func(c delta.Attribute) bool { return c.Type == family }) {
						return a.Value == "true" && !isStructure(a.Type) && !renames(op.Attributes, family)
					}
					ownAttr := family != "in" && a.Type != family
					return !isStructure(a.Type) || char != '\n' && family != "atom" || !wanted(at+i) || ownAttr && !blockAttrs
				}))
			}
		}
		rest = rest[op.Retain+op.Delete:]
		at += op.Len() - op.Delete
	}
	return out.Delta()
}

// renames reports whether some repairs remove a named mark of a type, as they do if Write spells its name otherwise.
func renames(repairs delta.Attributes, typ string) bool {
	return slices.ContainsFunc(repairs, func(a delta.Attribute) bool { return a.Type == typ && a.Name != "" && a.Value == "" })
}

// touchedBy returns a function that reports whether a position is in, or at the end of, an outermost block or container
// that a change touches.
func touchedBy(change []textdiff.Step, text delta.Delta) func(at int) bool {
	starts := []int{0}
	at, outer := 0, pathStep{}
	for _, op := range text {
		for _, char := range op.Insert {
			if char == '\n' {
				first := append(parsePath(stringIn(op.Attributes, "in")), pathStep{})[0]
				if at > 0 && (first != outer || first == pathStep{}) {
					starts = append(starts, at)
				}
				outer = first
			}
			at++
		}
	}
	partAt := func(at int) int { return sort.SearchInts(starts, max(at, 0)+1) - 1 }
	touched := make([]bool, len(starts))
	for _, s := range change {
		first, last := partAt(s.From), partAt(s.To-1)
		if s.Format == nil {
			first, last = partAt(s.From-1), partAt(s.To)
		}
		for i := first; i <= last; i++ {
			touched[i] = true
		}
	}
	return func(at int) bool { return touched[partAt(at)] }
}

// KeepIDs gives the containers of a tree the ids of the ones in an earlier tree that hold the same blocks. Those
// that a suggested change of style names keep their own. The rest get ids that follow from both trees, so that two files which change one
// text in different ways share none.
func KeepIDs(doc, earlier *Node) error {
	err := keepIDs(doc, earlier, textdiff.DiffFiles)
	if err == nil && earlier.PlainText() != "" { // a first text has the ids that writing gives it
		assignIDs(doc, seedOf(earlier, doc), earlier)
	}
	return err
}

func keepIDs(doc, earlier *Node, diff func(a, b delta.Delta) textdiff.Change) error {
	pairs, err := pairBlocks(earlier, doc, diff)
	if err != nil {
		return err
	}
	named := namedIDs(doc)
	for n := range doc.All() {
		if !named[n.id] {
			n.id = ""
		}
	}
	taken := map[*Node]bool{}
	for _, pair := range pairs {
		candidates := pair.was.path
		for _, container := range pair.is.path {
			i := slices.IndexFunc(candidates, func(was *Node) bool {
				if container.id != "" {
					return was.id == container.id
				}
				return !taken[was] && (was.Type == container.Type || isCell(was) && isCell(container))
			})
			if i >= 0 {
				container.id = candidates[i].id
				taken[candidates[i]] = true
				candidates = candidates[i+1:]
			}
		}
	}
	return nil
}

// Match returns a map from the blocks of an earlier tree to the same blocks in a later one. Those that have gone are
// not in it.
func Match(earlier, later *Node) (map[*Node]*Node, error) {
	pairs, err := pairBlocks(earlier, later, textdiff.DiffFiles)
	matched := make(map[*Node]*Node, len(pairs))
	for _, pair := range pairs {
		matched[pair.was.node] = pair.is.node
	}
	return matched, err
}

type blockPair struct{ was, is block }

// pairBlocks pairs the blocks whose markers are kept by a comparison of the two texts, and then those that moved.
func pairBlocks(earlier, later *Node, diff func(a, b delta.Delta) textdiff.Change) (pairs []blockPair, err error) {
	a, err := write(earlier)
	if err != nil {
		return nil, err
	}
	b, err := write(later)
	if err != nil {
		return nil, err
	}
	was, is := a.blocks, b.blocks
	atA, atB := 0, 0
	change := diff(a.out.Delta(), b.out.Delta())
	for _, op := range append(change.Patch, delta.Op{Retain: a.length}) {
		for ; len(was) > 0 && was[0].at < atA+op.Retain+op.Delete; was = was[1:] {
			if op.Retain == 0 {
				continue
			}
			moved := was[0].at - atA + atB
			for len(is) > 0 && is[0].at < moved {
				is = is[1:]
			}
			if len(is) > 0 && is[0].at == moved {
				pairs = append(pairs, blockPair{was[0], is[0]})
			}
		}
		atA += op.Retain + op.Delete
		atB += op.Len() - op.Delete
	}
	blockAt := func(all []block, at int) block {
		return all[sort.Search(len(all), func(i int) bool { return all[i].at > at })-1]
	}
	for _, m := range change.Moves {
		if was := blockAt(a.blocks, m.From.Start); was.at == m.From.Start { // or it is an end marker
			pairs = append(pairs, blockPair{was, blockAt(b.blocks, m.To.Start)})
		}
	}
	return pairs, nil
}

// DiffTexts is delta.Diff for texts that are made of blocks. It never takes an end marker for one that opens a block,
// it deletes and inserts a block that has moved whole, and it compares tables by their rows and columns.
func DiffTexts(a, b delta.Delta) delta.Delta { return textdiff.Diff(a, b).Patch }
