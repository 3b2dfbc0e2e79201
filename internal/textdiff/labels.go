package textdiff

import (
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
)

// LabelAttr is the attribute in which a block that was read from a file has its labels, with spaces between them.
const LabelAttr = "$label"

const labelMark = "block." + LabelAttr

// DiffFiles is Diff for two texts that were read from files. Their containers' ids say nothing, but their blocks may have
// labels. Those are no part of the texts that the Change is between.
func DiffFiles(a, b delta.Delta) Change {
	was, is := takeLabels(a), takeLabels(b)
	distrust(was, is)
	d := differ{Change: Change{from: textOf(was), to: textOf(is)}, target: is}
	return d.compare(was)
}

func takeLabels(text delta.Delta) []Block {
	all := splitBlocks(text)
	for i, b := range all {
		if labels := b.marks().Get(labelMark, ""); labels != "" {
			all[i].labels = strings.Fields(strings.Trim(labels, `"`))
			b.Text[0].Attributes = b.marks().Apply(delta.Attributes{{Type: labelMark}})
		}
	}
	return all
}

// WithoutLabels returns a text without its blocks' labels.
func WithoutLabels(text delta.Delta) delta.Delta { return textOf(takeLabels(text)) }

// distrust takes away the labels of the second text that its words contradict. A passage that only one block of each text
// is made of says which that is. If it now has no label, its own was left behind by cutting and pasting. If it has another
// block's, some program has mixed them up, and none is believed.
func distrust(a, b []Block) {
	var p pairing
	holding := map[string]int{}
	for _, x := range a {
		p.a = append(p.a, Item{Text: x.words(), prose: true})
	}
	for j, y := range b {
		p.b = append(p.b, Item{Text: y.words(), prose: true})
		for _, label := range y.labels {
			holding[label] = j
		}
	}
	if len(holding) == 0 {
		return
	}
	mixedUp := false
	p.eachSole(indexes(Span{0, len(a)}), indexes(Span{0, len(b)}), func(it Item) []string { return []string{it.Text} }, func(i, j int) {
		for _, label := range a[i].labels {
			holder, kept := holding[label]
			if !kept || slices.Contains(b[j].labels, label) || len(passagesOf(p.a[i])) == 0 || a[i].container(0, tableLevel) != "" {
				continue
			}
			words := wordsIn(p.b[holder].Text)
			if len(b[j].labels) > 0 {
				mixedUp = true
			} else if !slices.ContainsFunc(wordsIn(p.a[i].Text), func(word string) bool { return slices.Contains(words[:min(len(words), 64)], word) }) {
				b[holder].labels = slices.DeleteFunc(b[holder].labels, func(other string) bool { return other == label })
			}
		}
	})
	for j := range b {
		if mixedUp {
			b[j].labels = nil
		}
	}
}

// DoubtNotes adds the blocks of some footnotes, by their ids, to what is in doubt.
func (c *Change) DoubtNotes(ids map[string]bool) {
	if len(ids) == 0 {
		return
	}
	for _, b := range splitBlocks(c.from) {
		if ids[strings.Trim(b.note(), `"`)] {
			c.Doubtful = append(c.Doubtful, b.span())
		}
	}
}
