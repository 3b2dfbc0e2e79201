package client_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/lab/slow"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/socket"
	"github.com/stetsync/stet/internal/store"
)

// A simulatedSite is a real server and real laptops on a simulated clock, joined by pipes. An hour takes a few seconds.
type simulatedSite struct {
	t      *testing.T
	secret auth.Secret
	server *server.Server
	stop   func()
	mux    atomic.Pointer[http.ServeMux]
	down   [simulatedPartitions]atomic.Bool // partitions that have no owner
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func (s *simulatedSite) Addr() net.Addr { return &net.TCPAddr{} }
func (s *simulatedSite) Close() error   { s.once.Do(func() { close(s.closed) }); return nil }

func (s *simulatedSite) Accept() (net.Conn, error) {
	select {
	case conn := <-s.conns:
		return conn, nil
	case <-s.closed:
		return nil, net.ErrClosed
	}
}

func (s *simulatedSite) connect(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case s.conns <- far:
		return near, nil
	case <-s.closed:
		return nil, net.ErrClosed
	}
}

// simulate runs a test on one. It does so in a child process, since the compressor keeps channels for the life of the
// process, and those that are made on a simulated clock may be used nowhere else.
func simulate(t *testing.T, test func(*testing.T, *simulatedSite)) {
	const inChild = "STET_TEST_SIMULATED"
	if os.Getenv(inChild) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v")
		child.Env = append(os.Environ(), inChild+"=1")
		out, err := child.CombinedOutput()
		if t.Logf("%s", out); err != nil {
			t.Fail()
		}
		return
	}
	realTime := time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(realTime.Round(0)) + time.Hour) // the packages' clocks count from the start of the process
		s := &simulatedSite{t: t, secret: auth.NewSecret(), conns: make(chan net.Conn), closed: make(chan struct{})}
		web := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { s.mux.Load().ServeHTTP(w, r) })}
		s.start(new(store.Memory))
		go web.Serve(socket.Listener(s))
		t.Cleanup(func() {
			s.stop()
			web.Close()
			time.Sleep(2 * time.Hour) // so that every timeout passes, and no goroutine is left
		})
		test(t, s)
	})
}

const simulatedPartitions = 4

func (s *simulatedSite) start(st store.Store) {
	ctx, cancel := context.WithCancel(context.Background())
	cfg := server.Config{Addr: "local", Store: st, Partitions: simulatedPartitions, Logger: slog.New(slog.DiscardHandler)}
	cfg.Leads = func(partition int) bool { return !s.down[partition].Load() }
	check(s.t, catalog.CheckLayout(ctx, st, simulatedPartitions))
	access := apitest.Must(api.LoadAccess(ctx, s.secret, st))
	cfg.Verify = access.Verify
	one, mux := server.Start(cfg, nil, s.secret.NodeTLS()), http.NewServeMux()
	mux.HandleFunc("GET /v1/sync", one.ServeSync)
	api.Mount(ctx, mux, one, cfg, access)
	s.mux.Store(mux)
	s.server, s.stop = one, func() { cancel(); one.Stop() }
	time.Sleep(time.Second)
}

func (s *simulatedSite) token(subject string, level auth.Level) string {
	return s.secret.Mint(auth.Claims{Subject: subject, Expires: time.Now().Add(24 * time.Hour), Grants: map[string]auth.Level{"*": level}})
}

// do calls the API as an operator.
func (s *simulatedSite) do(method, path string) (status int, body []byte) {
	req, answer := httptest.NewRequest(method, "/v1/"+path, nil), httptest.NewRecorder()
	req.Header.Set("Authorization", "Bearer "+s.token("root", auth.Admin))
	s.mux.Load().ServeHTTP(answer, req)
	return answer.Code, answer.Body.Bytes()
}

// laptop opens a new one. If it has no link, its network takes no time.
func (s *simulatedSite) laptop(subject string, level auth.Level, slow *slowLink) *client.Laptop {
	o := client.Options{Servers: []string{"stet.test:80"}, Token: s.token(subject, level), Dial: s.connect}
	if slow != nil {
		if slow.connect == nil {
			slow.connect = s.connect
		}
		o.Dial = slow.dial
	}
	l := apitest.Must(client.Open(s.t.TempDir(), o))
	s.t.Cleanup(func() { l.Close() })
	return l
}

