// Package document is what every file format is read into and written from.
package document

import (
	"fmt"
	"maps"
	"slices"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/textdiff"
)

// A Document is a manuscript with all that a file may hold besides.
type Document struct {
	Text     delta.Delta
	Tree     *blocks.Node      // of the text
	Version  string            // of the manuscript, if the file says
	Images   map[string][]byte // by src; an image that is not here is only referred to
	Threads  []Thread          // of the comments
	Exported ExportedComments  // of the threads, if the file says
	Lost     Losses            // in reading or writing the file

	RemarkTags map[string][]string // for each thread as it was read, what each remark has in the place of a RemarkTag
	PlaceTags  map[string][]string // and the tags that stand in the text where it starts

	SaysLevels bool // of all its headings, in the terms of a schema whose default we do not know

	Tag          string   // of the labels that a file is written with, or "" for none
	Labels       []string // that each block of a file that was read has, with spaces between them; nil if none has any
	StoredLabels []byte   // the NextLabels of the import that gave the file its Version, if one did
	Findings
}

// Findings are what the last comparison of a file with a manuscript has found.
type Findings struct {
	NextLabels []byte           // to be stored with the version that the file stands for
	Outline    textdiff.Outline // of the file's change, for merging it
	Moves      []textdiff.Move  // in the patch that was returned
	Damage     string           // what a program seems to have done to the file by mistake, or ""
	Doubts     Losses           // where an edit that is still on a laptop may land in the wrong block
}

// New returns the document of a text.
func New(text delta.Delta) *Document { return &Document{Text: text, Tree: blocks.Read(text)} }

// AddImage keeps an image that was found in a file, and returns its src, or "" if it cannot be stored.
func (d *Document) AddImage(data []byte) string {
	if _, err := blocks.ImageType(data); err != nil {
		d.Lost.Add("images were left out: " + err.Error())
		return ""
	}
	if d.Images == nil {
		d.Images = map[string][]byte{}
	}
	src := blocks.ImageSource(data)
	d.Images[src] = data
	return src
}

// Losses counts what a conversion could not keep, by a sentence for the user.
type Losses map[string]int

const maxLosses = 40 // some sentences quote names from the file

// Add counts one loss.
func (l *Losses) Add(what string) {
	if *l == nil {
		*l = Losses{}
	}
	if len(*l) >= maxLosses && (*l)[what] == 0 {
		what = "other things were left out"
	}
	(*l)[what]++
}

// Lines returns the sentences with their counts, such as "videos were left out (2)".
func (l Losses) Lines() []string {
	lines := []string{}
	for _, what := range slices.Sorted(maps.Keys(l)) {
		lines = append(lines, fmt.Sprintf("%s (%d)", what, l[what]))
	}
	return lines
}

// Has reports whether a node has a mark of a type.
func Has(n *blocks.Node, mark string) bool {
	return slices.ContainsFunc(n.Marks, func(m blocks.Mark) bool { return m.Type == mark })
}

// DropMarks removes some marks from all of a tree.
func DropMarks(tree *blocks.Node, drop func(blocks.Mark) bool) {
	for n := range tree.All() {
		if slices.ContainsFunc(n.Marks, drop) {
			n.Marks = slices.DeleteFunc(slices.Clone(n.Marks), drop) // nodes share their marks
		}
	}
}
