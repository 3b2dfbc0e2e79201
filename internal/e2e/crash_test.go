package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/cluster"
	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/lab/script"
)

const typistEnv = "STET_TEST_TYPIST"

// typist is a laptop in its own process. It appends numbered words for ever, and prints each that is acknowledged.
func typist(dir string) {
	ctx := context.Background()
	info := must(cluster.ReadInfo(ctx, os.Args[1]))
	m := must(must(client.Open(dir, client.Options{Servers: info.Servers, Token: info.Token})).Manuscript("typed"))
	for i := 0; ; i++ {
		word := fmt.Sprintf("%d-%d", os.Getpid(), i)
		draft := strings.Repeat("draft ", 20) // so that there are cuts
		if err := errors.Join(m.Insert(m.Len(), word+" "), m.Insert(0, draft), m.Delete(0, len(draft)), m.WaitAcknowledged(ctx)); err != nil {
			log.Fatal(err)
		}
		fmt.Println(word)
		time.Sleep(2 * time.Millisecond)
	}
}

func TestKilledLaptopKeepsWhatItAcknowledged(t *testing.T) {
	t.Parallel()
	c, dir := startCluster(t, "--stores", "1", "--servers", "1", "--cut-min", "500"), t.TempDir()
	var acknowledged []string
	for round := range 8 {
		words, enough := 0, make(chan struct{})
		p := &rig.Process{Name: "typist", Command: []string{must(os.Executable()), c.file()}, Env: []string{typistEnv + "=" + dir}}
		p.OnLine = func(word []byte) {
			acknowledged = append(acknowledged, strings.TrimSpace(string(word)))
			if words == 1+round*round*3 {
				close(enough)
			}
			words++
		}
		c.Start(p)
		select {
		case <-enough:
		case <-p.Exited():
			t.Fatal("the typist failed")
		}
		if _, err := client.Open(dir, client.Options{}); !errors.Is(err, client.ErrLocked) {
			t.Fatalf("a second process opened the laptop: %v", err)
		}
		time.Sleep(rand.N(5 * time.Millisecond))
		rig.Kill(p)
	}

	l := must(client.Open(dir, client.Options{Servers: c.info().Servers, Token: c.info().Token}))
	defer l.Close()
	m := must(l.Manuscript("typed"))
	check(t, m.WaitSynced(patient(t)))
	_, other := c.synced("typed")
	words := slices.DeleteFunc(strings.Fields(other.Text()), func(w string) bool { return !slices.Contains(acknowledged, w) })
	if !slices.Equal(words, acknowledged) || other.Text() != m.Text() || len(must(l.Copies())) > 0 {
		t.Fatalf("%d words were acknowledged, and the cluster has %d of them:\n%s", len(acknowledged), len(words), other.Text())
	}
}

// timedScript has every kind of step, on three manuscripts, for so many seconds.
func timedScript(seconds int) (steps []script.Step) {
	rng := rand.New(rand.NewPCG(1, 2))
	laptop := func(i int) script.Step {
		return script.Step{By: fmt.Sprint("l", i%8), Doc: fmt.Sprint("d", i%3), Timed: true}
	}
	for i := range 24 {
		s := laptop(i)
		s.Op, s.T, s.Text = script.Insert, float64(i/12-1), "Stagé 😀 set. "
		steps = append(steps, s)
	}
	for t := 5; t <= seconds*1000; t += 5 {
		s := laptop(rng.IntN(24))
		s.T, s.At, s.Len = float64(t), rng.IntN(300), 1+rng.IntN(12)
		switch p := rng.IntN(100); {
		case p < 1:
			s.Op = script.Restart
		case p < 2:
			s.Op = script.Offline
		case p < 8:
			s.Op = script.Online
		case p < 25:
			s.Op, s.Type, s.Value = []script.Op{script.Mark, script.Unmark}[p%2], []string{"bold", "italic", "link", "comment"}[rng.IntN(4)], fmt.Sprint("v", p%3)
		case p < 55:
			s.Op = script.Delete
		default:
			s.Op, s.Text = script.Insert, "some words "[rng.IntN(10):]
		}
		steps = append(steps, s)
	}
	return steps
}

