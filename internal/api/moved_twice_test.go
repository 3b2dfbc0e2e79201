package api_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api/apitest"
)

// moving returns words with one kind of mark for each of some moves.
func moving(kind, words string, moves ...string) delta.Op {
	op := delta.Op{Insert: words}
	for _, move := range moves {
		name := fmt.Sprintf(`{"author":"Ann","time":"2027-01-01T00:00:00Z","move":%q}`, move)
		op.Attributes = append(op.Attributes, delta.Attribute{Type: kind, Name: name, Value: "true"})
	}
	return op
}

// startMovedTwice has " Two owls" moved before " sat", and then " owls sat" moved on, as the editor leaves them.
func startMovedTwice(t *testing.T, lastWord string) *apitest.Site {
	s := start(t, 1)
	write(s, func(m *client.Manuscript) {
		check(t, m.Edit(delta.Delta{
			{Insert: "\nAlpha."}, moving("deletion", " Two owls", "1.a"),
			{Insert: "\nBeta."}, moving("insertion", " Two", "1.a"), moving("deletion", " owls sat", "2.b"),
			{Insert: "\nGamma."}, moving("insertion", " owls", "1.a", "2.b"), moving("insertion", lastWord, "2.b"),
		}))
	})
	return s
}

const beforeBothMoves = "\nAlpha. Two owls\nBeta. sat\nGamma."

func TestWordRejectsTwoMovesOfTheSameWords(t *testing.T) {
	s := startMovedTwice(t, " sat")
	if rejectAllInWord(t, s); readBook(s).Text() != beforeBothMoves {
		t.Errorf("the book reads %q", readBook(s).Text())
	}
}

func TestWordRejectsTwoMovesOfWordsThatWereEditedSince(t *testing.T) {
	for _, lastWord := range []string{" sit", " sat down", " "} {
		t.Run(lastWord, func(t *testing.T) { expectMoveLeftToTheEditor(t, startMovedTwice(t, lastWord), "owls") })
	}
}

func TestAnEditOutlastsTheMoveThatWordHasRejected(t *testing.T) {
	const words = " Two blue owls sat."
	s := startWith(t, "Alpha."+words+"\n\nBeta.\n\nGamma."+words+" End.")
	write(s, func(m *client.Manuscript) {
		to := strings.LastIndex(m.Text(), words)
		for kind, at := range map[string]int{"deletion": strings.Index(m.Text(), words), "insertion": to} {
			check(t, m.Mark(at, len(words), delta.Attribute{Type: kind, Name: `{"author":"Ann","time":"2027-01-01T00:00:00Z","move":"1.a"}`, Value: "true"}))
		}
		check(t, m.Insert(to+len(" Two "), "old "))
	})
	expectMoveLeftToTheEditor(t, s, "Two old blue owls")
}

func TestWordAcceptsAMoveOfWordsThatWereEditedSince(t *testing.T) {
	s := startMovedTwice(t, " sit")
	file := exportAs(s, "docx")
	body := wordPart(file, "document")
	accepted := regexp.MustCompile(`<w:del .*?</w:del>|<w:ins [^>]*>|</w:ins>`).ReplaceAllString(body, "")
	if mustImport(t, s, "format=docx", editWordPart(t, file, "document", body, accepted), ""); readBook(s).Text() != "\nAlpha.\nBeta. Two\nGamma. owls sit" {
		t.Errorf("the book reads %q", readBook(s).Text())
	}
}

func rejectedInWord(t *testing.T, s *apitest.Site) string {
	file := exportAs(s, "docx")
	body := wordPart(file, "document")
	rejected := regexp.MustCompile(`<w:ins .*?</w:ins>|<w:del [^>]*>|</w:del>`).ReplaceAllString(body, "")
	return editWordPart(t, file, "document", body, strings.ReplaceAll(rejected, "w:delText", "w:t"))
}

func rejectAllInWord(t *testing.T, s *apitest.Site) {
	mustImport(t, s, "format=docx", rejectedInWord(t, s), "")
}

func expectMoveLeftToTheEditor(t *testing.T, s *apitest.Site, words string) {
	t.Helper()
	before := marshal(readBook(s))
	status, answer := s.Import(0, "book", "format=docx", rejectedInWord(t, s), "")
	if status != 412 || !strings.Contains(answer, words) || !strings.Contains(answer, "in the editor") || marshal(readBook(s)) != before {
		t.Errorf("rejecting all gets %d %s, and leaves %q", status, answer, readBook(s).Text())
	}
}

func TestTwoMovesOfTheSameWordsComeBackFromWordAsTheyWere(t *testing.T) {
	for name, edit := range map[string]func(string) string{
		"untouched": func(body string) string { return body + " " },
		"as release 1.2 wrote it": func(body string) string {
			return regexp.MustCompile(`<w:ins [^>]*>(<w:del .*?</w:del>)</w:ins>`).ReplaceAllString(body, "$1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startMovedTwice(t, " sat")
			before, file := marshal(readBook(s)), exportAs(s, "docx")
			body := wordPart(file, "document")
			mustImport(t, s, "format=docx", editWordPart(t, file, "document", body, edit(body)), "")
			if after := marshal(readBook(s)); after != before {
				t.Errorf("it changes\n%s to\n%s", before, after)
			}
		})
	}
}

// If Ben's mark of insertion outlasts his struck copy, then rejecting all in the editor leaves its words nowhere.
func TestWordAcceptsOnlyTheSecondMoveOfTheSameWords(t *testing.T) {
	bens := func(op delta.Op) delta.Op {
		last := &op.Attributes[len(op.Attributes)-1]
		last.Name = strings.Replace(last.Name, "Ann", "Ben", 1)
		return op
	}
	s := start(t, 1)
	write(s, func(m *client.Manuscript) {
		check(t, m.Edit(delta.Delta{
			{Insert: "\nAlpha."}, moving("deletion", " Two owls", "1.a"),
			{Insert: "\nBeta."}, moving("insertion", " Two", "1.a"), bens(moving("deletion", " owls", "2.b")),
			{Insert: "\nGamma."}, bens(moving("insertion", " owls", "1.a", "2.b")),
		}))
	})
	file := exportAs(s, "docx")
	body := wordPart(file, "document")
	accepted := regexp.MustCompile(`<w:del [^>]*"Ben".*?</w:del>|<w:ins [^>]*"Ben"[^>]*>(.*?)</w:ins>`).ReplaceAllString(body, "$1")
	mustImport(t, s, "format=docx", editWordPart(t, file, "document", body, accepted), "")
	for _, op := range readBook(s) {
		if strings.Contains(marshal(delta.Delta{op}), "Ben") {
			t.Errorf("half of the accepted move is left on %q: %s", op.Insert, marshal(readBook(s)))
		}
	}
}
