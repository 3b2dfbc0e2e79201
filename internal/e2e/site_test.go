package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/lab/rig"
)

// A twoServerSite is some store nodes and two servers.
type twoServerSite struct {
	*rig.Rig
	t     *testing.T
	token string
}

func startTwoServers(t *testing.T, stores, partitions int) *twoServerSite {
	s := &twoServerSite{Rig: newRig(t), t: t}
	s.Policy = rig.Policy{EraseWithin: 20 * time.Minute, Settle: 2 * time.Minute, CutMin: 16384}
	s.StoreFlags = []string{"--partitions", fmt.Sprint(partitions)}
	s.Stores = s.NewStore(stores)
	for i := range 2 {
		s.Servers = append(s.Servers, s.NewServer(fmt.Sprint("server", i), rig.List(s.Stores)))
	}
	s.Start(s.Nodes()...)
	check(t, s.Ready(s.Nodes()...))
	s.token = strings.TrimSpace(must(s.Run(patience, nil, "token", "--secret-file", s.SecretFile(), "--subject", "ops", "--admin", "*")))
	return s
}

type siteAnswer struct {
	status     int
	body, etag string
}

func manuscriptPath(name string, more ...string) string {
	return strings.Join(append([]string{"/v1/manuscripts", url.PathEscape(name)}, more...), "/")
}

// call makes one request to a server. The headers come in pairs.
func (s *twoServerSite) call(server int, method, path, body string, headers ...string) siteAnswer {
	r := must(http.NewRequestWithContext(patient(s.t), method, "http://"+s.Servers[server].HTTP+path, strings.NewReader(body)))
	r.Header.Set("Authorization", "Bearer "+s.token)
	for pair := range slices.Chunk(headers, 2) {
		r.Header.Set(pair[0], pair[1])
	}
	response, err := http.DefaultClient.Do(r)
	if err != nil {
		return siteAnswer{body: err.Error()}
	}
	defer response.Body.Close()
	data, _ := io.ReadAll(response.Body)
	return siteAnswer{response.StatusCode, strings.TrimSpace(string(data)), response.Header.Get("ETag")}
}

func (s *twoServerSite) want(status int, server int, method, path, body string, headers ...string) siteAnswer {
	s.t.Helper()
	a := s.call(server, method, path, body, headers...)
	if a.status != status {
		s.t.Fatalf("%s %.60s: got %d %s, want %d", method, path, a.status, a.body, status)
	}
	return a
}

// unheard sends a request to the first server, and cuts that off from the store's answers once the second server gives a
// status for the same path. The function that it returns mends the network, after the server has given up on its link.
func (s *twoServerSite) unheard(method, path string, status int) (mend func() siteAnswer) {
	heal := s.Isolate(s.Servers[0].Name, rig.Deaf)
	answer := s.later(0, method, path)
	eventually(s.t, "the request has had its effect", func() bool {
		time.Sleep(300 * time.Millisecond)
		if s.call(1, "GET", path, "").status == status {
			return true
		}
		heal() // for a moment, in case the server has to ask something first
		time.Sleep(time.Millisecond)
		s.Isolate(s.Servers[0].Name, rig.Deaf)
		return false
	})
	return func() siteAnswer {
		time.Sleep(6 * time.Second)
		heal()
		return <-answer
	}
}

func (s *twoServerSite) later(server int, method, path string) chan siteAnswer {
	answer := make(chan siteAnswer, 1)
	go func() { answer <- s.call(server, method, path, "") }()
	return answer
}

// A siteLaptop has one manuscript open.
type siteLaptop struct {
	*client.Manuscript
	laptop    *client.Laptop
	fallbacks atomic.Int32
}

// open returns a new laptop that has synced.
func (s *twoServerSite) open(who, name string) *siteLaptop {
	l := s.connect(who, name)
	check(s.t, l.WaitSynced(patient(s.t)))
	return l
}

func (s *twoServerSite) connect(who, name string) *siteLaptop {
	l := new(siteLaptop)
	l.laptop = must(client.Open(s.t.TempDir(), client.Options{Servers: []string{s.Servers[1].HTTP}, Token: s.token, Name: who,
		Hooks: func(string) client.Hooks {
			return client.Hooks{Notice: func(n client.Notice) {
				if n.Kind == client.FellBack {
					l.fallbacks.Add(1)
				}
			}}
		}}))
	s.t.Cleanup(func() { l.laptop.Close() })
	l.Manuscript = must(l.laptop.Manuscript(name))
	return l
}

// remove deletes some text, once the laptop shows it, and waits until that is saved.
func (l *siteLaptop) remove(t *testing.T, text string) {
	eventually(t, "the laptop shows "+text, func() bool { return strings.Contains(l.Text(), text) })
	check(t, l.Delete(strings.Index(l.Text(), text), len(text)), l.WaitSaved(patient(t)))
}

// restore replaces the whole cluster by an empty one, and fills that from a backup.
func (s *twoServerSite) restore(file string) {
	s.emptyStores()
	must(s.Run(patience, nil, s.Direct(rig.List(s.Stores), "restore", file, "--no-revocations")...))
	s.Start(s.Servers...)
	check(s.t, s.Ready(s.Servers...))
}
