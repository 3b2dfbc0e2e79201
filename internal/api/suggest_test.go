package api_test

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/lab/book"
)

var suggesting = client.ImportOptions{Suggest: true}

// markup shows a text with its suggestions, as in "a [-cat-][+dog+]".
func markup(text delta.Delta) string {
	var out strings.Builder
	for _, op := range text {
		for _, a := range op.Attributes {
			if blocks.IsSuggestion(a) && strings.HasSuffix(a.Type, "deletion") {
				op.Insert = "[-" + op.Insert + "-]"
			} else if blocks.IsSuggestion(a) {
				op.Insert = "[+" + op.Insert + "+]"
			}
		}
		out.WriteString(op.Insert)
	}
	return strings.NewReplacer("+][+", "", "-][-", "").Replace(strings.TrimPrefix(out.String(), "\n"))
}

func expectMarkup(t *testing.T, s *apitest.Site, want string) {
	t.Helper()
	if got := markup(readBook(s)); got != want {
		t.Errorf("the book is %q, not %q", got, want)
	}
}

func suggesterToken(s *apitest.Site) string { return s.Token("fay", grants{"book*": auth.Suggest}) }

func TestAnImportArrivesAsSuggestionsOnce(t *testing.T) {
	const start = "The old man slept. It rained.\n\nThe sea was calm, and had been for days.\n\nThe end."
	for name, c := range map[string]struct {
		theirs, mine []string
		want         string
	}{
		"a letter":     {nil, []string{"man", "men"}, "old [-man-][+men+] slept"},
		"a word":       {nil, []string{"old", "very old"}, "The [+very +]old"},
		"a format":     {nil, []string{"old", "*old*"}, "The [-old-][+old+] man"},
		"a split":      {nil, []string{" It", "\n\nIt"}, "slept.[- -][+\n+]It rained.\n"},
		"a join":       {nil, []string{"\n\nThe end", " The end"}, "days.[-\n-][+ +]The end."},
		"a style":      {nil, []string{"The end", "# The end"}, "days.[-\nThe end.-][+\nThe end.+]"},
		"a conflict":   {[]string{"slept", "snored", "old", "young"}, []string{"slept", "wept"}, "The young man [-snored-][+wept+]."},
		"their strike": {[]string{"man", `<del data-author="Ben">man</del>`}, []string{"man", "mane"}, "old [-man-][+mane+] slept"},
	} {
		t.Run(name, func(t *testing.T) {
			s := startWith(t, start)
			fay := s.Laptop(client.Options{Token: suggesterToken(s)})
			file := apitest.Must(fay.Export(s.Ctx, "book", "markdown"))
			s.Do(200, s.Admin, "PUT", content+"markdown&force=true", replaceEach(t, start, c.theirs...))
			file.Data = []byte(replaceEach(t, string(file.Data), c.mine...))
			result := apitest.Must(fay.Import(s.Ctx, "book", file, suggesting))
			first := readBook(s)
			if !strings.Contains(markup(first), c.want) {
				t.Errorf("the book is %q", markup(first))
			}
			for _, file.Version = range []string{file.Version, result.Version} {
				if again := apitest.Must(fay.Import(s.Ctx, "book", file, suggesting)); !readBook(s).Equal(first) || len(again.Lost) > 0 {
					t.Errorf("a repeat gives %+v, and %q", again, markup(readBook(s)))
				}
			}
		})
	}
}

// startWith starts a site whose book has some Markdown.
func startWith(t *testing.T, markdown string) *apitest.Site {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", content+"markdown", markdown)
	return s
}

func TestARejectedFileIsNotSuggestedAgainByARepeat(t *testing.T) {
	for _, base := range []string{"", "*", "exported"} {
		t.Run(base, func(t *testing.T) {
			s := startWith(t, "The old man slept.")
			fay := s.Laptop(client.Options{Token: suggesterToken(s)})
			file := client.File{Format: "markdown", Data: []byte("The very old man slept."), Version: base}
			if base == "exported" {
				file.Version = apitest.Must(fay.Export(s.Ctx, "book", "markdown")).Version
			}
			apitest.Must(fay.Import(s.Ctx, "book", file, suggesting))
			changeOnLaptop(s, "book", func(m *client.Manuscript) { m.Delete(len("\nThe "), len("very ")) })
			lost := apitest.Must(fay.Import(s.Ctx, "book", file, suggesting)).Lost
			expectMarkup(t, s, "The old man slept.")
			_, advice, _ := strings.Cut(lost[0], "--base ")
			file.Version = strings.Fields(advice)[0]
			apitest.Must(fay.Import(s.Ctx, "book", file, suggesting))
			expectMarkup(t, s, "The [+very +]old man slept.")
		})
	}
}

