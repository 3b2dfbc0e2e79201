package api_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/auth"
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

func TestAuthorsNamesNoSubjectThatHasBeenCutShort(t *testing.T) {
	t.Parallel()
	s := startDated(t, keepingAll)
	s.Do(200, s.lastingToken(strings.Repeat("long|", 20), auth.Write), "PUT", "manuscripts/book/content", "Words.")
	if got := s.Do(200, s.Admin, "GET", "manuscripts/book/authors", ""); !strings.Contains(got, "Words.") || strings.Contains(got, "long|") {
		t.Errorf("it answers %s", got)
	}
}
