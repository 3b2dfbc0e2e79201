package api_test

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api/apitest"
)

// whileOffline has Ben make a change that an import does not see, and brings him back after a cut.
func whileOffline(t *testing.T, s *apitest.Site, change func(*client.Manuscript) error, meanwhile func()) {
	laptop := s.Laptop(client.Options{})
	m := s.Synced(laptop, "book")
	laptop.SetOffline(true)
	allSucceed(t, change(m))
	meanwhile()
	s.Do(200, s.Admin, "POST", "manuscripts/book/cut", "")
	laptop.SetOffline(false)
	s.Synced(laptop, "book")
}

// Cy has suggested deleting "not". A Word file accepts that, and deletes "very" by hand.
func TestWordsThatAWordFileDropsAreKeptIfSomebodyOfflineKeepsThem(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", content+"html", `He was <del data-author="Cy">not </del>very guilty, said the judge.`)
	suggested := readBook(s)[1].Attributes[0]
	file := editWordPart(t, exportAs(s, "docx"), "document", "<w:del ", "<!-- ", "</w:del>", " -->", "very ", "")
	whileOffline(t, s, func(m *client.Manuscript) error {
		return m.Mark(strings.Index(m.Text(), "not "), len("not "), delta.Attribute{Type: suggested.Type, Name: suggested.Name})
	}, func() {
		s.Do(200, s.Admin, "PUT", content+"docx", file)
		expectBook(t, s, "He was guilty, said the judge.")
	})
	if got := readBook(s); len(got) != 1 || got.Text() != "\nHe was not guilty, said the judge." {
		t.Errorf("the book is %v", got)
	}
}

func TestAParagraphThatIsMovedOutOfWhatAFileDeletesSurvives(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", content+"markdown", "The opening, which stays as it is.\n\nA jewel.\n\nDross.\n\nThe end.")
	file := replaceEach(t, exportAs(s, "markdown"), "A jewel.\n\nDross.\n\n", "")
	whileOffline(t, s, func(m *client.Manuscript) error {
		return m.Move(strings.Index(m.Text(), "\nA jewel."), len("\nA jewel."), m.Len())
	}, func() { s.Do(200, s.Admin, "PUT", content+"markdown", file) })
	expectBook(t, s, "The opening, which stays as it is.\nThe end.\nA jewel.")
}

func TestAnOfflineEditFollowsAParagraphThatARestoreMovesBack(t *testing.T) {
	s := start(t, 1)
	const first, rest = "The old man slept by the sea.", "It rained all day, and all of the night too.\nA boy came down the lane."
	changeOnLaptop(s, "book", func(m *client.Manuscript) { m.Insert(0, "\n"+first+"\n"+rest) })
	s.Do(201, s.Admin, "POST", "manuscripts/book/versions", `{"name":"Draft"}`)
	changeOnLaptop(s, "book", func(m *client.Manuscript) { m.Move(0, 1+len(first), m.Len()) })
	whileOffline(t, s, func(m *client.Manuscript) error { return m.Insert(strings.Index(m.Text(), "man"), "grey ") },
		func() { s.Do(200, s.Admin, "POST", "manuscripts/book/versions/1/restore", "{}") })
	expectBook(t, s, "The old grey man slept by the sea.\n"+rest)
}
