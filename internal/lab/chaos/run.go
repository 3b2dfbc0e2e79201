//go:build linux

package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/lab/storm"
)

type options struct {
	fleet
	stet, dir, only     string
	serverCount, rounds int
	longest             time.Duration // of a fault
	cold                bool
	eraseWithin         time.Duration
	loadRate            int
	short, trials, keep bool
	numbers             []int // of the plan's faults, to inject in its place
}

// plan draws the faults.
func (o *options) plan(random *rand.Rand) (plan []fault, err error) {
	only, err := regexp.Compile(o.only)
	if err != nil {
		return nil, err
	}
	round := slices.DeleteFunc(slices.Clone(faults), func(f fault) bool {
		return !only.MatchString(f.name) || o.short && !f.short || o.trials && f.limit == 0
	})
	var outages []fault // their trials come last
	if o.trials {
		outages = slices.DeleteFunc(slices.Clone(round), func(f fault) bool { return !f.isOutage() })
		round = slices.DeleteFunc(round, fault.isOutage)
	}
	for range o.rounds {
		random.Shuffle(len(round), func(i, j int) { round[i], round[j] = round[j], round[i] })
		plan = append(plan, round...)
	}
	return append(plan, slices.Repeat(outages, o.rounds)...), nil
}

// run starts a cluster and calls torment. If that fails it leaves the directory.
func (o *options) run(ctx context.Context, w io.Writer, torment func(*cluster, io.Writer) error) (err error) {
	if o.dir, err = os.MkdirTemp(o.dir, "stet-chaos-"); err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var storeFlags []string
	if o.cold {
		archive := filepath.Join(o.dir, "archive")
		if err := os.MkdirAll(archive, 0o700); err != nil {
			return err
		}
		storeFlags = []string{rig.Archive, archive, rig.ShelveAll}
	}
	r, err := rig.New(ctx, rig.Options{Stet: o.stet, Dir: o.dir, Patience: patience, Fail: fail, StoreFlags: storeFlags,
		Policy: rig.Policy{EraseWithin: o.eraseWithin, Settle: time.Second, CutMin: 2048}})
	if err != nil {
		return err
	}
	c := &cluster{Rig: r, ctx: ctx, acked: map[*node]int{}}
	if err = c.start(o); err == nil {
		err = torment(c, w)
	}
	err = errors.Join(context.Cause(ctx), err)
	c.Close()
	if err != nil {
		return fmt.Errorf("%w\nthe logs, the disks and the record are in %s", err, o.dir)
	}
	if o.keep {
		fmt.Fprintln(w, "the logs, the disks and the record are in", o.dir)
		return nil
	}
	return os.RemoveAll(o.dir)
}

// torment injects the faults, mends everything, and checks the record.
func (o *options) torment(c *cluster, w io.Writer) (err error) {
	plan, err := o.plan(rand.New(rand.NewPCG(o.seed, 0)))
	if err != nil {
		return err
	}
	numbers := o.numbers
	if slices.ContainsFunc(numbers, func(n int) bool { return n < 1 || n > len(plan) }) {
		return fmt.Errorf("the plan's faults are numbered 1 to %d", len(plan))
	}
	for i := 0; o.numbers == nil && i < len(plan); i++ {
		numbers = append(numbers, i+1)
	}
	var strangers strangers
	defer strangers.close()
	if err := strangers.start(c, &o.fleet); err != nil {
		return err
	}
	load, err := o.startLoad(c)
	if err != nil {
		return err
	}
	c.Start(c.laptops...)
	c.acknowledge(c.laptops)
	rig.Sleep(c.ctx, o.longest)

	var trials []trial
	for _, n := range numbers {
		f := plan[n-1]
		fmt.Fprintf(w, "%s fault %d of %d: %s\n", time.Now().Format("15:04:05.000"), n, len(plan), f.name)
		if trials = append(trials, o.inject(c, f, rand.New(rand.NewPCG(o.seed, uint64(n))))); c.ctx.Err() != nil {
			return nil // run reports the cause
		}
	}

	if err := c.Ready(c.Nodes()...); err != nil {
		return err
	}
	rig.Terminate(c.laptops...)
	stalled := reportTrials(w, trials, c.pulses)
	loaded := load.wait(w)
	size, err := o.judge(c.ctx, w)
	if err = errors.Join(err, loaded, strangers.check(c.ctx)); err == nil {
		err = c.shrinks(w, size+load.size, o.manuscripts+load.manuscripts+1) // the last is the strangers'
	}
	return errors.Join(err, stalled)
}

