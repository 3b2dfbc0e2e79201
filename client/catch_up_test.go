package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/lab/slow"
	"github.com/stetsync/stet/internal/server"
)

// A slowLink is a laptop's network: so many bytes a second each way, shared by all of its connections. It loses nothing.
type slowLink struct {
	down, up linkDirection
	dials    atomic.Int64
	connect  func(ctx context.Context, network, address string) (net.Conn, error)
}

type linkDirection struct {
	rate  atomic.Int64 // 0 for no limit
	bytes atomic.Int64

	mu   sync.Mutex
	free time.Time
}

func (l *slowLink) setRate(bytesASecond int64) {
	l.down.rate.Store(bytesASecond)
	l.up.rate.Store(bytesASecond)
	l.down.bytes.Store(0)
	l.up.bytes.Store(0)
	l.dials.Store(0)
}

// packet is how much passes in one piece: a fiftieth of a second's worth.
func (d *linkDirection) packet(n int) int {
	if rate := int(d.rate.Load()); rate > 0 {
		return min(n, max(rate/50, 512))
	}
	return n
}

func (d *linkDirection) pass(n int) {
	d.bytes.Add(int64(n))
	rate := d.rate.Load()
	if rate == 0 {
		return
	}
	d.mu.Lock()
	if slack := time.Now().Add(-20 * time.Millisecond); d.free.Before(slack) {
		d.free = slack
	}
	d.free = d.free.Add(time.Duration(n) * time.Second / time.Duration(rate))
	until := d.free
	d.mu.Unlock()
	time.Sleep(time.Until(until))
}

func (l *slowLink) dial(ctx context.Context, network, address string) (net.Conn, error) {
	connect := l.connect
	if connect == nil {
		connect = new(net.Dialer).DialContext
	}
	conn, err := connect(ctx, network, address)
	if err != nil {
		return nil, err
	}
	if tcp, ok := conn.(*net.TCPConn); ok && l.down.rate.Load() > 0 { // or the system would hold megabytes on the link's behalf
		tcp.SetReadBuffer(128 << 10)
		tcp.SetWriteBuffer(128 << 10)
	}
	l.dials.Add(1)
	return slowConn{conn, l}, nil
}

type slowConn struct {
	net.Conn
	link *slowLink
}

func (c slowConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b[:c.link.down.packet(len(b))])
	c.link.down.pass(n)
	return n, err
}

func (c slowConn) Write(b []byte) (written int, err error) {
	for written < len(b) && err == nil {
		n := c.link.up.packet(len(b) - written)
		c.link.up.pass(n)
		n, err = c.Conn.Write(b[written : written+n])
		written += n
	}
	return written, err
}

// noiseText returns a text that takes about so many bytes to store, since it does not compress.
func noiseText(seed, bytes int) string {
	const letters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789 ."
	r, text := rand.New(rand.NewPCG(1, uint64(seed))), make([]byte, bytes*4/3)
	for i := range text {
		text[i] = letters[r.IntN(len(letters))]
	}
	return string(text)
}

// fullSizeBytes is what the brief's typical manuscript takes with all of its marks visible; see docs/results.md.
const fullSizeBytes = 700_000

// A returningLaptop is a laptop that has been away. It has one unsent word in each of its books, which others have rewritten.
type returningLaptop struct {
	laptop *client.Laptop
	link   *slowLink
	books  []*client.Manuscript
}

// sendAway prepares one. The first laptop is the one that goes away, and the second writes meanwhile.
func sendAway(t *testing.T, away, other *client.Laptop, link *slowLink, names []string, bytes int) *returningLaptop {
	r := &returningLaptop{laptop: away, link: link}
	for _, name := range names {
		r.books = append(r.books, apitest.Must(away.Manuscript(name)))
	}
	for _, m := range r.books {
		check(t, m.WaitSynced(t.Context()))
	}
	away.SetOffline(true)
	for i, m := range r.books {
		theirs := apitest.Must(other.Manuscript(names[i]))
		check(t, theirs.WaitSynced(t.Context()), theirs.Insert(0, noiseText(i, bytes)), theirs.WaitSaved(t.Context()))
		check(t, m.Insert(0, "unsent"), m.WaitAcknowledged(t.Context()))
	}
	check(t, other.Close())
	return r
}

func bookNames(n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprint("book", i))
	}
	return names
}

// comeBack goes online at some speed, and fails the test unless every book's word is saved in time.
func (r *returningLaptop) comeBack(t *testing.T, bytesASecond int64, patience time.Duration) {
	t.Helper()
	r.link.setRate(bytesASecond)
	r.laptop.SetOffline(false)
	began, saved := time.Now(), 0
	for saved < len(r.books) && time.Since(began) < patience {
		time.Sleep(patience / 200)
		saved = 0
		for _, m := range r.books {
			if m.Status().Unsaved == 0 {
				saved++
			}
		}
	}
	report := t.Logf
	if saved < len(r.books) {
		report = t.Errorf
	}
	report("after %v at %d kB/s, the word is saved in %d of %d books; the laptop has connected %d times, and received %.1f MB",
		time.Since(began).Round(time.Second), bytesASecond/1000, saved, len(r.books), r.link.dials.Load(), float64(r.link.down.bytes.Load())/1e6)
}

// An editor returns with 60 full-size books, on a link of 80 Mbit/s that loses nothing. All that she lacks would pass
// it in six seconds.
func TestALaptopWithManyBooksCatchesUp(t *testing.T) {
	slow.Test(t)
	s, link := apitest.New(t, 1).Start(server.Config{}), new(slowLink)
	away := s.Laptop(client.Options{Dial: link.dial, Token: s.Token("ann", map[string]auth.Level{"*": auth.Write})})
	sendAway(t, away, s.Laptop(client.Options{}), link, bookNames(60), fullSizeBytes).comeBack(t, 10_000_000, 40*time.Second)
}
