package main

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/book"
	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/text"
)

const backlogEdits = 100_000

func speed(o book.Options) {
	all := steps(o)
	write := writing(all)
	o.Scale /= 10
	small := steps(o)
	each, eachSmall := write.median()/float64(len(all)), writing(small).median()/float64(len(small))
	fmt.Printf("write, echo and cut %d steps: %v\n", len(all), write)
	fmt.Printf("a step: %.2f µs, and %.2f µs at a tenth of the scale (%.2f times)\n", 1e6*each, 1e6*eachSmall, each/eachSmall)

	p := newPlayer(text.Pinned)
	p.record = true
	p.play(all)
	verify(p.doc.Delta(), p.windows)
	apply := repeat(3, func() { follow(text.New(), p.windows, func([]uint32) {}) })
	fmt.Printf("apply the log as remote edits, with its cuts: %v\n", apply)
	cutting(p.windows)
	backlog(all)

	sum := fmt.Sprintf("%.8x", sha256.Sum256([]byte(p.doc.Text())))
	results := runPeers(all)
	quick, stored := p.doc.Snapshot(), p.doc.SnapshotSmall()
	open := opening("Snapshot", quick)
	openStored := opening("SnapshotSmall", stored)
	for _, r := range results {
		if r.Failed != "" {
			fmt.Printf("%s %s: did not finish: %s\n", r.Peer, r.Form, r.Failed)
			continue
		}
		if r.SHA256 != sum {
			log.Fatalf("%s ends with another text", r.Peer)
		}
		fmt.Printf("%s %s: apply %.1f s (%.1f times our write, %.1f our apply), open %.2f s (%.1f and %.1f times ours), %d kB, %d MB\n",
			r.Peer, r.Form, r.Apply, r.Apply/write.median(), r.Apply/apply.median(), r.Load, r.Load/open.median(), r.Load/openStored.median(), r.Bytes/1000, r.Memory/1e6)
	}
}

func writing(all []script.Step) sample { return repeat(3, func() { newPlayer(text.Pinned).play(all) }) }

// opening measures Load and Delta.
func opening(name string, snapshot []byte) sample {
	var doc *text.Doc
	var reading delta.Delta
	open := func() {
		doc = get(text.Load(snapshot))
		reading = doc.Delta()
	}
	memory := func() (m runtime.MemStats) {
		runtime.GC()
		runtime.GC() // the first only empties the pools
		runtime.ReadMemStats(&m)
		return m
	}
	before := memory()
	open()
	with := memory()
	runtime.KeepAlive(reading)
	reading = nil
	without := memory()
	runtime.KeepAlive(doc)
	mb := func(after, before uint64) float64 { return float64(int64(after-before)) / 1e6 }
	times := repeat(21, open)
	fmt.Printf("open a %s of %d kB: %v; %.1f MB held, %.1f with the reading, %.1f allocated\n", name, len(snapshot)/1000, times,
		mb(without.HeapAlloc, before.HeapAlloc), mb(with.HeapAlloc, before.HeapAlloc), mb(with.TotalAlloc, before.TotalAlloc))
	return times
}

// cutting compares the last cuts that end a full window with opening what they leave.
func cutting(windows []window) {
	var compact, quick, small, open sample
	d := text.New()
	follow(d, windows, func(pins []uint32) {
		if left := len(windows) - int(d.Cut()); left > 4 && left <= 25 {
			c := d.Clone()
			var snapshot []byte
			took := timed(func() { get(c.Compact(pins)) })
			compact = append(compact, took)
			quick = append(quick, took+timed(func() { snapshot = c.Snapshot() }))
			small = append(small, took+timed(func() { c.SnapshotSmall() }))
			open = append(open, timed(func() { get(text.Load(snapshot)).Delta() }))
		}
	})
	fmt.Printf("open after a cut: %v\n", open)
	for i, s := range []sample{compact, quick, small} {
		fmt.Printf("Compact%s: %v, %.1f opens\n", []string{"", " and Snapshot", " and SnapshotSmall"}[i], s, s.median()/open.median())
	}
}

// backlog has a laptop leave at nine tenths of the history, and make the edits of another part of it offline.
func backlog(all []script.Step) {
	p := newPlayer(text.Pinned)
	p.record = true
	leaves := len(all) * 9 / 10
	p.play(all[:leaves])
	p.playAway(&script.Step{})
	for _, s := range all[len(all)/2:] {
		if s.By = awayLaptop; s.IsEdit() && len(p.backlog) < backlogEdits {
			p.playAway(&s)
		}
	}
	p.play(all[leaves:])
	batch, snapshot := text.EncodeBatch(p.backlog), p.doc.Snapshot()
	var d *text.Doc
	merge := repeat(5, func() {
		d = get(text.Load(snapshot))
		for _, e := range get(text.DecodeBatch(batch)) {
			check(d.Apply(e))
		}
	})
	fmt.Printf("load, decode and merge a backlog of %d edits (%d kB), %d cuts late: %v\n", len(p.backlog), len(batch)/1000, d.Cut()-p.away.Cut(), merge)
	fmt.Printf("on the laptop, load, overlay and settle them: %v\n", repeat(5, func() {
		l := get(text.Load(snapshot))
		for _, apply := range []func(text.Edit) error{l.Overlay, l.Apply} {
			for _, e := range p.backlog {
				check(apply(e))
			}
		}
	}))
	p.log(p.backlog)
	verify(d.Delta(), p.windows)
}

// A peerResult is a line printed by bench/peers/measure.mjs.
type peerResult struct {
	Peer, Form, Failed, SHA256 string
	Apply                      float64 `json:"apply_s"`
	Load                       float64 `json:"load_s"`
	Bytes                      int     `json:"zstd_bytes"`
	Memory                     int     `json:"memory_bytes"`
}

func runPeers(all []script.Step) (results []peerResult) {
	if *peers == "" {
		return nil
	}
	file := get(os.CreateTemp("", "manuscript-*.jsonl"))
	defer os.Remove(file.Name())
	check(script.Write(file, slices.Values(all)))
	check(file.Close())
	for peer := range strings.SplitSeq(*peers, ",") {
		cmd := exec.Command("node", "bench/peers/measure.mjs", "run", peer, file.Name())
		cmd.Stderr = os.Stderr
		for line := range strings.Lines(string(get(cmd.Output()))) {
			results = append(results, peerResult{})
			check(json.Unmarshal([]byte(line), &results[len(results)-1]))
		}
	}
	return results
}
