// Package e2e tests the stet command from outside: every node is a real process, with real sockets and files.
package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/cluster"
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
	dir := must(os.MkdirTemp("", "stet-e2e-"))
	defer os.RemoveAll(dir)
	stet, stetlab = filepath.Join(dir, "stet"), filepath.Join(dir, "stetlab")
	if out, err := exec.Command("go", "build", "-o", dir, root+"/cmd/stet", root+"/cmd/stetlab").CombinedOutput(); err != nil {
		log.Fatalf("%v\n%s", err, out)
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

// start runs a command until stop is called with a signal, or the test ends.
func start(t *testing.T, cmd *exec.Cmd) (stop func(os.Signal)) {
	check(t, cmd.Start())
	stop = func(s os.Signal) {
		cmd.Process.Signal(s)
		cmd.Wait()
	}
	t.Cleanup(func() { stop(syscall.SIGTERM) })
	return stop
}

// A testCluster is a running stet cluster.
type testCluster struct {
	t    *testing.T
	dir  string
	args []string
	stop func(os.Signal)
	life context.Context // ends when the command exits
}

func startCluster(t *testing.T, args ...string) *testCluster {
	c := &testCluster{t: t, dir: t.TempDir(), args: args}
	t.Cleanup(func() {
		if logs, _ := filepath.Glob(filepath.Join(c.dir, "logs", "*")); t.Failed() {
			for _, file := range logs {
				text := must(os.ReadFile(file))
				t.Logf("%s:\n%s", file, text[max(0, len(text)-3000):])
			}
		}
	})
	c.start()
	for _, n := range c.info().Nodes { // or another cluster could take them while this one is stopped
		kept := must(ports.Keep(firstPort(n)))
		t.Cleanup(func() { kept.Close() })
	}
	return c
}

func (c *testCluster) start() {
	os.Remove(c.file()) // one that was killed leaves it behind
	cmd := exec.Command(stet, append([]string{"cluster", "--data", c.dir}, c.args...)...)
	var said bytes.Buffer
	cmd.Stderr = io.MultiWriter(c.t.Output(), &said)
	check(c.t, cmd.Start())
	life, end := context.WithCancelCause(context.Background())
	go func() {
		cmd.Wait()
		end(fmt.Errorf("the cluster has ended (%v): %s", cmd.ProcessState, &said))
	}()
	stop := func(s os.Signal) {
		cmd.Process.Signal(s)
		<-life.Done()
	}
	c.t.Cleanup(func() { stop(syscall.SIGTERM) })
	c.life, c.stop = life, stop
	c.info()
}

func (c *testCluster) file() string { return filepath.Join(c.dir, cluster.InfoFile) }

// info waits until the cluster is ready, and fails as soon as it has ended.
func (c *testCluster) info() cluster.Info {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.life, patience)
	defer cancel()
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
	dir, port := t.TempDir(), must(ports.ReserveAny())
	t.Cleanup(port.Release)
	address := port.Address(0)
	serve := exec.Command(stet, "serve", "--listen", address)
	serve.Dir = dir
	start(t, serve)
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