// goAway makes a laptop that has missed a cut in each of its books.
func (s *simulatedSite) goAway(names []string, bytes int) *returningLaptop {
	slow := new(slowLink)
	r := sendAway(s.t, s.laptop("ann", auth.Write, slow), s.laptop("ben", auth.Admin, nil), slow, names, bytes)
	for _, name := range names {
		apitest.Must(s.server.Call(s.t.Context(), name, link.Cut, 0))
	}
	time.Sleep(5 * time.Minute)
	return r
}

// recoverBooks has Ann add a word to each of her books after a backup. The cluster is then lost and restored, and she
// returns at some speed. Only her laptop has the words, which the lost cluster had saved.
func (s *simulatedSite) recoverBooks(books, size int, bytesASecond int64, patience time.Duration) {
	t, slow, names := s.t, new(slowLink), bookNames(books)
	ann, ben := s.laptop("ann", auth.Write, slow), s.laptop("ben", auth.Admin, nil)
	var held []*client.Manuscript
	for i, name := range names {
		m := apitest.Must(ben.Manuscript(name))
		check(t, m.WaitSynced(t.Context()), m.Insert(0, noiseText(i, size)), m.WaitSaved(t.Context()), m.Leave(t.Context()))
		held = append(held, apitest.Must(ann.Manuscript(name)))
		check(t, held[i].WaitSynced(t.Context()))
	}
	_, saved := s.do("POST", "backups")
	summary, _, err := backup.Check(t.Context(), bytes.NewReader(saved), false, func(int, int) {})
	check(t, err)
	s.do("POST", "backups/"+summary.ID+"/confirm")
	for _, m := range held {
		check(t, m.Insert(0, "saved"), m.WaitSynced(t.Context()))
	}
	ann.SetOffline(true)
	s.stop()
	restored := new(store.Memory)
	apitest.Must(backup.Restore(t.Context(), bytes.NewReader(saved), backup.Target{Store: restored, Partitions: simulatedPartitions, Recovery: backup.DefaultRecovery}, func(int, int) {}))
	s.start(restored)

	slow.setRate(bytesASecond)
	ann.SetOffline(false)
	began, back := time.Now(), 0
	for back < books && time.Since(began) < patience {
		time.Sleep(patience / 200)
		back = 0
		for _, name := range names {
			if apitest.Must(s.server.Call(t.Context(), name, link.Stat, 0)).Ledger.Adopted > 0 {
				back++
			}
		}
	}
	report := t.Logf
	if back < books {
		report = t.Errorf
	}
	report("after %v at %d kB/s, %d of %d books have been recovered; the laptop has connected %d times, and sent %.1f MB",
		time.Since(began).Round(time.Second), bytesASecond/1000, back, books, slow.dials.Load(), float64(slow.up.bytes.Load())/1e6)
}

// An editor returns with 24 full-size books, on a link of 400 kbit/s that loses nothing. She reads all the time. What
// she lacks would pass the link in 6 minutes.
func TestALaptopThatReadsSlowlyButSteadilyCatchesUp(t *testing.T) {
	simulate(t, func(t *testing.T, s *simulatedSite) {
		s.goAway(bookNames(24), fullSizeBytes).comeBack(t, 50_000, time.Hour)
	})
}

// The same with 60 books. No transfer is made twice, beyond its first part.
func TestALaptopWithManyBooksReceivesEachOnce(t *testing.T) {
	slow.Test(t)
	simulate(t, func(t *testing.T, s *simulatedSite) {
		const books = 60
		ann := s.goAway(bookNames(books), fullSizeBytes)
		ann.comeBack(t, 50_000, time.Hour)
		if got := ann.link.down.bytes.Load(); got > books*fullSizeBytes*11/10 {
			t.Errorf("she has received %d bytes, for books of %d", got, books*fullSizeBytes)
		}
	})
}

// Ann has 20 books to catch up with, and unsent words only in the one that she opened last.
func TestABookWithUnsentEditsCatchesUpFirst(t *testing.T) {
	simulate(t, func(t *testing.T, s *simulatedSite) {
		slow, names := new(slowLink), bookNames(20)
		ann, ben := s.laptop("ann", auth.Write, slow), s.laptop("ben", auth.Admin, nil)
		var last *client.Manuscript
		for _, name := range names {
			last = apitest.Must(ann.Manuscript(name))
			check(t, last.WaitSynced(t.Context()))
		}
		ann.SetOffline(true)
		for i, name := range names {
			m := apitest.Must(ben.Manuscript(name))
			check(t, m.WaitSynced(t.Context()), m.Insert(0, noiseText(i, 200_000)), m.WaitSaved(t.Context()))
		}
		check(t, last.Insert(0, "unsent"), last.WaitAcknowledged(t.Context()))
		slow.setRate(50_000)
		ann.SetOffline(false)
		check(t, last.WaitSaved(t.Context()))
		if got := slow.down.bytes.Load(); got > 3*270_000 {
			t.Errorf("her words were saved after %d bytes, which is more than that book and two others", got)
		}
	})
}

