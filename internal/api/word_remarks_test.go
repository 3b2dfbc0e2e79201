package api_test

import (
	"archive/zip"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/problem"
)

// A reviewed is a book of two paragraphs, with the like threads a and b on like words.
type reviewed struct {
	*apitest.Site
	t *testing.T
}

func startReview(t *testing.T, remark string) reviewed {
	r := reviewed{startWith(t, "The colour ran.\n\nThe colour dried."), t}
	for i, at := range []int{5, 21} {
		r.call(201, "POST", "", fmt.Sprintf(`{"id":"%c","at":%d,"quote":"colour","text":%s}`, 'a'+i, at, marshal(remark)))
	}
	return r
}

func (r reviewed) call(want int, method, path, body string) {
	r.Do(want, r.Admin, method, "manuscripts/book/threads"+path, body)
}

// expect takes each thread as its id, where it is, and what it says.
func (r reviewed) expect(name string, want ...string) {
	r.t.Helper()
	var got []string
	for _, thread := range apitest.JSON[api.Threads](r.Do(200, r.Admin, "GET", "manuscripts/"+name+"/threads", "")).Threads {
		s := thread.ID
		for _, place := range thread.Ranges {
			s += fmt.Sprint("@", place.At)
		}
		if thread.Resolved {
			s += " resolved"
		}
		for _, remark := range thread.Remarks {
			s += " " + remark.Text
		}
		got = append(got, s)
	}
	if fmt.Sprint(got) != fmt.Sprint(want) {
		r.t.Errorf("the threads are %q, and not %q", got, want)
	}
}

func wordPart(file, part string) string {
	return string(apitest.Must(fs.ReadFile(apitest.Must(zip.NewReader(strings.NewReader(file), int64(len(file)))), "word/"+part+".xml")))
}

// answer replies to a file's first comment, as Word does.
func (r reviewed) answer(file, words, date string) string {
	first := regexp.MustCompile(`paraId="(\w+)"`).FindStringSubmatch(wordPart(file, "comments"))[1]
	file = editWordPart(r.t, file, "comments", "</w:comments>",
		`<w:comment w:id="90" w:author="Author" w:date="`+date+`"><w:p w14:paraId="0000ABCD"><w:r><w:t>`+words+`</w:t></w:r></w:p></w:comment></w:comments>`)
	return editWordPart(r.t, file, "commentsExtended", "</w15:commentsEx>", `<w15:commentEx w15:paraId="0000ABCD" w15:paraIdParent="`+first+`"/></w15:commentsEx>`)
}

func TestAReplyFromWordIsNotTakenForItsLike(t *testing.T) {
	for name, dates := range map[string][2]string{"dated": {"2027-03-01T10:00:00Z", "2027-03-02T10:00:00Z"}, "undated": {}} {
		t.Run(name+", in the next round", func(t *testing.T) {
			r := startReview(t, "US?")
			r.call(201, "POST", "/a/remarks", `{"id":"x","text":"Asked."}`)
			mustImport(t, r.Site, "format=docx", r.answer(exportAs(r.Site, "docx"), "Done.", dates[0]), "")
			r.call(204, "DELETE", "/a/remarks/x", "")
			mustImport(t, r.Site, "format=docx", r.answer(exportAs(r.Site, "docx"), "Done.", dates[1]), "")
			r.expect("book", "a@5 US? Done. Done.", "b@21 US?")
		})
		t.Run(name+", from another reader", func(t *testing.T) {
			r := startReview(t, "US?")
			file := exportAs(r.Site, "docx")
			for range 2 {
				for i, who := range []string{"cy", "di"} {
					own := editWordPart(t, r.answer(file, "Yes.", dates[i]), "document", []string{"ran", "dried"}[i], "faded")
					r.Do(200, r.Token(who, grants{"book*": auth.Suggest}), "PUT", bookContent+"docx&suggest=true", own)
				}
			}
			r.expect("book", "a@5 US? Yes. Yes.", "b@26 US?")
		})
	}
}

func TestLikeThreadsAreKnownByTheirTags(t *testing.T) {
	r := startReview(t, "US?")
	r.call(201, "POST", "/a/remarks", `{"text":"Yes."}`)
	file := exportAs(r.Site, "docx")
	paragraphs := regexp.MustCompile(`<w:p>.*?</w:p>`).FindAllString(wordPart(file, "document"), 2)
	mustImport(t, r.Site, "format=docx", editWordPart(t, file, "document", paragraphs[0]+paragraphs[1], paragraphs[1]+paragraphs[0]), "")
	r.expect("book", "a@23 US? Yes.", "b@5 US?")
}

