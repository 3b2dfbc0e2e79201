package api_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/server"
)

func removeWords(s *apitest.Site, words string) {
	changeOnLaptop(s, "book", func(m *client.Manuscript) { m.Delete(strings.Index(m.Text(), words), len(words)) })
}

func TestTheSameChangeToAFreshExportIsNoRepeat(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", content+"markdown", "The minister spoke.")
	var files []string
	for range 3 {
		files = append(files, replaceEach(t, exportAs(s, "markdown"), "The ", "The corrupt "))
		s.Do(200, s.Admin, "PUT", content+"markdown", files[len(files)-1])
		if got := readBook(s).Text(); got != "\nThe corrupt minister spoke." {
			t.Fatalf("it reads %q", got)
		}
		removeWords(s, "corrupt ")
		for _, file := range files {
			s.Do(412, s.Admin, "PUT", content+"markdown", file)
		}
		if got := readBook(s).Text(); got != "\nThe minister spoke." {
			t.Fatalf("it reads %q", got)
		}
	}
}

func TestARepeatAfterAnAttemptWasCutShort(t *testing.T) {
	var book, revised strings.Builder
	for i := range 40 {
		fmt.Fprintf(&book, "Paragraph number%d is here.\n\n", i)
		fmt.Fprintf(&revised, "Paragraph number%d added%[1]d is *here*.\n\n", i)
	}
	typeAtEnd := func(s *apitest.Site) {
		changeOnLaptop(s, "book", func(m *client.Manuscript) { m.Insert(m.Len(), " Typed.") })
	}
	for name, c := range map[string]struct {
		saves   []int // how many changes each attempt saves before its server dies
		between func(*apitest.Site)
		status  int
		want    func(whole string) string
	}{
		"nothing was saved": {saves: []int{0}},
		"a part":            {saves: []int{21}},
		"a part, and more":  {saves: []int{21, 0, 10}},
		"all":               {saves: []int{80}},
		"a part, and somebody types": {saves: []int{21}, between: typeAtEnd,
			want: func(whole string) string { return whole + " Typed." }},
		"two parts, and somebody types after each": {saves: []int{21, 10}, between: typeAtEnd,
			want: func(whole string) string { return whole + " Typed. Typed." }},
		"a part, whose last word is deleted": {saves: []int{21}, between: func(s *apitest.Site) { removeWords(s, "added10 ") },
			want: func(whole string) string { return strings.Replace(whole, "added10 ", "", 1) }},
		"all, and its last word is deleted": {saves: []int{80}, between: func(s *apitest.Site) { removeWords(s, "added39 ") }, status: 412,
			want: func(whole string) string { return strings.Replace(whole, "added39 ", "", 1) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := apitest.New(t, 1).Start(server.Config{KeepVersions: time.Hour})
			s.Do(200, s.Admin, "PUT", content+"markdown", book.String())
			s.Do(200, s.Admin, "PUT", "manuscripts/whole/content", revised.String())
			file := replaceEach(t, exportAs(s, "markdown"), book.String(), revised.String())
			for _, changes := range c.saves {
				if err := api.ImportInPart(s.Ctx, s.Servers[0], time.Hour, s.Admin, "book", file, changes); err != nil {
					t.Fatal(err)
				}
				s.Do(200, s.Admin, "POST", "manuscripts/book/cut", "")
				if c.between != nil {
					c.between(s)
				}
			}
			s.Do(max(c.status, 200), s.Admin, "PUT", content+"markdown", file)

			whole := apitest.JSON[delta.Delta](s.Do(200, s.Admin, "GET", "manuscripts/whole/content?format=delta", ""))
			want, got := whole.Text(), readBook(s)
			if c.want != nil {
				want = c.want(want)
			}
			if got.Text() != want || textUnder(got, "italic", "") != textUnder(whole, "italic", "") {
				t.Errorf("it reads %v", got)
			}
		})
	}
}

// As in the editor, which cannot write a new stamp into the file.
func TestAFileThatIsEditedFurtherUndoesNoNewerWork(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", content+"markdown", "The minister spoke at length.\n\nNobody listened to him.")
	file := replaceEach(t, exportAs(s, "markdown"), "The ", "The corrupt ", "length", "*length*")
	s.Do(200, s.Admin, "PUT", content+"markdown&with_version=true", file)
	removeWords(s, "corrupt ")

	answer := s.Do(200, s.Admin, "PUT", content+"markdown&with_version=true", replaceEach(t, file, "him", "it"))
	if got := s.Do(200, s.Admin, "GET", content+"markdown", ""); got != "The minister spoke at *length*.\n\nNobody listened to it.\n" {
		t.Errorf("it reads %q", got)
	}
	if lost := apitest.JSON[api.Imported](answer).Lost; len(lost) != 1 || !strings.Contains(lost[0], "imported before") {
		t.Errorf("it lists %q", lost)
	}
}
