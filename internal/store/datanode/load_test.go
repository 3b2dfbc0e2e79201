//go:build linux

package datanode

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/store"
)

var (
	trials    = flag.Int("trials", 0, "run each fault this many times under full load, and report the stalls")
	listeners = flag.Int("listeners", 4, "how many clients listen to beacons")
	onlyFault = flag.String("fault", "", "run only the faults that match")
	measure   = flag.Duration("measure", 0, "run TestMeasure's load for this long")
	manyLogs  = flag.Int("logs", 0, "run TestManyLogs with this many")
	sweepFor  = flag.Duration("sweep", 6*time.Second, "the sweep interval under load")
)

// A load is what Stet asks of a store. It checks every answer.
type load struct {
	models []*model
	stop   func() // waits for the calls under way

	mu    sync.Mutex
	times map[string][]time.Duration
}

// startLoad runs 16 partitions' owners, and for each 10 manuscripts about one append a second.
func startLoad(c *cluster, manuscripts int, pause time.Duration) *load {
	l := &load{times: map[string][]time.Duration{}}
	ctx, cancel := context.WithCancel(c.ctx)
	var wg sync.WaitGroup
	l.stop = func() { cancel(); wg.Wait() }
	c.Cleanup(l.stop)
	timed := func(what string, call func(context.Context) error) {
		start := time.Now()
		if err := call(c.ctx); err != nil && c.ctx.Err() == nil {
			c.Errorf("%s: %v", what, err)
			cancel()
		}
		l.note(what, time.Since(start))
	}
	write := func(s store.Store, m *model, size int) {
		data := noise(size)
		timed(m.log.Kind.String()+" append", func(ctx context.Context) error { return m.append(ctx, s, data) })
	}
	trim := func(s store.Store, m *model, keep int) {
		timed("trim", func(ctx context.Context) error { return m.trim(ctx, s, keep) })
	}
	stores := []store.Store{c.client, c.dial(c.addrs...), c.dial(c.addrs...), c.dial(c.addrs...)}
	for i := range 16 {
		s, m := stores[i%len(stores)], &model{log: logOf(store.Partition, fmt.Sprint(i))}
		l.models = append(l.models, m)
		wg.Go(func() {
			for due := time.Now().Add(rand.N(10 * time.Second)); sleep(ctx, pause); {
				if write(s, m, 2000+min(48_000, int(2000*rand.ExpFloat64()))); time.Now().After(due) {
					trim(s, m, 50)
					due = time.Now().Add(10 * time.Second)
				}
			}
		})
	}
	for i := range manuscripts {
		l.models = append(l.models, &model{log: logOf(store.Manuscript, fmt.Sprint("manuscript ", i))})
	}
	for i, group := range slices.Collect(slices.Chunk(l.models[16:], 100)) {
		s := stores[i%len(stores)]
		wg.Go(func() {
			for next := time.Now(); sleep(ctx, time.Until(next)); next = next.Add(rand.N(200 * time.Millisecond)) {
				if m := group[rand.N(len(group))]; rand.N(30) > 0 {
					write(s, m, 200+min(20_000, int(1500*rand.ExpFloat64())))
				} else { // a cut
					write(s, m, min(512<<10, int(50_000*rand.ExpFloat64())))
					trim(s, m, 1)
				}
			}
		})
	}
	for _, s := range stores {
		wg.Go(func() {
			for sleep(ctx, 20*time.Millisecond) {
				timed("last", func(ctx context.Context) error {
					m := l.models[rand.N(16)]
					confirmed := m.end()
					last, err := s.Last(ctx, m.log)
					if err == nil && last.Number < confirmed.Number {
						return fmt.Errorf("%v ends at %d, after %d was confirmed", m.log, last.Number, confirmed.Number)
					}
					return err
				})
				timed("read", func(ctx context.Context) error { return l.models[16+rand.N(manuscripts)].check(ctx, s) })
			}
		})
	}
	wg.Go(func() {
		for sleep(ctx, 10*time.Millisecond) {
			c.client.Announce("beacons", noise(50))
		}
	})
	for range *listeners {
		var last time.Time
		context.AfterFunc(ctx, c.dial(c.addrs...).Listen("beacons", func([]byte) {
			if gap := time.Since(last); !last.IsZero() && gap > time.Millisecond {
				l.note("gap in beacons", gap)
			}
			last = time.Now()
		}))
	}
	return l
}

func (l *load) note(what string, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.times[what] = append(l.times[what], took)
}

// take returns how long each call has taken since the last time, sorted.
func (l *load) take() map[string][]time.Duration {
	l.mu.Lock()
	times := l.times
	l.times = map[string][]time.Duration{}
	l.mu.Unlock()
	for _, t := range times {
		slices.Sort(t)
	}
	return times
}

