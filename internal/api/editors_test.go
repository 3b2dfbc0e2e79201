package api_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
)

func bookOfSubject(s *apitest.Site, subject string) *client.Manuscript {
	return s.Synced(s.Laptop(client.Options{Token: s.Token(subject, grants{"*": auth.Write}), Name: "eve/desk"}), "book")
}

func TestVersionsNameWhoseEditsTheyCover(t *testing.T) {
	s := start(t, 1)
	ann, ben, _ := bookOfSubject(s, "ann"), bookOfSubject(s, "house/ben"), bookOfSubject(s, "idle")
	name := func(name, want string) {
		t.Helper()
		v := apitest.JSON[api.Version](s.Do(201, s.Admin, "POST", "manuscripts/book/versions", `{"name":"`+name+`"}`))
		if got := strings.Join(v.Subjects, " "); got != want || v.Others || v.Subjects == nil {
			t.Errorf("%s names %+v, not %q", name, v.Editors, want)
		}
	}
	allSucceed(t, errors.Join(ann.Insert(0, strings.Repeat("One. ", 20)), ann.WaitSaved(s.Ctx)))
	name("first", "ann")
	allSucceed(t, errors.Join(ben.Insert(0, "Two."), ben.Leave(s.Ctx)))
	for range 3 {
		s.Do(200, s.Admin, "POST", "manuscripts/book/cut", "")
	}
	name("second", "house/ben")
	name("third", "")
	allSucceed(t, errors.Join(ann.Insert(0, "3"), ann.WaitSaved(s.Ctx)))
	cat := bookOfSubject(s, "cat")
	allSucceed(t, errors.Join(cat.Delete(0, 90), cat.WaitSaved(s.Ctx)))
	s.Do(200, s.Admin, "GET", "manuscripts/book/versions", "")
	name("last", "cat")

	s.Do(204, s.Admin, "DELETE", "manuscripts/book/versions/2", "")
	var got []string
	for _, v := range apitest.JSON[api.Versions](s.Do(200, s.Admin, "GET", "manuscripts/book/versions", "")).Versions {
		got = append(got, fmt.Sprint(v.Name, v.Subjects))
	}
	if want := []string{"last[cat]", "[ann]", "third[house/ben]", "first[ann]"}; !slices.Equal(got, want) {
		t.Errorf("the list is %v, not %v", got, want)
	}
}

func TestWebhooksNameWhoseEditsTheyCover(t *testing.T) {
	s, b := startWithHook(t, time.Hour)
	expect := func(want string) {
		t.Helper()
		s.Eventually("a webhook names "+want, func() bool {
			data := b.Latest("book").Data
			return strings.Join(data.Subjects, " ") == want && !data.Others
		})
	}
	s.Do(200, s.Token("fay", grants{"*": auth.Write}), "PUT", content+"markdown", "Words.")
	expect("fay")
	ann, _ := bookOfSubject(s, "ann"), bookOfSubject(s, "idle")
	allSucceed(t, ann.Insert(1, "More. "))
	expect("ann")
}
