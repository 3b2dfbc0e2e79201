package fallback

import (
	"testing"

	"github.com/stetsync/stet/delta"
)

func TestAMissingParagraphGoesBeforeALaterOneThatWasRecovered(t *testing.T) {
	mine := delta.Delta{{Insert: "\nOld.\nSaved.\nUnsent."}}
	current := delta.Delta{{Insert: "\nOld."}, {Insert: "\nUnsent.", Attributes: setMark}}
	if got := delta.Compose(current, AddMissing(mine, current)).Text(); got != mine.Text() {
		t.Errorf("it reads %q", got)
	}
}
