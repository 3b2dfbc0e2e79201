package view

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
)

func TestAMarkIsRemovedInOneEditThoughAnotherComesAndGoesUnderIt(t *testing.T) {
	t.Parallel()
	const pairs, comments = 20, 5
	plain := "\n" + strings.Repeat("ab", pairs)
	_, ann, _ := twoPeople(t, plain)
	bold := delta.Attributes{{Type: "bold", Value: "true"}}
	var long delta.Attributes
	for i := range comments {
		long = append(long, delta.Attribute{Type: "comment", Name: fmt.Sprint(i), Value: "true"})
	}
	both := bold.Apply(long)
	patch := new(delta.Builder).Retain(1, nil)
	for range pairs {
		patch.Retain(1, both).Retain(1, long)
	}
	ann.did(ann.Edit(Change{Patch: patch.Delta()}, Manner{}))

	edits, err := ann.Edit(Change{Patch: at(1, delta.Op{Retain: 2 * pairs, Attributes: both.Diff(nil)})}, Manner{})
	ann.did(edits, err)
	if len(edits) > pairs+comments {
		t.Errorf("%d edits take off %d comments and %d bold letters", len(edits), comments, pairs)
	}
	if got := ann.Doc().Delta(); !got.Equal(delta.Delta{{Insert: plain}}) {
		t.Errorf("marks are left: %v", got)
	}
}
