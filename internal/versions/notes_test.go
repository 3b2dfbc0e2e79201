package versions

import (
	"testing"

	"github.com/stetsync/stet/text"
)

func TestOpenRunsPushOutNoOtherNotes(t *testing.T) {
	s := new(Set)
	s.Note("an import")
	var last text.Stamp
	for last.Tick < keptHandled {
		last.Tick++
		s.noteOpenRun(openRun{last, 7})
	}
	s.forgetOldNotes()
	if !s.Noted("an import") || s.openRunAt(last) != 7 || len(s.handled) != 1+2*keptRuns {
		t.Errorf("of %d notes, the import's is one: %v; the last run has %d", len(s.handled), s.Noted("an import"), s.openRunAt(last))
	}
}
