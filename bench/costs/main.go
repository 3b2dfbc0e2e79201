//go:build unix

// Command costs searches for the edits that cost a laptop the most time and memory for each byte that the owner
// accepts. It breeds plans of attack, and prints the worst for each measure. journal/work-in-proportion.md has its findings.
//
//	go run ./bench/costs -for 5m -seed 1
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/stetsync/stet/internal/lab/attack"
	"github.com/stetsync/stet/text"
)

var (
	length = flag.Duration("for", time.Minute, "how long to search")
	seed   = flag.Uint64("seed", 1, "of the search")
	bytes  = flag.Int("bytes", 300_000, "the most that one plan may send")
)

// A measure scores a plan. Each adds a little to what it divides by, so that fixed costs do not make a tiny plan win.
type measure struct {
	name  string
	score func(attack.Result) float64

	best  attack.Plan
	worst float64
	found attack.Result
}

func perByte(n float64, r attack.Result) float64 { return n / float64(r.Bytes+*bytes/10) }

func microseconds(d time.Duration) float64 { return d.Seconds() * 1e6 }

var measures = []*measure{
	{name: "following, over what is charged", score: func(r attack.Result) float64 {
		return r.Following.Seconds() / (r.Charged + 20*time.Millisecond).Seconds()
	}},
	{name: "following, µs a byte", score: func(r attack.Result) float64 { return perByte(microseconds(r.Following), r) }},
	{name: "ordering, µs a byte", score: func(r attack.Result) float64 { return perByte(microseconds(r.Ordering), r) }},
	{name: "reading, µs a byte", score: func(r attack.Result) float64 { return perByte(microseconds(r.Reading), r) }},
	{name: "cutting, µs a byte", score: func(r attack.Result) float64 { return perByte(microseconds(r.Cutting), r) }},
	{name: "memory held, bytes a byte", score: func(r attack.Result) float64 { return perByte(float64(r.Held), r) }},
}

func main() {
	log.SetFlags(0)
	flag.Parse()
	runtime.GOMAXPROCS(1) // so that the collector's work counts, but not its idling
	random, tried := rand.New(rand.NewPCG(*seed, 0)), 0
	for end := time.Now().Add(*length); time.Now().Before(end); tried++ {
		parent := measures[random.IntN(len(measures))].best
		if random.IntN(4) == 0 {
			parent = nil
		}
		try(mutate(parent, random))
	}
	fmt.Printf("%d plans were tried.\n", tried)
	for _, m := range measures {
		r := m.found
		fmt.Printf("\n%s: %.2f\n  %d edits in %d kB, charged %v: ordering %v, following %v, reading %v, cutting %v; %d MB held\n",
			m.name, m.worst, r.Edits, r.Bytes/1000, r.Charged, r.Ordering, r.Following, r.Reading, r.Cutting, r.Held/1e6)
		for _, phase := range m.best {
			fmt.Printf("  %+v\n", phase)
		}
	}
}

// try plays a plan, and again if it sets a record, so that no record is just noise.
func try(plan attack.Plan) {
	first := play(plan)
	if !slices.ContainsFunc(measures, func(m *measure) bool { return m.score(first) > m.worst }) {
		return
	}
	second := play(plan)
	for _, m := range measures {
		if score := min(m.score(first), m.score(second)); score > m.worst {
			m.best, m.worst, m.found = plan, score, second
		}
	}
}

func play(plan attack.Plan) attack.Result {
	r, err := attack.Play(plan, attack.Options{Clock: processorTime, MostBytes: *bytes, MostTime: 2 * time.Second})
	if err != nil {
		log.Fatalf("%#v: %v", plan, err)
	}
	r.Shown = nil
	return r
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// mutate returns a plan with a few changes, or a new one if the parent is empty.
func mutate(parent attack.Plan, random *rand.Rand) attack.Plan {
	plan := slices.Clone(parent)
	if len(plan) == 0 {
		plan = attack.Plan{randomPhase(random), randomPhase(random), randomPhase(random)}
		plan[0].Kind = text.Insert
	}
	for range 1 + random.IntN(3) {
		i := random.IntN(len(plan))
		switch choice := random.IntN(10); {
		case choice == 0 && len(plan) > 1:
			plan = slices.Delete(plan, i, i+1)
		case choice == 1 && len(plan) < 16:
			plan = slices.Insert(plan, i+1, randomPhase(random))
		case choice == 2 && len(plan) < 16:
			plan = slices.Insert(plan, i, plan[i])
		default:
			changes[random.IntN(len(changes))](&plan[i], random)
		}
	}
	return plan
}

func randomPhase(random *rand.Rand) (p attack.Phase) {
	for i, change := range changes {
		if i < 3 || random.IntN(2) == 0 {
			change(&p, random)
		}
	}
	return p
}

// upTo returns a number below 2 to the given power, and is as likely to return one of any length.
func upTo(bits int, random *rand.Rand) int { return random.IntN(1 << random.IntN(bits+1)) }

var changes = []func(*attack.Phase, *rand.Rand){
	func(p *attack.Phase, r *rand.Rand) { p.Kind = text.Kind(r.IntN(3)) },
	func(p *attack.Phase, r *rand.Rand) { p.Count = 1 + upTo(9, r)<<r.IntN(8) },
	func(p *attack.Phase, r *rand.Rand) { p.Place = attack.Place(r.IntN(int(attack.Places))) },
	func(p *attack.Phase, r *rand.Rand) { p.Count = 1 + r.IntN(4*p.Count+1) },
	func(p *attack.Phase, r *rand.Rand) { p.PerPush = upTo(8, r) },
	func(p *attack.Phase, r *rand.Rand) { p.Size = upTo(15, r) },
	func(p *attack.Phase, r *rand.Rand) { p.Spans = upTo(11, r) },
	func(p *attack.Phase, r *rand.Rand) { p.Keys = attack.Keys(r.IntN(int(attack.KindsOfKeys))) },
	func(p *attack.Phase, r *rand.Rand) { p.Values = attack.Values(r.IntN(int(attack.KindsOfValues))) },
	func(p *attack.Phase, r *rand.Rand) { p.Writer, p.Turns = upTo(3, r), upTo(3, r) },
	func(p *attack.Phase, r *rand.Rand) { p.ByNumber = r.IntN(2) == 0 },
	func(p *attack.Phase, r *rand.Rand) { p.Rises = r.IntN(2) == 0 },
	func(p *attack.Phase, r *rand.Rand) { p.CutAfter, p.Stay = r.IntN(2) == 0, upTo(3, r) },
}
