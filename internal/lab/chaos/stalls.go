//go:build linux

package chaos

import (
	"fmt"
	"io"
	"strings"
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
	Outage bool   `json:"outage"`   // the limit is only on the part of a stall that comes after the mending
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
	var stall, onReturn, cleared, outlasted, local, saved int64
	for _, p := range pulses {
		if p.Time >= t.Struck && p.Time < t.Until {
			local, saved = max(local, p.LocalWait), saved+int64(p.Saved)
		}
		began := p.Time - p.SavedWait
		if began < t.Mended {
			outlasted = max(outlasted, p.Time-t.Mended)
		}
		switch {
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
	var notes []string
	counted := stall
	if t.Outage {
		counted, notes = outlasted, append(notes, fmt.Sprintf("resumed after %d", outlasted))
	}
	if t.Struck+cleared > t.Until {
		notes = append(notes, "ran into the next fault")
	}
	kept := t.Limit == 0 || max(counted, onReturn) <= t.Limit
	if !kept {
		notes = append(notes, fmt.Sprintf("**over %d**", t.Limit))
	}
	fmt.Fprintf(w, "| %s | %s | %.1f | %d | %d | %d | %d | %d | %s |\n", t.Fault, t.Nodes, float64(t.Mended-t.Struck)/1000,
		stall, onReturn, cleared, local, 1000*saved/max(1, t.Until-t.Struck), strings.Join(notes, "; "))
	return kept
}
