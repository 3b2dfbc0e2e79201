package blocks

import (
	"reflect"
	"testing"

	"github.com/stetsync/stet/delta"
)

func TestOnlyWordsReadAsTheTypeText(t *testing.T) {
	want := Read(delta.Delta{{Insert: "\n" + Placeholder + "End."}})
	for mark, value := range map[string]string{"block": `"text"`, "in": `"text:a"`, "atom": `"text"`} {
		doc := delta.Delta{{Insert: "\n" + Placeholder, Attributes: delta.Attributes{{Type: mark, Value: value}}}, {Insert: "End."}}
		got := Read(doc)
		if _, err := Diff(doc, got); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("with %s, it reads %+v: %v", mark, got, err)
		}
	}
}
