package api_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/convert"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/lab/slow"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

// A dyingStore has an import die just before or after it saves a comment. It does that by revoking the import's token.
type dyingStore struct {
	store.Store
	words string // of the commit with which it dies
	die   atomic.Pointer[func()]
}

func (s *dyingStore) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	if log.Kind == store.Partition && bytes.Contains(data, []byte(s.words)) {
		if die := s.die.Swap(nil); die != nil {
			(*die)()
		}
	}
	return s.Store.Append(ctx, log, after, data)
}

// failToImportComment returns the file of an import that the store has ended.
func failToImportComment(t *testing.T, st *dyingStore) (s *apitest.Site, file string) {
	t.Parallel()
	st.Store = new(store.Memory)
	s = apitest.New(t, 1).Start(server.Config{Store: st, Partitions: 1, KeepVersions: time.Hour})
	s.Do(200, s.Admin, "PUT", content+"html", `At dawn the <span data-comment="c1">old man</span> slept by the sea.`)
	addCommentLines(s, `{"thread":"c1","id":"a","at":1600000000000,"by":"Ann","text":"How old?"}`)
	file = editWordPart(t, commentInWord(t, exportAs(s, "docx"), "sea", "Carl", "Libellous"), "document", "dawn", "sunrise")
	die := func() { tryCall(s, time.Minute, s.Admin, "POST", "revocations", `{"subject": "carl"}`) }
	st.die.Store(&die)
	if status, _ := tryCall(s, time.Minute, s.Token("carl", grants{"*": auth.Write}), "PUT", content+"docx", file); status == 200 {
		t.Fatal("the import has not died")
	}
	return s, file
}

func TestAnImportThatDiesAfterSavingACommentDoesNotReviveIt(t *testing.T) {
	s, file := failToImportComment(t, &dyingStore{words: "Libellous"})
	if threads := bookThreads(s); len(threads) != 2 {
		t.Fatalf("the threads are %+v", threads)
	}
	changeOnLaptop(s, "book/comments", func(m *client.Manuscript) {
		at := strings.Index(m.Text(), "\n") + 1
		m.Delete(at, m.Len()-at)
	})
	for _, file := range []string{file, editWordPart(t, file, "document", "slept", "dozed")} {
		s.Do(200, s.Admin, "PUT", content+"docx", file)
		if threads := bookThreads(s); len(threads) != 1 {
			t.Fatalf("the threads are %+v", threads)
		}
	}
}

func TestARepeatStoresTheCommentsOfAnImportThatDiedAfterItsText(t *testing.T) {
	s, file := failToImportComment(t, &dyingStore{words: "sunrise"})
	if threads := bookThreads(s); len(threads) != 1 {
		t.Fatalf("the threads are %+v", threads)
	}
	visitOften(t, s)
	s.Do(200, s.Admin, "POST", "manuscripts/book/cut", "")
	s.Do(200, s.Admin, "PUT", content+"docx", file)
	if threads := bookThreads(s); len(threads) != 2 || textUnder(readBook(s), "comment", threads[1].ID) != "sea" {
		t.Errorf("the threads are %+v", threads)
	}
}

func TestAnImportThatDiedLongAgoAfterSavingACommentDoesNotReviveIt(t *testing.T) {
	slow.Test(t)
	s, file := failToImportComment(t, &dyingStore{words: "Libellous"})
	changeOnLaptop(s, "book/comments", func(m *client.Manuscript) {
		at := strings.Index(m.Text(), "\n") + 1
		m.Delete(at, m.Len()-at)
	})
	for _, pin := range pins(s, "book/comments") {
		s.Do(200, s.Admin, "DELETE", "manuscripts/book%2Fcomments/laptops/"+pin.Laptop, "")
	}
	for i := range 130 { // the ledger keeps 128 members that have left
		s.Do(200, s.Admin, "PUT", content+"docx", editWordPart(t, exportAs(s, "docx"), "comments", "How old", fmt.Sprint("How old", i)))
	}
	s.Do(200, s.Admin, "POST", "manuscripts/book%2Fcomments/cut", "")
	s.Do(200, s.Admin, "PUT", content+"docx", file)
	if threads := bookThreads(s); slices.ContainsFunc(threads, func(th document.Thread) bool { return th.Quote == "sea" }) {
		t.Error("the deleted comment is back")
	}
}

