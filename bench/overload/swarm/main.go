//go:build linux

// Swarm plays groups of laptops and API callers against a cluster, open-loop. It reads a plan as JSON on its input, prints
// "started" at second 0, and ends with one line of counts and waits for each group and second. See rig.py.
//
// Writers are stetlab's light laptops. Each types its own letter. At the end each manuscript is exported, and must have
// every letter exactly as often as it was typed.
package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/lab/light"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/text"
)

type plan struct {
	Servers         []string
	Secret, Token   string
	TLS             bool
	Seconds, Settle float64
	Groups          []*group
}

// A group is like laptops on some manuscripts. Times are in seconds from the start.
type group struct {
	Name                  string
	Names                 []string
	Writers, Probes, Tabs int          // in each manuscript. Probes are readers that time each edit; see tab.go for tabs
	Rate                  [][2]float64 // from each time on, so many keys or calls a second in all
	Key                   int          // letters in one keystroke; 1 by default
	Join                  []float64    // they open the manuscripts between these two times; by default before the start
	Leave, Reconnect      float64      // when tabs close; when writers hang up and dial again
	Presence              bool         // all announce themselves as the JavaScript package does
	Visitors, Stay        float64      // so many more tabs come each second, for so long
	ReadKB                float64      // a tab reads at most so much a second
	Link                  *link        // each laptop has one of its own; see phone.go
	Servers               []string     // in place of the plan's
	InOrder               bool         // writers try them from the first on
	Call                  *call

	following atomic.Int64
	seconds   []*second
	books     []*book
	writers   []*writer
}

// A call is an API request. In its path and body, NAME is a manuscript and COUNT is the call's number.
type call struct {
	Method, Path, Type, Body, Token string
	Patience                        float64
}

type second struct {
	mu     sync.Mutex
	Counts map[string]int64         `json:"counts"`
	Waits  map[string]map[int]int64 `json:"waits"` // by the second in which they began; the key is 8 × log2(1 + ms)

	bytes, announcements atomic.Int64
}

type book struct {
	name  string
	light light.Book
	made  sync.Map // the time of each edit, by its stamp, if there are probes
	place atomic.Pointer[manuscriptlog.Place]
}

type writer struct {
	*light.Laptop
	book    *book
	letter  rune
	typed   int
	ready   atomic.Bool
	unsaved []time.Time
}

var (
	p       plan
	secret  auth.Secret
	zero    atomic.Pointer[time.Time]
	laptops atomic.Int64
	failed  sync.Map
	secure  *tls.Config
)

func (g *group) at(t time.Time) *second {
	if z := zero.Load(); z != nil && !t.Before(*z) {
		return g.seconds[min(int(t.Sub(*z).Seconds()), len(g.seconds)-2)]
	}
	return g.seconds[len(g.seconds)-1] // which is not reported
}

func (g *group) count(what string, t time.Time, n int64) {
	s := g.at(t)
	s.mu.Lock()
	s.Counts[what] += n
	s.mu.Unlock()
}

func (g *group) waited(what string, since time.Time) {
	s, ms := g.at(since), time.Since(since).Seconds()*1000
	s.mu.Lock()
	if s.Waits[what] == nil {
		s.Waits[what] = map[int]int64{}
	}
	s.Waits[what][int(math.Round(8*math.Log2(1+max(ms, 0))))]++
	s.mu.Unlock()
}

func when(t float64) time.Time { return zero.Load().Add(time.Duration(t * float64(time.Second))) }

// identity returns a token of a new subject, and that laptop's way to dial.
func (g *group) identity(level auth.Level) (string, func(context.Context, string, string) (net.Conn, error)) {
	n := laptops.Add(1)
	token := secret.Mint(auth.Claims{Subject: fmt.Sprint("person-", os.Getpid(), "-", n), ID: fmt.Sprint(n), IssuedAt: time.Now(),
		Expires: time.Now().Add(time.Hour), Grants: map[string]auth.Level{"*": level}})
	through := g.Link.attach()
	return token, func(ctx context.Context, network, address string) (net.Conn, error) {
		g.count("dials", time.Now(), 1)
		return new(net.Dialer).DialContext(ctx, network, through(address))
	}
}

