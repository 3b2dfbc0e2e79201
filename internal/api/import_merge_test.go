package api_test

import (
	"archive/zip"
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/convert/document"
)

const bookContent = "manuscripts/book/content?format="

// exportAs exports the book as the command and the editor do.
func exportAs(s *apitest.Site, format string) string {
	return s.Do(200, s.Admin, "GET", bookContent+format+"&with_version=true", "")
}

// importsWhole imports a file, and reports whether it was accepted with nothing said to be lost.
func importsWhole(s *apitest.Site, format, file string) (silent bool, answer string) {
	req := apitest.Must(http.NewRequest("PUT", s.URLs[0]+"/v1/"+bookContent+format, strings.NewReader(file)))
	req.Header.Set("Authorization", "Bearer "+s.Admin)
	resp := apitest.Must(http.DefaultClient.Do(req))
	defer resp.Body.Close()
	answer = strings.TrimSpace(string(apitest.Must(io.ReadAll(resp.Body))))
	return resp.StatusCode == 200 && len(apitest.JSON[api.Imported](answer).Lost) == 0, answer
}

func readBook(s *apitest.Site) delta.Delta {
	return apitest.JSON[delta.Delta](s.Do(200, s.Admin, "GET", bookContent+"delta", ""))
}

// textUnder returns the text that has a mark of a type and, unless that is "", a name.
func textUnder(d delta.Delta, typ, name string) (text string) {
	for _, op := range d {
		for _, a := range op.Attributes {
			if a.Type == typ && (name == "" || a.Name == name) {
				text += op.Insert
				break
			}
		}
	}
	return text
}

// replaceEach replaces each old string, which must be there, by the new one after it.
func replaceEach(t *testing.T, s string, oldNew ...string) string {
	t.Helper()
	for i := 0; i < len(oldNew); i += 2 {
		if !strings.Contains(s, oldNew[i]) {
			t.Fatalf("the test is out of date: there is no %q in %s", oldNew[i], s)
		}
		s = strings.Replace(s, oldNew[i], oldNew[i+1], 1)
	}
	return s
}

// editWordPart is replaceEach for one part of a Word file.
func editWordPart(t *testing.T, file, part string, oldNew ...string) string {
	t.Helper()
	var out bytes.Buffer
	w := zip.NewWriter(&out)
	for _, f := range apitest.Must(zip.NewReader(strings.NewReader(file), int64(len(file)))).File {
		data := string(apitest.Must(io.ReadAll(apitest.Must(f.Open()))))
		if f.Name == "word/"+part+".xml" {
			data = replaceEach(t, data, oldNew...)
		}
		io.WriteString(apitest.Must(w.Create(f.Name)), data)
	}
	w.Close()
	return out.String()
}

// commentInWord adds a comment on some words of a plain run, as Word does.
func commentInWord(t *testing.T, file, words, by, remark string) string {
	t.Helper()
	const open, end = `<w:r><w:t xml:space="preserve">`, `</w:t></w:r>`
	file = editWordPart(t, file, "document", words, end+`<w:commentRangeStart w:id="90"/>`+open+words+end+
		`<w:commentRangeEnd w:id="90"/><w:r><w:commentReference w:id="90"/></w:r>`+open)
	return editWordPart(t, file, "comments", "</w:comments>",
		`<w:comment w:id="90" w:author="`+by+`" w:date="2027-03-01T10:00:00Z"><w:p>`+open+remark+end+`</w:p></w:comment></w:comments>`)
}

// changeOnLaptop edits a manuscript on a laptop, and waits until that is saved.
func changeOnLaptop(s *apitest.Site, name string, change func(m *client.Manuscript)) {
	l := s.Laptop(client.Options{})
	change(s.Synced(l, name))
	s.Synced(l, name)
}

// addCommentLines adds lines to the book's comments, as the editor does.
func addCommentLines(s *apitest.Site, lines ...string) {
	changeOnLaptop(s, "book/comments", func(m *client.Manuscript) { m.Insert(m.Len(), strings.Join(lines, "\n")+"\n") })
}

