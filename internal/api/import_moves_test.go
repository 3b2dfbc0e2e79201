package api_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/importer"
)

func TestAnOfflineCorrectionFollowsAMoveThatWordHasRejected(t *testing.T) {
	const words = " Two blue owls sat."
	for want, kinds := range map[string][2]string{
		"Alpha. Two old blue owls sat. Beta. Gamma. End.": {"deletion", "insertion"},
		"Alpha. Beta. Gamma. Two old blue owls sat. End.": {"insertion", "deletion"},
	} {
		t.Run(want, func(t *testing.T) {
			s := startWith(t, "Alpha."+words+" Beta. Gamma."+words+" End.")
			laptop := s.Laptop(client.Options{})
			m := s.Synced(laptop, "book")
			at := map[string]int{kinds[0]: strings.Index(m.Text(), words), kinds[1]: strings.LastIndex(m.Text(), words)}
			for kind, pos := range at {
				check(t, m.Mark(pos, len(words), delta.Attribute{Type: kind, Name: `{"author":"Ann","time":"2027-01-01T00:00:00Z","move":"1.a"}`, Value: "true"}))
			}
			check(t, m.WaitSynced(s.Ctx))
			laptop.SetOffline(true)
			check(t, m.Insert(at["insertion"]+len(" Two "), "old "))
			file := exportAs(s, "docx")
			body := wordPart(file, "document")
			rejected := regexp.MustCompile(`<w:ins .*?</w:ins>|<w:del [^>]*>|</w:del>`).ReplaceAllString(body, "")
			mustImport(t, s, "format=docx", editWordPart(t, file, "document", body, strings.ReplaceAll(rejected, "w:delText", "w:t")), "")
			laptop.SetOffline(false)
			if check(t, m.WaitSynced(s.Ctx)); m.Text() != "\n"+want || strings.Contains(m.Delta().String(), "Ann") {
				t.Errorf("it reads %v", m.Delta())
			}
		})
	}
}

func TestEitherVerdictInWordSettlesASuggestedMoveOfAParagraph(t *testing.T) {
	const owls, origin = "\nTwo blue owls sat.", `{"author":"Ann","time":"2027-01-01T00:00:00Z"`
	for goes, want := range map[string]string{"ins": "\nAlpha." + owls + "\nBeta.\nEnd.", "del": "\nAlpha.\nBeta." + owls + "\nEnd."} {
		t.Run(goes, func(t *testing.T) {
			s := startWith(t, "Alpha.\n"+owls+"\n\nBeta.\n"+owls+"\n\nEnd.")
			write(s, func(m *client.Manuscript) {
				for kind, at := range map[string]int{"deletion": strings.Index(m.Text(), owls), "insertion": strings.LastIndex(m.Text(), owls)} {
					check(t, m.Mark(at, 1, delta.Attribute{Type: "block." + kind, Value: delta.Quote("json:" + origin + "}")}))
					check(t, m.Mark(at+1, len(owls)-1, delta.Attribute{Type: kind, Name: origin + `,"move":"1.a+"}`, Value: "true"}))
				}
			})
			s.Do(200, s.Admin, "PUT", "manuscripts/settled/content", strings.ReplaceAll(want, "\n", "\n\n"))
			mustImport(t, s, "format=docx", s.Do(200, s.Admin, "GET", "manuscripts/settled/content?format=docx", ""), "*")
			if got := readBook(s); !got.Equal(delta.Delta{{Insert: want}}) {
				t.Errorf("it reads %v", got)
			}
		})
	}
}

func typingAfter(words, more string) func(*client.Manuscript) error {
	return func(m *client.Manuscript) error { return m.Insert(strings.Index(m.Text(), words)+len(words), more) }
}

func TestAWordCommentOnReplacedWordsIsOnNoStrayLetter(t *testing.T) {
	s := startWith(t, "Two blue owls sat.")
	file := commentInWord(t, exportAs(s, "docx"), "blue owls", "Fay", "Sure?")
	write(s, func(m *client.Manuscript) { // as the editor does, which spares the common "s"
		check(t, m.Delete(5, len("blue owl")), m.Insert(5, "red hen"))
	})
	mustImport(t, s, "format=docx", file, "")
	typeAtTheEnd(s, " More.")
	mustImport(t, s, "format=docx", file, "")
	if under := textUnder(readBook(s), "comment", bookThreads(s)[0].ID); under != "red hens" {
		t.Errorf("it is on %q", under)
	}
}

func TestAFileThatAddsTheSameListAsAnotherGoesOnWithIt(t *testing.T) {
	s := startWith(t, "Intro.\n\nEnd.")
	file := strings.Replace(exportAs(s, "markdown"), "End.", "End.\n\n3. milk\n4. eggs", 1)
	mustImport(t, s, "", strings.Replace(file, "Intro", "Preface", 1), "")
	second := apitest.JSON[importer.Result](s.Do(200, s.Admin, "PUT", bookContent+"markdown&with_version=true", file))
	mustImport(t, s, "", strings.Replace(file, "eggs", "eggs\n5. tea", 1), `"`+second.Version+`"`)
	if got := exportAs(s, "html"); strings.Count(got, "<ol") != 1 || strings.Count(got, "<li") != 3 || !strings.Contains(got, "Preface") {
		t.Error(got)
	}
}
