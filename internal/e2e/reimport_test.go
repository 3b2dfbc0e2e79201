package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/lab/rig"
)

// The answer to an import is lost, so its sender repeats it. Meanwhile a co-editor has deleted what it added.
func TestARepeatedImportUndoesNoNewerWork(t *testing.T) {
	t.Parallel()
	s, book := startTwoServers(t, 1, 1), manuscriptPath("novel")
	s.want(200, 0, "PUT", book+"/content", "The minister spoke at length.\n\nNobody listened.")
	exported := s.want(200, 0, "GET", book+"/content?with_version=true", "")
	file := strings.Replace(exported.body, "The minister", "The corrupt minister", 1)
	s.want(200, 0, "PUT", book+"/content", file, "If-Match", exported.etag)

	s.open("lawyer", "novel").remove(t, "corrupt ")

	again := s.call(1, "PUT", book+"/content", file, "If-Match", exported.etag)
	if text := s.want(200, 1, "GET", book+"/content", "").body; strings.Contains(text, "corrupt") {
		t.Errorf("repeating the import got %d, and brought back a word that was deleted since: %q", again.status, text)
	}
}

// The file is older than the deletion of all the text, or of the manuscript.
func TestAnOldFileUndoesNoDeletion(t *testing.T) {
	t.Parallel()
	s := startTwoServers(t, 1, 1)
	for _, name := range []string{"emptied", "deleted"} {
		book := manuscriptPath(name)
		s.want(200, 0, "PUT", book+"/content", "A libel.")
		file := s.want(200, 0, "GET", book+"/content?with_version=true", "")
		if name == "emptied" {
			s.open("lawyer", name).remove(t, "A libel.")
		} else {
			s.want(204, 0, "DELETE", book, "")
		}
		again := s.call(0, "PUT", book+"/content", file.body, "If-Match", file.etag)
		if strings.Contains(s.call(0, "GET", book+"/content", "").body, "libel") {
			t.Errorf("an unchanged file from before the manuscript was %s got %d, and its text is back", name, again.status)
		}
	}
}

// A server is killed during a long import, and the sender repeats that through another. Nobody else edits.
func TestAnInterruptedImportCanBeFinished(t *testing.T) {
	t.Parallel()
	s, book := startTwoServers(t, 1, 1), manuscriptPath("novel")
	content := book + "/content?format=delta"
	s.want(200, 1, "PUT", content, `[{"insert":"Chapter one."}]`)
	exported := s.want(200, 1, "GET", content+"&with_version=true", "")
	var text strings.Builder
	text.WriteString("Chapter one.")
	for n := range 100_000 {
		fmt.Fprintf(&text, `\nThis is paragraph number %d.`, n)
	}
	file := `[{"insert":"` + text.String() + `"}]`

	edits := func() (n int) {
		_, rest, _ := strings.Cut(s.want(200, 1, "GET", book, "").body, `"edits_since_cut":`)
		fmt.Sscanf(rest, "%d", &n)
		return n
	}
	before, first := edits(), make(chan siteAnswer, 1)
	go func() { first <- s.call(0, "PUT", content, file, "If-Match", exported.etag) }()
	for len(first) == 0 && edits() <= before {
		time.Sleep(time.Millisecond)
	}
	rig.Kill(s.Servers[0])
	t.Log("the import got", (<-first).status)

	again := s.call(1, "PUT", content, file, "If-Match", exported.etag)
	if got := s.want(200, 1, "GET", content, "").body; !strings.Contains(got, file) {
		t.Errorf("the repeat got %d %.110s; the manuscript has %d bytes of %d, and ends %s", again.status, again.body, len(got), len(file), got[max(0, len(got)-40):])
	}
}
