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
	current, restore := blocks.WithoutDropped(current)
	c, err := f.compare(current, threads, file)
	if err != nil || len(c.change) == 0 {
		return nil, err
	}
	if isEmpty(file.Tree) {
		return delta.Transform(restore, delta.Delta{{Delete: current.Len()}}, false), nil
	}
	patch := carryOver(blocks.DiffTexts(c.exported, c.repaired), c.change)
	if c.ignoresComments && hasComments(c.repaired) {
		patch = extendComments(c.repaired, patch)
	}
	return delta.Transform(restore, delta.Compose(blocks.Repairs(current, c.repaired), patch), false), nil
}

// Check adds to a file's Lost if a manuscript, after its Patch, still differs from it. That can happen where the file has
// changed part of something that it only stands in for, such as half of a mention, or a table that was within a list.
func (f *Format) Check(patched delta.Delta, threads []document.Thread, file *document.Document) {
	if f == Delta {
		return
	}
	if c, err := f.compare(patched, threads, file); err == nil && len(c.change) > 0 {
		near := excerpt([]rune(c.exported.Text()), changesIn(c.change, true)[0].from)
		file.Lost.Add(fmt.Sprintf("a change near %q, next to something that the file cannot hold, was not made exactly", near))
	}
}

// A comparison is how a file differs from a manuscript's export. Patch has a picture.
type comparison struct {
	repaired, exported, change delta.Delta
	ignoresComments            bool
}

func (f *Format) compare(current delta.Delta, threads []document.Thread, file *document.Document) (c comparison, err error) {
	if err := CheckSize(current); err != nil {
		return c, err
	}
	tree := blocks.Read(current)
	if c.repaired, err = blocks.Write(tree); err != nil {
		return c, err
	}
	export := &document.Document{Text: c.repaired}
	if f == Word {
		export.Threads, export.Images = threads, file.Images // an image's size depends on its bytes
	}
	if export, err = f.read(f.Render(export)); err != nil {
		return c, fmt.Errorf("the manuscript cannot be compared as %s: %w", f.Name, err)
	}
	wantedTree := blocks.Read(file.Text)
	if f == Word {
		export.MatchThreads(threads, tree)
		document.MatchNotes(export.Tree, tree)
		document.MatchNotes(wantedTree, export.Tree)
	}
	// A file with no anchors at all, such as one that another program has made, says nothing about comments.
	c.ignoresComments = f != ProseMirror && !hasComments(file.Text)
	if c.ignoresComments {
		document.DropMarks(export.Tree, func(m blocks.Mark) bool { return m.Type == "comment" })
	}
	if export.Tree, c.exported, err = f.writeLike(export.Tree, tree); err != nil {
		return c, err
	}
	_, wanted, err := f.writeLike(wantedTree, export.Tree)
	c.change = blocks.DiffTexts(c.exported, wanted)
	return c, err
}

// carryOver turns a change to an export into one to the manuscript, given the patch from the one to the other.
//
// Some things are exported as others, as a mention is as "@Ann". Deleting all of such a stand-in deletes the thing.
func carryOver(unsaid, patch delta.Delta) delta.Delta {
	deletions := slices.DeleteFunc(changesIn(patch, true), func(c *change) bool { return c.format != nil })
	var originals delta.Builder // deletes those from the manuscript
	done, shift := 0, 0         // a position in the manuscript, and how far that is ahead of the export's
	for _, c := range changesIn(unsaid, false) {
		if c.format != nil {
			continue
		}
		for len(deletions) > 0 && deletions[0].to < c.to {
			deletions = deletions[1:]
		}
		at, length := c.from+shift, c.insert.Len()
		if c.from < c.to && len(deletions) > 0 && deletions[0].from <= c.from {
			originals.Retain(at-done, nil).Delete(length)
			done = at + length
		}
		shift += length - (c.to - c.from)
	}
	carried := delta.Transform(unsaid, patch, false)
	return delta.Compose(carried, delta.Transform(carried, originals.Delta(), true))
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