// load starts stetlab load, and returns once its workload has. The result is its last line, if it kept every promise.
func (c *testCluster) load(args ...string) (result func() map[string]any) {
	var last []byte
	p := &rig.Process{Name: "load", MayExit: true, OnLine: func(line []byte) { last = line },
		Command: append([]string{stetlab, "load", "--cluster", c.file(), "--data", c.Dir, "--end-within", "0"}, args...)}
	c.Start(p)
	awaitLog(c.t, c.Rig, p, " saved ")
	return func() (result map[string]any) {
		eventually(c.t, "the load has ended", func() bool { return !p.Running() })
		if err := p.Wait(); err != nil {
			c.t.Fatalf("%v\n%s", err, last)
		}
		check(c.t, json.Unmarshal(last, &result))
		return result
	}
}

func TestKilledNodesLoseNothing(t *testing.T) {
	t.Parallel()
	c, dir := startCluster(t, "--servers", "2", "--cut-min", "300"), t.TempDir()
	file, history, reads := filepath.Join(dir, "script"), filepath.Join(dir, "history"), filepath.Join(dir, "reads")
	var text bytes.Buffer
	check(t, script.Write(&text, slices.Values(timedScript(12))), os.WriteFile(file, text.Bytes(), 0o600))
	result := c.load("--script", file, "--history", history, "--reads", reads)

	for _, i := range []int{3, 0, 4, 1} { // a server, a store, and again
		pid := c.info().Nodes[i].PID
		check(t, must(os.FindProcess(pid)).Kill())
		eventually(t, "the node is restarted", func() bool { return c.info().Nodes[i].PID != pid })
		time.Sleep(1500 * time.Millisecond)
	}
	nodes := c.info().Nodes
	rig.Kill(c.process)
	for _, n := range nodes {
		eventually(t, "the nodes die with the cluster", func() bool { return !listens(n.HTTP) })
	}
	c.start()

	r := result()
	if r["edits"].(float64) < 1000 || r["cuts"] == 0.0 || r["fallbacks"] != 0.0 || r["unreplayed"] != 0.0 || r["reads"] != 27.0 {
		t.Errorf("result: %v", r)
	}
	if out, err := exec.Command(stetlab, "verify", "--history", history, reads).CombinedOutput(); err != nil || !strings.Contains(string(out), "readings: 24") {
		t.Errorf("%v: %s", err, out)
	}

	// After a clean restart, new laptops read the same.
	rig.Terminate(c.process)
	c.start()
	for line := range bytes.Lines(must(os.ReadFile(reads))) {
		var read script.Reading
		if check(t, json.Unmarshal(line, &read)); read.By == "l0" {
			if _, m := c.synced(read.Doc); !m.Delta().Equal(read.Delta) {
				t.Errorf("%s reads %v, but read %v", read.Doc, m.Delta(), read.Delta)
			}
		}
	}
}

func listens(address string) bool {
	conn, err := net.Dial("tcp", address)
	if err == nil {
		conn.Close()
	}
	return err == nil
}

func TestBuiltinWorkloadInSeveralProcessesOnSixStoreNodes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--stores", "6", "--servers", "2", "--partitions", "6", "--cut-min", "2000")
	summary := filepath.Join(t.TempDir(), "summary")
	r := c.load(strings.Fields("--laptops 70 --docs 12 --stored 30 --rate 200 --duration 3s --full-size 30000 --full-marks 200 --age 2 " +
		"--returners 3 --backlog 100 --reconnect 0.3 --openers 2 --burst 600 --burst-for 1s --processes 2 --laptops-per-disk 10 --summary " + summary)...)()
	count := func(wait string) float64 { return r[wait].(map[string]any)["count"].(float64) }
	if r["manuscripts"] != 30.0 || r["late_merges"] == 0.0 || count("saved_ms") != r["edits"] || count("seen_ms") == 0 || count("catch_up_ms") < 3 || count("open_ms") < 2 {
		t.Errorf("result: %v", r)
	}
	if out, err := exec.Command(stetlab, "load", "merge", summary, summary).CombinedOutput(); err == nil || !strings.Contains(string(out), "overlap") {
		t.Errorf("a shard was counted twice: %s", out)
	}
}
