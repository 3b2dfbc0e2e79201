package api_test

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestAWebhookNamesALongSubjectInFull(t *testing.T) {
	s, b := startWithHook(t, time.Hour)
	subject := strings.Repeat("long|", 40)
	m := bookOfSubject(s, subject)
	check(t, m.Insert(0, "Words."), m.WaitSaved(s.Ctx))
	s.Eventually("a webhook tells of the edit", func() bool { return !b.Latest("book").Data.Editors.IsEmpty() })
	if got := b.Latest("book").Data.Editors; !slices.Equal(got.Subjects, []string{subject}) {
		t.Errorf("it names %+v", got)
	}
}
