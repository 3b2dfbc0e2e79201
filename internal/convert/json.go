package convert

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert/document"
)

func parseDelta(file []byte, d *document.Document) error {
	if err := json.Unmarshal(file, &d.Text); err != nil {
		return err
	}
	if i := slices.IndexFunc(d.Text, func(op delta.Op) bool { return op.Retain+op.Delete > 0 }); i >= 0 {
		return fmt.Errorf("op %d does not insert: send a document, not a patch", i)
	}
	return nil
}

func renderDelta(d *document.Document) []byte {
	if d.Version != "" {
		return fmt.Appendf(nil, `{"stetVersion":%q,"ops":%s}`+"\n", d.Version, d.Text)
	}
	return append(d.Text.AppendJSON(nil), '\n')
}

func parseProseMirror(file []byte, d *document.Document) error {
	if err := json.Unmarshal(file, &d.Tree); err != nil {
		return err
	}
	if d.Tree == nil || d.Tree.Type != "doc" {
		return errors.New(`want an object whose type is "doc"`)
	}
	if len(d.Tree.Attrs) > 0 {
		d.Lost.Add("the attributes of the document itself were left out")
	}
	d.SaysLevels = saysLevels(d.Tree)
	return nil
}

func saysLevels(n *blocks.Node) bool {
	return n != nil && (n.Type != "heading" || n.Attrs["level"] != nil) &&
		!slices.ContainsFunc(n.Content, func(child *blocks.Node) bool { return !saysLevels(child) })
}

func renderProseMirror(d *document.Document) []byte {
	return append(marshal(struct {
		Version string `json:"stetVersion,omitempty"`
		*blocks.Node
	}{d.Version, d.Tree}), '\n')
}

// marshal writes what has been read from JSON, and so cannot fail.
func marshal(v any) []byte {
	var out bytes.Buffer
	encoder := json.NewEncoder(&out)
	encoder.SetEscapeHTML(false)
	encoder.Encode(v)
	return bytes.TrimSuffix(out.Bytes(), []byte("\n"))
}
