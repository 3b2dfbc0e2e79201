package text_test

import (
	"encoding/json"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// Each case has Ann format a text while Ben, who has not heard of that, types at its end.
func TestUndeclaredTypes(t *testing.T) {
	for _, c := range []struct{ name, start, ann, ben, want string }{
		{
			"a mark grows inside a block", `[{"insert":"ab"}]`,
			`[{"retain":1,"attributes":{"glow":true}}]`, `[{"retain":1},{"insert":"X"}]`,
			`[{"insert":"aX","attributes":{"glow":true}},{"insert":"b"}]`,
		},
		{
			"but not into the next", `[{"insert":"a\nb"}]`,
			`[{"retain":1,"attributes":{"glow":true}}]`, `[{"retain":1},{"insert":"\nX"}]`,
			`[{"insert":"a","attributes":{"glow":true}},{"insert":"\nX\nb"}]`,
		},
		{
			"an attribute behaves as its mark does", `[{"insert":"ab"}]`,
			`[{"retain":1,"attributes":{"link":"u","link.title":"t"}}]`, `[{"retain":1},{"insert":"X"}]`,
			`[{"insert":"a","attributes":{"link":"u","link.title":"t"}},{"insert":"Xb"}]`,
		},
		{
			"a block's marks sit on each marker", `[{"insert":"\na\nb"}]`,
			`[{"retain":4,"attributes":{"block":"heading"}}]`, `[{"retain":2},{"insert":"\n"}]`,
			`[{"insert":"\n","attributes":{"block":"heading"}},{"insert":"a\n"},{"insert":"\n","attributes":{"block":"heading"}},{"insert":"b"}]`,
		},
		{
			"an inline node's marks sit on it alone", `[{"insert":"a\ufffc"}]`,
			`[{"retain":2,"attributes":{"atom":"image"}}]`, `[{"retain":2},{"insert":"\ufffc"}]`,
			`[{"insert":"a"},{"insert":"\ufffc","attributes":{"atom":"image"}},{"insert":"\ufffc"}]`,
		},
	} {
		t.Run(c.name, func(t *testing.T) {
			ann, ben := text.New(), text.New()
			var log []text.Edit
			write := func(d *text.Doc, replica uint64, patch string) {
				edits, err := d.Edit(text.Author{Replica: replica}, parseDelta(t, patch))
				if err != nil {
					t.Fatal(err)
				}
				log = append(log, edits...)
			}
			catchUp := func(d *text.Doc) {
				for i := range log {
					if err := d.Apply(log[i]); err != nil {
						t.Fatal(err)
					}
				}
			}
			write(ann, 1, c.start)
			catchUp(ben)
			write(ann, 1, c.ann)
			write(ben, 2, c.ben)
			merged := text.New()
			catchUp(merged)
			if got := merged.Delta(); !got.Equal(parseDelta(t, c.want)) {
				t.Errorf("got %v, want %s", got, c.want)
			}
		})
	}
}

func parseDelta(t *testing.T, s string) (d delta.Delta) {
	t.Helper()
	if err := json.Unmarshal([]byte(s), &d); err != nil {
		t.Fatal(err)
	}
	return d
}