func TestAThreadIsKnownThoughItsFirstRemarkReadsOtherwise(t *testing.T) {
	for name, c := range map[string]struct{ remark, old, new, added string }{
		"control characters": {"US\v\x01\t?", "US", "US", ""},
		"reworded":           {"US?", "US?", "UK?", " UK?"},
		"made anonymous":     {"US?", `"root"`, `"Author"`, ""},
	} {
		t.Run(name, func(t *testing.T) {
			r := startReview(t, c.remark)
			file := exportAs(r.Site, "docx")
			if strings.Contains(wordPart(file, "comments"), "<w:tab/>") {
				t.Error("a comment has a tab, which LibreOffice drops")
			}
			mustImport(t, r.Site, "format=docx", editWordPart(t, file, "comments", c.old, c.new), "")
			r.expect("book", "a@5 "+c.remark+c.added, "b@21 "+c.remark)
		})
	}
}

func TestAFileCanDeleteAllOfItsComments(t *testing.T) {
	r := startReview(t, "US?")
	file := exportAs(r.Site, "docx")
	all := regexp.MustCompile(`<w:comment .*</w:comment>`).FindString(wordPart(file, "comments"))
	mustImport(t, r.Site, "format=docx", editWordPart(t, file, "comments", all, ""), "")
	r.expect("book", "a US?", "b US?")
}

func TestAFileDoesNotResolveAThreadThatWasReopenedSince(t *testing.T) {
	r := startReview(t, "US?")
	resolving := func() string {
		return editWordPart(t, exportAs(r.Site, "docx"), "commentsExtended", `done="0"`, `done="1"`)
	}
	old := resolving()
	r.call(204, "PATCH", "/a", `{"resolved":true}`)
	r.call(204, "PATCH", "/a", `{"resolved":false}`)
	mustImport(t, r.Site, "format=docx", old, "")
	r.expect("book", "a@5 US?", "b@21 US?")
	mustImport(t, r.Site, "format=docx", resolving(), "")
	r.expect("book", "a@5 resolved US?", "b@21 US?")
}

func TestAFileRevivesNoRemarkInACopyOfItsBook(t *testing.T) {
	r := startReview(t, "US?")
	r.call(201, "POST", "/a/remarks", `{"id":"x","text":"Rude."}`)
	file := exportAs(r.Site, "docx")
	r.call(204, "DELETE", "/a/remarks/x", "")
	r.Do(201, r.Admin, "POST", "manuscripts/book/copy", `{"to":"second"}`)
	r.Do(200, r.Admin, "PUT", "manuscripts/second/content?format=docx", editWordPart(t, file, "document", "dried", "set"))
	r.expect("second", "a@5 US?", "b@21 US?")
}

func TestWhatAnotherFileOnlySuggestedIsStillMade(t *testing.T) {
	r := startReview(t, "US?")
	file := editWordPart(t, exportAs(r.Site, "docx"), "commentsExtended", `done="0"`, `done="1"`)
	r.Do(200, suggesterToken(r.Site), "PUT", bookContent+"docx&suggest=true", file)
	mustImport(t, r.Site, "format=docx", file, "")
	r.expect("book", "a@5 resolved US?", "b@21 US?")

	file = strings.Replace(exportAs(r.Site, "markdown"), " dried", "", 1)
	r.Do(200, suggesterToken(r.Site), "PUT", bookContent+"markdown&suggest=true", file)
	mustImport(t, r.Site, "", file, "")
	expectBook(t, r.Site, "The colour ran.\nThe colour.")
}

func TestFootnotesComeThroughLibreOfficeOrAreRefused(t *testing.T) {
	sample := func(name string) string {
		return string(apitest.Must(os.ReadFile("../convert/testdata/saved-by-libreoffice/" + name)))
	}
	s := startWith(t, sample("book.md"))
	addCommentLines(s, `{"thread":"c","id":"a","at":1600000000000,"by":"Ann","text":"Why?"}`)
	file := exportAs(s, "docx")
	if id := regexp.MustCompile(` w:id="\d+"`).FindString(wordPart(file, "comments")); strings.Contains(wordPart(file, "footnotes"), id) {
		t.Errorf("a comment and a footnote both have%s, for which LibreOffice shifts the notes", id)
	}
	refusal(t, s, problem.TooMuch, "format=docx", sample("shifted.docx"), "")
	mustImport(t, s, "", strings.Replace(exportAs(s, "markdown"), " 2015", "", 1), "")
	mustImport(t, s, "format=docx", sample("edited.docx"), "")
	expectBook(t, s, "One\ufffc here.\nSmith 1990.\nTwo\ufffc there.\nJones 2001.\nThree\ufffc yonder.\nBrown.\nFinal para.")
}
