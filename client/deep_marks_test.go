package client_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/inside"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/text"
)

func TestAMarkThatNestsTooDeepIsRefusedAndReadsAsAString(t *testing.T) {
	s, ann := writtenNovel(t)
	ann.goOffline()
	deep := delta.Attribute{Type: "data", Value: strings.Repeat("[", 501) + strings.Repeat("]", 501)}
	for _, err := range []error{ann.Mark(1, 3, deep), ann.Edit(delta.Delta{{Insert: "x", Attributes: delta.Attributes{deep}}})} {
		if !errors.Is(err, text.ErrInvalid) {
			t.Errorf("a new one gives %v", err)
		}
	}
	check(t, inside.Do(ann.Manuscript, func(m *replica.Manuscript) error { // as an earlier release did
		_, err := m.Mark(1, 3, deep)
		return err
	}))
	if marks := ann.Marks(); len(marks) != 1 || marks[0].Value != delta.Quote(deep.Value) {
		t.Errorf("an old one reads as %.40v", marks)
	}
	ann.typeAfter("Two", " ripe")
	ann.sync()
	if got := s.read(); !strings.Contains(got.Text(), "Two ripe") || len(ann.Marks()) > 0 {
		t.Errorf("the service has %q, with %d marks", got.Text(), len(ann.Marks()))
	}
}