func bookThreads(s *apitest.Site) []document.Thread {
	return document.ReadThreads(s.Synced(s.Laptop(client.Options{}), "book/comments").Text())
}

// features.md: "What a format lacks stays in the manuscript when the file comes back."
func TestAnImportLeavesAloneTheValuesOfMarks(t *testing.T) {
	for _, format := range []string{"markdown", "html", "docx", "prosemirror"} {
		t.Run(format, func(t *testing.T) {
			s := start(t, 1)
			s.Do(200, s.Admin, "PUT", bookContent+"delta", `[{"insert":"\nIt was "},{"insert":"red","attributes":{"color":"#e60000"}},
				{"insert":" and "},{"insert":"large","attributes":{"size":24}},{"insert":".\nThe ned."}]`)
			before, file := readBook(s), exportAs(s, format)
			if format == "docx" {
				file = editWordPart(t, file, "document", "The ned", "The end")
			} else {
				file = replaceEach(t, file, "The ned", "The end")
			}
			s.Do(200, s.Admin, "PUT", bookContent+format, file)

			firstParagraph := strings.Index(before.Text(), "\nThe")
			if got, want := readBook(s).Slice(0, firstParagraph), before.Slice(0, firstParagraph); !got.Equal(want) {
				t.Errorf("a paragraph that the file did not change was\n%s\nand is now\n%s", want, got)
			}
		})
	}
}

// features.md: "If a change to the file cannot be made exactly because of that, the import says where."
func TestMovingAParagraphInAFileKeepsWhatTheFormatLacksOrSaysSo(t *testing.T) {
	const (
		first  = "The old man slept by the sea all day, and dreamed of the lions on the beach."
		second = "The boy brought him coffee and the papers, and sat by him until the evening came."
	)
	t.Run("comments, in Markdown", func(t *testing.T) {
		s := start(t, 1)
		s.Do(200, s.Admin, "PUT", bookContent+"html", replaceEach(t, "<p>"+first+"<p>"+second+"<p>The end.",
			"old man", `<span data-comment="c1">old man</span>`, "coffee", `<span data-comment="c2">coffee</span>`))
		silent, answer := importsWhole(s, "markdown", replaceEach(t, exportAs(s, "markdown"), first+"\n\n"+second, second+"\n\n"+first))
		if got := readBook(s); silent && (textUnder(got, "comment", "c1") != "old man" || textUnder(got, "comment", "c2") != "coffee") {
			t.Errorf("a comment has lost its text. The import answered %s, and the book is %s", answer, got)
		}
	})
	t.Run("an inline node of the schema's own, in Word", func(t *testing.T) {
		s := start(t, 1)
		const citation = `<span data-stet-inline="citation" data-stet-attrs='{"source":"Hemingway 1952, p. 25"}'></span>`
		s.Do(200, s.Admin, "PUT", bookContent+"html", "<p>"+first+citation+"<p>"+second+citation+"<p>The end.")
		silent, answer := importsWhole(s, "docx", editWordPart(t, exportAs(s, "docx"), "document", first, "?", second, first, "?<", second+"<"))
		for _, paragraph := range blocks.Read(readBook(s)).Content[:2] {
			if silent && len(paragraph.Content) != 2 {
				t.Errorf("%q has lost its citation. The import answered %s, and the book is %s", paragraph.PlainText(), answer, readBook(s))
			}
		}
	})
}

