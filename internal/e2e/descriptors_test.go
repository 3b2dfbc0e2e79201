package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/ports"
)

// stet serve may open 512 files. Somebody without a token opens 600 connections, far fewer than --limit-anonymous, while a
// writer who is connected already pastes 16 MB. Her edits may have to wait, but the server must go on.
func TestServeSurvivesMoreConnectionsThanItHasDescriptors(t *testing.T) {
	r, port := newRig(t), must(ports.ReserveAny())
	t.Cleanup(port.Release)
	address, tokenFile := port.Address(0), filepath.Join(r.Dir, "data", "token")
	var complaints atomic.Int64
	serve := &rig.Process{Name: "serve", Command: []string{"sh", "-c", `ulimit -n 512 && exec "$0" serve --listen "$1" 2>&1`, stet, address}}
	serve.OnLine = func(line []byte) { // in place of a log, which would grow by megabytes a second
		if bytes.Contains(line, []byte("too many open files")) {
			complaints.Add(int64(len(line)))
		} else if bytes.HasPrefix(line, []byte("panic")) || bytes.Contains(line, []byte("rotateWAL")) {
			t.Logf("%.200s", line)
		}
	}
	r.Start(serve)
	eventually(t, "there is a token", func() bool { token, _ := os.ReadFile(tokenFile); return len(token) > 0 })
	l := must(client.Open(t.TempDir(), client.Options{Servers: []string{address}, Token: string(must(os.ReadFile(tokenFile)))}))
	defer l.Close()
	m := must(l.Manuscript("book"))
	check(t, m.WaitSynced(patient(t)))

	var conns []net.Conn
	for range 600 {
		conns = append(conns, must(net.Dial("tcp", address)))
	}
	time.Sleep(time.Second)
	for range 40 {
		var chapter strings.Builder
		for chapter.Len() < 400_000 {
			chapter.WriteString(rand.Text())
		}
		check(t, m.Insert(0, chapter.String()))
		time.Sleep(100 * time.Millisecond)
	}
	for _, conn := range conns {
		conn.Close()
	}
	t.Logf("it has logged %d kB about open files", complaints.Load()/1000)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if err := m.WaitSaved(ctx); err != nil {
		t.Fatalf("the connections have gone, and the edits are not saved; the server is running: %v", serve.Running())
	}
}