// A laptop holds more manuscripts than its connection has channels. Those that are idle take turns, so each still
// hears of its co-editors' edits.
func TestIdleManuscriptsTakeTurnsWithTheChannels(t *testing.T) {
	slow.Test(t)
	simulate(t, func(t *testing.T, s *simulatedSite) {
		ann, ben := s.laptop("ann", auth.Admin, nil), s.laptop("ben", auth.Admin, nil)
		var books []*client.Manuscript
		for _, name := range bookNames(protocol.MaxChannels + 50) {
			books = append(books, apitest.Must(ann.Manuscript(name)))
		}
		time.Sleep(25 * time.Second)
		var resting []int
		for i, m := range books {
			if !m.Status().Following {
				resting = append(resting, i)
				theirs := apitest.Must(ben.Manuscript(fmt.Sprint("book", i)))
				check(t, theirs.Insert(0, "news"), theirs.WaitSaved(t.Context()))
			}
		}
		if len(resting) < 50 {
			t.Fatalf("only %d have no channel", len(resting))
		}
		time.Sleep(time.Minute)
		for _, i := range resting {
			if got := books[i].Text(); got != "news" {
				t.Errorf("book %d reads %q", i, got)
			}
		}
	})
}

// After a restore, an editor returns with 20 books that are ahead of the backup, on a link of 400 kbit/s. Their states
// would pass it in 180 s.
func TestALaptopOffersManyBooksOnASlowLink(t *testing.T) {
	simulate(t, func(t *testing.T, s *simulatedSite) { s.recoverBooks(20, 450_000, 50_000, time.Hour) })
}

// fakePNG returns something that passes for a PNG file.
func fakePNG(seed byte, size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{seed}).Read(data)
	copy(data, "\x89PNG\r\n\x1a\n")
	return data
}

// Ann adds an image of the largest size, and then a small one, on a link of 200 kbit/s. They would pass it in 7 minutes.
func TestALargeImageIsSentOnASlowLink(t *testing.T) {
	simulate(t, func(t *testing.T, s *simulatedSite) {
		slow := new(slowLink)
		m := apitest.Must(s.laptop("ann", auth.Write, slow).Manuscript("book"))
		check(t, m.Insert(0, "Plates"), m.WaitSynced(t.Context()))
		slow.setRate(25_000)
		large, small := apitest.Must(m.AddImage(fakePNG(0, blocks.MaxImage))), fakePNG(1, 1000)
		for seed := byte(2); blocks.ImageSource(small) < large; seed++ { // they are sent in the order of their hashes
			small = fakePNG(seed, 1000)
		}
		apitest.Must(m.AddImage(small))
		time.Sleep(time.Hour)
		if status := m.Status(); status.UnsentImages > 0 {
			_, err := s.server.Images("book").Get(t.Context(), blocks.ImageSource(small))
			t.Errorf("after an hour, and %.0f MB sent, %d images are unsent; ImageError is %v, and reading the small one gives the error %v",
				float64(slow.up.bytes.Load())/1e6, status.UnsentImages, status.ImageError, err)
		}
	})
}

// Ben fetches such an image on such a link.
func TestALargeImageIsFetchedOnASlowLink(t *testing.T) {
	simulate(t, func(t *testing.T, s *simulatedSite) {
		m, slow := apitest.Must(s.laptop("ann", auth.Write, nil).Manuscript("book")), new(slowLink)
		check(t, m.Insert(0, "Plates"), m.WaitSynced(t.Context()))
		src := apitest.Must(m.AddImage(fakePNG(0, blocks.MaxImage)))
		theirs := apitest.Must(s.laptop("ben", auth.Write, slow).Manuscript("book"))
		check(t, m.WaitSynced(t.Context()), theirs.WaitSynced(t.Context()))
		slow.setRate(25_000)
		var err error
		for range 5 {
			if _, err = theirs.Image(t.Context(), src); err == nil {
				return
			}
		}
		t.Errorf("five tries have received %.0f MB, and not the image: %v", float64(slow.down.bytes.Load())/1e6, err)
	})
}

