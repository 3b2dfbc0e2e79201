package links

import (
	"encoding/json"
	"strings"

	"github.com/stetsync/stet/delta"
)

// A Rule reports whether an attribute of a node or a mark is safe.
type Rule func(name string, value any) bool

// MayHoldObject is a quick test. If it is false, WithSafeJSON has nothing to look into.
func MayHoldObject(a delta.Attribute) bool {
	return strings.Contains(a.Value, "{") || strings.Contains(a.Value, `\u`) || strings.Contains(a.Name, "{")
}

// JSONIn decodes a mark's value that holds an array, an object or null. docs/blocks.md says how those are stored.
func JSONIn(typ, value string) (decoded any, ok bool) {
	var s string
	if json.Unmarshal([]byte(value), &s) != nil || value == "null" {
		return decodeJSON(value)
	}
	written, marked := strings.CutPrefix(s, "json:")
	if !marked && !strings.Contains(typ, ".#") { // the attributes of a mark with a long name need no prefix
		return nil, false
	}
	return decodeJSON(written)
}

// decodeJSON takes any number, as JavaScript does.
func decodeJSON(written string) (decoded any, ok bool) {
	decoder := json.NewDecoder(strings.NewReader(written))
	decoder.UseNumber()
	err := decoder.Decode(&decoded)
	return decoded, err == nil && json.Valid([]byte(written))
}

// WithSafeJSON looks into the JSON in a mark's name and value, which is where an inline node keeps its content, a block
// its marks, and a mark that can overlap itself its attributes.
func WithSafeJSON(a delta.Attribute, isSafe Rule) (_ delta.Attribute, keep bool) {
	if inName, ok := decodeJSON(a.Name); ok && dropUnsafe(inName, isSafe) {
		return a, false
	}
	if decoded, ok := JSONIn(a.Type, a.Value); ok && dropUnsafe(decoded, isSafe) {
		var written strings.Builder
		encoder := json.NewEncoder(&written)
		encoder.SetEscapeHTML(false)
		encoder.Encode(decoded)
		a.Value = delta.Quote("json:" + strings.TrimSpace(written.String()))
	}
	return a, true
}

// dropUnsafe removes the unsafe addresses from decoded JSON, and reports whether there were any.
func dropUnsafe(value any, isSafe Rule) (found bool) {
	switch v := value.(type) {
	case []any:
		for _, item := range v {
			found = dropUnsafe(item, isSafe) || found
		}
	case map[string]any:
		for name, item := range v {
			if !isSafe(name, item) {
				delete(v, name)
				found = true
			} else {
				found = dropUnsafe(item, isSafe) || found
			}
		}
	}
	return found
}
