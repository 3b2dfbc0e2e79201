package textdiff

import (
	"slices"
	"sort"
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
)

// Carry returns the change as one to a text that its first is a view of. What the view does not show stays:
//
//   - A block that has moved takes along all that the text has in it.
//   - New words get the unsaid marks of those that they replace, or of those on both sides.
//   - Some things are shown as others, as a mention is as "@Ann". Deleting all of such a stand-in deletes the thing.
//
// It also returns the places in the view at which something unsaid is left behind by the words that it was with.
func (c Change) Carry(text delta.Delta) (_ Change, stranded []int) {
	unsaid := Align(c.from, text)
	if len(unsaid) == 0 || len(c.Patch) == 0 {
		return c, nil
	}
	k := carrier{Change: c, change: mappingOf(c.Patch), unsaid: mappingOf(unsaid), view: splitBlocks(c.from)}
	k.carryMoves(splitBlocks(text))
	k.findStranded()
	patch := k.behindUnsaidNodes(delta.Transform(unsaid, k.withUnsaidMarks(), false))
	for _, more := range []delta.Delta{k.verdicts(), deleting(k.originals()), deleting(k.vacated)} {
		patch = delta.Compose(patch, delta.Transform(patch, more, true))
	}
	slices.Sort(k.stranded)
	carried := Change{Doubtful: k.unsaid.spans(c.Doubtful), from: text}
	var from []Span
	for _, b := range k.vacated {
		from = append(from, b.span())
	}
	carried.Patch, carried.Moves = untag(patch, from)
	carried.to = delta.Compose(text, carried.Patch)
	return carried, slices.Compact(k.stranded)
}

type carrier struct {
	Change
	change, unsaid mapping // both from the view
	view           []Block

	// Of the moves that take the text's own block along:
	left     []Block       // the view's blocks, in order
	vacated  []Block       // the text's
	arrivals map[int]Block // by where each starts in the edited view, with the Text to insert in its place
	gained   []string      // the words that they did not have before

	stranded []int
}

// blockAt returns the index of the block that has a position, or len(all).
func blockAt(all []Block, at int) int {
	i := sort.Search(len(all), func(i int) bool { return all[i].End > at })
	if i < len(all) && all[i].Start > at {
		return len(all)
	}
	return i
}

func (k *carrier) carryMoves(text []Block) {
	k.arrivals = map[int]Block{}
	edited := splitBlocks(k.to)
	for _, m := range k.Moves {
		was, is := k.view[blockAt(k.view, m.From.Start)], edited[blockAt(edited, m.To.Start)]
		own, ok := k.ownBlock(was, text)
		if !ok {
			continue
		}
		content := own.Text
		if content[0].Insert != marker { // the view has given the first block a marker
			content = slices.Concat(was.Text[:1], content)
		}
		within := Change{Patch: InOrder(was.Text, is.Text), from: was.Text, to: is.Text}
		for _, op := range delta.DiffWords(was.Text, is.Text) {
			k.gained = append(k.gained, wordsIn(op.Insert)...)
		}
		inner, stranded := within.Carry(content)
		for _, at := range stranded {
			k.stranded = append(k.stranded, m.From.Start+at)
		}
		is.Text = delta.Compose(delta.Compose(content, inner.Patch), tagging(0, len(k.vacated)))
		k.arrivals[is.Start] = is
		k.left = append(k.left, was)
		k.vacated = append(k.vacated, own)
	}
}

// ownBlock returns the text's block that one of the view shows, if it shows just that one.
func (k *carrier) ownBlock(shown Block, text []Block) (own Block, ok bool) {
	start, kept := k.unsaid.follow(shown.Start)
	if !kept && shown.Start > 0 || shown.Text[0].Insert != marker {
		return own, false
	}
	i := blockAt(text, start)
	if i == len(text) || text[i].Start != start || len(k.vacated) > 0 && k.vacated[len(k.vacated)-1].Start == start {
		return own, false
	}
	if last, kept := k.unsaid.follow(shown.End - 1); kept && last >= text[i].End {
		return own, false
	}
	next, _ := k.unsaid.follow(shown.End)
	return text[i], next >= text[i].End
}

// withUnsaidMarks returns the change's patch, with its new text as the manuscript is to have it.
func (k *carrier) withUnsaidMarks() delta.Delta {
	steps := slices.Clone(k.change.steps)
	for i, s := range steps {
		if len(s.Insert) == 0 {
			continue
		}
		shown, unsaid := k.inheritance(s)
		var out delta.Builder
		at, skipTo := s.From+k.change.shift[i], 0
		for _, b := range splitBlocks(s.Insert) {
			if b.Text[0].Insert == marker { // a new block replaces no words
				unsaid = slices.DeleteFunc(unsaid, func(a delta.Attribute) bool { return !slices.Contains(k.unsaid.on(s.To).Format, a) })
			}
			if arrival, ok := k.arrivals[at]; ok {
				for _, op := range arrival.Text {
					out.Push(op)
				}
				skipTo = arrival.End
			}
			for _, op := range b.Text {
				switch {
				case at < skipTo:
				case op.Insert == marker:
					out.Push(op)
				default:
					out.Insert(op.Insert, inherit(op.Attributes, shown, unsaid))
				}
				at += op.Len()
			}
		}
		steps[i].Insert = out.Delta()
	}
	return PatchOf(steps)
}

