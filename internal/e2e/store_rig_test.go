//go:build linux

package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/datanode"
	"github.com/stetsync/stet/internal/store/raftstore"
)

// storePatience bounds the waits for what takes a second or two when it works.
const storePatience = 25 * time.Second

// A storeService is store nodes and a server, or else one stet serve.
type storeService struct {
	*rig.Rig
	t      *testing.T
	server *rig.Process
	secret auth.Secret
	token  string
}

// newStoreCluster returns a cluster that has not been started. Its store nodes may exit, so that a test can go on and say
// what that has cost.
func newStoreCluster(t *testing.T, stores int, flags ...string) *storeService {
	s := &storeService{Rig: newRig(t), t: t}
	s.Env = []string{"GOMAXPROCS=2"}
	s.StoreFlags = flags
	s.Stores = s.NewStore(stores)
	for _, p := range s.Stores {
		p.MayExit = true
	}
	s.server = s.NewServer("server", rig.List(s.Stores))
	s.Servers = []*rig.Process{s.server}
	s.mint(s.SecretFile())
	return s
}

func startStoreCluster(t *testing.T, stores int, flags ...string) *storeService {
	s := newStoreCluster(t, stores, flags...)
	s.up(s.Nodes()...)
	return s
}

func startLoneStore(t *testing.T, flags ...string) *storeService {
	s := &storeService{Rig: newRig(t), t: t}
	s.Env = []string{"GOMAXPROCS=2"}
	s.server = s.NewLone("serve", "", flags...)
	s.server.MayExit = true
	s.up(s.server)
	s.mint(filepath.Join(s.server.Dir, "secret"))
	return s
}

func (s *storeService) mint(secretFile string) {
	s.secret = must(auth.LoadSecret(secretFile))
	now := time.Now()
	s.token = s.secret.Mint(auth.Claims{Subject: "ops", ID: "ops", IssuedAt: now, Expires: now.Add(time.Hour), Grants: map[string]auth.Level{"*": auth.Admin}})
}

// up starts processes, and waits until they are ready.
func (s *storeService) up(ps ...*rig.Process) {
	s.t.Helper()
	s.Start(ps...)
	check(s.t, s.Ready(ps...))
}

// readyWithin returns why one of the processes is not ready after so long, or nil.
func (s *storeService) readyWithin(d time.Duration, ps ...*rig.Process) error {
	s.Patience = d
	defer func() { s.Patience = patience }()
	return s.Ready(ps...)
}

func (s *storeService) within(d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(s.t.Context(), d)
	s.t.Cleanup(cancel)
	return ctx
}

// try runs a command against the server.
func (s *storeService) try(args ...string) (string, error) {
	return s.Run(storePatience, []string{"STET_SERVER=" + s.server.HTTP, "STET_TOKEN=" + s.token}, args...)
}

func (s *storeService) run(args ...string) string {
	s.t.Helper()
	said, err := s.try(args...)
	if err != nil {
		s.t.Fatalf("stet %v: %v: %s", args, err, said)
	}
	return said
}

// nodes runs stet nodes against some store nodes.
func (s *storeService) nodes(through []*rig.Process, args ...string) string {
	s.t.Helper()
	said, err := s.Run(patience, nil, s.Direct(rig.List(through), append([]string{"nodes"}, args...)...)...)
	if err != nil {
		s.t.Fatalf("stet nodes %v: %v: %s", args, err, said)
	}
	return said
}

// dial returns a client of the store itself.
func (s *storeService) dial(through ...*rig.Process) *raftstore.Client {
	c := must(datanode.Dial(patient(s.t), storeLinks(through...), s.secret))
	s.t.Cleanup(c.Close)
	return c
}

// logged reports whether a process has logged some text.
func (s *storeService) logged(p *rig.Process, text string) bool {
	return strings.Contains(string(must(os.ReadFile(s.Log(p)))), text)
}

// snapshot copies the disk of a process that is down.
func (s *storeService) snapshot(p *rig.Process) string {
	dir := filepath.Join(s.t.TempDir(), p.Name)
	check(s.t, os.CopyFS(dir, os.DirFS(p.Dir)))
	return dir
}