// One book of 200 kB, on a link of 24 kbit/s. It would pass in 67 s.
func TestALaptopCatchesUpOnAVerySlowLink(t *testing.T) {
	simulate(t, func(t *testing.T, s *simulatedSite) { s.goAway(bookNames(1), 200_000).comeBack(t, 3000, time.Hour) })
}

// A silentConn passes nothing either way once its network is cut, and says nothing of that.
type silentConn struct {
	net.Conn
	cut, closed chan struct{}
	close       func()
}

func (c silentConn) hang() error {
	select {
	case <-c.cut:
		<-c.closed
		return net.ErrClosed
	default:
		return nil
	}
}

func (c silentConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if cut := c.hang(); cut != nil {
		return 0, cut
	}
	return n, err
}

func (c silentConn) Write(b []byte) (int, error) {
	if cut := c.hang(); cut != nil {
		return 0, cut
	}
	return c.Conn.Write(b)
}

func (c silentConn) Close() error { c.close(); return c.Conn.Close() }

// Ann's laptop changes networks while it is sending an image, so the connections that it has go silent. New ones work.
// A server that is paused or cut off looks the same.
func TestAnImageIsSentSoonAfterItsConnectionHasGoneSilent(t *testing.T) {
	simulate(t, func(t *testing.T, s *simulatedSite) {
		slow, cut := new(slowLink), make(chan struct{})
		slow.connect = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := s.connect(ctx, network, address)
			select {
			case <-cut:
				return conn, err
			default:
				closed := make(chan struct{})
				return silentConn{conn, cut, closed, sync.OnceFunc(func() { close(closed) })}, err
			}
		}
		ann := s.laptop("ann", auth.Write, slow)
		m := apitest.Must(ann.Manuscript("book"))
		check(t, m.Insert(0, "Plates"), m.WaitSynced(t.Context()))
		slow.setRate(1_000_000)
		apitest.Must(m.AddImage(fakePNG(0, 3_000_000)))
		time.Sleep(time.Second)
		close(cut)
		began := time.Now()
		check(t, m.Insert(0, "More "))
		for m.Status().Unsaved > 0 {
			time.Sleep(100 * time.Millisecond)
		}
		text := time.Since(began)
		for m.Status().UnsentImages > 0 && time.Since(began) < time.Hour {
			time.Sleep(time.Second)
		}
		if image := time.Since(began); image > time.Minute {
			t.Errorf("her next edit was saved after %v, and the image, which needs 3 s, after %v", text, image.Round(time.Second))
		}
	})
}

// One partition has no owner, as when a larger cluster has lost two of that partition's three nodes. Ann holds a manuscript
// there. Her book of 2 MB is in another partition, and would pass her link of 800 kbit/s in 20 s.
func TestAPartitionThatIsDownHoldsUpNoOther(t *testing.T) {
	simulate(t, func(t *testing.T, s *simulatedSite) {
		ann := s.goAway([]string{"book"}, 2_000_000)
		notes := "notes"
		for catalog.PartitionOf(notes, simulatedPartitions) == catalog.PartitionOf("book", simulatedPartitions) {
			notes += "s"
		}
		apitest.Must(ann.laptop.Manuscript(notes))
		s.down[catalog.PartitionOf(notes, simulatedPartitions)].Store(true)
		time.Sleep(time.Second)
		ann.comeBack(t, 100_000, 10*time.Minute)
	})
}

// Sixty editors each open the same 20 full-size books, on links of 1 Mbit/s. The books take 14 MB in all.
func TestLaptopsThatCatchUpHoldABoundedShareOfMemory(t *testing.T) {
	slow.Test(t)
	const editors, most = 60, 1 << 30
	simulate(t, func(t *testing.T, s *simulatedSite) {
		names := bookNames(20)
		check(t, s.goAway(names, fullSizeBytes).laptop.Close())
		heap := func() int64 {
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			return int64(stats.HeapAlloc)
		}
		before := heap()
		var books []*client.Manuscript
		for i := range editors {
			slow := new(slowLink)
			slow.setRate(125_000)
			l := s.laptop(fmt.Sprint("editor", i), auth.Write, slow)
			for _, name := range names {
				books = append(books, apitest.Must(l.Manuscript(name)))
			}
		}
		time.Sleep(3 * time.Second) // each has received under 400 kB
		if grown := heap() - before; grown > most {
			t.Errorf("the heap has grown by %d MB, which is %d MB for each laptop", grown/1e6, grown/editors/1e6)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute) // the books pass each link in two
		defer cancel()
		for _, m := range books {
			check(t, m.WaitSynced(ctx))
		}
	})
}
