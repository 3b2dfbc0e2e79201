package main

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/convert"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/server"
)

// A desk has a server with a book on it, a co-editor of that book, and an empty working directory.
type desk struct {
	*apitest.Site
	t        *testing.T
	coEditor *client.Laptop
}

func newDesk(t *testing.T) desk {
	s := apitest.New(t, 1).Start(server.Config{KeepVersions: time.Hour})
	t.Chdir(t.TempDir())
	t.Setenv("STET_SERVER", s.URLs[0])
	t.Setenv("STET_TOKEN", s.Admin)
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "It was teh best of times.\n\nIt was the worst of times.\n")
	return desk{s, t, s.Laptop(client.Options{})}
}

// expect runs a command line. Its output must contain want, which starts with "error" if it is to fail.
func (d desk) expect(line, want string) {
	d.t.Helper()
	got := operate(line)
	if strings.HasPrefix(got, "error") != strings.HasPrefix(want, "error") || !strings.Contains(got, strings.TrimPrefix(want, "error: ")) {
		d.t.Fatalf("stet %s:\n%s\nlacks %q", line, got, want)
	}
}

func (d desk) editFile(name, old, new string) {
	os.WriteFile(name, []byte(strings.Replace(string(apitest.Must(os.ReadFile(name))), old, new, 1)), 0o600)
}

func (d desk) coEdit(before, words string) {
	m := d.Synced(d.coEditor, "book")
	m.Insert(strings.Index(m.Text(), before), words)
	d.Synced(d.coEditor, "book")
}

func TestAnImportKeepsWhatACoEditorSavedAfterTheExport(t *testing.T) {
	for _, format := range []string{"markdown", "html", "prosemirror", "delta"} {
		d := newDesk(t)
		os.WriteFile("f", []byte(operate("export book --format "+format)), 0o600)
		d.coEdit("worst", "very ")
		d.editFile("f", "teh", "the")
		d.expect("import book f --format "+format, "merged")
		d.expect("import book f --format "+format, "0 inserted, 0 deleted")
		d.expect("export book", "It was the best of times.\n\nIt was the very worst of times.\n")
		d.editFile("f", "the best", "teh best")
		d.expect("import book f --format "+format, "merged")
		d.expect("export book", "It was teh best of times.\n\nIt was the very worst of times.\n")
	}
}

func TestAnEmptyPipeDestroysNothing(t *testing.T) {
	d := newDesk(t)
	root.SetIn(strings.NewReader(""))
	defer root.SetIn(nil)
	d.expect("import book -", "error: no text to import")
	d.expect("import other -", "error: no text to import")
	d.expect("stat other", "error: no manuscript")
	d.expect("export book", "best of times")
	d.expect("import book - --force", "has 0 characters")
}

func TestDeletingMostOfAManuscriptNeedsForce(t *testing.T) {
	d := newDesk(t)
	d.expect("export book f.md", "")
	d.editFile("f.md", "best of times.\n\nIt was the worst of times.", "end.")
	d.expect("import book f.md", "error: would delete")
	d.expect("import book f.md --force", "deleted")
}

func TestForceDoesNotOverrideNewerWork(t *testing.T) {
	d := newDesk(t)
	d.expect("export book f.md", "")
	d.coEdit("teh", "quite ")
	d.editFile("f.md", "teh", "hardly the")
	d.expect("import book f.md --force", "error: has changed since")
	d.expect("import book f.md --base *", "deleted")
	d.expect("export book", "It was hardly the best")
}

func TestAFileOfOnesOwnCanBeImportedAgainAndAgain(t *testing.T) {
	d := newDesk(t)
	os.WriteFile("f.md", []byte("Call me Ishmael.\n"), 0o600)
	d.expect("import book f.md", "error: does not say which version")
	d.expect("import whale f.md", "inserted")
	d.editFile("f.md", "Ishmael", "Ishmael, please")
	d.expect("import whale f.md", "8 inserted")
	d.editFile("f.md", ", please", "")
	d.expect("import whale f.md", "8 deleted")
}

func TestANewExportOfTheSameTextForgetsTheLastImport(t *testing.T) {
	d := newDesk(t)
	d.expect("versions save book First", "Version 1")
	for range 2 {
		d.expect("export book f.md", "")
		d.editFile("f.md", "teh", "the")
		d.expect("import book f.md", "")
		d.expect("export book", "It was the best")
		d.expect("versions restore book 1", "")
	}
}

func TestAWordFileCanBeImportedAgainAndAgain(t *testing.T) {
	d := newDesk(t)
	// inWord changes the file as Word would, which keeps its properties.
	inWord := func(change func(*document.Document)) {
		file := apitest.Must(convert.Word.Parse(apitest.Must(os.ReadFile("f.docx"))))
		change(file)
		os.WriteFile("f.docx", convert.Word.Render(file), 0o640)
	}
	replace := func(old, new string) func(*document.Document) {
		return func(file *document.Document) {
			for i, op := range file.Text {
				file.Text[i].Insert = strings.Replace(op.Insert, old, new, 1)
			}
		}
	}
	d.expect("export book f.docx", "")
	os.Chmod("f.docx", 0o640)
	inWord(replace("teh", "the"))
	inWord(func(file *document.Document) {
		file.Text = delta.Compose(file.Text, delta.Delta{{Retain: 1}, {Retain: 2, Attributes: delta.Attributes{{Type: "comment", Name: "c", Value: "true"}}}})
		file.Threads = []document.Thread{{ID: "c", Remarks: []document.Remark{{By: "Ann", Text: "Libel?", At: time.Now()}}}}
	})
	d.expect("import book f.docx", "inserted")
	if mode := apitest.Must(os.Stat("f.docx")).Mode().Perm(); mode != 0o640 {
		t.Errorf("the file's mode is now %v", mode)
	}

	comments := d.Synced(d.coEditor, "book/comments")
	if !strings.Contains(comments.Text(), "Libel?") {
		t.Fatalf("the comments are %q", comments.Text())
	}
	comments.Delete(0, comments.Len())
	d.Synced(d.coEditor, "book/comments")
	inWord(replace("the best", "teh best"))
	d.expect("import book f.docx", "inserted")
	d.expect("export book", "teh best")
	if got := d.Synced(d.coEditor, "book/comments").Text(); got != "" {
		t.Errorf("the deleted comment is back: %s", got)
	}
}

func TestAConflictCanBeSuggested(t *testing.T) {
	d := newDesk(t)
	d.expect("export book f.md", "")
	d.coEdit("teh", "quite ")
	d.editFile("f.md", "teh", "hardly the")
	d.expect("import book f.md", "error: --suggest")
	d.expect("import book f.md --suggest", " 10 suggested, 9 struck out")
	d.expect("import book f.md --suggest", " 0 suggested, 0 struck out")
	d.expect("export book", ">hardly the</ins>")
}
