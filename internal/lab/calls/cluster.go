//go:build linux

package calls

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/stetsync/stet/internal/lab/rig"
)

// stetBinary is the program under test. Command sets it.
var stetBinary string

type proc = rig.Process

// A cluster is some nodes in a rig that drops packets, and the record of the calls to them.
type cluster struct {
	*rig.Rig
	recorder
	token string // an operator's
}

const webhookAddress = "127.0.0.1:9000"

// newCluster makes the nodes, and starts none.
func newCluster(dir string, stores, servers int, storeFlags ...string) *cluster {
	check(os.MkdirAll(dir+"/laptops", 0o700))
	check(os.MkdirAll(dir+"/backups", 0o700))
	r := &cluster{recorder: openRecord(dir + "/api.record")}
	r.Rig = must(rig.New(context.Background(), rig.Options{
		Stet: stetBinary, Dir: dir, Env: []string{"GOMAXPROCS=2"}, Patience: 90 * time.Second, DropPackets: true,
		Policy: rig.Policy{EraseWithin: 20 * time.Second, Settle: 2 * time.Second, CutMin: 1500}, StoreFlags: storeFlags,
		Fail: func(err error) { r.write(event{Kind: "stuck", Note: err.Error()}) },
		Revive: func(p *proc, err error) {
			said, _ := os.ReadFile(r.Log(p))
			r.write(event{Kind: "exit", Who: p.Name, Note: fmt.Sprint(err), Text: string(said[max(0, len(said)-300):])})
		},
	}))
	r.token = r.mint("ops", "--admin", "*")
	r.Stores = r.NewStore(stores)
	for i := range servers {
		r.Servers = append(r.Servers, r.NewServer(fmt.Sprint("server", i), rig.List(r.Stores)))
	}
	return r
}

func (r *cluster) addresses() (all []string) {
	for _, server := range r.Servers {
		all = append(all, server.HTTP)
	}
	return all
}

func (r *cluster) stet(args ...string) (string, error) {
	said, err := r.Run(2*time.Minute, nil, args...)
	if err != nil {
		err = fmt.Errorf("%w: %.400s", err, said)
	}
	return strings.TrimSpace(said), err
}

func (r *cluster) direct(args ...string) (string, error) {
	return r.stet(r.Direct(rig.List(r.Stores), args...)...)
}

func (r *cluster) mint(subject string, grants ...string) string {
	return must(r.stet(append([]string{"token", "--secret-file", r.SecretFile(), "--subject", subject}, grants...)...))
}

// Every call has a connection of its own, so that nothing repeats it unseen.
var web = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

type answer struct {
	event
	body, etag string
	header     http.Header
	reached    bool // false if no connection was made, so that the call certainly had no effect
}

func call(server *proc, token, method, path, body string, patience time.Duration, header ...string) (a answer) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	req := must(http.NewRequestWithContext(ctx, method, "http://"+server.HTTP+path, strings.NewReader(body)))
	req.Header.Set("Authorization", "Bearer "+token)
	req.Header.Set("Stet-Path", strings.TrimPrefix(req.URL.EscapedPath(), "/v1/"))
	for i := 0; i < len(header); i += 2 {
		req.Header.Set(header[i], header[i+1])
	}
	a.Who, a.Start, a.reached = server.Name, now(), true
	resp, err := web.Do(req)
	if err == nil {
		var data []byte
		if data, err = io.ReadAll(resp.Body); err == nil {
			a.Status, a.body, a.etag, a.header = resp.StatusCode, string(data), resp.Header.Get("ETag"), resp.Header
		}
		resp.Body.Close()
	}
	if a.End = now(); err != nil {
		a.Note, a.reached = err.Error(), !strings.Contains(err.Error(), "connection refused")
	} else if !a.ok() {
		a.Note = fmt.Sprintf("%.200s", a.body)
	}
	return a
}

// healthy is the documents' test: every node is ready, and `stet status` would succeed on every server.
func (r *cluster) healthy() bool {
	for _, n := range r.Nodes() {
		if a := call(n, "", "GET", "/readyz", "", time.Second); !a.ok() {
			return false
		}
	}
	answers := make(chan bool, len(r.Servers))
	for _, s := range r.Servers {
		go func() {
			answers <- strings.Contains(strings.ReplaceAll(call(s, r.token, "GET", "/v1/cluster", "", 5*time.Second).body, " ", ""), `"healthy":true`)
		}()
	}
	for range r.Servers {
		if !<-answers {
			return false
		}
	}
	return true
}

func (r *cluster) complaints() (all string) {
	for _, n := range r.Nodes() {
		a := call(n, "", "GET", "/readyz", "", time.Second)
		all += fmt.Sprintf("%s %d %s; ", n.Name, a.Status, a.Note)
	}
	return all + call(r.Servers[0], r.token, "GET", "/v1/cluster", "", 5*time.Second).body
}

func timeout(d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), d)
	context.AfterFunc(ctx, cancel)
	return ctx
}

func within(d time.Duration, done func() bool) bool {
	for end := time.Now().Add(d); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			return false
		}
	}
	return true
}