func TestAWordFileDoesNotDeleteACommentThatHasANewReply(t *testing.T) {
	for _, replied := range []bool{false, true} {
		t.Run(fmt.Sprint(replied), func(t *testing.T) {
			s := start(t, 1)
			s.Do(200, s.Admin, "PUT", content+"html", `Born in <span data-comment="c1">1984</span> in <span data-comment="c2">Leeds</span>.`)
			addCommentLines(s, `{"thread":"c1","id":"a","at":1600000000000,"by":"Ann","text":"Check"}`,
				`{"thread":"c2","id":"b","at":1600000000000,"by":"Ann","text":"Source?"}`)
			file := editWordPart(t, exportAs(s, "docx"), "document",
				`<w:commentRangeStart w:id="0"/>`, "", `<w:commentRangeEnd w:id="0"/>`, "", `<w:commentReference w:id="0"/>`, "")
			file = editWordPart(t, file, "comments", `<w:comment w:id="0"`, `<!-- `, `</w:comment>`, ` -->`)
			if replied {
				addCommentLines(s, `{"thread":"c1","id":"c","at":1700000000000,"by":"Ben","text":"It is wrong"}`)
			}
			answer := s.Do(200, s.Admin, "PUT", content+"docx", file)
			anchored, listed := textUnder(readBook(s), "comment", "c1") == "1984", strings.Contains(answer, "has deleted was kept")
			if anchored != replied || listed != replied {
				t.Errorf("anchored: %v; the import answered %s", anchored, answer)
			}
		})
	}
}

const commentedYear = `<span data-comment="c1">1984</span>`

// withCommentedYear starts a site whose book has two comments, and returns an HTML export of it.
func withCommentedYear(t *testing.T) (*apitest.Site, string) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", content+"html", `Born in `+commentedYear+` in <span data-comment="c2">Leeds</span>.`)
	addCommentLines(s, `{"thread":"c1","id":"a","at":1600000000000,"by":"Ann","text":"Check"}`,
		`{"thread":"c2","id":"b","at":1600000000000,"by":"Ann","text":"Source?"}`)
	return s, exportAs(s, "html")
}

// replyOnYear adds a reply that is dated after every version so far, and before any later one.
func replyOnYear(s *apitest.Site) {
	time.Sleep(2 * time.Millisecond)
	addCommentLines(s, fmt.Sprintf(`{"thread":"c1","id":"c","at":%d,"by":"Ben","text":"It is wrong"}`, time.Now().UnixMilli()))
	time.Sleep(time.Second) // a version's date has whole seconds
}

func TestAnHTMLFileDoesNotTakeOffACommentThatHasANewReply(t *testing.T) {
	s, file := withCommentedYear(t)
	replyOnYear(s)
	answer := s.Do(200, s.Admin, "PUT", content+"html", replaceEach(t, file, commentedYear, "1984"))
	if textUnder(readBook(s), "comment", "c1") != "1984" || !strings.Contains(answer, "has deleted was kept") {
		t.Errorf("the comment was not both kept and listed; the import answered %s", answer)
	}
}

func TestAnHTMLImportThatTakesOffAnAnsweredCommentCanBeRepeated(t *testing.T) {
	s, file := withCommentedYear(t)
	replyOnYear(s)
	file = replaceEach(t, file, commentedYear, "1984", "Born", "Baptised")
	s.Do(200, s.Admin, "PUT", content+"html", file)
	first := readBook(s)
	s.Do(200, s.Admin, "PUT", content+"html", file)
	if second := readBook(s); second.Digest() != first.Digest() {
		t.Errorf("the repeat has changed %v to %v", first, second)
	}
}

func TestAFreshHTMLExportTakesOffAComment(t *testing.T) {
	for _, replied := range []bool{false, true} {
		t.Run(fmt.Sprint(replied), func(t *testing.T) {
			s, file := withCommentedYear(t)
			if replied {
				replyOnYear(s)
				file = exportAs(s, "html")
			}
			answer := s.Do(200, s.Admin, "PUT", content+"html", replaceEach(t, file, commentedYear, "1984"))
			if textUnder(readBook(s), "comment", "c1") != "" || strings.Contains(answer, "has deleted was kept") {
				t.Errorf("the comment was kept or listed; the import answered %s", answer)
			}
		})
	}
}

func TestAWordFileWithoutABaseWhoseCommentWasKeptCanBeRepeated(t *testing.T) {
	s, _ := withCommentedYear(t)
	file := editWordPart(t, exportAs(s, "docx"), "document", "Born", "Baptised",
		`<w:commentRangeStart w:id="0"/>`, "", `<w:commentRangeEnd w:id="0"/>`, "", `<w:commentReference w:id="0"/>`, "")
	file = editWordPart(t, file, "comments", `<w:comment w:id="0"`, `<!-- `, `</w:comment>`, ` -->`)
	parsed := apitest.Must(convert.Word.Parse([]byte(file)))
	parsed.Exported = document.ExportedComments{}
	file = string(convert.Word.Render(parsed))
	replyOnYear(s)
	s.Do(200, s.Admin, "PUT", content+"docx", file)
	s.Do(200, s.Admin, "PUT", content+"docx", file)
}
