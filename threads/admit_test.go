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
		all.WriteString(Action{Thread: fmt.Sprint(i), Quote: "It", Text: "Hm."}.Unsigned("ann"))
	}
	allocations := testing.AllocsPerRun(1, func() {
		if !StartedByOthers(all.String(), map[string]bool{"7": true}, Sender{Subject: "cy", Name: "cy"})["7"] || Admit(all.String(), Sender{Subject: "cy"}, delta.Delta{{Insert: "x"}}) != nil {
			t.Error("a verdict is wrong")
		}
	})
	if allocations > 10*lines {
		t.Errorf("%d lines took %v allocations", lines, allocations)
	}
}

func TestAReplyThatOutlastsItsThreadDoesNotOwnTheHighlight(t *testing.T) {
	comments := Action{Thread: "gone", Remark: "r", Text: "Because."}.Unsigned("ann") + Action{Thread: "hers", Remark: "hers", Text: "Why?"}.Unsigned("ann")
	if others := StartedByOthers(comments, map[string]bool{"gone": true, "hers": true}, Sender{Subject: "cy", Name: "cy"}); others["gone"] || !others["hers"] {
		t.Errorf("others have started %v", others)
	}
}
