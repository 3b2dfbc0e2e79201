package convert

import (
	"encoding/json"
	"iter"
	"slices"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/textdiff"
)

// An exported Word or HTML file labels each block with a tag and a number, so that its import knows which is which. The tag
// follows from the text. So the manuscript stores nothing for it, and a label from another export means nothing.
// journal/labels.md has the reasons.

// blocksIn yields the nodes of a tree that a marker opens.
func blocksIn(tree *blocks.Node) iter.Seq[*blocks.Node] {
	return func(yield func(*blocks.Node) bool) {
		for _, n := range tree.Content {
			if !n.IsContainer() && !yield(n) {
				return
			} else if n.IsContainer() {
				for inner := range blocksIn(n) {
					if !yield(inner) {
						return
					}
				}
			}
		}
	}
}

func tagOf(tree *blocks.Node) string {
	var texts []string
	for n := range blocksIn(tree) {
		texts = append(texts, n.PlainText()+blocks.Marker)
	}
	return document.NewID(texts)[:8]
}

// takeLabels moves the labels that a reader has found from a document's Tree and Text to its Labels.
func takeLabels(d *document.Document) {
	var labels []string
	for n := range blocksIn(d.Tree) {
		labels = append(labels, n.Attrs.String(textdiff.LabelAttr))
		if delete(n.Attrs, textdiff.LabelAttr); len(n.Attrs) == 0 {
			n.Attrs = nil
		}
	}
	if slices.ContainsFunc(labels, func(s string) bool { return s != "" }) {
		d.Labels, d.Text = labels, textdiff.WithoutLabels(d.Text)
	}
}

// numbers returns each block's labels that have a tag, without it, or nil if none has.
func numbers(labels []string, tag string) (all []string) {
	found := false
	for _, ofBlock := range labels {
		var own []string
		for label := range strings.FieldsSeq(ofBlock) {
			if number, ok := strings.CutPrefix(label, tag+"_"); ok {
				own, found = append(own, number), true
			}
		}
		all = append(all, strings.Join(own, " "))
	}
	if !found {
		return nil
	}
	return all
}

// labelled gives the blocks of a tree some labels, for a comparison.
func labelled(tree *blocks.Node, labels []string) *blocks.Node {
	for n := range blocksIn(tree) {
		if len(labels) == 0 {
			break
		} else if labels[0] != "" {
			n.Set(textdiff.LabelAttr, labels[0])
		}
		labels = labels[1:]
	}
	return tree
}

// An imported file stands for a new version, but keeps the labels of its export. So those are stored with that version.
type storedLabels struct {
	Text    string   // the tag of the file's text, as it was imported
	Tag     string   // in its labels
	Numbers []string // of each block
}

// labelsOf returns the labels of the blocks of a fresh export and of a file, or nil if they have none in common.
func labelsOf(export, file *document.Document, stored []byte) (was, is []string, tag string) {
	var earlier storedLabels
	if json.Unmarshal(stored, &earlier) == nil && earlier.Text == tagOf(export.Tree) {
		if is = numbers(file.Labels, earlier.Tag); is != nil {
			return earlier.Numbers, is, earlier.Tag
		}
	}
	if is = numbers(file.Labels, export.Tag); is == nil {
		return nil, nil, ""
	}
	return numbers(export.Labels, export.Tag), is, export.Tag
}
