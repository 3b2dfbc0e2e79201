package api_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/convert"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/problem"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/versions"
)

func expectBook(t *testing.T, s *apitest.Site, want string) {
	t.Helper()
	if got := strings.TrimSpace(readBook(s).Text()); got != want {
		t.Fatalf("the book reads %q, and not %q", got, want)
	}
}

// refusal makes an import that must be refused for some reason.
func refusal(t *testing.T, s *apitest.Site, code problem.Code, query, file, ifMatch string) api.Error {
	t.Helper()
	status, answer := s.Import(0, "book", query, file, ifMatch)
	e := apitest.JSON[api.Error](answer)
	if e.Code != code || e.Reason == "" || strings.Contains(e.Reason, "--") {
		t.Fatalf("the import gets %d, and is not refused as %s: %s", status, code, answer)
	}
	return e
}

func mustImport(t *testing.T, s *apitest.Site, query, file, ifMatch string) {
	t.Helper()
	if status, answer := s.Import(0, "book", query, file, ifMatch); status != 200 {
		t.Fatalf("the import gets %d: %s", status, answer)
	}
}

// The cluster starts again from what its store had after each of the writes of a long import.
func TestAnImportIsWholeOrAbsentWhicheverWriteIsTheLast(t *testing.T) {
	t.Parallel()
	var book, revised strings.Builder
	for i := range 400 {
		fmt.Fprintf(&book, "Paragraph number%d is here.\n\n", i)
		fmt.Fprintf(&revised, "Paragraph number%d added is *here*.\n\n", i)
		if i == 200 { // so that its commit takes two records
			revised.WriteString(strings.Repeat("on", store.MaxRecord/2+1000) + "\n\n")
		}
	}
	s, st, cfg := watchedSite(t)
	s.Do(200, s.Admin, "PUT", content+"markdown", book.String())
	file := replaceEach(t, exportAs(s, "markdown"), book.String(), revised.String())
	crashes := make(chan store.Store, 100)
	st.afterwards(func(log store.Log, data []byte) {
		if log.Kind != store.Version && (log.Kind != store.Partition || !bytes.Contains(data, []byte("ononon"))) {
			return
		}
		copied := new(store.Memory)
		for _, kind := range []store.Kind{store.Partition, store.Manuscript, store.Version, store.Setting} {
			for _, name := range apitest.Must(st.List(s.Ctx, kind)) {
				log, end := store.Log{Kind: kind, Name: name}, store.Pos{}
				for _, record := range apitest.Must(st.Read(s.Ctx, log, 0)) {
					end = apitest.Must(copied.Append(s.Ctx, log, end, record.Data))
				}
			}
		}
		crashes <- copied
	})
	s.Do(200, s.Admin, "PUT", content+"markdown", file)
	st.after.Store(nil)

	outcomes := map[int]int{}
	for len(crashes) > 0 {
		cfg.Store = <-crashes
		s := apitest.New(t, 1).Start(cfg) // at another address, or the last round's laptop would bring the import back
		added, imports := strings.Count(readBook(s).Text(), "added"), ledgerOf(s, "book").Imports
		if outcomes[added]++; added != 400*int(imports-1) {
			t.Fatalf("the book has %d changes, and %d receipts", added, imports)
		}
		changeOnLaptop(s, "book", func(m *client.Manuscript) { m.Insert(m.Len(), " Typed.") })
		s.Do(200, s.Admin, "PUT", content+"markdown", file)
		if got := readBook(s).Text(); strings.Count(got, "added") != 400 || !strings.HasSuffix(got, " Typed.") {
			t.Fatalf("with %d changes before a repeat, the book has %d after it", added, strings.Count(got, "added"))
		}
	}
	if outcomes[0] < 3 || outcomes[400] == 0 { // two versions, and two records of its commit
		t.Errorf("the outcomes are %v", outcomes)
	}
}

func TestAFileWhoseImportsAreForgottenIsRefusedOnce(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", content+"markdown", "The minister spoke.")
	file := replaceEach(t, exportAs(s, "markdown"), "The ", "The corrupt ")
	mustImport(t, s, "", file, "")
	removeWords(s, "corrupt ")
	for range manuscriptlog.MaxReceipts {
		other := s.Importer("book")
		allSucceed(t, other.EndImport(manuscriptlog.Receipt{File: 1, Expires: 1 << 40}))
		other.Leave()
		other.Until(func(s replica.Status) bool { return s.Left })
		other.HangUp()
	}
	base := refusal(t, s, problem.Repeat, "", file, "").Base
	mustImport(t, s, "", replaceEach(t, exportAs(s, "markdown"), "spoke", "sang"), "")
	mustImport(t, s, "", file, base)
	expectBook(t, s, "The corrupt minister sang.")
}

