package client

import (
	"errors"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/textdiff"
	"github.com/stetsync/stet/internal/view"
)

// Tree returns the manuscript as a tree of blocks, which marshals to ProseMirror's JSON.
func (m *Manuscript) Tree() *blocks.Node { return blocks.Read(m.Delta()) }

// EditTree lets change alter the tree, and makes the few edits that the difference needs. No co-editor's edit arrives
// in between, so none is undone. Like a callback, change must return soon and must not call the laptop's methods.
// A block whose node stays in the tree stays the same text, wherever it is put, so co-editors' offline edits go with it.
func (m *Manuscript) EditTree(change func(doc *blocks.Node) error) error {
	var failure error
	err := m.update(func(current delta.Delta) (c view.Change) {
		doc := blocks.Read(current)
		origins := blocks.Trace(doc)
		if failure = change(doc); failure != nil {
			return c
		}
		var moves []textdiff.Stretch
		c.Patch, moves, failure = blocks.DiffAltered(current, doc, origins())
		for _, move := range moves {
			c.Moves = append(c.Moves, view.Move(move))
		}
		return c
	})
	return errors.Join(failure, err)
}
