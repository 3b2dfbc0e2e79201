// Package e2e tests the stet command from outside: every node is a real process, with real sockets and files.
package e2e

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/cluster"
	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/ports"
)

const (
	root     = "../.."
	patience = 4 * time.Minute
)

var stet, stetlab string

func TestMain(m *testing.M) {
	if dir := os.Getenv(typistEnv); dir != "" {
		typist(dir)
	}
	if dir := os.Getenv(returnerEnv); dir != "" {
		returner(dir)
		return
	}
	if flag.Parse(); *buildReleases {
		must(0, compileReleases())
		return
	}
	dir := must(os.MkdirTemp("", "stet-e2e-"))
	defer os.RemoveAll(dir)
	var err error
	if stet, stetlab, err = rig.Build(dir); err != nil {
		log.Fatal(err)
	}
	m.Run()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// patient returns a context that ends only if a test is stuck, however slow the machine.
func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

func eventually(t *testing.T, what string, ok func() bool) {
	t.Helper()
	for ctx := patient(t); !ok(); time.Sleep(50 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// newRig returns a rig whose processes are killed when the test ends. If the test has failed, it shows their logs.
func newRig(t *testing.T) *rig.Rig {
	r := must(rig.New(t.Context(), rig.Options{Stet: stet, Dir: t.TempDir(), Patience: patience, Fail: func(err error) { t.Error(err) }}))
	t.Cleanup(func() {
		r.Close()
		logs := append(must(filepath.Glob(r.Path("*.log"))), must(filepath.Glob(r.Path("*/logs/*")))...)
		for _, file := range logs {
			if text := must(os.ReadFile(file)); t.Failed() {
				t.Logf("%s:\n%s", file, text[max(0, len(text)-3000):])
			}
		}
	})
	return r
}

// awaitLog waits until a process has logged some text, and fails if it exits first.
func awaitLog(t *testing.T, r *rig.Rig, p *rig.Process, text string) {
	t.Helper()
	eventually(t, p.Name+" logs "+text, func() bool {
		wasRunning := p.Running()
		found := strings.Contains(string(must(os.ReadFile(r.Log(p)))), text)
		if !found && !wasRunning {
			t.Fatalf("%s exited before it logged %q", p.Name, text)
		}
		return found
	})
}

// A testCluster is a running stet cluster.
type testCluster struct {
	*rig.Rig
	t       *testing.T
	dir     string
	process *rig.Process
}

func startCluster(t *testing.T, args ...string) *testCluster {
	c := &testCluster{Rig: newRig(t), t: t}
	c.dir = c.Path("cluster")
	c.process = &rig.Process{Name: "cluster", Command: append([]string{stet, "cluster", "--data", c.dir}, args...)}
	t.Cleanup(func() { rig.Terminate(c.process) }) // so that its nodes have gone before their files are removed
	c.start()
	for _, n := range c.info().Nodes { // or another cluster could take them while this one is stopped
		kept := must(ports.Keep(firstPort(n)))
		t.Cleanup(func() { kept.Close() })
	}
	return c
}

func (c *testCluster) start() {
	os.Remove(c.file()) // one that was killed leaves it behind
	c.Start(c.process)
	c.info()
}

func (c *testCluster) file() string { return filepath.Join(c.dir, cluster.InfoFile) }

// info waits until the cluster is ready, and fails as soon as it has ended.
func (c *testCluster) info() cluster.Info {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	defer cancel()
	exited := c.process.Exited()
	go func() {
		select {
		case <-exited:
			cancel()
		case <-ctx.Done():
		}
	}()
	info, err := cluster.ReadInfo(ctx, c.file())
	check(c.t, context.Cause(ctx), err)
	return info
}

func (c *testCluster) secret() auth.Secret { return must(auth.LoadSecret(c.info().SecretFile)) }

// open starts a new laptop on a manuscript.
func (c *testCluster) open(doc string, o client.Options) (*client.Laptop, *client.Manuscript) {
	info := c.info()
	if o.Servers = info.Servers; o.Token == "" && o.Renew == nil {
		o.Token = info.Token
	}
	l := must(client.Open(c.t.TempDir(), o))
	c.t.Cleanup(func() { l.Close() })
	return l, must(l.Manuscript(doc))
}

func (c *testCluster) synced(doc string) (*client.Laptop, *client.Manuscript) {
	l, m := c.open(doc, client.Options{})
	check(c.t, m.WaitSynced(patient(c.t)))
	return l, m
}

// Nothing else on the machine can be given a node's ports, even while the node is down.
func TestAClusterReservesItsPorts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--stores", "1", "--servers", "1", "--partitions", "1")
	server := c.info().Nodes[1]
	check(t, must(os.FindProcess(server.PID)).Kill())
	eventually(t, "the server is restarted", func() bool {
		if _, err := ports.Reserve(firstPort(server)); err == nil {
			t.Fatal("its ports were free")
		}
		return c.info().Nodes[1].PID != server.PID
	})
}

func firstPort(n cluster.Node) int { return int(netip.MustParseAddrPort(n.HTTP).Port()) }

// The example, and every program in the README, runs against stet serve.
func TestExamples(t *testing.T) {
	t.Parallel()
	r, port := newRig(t), must(ports.ReserveAny())
	t.Cleanup(port.Release)
	dir, address := r.Dir, port.Address(0)
	r.Start(&rig.Process{Name: "serve", Command: []string{stet, "serve", "--listen", address}})
	eventually(t, "there is a token", func() bool { token, _ := os.ReadFile(filepath.Join(dir, "data", "token")); return len(token) > 0 })

	programs := []string{string(must(os.ReadFile(root + "/examples/sync/main.go")))}
	readme, _ := os.ReadFile(root + "/README.md")
	for _, block := range regexp.MustCompile("(?s)```go\n(.*?)```").FindAllSubmatch(readme, -1) {
		if bytes.Contains(block[1], []byte("package main")) && !strings.HasSuffix(programs[0], string(block[1])) {
			programs = append(programs, string(block[1]))
		}
	}
	for i, program := range programs {
		binary := filepath.Join(dir, fmt.Sprint("example", i))
		check(t, os.WriteFile(binary+".go", []byte(strings.ReplaceAll(program, "127.0.0.1:7380", address)), 0o600))
		if out, err := exec.Command("go", "build", "-o", binary, binary+".go").CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		run := exec.Command(binary)
		run.Dir = dir
		out, err := run.CombinedOutput()
		if said := strings.TrimSpace(string(out)); err != nil || said == "" || !strings.Contains(program, "// "+said) {
			t.Errorf("program %d does not print what its comment says: %v\n%s", i, err, out)
		}
	}
}
