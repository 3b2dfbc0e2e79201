package engine

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
)

// A treeCall asks for the tree of a page's text, or if it has a tree, for the patch after which the text reads as that.
type treeCall struct {
	Text    delta.Delta
	Changed string // JSON, which the application has made
	Origins blocks.Origins
}

func (c treeCall) answer() (any, error) {
	if c.Changed == "" {
		doc, markers := blocks.ReadMarkers(c.Text)
		return struct {
			*blocks.Node
			Markers []int `json:"markers"`
		}{doc, markers}, nil
	}
	var doc *blocks.Node
	if err := json.Unmarshal([]byte(c.Changed), &doc); err != nil {
		return nil, fmt.Errorf("that is not a tree: %w", err)
	} else if !isSound(doc) || doc.Type != "doc" {
		return nil, errors.New(`that is not a tree: its root must be a "doc", each node needs a type, and only those of the type "text" have text`)
	}
	patch, moves, err := blocks.DiffAltered(c.Text, doc, c.Origins)
	return map[string]any{"patch": append(delta.Delta{}, patch...), "moves": moves}, err
}

func isSound(n *blocks.Node) bool {
	if n == nil || n.Type == "" || n.Type != "text" && n.Text != "" || n.Type == "text" && len(n.Content) > 0 {
		return false
	}
	return !slices.ContainsFunc(n.Content, func(child *blocks.Node) bool { return !isSound(child) })
}
