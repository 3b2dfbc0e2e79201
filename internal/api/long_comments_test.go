package api_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/inside"
	"github.com/stetsync/stet/internal/lab/slow"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/text"
)

func startService(t *testing.T) *apitest.Site {
	return apitest.New(t, 1).Start(server.Config{KeepVersions: time.Hour})
}

func noErrors(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// editorComment is a comment as the editor makes it, with an id of 12 characters.
func editorComment(i int) delta.Attribute {
	return delta.Attribute{Type: "comment", Name: fmt.Sprintf("%012x", i), Value: "true"}
}

// markedBook has the size of the full-size manuscript: 600,000 characters under 250,000 marks, in 200,000 pieces.
// Its first line is a heading.
func markedBook() delta.Delta {
	bold := delta.Attribute{Type: "bold", Value: "true"}
	italic := delta.Attribute{Type: "italic", Value: "true"}
	under := delta.Attribute{Type: "underline", Value: "true"}
	var b delta.Builder
	b.Insert("\n", delta.Attributes{{Type: "block", Value: `"heading"`}}).Insert("Title\n", nil)
	for i := range 50_000 {
		b.Insert("One", delta.Attributes{bold, italic}).Insert(" a ", delta.Attributes{under})
		b.Insert("two", delta.Attributes{bold, italic})
		if i%40 == 39 {
			b.Insert(".\n ", nil)
		} else {
			b.Insert(" b ", nil)
		}
	}
	return b.Delta()
}

// bookWithComments saves that book, with so many comments on the whole of it, and takes a cut.
func bookWithComments(t *testing.T, s *apitest.Site, comments int) (*client.Laptop, *client.Manuscript) {
	laptop := s.Laptop(client.Options{MarkLimit: 64})
	m := s.Synced(laptop, "book")
	noErrors(t, m.Edit(markedBook()))
	for i := range comments {
		noErrors(t, m.Mark(0, m.Len(), editorComment(i)))
	}
	noErrors(t, m.WaitSynced(s.Ctx))
	s.Do(200, s.Admin, "POST", "manuscripts/book/cut", "")
	noErrors(t, m.WaitSynced(s.Ctx))
	return laptop, m
}

// savesSoon waits until a laptop's edits are saved. It goes on past a refusal, and has cuts taken, in case that helps.
func savesSoon(s *apitest.Site, l *client.Laptop, m *client.Manuscript) (err error) {
	for range 3 {
		ctx, cancel := context.WithTimeout(s.Ctx, 40*time.Second)
		err = m.WaitSaved(ctx)
		cancel()
		if err == nil {
			return nil
		}
		s.Do(200, s.Admin, "POST", "manuscripts/book/cut", "")
		l.SetOffline(true)
		l.SetOffline(false)
		time.Sleep(time.Second)
	}
	return err
}

// callForAnswer calls the API, and returns whatever it answers.
func callForAnswer(s *apitest.Site, method, path, body string) (status int, start string) {
	req := apitest.Must(http.NewRequestWithContext(s.Ctx, method, s.URLs[0]+"/v1/manuscripts/book"+path, strings.NewReader(body)))
	req.Header.Set("Authorization", "Bearer "+s.Admin)
	resp := apitest.Must(http.DefaultClient.Do(req))
	defer resp.Body.Close()
	return resp.StatusCode, string(apitest.Must(io.ReadAll(io.LimitReader(resp.Body, 300))))
}

// A guest who may only comment puts 112,000 comments on single letters, and then 100 on the whole text. The service may
// refuse them. If it takes them, the author must at least be able to delete, as docs/guarantees.md says of a full manuscript.
func TestACommenterCannotFreezeAManuscript(t *testing.T) {
	t.Parallel()
	const letters = 2000
	s := startService(t)
	laptop := s.Laptop(client.Options{MarkLimit: 64})
	author := s.Synced(laptop, "book")
	noErrors(t, author.Insert(0, strings.Repeat("x", letters)))
	noErrors(t, author.WaitSynced(s.Ctx))

	guest := s.Synced(s.Laptop(client.Options{MarkLimit: 64, Token: s.Token("guest", map[string]auth.Level{"book": auth.Comment})}), "book")
	made := 0
	comments := func(n int) (all delta.Attributes) {
		for range n {
			made++
			all = append(all, editorComment(made))
		}
		return all
	}
	var short delta.Delta
	for range letters {
		short = append(short, delta.Op{Retain: 1, Attributes: comments(56)})
	}
	ctx, cancel := context.WithTimeout(s.Ctx, 40*time.Second)
	defer cancel()
	noErrors(t, guest.Edit(short))
	guest.WaitSaved(ctx)
	noErrors(t, guest.Edit(delta.Delta{{Retain: letters, Attributes: comments(100)}}))
	if err := guest.Leave(ctx); err != nil { // so that no pin of the guest's is to blame
		t.Logf("the guest's comments are not all saved: %v", err)
	}
	s.Do(200, s.Admin, "POST", "manuscripts/book/cut", "")
	noErrors(t, author.WaitSynced(s.Ctx))

	noErrors(t, author.Delete(0, 1))
	if err := savesSoon(s, laptop, author); err != nil {
		t.Fatalf("a manuscript of %d characters takes no deletion, even after more cuts: %v", letters, err)
	}
}

// Nobody is hostile here. The book has 120,000 marks, half as many as the full-size one, and then 65 comments on all of it.
func TestSixtyFiveCommentsDoNotFreezeABook(t *testing.T) {
	t.Parallel()
	s := startService(t)
	var formats, comments delta.Attributes
	for _, kind := range []string{"bold", "code", "italic", "smallCaps", "strike", "underline"} {
		formats = append(formats, delta.Attribute{Type: kind, Value: "true"})
	}
	var book delta.Builder
	for range 20_000 {
		book.Insert("Some", formats).Insert(" more words and so on, and ", nil)
	}
	for i := range 65 {
		comments = append(comments, editorComment(i))
	}
	laptop := s.Laptop(client.Options{MarkLimit: 64})
	m := s.Synced(laptop, "book")
	noErrors(t, m.Edit(book.Delta()))
	noErrors(t, m.WaitSynced(s.Ctx))
	noErrors(t, m.Edit(delta.Delta{{Retain: m.Len(), Attributes: comments}}))
	noErrors(t, m.WaitSynced(s.Ctx))
	s.Do(200, s.Admin, "POST", "manuscripts/book/cut", "")

	noErrors(t, m.Delete(10, 1))
	if err := savesSoon(s, laptop, m); err != nil {
		t.Fatalf("the book takes no deletion, even after more cuts: %v", err)
	}
	noErrors(t, m.Insert(10, "x"))
	if err := savesSoon(s, laptop, m); err != nil {
		t.Fatalf("the book takes no typing: %v", err)
	}
}

func TestABookWithAFewLongCommentsCanBeExportedAndSaved(t *testing.T) {
	slow.Test(t)
	s := startService(t)
	bookWithComments(t, s, 25)
	for _, format := range []string{"markdown", "docx"} { // neither repeats a comment on each piece of text
		if status, answer := callForAnswer(s, "GET", "/content?format="+format, ""); status != 200 {
			t.Errorf("exporting as %s: %d %s", format, status, answer)
		}
	}
	if status, answer := callForAnswer(s, "POST", "/versions", `{"name": "Sent to the publisher"}`); status != 201 {
		t.Errorf("saving a version: %d %s", status, answer)
	}
}

// This book has no formatting at all.
func TestAPlainBookWithTwentyLongCommentsCanBeSaved(t *testing.T) {
	slow.Test(t)
	s := startService(t)
	m := s.Synced(s.Laptop(client.Options{}), "book")
	noErrors(t, m.Insert(0, strings.Repeat(strings.Repeat("Some words. ", 49)+"The end of.\n", 1000)))
	for i := range 20 {
		noErrors(t, m.Mark(0, m.Len(), editorComment(i)))
	}
	noErrors(t, m.WaitSynced(s.Ctx))
	if status, answer := callForAnswer(s, "POST", "/versions", `{"name": "Sent to the publisher"}`); status != 201 {
		t.Errorf("saving a version: %d %s", status, answer)
	}
}

// The memory grows with the square: 20,000 such comments take 9 GB. The service may refuse the comments instead.
func TestACommenterCannotExhaustALaptopWithDefaultOptions(t *testing.T) {
	slow.Test(t)
	const n = 1500
	s := startService(t)
	author := s.Synced(s.Laptop(client.Options{}), "book")
	noErrors(t, author.Insert(0, strings.Repeat("x", 2*n)))
	noErrors(t, author.WaitSynced(s.Ctx))
	guest := s.Synced(s.Laptop(client.Options{MarkLimit: 64, Token: s.Token("guest", map[string]auth.Level{"book": auth.Comment})}), "book")
	var long delta.Attributes
	var short delta.Builder
	for i := range n {
		long = append(long, editorComment(i))
		short.Retain(1, nil).Retain(1, delta.Attributes{editorComment(n + i)})
	}
	noErrors(t, guest.Edit(delta.Delta{{Retain: 2 * n, Attributes: long}}))
	time.Sleep(1100 * time.Millisecond) // so that the two are not one step to undo
	noErrors(t, guest.Edit(short.Delta()))
	ctx, cancel := context.WithTimeout(s.Ctx, 40*time.Second)
	defer cancel()
	if err := guest.WaitSaved(ctx); err != nil {
		t.Logf("the guest's comments are not all saved: %v", err)
	}
	reader := s.Synced(s.Laptop(client.Options{}), "book")

	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	reading := reader.Delta()
	runtime.GC()
	runtime.ReadMemStats(&after)
	if held := (int64(after.HeapAlloc) - int64(before.HeapAlloc)) >> 20; held > 100 {
		t.Errorf("reading %d characters under %d comments takes %d MiB", reading.Len(), 2*n, held)
	}
	runtime.KeepAlive(reading)
}

// Sixty comments cover nearly all of a book, which is too much for a Delta. None may be lost or cut short by anything.
func TestLongCommentsSurviveImportsAndVersions(t *testing.T) {
	t.Parallel()
	s := startService(t)
	m := s.Synced(s.Laptop(client.Options{}), "book")
	var book strings.Builder
	for i := range 400 {
		fmt.Fprintf(&book, "\nParagraph %d. %sThe end.", i, strings.Repeat("Some words. ", 40))
	}
	noErrors(t, m.Insert(0, book.String()))
	for i := range 60 {
		noErrors(t, m.Mark(1+i, m.Len()-100, editorComment(i)))
	}
	noErrors(t, m.Mark(5000, 10, editorComment(60)))
	noErrors(t, m.WaitSynced(s.Ctx))
	original := m.Marks()
	expect := func(when string, want []text.Marked) {
		t.Helper()
		if got := s.Synced(s.Laptop(client.Options{}), "book").Marks(); !slices.Equal(got, want) {
			t.Fatalf("%s the marks are\n%v, not\n%v", when, got, want)
		}
		s.Eventually("the laptop has caught up", func() bool { return slices.Equal(m.Marks(), want) })
	}
	version := apitest.JSON[api.Version](s.Do(201, s.Admin, "POST", "manuscripts/book/versions", `{"name":"Sent"}`))
	versionPath := fmt.Sprint("manuscripts/book/versions/", version.ID)
	if got := apitest.JSON[delta.Delta](s.Do(200, s.Admin, "GET", content+"delta", "")); version.Length != m.Len() || !got.Equal(m.Delta()) {
		t.Errorf("the version has %d of %d characters, or the Delta is not whole", version.Length, m.Len())
	}

	s.Do(200, s.Admin, "PUT", content+"docx&force=true", s.Do(200, s.Admin, "GET", content+"docx", ""))
	expect("after an unchanged Word file", original)
	grown := slices.Clone(original)
	for _, format := range []string{"markdown", "html", "prosemirror"} {
		file := s.Do(200, s.Admin, "GET", content+format, "")
		s.Do(200, s.Admin, "PUT", content+format+"&force=true", strings.Replace(file, "Paragraph 200.", "Paragraph 200. New.", 1))
		for i := range 60 {
			grown[i].Len += len(" New.")
		}
		expect("after an import as "+format, grown)
	}
	if changes := apitest.JSON[api.Comparison](s.Do(200, s.Admin, "GET", versionPath+"/changes", "")).Changes; len(changes) != 1 {
		t.Errorf("the changes are %+v", changes)
	}

	noErrors(t, m.Mark(9000, 50, delta.Attribute{Type: "comment", Name: editorComment(3).Name}))
	noErrors(t, m.Mark(0, m.Len(), editorComment(61)))
	noErrors(t, m.WaitSaved(s.Ctx))
	s.Do(200, s.Admin, "POST", versionPath+"/restore", "{}")
	expect("after a restore, which leaves the newer comment,", append([]text.Marked{{Len: version.Length, Attribute: editorComment(61)}}, original...))

	noErrors(t, m.Delete(0, m.Len()))
	noErrors(t, m.WaitSaved(s.Ctx))
	s.Do(200, s.Admin, "POST", versionPath+"/restore", fmt.Sprintf(`{"from": 0, "to": %d}`, version.Length))
	expect("after restoring a passage", original)
	s.Do(200, s.Admin, "POST", versionPath+"/restore", `{"discard": true}`)
	if got := s.Synced(s.Laptop(client.Options{}), "book").Marks(); !slices.Equal(got, original) {
		t.Errorf("after discarding, the marks are %v", got)
	}
}

// A commenter lays comments over a whole book, and tries again after every cut, until she is refused for good.
func TestAfterTheWorstCommenterWritersSaveAndAnAdminClearsUp(t *testing.T) {
	t.Parallel()
	theWorstCommenter(t, markedBook().Slice(0, 1600))
}

func TestAfterTheWorstCommenterOnALongBook(t *testing.T) {
	slow.Test(t)
	theWorstCommenter(t, markedBook().Slice(0, 150_000))
}

// Eve stays under the limit on overlap, and takes as many cuts as she needs to use up all that commenters may.
func TestAfterACommenterHasFilledABookWritersSaveAndAnAdminClearsUp(t *testing.T) {
	slow.Test(t)
	s := apitest.New(t, 1)
	s.Ctx = t.Context() // before the server starts, or that would stop after the site's ten minutes
	s.Start(server.Config{KeepVersions: time.Hour})
	ann := s.Synced(s.Laptop(client.Options{MarkLimit: 1}), "book")
	noErrors(t, ann.Edit(markedBook().Slice(0, 20_000)))
	noErrors(t, ann.WaitSaved(s.Ctx))
	n := 0
	comment := func(m *client.Manuscript, count int) error {
		var more []text.Marked
		for ; len(more) < count; n++ {
			name := fmt.Sprintf("%0255d", n)
			more = append(more, text.Marked{At: n % 19_000, Len: 40, Attribute: delta.Attribute{Type: "comment", Name: name, Value: "true"}})
		}
		noErrors(t, inside.Do(m, func(m *replica.Manuscript) error { _, err := m.MarkUnseen(more); return err }))
		return m.WaitSaved(s.Ctx)
	}
	noErrors(t, comment(ann, 175_000)) // in place of Eve's first 170 windows
	laptop := s.Laptop(client.Options{MarkLimit: 1, Token: s.Token("eve", map[string]auth.Level{"book": auth.Comment})})
	eve := s.Synced(laptop, "book")
	for refusal := error(nil); refusal == nil; {
		refusal = comment(eve, 1024)
	}
	noErrors(t, laptop.Close())
	weight := func() uint64 { return apitest.Must(s.Servers[0].Call(s.Ctx, "book", link.Cut, 0)).Ledger.Weight }
	if w := weight(); w <= manuscriptlog.CommentersWeight || w >= manuscriptlog.MaxWeight {
		t.Fatalf("Eve is stopped at a weight of %d", w)
	}

	noErrors(t, ann.Insert(ann.Len(), " And more."))
	noErrors(t, ann.WaitSaved(s.Ctx))
	words := ann.Text()
	s.Do(200, s.Admin, "GET", content+"markdown", "")

	s.Do(200, s.Admin, "DELETE", "laptops/eve", "")
	for left := 1; left > 0; {
		left = apitest.JSON[api.Uncommented](s.Do(200, s.Admin, "POST", "manuscripts/book/uncomment", "")).Left
	}
	s.Eventually("the comments are gone, and no text", func() bool {
		return weight() < manuscriptlog.MaxWeight/8 && ann.Text() == words
	})
}

func theWorstCommenter(t *testing.T, book delta.Delta) {
	s := startService(t)
	ann := s.Synced(s.Laptop(client.Options{}), "book")
	noErrors(t, ann.Edit(book))
	noErrors(t, ann.WaitSaved(s.Ctx))
	commenter := func(subject string) (*client.Laptop, *client.Manuscript) {
		l := s.Laptop(client.Options{MarkLimit: 1, Token: s.Token(subject, map[string]auth.Level{"book": auth.Comment})})
		return l, s.Synced(l, "book")
	}

	// An honest commenter's comments are all saved, though they are more than one window takes.
	_, honest := commenter("honest")
	var many delta.Builder
	for i := range 1500 {
		many.Retain(1, delta.Attributes{editorComment(i)})
	}
	noErrors(t, honest.Edit(many.Delta()))
	noErrors(t, honest.Leave(s.Ctx))
	threads := s.Synced(s.Laptop(client.Options{}), "book/comments")
	noErrors(t, threads.Insert(0, fmt.Sprintf(`{"thread":%q,"id":"a","by":"honest","text":"Good."}`+"\n", editorComment(7).Name)))
	noErrors(t, threads.WaitSaved(s.Ctx))

	laptop, eve := commenter("eve")
	var whole []text.Marked
	for i := range 1100 {
		whole = append(whole, text.Marked{Len: eve.Len(), Attribute: delta.Attribute{Type: "comment", Name: fmt.Sprintf("%0255d", i), Value: "true"}})
	}
	noErrors(t, inside.Do(eve, func(m *replica.Manuscript) error { _, err := m.MarkUnseen(whole); return err }))
	if refusal, ok := errors.AsType[*client.Refusal](eve.WaitSaved(s.Ctx)); !ok || refusal.Code != client.TooLarge {
		t.Fatalf("the hostile commenter has %+v", eve.Status())
	}
	noErrors(t, laptop.Close())

	noErrors(t, ann.Insert(ann.Len(), " And more."))
	noErrors(t, ann.WaitSaved(s.Ctx))
	words := ann.Text()
	s.Do(200, s.Admin, "GET", content+"markdown", "")
	s.Do(201, s.Admin, "POST", "manuscripts/book/versions", `{"name":"Meanwhile"}`)

	s.Do(200, s.Admin, "DELETE", "laptops/eve", "")
	for left := 1; left > 0; {
		left = apitest.JSON[api.Uncommented](s.Do(200, s.Admin, "POST", "manuscripts/book/uncomment", "")).Left
	}
	s.Eventually("only the comment with a thread is left", func() bool {
		left := slices.DeleteFunc(ann.Marks(), func(m text.Marked) bool { return m.Type != "comment" })
		return len(left) == 1 && left[0].Attribute == editorComment(7) && ann.Text() == words
	})
	s.Eventually("the removals are forgotten", func() bool {
		return apitest.Must(s.Servers[0].Call(s.Ctx, "book", link.Cut, 0)).Ledger.Weight < manuscriptlog.CommentersWeight
	})
	_, honest = commenter("honest")
	noErrors(t, honest.Mark(0, 5, editorComment(9999)))
	noErrors(t, honest.WaitSaved(s.Ctx))
}
