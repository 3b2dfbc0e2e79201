package fleet

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/stetsync/stet/internal/lab/load"
)

// A Fault is one that something else injected.
type Fault struct {
	Kind     string
	From, To float64 // Unix time
	Hosts    []string
}

// recovery is how many seconds after its end a fault still counts.
const recovery = 10

// ReadFaults reads lines of the form KIND FROM TO HOST...
func ReadFaults(r io.Reader) (faults []Fault, err error) {
	lines := bufio.NewScanner(r)
	for lines.Scan() {
		var f Fault
		words := strings.Fields(lines.Text())
		if _, err := fmt.Sscan(lines.Text(), &f.Kind, &f.From, &f.To); err != nil || len(words) < 4 || f.To < f.From {
			return nil, fmt.Errorf("%q is not a kind, two times and some hosts", lines.Text())
		}
		f.Hosts = words[3:]
		faults = append(faults, f)
	}
	return faults, lines.Err()
}

// A Result is a whole run.
type Result struct {
	machines []*Summary
	faults   []Fault
	load     *load.Summary
	slices   int // of the workload
	unread   []error
}

// Merge reads the machines' summaries. One that cannot be read counts as missing.
func Merge(files []string, faults []Fault) (*Result, error) {
	r := &Result{faults: faults, load: load.NewSummary()}
	for _, file := range files {
		s, err := readSummary(file)
		if err == nil && s.Start == 0 {
			err = fmt.Errorf("%s never learned when to start", s.Host)
		}
		if err != nil {
			r.unread = append(r.unread, err)
			continue
		}
		if r.machines = append(r.machines, s); s.Load != nil {
			r.load.Add(s.Load)
		}
		if first := r.machines[0]; s.Start != first.Start || s.Commit != first.Commit {
			return nil, fmt.Errorf("%s and %s are from different runs or commits", files[0], file)
		}
	}
	if len(r.machines) == 0 {
		return nil, errors.Join(append(r.unread, errors.New("there are no summaries"))...)
	}
	r.slices = int(math.Ceil(r.load.Highest["seconds"] / slice))
	return r, nil
}

// unchecked returns the hosts that left no summary, and those that did not finish checking their laptops.
func (r *Result) unchecked() []string {
	var all []string
	done := map[string]bool{}
	for _, m := range r.machines {
		all = append(append(all, m.Host), m.Hosts...)
		done[m.Host] = m.Load != nil || m.Role == roleStore
	}
	slices.Sort(all)
	return slices.DeleteFunc(slices.Compact(all), func(host string) bool { return done[host] })
}

// Verdict returns an error if a promise was broken, or if any machine failed or is missing.
func (r *Result) Verdict() error {
	errs, hosts := append([]error{r.load.Verdict(), r.load.Whole()}, r.unread...), map[string]bool{}
	if hosts := r.unchecked(); len(hosts) > 0 {
		errs = append(errs, fmt.Errorf("nothing is known of the edits on %s; the result is of the other machines", strings.Join(hosts, " ")))
	}
	for _, m := range r.machines {
		if hosts[m.Host] = true; len(m.Errors) > 0 && len(errs) < 20 {
			errs = append(errs, fmt.Errorf("%s: %s", m.Host, strings.Join(m.Errors, "; ")))
		}
	}
	if want := r.machines[0].Machines; len(hosts) != want || len(r.machines) != want {
		errs = append(errs, fmt.Errorf("there are %d summaries from %d of %d machines", len(r.machines), len(hosts), want))
	}
	if n := r.load.Counts["fallbacks"] + r.load.Counts["unreplayed"]; n > 0 {
		errs = append(errs, fmt.Errorf("%.0f fallbacks or unreplayed manuscripts, and no disk or pin was taken away", n))
	}
	for _, problem := range r.load.Problems {
		errs = append(errs, errors.New(problem))
	}
	return errors.Join(errs...)
}

// inForce returns the faults that bear on a slice.
func (r *Result) inForce(i int) []Fault {
	from := float64(r.machines[0].Start + int64(i*slice))
	return slices.DeleteFunc(slices.Clone(r.faults), func(f Fault) bool { return f.From >= from+slice || f.To+recovery <= from })
}