// A storeWriter is a laptop with one manuscript open.
type storeWriter struct {
	*client.Manuscript
	laptop *client.Laptop
	s      *storeService

	mu        sync.Mutex
	fallbacks []string
}

func (s *storeService) open(name string) *storeWriter {
	w := &storeWriter{s: s}
	hooks := client.Hooks{Notice: func(n client.Notice) {
		w.mu.Lock()
		defer w.mu.Unlock()
		if n.Kind == client.FellBack {
			w.fallbacks = append(w.fallbacks, n.Reason)
		}
	}}
	servers := []string{s.server.HTTP}
	for _, p := range s.Servers {
		if p != s.server {
			servers = append(servers, p.HTTP)
		}
	}
	w.laptop = must(client.Open(s.t.TempDir(), client.Options{Servers: servers, Token: s.token, Hooks: func(string) client.Hooks { return hooks }}))
	s.t.Cleanup(func() { w.laptop.Close() })
	w.Manuscript = must(w.laptop.Manuscript(name))
	return w
}

// writer returns a new laptop that has synced.
func (s *storeService) writer(name string) *storeWriter {
	s.t.Helper()
	w := s.open(name)
	check(s.t, w.WaitSynced(patient(s.t)))
	return w
}

// add types at the end, and waits until the service has confirmed that as saved.
func (w *storeWriter) add(text string) {
	w.s.t.Helper()
	check(w.s.t, w.Insert(w.Len(), text), w.WaitSaved(patient(w.s.t)))
}

// remove deletes some text, and waits until that is saved.
func (w *storeWriter) remove(text string) {
	w.s.t.Helper()
	check(w.s.t, w.Delete(strings.Index(w.Text(), text), len(text)), w.WaitSaved(patient(w.s.t)))
}

func (w *storeWriter) fellBack() []string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.fallbacks
}

// read returns what a new laptop gets.
func (s *storeService) read(name string, d time.Duration) (string, error) {
	w := s.open(name)
	defer w.laptop.Close()
	if err := w.WaitSynced(s.within(d)); err != nil {
		return "", fmt.Errorf("a new laptop cannot open %s: %w", name, err)
	}
	return w.Text(), nil
}

// glance syncs a new laptop that only reads. In a recovery, a new writer might have to wait; see AU5.
func (s *storeService) glance(name string) {
	s.t.Helper()
	l := must(client.Open(s.t.TempDir(), client.Options{Servers: []string{s.server.HTTP}, Token: s.token, ReadOnly: func(string) bool { return true }}))
	check(s.t, must(l.Manuscript(name)).WaitSynced(patient(s.t)), l.Close())
}

// expect fails the test unless a new laptop reads what was saved.
func (s *storeService) expect(name, saved string) {
	s.t.Helper()
	if got, err := s.read(name, storePatience); err != nil {
		s.t.Error(err)
	} else if got != saved {
		s.t.Errorf("the text that was saved is\n%q\nbut a new laptop reads\n%q", saved, got)
	}
}

// firstDraft is a text, and revisedDraft is what revise makes of it.
const (
	firstDraft   = "One.\nTwo.\nA libel.\n"
	revisedDraft = "One and a half.\nTwo.\nThree.\n"
)

// revise changes one paragraph, deletes one and adds one.
func (w *storeWriter) revise() {
	w.s.t.Helper()
	w.remove("A libel.\n")
	check(w.s.t, w.Insert(3, " and a half"))
	w.add("Three.\n")
}

// join adds a store node that may exit, and starts it. It waits to be added to the cluster.
func (s *storeService) join() *rig.Process {
	p := s.AddStoreNode()
	p.MayExit = true
	s.Start(p)
	return p
}

func (s *storeService) wipe(ps ...*rig.Process) {
	for _, p := range ps {
		check(s.t, p.SwapDisk(""))
	}
}

func storeLinks(ps ...*rig.Process) []string { return strings.Split(rig.List(ps), ",") }

