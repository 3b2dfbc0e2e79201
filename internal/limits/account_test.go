package limits

import (
	"fmt"
	"testing"
	"time"
)

func TestANodesAnswersAreBoundedAndShared(t *testing.T) {
	accounts := New(Config{}, Host{Now: func() time.Duration { return 0 }, Met: func(Limit) {}})
	const answer = 1 << 20
	held := 0
	for i := range 20 {
		greedy := accounts.Open(fmt.Sprint("greedy", i), false)
		for greedy.Hold(Answers, answer) == nil {
			held += answer
		}
	}
	newcomers := 0
	for newcomers < 1000 && accounts.Open(fmt.Sprint("editor", newcomers), false).Hold(Answers, answer) == nil {
		newcomers++
		held += answer
	}
	if held > nodeShare || newcomers < 200 {
		t.Errorf("the node holds %d MiB, and had room for %d others after the greedy ones", held>>20, newcomers)
	}
}
