package convert

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
)

// An exported file can say which version of the manuscript it is, so that importing it later undoes nobody's work.

var wellFormedVersion = regexp.MustCompile(`^[0-9a-f]{32}$`)

// In Markdown and HTML that is a comment on the last line. A file that was cut short has therefore lost it.
var versionComment = regexp.MustCompile(`(?m)^<!-- stet version ([0-9a-f]{32}) -->\r?$\n?`)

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
