package main

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/convert"
)

func hasFailed(output string) bool { return strings.HasPrefix(output, "error") }

func importBook(s *apitest.Site) string {
	return s.Do(200, s.Admin, "GET", "manuscripts/book/content", "")
}

func putFile(t *testing.T, name, content string) {
	t.Helper()
	if err := os.WriteFile(name, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
}

// A placeholder such as "<title>" in a Markdown file must not take the rest of the book with it.
func TestATagInMarkdownProseDoesNotSwallowTheRest(t *testing.T) {
	for _, tag := range []string{"<title>", "<style>", "<template>"} {
		t.Run(strings.Trim(tag, "<>"), func(t *testing.T) {
			d := newDesk(t)
			putFile(t, "f.md", "# One\n\nIt was the best of times.\n\nIt was the worst of times.\n\n# Two\n\nThe last words.\n")
			d.expect("import book f.md --force", "inserted")
			d.expect("export book f.md", "")
			d.editFile("f.md", "# Two", "# Two: "+tag)
			if got := operate("import book f.md"); !strings.Contains(importBook(d.Site), "The last words.") {
				t.Errorf("the import printed %q, and the book now reads %q", got, importBook(d.Site))
			}
		})
	}
}

// One export goes to two readers. Each sends it back under the same name, and each file is imported as it arrives.
func TestASecondCopyOfAnExportUndoesNothing(t *testing.T) {
	d := newDesk(t)
	d.expect("export book draft.md", "")
	sent := string(apitest.Must(os.ReadFile("draft.md")))

	putFile(t, "draft.md", strings.Replace(sent, "teh best", "the very best", 1))
	d.expect("import book draft.md", "inserted")
	putFile(t, "draft.md", strings.Replace(sent, "worst of times", "worst of all times", 1))
	got := operate("import book draft.md")

	book := importBook(d.Site)
	if !strings.Contains(book, "the very best") {
		t.Errorf("the first reader's change is gone: the import printed %q, and the book reads %q", got, book)
	}
	if !strings.Contains(book, "worst of all times") && !hasFailed(got) {
		t.Errorf("the second reader's change is dropped: the import printed %q, and the book reads %q", got, book)
	}
}

func TestAnOldExportDoesNotRefillAManuscriptThatWasEmptied(t *testing.T) {
	d := newDesk(t)
	d.expect("export book f.md", "")
	m := d.Synced(d.coEditor, "book")
	m.Delete(0, m.Len())
	d.Synced(d.coEditor, "book")

	if got := operate("import book f.md"); strings.Contains(importBook(d.Site), "times") {
		t.Errorf("an unchanged export has undone the deletion: it printed %q", got)
	}

	// An export must still be able to start another manuscript.
	d.expect("import other f.md", "inserted")
}

// The shell writes the file, as in "stet export book > f.md", so the command cannot remove f.md.stet.
func TestAFreshExportThroughThePipeIsImportedInFull(t *testing.T) {
	d := newDesk(t)
	d.expect("versions save book First", "Version 1")
	for round := range 2 {
		putFile(t, "f.md", operate("export book"))
		d.editFile("f.md", "teh", "the")
		got := operate("import book f.md")
		if !strings.Contains(importBook(d.Site), "the best") && (round == 0 || !hasFailed(got)) {
			t.Errorf("import %d succeeded without making the file's change. It printed: %s", round+1, got)
		}
		d.expect("versions restore book 1", "")
	}
}

// Backups are called NAME.stet in the documents, and so is the record of an import of the file NAME.
func TestAnImportDoesNotOverwriteAnotherFile(t *testing.T) {
	d := newDesk(t)
	d.expect("backup book.stet", "Backed up 1")
	backup := apitest.Must(os.ReadFile("book.stet"))
	putFile(t, "book", "Call me Ishmael.\n")
	operate("import whale book")
	if now := apitest.Must(os.ReadFile("book.stet")); !bytes.Equal(now, backup) {
		t.Errorf("the backup book.stet now holds %q", now)
	}
}

func TestAFileThatWasTriedInAnotherManuscriptStillMergesIntoItsOwn(t *testing.T) {
	d := newDesk(t)
	d.expect("export book f.md", "")
	d.coEdit("worst", "very ")
	d.editFile("f.md", "teh", "the")
	d.expect("import trial f.md", "inserted")
	for _, change := range [][2]string{{"best", "finest"}, {"finest", "fairest"}} {
		d.editFile("f.md", change[0], change[1])
		d.expect("import trial f.md", "inserted")
		d.expect("import book f.md", "merged")
		if got, want := importBook(d.Site), "It was the "+change[1]+" of times.\n\nIt was the very worst of times.\n"; got != want {
			t.Errorf("it reads %q", got)
		}
	}
}

// Release 1.0 left the stamp as it was, and kept the file's version in FILE.stet.
func TestAFileThatReleaseOneImportedUndoesNoNewerWork(t *testing.T) {
	d := newDesk(t)
	d.expect("export book f.md", "")
	stamp := func() string { return convert.Markdown.Version(apitest.Must(os.ReadFile("f.md"))) }
	exported := stamp()
	d.coEdit("worst", "very ")
	d.expect("export book f.md", "")
	imported := stamp()
	d.editFile("f.md", imported, exported)
	putFile(t, "f.md.stet", fmt.Sprintf(`{"manuscript":"book","exported":%q,"version":%q}`, exported, imported))
	m := d.Synced(d.coEditor, "book")
	m.Delete(strings.Index(m.Text(), "very "), len("very "))
	d.Synced(d.coEditor, "book")

	d.editFile("f.md", "teh", "the")
	d.expect("import book f.md", "error: --base "+imported)
	d.expect("import book f.md --base "+imported, "merged")
	d.editFile("f.md", "best", "finest")
	d.expect("import book f.md", "inserted")
	if got := importBook(d.Site); got != "It was the finest of times.\n\nIt was the worst of times.\n" {
		t.Errorf("it reads %q", got)
	}
}
