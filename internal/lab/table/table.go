// Package table turns what the machines have left of a run of load.Books into Markdown that says where the time went.
// bench/books.md explains each part.
package table

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/stetsync/stet/internal/lab/load"
)

// Hardware is what the limits are counted from.
type Hardware struct {
	RoundTrip time.Duration // between two machines; 0 for the time within which a tenth of the laptops' TCP connections were made
	Sync      time.Duration // of a store node's disk
}

type table struct {
	Hardware
	out      bytes.Buffer
	machines []*machine
	loads    []*machine    // those with laptops; or of a run on one machine, its processes
	run      *load.Summary // of them all
	start    float64       // Unix time
}

// Write writes the table of a run, given a folder for each machine.
func Write(w io.Writer, dirs []string, hardware Hardware) error {
	t := &table{Hardware: hardware, run: load.NewSummary()}
	for _, dir := range dirs {
		m, err := readMachine(dir)
		if err != nil {
			return err
		}
		if t.machines = append(t.machines, m); m.load != nil {
			t.loads = append(t.loads, m)
			t.run.Add(m.load)
		}
	}
	if t.start = t.run.Highest["start_unix_s"]; t.run.Highest["scale"] == 0 {
		return fmt.Errorf("no folder has the %s of a run of stetlab load books", summaryFile)
	}
	for _, m := range t.loads {
		if math.Abs(m.load.Highest["start_unix_s"]-t.start) > t.run.Highest["seconds"] {
			return fmt.Errorf("%s is from an earlier run", m.name)
		}
	}
	if only := t.loads[0]; len(t.loads) == 1 && len(only.load.Processes) > 0 {
		t.loads = nil
		for _, s := range only.load.Processes {
			t.loads = append(t.loads, &machine{name: fmt.Sprint("process ", s.Shards[0]), readings: only.readings, load: s})
		}
	}
	t.verdict()
	t.limits()
	t.phases()
	t.shares()
	t.spread()
	t.stages()
	_, err := t.out.WriteTo(w)
	return errors.Join(err, t.run.Whole(), t.run.Verdict())
}

func (t *table) say(format string, args ...any) { fmt.Fprintf(&t.out, format+"\n", args...) }

// head begins a table. A column whose name starts with > is of numbers.
func (t *table) head(names ...string) {
	var cells, rules []any
	for _, name := range names {
		name, isNumbers := strings.CutPrefix(name, ">")
		cells, rules = append(cells, name), append(rules, map[bool]string{false: "---", true: "--:"}[isNumbers])
	}
	t.say("")
	t.row(cells...)
	t.row(rules...)
}

func (t *table) row(cells ...any) {
	for _, cell := range cells {
		if f, ok := cell.(float64); ok {
			cell = number(f)
		}
		fmt.Fprintf(&t.out, "| %s ", strings.ReplaceAll(fmt.Sprint(cell), "|", `\|`))
	}
	t.say("|")
}

func number(f float64) string {
	switch {
	case math.IsNaN(f) || math.IsInf(f, 0):
		return "not measured"
	case f == math.Round(f) || math.Abs(f) >= 30:
		return fmt.Sprintf("%.0f", f)
	case math.Abs(f) < 0.1:
		return fmt.Sprintf("%.2f", f)
	}
	return fmt.Sprintf("%.1f", f)
}

func percent(part, whole float64) string {
	if whole == 0 {
		return "not measured"
	}
	return fmt.Sprintf("%.0f%%", 100*part/whole)
}

// ranked returns the value within which half of some things are, that for 90%, and the highest, with the thing that has that.
func ranked[T any](things []T, value func(T) float64) (half, most, highest float64, last T) {
	things = slices.SortedStableFunc(slices.Values(things), func(a, b T) int { return cmp.Compare(value(a), value(b)) })
	at := func(share float64) T { return things[int(math.Ceil(share*float64(len(things))))-1] }
	return value(at(0.5)), value(at(0.9)), value(at(1)), at(1)
}

// rate returns what the nodes of a role, or with "" all, added to a counter in a calm second.
func (t *table) rate(role, counter string) (sum float64) {
	for _, n := range t.run.Nodes {
		if role == "" || n.Role == role {
			sum += n.Risen[counter] / n.Seconds
		}
	}
	if len(t.run.Nodes) == 0 {
		return math.NaN()
	}
	return sum
}