func TestTheSameChangeUnderAFreshETagIsNoRepeat(t *testing.T) {
	s := start(t, 1)
	mustImport(t, s, "", "The minister spoke.", "")
	var tags []string
	for range 3 {
		_, tag := s.Export("book")
		tags = append(tags, tag)
		mustImport(t, s, "", "The corrupt minister spoke.", tag)
		removeWords(s, "corrupt ")
		for _, tag := range tags {
			refusal(t, s, problem.Repeat, "", "The corrupt minister spoke.", tag)
		}
	}
	if want := `"` + readBook(s).Digest() + `"`; tags[0] != want {
		t.Errorf("the first ETag is %s, and not %s", tags[0], want)
	}
}

func TestAFileThatRelease11HasImportedIsJudgedByItsNotes(t *testing.T) {
	for name, finished := range map[string]bool{"it was finished": true, "it broke off": false} {
		t.Run(name, func(t *testing.T) {
			s := start(t, 1)
			changeOnLaptop(s, "book", func(m *client.Manuscript) { m.Insert(0, "\nThe minister spoke.\nNobody listened.") })
			stamp := readBook(s).Digest()
			file := string(apitest.Must(convert.Markdown.Restamp([]byte(exportAs(s, "markdown")), stamp, "")))
			file = replaceEach(t, file, "The ", "The corrupt ", "Nobody", "Somebody")
			allSucceed(t, s.Servers[0].Versions("book").Update(s.Ctx, func(set *versions.Set) error {
				body := delta.Delta{{Insert: "\nThe corrupt minister spoke.\nNobody listened."}}
				set.Note("used", stamp)
				set.Note(stamp, 0, "begun")
				if finished {
					set.Note(stamp, "body", body.Digest())
				}
				_, err := set.Add(versions.Version{Reason: versions.Export, Expires: time.Now().Add(time.Hour)}, body)
				return err
			}))
			if !finished {
				refusal(t, s, problem.Repeat, "", file, "")
				return
			}
			mustImport(t, s, "", file, "") // its first word has been taken back since
			expectBook(t, s, "The minister spoke.\nSomebody listened.")
		})
	}
}

func TestAFileThatHasLostItsVersionCanBeGivenOne(t *testing.T) {
	s := start(t, 1)
	mustImport(t, s, "", "The old man slept by the sea.", "")
	exportAs(s, "markdown")
	removeWords(s, "old ")
	const file = "The old man slept by the lake."
	refusal(t, s, problem.NoVersion, "", file, "")
	id := apitest.JSON[api.Versions](s.Do(200, s.Admin, "GET", "manuscripts/book/versions", "")).Versions[0].ID
	if status, _ := s.Import(0, "book", "", file, fmt.Sprint(id+1)); status != 412 {
		t.Errorf("with a version that there is not, it gets %d", status)
	}
	for range 2 {
		mustImport(t, s, "", file, fmt.Sprint(id))
		expectBook(t, s, "The man slept by the lake.")
	}
}

// A browser cannot write a new stamp into a file.
func TestASenderIsAskedWhichEarlierFileItHasEditedFurther(t *testing.T) {
	s := start(t, 1)
	mustImport(t, s, "", "One is here.\n\nTwo is here.", "")
	export := exportAs(s, "markdown")
	const anns, bens = "ask=true&with_version=true&file_name=ann.md", "ask=true&with_version=true&file_name=ben.md"
	choose := func(query, file string, want ...string) []problem.Earlier {
		t.Helper()
		earlier := refusal(t, s, problem.WhichFile, query, file, "").Earlier
		var names []string
		for _, e := range earlier {
			names = append(names, e.Name)
		}
		if fmt.Sprint(names) != fmt.Sprint(want) {
			t.Fatalf("it offers %v, and not %v", names, want)
		}
		return earlier
	}
	added := replaceEach(t, export, "One is here.", "One is here. It rained.")
	for range 2 { // a repeat needs no question
		mustImport(t, s, anns, added, "")
	}
	other := replaceEach(t, export, "Two", "Twenty")
	choose(bens, other, "ann.md")
	mustImport(t, s, "file_name=ben.md", other, "")
	expectBook(t, s, "One is here. It rained.\nTwenty is here.")

	reworded := replaceEach(t, added, "rained", "snowed")
	mustImport(t, s, anns, reworded, choose(anns, reworded, "ben.md", "ann.md")[1].Base)
	expectBook(t, s, "One is here. It snowed.\nTwenty is here.")
	mustImport(t, s, anns, export, choose(anns, export, "ann.md", "ben.md")[0].Base)
	expectBook(t, s, "One is here.\nTwenty is here.")
	mustImport(t, s, anns, added, choose(anns, added, "ann.md", "ben.md")[0].Base)
	expectBook(t, s, "One is here. It rained.\nTwenty is here.")

	// Somebody else's file cannot be one of these.
	s.Do(200, s.Token("cyd", grants{"book": auth.Write}), "PUT", content+"markdown&ask=true", export)
}