// place returns the names of n manuscripts that share a partition and a bulk group, and the nodes of those two.
func (s *storeService) place(n int, suit func(log, file []*rig.Process) bool) (names []string, log, file []*rig.Process) {
	homes := must(s.dial(s.Stores...).Layout(patient(s.t))).Homes
	nodes := func(partition int) (ps []*rig.Process) {
		for _, id := range homes[partition] {
			ps = append(ps, s.Stores[id-1])
		}
		return ps
	}
	for i := 0; len(names) < n && i < 100_000; i++ {
		name := fmt.Sprint("novel", i)
		l, f := nodes(catalog.PartitionOf(name, len(homes))), nodes(bulkGroupOf(name, len(homes)))
		if names == nil && suit(l, f) || slices.Equal(l, log) && slices.Equal(f, file) {
			names, log, file = append(names, name), l, f
		}
	}
	if len(names) < n {
		s.t.Fatalf("no names suit the layout %v", homes)
	}
	return names, log, file
}

// bulkGroupOf returns the partition whose bulk group holds a log.
func bulkGroupOf(name string, partitions int) int {
	return int(xxhash.Sum64String(name) % uint64(partitions))
}

// awaitFiled waits until a manuscript's own file has all that is saved, and its partition's log has been trimmed since.
func (s *storeService) awaitFiled(c *raftstore.Client, name, text string) {
	s.t.Helper()
	eventually(s.t, "the file has the text", func() bool {
		a := must(catalog.ReadFile(must(c.Read(patient(s.t), store.Log{Kind: store.Manuscript, Name: name}, 0))))
		return must(a.At(a.Last())).Doc.Text() == text
	})
	log := store.Log{Kind: store.Partition, Name: fmt.Sprint(catalog.PartitionOf(name, len(must(c.Layout(patient(s.t))).Homes)))}
	end := must(c.Last(patient(s.t), log)).Number
	eventually(s.t, "the partition's log is trimmed", func() bool { return must(c.Read(patient(s.t), log, 0))[0].Number >= end })
}

func (s *storeService) recovering(c *raftstore.Client) bool {
	setting, _, err := recovery.Read(patient(s.t), c)
	check(s.t, err)
	return setting.Open(time.Now())
}

// limitOpenFiles lowers a running process's limit of open files, until lift is called.
func limitOpenFiles(t *testing.T, p *rig.Process, to uint64) (lift func()) {
	want, pid := strings.Join(p.Command, "\x00")+"\x00", 0
	for _, file := range must(filepath.Glob("/proc/[0-9]*/cmdline")) {
		if line, _ := os.ReadFile(file); string(line) == want {
			fmt.Sscanf(file, "/proc/%d/", &pid)
		}
	}
	if pid == 0 {
		t.Fatal(p.Name, "is not running")
	}
	var old unix.Rlimit
	check(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, &old))
	check(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: to, Max: old.Max}, nil))
	return func() { unix.Prlimit(pid, unix.RLIMIT_NOFILE, &old, nil) }
}

func storeNoise(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}

// findInFiles returns a file under dir whose name has a suffix and that holds data, and where it does.
func findInFiles(dir, suffix string, data []byte) (path string, at int) {
	filepath.WalkDir(dir, func(p string, _ fs.DirEntry, _ error) error {
		if strings.HasSuffix(p, suffix) {
			if b, _ := os.ReadFile(p); bytes.Contains(b, data) {
				path, at = p, bytes.Index(b, data)
			}
		}
		return nil
	})
	return path, at
}

// flipBit changes one bit of some data, in the file under dir that has it.
func flipBit(t *testing.T, dir, suffix string, data []byte) {
	t.Helper()
	path, at := findInFiles(dir, suffix, data)
	if path == "" {
		t.Fatalf("no %s file in %s has the data", suffix, dir)
	}
	b := must(os.ReadFile(path))
	b[at] ^= 1
	check(t, os.WriteFile(path, b, 0o600))
}

// nodePage returns a page of a node, or "" if it does not answer.
func nodePage(p *rig.Process, path string) string {
	web := http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := web.Get("http://" + p.HTTP + path)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return strings.TrimSpace(string(body))
}
