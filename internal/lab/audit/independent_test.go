//go:build linux

package audit

import (
	"go/parser"
	"go/token"
	"strings"
	"testing"
)

// A checker that shared code with Stet could share its mistakes.
func TestTheCheckerImportsNothingOfStet(t *testing.T) {
	for _, name := range []string{"archived.go", "check.go", "cold.go", "hiding.go", "histories.go", "letters.go", "moving.go", "plant.go", "record.go", "replay.go", "streams.go", "tabs.go", "wire.go"} {
		for _, imported := range must(parser.ParseFile(token.NewFileSet(), name, nil, parser.ImportsOnly)).Imports {
			if strings.Contains(imported.Path.Value, "stetsync") {
				t.Errorf("%s imports %s", name, imported.Path.Value)
			}
		}
	}
}
