package threads

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
)

func TestJudgingAnEditParsesOnlyTheLinesThatItConcerns(t *testing.T) {
	const lines = 2000
	var all strings.Builder
	for i := range lines {
		all.WriteString(Action{Thread: fmt.Sprint(i), Text: "Hm."}.Unsigned("ann"))
	}
	allocations := testing.AllocsPerRun(1, func() {
		if !StartedByOthers(all.String(), map[string]bool{"7": true}, "cy", "cy")["7"] || Admit(all.String(), "cy", delta.Delta{{Insert: "x"}}) != nil {
			t.Error("a verdict is wrong")
		}
	})
	if allocations > 10*lines {
		t.Errorf("%d lines took %v allocations", lines, allocations)
	}
}
