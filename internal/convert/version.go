package convert

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
)

// An exported file can say which version of the manuscript it is, so that importing it later undoes nobody's work.

// In Markdown and HTML that is a comment on the last line. A file that was cut short has therefore lost it.
var versionComment = regexp.MustCompile(`(?m)^\n?<!-- stet version ([0-9a-f]{32}) -->\r?$\n?`)

// WithVersion adds a version to what Render returned.
func (f *Format) WithVersion(body []byte, version string) []byte {
	if f == Delta {
		return fmt.Appendf(nil, `{"stetVersion":%q,"ops":%s}`+"\n", version, bytes.TrimSpace(body))
	}
	return fmt.Appendf(body, "\n<!-- stet version %s -->\n", version)
}

// CutVersion returns a file without its version, and that version, or "" if it has none.
func (f *Format) CutVersion(body []byte) (rest []byte, version string) {
	if f == Delta {
		var wrapper struct {
			Version string `json:"stetVersion"`
		}
		json.Unmarshal(body, &wrapper) // a bare array has none, and Parse reports any real error
		return body, wrapper.Version
	}
	last := bytes.LastIndex(body, []byte("<!-- stet version "))
	if last < 0 {
		return body, ""
	}
	from := max(last-len("\n\n"), 0)
	found := versionComment.FindSubmatchIndex(body[from:])
	if found == nil {
		return body, ""
	}
	return slices.Concat(body[:from+found[0]], body[from+found[1]:]), string(body[from+found[2] : from+found[3]])
}
