package api_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/convert"
	"github.com/stetsync/stet/internal/convert/document"
)

func TestCommentsTravelInAWordFileAndRepliesComeBack(t *testing.T) {
	s := start(t, 1)
	say := func(lines string) {
		l := s.Laptop(client.Options{})
		m := s.Synced(l, "book/comments")
		m.Insert(m.Len(), lines)
		s.Synced(l, "book/comments")
	}
	said := func() string { return s.Synced(s.Laptop(client.Options{}), "book/comments").Text() }
	s.Do(200, s.Admin, "PUT", content+"html", `The <span data-comment="c1">old man</span> slept.`)
	say(`{"thread":"c1","id":"a","at":1799141400123,"by":"Ann","text":"How old?"}` + "\n")

	// As Word would: it keeps the version, but no thread's id.
	file := apitest.Must(convert.Word.Parse([]byte(s.Do(200, s.Admin, "GET", content+"docx&with_version=true", ""))))
	file.Threads[0].Remarks = append(file.Threads[0].Remarks, document.Remark{By: "Ben", Text: "Ninety.", At: time.Now()})
	file.Threads[0].Resolved = true
	returned := string(convert.Word.Render(file))
	say(`{"thread":"c1","id":"b","at":1799141500000,"by":"Cy","text":"Meanwhile."}` + "\n")

	for range 2 {
		if got := apitest.JSON[api.Imported](s.Do(200, s.Admin, "PUT", content+"docx", returned)); got.Inserted+got.Deleted+got.Formatted > 0 {
			t.Errorf("the import did %+v", got)
		}
	}
	if got := document.ReadThreads(said()); len(got) != 1 || len(got[0].Remarks) != 3 || got[0].Resolved {
		t.Errorf("want one open thread of three remarks, got %+v", got)
	}

	withoutComments := s.Token("dee", grants{"book": auth.Write, "other": auth.Write})
	if got := apitest.Must(convert.Word.Parse([]byte(s.Do(200, withoutComments, "GET", content+"docx", "")))); len(got.Threads) > 0 {
		t.Errorf("a token that may not read the comments got %+v", got.Threads)
	}
	if answer := s.Do(200, withoutComments, "PUT", "manuscripts/other/content?format=docx", returned); !strings.Contains(answer, "may not write") {
		t.Errorf("got %s", answer)
	}
	s.Do(404, s.Admin, "GET", "manuscripts/other%2Fcomments", "")
}

func TestADamagedWordFileChangesNothing(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", content+"markdown", "Some text.")
	file := s.Do(200, s.Admin, "GET", content+"docx", "")
	for _, name := range []string{"book", "other"} {
		if answer := s.Do(400, s.Admin, "PUT", "manuscripts/"+name+"/content?format=docx&force=true", file[:len(file)-30]); !strings.Contains(answer, "damaged") {
			t.Errorf("got %s", answer)
		}
	}
	if got := s.Do(200, s.Admin, "GET", content+"markdown", ""); got != "Some text.\n" || len(list(s, s.Admin, "")) != 1 {
		t.Errorf("got %q, and %q", got, list(s, s.Admin, ""))
	}
}
