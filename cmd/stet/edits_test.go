package main

import (
	"os"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/api/apitest"
)

func TestAWordIsSuggestedInOneSectionAndAccepted(t *testing.T) {
	d := newDesk(t)
	d.Do(200, d.Admin, "PUT", "manuscripts/book/content?force=true", "# One\n\nteh cat\n\n# Two\n\nA dog")
	write := func(edits string) { apitest.Must(0, os.WriteFile("edits.json", []byte(edits), 0o600)) }
	write(`[{"quote":"teh","replace":"the","bold":true}]`)
	d.expect("edit book edits.json", `error: not a JSON list of edits (json: unknown field "bold")`)
	write("\ufeff" + `[{"quote":"teh","replace":"the"}]`) // as Windows saves it
	id := strings.TrimSpace(strings.TrimPrefix(operate("edit book edits.json --suggest"), "applied"))
	d.expect("suggestions book", id)
	write(`[{"suggestion":"` + id + `","verdict":"accept"}]`)
	d.expect("edit book edits.json", "applied")
	d.expect("outline book", `"Two"`)
	if got := operate("export book --section One"); got != "# One\n\nthe cat\n" {
		t.Errorf("the section is %q", got)
	}
	d.Eventually("the feed has it", func() bool { return strings.Contains(operate("changes"), "book") })
}

func TestAnImportIsReverted(t *testing.T) {
	d := newDesk(t)
	d.expect("export book f.md", "")
	d.editFile("f.md", "worst", "wurst")
	d.expect("import book f.md", "inserted")
	d.coEdit("best", "very ")
	d.expect("versions list book", "before an import")
	d.expect("versions revert book 2 --dry-run", "would have")
	d.expect("versions revert book 2", "To take this back")
	d.expect("export book", "It was teh very best of times.\n\nIt was the worst of times.\n")
}