// awaitProgress returns once every partition has had a whole append confirmed.
func (l *load) awaitProgress(t *testing.T) {
	t.Helper()
	var ends []uint64
	for _, m := range l.models[:16] {
		ends = append(ends, m.end().Number)
	}
	for i, end := range ends {
		eventually(t, "appends succeed", func() bool { return l.models[i].end().Number > end+1 || t.Failed() })
	}
}

func quantile(sorted []time.Duration, q float64) time.Duration {
	return sorted[int(q*float64(len(sorted)-1))].Round(10 * time.Microsecond)
}

// Each fault hits a node that leads partitions, under load. Appends must go on while it lasts.
func TestFaults(t *testing.T) {
	if *trials == 0 {
		t.Parallel()
	}
	c := startCluster(t, *sweepFor, true)
	manuscripts, pause, lasts := 200, 100*time.Millisecond, time.Duration(0)
	if *trials > 0 {
		manuscripts, pause, lasts = 5000, 0, 3*time.Second
	}
	l := startLoad(c, manuscripts, pause)
	start, mend := func(i int) { c.start(i) }, func(i int) { c.isolate(i, false, false) }
	signal := func(s syscall.Signal) func(int) { return func(i int) { c.procs[i].Process.Signal(s) } }
	type fault struct {
		name     string
		do, undo func(node int)
	}
	faults := []fault{
		{"left alone", func(int) {}, func(int) {}}, // shows the machine's own stalls
		{"killed", func(i int) { c.kill(i) }, start},
		{"paused", signal(syscall.SIGSTOP), signal(syscall.SIGCONT)},
		{"cut off", func(i int) { c.isolate(i, true, true) }, mend},
		{"cannot send", func(i int) { c.isolate(i, true, false) }, mend},
		{"cannot hear", func(i int) { c.isolate(i, false, true) }, mend},
		{"cut from its peers", func(i int) {
			c.isolate(i, true, true)
			c.cuts[i][clients].Store(false)
			c.cuts[clients][i].Store(false)
		}, mend},
		{"cut from one peer", func(i int) {
			c.cuts[i][(i+1)%3].Store(true)
			c.cuts[(i+1)%3][i].Store(true)
		}, mend},
		{"cut from clients", func(i int) { c.cuts[i][clients].Store(true) }, mend},
		{"killed, one behind", func(i int) {
			signal(syscall.SIGSTOP)((i + 1) % 3)
			time.Sleep(lasts)
			signal(syscall.SIGCONT)((i + 1) % 3)
			c.kill(i)
		}, start},
		{"destroyed", func(i int) { c.kill(i); os.RemoveAll(c.dir(i)) }, start},
		{"rolled back", func(i int) {
			old := t.TempDir()
			defer os.RemoveAll(old)
			c.kill(i)
			must(0, os.CopyFS(old, os.DirFS(c.dir(i))))
			c.start(i)
			c.awaitReady(i)
			time.Sleep(rand.N(lasts + 1))
			c.kill(i)
			must(0, errors.Join(os.RemoveAll(c.dir(i)), os.CopyFS(c.dir(i), os.DirFS(old))))
		}, start},
		{"all three killed", func(int) { c.kill(0, 1, 2); c.start(0, 1, 2) }, func(int) {}},
	}
	faults = slices.DeleteFunc(faults, func(f fault) bool { return !regexp.MustCompile(*onlyFault).MatchString(f.name) })
	stalls := make([][]time.Duration, len(faults))
	var deafest time.Duration
	for range max(1, *trials) {
		for f, fault := range faults {
			victim := c.leader(store.Partition)
			time.Sleep(rand.N(lasts/3 + 1))
			t.Logf("%s: node %d %s", time.Now().Format(time.StampMilli), victim, fault.name)
			l.take()
			fault.do(victim)
			time.Sleep(lasts)
			l.awaitProgress(t)
			fault.undo(victim)
			c.awaitReady(0, 1, 2)
			time.Sleep(lasts / 3)
			l.awaitProgress(t)
			if t.Failed() {
				return
			}
			times := l.take()
			stalls[f] = append(stalls[f], quantile(times["partition append"], 1).Round(10*time.Millisecond))
			deafest = max(deafest, quantile(append([]time.Duration{0}, times["gap in beacons"]...), 1))
			if n := c.metric(0, "stet_store_repairs") + c.metric(1, "stet_store_repairs") + c.metric(2, "stet_store_repairs"); n > 0 {
				t.Fatal("a sound disk was taken for a damaged one")
			}
		}
	}
	l.stop()
	var checks sync.WaitGroup // at once, to share barriers
	for _, s := range c.everyNode() {
		for models := range slices.Chunk(l.models, 100) {
			checks.Go(func() { checkAll(t, []store.Store{s}, models...) })
		}
	}
	checks.Wait()
	t.Log("longest gap in beacons", deafest)
	for f, fault := range faults {
		slices.Sort(stalls[f])
		t.Logf("longest append with the leader %-18s %v", fault.name, stalls[f])
	}
}