func (g *group) newLight(b *book, i int, reads bool) *writer {
	w, following := &writer{book: b, letter: 0x4e00 + rune(i)}, false
	if g.Writers <= 26 {
		w.letter = 'a' + rune(i)
	}
	token, dial := g.identity(auth.Write)
	var urls []string
	for _, s := range g.Servers {
		urls = append(urls, map[bool]string{false: "ws://", true: "wss://"}[p.TLS]+s+"/v1/sync")
	}
	w.Laptop = light.New(light.Options{
		URLs: urls, InOrder: g.InOrder, Token: token, Dial: dial, TLS: secure, Name: "laptop", Manuscript: b.name, ReadOnly: reads, Book: &b.light, Writer: i, Writers: max(1, g.Writers),
		OnEntry: func(_ uint64, e *manuscriptlog.Entry) {
			for i := 0; reads && i < len(e.Edits); i++ {
				if t, ok := b.made.Load(e.Edits[i].Stamp); ok {
					g.waited("seen", t.(time.Time))
				}
			}
		},
		OnLogged: func(*text.Edit, uint32) {
			g.waited("saved", w.unsaved[0])
			g.count("saved", time.Now(), 1)
			w.unsaved = w.unsaved[1:]
		},
		OnStatus: func(s replica.Status) {
			if s.Following != following {
				following = s.Following
				g.following.Add(map[bool]int64{true: 1, false: -1}[following])
				w.ready.Store(true)
			}
		},
		OnFailure: func(err error) { failed.Store(err.Error(), true) },
	})
	if g.Presence {
		w.Announce([]byte("{}"))
	}
	return w
}

func (g *group) press(w *writer, due time.Time) {
	g.count("offered", due, 1)
	if !w.ready.Load() {
		return // it has no text to type in yet, so the key counts as never saved
	}
	w.Do(func(m *light.Manuscript) {
		g.waited("lag", due)
		edits, _ := m.Insert(m.Len(), strings.Repeat(string(w.letter), max(1, g.Key)))
		if w.typed += max(1, g.Key); g.Presence {
			m.SelectAfter(edits, m.Len())
		}
		for _, e := range edits {
			if w.unsaved = append(w.unsaved, due); g.Probes > 0 {
				w.book.made.Store(e.Stamp, due)
			}
		}
	})
}

// pace calls do at random times, at the group's rate.
func (g *group) pace(threads int, all *sync.WaitGroup, do func(due time.Time)) {
	for range threads {
		all.Go(func() {
			for i, step := range g.Rate {
				end := p.Seconds
				if i+1 < len(g.Rate) {
					end = g.Rate[i+1][0]
				}
				for t := step[0]; step[1] > 0; {
					if t += rand.ExpFloat64() * float64(threads) / step[1]; t >= end {
						break
					}
					if wait := time.Until(when(t)); wait > 0 {
						time.Sleep(max(wait, time.Millisecond))
					}
					do(when(t))
				}
			}
		})
	}
}

var web = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 20000, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}

func request(method, server, path, kind, body, token string, patience float64) (int, string) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(patience*float64(time.Second)))
	defer cancel()
	r, _ := http.NewRequestWithContext(ctx, method, map[bool]string{false: "http://", true: "https://"}[p.TLS]+server+"/v1/"+path, strings.NewReader(body))
	r.Header.Set("Authorization", "Bearer "+token)
	if r.Header.Set("Content-Type", kind); method == "PUT" {
		r.Header.Set("If-Match", "*")
	}
	answer, err := web.Do(r)
	if err != nil {
		return 0, ""
	}
	defer answer.Body.Close()
	data, err := io.ReadAll(answer.Body)
	if err != nil {
		return 0, ""
	}
	return answer.StatusCode, string(data)
}

func (g *group) play(all *sync.WaitGroup) {
	if len(g.writers) > 0 {
		g.pace(1+len(g.writers)/500, all, func(due time.Time) { g.press(g.writers[rand.IntN(len(g.writers))], due) })
	} else if c, n := g.Call, new(atomic.Int64); c != nil {
		g.pace(1, all, func(due time.Time) {
			all.Go(func() {
				i := int(n.Add(1))
				fill := strings.NewReplacer("NAME", url.PathEscape(g.Names[i%len(g.Names)]), "COUNT", fmt.Sprint(i))
				g.count("offered", due, 1)
				g.waited("lag", due)
				status, _ := request(c.Method, g.Servers[i%len(g.Servers)], fill.Replace(c.Path), c.Type, fill.Replace(c.Body), c.Token, c.Patience)
				if g.count(fmt.Sprint("status_", status), due, 1); status/100 == 2 {
					g.waited("saved", due)
					g.count("saved", time.Now(), 1)
				}
			})
		})
	}
	for t := 0.0; g.Visitors > 0 && t < p.Seconds; t += 1 / g.Visitors {
		time.AfterFunc(time.Until(when(t)), func() { g.tab(g.books[rand.IntN(len(g.books))], t+g.Stay, false) })
	}
	for i := 0; g.Reconnect > 0 && i < len(g.writers); i++ {
		time.AfterFunc(time.Until(when(g.Reconnect)), func() { g.writers[i].SetOffline(true); g.writers[i].SetOffline(false) })
	}
}

func await(limit float64, done func() bool) (ok bool, seconds float64) {
	t := time.Now()
	for ok = done(); !ok && time.Since(t).Seconds() < limit; ok = done() {
		time.Sleep(100 * time.Millisecond)
	}
	return ok, math.Round(10*time.Since(t).Seconds()) / 10
}

