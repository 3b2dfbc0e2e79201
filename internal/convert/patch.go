package convert

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/textdiff"
)

// Patch returns the change that makes a manuscript read like a file. It leaves alone what the format cannot say, and
// adds to the file's Lost where that has lost its place.
// The threads are the manuscript's, and matter only if the format holds threads; call MatchThreads first.
//
// For that it exports the manuscript and reads it back. What the file has changed is the difference between the two
// files, so an export that nobody has touched changes nothing, however much it lacks:
//
//	current ◀──unsaid── repaired ◀──unsaid── exported ──change──▶ file
func (f *Format) Patch(current delta.Delta, threads []document.Thread, file *document.Document) (delta.Delta, error) {
	file.Findings = document.Findings{}
	if f == Delta {
		change := textdiff.Diff(withSafeAddresses(current, new(document.Losses)), file.Text)
		file.Moves, file.Doubts = change.Moves, doubtsIn(current, change)
		return change.Patch, nil
	}
	current, restore := blocks.WithoutDropped(current)
	c, err := f.compare(current, threads, file, false)
	if c.renumbered {
		file.Lost.Add(labelsKept)
	}
	if err != nil {
		return nil, err
	}
	file.NextLabels, file.Damage = c.nextLabels, c.damage
	noteKept := func(anchored map[string]bool) {
		for id := range file.DeletedUnseen(threads) {
			if anchored[id] {
				file.Lost.Add(CommentKept)
			}
		}
	}
	if len(c.change.Patch) == 0 {
		noteKept(document.CommentsIn(current))
		return nil, nil
	}
	if c.empties {
		return delta.Transform(restore, delta.Delta{{Delete: current.Len()}}, false), nil
	}
	change, stranded := c.change.Carry(c.repaired)
	noteStranded(&file.Lost, c.exported, stranded)
	after := delta.Compose(c.repaired, change.Patch)
	shown, kept := document.CommentsIn(c.exported), document.CommentsIn(after)
	noteKept(kept)
	for id := range document.CommentsIn(c.repaired) {
		if !shown[id] && !kept[id] {
			file.Lost.Add("comments that the file does not show have lost their text")
		}
	}
	change, stranded = blocks.RewriteChange(current, c.repaired, after, change)
	noteStranded(&file.Lost, c.repaired, stranded)
	if file.SaysLevels {
		change.Patch = withLevels(current, change.Patch)
	}
	if f == Word {
		change.Patch = withSecondMovesSettled(current, change.Patch)
	}
	file.Outline, file.Doubts = change.Outline(), doubtsIn(c.exported, c.change)
	change = change.Rebase(restore, func(patch delta.Delta) delta.Delta { return delta.Transform(restore, patch, false) })
	file.Moves = change.Moves
	return change.Patch, nil
}

// doubtsIn says where a change to a text is in doubt, once for each stretch.
func doubtsIn(text delta.Delta, change textdiff.Change) (doubts document.Losses) {
	if len(change.Doubtful) == 0 {
		return nil
	}
	chars, end := []rune(text.Text()), -2
	for _, s := range slices.SortedFunc(slices.Values(change.Doubtful), func(a, b textdiff.Span) int { return a.Start - b.Start }) {
		if s.Start > end+1 {
			doubts.Add(fmt.Sprintf("the file does not say which block is which near %q, so check any edit that was made there offline", excerpt(chars, s.Start)))
		}
		end = max(end, s.End)
	}
	return doubts
}

const (
	labelsKept = "the file has renumbered footnotes, which keep their earlier labels"
	// CommentKept is listed for each comment that a file has taken off, and that stays on.
	CommentKept = "a comment that the file has deleted was kept, since it has had a reply or been reopened since the export"
)

// withLevels makes a patch store level 1 on the headings that it makes or changes. Write leaves that out, but the schema
// that the file is from may have another default.
func withLevels(current, patch delta.Delta) delta.Delta {
	const level = "block.level"
	var touched []bool // for each character of the result
	for _, op := range patch {
		sets := slices.ContainsFunc(op.Attributes, func(a delta.Attribute) bool { return a.Type == "block" || a.Type == level })
		touched = append(touched, slices.Repeat([]bool{sets}, op.Len()-op.Delete)...)
	}
	var levels delta.Builder
	at, last := 0, 0
	for _, op := range delta.Compose(current, patch) {
		lacks := op.Attributes.Get("block", "") == `"heading"` && op.Attributes.Get(level, "") == ""
		for _, char := range op.Insert {
			if lacks && char == '\n' && at < len(touched) && touched[at] {
				levels.Retain(at-last, nil).Retain(1, delta.Attributes{{Type: level, Value: "1"}})
				last = at + 1
			}
			at++
		}
	}
	return delta.Compose(patch, levels.Delta())
}

func noteStranded(lost *document.Losses, text delta.Delta, places []int) {
	if len(places) == 0 {
		return
	}
	chars := []rune(text.Text())
	last := -1
	for _, at := range places {
		if at > last {
			lost.Add(fmt.Sprintf("something that the file cannot hold did not follow the words near %q", excerpt(chars, at)))
			last = at + excerptReach
		}
	}
}

// Check adds to a file's Lost if a manuscript, after its Patch, still differs from it. That can happen where the file has
// changed part of something that it only stands in for, such as half of a mention, or a table that was within a list.
func (f *Format) Check(patched delta.Delta, threads []document.Thread, file *document.Document) {
	if f == Delta {
		return
	}
	c, err := f.compare(patched, threads, file, true)
	if err != nil {
		return
	}
	chars, last := []rune(c.exported.Text()), -1
	for _, s := range textdiff.Steps(c.change.Patch) {
		if s.From > last {
			file.Lost.Add(fmt.Sprintf("a change near %q, next to something that the file cannot hold, was not made exactly", excerpt(chars, s.From)))
			last = s.From + excerptReach
		}
	}
}

