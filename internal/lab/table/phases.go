package table

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/stetsync/stet/internal/lab/load"
)

// A phase is something that each machine of laptops finishes at its own time.
type phase struct {
	name  string
	began func(*load.Summary) float64 // Unix time
	took  func(*load.Summary) float64 // seconds
	work  string                      // the count that says how much a machine had to do
}

// staging is timed from when the first machine began, so that it includes the tries that failed.
func (t *table) staging() phase {
	began := math.Inf(1)
	for _, m := range t.loads {
		began = min(began, m.load.Highest["began_unix_s"])
	}
	took := func(s *load.Summary) float64 { return s.Highest["began_unix_s"] + s.Highest["stage_s"] - began }
	return phase{stagingName, func(*load.Summary) float64 { return began }, took, "marks"}
}

const stagingName = "the books are written and cut"

func (t *table) phases() {
	highest := func(name string) func(*load.Summary) float64 {
		return func(s *load.Summary) float64 { return s.Highest[name] }
	}
	at := func(second float64) func(*load.Summary) float64 {
		return func(*load.Summary) float64 { return t.start + second }
	}
	phases, end := []phase{t.staging()}, t.run.Highest["seconds"]
	for i, u := range t.run.Upsets {
		took := func(s *load.Summary) float64 {
			if i >= len(s.Upsets) {
				return 0
			}
			return s.Upsets[i].Lasted
		}
		phases = append(phases, phase{describe(u), at(u.At), took, "laptops"})
	}
	phases = append(phases, phase{"at the end, all is saved", at(end), highest("drain_s"), "edits"},
		phase{"every manuscript is checked", func(s *load.Summary) float64 { return t.start + end + s.Highest["drain_s"] }, highest("check_s"), "logged"})

	unit := "machine"
	if len(t.machines) == 1 {
		unit = "process"
	}
	t.say("\n## Phases, by %s of laptops", unit)
	t.head("seconds until", ">half", ">90%", ">the last", "why the last was last")
	for _, p := range phases {
		half, most, longest, last := ranked(t.loads, func(m *machine) float64 { return p.took(m.load) })
		why := "It was not far behind."
		if longest > 1.1*half && longest > half+1 {
			why = t.why(p, last)
		}
		t.row(p.name, half, most, longest, why)
	}
}

// why names the likeliest reason for which a machine was last, with the figures that it rests on.
func (t *table) why(p phase, m *machine) string {
	usual, _, _, _ := ranked(t.loads, func(m *machine) float64 { return m.load.Counts[p.work] })
	work, began := m.load.Counts[p.work]/max(1, usual), p.began(m.load)
	u, _ := m.during(between(began, began+p.took(m.load)))
	reason := "Waiting for the cluster"
	switch rejoins := m.load.Counts["rejoins"]; {
	case rejoins > 0 && p.name == stagingName:
		reason = fmt.Sprintf("A fault, in %.0f of its tries", rejoins)
	case u.stolen > 0.2*u.total():
		reason = "A slower machine"
	case work > 1.25:
		reason = "More work"
	case u.idle < 0.2*u.total():
		reason = "A busy machine"
	}
	return fmt.Sprintf("%s: %s had %.2f times the median's %s. Its cores were %s idle and %s stolen.",
		reason, m.name, work, strings.Replace(p.work, "logged", "edits in all", 1), percent(u.idle, u.total()), percent(u.stolen, u.total()))
}

func (t *table) isCalm(from, to float64) bool { return t.run.IsCalm(from-t.start, to-t.start) }

func (t *table) byRole() map[string][]*machine {
	roles := map[string][]*machine{}
	for _, m := range t.machines {
		roles[m.role] = append(roles[m.role], m)
	}
	return roles
}

func (t *table) shares() {
	stage, roles := t.staging(), t.byRole()
	_, most, _, _ := ranked(t.loads, func(m *machine) float64 { return stage.took(m.load) })
	t.say("\n## What the machines did")
	t.head("share of the cores", "of", ">cores", ">computing", ">sending, and other system calls", ">on disk", ">stolen", ">waiting")
	show := func(when string, counts func(from, to float64) bool) {
		for _, role := range slices.Sorted(maps.Keys(roles)) {
			var all use // in cores
			for _, m := range roles[role] {
				if u, seconds := m.during(counts); seconds > 0 {
					all = all.plus(u, 1/seconds)
				}
			}
			n := all.total()
			t.row(when, role, math.Round(n), percent(all.computing, n), percent(all.sending, n), percent(all.disk, n), percent(all.stolen, n), percent(all.idle, n))
		}
	}
	show("until 90% had written their books", between(stage.began(nil), stage.began(nil)+most))
	show("while calm", t.isCalm)
}

// spread shows how far machines and nodes differed while the run was calm.
func (t *table) spread() {
	t.head("while calm", ">half", ">90%", ">the last", "which was")
	ofMachines := func(what string, machines []*machine, value func(*machine) float64) {
		if len(machines) > 1 {
			half, most, highest, last := ranked(machines, value)
			t.row(what, half, most, highest, last.name)
		}
	}
	ofMachines("laptops' p99 to a co-editor, ms", t.loads, func(m *machine) float64 { return m.load.Waits["seen_calm"].Waits().P99 })
	ofMachines("their steps' lateness at p99, ms", t.loads, func(m *machine) float64 { return m.load.Waits["lag_calm"].Waits().P99 })
	for _, role := range []string{"store", "server"} {
		ofMachines("stolen from a "+role+"'s machine, %", t.byRole()[role], func(m *machine) float64 {
			u, _ := m.during(t.isCalm)
			return 100 * u.stolen / u.total()
		})
		nodes := slices.DeleteFunc(slices.Clone(t.run.Nodes), func(n load.NodeUse) bool { return n.Role != role })
		ofNodes := func(what string, value func(load.NodeUse) float64) {
			if len(nodes) > 0 {
				half, most, highest, last := ranked(nodes, value)
				t.row(what, half, most, highest, last.Address)
			}
		}
		mean := func(stage string) func(load.NodeUse) float64 {
			return func(n load.NodeUse) float64 { return stageOf(stage, n).mean() }
		}
		ofNodes("a "+role+"'s cores", func(n load.NodeUse) float64 { return n.Risen["process_cpu_seconds_total"] / n.Seconds })
		if role == "store" {
			ofNodes("a store's mean commit, ms", mean("commit"))
			ofNodes("a store's cuts under way", func(n load.NodeUse) float64 { return n.Risen["stet_cut_seconds_sum"] / n.Seconds })
		} else {
			ofNodes("a server's mean wait to write, ms", mean("write"))
		}
	}
}

// reachedDisks returns the bytes a second that the stores' machines wrote while the run was calm.
func (t *table) reachedDisks() (rate float64) {
	roles := t.byRole()
	for _, m := range slices.Concat(roles["store"], roles["all"]) {
		if u, seconds := m.during(t.isCalm); seconds > 0 {
			rate += u.written / seconds
		}
	}
	return rate
}