func main() {
	err := json.NewDecoder(os.Stdin).Decode(&p)
	if err == nil {
		secret, err = auth.LoadSecret(p.Secret)
	}
	if err != nil {
		log.Fatal(err)
	}
	if p.TLS {
		secure = &tls.Config{InsecureSkipVerify: true} // the certificate is the rig's own
	}
	began, later, gathered := time.Now(), map[*group][]func(){}, true
	for _, g := range p.Groups {
		if g.Servers == nil {
			g.Servers = p.Servers
		}
		for range int(p.Seconds+p.Settle) + 2 {
			g.seconds = append(g.seconds, &second{Counts: map[string]int64{}, Waits: map[string]map[int]int64{}})
		}
		var writers, readers []func()
		for _, name := range g.Names {
			b := &book{name: name}
			g.books = append(g.books, b)
			for i := range g.Writers {
				w := g.newLight(b, i, false)
				g.writers, writers = append(g.writers, w), append(writers, func() { w.SetOffline(false) })
			}
			// Servers write to an audience in the order in which it came, so the probes are spread through it.
			for i, probes := 0, 0; i <= g.Tabs; i++ {
				for ; probes < g.Probes && (probes+1)*g.Tabs <= i*g.Probes; probes++ {
					readers = append(readers, func() { g.newLight(b, 0, true).SetOffline(false) })
				}
				if i < g.Tabs {
					readers = append(readers, func() { go g.tab(b, g.Leave, true) })
				}
			}
		}
		joins := append(writers, readers...)
		if g.Join != nil {
			later[g] = joins
			continue
		}
		for i, join := range joins { // gently, and for at most two minutes
			await(min(5, 120-time.Since(began).Seconds()), func() bool { return g.following.Load() >= int64(i-300) })
			if join(); i%5 == 0 {
				time.Sleep(time.Millisecond)
			}
		}
		ok, _ := await(30, func() bool { return g.following.Load() >= int64(len(joins)) })
		gathered = gathered && ok
	}
	time.Sleep(time.Second)
	zero.Store(new(time.Now()))
	fmt.Println("started")
	var all sync.WaitGroup
	for _, g := range p.Groups {
		rand.Shuffle(len(later[g]), func(i, j int) { later[g][i], later[g][j] = later[g][j], later[g][i] })
		for i, join := range later[g] {
			time.AfterFunc(time.Until(when(g.Join[0]+(g.Join[1]-g.Join[0])*float64(i)/float64(len(later[g])))), join)
		}
		g.play(&all)
		go func() {
			for t := 0.5; t < p.Seconds+p.Settle; t++ {
				time.Sleep(time.Until(when(t)))
				g.count("following", when(t), g.following.Load())
				g.waited("tick", when(t))
			}
		}()
	}
	time.Sleep(time.Until(when(p.Seconds)))
	all.Wait()
	unsaved := 0
	_, settled := await(p.Settle, func() bool {
		unsaved = 0
		for _, g := range p.Groups {
			for _, w := range g.writers {
				w.Do(func(*light.Manuscript) { unsaved += len(w.unsaved) })
			}
		}
		return unsaved == 0
	})
	result := map[string]any{"gathered": gathered, "gathered_s": math.Round(zero.Load().Sub(began).Seconds()), "settled_s": settled, "unsaved": unsaved}
	result["checked"], result["wrong"] = check()
	var failures []any
	failed.Range(func(why, _ any) bool { failures = append(failures, why); return len(failures) < 5 })
	groups := map[string][]*second{}
	for _, g := range p.Groups {
		groups[g.Name] = g.seconds[:len(g.seconds)-1]
		for _, s := range groups[g.Name] {
			s.mu.Lock() // for good
			s.Counts["bytes"], s.Counts["announcements"] = s.bytes.Load(), s.announcements.Load()
		}
	}
	result["failures"], result["groups"] = failures, groups
	json.NewEncoder(os.Stdout).Encode(result)
}

// check exports up to about 100 manuscripts of each group. A letter may be missing only while its writer has unsaved edits.
func check() (checked, wrong int) {
	began := time.Now()
	for _, g := range p.Groups {
		for i := 0; i < len(g.books) && g.Writers > 0 && time.Since(began) < 20*time.Second; i += 1 + len(g.books)/100 {
			writers, least := g.writers[i*g.Writers:][:g.Writers], map[rune]int{}
			for _, w := range writers {
				w.Do(func(*light.Manuscript) { least[w.letter] = w.typed - len(w.unsaved)*max(1, g.Key) })
			}
			status, body := request("GET", p.Servers[len(p.Servers)-1], "manuscripts/"+url.PathEscape(g.books[i].name)+"/content?format=text", "", "", p.Token, 10)
			if status != 200 {
				continue
			}
			checked++
			for _, w := range writers {
				if n := strings.Count(body, string(w.letter)); n < least[w.letter] || n > w.typed {
					wrong++
					break
				}
			}
		}
	}
	return checked, wrong
}
