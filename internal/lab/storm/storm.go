//go:build linux

// Package storm is the one runner of faults on real processes. It knows every fault by name, strikes with one, lets it last
// and mends it. The fault test and both audits each choose their own faults from it, and bring their own clients and judge.
//
//	s := storm.Storm{Rig: r, Rand: random, Work: waitUntilMoreIsSaved}
//	s.Inject(storm.Named("kill leader"), func(struck []*rig.Process) { time.Sleep(time.Second) })
//
// faults.go has the list, and blows.go the parts that it is made of.
package storm

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/stetsync/stet/internal/lab/rig"
)

// A Storm breaks the processes of a rig. Use each on one goroutine.
type Storm struct {
	*rig.Rig
	*rand.Rand                // decides the victims
	Laptops    []*rig.Process // those that it may break, and that Inject mends
	Work       func()         // returns once the cluster has had time to save some edits
}

// Inject strikes, has the fault last until hold returns, and mends every node and laptop. It does not wait for them to recover.
func (s *Storm) Inject(f Fault, hold func(struck []*rig.Process)) {
	struck := f.Target(s)
	f.Blow(s, struck)
	hold(struck)
	s.Mend(everything(s)...)
}

// Mend undoes every blow to some processes, but for what it has done to their disks.
func (s *Storm) Mend(ps ...*rig.Process) {
	s.Heal(ps...)
	for _, p := range ps {
		if p.Running() {
			p.ReleaseSyncs()
			_ = p.LimitFiles(rig.NoLimit) // it fails only if the process has just exited
		}
	}
	rig.Resume(ps...)
	s.Start(ps...)
}

// Wait sleeps for a random number of milliseconds in a range.
func (s *Storm) Wait(from, to int) {
	time.Sleep(time.Duration(from+s.IntN(to-from+1)) * time.Millisecond)
}

// OneOf returns a list of just one of some processes.
func (s *Storm) OneOf(ps []*rig.Process) []*rig.Process { return s.shuffled(ps)[:min(1, len(ps))] }

func (s *Storm) shuffled(ps []*rig.Process) []*rig.Process {
	ps = slices.Clone(ps)
	s.Shuffle(len(ps), func(i, j int) { ps[i], ps[j] = ps[j], ps[i] })
	return ps
}

// Without returns a copy of a list that lacks some processes.
func Without(ps []*rig.Process, gone ...*rig.Process) []*rig.Process {
	return slices.DeleteFunc(slices.Clone(ps), func(p *rig.Process) bool { return slices.Contains(gone, p) })
}

// Names lists some processes, for a log.
func Names(ps []*rig.Process) string {
	var all []string
	for _, p := range ps {
		all = append(all, p.Name)
	}
	return strings.Join(all, " ")
}
