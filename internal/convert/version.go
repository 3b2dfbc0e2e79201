package convert

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/stetsync/stet/internal/convert/docx"
)

// An exported file can say which version of the manuscript it is, so that importing it later undoes nobody's work.

// That is a digest, and then what tells the file from other exports of the same text; see package importer.
const versionPattern = `[0-9a-f]{32}(?:\.[0-9]{1,9}|\.i[0-9]{1,18}(?:\.[0-9a-f]{16})?)?`

var wellFormedVersion = regexp.MustCompile(`^` + versionPattern + `$`)

// In Markdown and HTML that is a comment on the last line. A file that was cut short has therefore lost it.
var versionComment = regexp.MustCompile(`(?m)(?:^|\r)[ \t]*<!-- stet version (` + versionPattern + `) -->[ \t]*(?:\r\n?|$\n?)`)

func appendVersionComment(file []byte, version string) []byte {
	if version == "" {
		return file
	}
	return fmt.Appendf(file, "\n<!-- stet version %s -->\n", version)
}

// cutVersionComment returns a file without its last such comment, and the version in that.
func cutVersionComment(file []byte) (rest []byte, version string) {
	last := bytes.LastIndex(file, []byte("<!-- stet version "))
	if last < 0 {
		return file, ""
	}
	before, tail := file[:max(last-1, 0)], file[max(last-1, 0):]
	found := versionComment.FindSubmatchIndex(tail)
	if found == nil {
		return file, ""
	}
	return slices.Concat(before, tail[:found[0]], tail[found[1]:]), string(tail[found[2]:found[3]])
}

func versionInComment(file []byte) string {
	_, version := cutVersionComment(file)
	return version
}

func versionInJSON(file []byte) string {
	var wrapper struct {
		Version string `json:"stetVersion"`
	}
	json.Unmarshal(file, &wrapper) // a bare array has none, and Parse reports any real error
	return wrapper.Version
}

// Restamp returns a file that names a version with another in its place, and all else as it was. The base is that of
// its comments, encoded.
func (f *Format) Restamp(file []byte, version, base string) ([]byte, error) {
	if f == Word {
		return docx.Restamp(file, version, base)
	}
	// The same digits may be in the text too. The stamp is last in Markdown and HTML, and first in JSON as we write it.
	for _, between := range []string{"", "\x00"} { // the second spells it in UTF-16, of either order
		spell := func(s string) []byte { return []byte(strings.Join(strings.Split(s, ""), between)) }
		old := spell(f.Version(file))
		for _, at := range []int{bytes.LastIndex(file, old), bytes.Index(file, old)} {
			if at < 0 || len(old) == 0 {
				break
			}
			if stamped := slices.Concat(file[:at], spell(version), file[at+len(old):]); f.Version(stamped) == version {
				return stamped, nil
			}
		}
	}
	return nil, errors.New("its version cannot be found")
}
