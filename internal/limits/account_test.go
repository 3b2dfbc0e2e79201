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

func TestAllSubjectsSocketsTogetherAreBoundedAndAFewCannotTakeItAll(t *testing.T) {
	accounts := New(Defaults, Host{Now: func() time.Duration { return 0 }, Met: func(Limit) {}})
	held := 0
	for greedy := range 100 {
		for a := accounts.Open(fmt.Sprint("greedy", greedy), false); a.Hold(Sockets, 16<<20) == nil; {
			held += 16 << 20
		}
	}
	phones := 0
	for ; phones < 10_000 && accounts.Open(fmt.Sprint(phones), false).Hold(Sockets, 512<<10) == nil; phones++ {
		held += 512 << 10
	}
	if held > socketsShare || phones < 1000 {
		t.Errorf("%d bytes are held, and %d phones had room", held, phones)
	}
}
