package textdiff

import (
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
)

// A Block is a marker and the text up to the next. A text's first may have no marker.
type Block struct {
	Start, End int
	Text       delta.Delta
	labels     []string
}

func (b Block) words() string { return strings.TrimPrefix(b.Text.Text(), marker) }

// wordsOf returns the text of the blocks that have any, each on a line.
func wordsOf(all []Block) string {
	var lines []string
	for _, b := range all {
		if words := b.words(); words != "" {
			lines = append(lines, words)
		}
	}
	return strings.Join(lines, marker)
}

func splitBlocks(text delta.Delta) (all []Block) {
	at := 0
	add := func(s string, marks delta.Attributes) {
		if s == marker || len(all) == 0 {
			all = append(all, Block{Start: at})
		}
		at += utf8.RuneCountInString(s)
		last := &all[len(all)-1]
		last.Text = append(last.Text, delta.Op{Insert: s, Attributes: marks})
		last.End = at
	}
	for _, op := range text {
		for i, words := range strings.Split(op.Insert, marker) {
			if i > 0 {
				add(marker, op.Attributes)
			}
			if words != "" {
				add(words, op.Attributes)
			}
		}
	}
	return all
}

// A unit is what can move as a whole: a table's row, or a block outside of any.
type unit struct {
	Item
	blocks []Block
	row    row    // if it is one
	under  string // the heading before it, without its numbers
}

// numbering matches what changes in a heading, a caption or a first cell when another is added before it.
var numbering = regexp.MustCompile(`\d+|\b[IVXL]+\b|(?i:\b(one|two|three|four|five|six|seven|eight|nine|ten|eleven|twelve|\w+teen|(twen|thir|for|fif)ty)\b)`)

func withoutNumbers(text string) string { return numbering.ReplaceAllString(text, "#") }

func (b Block) marks() delta.Attributes { return b.Text[0].Attributes }

// note returns the id of the footnote that a block is in, or "".
func (b Block) note() string {
	_, rest, found := strings.Cut(pathOf(b.marks()), "footnote:")
	if !found {
		return ""
	}
	container, _, _ := strings.Cut(rest, "/")
	return b.marks().Get("in."+container+".id", "")
}

// within returns a name that holds only under a heading or in a footnote, or "" if it or that has none.
func within(scope, name string) string {
	if scope == "" || name == "" {
		return ""
	}
	return scope + marker + name
}

// unitsOf divides a text, or the content of a cell that is within so many tables.
func (d *differ) unitsOf(all []Block, outer int) (units []unit) {
	heading := ""
	for len(all) > 0 {
		path, n := all[0].container(outer, tableLevel), 1
		for path != "" && n < len(all) && all[n].container(outer, tableLevel) == path {
			n++
		}
		switch b, text := all[0], all[0].words(); {
		case path != "" && !(n == 1 && b.isEnd() && pathOf(b.marks()) == path): // which is all that is left if two writers delete its rows
			units = append(units, d.rowsOf(tableOf(all[:n], outer), heading)...)
		case b.isEnd():
			units = append(units, unit{Item: Item{Kind: "end", Names: []string{pathOf(b.marks())}, Text: text, Gist: text}, blocks: all[:1]})
		default:
			it := Item{Labels: b.labels, Text: text, Gist: text, prose: true, opens: b.marks().Get("block", "") == `"heading"`}
			if isCaption := len(all) > 1 && all[1].container(outer, tableLevel) != "" && len(passagesOf(it)) == 0; it.opens || isCaption {
				it.Gist = withoutNumbers(text)
			}
			it.Names = []string{within(b.note(), text), b.note(), it.Gist, within(heading, text)}
			if it.opens {
				heading, it.Names = it.Gist, it.Names[:3]
			}
			units = append(units, unit{Item: it, blocks: all[:1], under: heading})
		}
		all = all[n:]
	}
	return units
}

func itemsOf(units []unit) (items []Item) {
	for _, u := range units {
		items = append(items, u.Item)
	}
	return items
}

func blocksOf(units []unit) (all []Block) {
	for _, u := range units {
		all = append(all, u.blocks...)
	}
	return all
}