func TestMeasure(t *testing.T) {
	if *measure == 0 {
		t.Skip("needs -measure")
	}
	c := startCluster(t, *sweepFor, false)
	t.Log("profiles are at", c.specs[c.leader(store.Partition)].HTTP)
	each := func(metric string) [3]float64 {
		return [3]float64{c.metric(0, metric), c.metric(1, metric), c.metric(2, metric)}
	}
	cpu, elections := each("process_cpu_seconds_total"), each("stet_store_elections_won_total")
	l := startLoad(c, 10_000, 0)
	time.Sleep(*measure)
	l.stop()
	for what, times := range l.take() {
		t.Logf("%-17s %6.0f/s  p50 %v  p99 %v  p99.9 %v  max %v", what, float64(len(times))/measure.Seconds(),
			quantile(times, .5), quantile(times, .99), quantile(times, .999), quantile(times, 1))
	}
	for i, now := range each("process_cpu_seconds_total") {
		t.Logf("node %d: %.2f cores, %.0f MB of memory, %.0f elections won, %.1f MB on disk for %.1f MB live", i, (now-cpu[i])/measure.Seconds(),
			c.metric(i, "process_resident_memory_bytes")/1e6, c.metric(i, "stet_store_elections_won_total")-elections[i],
			c.metric(i, "stet_store_disk_bytes")/1e6, c.metric(i, "stet_store_live_bytes")/1e6)
	}

	start := time.Now()
	records := must(c.client.Read(c.ctx, l.models[0].log, 0))
	t.Logf("reading a partition of %d records took %v", len(records), time.Since(start))
	var gone [][]byte
	for i, m := range l.models {
		if len(m.records) > 1 && (i < 16 || i%100 == 0) {
			gone = append(gone, m.records[len(m.records)-2].Data[:16])
			must(0, m.trim(c.ctx, c.client, 1))
		}
	}
	time.Sleep(*sweepFor)
	for i := range 3 {
		t.Logf("node %d, one sweep interval later: %.2f MB on disk for %.2f MB live", i, c.metric(i, "stet_store_disk_bytes")/1e6, c.metric(i, "stet_store_live_bytes")/1e6)
	}
	c.kill(0, 1, 2)
	for i, data := range gone {
		if path, _ := locate(c.dir(i%3), data); path != "" {
			t.Error("a trimmed record is still in", path)
		}
	}
	c.start(0, 1, 2)
	c.awaitReady(0, 1, 2)
	checkAll(t, []store.Store{c.client}, l.models...)
}

// Each log gets two records of about 10 kB, and loses the first. So every block must be rewritten.
func TestManyLogs(t *testing.T) {
	if *manyLogs == 0 {
		t.Skip("needs -logs")
	}
	c, ends := startCluster(t, *sweepFor, false), make([]store.Pos, *manyLogs)
	timed := func(what string, f func()) {
		start := time.Now()
		f()
		t.Log(what, "took", time.Since(start).Round(time.Millisecond))
	}
	each := func(logs []int, workers int, f func(store.Log, *store.Pos)) {
		var wg sync.WaitGroup
		for some := range slices.Chunk(logs, max(1, len(logs)/workers)) {
			wg.Go(func() {
				for _, i := range some {
					f(logOf(store.Manuscript, fmt.Sprint("manuscript ", i)), &ends[i])
				}
			})
		}
		wg.Wait()
	}
	timed("writing", func() {
		each(rand.Perm(len(ends)), 64, func(log store.Log, end *store.Pos) {
			for _, size := range []int{rand.N(10_000), rand.N(20_000)} {
				*end = must(c.client.Append(c.ctx, log, *end, noise(size)))
			}
			must(0, c.client.Trim(c.ctx, log, end.Number, *end))
		})
	})
	time.Sleep(*sweepFor)
	t.Logf("one sweep interval later: %.1f MB on disk for %.1f MB live, with %.0f MB of memory", c.metric(0, "stet_store_disk_bytes")/1e6,
		c.metric(0, "stet_store_live_bytes")/1e6, c.metric(0, "process_resident_memory_bytes")/1e6)
	c.kill(0, 1, 2)
	timed("a cold start", func() { c.start(0, 1, 2); c.awaitReady(0, 1, 2) })
	check := func(log store.Log, end *store.Pos) {
		if last := must(c.client.Last(c.ctx, log)); last.Pos != *end {
			t.Errorf("%v ends at %v, not %v", log, last.Pos, *end)
		}
	}
	timed("Last of a tenth of the logs at once", func() { each(rand.Perm(len(ends))[:len(ends)/10], len(ends), check) })
	c.kill(0)
	os.RemoveAll(c.dir(0))
	timed("filling an empty node", func() { c.start(0); c.awaitReady(0) })
	c.client = c.dial(c.addrs[0])
	each(rand.Perm(len(ends)), 500, check)
}
