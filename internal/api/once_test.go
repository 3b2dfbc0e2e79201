package api_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/convert"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/versions"
)

func removeWords(s *apitest.Site, words string) {
	changeOnLaptop(s, "book", func(m *client.Manuscript) { m.Delete(strings.Index(m.Text(), words), len(words)) })
}

func TestTheSameChangeToAFreshExportIsNoRepeat(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", content+"markdown", "The minister spoke.")
	var files []string
	for range 3 {
		files = append(files, replaceEach(t, exportAs(s, "markdown"), "The ", "The corrupt "))
		s.Do(200, s.Admin, "PUT", content+"markdown", files[len(files)-1])
		if got := readBook(s).Text(); got != "\nThe corrupt minister spoke." {
			t.Fatalf("it reads %q", got)
		}
		removeWords(s, "corrupt ")
		for _, file := range files {
			s.Do(412, s.Admin, "PUT", content+"markdown", file)
		}
		if got := readBook(s).Text(); got != "\nThe minister spoke." {
			t.Fatalf("it reads %q", got)
		}
	}
}

// A book that takes an import every hour makes that many notes within two weeks.
func TestAnImportIsRememberedThoughHundredsFollow(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", content+"markdown", "The minister spoke.\n\nNobody listened.")
	export := exportAs(s, "markdown")
	s.Do(200, s.Admin, "PUT", content+"markdown", replaceEach(t, export, "Nobody", "Somebody"))
	s.Do(200, s.Admin, "PUT", content+"markdown", replaceEach(t, exportAs(s, "markdown"), "The ", "The honest "))
	removeWords(s, "honest ")
	file := replaceEach(t, exportAs(s, "markdown"), "The ", "The corrupt ")
	s.Do(200, s.Admin, "PUT", content+"markdown", file)
	removeWords(s, "corrupt ")
	err := s.Servers[0].Versions("book").Update(s.Ctx, func(set *versions.Set) error {
		for n := range 10_000 {
			set.Note("another import's", n)
			set.NoteErasure(manuscriptlog.Position{Term: uint64(n)}) // as many moments, of which the oldest are forgotten
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}

	s.Do(412, s.Admin, "PUT", content+"markdown", file)
	s.Do(200, s.Admin, "PUT", content+"markdown", replaceEach(t, export, "spoke", "sang"))
	if got := readBook(s).Text(); got != "\nThe minister sang.\nSomebody listened." {
		t.Errorf("it reads %q", got)
	}
}

// As in the editor, which cannot write a new stamp into the file.
func TestAFileThatIsEditedFurtherUndoesNoNewerWork(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", content+"markdown", "The minister spoke at length.\n\nNobody listened to him.")
	file := replaceEach(t, exportAs(s, "markdown"), "The ", "The corrupt ", "length", "*length*")
	s.Do(200, s.Admin, "PUT", content+"markdown&with_version=true", file)
	removeWords(s, "corrupt ")

	answer := s.Do(200, s.Admin, "PUT", content+"markdown&with_version=true", replaceEach(t, file, "him", "it"))
	if got := s.Do(200, s.Admin, "GET", content+"markdown", ""); got != "The minister spoke at *length*.\n\nNobody listened to it.\n" {
		t.Errorf("it reads %q", got)
	}
	if lost := apitest.JSON[api.Imported](answer).Lost; len(lost) != 1 || !strings.Contains(lost[0], "imported before") {
		t.Errorf("it lists %q", lost)
	}
}

func TestAFileThatAProgramEditsFurtherUndoesNoNewerWork(t *testing.T) {
	s := apitest.New(t, 1).Start(server.Config{KeepVersions: time.Hour})
	s.Do(200, s.Admin, "PUT", content+"markdown", "The minister spoke at length.\n\nNobody listened to him.")
	file := replaceEach(t, exportAs(s, "markdown"), "The ", "The corrupt ")
	s.Do(200, s.Admin, "PUT", content+"markdown", file)
	removeWords(s, "corrupt ")
	s.Do(200, s.Admin, "PUT", content+"markdown", replaceEach(t, file, "him", "it"))
	if got := readBook(s).Text(); got != "\nThe minister spoke at length.\nNobody listened to it." {
		t.Errorf("it reads %q", got)
	}
}

// The editor's Import button cannot write a new base into the file.
func TestAWordFileThatIsEditedFurtherUndoesNoNewerWorkOnComments(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", content+"html", `At dawn the <span data-comment="c1">old man</span> slept by the sea.`)
	addCommentLines(s, `{"thread":"c1","id":"a","at":1600000000000,"by":"Ann","text":"How old?"}`)
	file := editWordPart(t, exportAs(s, "docx"), "commentsExtended", `done="0"`, `done="1"`)
	file = commentInWord(t, file, "sea", "Carl", "Libellous")
	s.Do(200, s.Admin, "PUT", content+"docx&with_version=true", file)
	threads := bookThreads(s)
	if len(threads) != 2 || !threads[0].Resolved {
		t.Fatalf("the threads are %+v", threads)
	}
	changeOnLaptop(s, "book", func(m *client.Manuscript) { m.Mark(0, m.Len(), delta.Attribute{Type: "comment", Name: threads[1].ID}) })
	changeOnLaptop(s, "book/comments", func(m *client.Manuscript) {
		for line := range strings.Lines(m.Text()) {
			if strings.Contains(line, "Libellous") {
				m.Delete(strings.Index(m.Text(), line), len(line))
			}
		}
	})
	addCommentLines(s, `{"thread":"c1","id":"b","at":1600000100000,"by":"Ben"}`)

	expect := func(file string, wantThreads int, wantCommented string) {
		t.Helper()
		lost := apitest.JSON[api.Imported](s.Do(200, s.Admin, "PUT", content+"docx&with_version=true", file)).Lost
		threads, commented := bookThreads(s), textUnder(readBook(s), "comment", "")
		if len(threads) != wantThreads || threads[0].Resolved || commented != wantCommented {
			t.Fatalf("the threads are %+v, on %q", threads, commented)
		}
		if listed := strings.Join(lost, "\n"); !strings.Contains(listed, `comment on "sea"`) || !strings.Contains(listed, `comment on "old man"`) {
			t.Errorf("it lists %q", lost)
		}
	}
	file = editWordPart(t, file, "document", "slept", "dozed")
	expect(file, 1, "old man")

	// A new comment takes the deleted one's place in the file, and says the same in the same minute.
	file = editWordPart(t, file, "document", `Start w:id="90"`, `Start w:id="91"`, `End w:id="90"`, `End w:id="91"`, `ence w:id="90"`, `ence w:id="91"`)
	file = commentInWord(t, file, "dawn", "Carl", "Libellous")
	file = editWordPart(t, file, "comments", `</w:comment><w:comment w:id="90"`, `</w:comment><w:comment w:id="92"`,
		`</w:comment><w:comment w:id="90"`, `</w:comment><w:comment w:id="91"`, `w:id="92"`, `w:id="90"`)
	expect(file, 2, "dawnold man")
}

// An anonymised file has no dates, so only its place tells a comment from the same remark on other words.
func TestADeletedCommentWithoutADateStaysDeletedIfTheFileChangesItsWords(t *testing.T) {
	const comment = `</w:t></w:r><w:commentRangeStart w:id="90"/><w:r><w:t xml:space="preserve">sea</w:t></w:r>` +
		`<w:commentRangeEnd w:id="90"/><w:r><w:commentReference w:id="90"/></w:r><w:r><w:t xml:space="preserve">`
	for name, c := range map[string]struct {
		edits   []string
		threads int
	}{
		"its words":                   {[]string{">sea<", ">ocean<"}, 1},
		"and those before":            {[]string{">sea<", ">ocean<", "slept", "dozed"}, 1},
		"and those after":             {[]string{">sea<", ">ocean<", "noon", "dusk"}, 1},
		"the same remark, made again": {[]string{comment, "sea", "dawn", strings.Replace(comment, "sea", "dawn", 1)}, 2},
	} {
		t.Run(name, func(t *testing.T) { importAfterAnUndatedCommentIsDeleted(t, c.threads, c.edits...) })
	}
}

func TestADeletedCommentWithoutADateStaysDeletedInARewrittenSentence(t *testing.T) {
	importAfterAnUndatedCommentIsDeleted(t, 1, ">sea<", ">ocean<", "slept", "dozed", "noon", "dusk")
}

// importAfterAnUndatedCommentIsDeleted imports the file that had brought it again, with some replacements in its text.
func importAfterAnUndatedCommentIsDeleted(t *testing.T, wantThreads int, edits ...string) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", content+"html", `At dawn the <span data-comment="c1">old man</span> slept by the sea until noon.`)
	addCommentLines(s, `{"thread":"c1","id":"a","at":1600000000000,"by":"Ann","text":"How old?"}`)
	file := commentInWord(t, exportAs(s, "docx"), "sea", "Author", "Libellous")
	file = editWordPart(t, file, "comments", ` w:date="2027-03-01T10:00:00Z"`, "")
	s.Do(200, s.Admin, "PUT", content+"docx&with_version=true", file)
	id := bookThreads(s)[1].ID
	changeOnLaptop(s, "book", func(m *client.Manuscript) { m.Mark(0, m.Len(), delta.Attribute{Type: "comment", Name: id}) })
	changeOnLaptop(s, "book/comments", func(m *client.Manuscript) {
		at := strings.Index(m.Text(), "\n") + 1
		m.Delete(at, m.Len()-at)
	})

	file = editWordPart(t, file, "document", edits...)
	lost := apitest.JSON[api.Imported](s.Do(200, s.Admin, "PUT", content+"docx&with_version=true", file)).Lost
	isListed := strings.Contains(strings.Join(lost, "\n"), "was imported before")
	if threads := bookThreads(s); len(threads) != wantThreads || isListed != (wantThreads == 1) {
		t.Errorf("the threads are %+v, and it lists %q", threads, lost)
	}
}

func TestAWordFileOfReleaseOneLeavesTheCommentsAlone(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", content+"html", `The <span data-comment="c1">old man</span> slept by <span data-comment="c2">the sea</span> all day.`)
	addCommentLines(s, `{"thread":"c2","id":"a","at":1600000000000,"by":"Ann","text":"Which?"}`,
		`{"thread":"c2","id":"b","at":1600000100000,"by":"Ben","resolved":true}`,
		`{"thread":"c1","id":"c","at":1600000200000,"by":"Ann","text":"This is libellous."}`)
	file := []byte(exportAs(s, "docx"))
	file = apitest.Must(convert.Word.Restamp(file, convert.Word.Version(file), ""))
	changeOnLaptop(s, "book/comments", func(m *client.Manuscript) {
		at := strings.Index(m.Text(), `{"thread":"c1"`)
		m.Delete(at, m.Len()-at)
	})
	changeOnLaptop(s, "book", func(m *client.Manuscript) { m.Mark(0, m.Len(), delta.Attribute{Type: "comment", Name: "c1"}) })
	addCommentLines(s, fmt.Sprintf(`{"thread":"c2","id":"d","at":%d,"by":"Ann"}`, time.Now().Add(time.Minute).UnixMilli()))

	edited := commentInWord(t, string(file), "day", "Dee", "And night?")
	for _, words := range []string{"slept", "dozed"} { // the second time, it has been restamped
		edited = editWordPart(t, edited, "document", "slept", words)
		result := apitest.JSON[api.Imported](s.Do(200, s.Admin, "PUT", content+"docx&with_version=true", edited))
		threads, commented := bookThreads(s), textUnder(readBook(s), "comment", "")
		if len(threads) != 2 || threads[0].Resolved || threads[1].Remarks[0].By != "Dee" || commented != "the seaday" {
			t.Fatalf("the threads are %+v, on %q; the import answered %+v", threads, commented, result)
		}
		edited = string(apitest.Must(convert.Word.Restamp([]byte(edited), result.Version, result.Comments)))
	}
}

func TestCommentsThatATokenCouldNotWriteArriveWithABetterOne(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", content+"markdown", "The old man slept by the sea.")
	file := []byte(commentInWord(t, exportAs(s, "docx"), "the sea", "Dee", "Which?"))
	file = []byte(editWordPart(t, string(file), "comments", "2027-03", "2020-03"))
	file = apitest.Must(convert.Word.Restamp(file, convert.Word.Version(file), ""))
	first := apitest.JSON[api.Imported](s.Do(200, s.Token("dee", grants{"book": auth.Write}), "PUT", content+"docx&with_version=true", string(file)))
	s.Do(200, s.Admin, "PUT", content+"docx", string(apitest.Must(convert.Word.Restamp(file, first.Version, first.Comments))))
	if threads := bookThreads(s); len(threads) != 1 || textUnder(readBook(s), "comment", threads[0].ID) != "the sea" {
		t.Errorf("the threads are %+v", threads)
	}
}

// visitOften has more laptops join and leave than a ledger remembers.
func visitOften(t *testing.T, s *apitest.Site) {
	var visits sync.WaitGroup
	for range 130 {
		l := s.Laptop(client.Options{})
		m := apitest.Must(l.Manuscript("book"))
		visits.Go(func() {
			if err := cmp.Or(m.WaitSynced(s.Ctx), m.Leave(s.Ctx), l.Close()); err != nil {
				t.Error(err)
			}
		})
	}
	visits.Wait()
}

// slowToVersions calls a function before any versions are read.
type slowToVersions struct {
	store.Store
	before func()
}

func (s slowToVersions) Read(ctx context.Context, log store.Log, from uint64) ([]store.Record, error) {
	if log.Kind == store.Version {
		s.before()
	}
	return s.Store.Read(ctx, log, from)
}

func TestCommentsThatABackupHasOnlyTheRecordOfAreStoredAgain(t *testing.T) {
	t.Parallel()
	lost, restored := new(store.Memory), new(store.Memory)
	s := apitest.New(t, 1).Start(server.Config{Store: lost, Partitions: 1, KeepVersions: time.Hour})
	s.Do(200, s.Admin, "PUT", content+"markdown", "The old man slept by the sea.")
	file := commentInWord(t, exportAs(s, "docx"), "the sea", "Dee", "Which?")
	var b bytes.Buffer
	importOnce := sync.OnceFunc(func() { importsWhole(s, "docx", file) })
	allSucceed(t, backup.Write(s.Ctx, &b, slowToVersions{lost, importOnce}, nil))
	if len(bookThreads(s)) != 1 {
		t.Fatal("the first import has failed")
	}
	s.Stop()

	apitest.Must(backup.Restore(s.Ctx, &b, backup.Target{Store: restored, Partitions: 1}, func(int, int) {}))
	s.Start(server.Config{Store: restored, Partitions: 1, KeepVersions: time.Hour})
	s.Do(200, s.Admin, "PUT", content+"docx", file)
	if threads := bookThreads(s); len(threads) != 1 || textUnder(readBook(s), "comment", threads[0].ID) != "the sea" {
		t.Errorf("the threads are %+v", threads)
	}
}

func TestARepeatGivesABaseThoughTheServerDiedOnceAllWasSaved(t *testing.T) {
	for name, last := range map[string]string{"at once": "listened", "after other edits": "heard"} {
		t.Run(name, func(t *testing.T) {
			s := start(t, 1)
			s.Do(200, s.Admin, "PUT", content+"markdown", "The minister spoke.\n\nNobody listened.")
			export := exportAs(s, "markdown")
			file := replaceEach(t, export, "The ", "The corrupt ")
			s.Do(200, s.Admin, "PUT", content+"markdown", file) // whose answer is lost
			s.Do(200, s.Admin, "PUT", content+"markdown", strings.Replace(export, "listened", last, 1))
			stamp := apitest.JSON[api.Imported](s.Do(200, s.Admin, "PUT", content+"markdown", file)).Version
			removeWords(s, "corrupt ")

			restamped := string(apitest.Must(convert.Markdown.Restamp([]byte(file), stamp, "")))
			s.Do(200, s.Admin, "PUT", content+"markdown", replaceEach(t, restamped, "Nobody", "Somebody"))
			if got := readBook(s).Text(); got != "\nThe minister spoke.\nSomebody "+last+"." {
				t.Errorf("it reads %q", got)
			}
		})
	}
}

func TestAFileIsEditedFurtherAfterItsServerDiedOnceAllWasSaved(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", content+"markdown", "The minister spoke.\n\nNobody listened.")
	file := replaceEach(t, exportAs(s, "markdown"), "The ", "The corrupt ")
	s.Do(200, s.Admin, "PUT", content+"markdown", file) // whose answer is lost
	removeWords(s, "corrupt ")
	s.Do(200, s.Admin, "PUT", content+"markdown", replaceEach(t, file, "Nobody", "Somebody"))
	if got := readBook(s).Text(); got != "\nThe minister spoke.\nSomebody listened." {
		t.Errorf("it reads %q", got)
	}
}

func TestARepeatGivesABaseThoughItsAttemptIsForgotten(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", content+"markdown", "The minister spoke.\n\nNobody listened.")
	file := replaceEach(t, exportAs(s, "markdown"), "The ", "The corrupt ")
	s.Do(200, s.Admin, "PUT", content+"markdown", file) // whose answer is lost
	bens := s.Synced(s.Laptop(client.Options{}), "book")
	allSucceed(t, cmp.Or(bens.Insert(bens.Len(), " Typed."), bens.Leave(s.Ctx)))
	visitOften(t, s)
	s.Do(200, s.Admin, "POST", "manuscripts/book/cut", "")
	stamp := apitest.JSON[api.Imported](s.Do(200, s.Admin, "PUT", content+"markdown", file)).Version
	removeWords(s, "corrupt ")

	restamped := string(apitest.Must(convert.Markdown.Restamp([]byte(file), stamp, "")))
	s.Do(200, s.Admin, "PUT", content+"markdown", replaceEach(t, restamped, "Nobody", "Somebody"))
	if got := readBook(s).Text(); got != "\nThe minister spoke.\nSomebody listened. Typed." {
		t.Errorf("it reads %q", got)
	}
}
