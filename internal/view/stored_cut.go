package view

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// A lastCut outlasts the page that made it, and the engine too. It has none of the words, which may never be pasted: the
// paste brings those. It leaves out the markers, since it cannot say how the paste has changed their marks.
type lastCut struct {
	doc    *text.Doc
	doubts int
	clipboard
}

// A StoredCut is a laptop's last cut, for its next engine.
type StoredCut struct {
	text.Names
	Hider uint64
	Sum   string
}

// wordsOf returns what a patch inserts, less the markers, and a sum of its letters and formats. That leaves out comments and the
// like, which no system clipboard carries.
func wordsOf(patch delta.Delta) (_ delta.Delta, sum string) {
	var words, formatted delta.Builder
	for _, op := range patch {
		letters := strings.ReplaceAll(op.Insert, blocks.Marker, "")
		words.Insert(letters, op.Attributes)
		formatted.Insert(letters, slices.DeleteFunc(slices.Clone(op.Attributes), func(a delta.Attribute) bool { return a.Name != "" }))
	}
	return words.Delta(), fmt.Sprintf("%x", sha256.Sum256(formatted.Delta().AppendJSON(nil)))
}

func (g *Generations) noteCut(doc *text.Doc, c *clipboard) {
	g.lastCut = &lastCut{doc, doc.Doubts(), *c.forAnother()}
	last, all, at := g.lastCut, newView(c.ids), 0
	last.ids, last.text, last.spare = nil, nil, 0
	_, last.sum = wordsOf(c.text)
	for line := range strings.SplitSeq(c.text.Text(), blocks.Marker) {
		n := utf8.RuneCountInString(line)
		last.ids, at = appendAll(last.ids, all.IDs(at, n)), at+n+1
	}
}

// unpasted returns the last cut, if a paste can still move it.
func (g *Generations) unpasted(doc *text.Doc) *clipboard {
	if last := g.lastCut; last != nil && !last.spent && last.doc == doc && last.doubts == doc.Doubts() {
		return &last.clipboard
	}
	return nil
}

// StoreCut returns the last cut, or nil if no paste can move it any longer.
func (g *Generations) StoreCut(doc *text.Doc) *StoredCut {
	if c := g.unpasted(doc); c != nil {
		if names, ok := doc.NamesOf(c.ids); ok && len(c.ids) > 0 {
			return &StoredCut{names, c.hider, c.sum}
		}
	}
	return nil
}

// RestoreCut takes what StoreCut has returned for the same text.
func (g *Generations) RestoreCut(doc *text.Doc, s *StoredCut) {
	if s != nil {
		c := clipboard{ids: doc.IDsOf(s.Names), sum: s.Sum, hider: s.Hider, newest: doc.NewestID(), generation: g.next(), fate: new(fate)}
		g.lastCut = &lastCut{doc, doc.Doubts(), c}
	}
}

// learnWords gives a clipboard that has only a sum the words of a paste, if those are its own.
func (c *clipboard) learnWords(patch delta.Delta) {
	words, sum := wordsOf(patch)
	if c.text = nil; sum == c.sum && words.Len() == count(c.ids) {
		c.text = words
	}
}
