package store

import (
	"slices"
	"testing"
	"time"
)

type lorry struct{ sent []string }

func (l *lorry) Send(msg []byte) { l.sent = append(l.sent, string(msg)) }

func (l *lorry) expect(t *testing.T, want ...string) {
	t.Helper()
	if !slices.Equal(l.sent, want) {
		t.Fatalf("%q has been sent, not %q", l.sent, want)
	}
}

func TestABatchLeavesOnceNobodyIsAwaited(t *testing.T) {
	c := &Batch{After: func(time.Duration, func()) func() { return func() {} }}
	near, far := new(lorry), new(lorry)
	first, second, third, absent := c.Reserve().Use(t.Context()), c.Reserve(), c.Reserve(), c.Reserve()
	Dispatch(first, near, []byte("a"))
	Dispatch(first, near, []byte("again"))
	Dispatch(second.Use(t.Context()), far, []byte("b"))
	second.GiveUp()
	Dispatch(third.Use(t.Context()), near, []byte("c"))
	near.expect(t, "again")
	absent.GiveUp()
	near.expect(t, "again", "ac")
	Dispatch(c.Reserve().Use(t.Context()), far, []byte("late"))
	far.expect(t, "b", "late")
}

func TestABatchLeavesAStragglerBehind(t *testing.T) {
	var timeUp func()
	c := &Batch{After: func(_ time.Duration, f func()) func() { timeUp = f; return func() {} }}
	to, prompt, straggler := new(lorry), c.Reserve(), c.Reserve()
	Dispatch(prompt.Use(t.Context()), to, []byte("a"))
	timeUp()
	to.expect(t, "a")
	Dispatch(straggler.Use(t.Context()), to, []byte("b"))
	to.expect(t, "a", "b")
}
