package load

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/cluster"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/text"
)

const story = `
{"op":"insert","by":"a","t":-2,"at":0,"text":"stage"}
{"op":"offline","by":"b","t":-1}
{"op":"offline","by":"c","t":-1}
{"op":"online","by":"c","t":0}
{"op":"insert","by":"b","t":1,"at":99,"text":" late"}
{"op":"restart","by":"b","t":2}
{"op":"mark","by":"a","t":3,"at":0,"len":2,"type":"bold"}
{"op":"delete","by":"a","t":4,"at":99,"len":1}
{"op":"online","by":"b","t":1500}
`

func newSite(t *testing.T) cluster.Info {
	s := apitest.New(t, 1).Start(server.Config{})
	return cluster.Info{Servers: s.URLs, Token: s.Admin}
}

// played returns a run that has played a script, and is ready to be checked.
func played(t *testing.T, info cluster.Info, steps string) *run {
	start := func(context.Context) (time.Time, error) { return time.Now(), nil }
	r := apitest.Must(newRun(t.Context(), Config{Cluster: info, Shard: Shard{Of: 1}, Start: start, Dir: t.TempDir(), LaptopsPerDisk: 1, Patience: time.Minute}))
	t.Cleanup(r.close)
	events, length, err := apitest.Must(ReadScript(strings.NewReader(steps))).stage(r.ctx, r)
	if err == nil {
		err = r.play(events, length)
	}
	if err != nil {
		t.Fatal(err, context.Cause(r.ctx))
	}
	return r
}

func TestAScriptIsTimedAndRecorded(t *testing.T) {
	t.Parallel()
	info := newSite(t)
	r := played(t, info, story)
	var history, reads bytes.Buffer
	r.History, r.Reads = &history, &reads
	r.check()
	s := r.summary
	counts := []int64{int64(s.Counts["edits"]), int64(s.Counts["logged"]), int64(s.Counts["reads"])}
	for _, name := range []string{"local", "saved", "seen", "seen_live", "catch_up"} {
		counts = append(counts, s.Waits[name].Waits().Count)
	}
	// The mark is seen by c alone, as b is away; b's insert is seen by both.
	if want := []int64{2, 3, 4, 2, 2, 3, 1, 1}; !slices.Equal(counts, want) || s.Verdict() != nil {
		t.Errorf("counts are %v, want %v; problems: %v", counts, want, s.Problems)
	}
	if limit := (r.now() - 1490*time.Millisecond).Microseconds(); s.Waits["catch_up"].Max > limit {
		t.Errorf("a wait of %d µs does not count from online", s.Waits["catch_up"].Max)
	}
	const read = `{"op":"read","doc":"doc","by":"a","has":{"a":2,"b":1},"delta":[{"insert":"st","attributes":{"bold":true}},{"insert":"age late"}]}`
	if !strings.Contains(reads.String(), read) || strings.Count(history.String(), "\n") != 3 {
		t.Errorf("reads:\n%shistory:\n%s", &reads, &history)
	}

	again := played(t, info, `{"op":"insert","by":"d","t":1,"at":3,"text":"!"}`)
	if again.check(); again.summary.Verdict() != nil || again.summary.Counts["unreplayed"] != 1 {
		t.Errorf("on a manuscript from an earlier run: %v", again.summary.Counts)
	}
}