// inheritance returns the marks that the view shows where a step inserts, and the unsaid ones that its text may take.
func (k *carrier) inheritance(s Step) (shown, unsaid delta.Attributes) {
	i := blockAt(k.view, s.From)
	if i == len(k.view) || blockAt(k.left, s.From) < len(k.left) {
		return nil, nil
	}
	if b := k.view[i]; b.Start == s.From && b.Text[0].Insert == marker { // on which formatting means nothing
		return nil, nil
	}
	unsaid = slices.DeleteFunc(slices.Clone(k.unsaid.on(s.From).Format), func(a delta.Attribute) bool {
		onBothSides := s.From > 0 && slices.Contains(k.unsaid.on(s.From-1).Format, a)
		return IsStructure(a.Type) || s.From == s.To && !onBothSides
	})
	if len(unsaid) == 0 {
		return nil, nil
	}
	at := s.From - k.view[i].Start
	return k.view[i].Text.Slice(at, at+1)[0].Attributes, unsaid
}

// inherit adds unsaid marks to new text, in each family in which it has the marks that the view showed there.
func inherit(marks, shown, unsaid delta.Attributes) delta.Attributes {
	if len(unsaid) == 0 {
		return marks
	}
	differs := map[string]bool{}
	for _, a := range marks.Diff(shown) {
		differs[Family(a.Type)] = true
	}
	return marks.Apply(slices.DeleteFunc(slices.Clone(unsaid), func(a delta.Attribute) bool { return differs[Family(a.Type)] }))
}

// unsaidNodes returns how many inline nodes a step of the unsaid adds right after the view's text.
func unsaidNodes(s Step) int {
	if s.From < s.To {
		return 0
	}
	text := s.Insert.Text()
	return (len(text) - len(strings.TrimLeft(text, placeholder))) / len(placeholder)
}

// behindUnsaidNodes moves new blocks past an unsaid node, such as a citation, which would otherwise end up in them.
func (k *carrier) behindUnsaidNodes(patch delta.Delta) delta.Delta {
	nodesAt := map[int]int{} // by position in the text
	for i, s := range k.unsaid.steps {
		if n := unsaidNodes(s); n > 0 {
			nodesAt[s.From+k.unsaid.shift[i]] = n
		}
	}
	var steps []Step
	for _, s := range Steps(patch) {
		inline, _, splits := strings.Cut(s.Insert.Text(), marker)
		n := nodesAt[s.To]
		if !splits || n == 0 {
			steps = append(steps, s)
			continue
		}
		head := utf8.RuneCountInString(inline)
		steps = append(steps,
			Step{From: s.From, To: s.To, Insert: s.Insert.Slice(0, head)},
			Step{From: s.To + n, To: s.To + n, Insert: s.Insert.Slice(head, s.Insert.Len())})
	}
	return PatchOf(steps)
}

// verdicts returns the patch to the text that settles the suggestions which the view shows under other names, if the change
// settles those. Word has no room for a suggested move's id, which is part of its marks' names.
func (k *carrier) verdicts() delta.Delta {
	var steps []Step
	changes := k.change.steps
	for i, s := range k.unsaid.steps {
		for len(changes) > 0 && changes[0].To <= s.From {
			changes = changes[1:]
		}
		for _, c := range changes {
			if c.From >= s.To {
				break
			}
			var settled delta.Attributes
			for _, own := range s.Format {
				isShown := func(a delta.Attribute) bool { return a.Type == own.Type && a.Value == "" }
				stays := func(a delta.Attribute) bool { return isShown(a) && !slices.Contains(c.Format, a) }
				isSuggestion := own.Value != "" && (own.Type == "insertion" || own.Type == "deletion")
				if isSuggestion && slices.ContainsFunc(s.Format, isShown) && !slices.ContainsFunc(s.Format, stays) {
					settled = append(settled, delta.Attribute{Type: own.Type, Name: own.Name})
				}
			}
			if shift := k.unsaid.shift[i]; settled != nil {
				steps = append(steps, Step{From: max(s.From, c.From) + shift, To: min(s.To, c.To) + shift, Format: settled})
			}
		}
	}
	return PatchOf(steps)
}

// originals returns the places in the text whose stand-ins the change deletes whole.
func (k *carrier) originals() (all []Block) {
	for i, s := range k.unsaid.steps {
		if deletion := k.change.on(s.From); s.Format == nil && s.From < s.To && deletion.Format == nil && deletion.To >= s.To {
			at := s.From + k.unsaid.shift[i]
			all = append(all, Block{Start: at, End: at + s.Insert.Len()})
		}
	}
	return all
}