// A copy editor suggests a deletion and sets a title in italics. Meanwhile the author moves that paragraph.
func TestAMergeDoesNotSilentlyDropTheFilesSuggestionsAndFormats(t *testing.T) {
	s := start(t, 1)
	const moved = "He had read Moby Dick very slowly."
	s.Do(200, s.Admin, "PUT", bookContent+"markdown", moved+"\n\n"+strings.Repeat("The sea was calm, and nothing happened for a long while. ", 3)+"\n\nThe end.")
	file := replaceEach(t, exportAs(s, "markdown"), "Moby Dick very ", `*Moby Dick* <del data-author="Cy">very </del>`)
	changeOnLaptop(s, "book", func(m *client.Manuscript) {
		m.Insert(m.Len(), "\n"+moved)
		m.Delete(0, len("\n"+moved))
	})

	silent, answer := importsWhole(s, "markdown", file)
	if got := readBook(s); silent && (textUnder(got, "deletion", "") != "very " || textUnder(got, "italic", "") != "Moby Dick") {
		t.Errorf("neither of the file's changes was made. The import answered %s, and the book is %s", answer, got)
	}
}

// Ann asked "Source?" in the first round. That sentence was cut and the thread resolved, so exports leave it out.
// In the second round she asks the same of another sentence.
func TestANewCommentInWordIsNotTakenForAnOldOneWithTheSameWords(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", bookContent+"markdown", "The marlin weighed nine hundred pounds, they said.")
	addCommentLines(s, `{"thread":"c1","id":"a","at":1799141400000,"by":"Ann","text":"Source?","quote":"eighty-four days"}`,
		`{"thread":"c1","id":"b","at":1799141500000,"by":"Ben","resolved":true}`)

	_, answer := importsWhole(s, "docx", commentInWord(t, exportAs(s, "docx"), "nine hundred pounds", "Ann", "Source?"))

	threads := bookThreads(s)
	for _, thread := range threads {
		if !thread.Resolved && textUnder(readBook(s), "comment", thread.ID) == "nine hundred pounds" {
			return
		}
	}
	t.Errorf("no open thread is on those words. The import answered %s, and the threads are %+v", answer, threads)
}

// features.md: "An import never undoes newer work." The Word file comes back unchanged.
func TestAnUnchangedWordFileLeavesTheCommentsAlone(t *testing.T) {
	const remark = `{"thread":"c1","id":"a","at":1799141400000,"by":"Ann","text":"This is libellous."}`
	book := func(t *testing.T) *apitest.Site {
		s := start(t, 1)
		s.Do(200, s.Admin, "PUT", bookContent+"html", `The <span data-comment="c1">old man</span> slept.`)
		addCommentLines(s, remark)
		return s
	}
	t.Run("a thread that was deleted since", func(t *testing.T) {
		s := book(t)
		file := exportAs(s, "docx")
		changeOnLaptop(s, "book/comments", func(m *client.Manuscript) { m.Delete(0, m.Len()) })
		changeOnLaptop(s, "book", func(m *client.Manuscript) { m.Mark(0, m.Len(), delta.Attribute{Type: "comment", Name: "c1"}) })
		_, answer := importsWhole(s, "docx", file)
		if threads := bookThreads(s); len(threads) > 0 {
			t.Errorf("it is back: %+v. The import answered %s, and the book is %s", threads, answer, readBook(s))
		}
	})
	t.Run("a thread that was reopened since", func(t *testing.T) {
		s := book(t)
		addCommentLines(s, `{"thread":"c1","id":"b","at":1799141500000,"by":"Ben","resolved":true}`)
		file := exportAs(s, "docx")
		addCommentLines(s, `{"thread":"c1","id":"c","at":1799141600000,"by":"Ann","resolved":false}`)
		_, answer := importsWhole(s, "docx", file)
		if threads := bookThreads(s); len(threads) != 1 || threads[0].Resolved {
			t.Errorf("it is resolved again: %+v. The import answered %s", threads, answer)
		}
	})
}

// The file was exported with a token for the book alone, so it has none of the comments. A reader adds one in Word.
func TestAWordFileThatNeverHadTheCommentsDoesNotRemoveThem(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", bookContent+"html", `The <span data-comment="c1">old man</span> slept by the sea.`)
	addCommentLines(s, `{"thread":"c1","id":"a","at":1799141400000,"by":"Ann","text":"How old?"}`)
	file := s.Do(200, s.Token("dee", grants{"book": auth.Write}), "GET", bookContent+"docx&with_version=true", "")

	_, answer := importsWhole(s, "docx", commentInWord(t, file, "the sea", "Dee", "Which?"))
	if got := readBook(s); textUnder(got, "comment", "c1") != "old man" {
		t.Errorf("Ann's comment has lost its text. The import answered %s, and the book is %s", answer, got)
	}
	if threads := bookThreads(s); len(threads) != 2 {
		t.Errorf("Ann's thread and Dee's should both be there. The import answered %s, and the threads are %+v", answer, threads)
	}
}

