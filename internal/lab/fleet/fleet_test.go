package fleet

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/lab/load"
)

func TestEveryServerHasAMachine(t *testing.T) {
	l := Layout{Large: make([]string, 5), Small: make([]string, 972), Servers: 1200}
	servers := largeRelays * len(l.Large)
	for i := range l.Small {
		if servers += l.relays(i); l.relays(i) < 1 || l.relays(i) > 2 {
			t.Errorf("machine %d has %d", i, l.relays(i))
		}
	}
	if servers != l.Servers {
		t.Errorf("there are %d servers", servers)
	}
}

// pair returns the summaries of two machines, on which a save in slice i takes i+1 ms, and on b ten times that.
func pair() (machines []*Summary) {
	for n, host := range []string{"a", "b"} {
		s := load.NewSummary()
		s.Shards = []load.Shard{{Index: n, Of: 2}}
		for i := range 5 {
			s.Seconds = append(s.Seconds, load.Second{Waits: map[string]load.Histogram{"saved": {Max: int64(1000 * (i + 1) * (1 + 9*n))}}})
		}
		machines = append(machines, &Summary{Host: host, Machines: 2, Start: 100, Load: s})
	}
	return machines
}

func merged(t *testing.T, machines []*Summary) *Result {
	var files []string
	for _, m := range machines {
		files = append(files, filepath.Join(t.TempDir(), "summary.json.gz"))
		if err := m.save(files[len(files)-1]); err != nil {
			t.Fatal(err)
		}
	}
	faults, err := ReadFaults(strings.NewReader("pause 111 113 b\n"))
	if err != nil {
		t.Fatal(err)
	}
	r, err := Merge(files, faults)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestWaitsAreSplitByFaults(t *testing.T) {
	r := merged(t, pair())
	for kind, want := range []float64{calm: 20, faulty: 50, bystanding: 5} {
		if got := r.phase(kind)["saved"].Max; got != want || r.Verdict() != nil {
			t.Errorf("phase %d: the longest is %v, want %v; %v", kind, got, want, r.Verdict())
		}
	}
}

func TestALostMachineIsNamedAndTheRestReported(t *testing.T) {
	machines := append(pair(), &Summary{Host: "s", Role: roleStore, Start: 100, Hosts: []string{"a", "b", "c", "d", "s"}}, &Summary{Host: "d"})
	machines[1].Load = nil
	r := merged(t, machines)
	if got := strings.Join(r.unchecked(), " "); got != "b c d" || r.Verdict() == nil || r.phase(calm)["saved"].Max != 2 {
		t.Errorf("unchecked: %s; waits: %v; verdict: %v", got, r.phase(calm), r.Verdict())
	}
}

func TestOneBadMachineFailsTheRun(t *testing.T) {
	for name, spoil := range map[string]func(m []*Summary) []*Summary{
		"missing":    func(m []*Summary) []*Summary { return m[:1] },
		"twice":      func(m []*Summary) []*Summary { return append(m, m[0]) },
		"unfinished": func(m []*Summary) []*Summary { m[1].Load = nil; return m },
		"crashed":    func(m []*Summary) []*Summary { m[1].Errors = []string{"a relay exited"}; return m },
		"lost":       func(m []*Summary) []*Summary { m[1].Load.Counts["lost"] = 1; return m },
		"fallbacks":  func(m []*Summary) []*Summary { m[1].Load.Counts["fallbacks"] = 1; return m },
	} {
		if merged(t, spoil(pair())).Verdict() == nil {
			t.Errorf("%s: it passed", name)
		}
	}
}
