package client_test

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
)

func TestALinkThatRunsAScriptIsInNoReading(t *testing.T) {
	var cases []struct{ On, Stored, Read json.RawMessage }
	file, err := os.ReadFile("../testdata/script-links.json")
	check(t, err, json.Unmarshal(file, &cases))
	word := func(on, marks json.RawMessage) (d delta.Delta) {
		check(t, json.Unmarshal([]byte(`[{"insert":`+string(on)+`,"attributes":`+string(marks)+`}]`), &d))
		return d
	}
	s, ann := writtenNovel(t)
	var watched delta.Delta
	defer ann.Watch(func(patch delta.Delta) { watched = delta.Compose(watched, patch) })()
	reads := func(want delta.Delta) {
		t.Helper()
		readings := map[string]delta.Delta{"Delta": ann.Delta()}
		ann.Watch(func(whole delta.Delta) { readings["Watch"] = whole })()
		check(t, ann.Update(func(current delta.Delta) delta.Delta {
			readings["Update"], readings["the patches"] = current, watched
			return nil
		}))
		for name, got := range readings {
			if got.String() != want.String() {
				t.Errorf("%s gave %v, not %v", name, got, want)
			}
		}
		others, err := json.Marshal([]any{ann.Tree(), ann.Marks()})
		if check(t, err); strings.Contains(string(others), "alert") {
			t.Errorf("Tree and Marks gave %s", others)
		}
	}
	for _, c := range cases {
		check(t, ann.Edit(append(word(c.On, c.Stored), delta.Op{Delete: ann.Len()})))
		reads(word(c.On, c.Read))
	}
	check(t, ann.Edit(append(word([]byte(`"map"`), []byte(`{"link":"/safe"}`)), delta.Op{Delete: ann.Len()})))
	check(t, ann.Mark(0, 3, delta.Attribute{Type: "link", Value: `"javascript:alert(1)"`}), ann.WaitSaved(s.Ctx))
	reads(delta.Delta{{Insert: "map"}})
}
