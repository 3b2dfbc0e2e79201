package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/lab/service"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

func TestAWriterSeesNoDroppedTextBeforeItSyncs(t *testing.T) {
	s := &scene{TB: t}
	var err error
	s.service, err = service.New(text.Pinned, manuscriptlog.StoredLog{}, 1)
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

func TestEditsCanFollowHidesThatAreNeverSent(t *testing.T) {
	for _, kind := range []string{"commenter", "visitor", "offline writer"} {
		s := &scene{TB: t}
		var err error
		s.service, err = service.New(text.Pinned, manuscriptlog.StoredLog{}, 1)
		s.ok(err)
		ann, other := s.open(1, nil), s.open(2, nil)
		s.ok(s.sync(ann))
		_, err = ann.Edit(delta.Delta{{Insert: "is "}, {Insert: "not ", Attributes: delta.Attributes{struck, oldVerdict}}, {Insert: "so"}})
		s.ok(err)
		s.ok(s.sync(ann))
		switch kind {
		case "commenter":
			other = s.newCommenter()
		case "visitor":
			other.options.PinExpiry = time.Hour
			s.ok(s.sync(other))
		default:
			other = s.open(1, ann.disk)
		}
		for i, step := range []func(){
			func() {},
			func() { s.comment(other, "so") },
			func() { s.ok(s.sync(other)) },
			func() { s.comment(other, "is"); s.ok(s.service.Cut()) },
			func() { s.ok(s.sync(other)) },
		} {
			if step(); other.Doc().Text() != "is so" {
				t.Errorf("after step %d the %s reads %q", i, kind, other.Doc().Text())
			}
		}
		last := s.open(4, nil)
		if s.ok(s.sync(last)); last.Doc().Text() != "is so" || anchored(last, "so")+anchored(last, "is") != "sois" || len(other.Unsent()) > 0 {
			t.Errorf("after the %s, a newcomer reads %s", kind, last.Doc().Delta().AppendJSON(nil))
		}
	}
}

func TestNoDroppedTextShowsHoweverManyPassagesItHas(t *testing.T) {
	knownbug.Open(t, "KN113", "passages show")
	s := &scene{TB: t}
	var err error
	s.service, err = service.New(text.Pinned, manuscriptlog.StoredLog{}, 1)
	s.ok(err)
	ann := s.open(1, nil)
	_, err = ann.Edit(slices.Repeat(delta.Delta{{Insert: "is "}, {Insert: "not ", Attributes: delta.Attributes{struck, oldVerdict}}}, maxOldVerdicts+1))
	s.ok(err)
	ann.hideOldVerdicts()
	if n := strings.Count(ann.Doc().Text(), "not"); n > 0 {
		t.Errorf("%d passages show", n)
	}
}