// The waits are reported for slices without faults, for those with, and for those on machines that no fault hit.
const (
	calm = iota
	faulty
	bystanding
)

// waits returns the waits that ended in some slices, on all machines or on those that no fault in force hit.
func (r *Result) waits(in func(i int) bool, bystanders bool) map[string]load.Waits {
	sums := map[string]load.Histogram{}
	for i := range r.load.Seconds {
		if !in(i) {
			continue
		}
		struck := map[string]bool{}
		for _, f := range r.inForce(i) {
			for _, host := range f.Hosts {
				struck[host] = bystanders
			}
		}
		for _, m := range r.machines {
			if m.Load == nil || i >= len(m.Load.Seconds) || struck[m.Host] {
				continue
			}
			for name, h := range m.Load.Seconds[i].Waits {
				sum := sums[name]
				sum.Add(h)
				sums[name] = sum
			}
		}
	}
	waits := map[string]load.Waits{}
	for name, h := range sums {
		waits[name] = h.Waits()
	}
	return waits
}

func (r *Result) phase(kind int) map[string]load.Waits {
	return r.waits(func(i int) bool { return (len(r.inForce(i)) == 0) == (kind == calm) }, kind == bystanding)
}

// A use is what one role took during the workload.
type use struct {
	Role      string  `json:"role"`
	Machines  int     `json:"machines"`
	Cores     float64 `json:"cores"`      // the mean, on all machines together
	MostCores float64 `json:"most_cores"` // on one machine in one slice
	MB        float64 `json:"mb"`         // each machine's highest, added up
	MostMB    float64 `json:"most_mb"`
}

// use adds up a role's processes, on machines of one kind or, with "", of all.
func (r *Result) use(role, kind string) use {
	u := use{Role: strings.TrimSpace(kind + " " + role)}
	for _, m := range r.machines {
		var cores, samples, mb float64
		for _, s := range m.Samples[:min(len(m.Samples), r.slices)] {
			if c, ok := s[role+"_cores"]; ok && (kind == "" || m.Role == kind) {
				cores, samples, mb, u.MostCores = cores+c, samples+1, max(mb, s[role+"_mb"]), max(u.MostCores, c)
			}
		}
		if samples > 0 {
			u.Machines, u.Cores, u.MB, u.MostMB = u.Machines+1, u.Cores+cores/samples, u.MB+mb, max(u.MostMB, mb)
		}
	}
	u.Cores, u.MB = math.Round(u.Cores*100)/100, math.Round(u.MB)
	return u
}

func (r *Result) uses() (all []use) {
	for _, role := range []string{roleStore} {
		all = append(all, r.use(role, ""), r.use("machine", role))
	}
	for _, kind := range []string{"large", "small"} {
		all = append(all, r.use(roleRelay, kind), r.use(roleLaptops, kind), r.use("machine", kind))
	}
	return slices.DeleteFunc(all, func(u use) bool { return u.Machines == 0 })
}

// sample adds up the machines' samples of one slice. Of the stores' bytes it gives one copy: the nodes' mean, for each store.
func (r *Result) sample(i int) Sample {
	sum, heard, stores := Sample{}, Sample{}, 0
	for _, m := range r.machines {
		if m.Role == roleStore {
			stores++
		}
		if i >= len(m.Samples) {
			continue
		}
		for name, v := range m.Samples[i] {
			sum[name] += v
			heard[name]++
		}
	}
	for _, name := range []string{"disk_mb", "live_mb"} {
		if heard[name] > 0 {
			sum[name] *= float64(max(1, stores/3)) / heard[name]
		}
	}
	return sum
}

