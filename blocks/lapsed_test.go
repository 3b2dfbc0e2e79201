package blocks

import (
	"testing"

	"github.com/stetsync/stet/delta"
)

func TestClearLapsedKeepsTheSweepsNotesWhileTheirVerdictFits(t *testing.T) {
	marks := delta.Attributes{
		{Type: Dropped, Name: "a:" + fingerprint(delta.Delta{{Insert: "not"}}), Value: "true"},
		{Type: Dropped, Name: "a@1.5", Value: "true"},
	}
	if patch := ClearLapsed(delta.Delta{{Insert: "not", Attributes: marks}}); len(patch) > 0 {
		t.Errorf("a verdict that fits gets %v", patch)
	}
	lapsed := delta.Delta{{Insert: "now", Attributes: marks}}
	if left := delta.Compose(lapsed, ClearLapsed(lapsed)); HasDropped(left) {
		t.Errorf("a verdict that has lapsed leaves %v", left)
	}
}
