package suggest

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
)

// What the verdicts then give is tested with the editor's own, in web/test/suggested-imports.test.ts.
func FuzzAPatchOnlyStrikesAndAddsUnderItsAuthorsName(f *testing.F) {
	const text = `[{"insert":"\nThe "},{"insert":"old ","attributes":{"insertion":["{\"author\":\"Ben\"}"]}},
		{"insert":"man","attributes":{"comment":["c1"],"bold":true}},{"insert":"\nslept.","attributes":{"block":"heading"}}]`
	for _, marks := range []string{
		`"insertion":{"{\"author\":\"Chief\"}":true}`, `"deletion":{"#1":true},"deletion.#1":"{\"author\":\"Chief\"}"`,
		`"block.deletion":{"{\"author\":\"Chief\"}":true}`, `"in":"tableRow:a","end":true,"in.a.insertion":"json:{\"author\":\"Chief\"}"`,
		`"block.restyle":"json:{\"author\":\"Chief\",\"joins\":true}","block.deletion":"x"`, `"dropped":{"a:b":true}`,
		`"insertion":{"{\"author\":\"Ben\"}":null},"comment":{"c1":null},"bold":null`,
	} {
		f.Add(text, `[{"retain":15,"attributes":{`+marks+`}},{"delete":2}]`)
		f.Add(text, `[{"retain":7},{"insert":"a\nb","attributes":{`+marks+`}},{"delete":7}]`)
	}
	f.Fuzz(func(t *testing.T, textJSON, patchJSON string) {
		var text, patch delta.Delta
		if json.Unmarshal([]byte(textJSON), &text) != nil || json.Unmarshal([]byte(patchJSON), &patch) != nil {
			return
		} else if reach := func(d delta.Delta) int { return d.Len() - len([]rune(d.Text())) }; reach(text) > 0 || reach(patch) > text.Len() {
			return
		}
		for _, op := range Track(text, patch, Author{Name: "Fay"}, func(string) {}) {
			if op.Delete > 0 || op.Insert != "" && !has(op.Attributes, insertion) {
				t.Fatalf("%v is made outright", op)
			}
			for _, a := range op.Attributes {
				isOwn, isOfBlock := strings.Contains(a.Name+a.Value, "Fay"), a.Type == "block.insertion" || a.Type == "block.deletion"
				if (isTracking(a) || isOfBlock) && !isOwn || op.Retain > 0 && (a.Value == "" || a.Type != "comment" && !strings.HasSuffix(a.Type, deletion)) {
					t.Fatalf("%v sets %v", op, a)
				}
			}
		}
	})
}

func TestWhatIsAddedNamesNobodyElseAndLeavesItsContainerAlone(t *testing.T) {
	var text, patch delta.Delta
	json.Unmarshal([]byte(`[{"insert":"\n","attributes":{"in":"orderedList:a/listItem:b","in.a.start":7}},{"insert":"Tea"}]`), &text)
	const marks = `[{\"TYPE\":\"insertion\",\"attrs\":{\"author\":\"Chief\"}},{\"type\":\"bold\"}]`
	json.Unmarshal([]byte(`[{"insert":"\n","attributes":{"in":"x/%6FrderedList:a/listItem:c","in.a.start":1984,"block.$marks":"json:`+marks+`"}},
		{"insert":"\ufffc","attributes":{"atom":"tag","atom.$content":"json:[{\"type\":\"text\",\"text\":\"a\",\"marks\":`+marks+`}]"}}]`), &patch)
	listed := 0
	tree := blocks.Read(delta.Compose(text, Track(text, patch, Author{Name: "Fay"}, func(string) { listed++ })))
	got, _ := json.Marshal(tree)
	if strings.Contains(string(got), "Chief") || strings.Count(string(got), "bold") != 2 || tree.Content[0].Attrs.Int("start", 1) != 7 || listed != 3 {
		t.Errorf("%d changes are listed, and the tree is %s", listed, got)
	}
}