func TestTheCheckCatchesEachBrokenPromise(t *testing.T) {
	t.Parallel()
	for name, plant := range map[string]func(t *testing.T, r *run, d *doc){
		"lost before the log": func(_ *testing.T, _ *run, d *doc) {
			d.made(d.seats[0], []text.Edit{{Stamp: text.Stamp{Era: 1, Tick: 50, Replica: d.replicas[0].id}, Text: "never sent"}}, 0, unmeasured)
		},
		"lost from the store": func(t *testing.T, r *run, _ *doc) { r.Cluster = newSite(t) },
		"wrong text": func(_ *testing.T, _ *run, d *doc) {
			d.mu.Lock()
			defer d.mu.Unlock()
			d.tape = bytes.Replace(d.tape, []byte("stage"), []byte("stale"), 1)
		},
		"doubled entry": func(_ *testing.T, _ *run, d *doc) {
			id := d.replicas[0].id
			d.received(d.seats[0], 1000, &manuscriptlog.Entry{Replica: id, Edits: []text.Edit{{Stamp: text.Stamp{Era: 1, Tick: 1, Replica: id}}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := played(t, newSite(t), `{"op":"insert","by":"a","t":1,"at":0,"text":"stage"}`)
			plant(t, r, r.docs[0])
			if r.check(); r.summary.Counts[strings.Fields(name)[0]] == 0 || r.summary.Verdict() == nil {
				t.Errorf("counts: %v", r.summary.Counts)
			}
		})
	}
}

func TestTheCheckTellsLateFromLostAndFailsOnEither(t *testing.T) {
	t.Parallel()
	expect := func(r *run, late, lost float64) {
		if t.Helper(); r.summary.Counts["late"] != late || r.summary.Counts["lost"] != lost || r.summary.Verdict() == nil {
			t.Errorf("%v are late and %v lost: %v", r.summary.Counts["late"], r.summary.Counts["lost"], r.summary.Problems)
		}
	}
	r := played(t, newSite(t), `{"op":"insert","by":"a","t":1,"at":0,"text":"stage"}`)
	r.EndWithin = time.Nanosecond
	r.settleInTime("at the end")
	expect(r, 1, 0)

	// Its laptop is still sending a second edit, and the cluster has lost the first, which was saved.
	r = played(t, newSite(t), `{"op":"insert","by":"a","t":1,"at":0,"text":"stage"}`)
	d := r.docs[0]
	d.made(d.seats[0], []text.Edit{{Stamp: text.Stamp{Era: 1, Tick: 50, Replica: d.replicas[0].id}, Text: "unsent"}}, 0, unmeasured)
	unsaved := d.backlog()
	unsaved.senders[d.seats[0]] = true
	if err := d.check(&view{}, unsaved, io.Discard, io.Discard); err != nil {
		t.Fatal(err)
	}
	expect(r, 1, 1)
}

func TestPercentilesAreNeverTooLow(t *testing.T) {
	var halves [2]meter
	var all []float64
	rng := rand.New(rand.NewPCG(1, 1))
	for i := range 10_000 {
		us := rng.Int64N(1 << rng.IntN(30))
		halves[i%2].observe(time.Duration(us) * time.Microsecond)
		all = append(all, float64(us)/1000)
	}
	var h, other Histogram
	halves[0].drain(&h)
	halves[1].drain(&other)
	h.Add(other)
	slices.Sort(all)
	w := h.Waits()
	for rank, got := range map[int]float64{5000: w.P50, 9900: w.P99, 9990: w.P999, 10_000: w.Max} {
		if want := all[rank-1]; got < want || got > want*1.016 {
			t.Errorf("wait %d of 10,000 is %v, want %v", rank, got, want)
		}
	}
}

func TestShardsMustMakeUpTheRun(t *testing.T) {
	for _, c := range []struct {
		shards []Shard
		whole  bool
	}{{[]Shard{{0, 2}, {1, 4}, {3, 4}}, true}, {[]Shard{{0, 2}, {1, 4}}, false}, {[]Shard{{0, 2}, {1, 4}, {2, 4}}, false}} {
		if err := (&Summary{Shards: c.shards}).Whole(); (err == nil) != c.whole {
			t.Errorf("%v: %v", c.shards, err)
		}
	}
}

func TestBadScriptsAreErrors(t *testing.T) {
	for _, steps := range []string{`{"op":"online","by":"a"}`, `{"op":"cut","t":1}`, `{"op":"online","by":"a","t":2}` + "\n" + `{"op":"online","by":"a","t":1}`} {
		if _, err := ReadScript(strings.NewReader(steps)); err == nil {
			t.Errorf("%s was accepted", steps)
		}
	}
}

// breaking returns the address of a proxy that breaks each connection after a few of the server's messages.
func breaking(t *testing.T, url string) string {
	l := apitest.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { l.Close() })
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			go func() {
				defer near.Close()
				if far, err := net.Dial("tcp", strings.TrimPrefix(url, "http://")); err == nil {
					defer far.Close()
					go io.Copy(far, near)
					io.CopyN(near, far, 200+rand.Int64N(8000))
				}
			}()
		}
	}()
	return l.Addr().String()
}

func TestStoredManuscriptsAreRecordedThoughConnectionsBreak(t *testing.T) {
	t.Parallel()
	info := newSite(t)
	b := &Builtin{Prefix: "p/", Laptops: 1, Docs: 1, Stored: 200, FullSize: 1000}
	r := apitest.Must(newRun(t.Context(), Config{Cluster: info, Shard: Shard{Of: 1}, Dir: t.TempDir(), Patience: time.Minute}))
	defer r.close()
	r.Cluster.Servers = []string{breaking(t, info.Servers[0])}
	if err := b.stockShelves(r.ctx, r); err != nil {
		t.Fatal(context.Cause(r.ctx))
	}
	r.Cluster = info
	if r.check(); r.summary.Verdict() != nil || r.summary.Counts["manuscripts"] != 199 {
		t.Errorf("counts: %v; problems: %v", r.summary.Counts, r.summary.Problems)
	}
}