// inject strikes, waits and mends. A trial starts from a calm cluster; otherwise a fault may meet the last one's wake.
func (o *options) inject(c *cluster, f fault, random *rand.Rand) trial {
	lasts, rest := time.Duration(random.Int64N(int64(o.longest))), time.Duration(random.Int64N(int64(o.longest)))
	t := trial{Fault: f.name, Struck: time.Now().UnixMilli()}
	if o.trials {
		lasts, rest, t.Limit = o.longest, 3*time.Second+rest/10, f.limit.Milliseconds()
		if t.Outage = f.isOutage(); t.Outage {
			lasts, rest = 4*lasts, rest+outageLimit // by default, long enough for laptops to reach their longest pause
		}
	}
	s := storm.Storm{Rig: c.Rig, Rand: random, Laptops: c.laptops}
	s.Work = func() { s.Wait(1000, 2000) }
	s.Inject(storm.Named(f.name), func(struck []*node) {
		if t.Nodes = storm.Names(struck); len(struck) > 3 {
			t.Nodes = fmt.Sprint("all ", len(struck))
		}
		rig.Sleep(c.ctx, lasts)
		c.acknowledge(storm.Without(c.laptops, struck...))
		t.Mended = time.Now().UnixMilli()
	})
	if o.trials {
		c.Must(c.Ready(c.Nodes()...))
	}
	rig.Sleep(c.ctx, rest)
	t.Until = time.Now().UnixMilli()
	return t
}

// acknowledge waits until each process has acknowledged edits made from now on. No fault is mended before that.
func (c *cluster) acknowledge(laptops []*node) {
	for range 2 { // the first pulse may be of older edits
		c.mu.Lock()
		before := maps.Clone(c.acked)
		c.mu.Unlock()
		c.Must(eventually(c.ctx, func() error {
			c.mu.Lock()
			defer c.mu.Unlock()
			for _, n := range laptops {
				if c.acked[n] == before[n] {
					return fmt.Errorf("%s acknowledges no edits", n.Name)
				}
			}
			return nil
		}))
	}
}

// judge lets the fleet settle, checks the record and prints the verdict. It returns the size of all the readings.
func (f *fleet) judge(ctx context.Context, w io.Writer) (int, error) {
	size, unsettled := f.settle(ctx)
	v, err := check(f.record, nil)
	if v.Cuts == 0 || v.Late == 0 {
		err = errors.Join(err, errors.New("no edit missed a cut, so the run shows too little"))
	}
	return size, errors.Join(unsettled, err, json.NewEncoder(w).Encode(v))
}

// shrinks waits until every store node holds no more than the readings' size, and a ledger for each manuscript.
func (c *cluster) shrinks(w io.Writer, readings, manuscripts int) error {
	most := float64(readings + 1024*manuscripts)
	return eventually(c.ctx, func() error {
		var held []float64
		for _, n := range c.Stores {
			held = append(held, n.LiveBytes())
		}
		if slices.Min(held) <= 0 || slices.Max(held) > most {
			return fmt.Errorf("the store's nodes hold %.0f bytes, and not at most %.0f", held, most)
		}
		fmt.Fprintf(w, "the store's nodes hold %.0f bytes, for %d bytes of readings\n", held, readings)
		return nil
	})
}
