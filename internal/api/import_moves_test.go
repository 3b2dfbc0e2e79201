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

func TestAnOfflineEditFollowsASuggestedImportsMove(t *testing.T) {
	const moved, rest = "It rained all day long.", "We stayed in by the fire.\n\nNobody came to see us."
	s := startWith(t, moved+"\n\n"+rest)
	whileOffline(t, s, typingAfter("rained", " hard"), func() {
		mustImport(t, s, "format=markdown&suggest=true", rest+"\n\n"+moved, "*")
	})
	if got := readBook(s).Text(); !strings.HasSuffix(got, "It rained hard all day long.") {
		t.Errorf("the edit has stayed behind: %q", got)
	}
}

func TestAnOfflineEditFollowsWordsThatMarkdownMoves(t *testing.T) {
	s := startWith(t, "It rained on the hills all day.\n\nWe stayed in by the fire.")
	whileOffline(t, s, typingAfter(" all", " that"), func() {
		mustImport(t, s, "format=markdown", "It rained on the hills.\n\nWe stayed in by the fire all day.", "*")
	})
	if got := readBook(s).Text(); !strings.Contains(got, "fire all that day") {
		t.Errorf("the edit has stayed behind: %q", got)
	}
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

func startWithASuggestedMove(t *testing.T) *apitest.Site {
	const words = " Two blue owls sat."
	s := startWith(t, "Alpha."+words+"\n\nBeta.\n\nGamma."+words+" End.")
	write(s, func(m *client.Manuscript) {
		for kind, at := range map[string]int{"deletion": strings.Index(m.Text(), words), "insertion": strings.LastIndex(m.Text(), words)} {
			check(t, m.Mark(at, len(words), delta.Attribute{Type: kind, Name: `{"author":"Ann","time":"2027-01-01T00:00:00Z","move":"1.a"}`, Value: "true"}))
		}
	})
	return s
}

// rejectInWord rejects all, while a laptop types " just" at the new place offline. It returns the text.
func rejectInWord(t *testing.T, s *apitest.Site) string {
	whileOffline(t, s, func(m *client.Manuscript) error { return m.Insert(strings.LastIndex(m.Text(), " sat"), " just") }, func() {
		file := exportAs(s, "docx")
		body := wordPart(file, "document")
		rejected := regexp.MustCompile(`<w:ins .*?</w:ins>|<w:del [^>]*>|</w:del>`).ReplaceAllString(body, "")
		for range 2 {
			mustImport(t, s, "format=docx", editWordPart(t, file, "document", body, strings.ReplaceAll(rejected, "w:delText", "w:t")), "")
		}
	})
	return readBook(s).Text()
}

func TestAnEditOutlastsTheMoveThatWordHasRejected(t *testing.T) {
	for want, edit := range map[string]func(m *client.Manuscript, at int) error{
		"Two old blue owls": func(m *client.Manuscript, at int) error { return m.Insert(at, "old ") },
		"Two unmarked blue owls": func(m *client.Manuscript, at int) error {
			return m.Edit(delta.Delta{{Retain: at}, {Insert: "unmarked "}})
		},
		"Two owls": func(m *client.Manuscript, at int) error { return m.Delete(at, len("blue ")) },
	} {
		t.Run(want, func(t *testing.T) {
			s := startWithASuggestedMove(t)
			write(s, func(m *client.Manuscript) { check(t, edit(m, strings.LastIndex(m.Text(), "blue"))) })
			rejectInWord(t, s)
			if got := readBook(s); !got.Equal(delta.Delta{{Insert: "\nAlpha. " + want + " just sat.\nBeta.\nGamma. End."}}) {
				t.Errorf("it reads %v", got)
			}
		})
	}
}
