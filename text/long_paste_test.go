package text_test

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// A paragraph alone would be put outside the moved words, and so be stored far from the part before it.
func TestALongPasteAfterMovedWordsChangesNoOtherFormat(t *testing.T) {
	bold, long := delta.Attributes{{Type: "bold", Value: "true"}}, strings.Repeat("x", text.MaxText-2)+"\nmore"
	for _, to := range []int{4, 18} { // backwards and forwards
		d, by := text.New(), text.Author{Replica: 1}
		do := func(_ []text.Edit, err error) {
			if err != nil {
				t.Fatalf("after a move to %d: %v", to, err)
			}
		}
		do(d.Edit(by, new(delta.Builder).Insert("\nOne\nA fox ran\nTwo end", bold).Delta()))
		do(d.Move(by, 6, 4, to))
		was := d.Text()
		at := strings.Index(was, "fox") + len("fox")
		do(d.Edit(by, new(delta.Builder).Retain(at, nil).Insert(long, nil).Delta()))
		if want := new(delta.Builder).Insert(was[:at], bold).Insert(long, nil).Insert(was[at:], bold).Delta(); !d.Delta().Equal(want) {
			t.Errorf("after a move to %d, the text has the wrong formats", to)
		}
	}
}
