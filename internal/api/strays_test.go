package api_test

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/server"
)

func TestAnOfflineEditStaysInAHalfThatMarkdownSplitsOffAndChanges(t *testing.T) {
	const rest = "I did not expect to see you here so early in the day."
	s := startWith(t, "Good morning, Holme. "+rest)
	whileOffline(t, s, typingAfter("Holme", "s"), func() {
		mustImport(t, s, "format=markdown", "Fine morning, Holme.\n\n"+rest, "*")
	})
	if got := readBook(s).Text(); got != "\nFine morning, Holmes.\n"+rest {
		t.Errorf("the edit has left its sentence: %q", got)
	}
}

func TestAnOfflineEditStaysInALastHalfThatMarkdownJoinsOrSplitsAndChanges(t *testing.T) {
	const first = "I did not expect to see you here so early in the day."
	for _, c := range [][2]string{{" ", "\n\n"}, {"\n\n", " "}} {
		s := apitest.New(t, 1).Start(server.Config{})
		s.Do(200, s.Admin, "PUT", content+"markdown", first+c[0]+"Good morning, Holme, sir.")
		whileOffline(t, s, typingAfter("Holme", "s"), func() {
			mustImport(t, s, "format=markdown", first+c[1]+"Good morning, Holme, madam.", "*")
		})
		if got := readBook(s).Text(); !strings.HasSuffix(got, "Good morning, Holmes, madam.") {
			t.Errorf("the edit has left its sentence: %q", got)
		}
	}
}

func TestAnOfflineEditFollowsAColumnThatMarkdownMovesAndRenames(t *testing.T) {
	s := startWith(t, "|City|Sold|\n|-|-|\n|Paris|fifteen copies|\n|Rome|thirty copies|\n|Oslo|two copies|")
	whileOffline(t, s, typingAfter("Rome", ", Ohio"), func() {
		mustImport(t, s, "format=markdown", "|Sold|Town|\n|-|-|\n|fifteen copies|Paris|\n|thirty copies|Rome|\n|two copies|Oslo|", "*")
	})
	if got := readBook(s).Text(); !strings.Contains(got, "thirty copies\n\nRome, Ohio\n") {
		t.Errorf("the edit has left its cell: %q", got)
	}
}

func TestAnOfflineEditFollowsARenamedColumnWithAChangedCell(t *testing.T) {
	s := startWith(t, "|City|Sold|\n|-|-|\n|Paris|fifteen copies|\n|Rome|thirty copies|\n|Oslo|two copies|")
	whileOffline(t, s, typingAfter("Rome", ", Ohio"), func() {
		mustImport(t, s, "format=markdown", "|Sold|Town|\n|-|-|\n|fifteen copies|Paris|\n|thirty copies|Rome|\n|two copies|Bergen|", "*")
	})
	if got := readBook(s).Text(); !strings.Contains(got, "thirty copies\n\nRome, Ohio\n") {
		t.Errorf("the edit has left its cell: %q", got)
	}
}

func TestAChangeInWordStaysBehindANodeThatWordLacks(t *testing.T) {
	knownbug.Open(t, "RF4", "the change has passed the node")
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", content+"prosemirror", `{"type":"doc","content":[{"type":"paragraph","content":[
		{"type":"text","text":"If "},{"type":"math","attrs":{"tex":"x"}},{"type":"text","text":", then it is small."}]}]}`)
	mustImport(t, s, "format=docx", editWordPart(t, exportAs(s, "docx"), "document", ", then", "; then"), "")
	if got := readBook(s).Text(); !strings.HasSuffix(got, "; then it is small.") {
		t.Errorf("the change has passed the node: %q", got)
	}
}

func TestACommentOnAnEmptyParagraphHasAListOfParts(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", content+"html", "<p>One</p><p></p><p>Two</p>")
	s.Do(201, s.Admin, "POST", "manuscripts/book/versions", `{"name":"First"}`)
	write(s, func(m *client.Manuscript) {
		check(t, m.Mark(1, len("One\n\nTwo"), delta.Attribute{Type: "comment", Name: "c1", Value: "true"}))
	})
	if got := s.Do(200, s.Admin, "GET", "manuscripts/book/versions/1/changes", ""); !strings.Contains(got, `"parts":[]`) {
		t.Error("the changes are", got)
	}
}