func TestASuggestedFileCanBeEditedFurther(t *testing.T) {
	s := startWith(t, "The old man slept by the sea.")
	fay := s.Laptop(client.Options{Token: suggesterToken(s)})
	file := apitest.Must(fay.Export(s.Ctx, "book", "markdown"))
	for _, step := range [][2]string{
		{"The old man woke by the sea.", "The old man [-slept-][+woke+] by the sea."},
		{"The old man woke by the lake.", "The old man [-slept-][+woke+] by the [-sea-][+lake+]."},
		{"The old man wept by the lake.", "The old man [-slept-][+[-woke-]wept+] by the [-sea-][+lake+]."},
	} {
		file.Data = []byte(step[0])
		result := apitest.Must(fay.Import(s.Ctx, "book", file, suggesting))
		if file.Version = result.Version; len(result.Lost) > 0 {
			t.Errorf("%q lists %q", step[0], result.Lost)
		}
		expectMarkup(t, s, step[1])
	}
}

func TestSuggestionsMergeWithAWritersOfflineEdits(t *testing.T) {
	s := startWith(t, "The old man slept.\n\nThe sea was calm.")
	file := replaceEach(t, exportAs(s, "markdown"), "man", "sailor")
	whileOffline(t, s, func(m *client.Manuscript) error {
		return errors.Join(m.Insert(len("\nThe "), "grey "), m.Move(0, len("\nThe grey old man slept."), m.Len()))
	}, func() { s.Do(200, suggesterToken(s), "PUT", content+"markdown&suggest=true", file) })
	expectMarkup(t, s, "The sea was calm.\nThe grey old [-man-][+sailor+] slept.")
}

func TestASuggesterChangesNothingOutright(t *testing.T) {
	s := startWith(t, `The <ins data-author="Ben">old </ins>man <del data-author="Ben">never </del>slept by the sea all day.`)
	token, before := suggesterToken(s), readBook(s)
	s.Do(201, s.Admin, "POST", "manuscripts/book/versions", `{"name":"Draft"}`)
	for _, call := range []string{
		"PUT book/content?format=markdown&force=true", "PUT book%2Fcomments/content?format=markdown&suggest=true", "PUT book2", "DELETE book",
		"POST book/versions", "POST book/versions/1/restore", "PATCH book/versions/1", "POST book/images", "POST book/share",
	} {
		method, path, _ := strings.Cut(call, " ")
		s.Do(403, token, method, "manuscripts/"+path, `{"level":"write"}`)
	}
	s.Do(404, token, "PUT", "manuscripts/book2/content?format=markdown&suggest=true", "New.")
	s.Do(403, s.Token("cy", grants{"book": auth.Comment}), "PUT", content+"markdown&suggest=true", "New.")

	// A laptop that has not heard of its level yet sends what it has typed.
	fay := s.Laptop(client.Options{Token: s.Token("fay", grants{"book": auth.Write})})
	m := s.Synced(fay, "book")
	fay.SetOffline(true)
	check(t, m.Delete(1, 3))
	fay.SetToken(token)
	fay.SetOffline(false)
	if err := m.WaitSaved(s.Ctx); err == nil || !strings.Contains(err.Error(), "not edit") {
		t.Errorf("an edit on the sync connection gives %v", err)
	}

	file := client.File{Format: "markdown", Data: []byte("The old man slept by the sea all day."), Version: "*"}
	if refusal, ok := errors.AsType[*client.FileError](errorOf(fay.Import(s.Ctx, "book", file, client.ImportOptions{}))); !ok || refusal.Status != 403 {
		t.Errorf("a plain import gives %v", refusal)
	}
	if result := apitest.Must(fay.Import(s.Ctx, "book", file, suggesting)); len(result.Lost) != 1 || !readBook(s).Equal(before) {
		t.Errorf("a file that accepts everything gives %+v, and %v", result, readBook(s))
	}
	file.Data = []byte("The man never slept by the sea all day.")
	apitest.Must(fay.Import(s.Ctx, "book", file, suggesting))
	expectMarkup(t, s, "The [+[-old -]+]man [-never -][+never +]slept by the sea all day.")
}

