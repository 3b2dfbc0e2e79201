package replica

import (
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/lab/service"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

func TestAWriterSeesNoDroppedTextBeforeItSyncs(t *testing.T) {
	knownbug.Open(t, "KN113", `it reads "is not so"`)
	s := &scene{TB: t}
	var err error
	s.service, err = service.New(text.Pinned, manuscriptlog.Archive{}, 1)
	s.ok(err)
	ann := s.open(1, nil)
	s.ok(s.sync(ann))
	_, err = ann.Edit(delta.Delta{{Insert: "is "}, {Insert: "not ", Attributes: delta.Attributes{struck, oldVerdict}}, {Insert: "so"}})
	s.ok(err)
	ann.hideOldVerdicts() // as opening it does
	if got := ann.Doc().Text(); got != "is so" {
		t.Errorf("it reads %q", got)
	}
}
