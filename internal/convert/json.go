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
	if d.Version == "" && isQuills(d.Text) {
		d.Text = fromQuill(d.Text, &d.Lost)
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
	strict := json.NewDecoder(bytes.NewReader(file))
	strict.DisallowUnknownFields()
	if err := strict.Decode(&stampedTree{Node: new(blocks.Node)}); err != nil {
		d.Lost.Add(fmt.Sprintf("what ProseMirror's JSON does not have was left out (%.60v)", err))
	}
	if hasNull(d.Tree) {
		return errors.New("a node is null")
	}
	var said struct {
		HasStoredNames bool `json:"stetNames"`
	}
	if err := json.Unmarshal(file, &said); err != nil {
		return err
	}
	for n := range d.Tree.All() {
		if n.Type != "text" && n.Text != "" || n.Type == "text" && len(n.Content) > 0 {
			d.Lost.Add("text that is not in a node of the type \"text\" was left out")
		}
	}
	if !said.HasStoredNames {
		useStoredNames(d.Tree)
	}
	return nil
}

func hasNull(n *blocks.Node) bool { return n == nil || slices.ContainsFunc(n.Content, hasNull) }

// storedNames translates those of ProseMirror's own schemas, as web/src/prosemirror/names.ts does.
var storedNames = map[string]string{
	"strong": "bold", "em": "italic", "bullet_list": "bulletList", "ordered_list": "orderedList", "list_item": "listItem",
	"code_block": "codeBlock", "horizontal_rule": "horizontalRule", "hard_break": "hardBreak",
	"table_row": "tableRow", "table_cell": "tableCell", "table_header": "tableHeader",
}

// useStoredNames translates each name, unless the tree also has the other, for which it then cannot stand.
func useStoredNames(tree *blocks.Node) {
	for n := range tree.All() {
		if start, ok := n.Attrs["order"]; ok && n.Type == "ordered_list" {
			delete(n.Set("start", start).Attrs, "order")
		}
	}
	types, used := typesOf(tree), map[string]bool{}
	for _, typ := range types {
		used[*typ] = true
	}
	for _, typ := range types {
		if stored := storedNames[*typ]; stored != "" && !used[stored] {
			*typ = stored
		}
	}
}

// typesOf returns the type of each node and mark.
func typesOf(tree *blocks.Node) (types []*string) {
	for n := range tree.All() {
		types = append(types, &n.Type)
		for i := range n.Marks {
			types = append(types, &n.Marks[i].Type)
		}
	}
	return types
}

type stampedTree struct {
	Version string `json:"stetVersion,omitempty"`
	// HasStoredNames says that no name is to be translated, as for a schema that has both "strong" and "bold".
	HasStoredNames bool `json:"stetNames,omitempty"`
	*blocks.Node
}

func saysLevels(n *blocks.Node) bool {
	return n != nil && (n.Type != "heading" || n.Attrs["level"] != nil) &&
		!slices.ContainsFunc(n.Content, func(child *blocks.Node) bool { return !saysLevels(child) })
}

func renderProseMirror(d *document.Document) []byte {
	couldBeTranslated := slices.ContainsFunc(typesOf(d.Tree), func(typ *string) bool { return storedNames[*typ] != "" })
	return append(marshal(stampedTree{d.Version, couldBeTranslated, d.Tree}), '\n')
}

// marshal writes what has been read from JSON, and so cannot fail.
func marshal(v any) []byte {
	var out bytes.Buffer
	encoder := json.NewEncoder(&out)
	encoder.SetEscapeHTML(false)
	encoder.Encode(v)
	return bytes.TrimSuffix(out.Bytes(), []byte("\n"))
}
