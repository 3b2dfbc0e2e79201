//go:build linux

package main

import (
	"fmt"
	"io"
	"time"
)

// A trial is one fault, and the time until the next. Times are in Unix milliseconds.
type trial struct {
	Fault  string `json:"fault"`
	Nodes  string `json:"nodes"`
	Struck int64  `json:"struck"`
	Mended int64  `json:"mended"`
	Until  int64  `json:"until"`
	Limit  int64  `json:"limit_ms"` // on the stall; 0 for none
}

// inFlight is how long before a fault, in milliseconds, an edit may have been made and still be held up by it.
const inFlight = 200

// backlogged is the wait beyond which an edit counts as part of a backlog.
const backlogged = 250 * time.Millisecond

// reportTrials prints a table, and fails if any trial was over its limit.
func reportTrials(w io.Writer, trials []trial, pulses []pulse) error {
	fmt.Fprintln(w, "| fault | nodes | lasts, s | longest stall, ms | once mended, ms | backlog gone after, ms | longest local wait, ms | saved/s | |")
	fmt.Fprintln(w, "| --- | --- | --: | --: | --: | --: | --: | --: | --- |")
	misses := 0
	for _, t := range trials {
		if !t.report(w, pulses) {
			misses++
		}
	}
	if misses > 0 {
		return fmt.Errorf("%d of %d trials stalled for too long", misses, len(trials))
	}
	return nil
}

// report prints a trial as a row of a table, and reports whether it kept its limit. A stall is counted in the phase
// in which it began, however late it ended. If it lasts into a later fault, the rest of it counts there too.
func (t trial) report(w io.Writer, pulses []pulse) bool {
	var stall, onReturn, cleared, local, saved int64
	for _, p := range pulses {
		if p.Time >= t.Struck && p.Time < t.Until {
			local, saved = max(local, p.LocalWait), saved+int64(p.Saved)
		}
		switch began := p.Time - p.SavedWait; {
		case began < t.Struck-inFlight:
			stall = max(stall, p.Time-t.Struck)
		case began >= t.Until-inFlight:
		case began >= t.Mended:
			onReturn = max(onReturn, p.SavedWait)
		case p.SavedWait > backlogged.Milliseconds():
			cleared = max(cleared, p.Time-t.Struck)
			fallthrough
		default:
			stall = max(stall, p.SavedWait)
		}
	}
	kept, note := t.Limit == 0 || max(stall, onReturn) <= t.Limit, ""
	if !kept {
		note = fmt.Sprintf("**over %d**", t.Limit)
	}
	fmt.Fprintf(w, "| %s | %s | %.1f | %d | %d | %d | %d | %d | %s |\n", t.Fault, t.Nodes, float64(t.Mended-t.Struck)/1000,
		stall, onReturn, cleared, local, 1000*saved/max(1, t.Until-t.Struck), note)
	return kept
}
