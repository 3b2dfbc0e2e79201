package blocks

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/url"
	"strings"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/textdiff"
)

// jsonPrefix starts a string that holds a value which a Delta could not: an array, an object or null.
const jsonPrefix = "json:"

// marshal writes JSON as JavaScript does, with objects' keys sorted.
func marshal(v any) (string, error) {
	var b bytes.Buffer
	encoder := json.NewEncoder(&b)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(v)
	return strings.TrimSuffix(b.String(), "\n"), err
}

// encodeValue returns an attribute as the value of a mark.
func encodeValue(v any) (string, error) {
	if s, ok := v.(string); ok && !strings.HasPrefix(s, jsonPrefix) {
		return delta.Quote(s), nil
	}
	written, err := marshal(v)
	if err != nil {
		return "", err
	}
	if strings.ContainsRune(`"[{n`, rune(written[0])) {
		return delta.Quote(jsonPrefix + written), nil
	}
	return written, nil
}

// decodeValue is the inverse of encodeValue. What is not sound JSON is taken as a string.
func decodeValue(value string) (v any) {
	if json.Unmarshal([]byte(value), &v) != nil {
		return value
	}
	if s, ok := v.(string); ok && strings.HasPrefix(s, jsonPrefix) {
		if json.Unmarshal([]byte(s[len(jsonPrefix):]), &v) != nil {
			return s
		}
	}
	return v
}

// stringIn returns a mark's value if that is a string, and otherwise "".
func stringIn(marks delta.Attributes, typ string) (s string) {
	if value := marks.Get(typ, ""); value != "" {
		json.Unmarshal([]byte(value), &s)
	}
	return s
}

// isStructure reports whether a mark describes a block or an inline node, and is not formatting.
func isStructure(typ string) bool { return textdiff.IsStructure(typ) }

const markPrefix = "mark:"

// storedMarkType renames a schema's mark if its name would be mistaken for something else.
// The binding has done so itself for a schema's own comments and tracked changes, which only it can tell from Stet's.
func storedMarkType(name string) string {
	if own, renamed := strings.CutPrefix(name, markPrefix); renamed && (overlapping[own] || own == "dropped") {
		return name
	}
	if isStructure(name) || strings.Contains(name, ".") || strings.HasPrefix(name, markPrefix) {
		return markPrefix + strings.ReplaceAll(name, ".", "%2E")
	}
	return name
}

// markTypeOf undoes only what storedMarkType does, so that "mark:link" cannot pass for a link.
func markTypeOf(stored string) string {
	if name, renamed := strings.CutPrefix(stored, markPrefix); renamed {
		if name = strings.ReplaceAll(name, "%2E", "."); storedMarkType(name) != name {
			return name
		}
	}
	return stored
}

// escapeType percent-encodes a container's type as JavaScript's encodeURIComponent does.
func escapeType(typ string) string {
	var out strings.Builder
	for _, c := range []byte(typ) {
		if isAlphanumeric(c) || strings.IndexByte("-_.!~*'()", c) >= 0 {
			out.WriteByte(c)
		} else {
			fmt.Fprintf(&out, "%%%02X", c)
		}
	}
	return out.String()
}

func isAlphanumeric(c byte) bool {
	return 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9'
}

// A pathStep is one container in a block's path.
type pathStep struct{ typ, id string }

// parsePath skips the steps that are malformed or too deep.
func parsePath(path string) (steps []pathStep) {
	for part := range strings.SplitSeq(path, "/") {
		escaped, id, _ := strings.Cut(part, ":")
		typ, err := url.PathUnescape(escaped)
		if err == nil && typ != "" && typ != "text" && isID(id) && len(steps) < MaxDepth {
			steps = append(steps, pathStep{typ, id})
		}
	}
	return steps
}

func isID(id string) bool {
	for _, c := range []byte(id) {
		if !isAlphanumeric(c) {
			return false
		}
	}
	return id != ""
}
