package convert

import (
	"fmt"
	"slices"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert/document"
)

// Patch returns the change that makes a manuscript read like a file. It leaves alone what the format cannot say.
// The threads are the manuscript's, and matter only if the format holds threads; call MatchThreads first.
//
// For that it exports the manuscript and reads it back. What the file has changed is the difference between the two
// files, so an export that nobody has touched changes nothing, however much it lacks:
//
//	current ──repairs──▶ repaired ◀──unsaid── exported ──change──▶ file
func (f *Format) Patch(current delta.Delta, threads []document.Thread, file *document.Document) (delta.Delta, error) {
	if f == Delta {
		return blocks.DiffTexts(withSafeAddresses(current, new(document.Losses)), file.Text), nil
	}
	if err := CheckSize(current); err != nil {
		return nil, err
	}
	tree := blocks.Read(current)
	if isEmpty(file.Tree) && !isEmpty(tree) {
		return delta.Delta{{Delete: current.Len()}}, nil
	}
	repaired, err := blocks.Write(tree)
	if err != nil {
		return nil, err
	}
	export := &document.Document{Text: repaired}
	if f == Word {
		export.Threads, export.Images = threads, file.Images // an image's size depends on its bytes
	}
	export, err = f.read(f.Render(export))
	if err != nil {
		return nil, fmt.Errorf("the manuscript cannot be compared as %s: %w", f.Name, err)
	}
	wantedTree := blocks.Read(file.Text)
	if f == Word {
		export.MatchThreads(threads, tree)
		document.MatchNotes(export.Tree, tree)
		document.MatchNotes(wantedTree, export.Tree)
	}
	// A file with no anchors at all, such as one that another program has made, says nothing about comments.
	keepComments := f != ProseMirror && !hasComments(file.Text)
	if keepComments {
		document.DropMarks(export.Tree, func(m blocks.Mark) bool { return m.Type == "comment" })
	}
	exportedTree, exported, err := f.writeLike(export.Tree, tree)
	if err != nil {
		return nil, err
	}
	_, wanted, err := f.writeLike(wantedTree, exportedTree)
	if err != nil {
		return nil, err
	}
	change := blocks.DiffTexts(exported, wanted)
	if len(change) == 0 {
		return nil, nil
	}
	unsaid := blocks.DiffTexts(exported, repaired)
	change = delta.Transform(unsaid, change, false)
	if keepComments && hasComments(repaired) {
		change = extendComments(repaired, change)
	}
	return delta.Compose(blocks.Repairs(current, repaired), change), nil
}

// MatchThreads gives a file's threads, and their anchors, the ids of those that a manuscript has already.
func MatchThreads(file *document.Document, current delta.Delta, threads []document.Thread) (err error) {
	if err := CheckSize(current); err != nil {
		return err
	}
	file.MatchThreads(threads, blocks.Read(current))
	file.Text, err = blocks.Write(file.Tree)
	return err
}

// writeLike writes a tree with the containers' ids and the footnotes' places that an earlier one has.
func (f *Format) writeLike(tree, earlier *blocks.Node) (_ *blocks.Node, text delta.Delta, err error) {
	if f.endsNotes {
		if tree, err = document.ArrangeNotes(tree, earlier); err != nil {
			return nil, nil, err
		}
	}
	if err := blocks.KeepIDs(tree, earlier); err != nil {
		return nil, nil, err
	}
	text, err = blocks.Write(tree)
	return tree, text, err
}

func isComment(a delta.Attribute) bool { return a.Type == "comment" }

func hasComments(d delta.Delta) bool {
	return slices.ContainsFunc(d, func(op delta.Op) bool { return slices.ContainsFunc(op.Attributes, isComment) })
}

// extendComments gives inserted text the comments of the text that it replaces, or that are on both sides of it.
func extendComments(text, patch delta.Delta) delta.Delta {
	var marksAt []*delta.Attributes
	for i := range text {
		for range text[i].Len() {
			marksAt = append(marksAt, &text[i].Attributes)
		}
	}
	var out delta.Builder
	at := 0
	for i := 0; i < len(patch); {
		end := i
		for end < len(patch) && patch[end].Insert != "" {
			end++
		}
		if end == i {
			out.Push(patch[i])
			at += patch[i].Len()
			i++
			continue
		}
		replaces := end < len(patch) && patch[end].Delete > 0
		var comments delta.Attributes
		if at < len(marksAt) {
			for _, a := range *marksAt[at] {
				if isComment(a) && (replaces || at > 0 && marksAt[at-1].Get(a.Type, a.Name) != "") {
					comments = append(comments, a)
				}
			}
		}
		for ; i < end; i++ {
			out.Insert(patch[i].Insert, patch[i].Attributes.Apply(comments))
		}
	}
	return out.Delta()
}
