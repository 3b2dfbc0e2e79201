package convert

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
)

// Each release's own code has exported the chapter, in every format, into testdata.
func TestFilesThatEarlierReleasesExportedStillImport(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"1.0", "1.1"} {
		dir := filepath.Join("testdata", "exported-by-"+release)
		base := must(Delta.Parse(must(os.ReadFile(filepath.Join(dir, Delta.Name))))).Text
		current := delta.Compose(base, delta.Delta{{Retain: len("\nOne")}, {Insert: " more"}})
		for _, f := range formats {
			body := must(os.ReadFile(filepath.Join(dir, f.Name)))
			file := must(f.Parse(body))
			if patch := must(f.Patch(base, nil, file)); len(patch) > 0 || file.Version != base.Digest() {
				t.Errorf("%s, %s: it has the version %q, and changes %v", release, f.Name, file.Version, patch)
			}
			edited := []byte(strings.Replace(string(body), "Copies", "Sales", 1))
			if f == Word {
				edited = replaceInWord(body, "Copies", "Sales")
			}
			file = must(f.Parse(edited))
			patch := must(MergeFile(base, delta.Compose(base, must(f.Patch(base, nil, file))), current, file))
			if got := delta.Compose(current, patch).Text(); got != strings.Replace(current.Text(), "Copies", "Sales", 1) {
				t.Errorf("%s, %s: it reads %q", release, f.Name, got)
			}
		}
	}
}

func replaceInWord(file []byte, old, new string) []byte {
	return rezip(file, "word/document.xml", func(xml string, w io.Writer) { io.WriteString(w, strings.Replace(xml, old, new, 1)) })
}