func (t *table) verdict() {
	s := t.run
	t.say("# Where the time goes\n")
	t.say("`stetlab load books` at scale %v for %.0f s: %.0f laptops, %.0f manuscripts and %.0f edits a second. Machines: %d.\n",
		float32(s.Highest["scale"]), s.Highest["seconds"], s.Counts["laptops"], s.Counts["manuscripts"], s.Counts["edits"]/s.Highest["seconds"], len(t.machines))
	if err := errors.Join(s.Whole(), s.Verdict()); err != nil {
		t.say("**It failed: %s.**", strings.ReplaceAll(err.Error(), "\n", "; "))
	} else {
		t.say("No edit of %.0f was lost, wrong or doubled.", s.Counts["edits"])
	}
	for _, m := range t.machines {
		if m.role == "load" && m.load == nil {
			t.say("**%s left no summary.**", m.name)
		}
	}
	why := s.Invalid()
	if why == "" {
		t.say("The run is valid: its steps were %s ms late at p99.", number(s.Waits["lag_calm"].Waits().P99))
		return
	}
	t.say("**The run is invalid:** %s.", why)
	var seen load.Histogram
	punctual := slices.DeleteFunc(slices.Clone(t.loads), func(m *machine) bool { return m.load.Invalid() != "" })
	for _, m := range punctual {
		seen.Add(m.load.Waits["seen_calm"])
	}
	if w := seen.Waits(); w.Count > 0 {
		t.say("The laptops that kept time (%d of %d shares) waited %s ms at the median and %s at p99.", len(punctual), len(t.loads), number(w.P50), number(w.P99))
	}
}

// leastPerEdit is the processor time that an edit needs: its packets, its check and its commit. See journal/where-the-time-goes.md.
const leastPerEdit = 40e-6

func (t *table) limits() {
	s := t.run
	trip, source := t.RoundTrip.Seconds()*1000, "as given"
	if trip == 0 {
		trip, source = s.Waits["dial"].Quantile(0.1), "the quickest tenth of TCP's handshakes"
	}
	seen, least := s.Waits["seen_calm"].Waits(), 3*trip+t.Sync.Seconds()*1000
	t.say("\n## Against the limit")
	t.head("", ">measured", ">the limit", "how the limit was counted")
	t.row("a key to a co-editor, calm: typical, ms", seen.P50, least, fmt.Sprintf("three round trips of %.2f ms (%s), and a sync of %v", trip, source, t.Sync))
	t.row("the slowest 1%, ms", seen.P99, 2*least, "twice that")
	const cpu = "process_cpu_seconds_total"
	t.row("cores, calm", fmt.Sprintf("%s: servers %s, stores %s", number(t.rate("", cpu)), number(t.rate("server", cpu)), number(t.rate("store", cpu))),
		leastPerEdit*t.rate("", "stet_edits_total"), fmt.Sprintf("%.0f µs for each of %s edits a second (an estimate)", leastPerEdit*1e6, number(t.rate("", "stet_edits_total"))))
	log, files := t.rate("", "stet_log_written_bytes_total")/1e6, t.rate("", "stet_file_written_bytes_total")/1e6
	copies := fmt.Sprintf("three copies of %.2f MB/s of log and %.2f of files", log, files)
	t.row("written to disks, calm, MB/s, by the stores' processes", t.rate("", "stet_store_written_bytes_total")/1e6, 3*(log+files), copies)
	if written := t.reachedDisks(); written > 0 { // a process may be charged for much more; see journal/bytes-written.md
		t.row("the same, by their machines' devices", written/1e6, 3*(log+files), "the same")
	}
	t.row("the archive is behind, at most, s", s.Highest["archive_lag_s"], 5, "the promise")
	for _, u := range s.Upsets {
		limit, how := 2, "0.6 s of silence, an election and a handshake (an estimate)"
		if u.Reconnects {
			limit, how = 3, "the handshakes (an estimate)"
		}
		t.row(describe(u)+", s", u.Lasted, limit, how)
	}
	t.say("\nThe laptops made %.0f connections during the run, and partitions were taken over %.0f times.", s.Counts["connections"], s.Highest["takeovers"])
}

func describe(u load.Upset) string {
	if u.Reconnects {
		return fmt.Sprintf("after all reconnect at %.0f s, saving is normal", u.At)
	}
	return fmt.Sprintf("after the fault at %.0f s, saving is normal", u.At)
}
