package text

import (
	"encoding/json"
	"strings"

	"github.com/stetsync/stet/delta"
)

// maxDepth is how deep a mark's value may nest. It is well within what JavaScript can write out before its stack overflows.
const maxDepth = 500

// CheckDepth refuses a new mark's value that nests too deep. It is no part of Edit.Check, since a log may have such marks.
func CheckDepth(value string) error {
	if len(value) <= 2*maxDepth || strings.Count(value, "[")+strings.Count(value, "{") <= maxDepth {
		return nil
	}
	tokens := json.NewDecoder(strings.NewReader(value))
	tokens.UseNumber()
	for depth := 0; depth <= maxDepth; {
		switch token, err := tokens.Token(); {
		case err != nil:
			return nil
		case token == json.Delim('[') || token == json.Delim('{'):
			depth++
		case token == json.Delim(']') || token == json.Delim('}'):
			depth--
		}
	}
	return invalid("a mark's value may nest %d deep", maxDepth)
}

// Shallow returns what a stored value reads as on a laptop. If it nests too deep, that is a string of its JSON.
func Shallow(value string) string {
	if CheckDepth(value) != nil {
		return delta.Quote(value)
	}
	return value
}