// A comparison is how a file differs from a manuscript's export. Patch has a picture.
type comparison struct {
	repaired, exported delta.Delta
	change             textdiff.Change
	empties            bool // the file has no text
	renumbered         bool // its ids do not say which footnote is which
	nextLabels         []byte
	damage             string
}

// compare finds that. If the manuscript has been patched already, its footnotes may have kept other labels than the file has.
func (f *Format) compare(current delta.Delta, threads []document.Thread, file *document.Document, patched bool) (c comparison, err error) {
	if err := CheckSize(current); err != nil {
		return c, err
	}
	tree := sharingAttrs(blocks.Read(current))
	if c.repaired, err = blocks.Write(tree); err != nil {
		return c, err
	}
	export := &document.Document{Text: c.repaired}
	var tag string
	if file.Labels != nil {
		tag = tagOf(tree)
		export.Tag = tag
	}
	if f == Word {
		threads = file.Shown(threads)
		export.Threads, export.Images = threads, file.Images // an image's size depends on its bytes
	}
	if export, err = f.read(f.Render(export)); err != nil {
		return c, fmt.Errorf("the manuscript cannot be compared as %s: %w", f.Name, err)
	}
	stored := file.StoredLabels
	if export.Tag = tag; patched {
		stored = file.NextLabels
	}
	oldLabels, labels, tag := labelsOf(export, file, stored)
	readWanted := func() *blocks.Node { return sharingAttrs(blocks.Read(file.Text)) }
	wantedTree := readWanted()
	if c.empties = isEmpty(wantedTree); labels != nil {
		c.nextLabels = marshal(storedLabels{tagOf(wantedTree), tag, labels})
	}
	labelled(sharingAttrs(export.Tree), oldLabels)
	if f == Word {
		export.MatchThreads(threads, tree)
		document.MatchNotes(export.Tree, tree).Apply(export.Tree)
	}
	var notes document.NoteMatch
	if f.endsNotes {
		notes = document.MatchNotes(labelled(wantedTree, labels), export.Tree)
	}
	c.renumbered = f != Word && notes.Renumbered
	if f == Word && notes.Overwritten != "" {
		c.damage = fmt.Sprintf("the footnote %.40q is empty in the file, or has another's text, as can happen when LibreOffice opens a file with comments", notes.Overwritten)
	}
	// A file with no anchors at all, such as one that another program has made, says nothing about comments, unless it lists those that it had.
	if f != ProseMirror && len(document.CommentsIn(file.Text)) == 0 && file.Exported.Manuscript == "" {
		document.DropMarks(export.Tree, func(m blocks.Mark) bool { return m.Type == "comment" })
	}
	// Nor does one with no values on its marks say anything about those. ProseMirror drops them.
	if !hasValues(wantedTree) {
		dropValues(export.Tree)
	}
	// What follows takes the most memory, so it holds only what it must.
	exportedTree := export.Tree
	var repeated document.RepeatedNotes
	if f == Word {
		repeated = document.FindRepeatedNotes(exportedTree, tree)
	}
	repeated.Join(exportedTree)
	if exportedTree, c.exported, err = f.writeLike(exportedTree, tree); err != nil {
		return c, err
	}
	if wantedTree = labelled(readWanted(), labels); f == Word || c.renumbered || patched {
		notes.Apply(wantedTree)
	}
	repeated.Join(wantedTree)
	_, wanted, err := f.writeLike(wantedTree, exportedTree)
	c.change = textdiff.DiffFiles(c.exported, wanted)
	c.change.DoubtNotes(notes.Doubtful)
	return c, err
}

// sharingAttrs has a mark that goes on over several nodes keep its attributes once. A comparison holds several trees, and
// in a book that is full of links and comments, those attributes are most of each.
func sharingAttrs(tree *blocks.Node) *blocks.Node {
	last := map[string]blocks.Attrs{} // by the type of mark
	for n := range tree.All() {
		for i, m := range n.Marks {
			if len(m.Attrs) > 0 && reflect.DeepEqual(m.Attrs, last[m.Type]) {
				n.Marks[i].Attrs = last[m.Type]
			} else {
				last[m.Type] = m.Attrs
			}
		}
	}
	return tree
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

// MatchEarlier is the document's, for the text that the earlier file stood for.
func MatchEarlier(file *document.Document, threads []document.Thread, earlier document.ExportedComments, text delta.Delta) (err error) {
	if err := CheckSize(text); err != nil {
		return err
	}
	file.MatchEarlier(threads, earlier, blocks.Read(text))
	file.Text, err = blocks.Write(file.Tree)
	return err
}

// RecallExported is the document's, for the text that it was exported from.
func RecallExported(file *document.Document, exported, current delta.Delta, at time.Time, threads []document.Thread) (err error) {
	if err := CheckSize(exported); err != nil {
		return err
	}
	file.RecallExported(threads, blocks.Read(exported), current, at)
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
	if slices.ContainsFunc(tree.Content, (*blocks.Node).IsContainer) { // or there are no ids, and matching blocks is costly
		if err := blocks.KeepIDs(tree, earlier); err != nil {
			return nil, nil, err
		}
	}
	text, err = blocks.Write(tree)
	return tree, text, err
}

func hasValues(tree *blocks.Node) bool {
	for n := range tree.All() {
		if slices.ContainsFunc(n.Marks, hasValue) {
			return true
		}
	}
	return false
}