func TestANewCommentInWordIsNotReportedAsLost(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", bookContent+"markdown", "The old man slept by the sea.")
	silent, answer := importsWhole(s, "docx", commentInWord(t, exportAs(s, "docx"), "the sea", "Dee", "Which?"))
	if threads := bookThreads(s); len(threads) != 1 || textUnder(readBook(s), "comment", threads[0].ID) != "the sea" {
		t.Fatalf("the comment has not arrived: %s", answer)
	}
	if !silent {
		t.Errorf("the comment has arrived exactly, but the import answered %s", answer)
	}
}

// Two people edit copies of one export, and each calls their new footnote "1".
func TestTwoFilesFootnotesWithOneLabelStayApart(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", bookContent+"markdown", "The old man slept.\n\nThe sea was calm.\n\nThe boy woke.\n\nThe end.")
	file := exportAs(s, "markdown")
	s.Do(200, s.Admin, "PUT", bookContent+"markdown", replaceEach(t, file, "slept.", "slept.[^1]", "The end.", "The end.\n\n[^1]: About the man."))
	silent, answer := importsWhole(s, "markdown", replaceEach(t, file, "woke.", "woke.[^1]", "The end.", "The end.\n\n[^1]: About the boy."))
	if ids := document.References(blocks.Read(readBook(s))); silent && (len(ids) != 2 || ids[0] == ids[1]) {
		t.Errorf("both references lead to one note. The import answered %s, and the book reads:\n%s", answer, exportAs(s, "markdown"))
	}
}

// Two people edit copies of one export, and move the same paragraph to different places.
func TestAParagraphThatBothHaveMovedIsNotDoubled(t *testing.T) {
	s := start(t, 1)
	const (
		moved = "Moved one.\n\n"
		calm  = "The sea was calm all day long and nothing stirred on it.\n\n"
		wind  = "Then came wind from north, with heavy rain and much thunder.\n\n"
	)
	s.Do(200, s.Admin, "PUT", bookContent+"markdown", moved+calm+wind+"End of story, for now at least, said he to his boy.")
	file := exportAs(s, "markdown")
	s.Do(200, s.Admin, "PUT", bookContent+"markdown", replaceEach(t, file, moved+calm, calm+moved))
	silent, answer := importsWhole(s, "markdown", replaceEach(t, file, moved+calm+wind, calm+wind+moved))
	if got := readBook(s).Text(); silent && strings.Count(got, "Moved one.") != 1 {
		t.Errorf("the import answered %s, and the book reads %q", answer, got)
	}
}

// The editor's binding stores this for a schema whose task items and cells hold text directly ("inline*").
func TestAnImportLeavesAloneItemsAndCellsThatHoldText(t *testing.T) {
	s := start(t, 1)
	changeOnLaptop(s, "book", func(m *client.Manuscript) {
		m.Edit(apitest.JSON[delta.Delta](`[
			{"insert":"\n","attributes":{"in":"taskList:a","block":"taskItem","block.checked":true}},{"insert":"Buy milk"},
			{"insert":"\nThe ned."}]`))
	})
	before := readBook(s)
	s.Do(200, s.Admin, "PUT", bookContent+"markdown", replaceEach(t, exportAs(s, "markdown"), "The ned", "The end"))
	after := readBook(s)
	if got, want := after.Slice(0, after.Len()-len("The end.")), before.Slice(0, before.Len()-len("The ned.")); !got.Equal(want) {
		t.Errorf("the list, which the file did not change, was\n%s\nand is now\n%s", want, got)
	}
}
