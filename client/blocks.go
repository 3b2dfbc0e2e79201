package client

import (
	"errors"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
)

// Tree returns the manuscript as a tree of blocks, which marshals to ProseMirror's JSON.
func (m *Manuscript) Tree() *blocks.Node { return blocks.Read(m.Delta()) }

// EditTree lets change alter the tree, and makes the few edits that the difference needs. No co-editor's edit arrives
// in between, so none is undone. Like a callback, change must return soon and must not call the laptop's methods.
func (m *Manuscript) EditTree(change func(doc *blocks.Node) error) error {
	var failure error
	err := m.Update(func(current delta.Delta) (patch delta.Delta) {
		doc := blocks.Read(current)
		failure = change(doc)
		if failure == nil {
			patch, failure = blocks.Diff(current, doc)
		}
		return patch
	})
	return errors.Join(failure, err)
}
