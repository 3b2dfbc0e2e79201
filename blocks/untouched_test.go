package blocks

import (
	"encoding/json"
	"testing"

	"github.com/stetsync/stet/delta"
)

// These are as the ProseMirror binding stores them, for schemas that use a well-known name in their own way.
func TestAChangeToOneParagraphTouchesNoOtherBlock(t *testing.T) {
	for name, stored := range map[string]string{
		"a cell that holds text": `{"insert":"\n","attributes":{"block":"tableCell","in":"table:a/tableRow:b"}},{"insert":"1816"},
			{"insert":"\n","attributes":{"end":true,"in":"table:a/tableRow:b"}},{"insert":"\n","attributes":{"end":true,"in":"table:a"}}`,
		"a code block of lines":        `{"insert":"\n","attributes":{"block":"codeLine","in":"codeBlock:a"}},{"insert":"print(1)"}`,
		"level 1, if the default is 2": `{"insert":"\n","attributes":{"block":"heading","block.level":1}},{"insert":"Title"}`,
		"a list of other items":        `{"insert":"\n","attributes":{"in":"bulletList:a/checkItem:b"}},{"insert":"Tea"}`,
	} {
		var text delta.Delta
		if err := json.Unmarshal([]byte(`[`+stored+`,{"insert":"\nThe end"}]`), &text); err != nil {
			t.Fatal(err)
		}
		doc := Read(text)
		doc.Content[len(doc.Content)-1].Content[0].Text += "."
		patch, err := Diff(text, doc)
		if want := (delta.Delta{{Retain: text.Len()}, {Insert: "."}}); err != nil || !patch.Equal(want) {
			t.Errorf("%s: adding a full stop at the end gives %v, %v", name, patch, err)
		}
	}
}