// WriteResult writes the result line of stetlab load, and what is known of the fleet.
func (r *Result) WriteResult(w io.Writer) error {
	relays, stores := r.use(roleRelay, ""), r.use(roleStore, "")
	h := r.load.Highest
	h["server_cores"], h["server_mb"], h["store_cores"], h["store_mb"] = relays.Cores, relays.MB, stores.Cores, stores.MB
	for i := range r.slices {
		h["store_disk_mb"] = max(h["store_disk_mb"], r.sample(i)["disk_mb"]*float64(min(stores.Machines, 3)))
	}
	var servers, cores, restarts int
	for _, m := range r.machines {
		servers, cores, restarts = servers+m.Servers, cores+m.Cores, restarts+m.Restarts
	}
	kinds := map[string]int{}
	for _, f := range r.faults {
		kinds[f.Kind]++
	}
	var fields []load.Field
	add := func(name string, value any) { fields = append(fields, load.Field{Name: name, Value: value}) }
	add("passed", r.Verdict() == nil)
	add("machines", len(r.machines))
	add("machines_planned", r.machines[0].Machines)
	add("machines_unchecked", r.unchecked())
	add("machine_cores", cores)
	add("servers", servers)
	add("laptops_away", r.load.Counts["laptops_away"])
	add("faults", len(r.faults))
	add("faults_by_kind", kinds)
	add("machine_restarts", restarts)
	add("died_unacknowledged", r.load.Counts["died_unacknowledged"])
	add("without_faults_ms", r.phase(calm))
	add("with_faults_ms", r.phase(faulty))
	add("bystanders_ms", r.phase(bystanding))
	add("roles", r.uses())
	add("commit", r.machines[0].Commit)
	return r.load.WriteResult(w, fields...)
}

// WriteTimeline writes a line for each slice, for plots.
func (r *Result) WriteTimeline(w io.Writer) error {
	length := len(r.load.Seconds)
	for _, m := range r.machines {
		length = max(length, len(m.Samples))
	}
	for i := range length {
		line := map[string]any{"t": (i + 1) * slice, "faults": len(r.inForce(i)), "typing": i < r.slices}
		for name, v := range r.sample(i) {
			line[name] = math.Round(v*100) / 100
		}
		only := func(j int) bool { return j == i }
		for name, waits := range r.waits(only, false) {
			line[name+"_ms"] = waits
		}
		line["bystanders_ms"], line["saved_per_s"] = r.waits(only, true)["seen_live"], r.waits(only, false)["saved"].Count/slice
		if err := json.NewEncoder(w).Encode(line); err != nil {
			return err
		}
	}
	return nil
}

// WriteReport writes the tables of a report, in Markdown.
func (r *Result) WriteReport(w io.Writer) error {
	var b strings.Builder
	row := func(format string, args ...any) { fmt.Fprintf(&b, format+"\n", args...) }
	row("| wait, ms | when | p50 | p99 | p99.9 | longest | samples |\n| --- | --- | --: | --: | --: | --: | --: |")
	for kind, when := range []string{calm: "without faults", faulty: "with faults", bystanding: "with faults, on machines not hit"} {
		waits := r.phase(kind)
		for _, name := range []string{"local", "saved", "seen_live", "lag"} {
			if v := waits[name]; v.Count > 0 {
				row("| `%s` | %s | %.1f | %.1f | %.0f | %.0f | %d |", name, when, v.P50, v.P99, v.P999, v.Max, v.Count)
			}
		}
	}
	row("\n| role | machines | cores in all | most on one | MB in all | most on one |\n| --- | --: | --: | --: | --: | --: |")
	for _, u := range r.uses() {
		if u.MB == 0 {
			row("| *whole %s* | %d | %.2f | %.2f | | |", u.Role, u.Machines, u.Cores, u.MostCores)
		} else {
			row("| %s | %d | %.2f | %.2f | %.0f | %.0f |", u.Role, u.Machines, u.Cores, u.MostCores, u.MB, u.MostMB)
		}
	}
	row("\n| fault | machines | at, s | lasts, s | longest save meanwhile, ms | on machines not hit |\n| --- | --: | --: | --: | --: | --: |")
	for _, f := range r.faults {
		during := func(i int) bool {
			return slices.ContainsFunc(r.inForce(i), func(g Fault) bool { return g.From == f.From && g.Kind == f.Kind })
		}
		row("| %s | %d | %.0f | %.0f | %.0f | %.0f |", f.Kind, len(f.Hosts), f.From-float64(r.machines[0].Start), f.To-f.From,
			r.waits(during, false)["saved"].Max, r.waits(during, true)["saved"].Max)
	}
	_, err := io.WriteString(w, b.String())
	return err
}