func errorOf[T any](_ T, err error) error { return err }

func TestOnlyAWritersFileNamesItsOwnAuthors(t *testing.T) {
	for level, want := range map[auth.Level]string{auth.Suggest: "Maria (guest of root)", auth.Write: "The Chief"} {
		t.Run(level.String(), func(t *testing.T) {
			s, _ := withCommentedYear(t)
			link := apitest.JSON[api.Shared](s.Do(200, s.Admin, "POST", "manuscripts/book/share", marshal(api.Sharing{Level: level, Guest: "Maria"})))
			file := commentInWord(t, s.Do(200, link.Token, "GET", content+"docx&with_version=true", ""), "Born", "The Chief", "Approved")
			file = editWordPart(t, file, "document", "</w:p>", `<w:ins w:id="91" w:author="The Chief"><w:r><w:t>Truly.</w:t></w:r></w:ins></w:p>`)
			for _, base := range []string{"", "", "*"} {
				upload := client.File{Format: "docx", Data: []byte(file), Version: base}
				apitest.Must(s.Laptop(client.Options{Token: link.Token}).Import(s.Ctx, "book", upload, suggesting))
			}
			expectMarkup(t, s, "Born in 1984 in Leeds.[+Truly.+]")
			for _, stored := range []string{readBook(s).String(), s.Synced(s.Laptop(client.Options{}), "book/comments").Text()} {
				if strings.Count(stored, want) != 1 || level == auth.Suggest && strings.Contains(stored, "Chief") {
					t.Errorf("%s should be named once in %s", want, stored)
				}
			}
		})
	}
}

func TestASuggestedFileTakesNoCommentOff(t *testing.T) {
	s, file := withCommentedYear(t)
	before := readBook(s)
	answer := s.Do(200, suggesterToken(s), "PUT", content+"html&suggest=true", replaceEach(t, file, ` data-comment="c2"`, ""))
	if !readBook(s).Equal(before) || !strings.Contains(answer, "still on them") {
		t.Errorf("the answer is %s, and the book %v", answer, readBook(s))
	}
}

var timeSuggestions = flag.Bool("time-suggestions", false, "time suggested imports, on a page and on two million characters")

func TestHowLongASuggestedImportTakes(t *testing.T) {
	if !*timeSuggestions {
		t.Skip("it is a measurement; use -time-suggestions")
	}
	s := start(t, 1)
	l, ctx := s.Laptop(client.Options{}), t.Context()
	for _, c := range []struct{ size, every int }{{2000, 40}, {2_000_000, 400}, {2_000_000, 20}} {
		words := strings.Split(strings.ReplaceAll(book.Prose(1, c.size), "\n", "\n\n"), " ")
		for _, o := range []client.ImportOptions{{}, suggesting} {
			for _, format := range []string{"markdown", "docx"} {
				name, changed, n := fmt.Sprint(c, o, format), slices.Clone(words), 0
				for i := c.every; i < len(words); i += c.every {
					changed[i], n = "qqq"+words[i], n+1
				}
				for name, words := range map[string][]string{name: words, name + " edited": changed} {
					apitest.Must(l.Import(ctx, name, client.File{Format: "markdown", Data: []byte(strings.Join(words, " "))}, client.ImportOptions{}))
				}
				file, began := apitest.Must(l.Export(ctx, name+" edited", format)), time.Now()
				file.Version = apitest.Must(l.Export(ctx, name, format)).Version
				exported, m := time.Since(began), apitest.Must(l.Manuscript(name))
				check(t, m.WaitSynced(ctx), m.Insert(1, "Meanwhile "), m.WaitSaved(ctx))
				began = time.Now()
				apitest.Must(l.Import(ctx, name, file, o))
				t.Logf("%d characters, %d changes, %s, suggest=%t: export %v, import %v", c.size, n, format, o.Suggest, exported, time.Since(began))
				result := apitest.JSON[struct{ Ops delta.Delta }](string(apitest.Must(l.Export(ctx, name, "delta")).Data))
				if got := strings.Count(markup(result.Ops), "[+qqq"); o.Suggest && got != n {
					t.Errorf("%d were suggested", got)
				}
			}
		}
	}
}
