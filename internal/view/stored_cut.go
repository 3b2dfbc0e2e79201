package view

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// A lastCut outlasts the page that made it, and the engine too. It has none of the words, which may never be pasted: the
// paste brings those. It notes only where the markers are, and the hidden text has their marks.
type lastCut struct {
	doc    *text.Doc
	doubts int
	clipboard
}

// A StoredCut is a laptop's last cut, for its next engine.
type StoredCut struct {
	text.Names
	Hider   uint64
	Sum     string
	Markers []int
	Spare   int

	OpensBlock bool `json:",omitzero"`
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
	last := g.lastCut
	_, last.sum = wordsOf(c.text)
	last.text = nil
	for i, letter := range []rune(c.text.Text()) {
		if string(letter) == blocks.Marker {
			last.markers = append(last.markers, i)
		}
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
			return &StoredCut{names, c.hider, c.sum, c.markers, c.spare, c.opensBlock}
		}
	}
	return nil
}

// RestoreCut takes what StoreCut has returned for the same text.
func (g *Generations) RestoreCut(doc *text.Doc, s *StoredCut) {
	if s != nil {
		c := clipboard{ids: doc.IDsOf(s.Names), sum: s.Sum, markers: s.Markers, spare: s.Spare, opensBlock: s.OpensBlock, hider: s.Hider}
		c.newest, c.generation, c.fate = doc.NewestID(), g.next(), new(fate)
		g.lastCut = &lastCut{doc, doc.Doubts(), c}
	}
}

// learnWords gives a clipboard that has only a sum the words of a paste, if those are its own.
func (c *clipboard) learnWords(doc *text.Doc, patch delta.Delta) {
	words, sum := wordsOf(patch)
	if c.text = nil; sum != c.sum || words.Len()+len(c.markers) != count(c.ids) {
		return
	}
	ids, rest, exact, done := newView(c.ids), reader{rest: words}, doc.Exact(), 0
	for _, at := range c.markers {
		c.text = append(append(c.text, rest.read(at-done)...), delta.Op{Insert: blocks.Marker, Attributes: exact.MarksOf(idAt(ids, at))})
		done = at + 1
	}
	c.text = append(c.text, rest.read(ids.length-done)...)
}
