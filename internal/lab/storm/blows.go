//go:build linux

package storm

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/lab/rig"
)

// A Target picks the processes to strike.
type Target func(*Storm) []*rig.Process

func stores(s *Storm) []*rig.Process          { return s.Stores }
func servers(s *Storm) []*rig.Process         { return s.Servers }
func nodes(s *Storm) []*rig.Process           { return s.Nodes() }
func everything(s *Storm) []*rig.Process      { return append(s.Nodes(), s.Laptops...) }
func followers(s *Storm) []*rig.Process       { return Without(s.Stores, Leader(s)...) }
func aStore(s *Storm) []*rig.Process          { return s.OneOf(s.Stores) }
func aServer(s *Storm) []*rig.Process         { return s.OneOf(s.Servers) }
func aLaptop(s *Storm) []*rig.Process         { return s.OneOf(s.Laptops) }
func aFollower(s *Storm) []*rig.Process       { return s.OneOf(followers(s)) }
func aMinority(s *Storm) []*rig.Process       { return s.shuffled(s.Stores)[len(s.Stores)/2+1:] }
func leaderAndServer(s *Storm) []*rig.Process { return slices.Concat(Leader(s), aServer(s)) }

// Leader picks a store node that leads some partition, once there is one.
func Leader(s *Storm) []*rig.Process {
	order, at := s.shuffled(s.Stores), 0
	s.Must(s.Await(func() error {
		if at = slices.IndexFunc(order, (*rig.Process).Leads); at < 0 {
			return errors.New("the store has no leader")
		}
		return nil
	}))
	return order[max(at, 0):][:1]
}

// A Blow breaks some processes, until they are mended.
type Blow func(*Storm, []*rig.Process)

// Kill is kill -9.
func Kill(_ *Storm, ps []*rig.Process) { rig.Kill(ps...) }

// Pause freezes processes.
func Pause(_ *Storm, ps []*rig.Process) { rig.Pause(ps...) }

// Drain asks processes to stop. They must do so within a minute.
func Drain(s *Storm, ps []*rig.Process) {
	defer time.AfterFunc(time.Minute, func() {
		s.Fail(fmt.Errorf("%s did not exit within a minute of SIGTERM", Names(ps)))
		rig.Kill(ps...)
	}).Stop()
	rig.Terminate(ps...)
}

// These cut processes off from all others: both ways, so that they hear nothing, or so that they are not heard.
var CutOff, Deafen, Mute = isolate(rig.Deaf | rig.Mute), isolate(rig.Deaf), isolate(rig.Mute)

func isolate(d rig.Directions) Blow {
	return func(s *Storm, ps []*rig.Process) {
		for _, p := range ps {
			s.Isolate(p.Name, d)
		}
	}
}

func cutFrom(others Target, ports ...string) Blow {
	return func(s *Storm, ps []*rig.Process) { s.Separate(ps, others(s), ports...) }
}

func deafenTo(others Target) Blow { return func(s *Storm, ps []*rig.Process) { s.Cut(others(s), ps) } }
func muteTo(others Target) Blow   { return func(s *Storm, ps []*rig.Process) { s.Cut(ps, others(s)) } }

func splitOff(s *Storm, ps []*rig.Process)       { s.Separate(ps, Without(s.Nodes(), ps...)) }
func cutFromOnePeer(s *Storm, ps []*rig.Process) { s.Separate(ps, s.OneOf(Without(s.Stores, ps...))) }
func killOnePeer(s *Storm, ps []*rig.Process)    { Kill(s, s.OneOf(Without(s.Stores, ps...))) }
func start(s *Storm, ps []*rig.Process)          { s.Start(ps...) }
func resume(_ *Storm, ps []*rig.Process)         { rig.Resume(ps...) }
func nothing(*Storm, []*rig.Process)             {}

func wait(from, to int) Blow         { return func(s *Storm, _ []*rig.Process) { s.Wait(from, to) } }
func also(other Target, b Blow) Blow { return func(s *Storm, _ []*rig.Process) { b(s, other(s)) } }

func inTurn(blows ...Blow) Blow {
	return func(s *Storm, ps []*rig.Process) {
		for _, b := range blows {
			b(s, ps)
		}
	}
}

// Hail is many short kills, pauses and cuts, which overlap.
func Hail(s *Storm, ps []*rig.Process) {
	var lastWakes time.Time
	for range 14 {
		switch p := s.OneOf(ps); s.IntN(5) {
		case 0, 1:
			rig.Kill(p...)
			s.Start(p...)
		case 2:
			rig.Pause(p...)
			wakes := time.Now().Add(time.Duration(s.IntN(2500)) * time.Millisecond)
			if time.AfterFunc(time.Until(wakes), func() { rig.Resume(p...) }); wakes.After(lastWakes) {
				lastWakes = wakes
			}
		case 3:
			s.Cut(p, slices.Concat(s.OneOf(ps), aStore(s)))
		case 4:
			s.Heal(ps...)
		}
		s.Wait(0, 700)
	}
	s.Wait(1000, 2500)
	time.Sleep(time.Until(lastWakes)) // or that would end a pause of the next fault
}

// leaveBehind spoils a disk at the worst time. With its target cut off, edits are saved on a bare majority. All of those nodes
// die, and the one with the spoiled disk comes back first. With the nodes that never had the edits, it would be a majority again.
func leaveBehind(prepare, spoil Blow) Blow {
	return func(s *Storm, behind []*rig.Process) {
		s.Must(s.Ready(s.Stores...)) // one bad disk at a time
		holders := Without(s.Stores, behind...)
		victim := s.OneOf(holders)
		CutOff(s, behind)
		prepare(s, victim)
		s.Work()
		rig.Kill(holders...)
		spoil(s, victim)
		s.Heal(behind...)
		s.Start(victim...)
	}
}

func copyOf(p *rig.Process) string { return p.Dir + ".old" }

// CopyDisk keeps a copy of each disk for OldDisk, as a snapshot of its volume would.
func CopyDisk(s *Storm, ps []*rig.Process) {
	for _, p := range ps {
		s.Must(errors.Join(os.RemoveAll(copyOf(p)), p.CopyDisk(copyOf(p))))
		rig.Resume(p)
	}
}

// EmptyDisk kills processes, and destroys their disks.
func EmptyDisk(s *Storm, ps []*rig.Process) {
	rig.Kill(ps...)
	for _, p := range ps {
		s.Must(p.SwapDisk(""))
	}
}

// OldDisk kills processes, and takes their disks back to the last CopyDisk.
func OldDisk(s *Storm, ps []*rig.Process) {
	EmptyDisk(s, ps)
	for _, p := range ps {
		s.Must(os.CopyFS(p.Dir, os.DirFS(copyOf(p))))
	}
}

// flipBits kills processes, and flips a bit in one in so many of their files that are over a size.
func flipBits(oneIn, over int) Blow {
	return func(s *Storm, ps []*rig.Process) {
		rig.Kill(ps...)
		bits := rand.New(rand.NewPCG(s.Uint64(), 0)) // so that the number of files decides no later fault
		for _, p := range ps {
			s.Must(p.Damage(func(file []byte) {
				if len(file) > over && bits.IntN(oneIn) == 0 {
					file[bits.IntN(len(file))] ^= 1 << bits.IntN(8)
				}
			}))
		}
	}
}

func fillDisk(s *Storm, ps []*rig.Process) {
	for _, p := range ps {
		s.Must(p.LimitFiles(1))
	}
}

func stallSyncs(s *Storm, ps []*rig.Process) {
	for _, p := range ps {
		s.Must(p.StallSyncs())
	}
}
