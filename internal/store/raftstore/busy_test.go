package raftstore

import (
	"testing"
	"time"

	"github.com/stetsync/stet/internal/transport"
)

// lineEnv runs a node's interrupts one by one, and its goroutines only when the test gives them a core.
type lineEnv struct {
	Env
	interrupt func()
	line      []func()
}

func (e *lineEnv) Interrupt(_ time.Duration, f func()) { e.interrupt = f }
func (e *lineEnv) Go(f func())                         { e.line = append(e.line, f) }
func (e *lineEnv) Yield()                              {}

type countingConn struct {
	transport.Conn
	sent int
}

func (c *countingConn) Send([]byte) { c.sent++ }

func TestOnlyANodeThatWaitsForACoreSaysThatItIsBusy(t *testing.T) {
	for _, c := range []struct {
		name           string
		hasCore, works bool
		excuses        int
	}{
		{"starved", false, false, mostExcuses},
		{"with a line at its lock", true, true, mostExcuses},
		{"stuck", true, false, 0},
	} {
		env, conn := new(lineEnv), new(countingConn)
		n := &Node{env: env}
		n.turns.Add(1)
		n.peer(2).lanes[Urgent].conn = conn
		for n.excuseIfLate(); env.interrupt != nil; env.line = nil {
			next := env.interrupt
			env.interrupt = nil
			if next(); c.works {
				n.turns.Add(1)
			}
			for _, f := range env.line {
				if c.hasCore {
					f()
				}
			}
		}
		if conn.sent != c.excuses {
			t.Errorf("a node that is %s says so %d times, not %d", c.name, conn.sent, c.excuses)
		}
	}
}