func TestAFileWithNoVersionCanBeEditedFurtherInABrowser(t *testing.T) {
	s := start(t, 1)
	const query = "ask=true&with_version=true&file_name=mine.md"
	mustImport(t, s, query, "The old man slept by the sea.", "")
	removeWords(s, "old ")
	const file = "The old man slept by the lake."
	refusal(t, s, problem.NoVersion, "ask=true&file_name=another.md", file, "")
	mustImport(t, s, query, file, refusal(t, s, problem.WhichFile, query, file, "").Earlier[0].Base)
	expectBook(t, s, "The man slept by the lake.")
}

func TestAWordFileThatIsEditedFurtherInABrowserCanReopenWhatItHadResolved(t *testing.T) {
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", content+"html", `The <span data-comment="c1">old man</span> slept.`)
	addCommentLines(s, `{"thread":"c1","id":"a","at":1600000000000,"by":"Ann","text":"How old?"}`)
	export := exportAs(s, "docx")
	const query = "format=docx&ask=true&with_version=true"
	if mustImport(t, s, query, editWordPart(t, export, "commentsExtended", `done="0"`, `done="1"`), ""); !bookThreads(s)[0].Resolved {
		t.Fatal("the thread is not resolved")
	}
	mustImport(t, s, query, export, refusal(t, s, problem.WhichFile, query, export, "").Earlier[0].Base)
	if threads := bookThreads(s); len(threads) != 1 || threads[0].Resolved {
		t.Errorf("the threads are %+v", threads)
	}
}

func TestErasingVersionsErasesWhatIsKnownOfTheirFiles(t *testing.T) {
	t.Parallel()
	st := new(store.Memory)
	s := apitest.New(t, 1).Start(server.Config{Store: st, Partitions: 1, KeepVersions: time.Hour})
	for _, path := range []string{"versions/1", "versions"} {
		mustImport(t, s, "force=true&with_version=true&file_name=confidential.md", "Draft for "+path, "")
		hasName := func() bool {
			return slices.ContainsFunc(apitest.Must(st.Read(s.Ctx, versionsOfBook, 0)), func(r store.Record) bool { return bytes.Contains(r.Data, []byte("confidential")) })
		}
		before := hasName()
		if s.Do(204, s.Admin, "DELETE", "manuscripts/book/"+path, ""); !before || hasName() {
			t.Errorf("the file's name was stored: %v, and is after deleting %s: %v", before, path, hasName())
		}
	}
}

func TestExportingAgainGivesTheSameFileAndStoresNothing(t *testing.T) {
	s, first := withCommentedYear(t)
	stored := func() int { return apitest.Must(s.Servers[0].Versions("book").Summary(s.Ctx)).Bytes }
	exportAs(s, "html") // which may prolong the version
	before := stored()
	if again := exportAs(s, "html"); again != first || stored() != before {
		t.Errorf("the files are %q and %q, and the versions have grown by %d bytes", first, again, stored()-before)
	}
}

func TestAChangeThatWasTakenBackStaysSoHoweverManyCopiesFollow(t *testing.T) {
	s := start(t, 1)
	var book strings.Builder
	for i := range 70 {
		fmt.Fprintf(&book, "Line%d. is here.\n\n", i)
	}
	mustImport(t, s, "", book.String(), "")
	export := exportAs(s, "markdown")
	first := replaceEach(t, export, "Line0.", "Line0. corrupt")
	mustImport(t, s, "", first, "")
	removeWords(s, " corrupt")
	for i := 1; i < 65; i++ {
		copied := export
		if i == 20 {
			copied = first
		}
		mustImport(t, s, "", replaceEach(t, copied, fmt.Sprint("Line", i, "."), fmt.Sprint("Line", i, ". too")), "")
	}
	refusal(t, s, problem.Repeat, "", replaceEach(t, first, "Line69.", "Line69. too"), "")
	if got := readBook(s).Text(); strings.Contains(got, "corrupt") || strings.Count(got, "too") != 64 {
		t.Errorf("the book reads %q", got)
	}
}

// The file moves a paragraph past one in which a co-editor has typed. Merging it with its own result is a conflict.
func TestAnImportThatWasMergedCanBeRepeated(t *testing.T) {
	s := start(t, 1)
	mustImport(t, s, "", "one two three\n\nfour five\n\nsix seven eight\n\nnine ten", "")
	file := replaceEach(t, exportAs(s, "markdown"), "one two three\n\n", "", "nine ten", "one two three\n\nnine ten")
	changeOnLaptop(s, "book", func(m *client.Manuscript) { m.Insert(strings.Index(m.Text(), " eight"), " and") })
	const want = "four five\nsix seven and eight\none two three\nnine ten"
	for range 2 {
		if lost := apitest.JSON[api.Imported](s.Do(200, s.Admin, "PUT", content+"markdown", file)).Lost; len(lost) > 0 {
			t.Errorf("it lists %q", lost)
		}
		expectBook(t, s, want)
	}
	changeOnLaptop(s, "book", func(m *client.Manuscript) { m.Insert(m.Len(), " eleven") })
	mustImport(t, s, "", file, "")
	expectBook(t, s, want+" eleven")
}
