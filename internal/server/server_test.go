package server_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/socket"
	"github.com/stetsync/stet/internal/store"
)

// A fleet is real servers and laptops on real sockets, over a store in memory.
type fleet struct {
	t       *testing.T
	ctx     context.Context
	secret  auth.Secret
	store   *store.Memory
	servers []*server.Server
	urls    []string
	leader  atomic.Int32 // the server that should own everything
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func startFleet(t *testing.T, servers int) *fleet {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	f := &fleet{t: t, ctx: ctx, secret: auth.NewSecret(), store: new(store.Memory)}
	for range servers {
		f.addServer()
	}
	return f
}

func (f *fleet) addServer() {
	links, laptops := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
	number := int32(len(f.servers))
	s := server.Start(server.Config{
		Addr: links.Addr().String(), Store: f.store, Partitions: 4, Verify: f.secret.Verify,
		Leads:       func(int) bool { return f.leader.Load() == number },
		EraseWithin: 2 * time.Second, Settle: 200 * time.Millisecond, CutMin: 200,
	}, links, f.secret.NodeTLS())
	web := &http.Server{Handler: http.HandlerFunc(s.ServeSync)}
	go web.Serve(socket.Listener(laptops))
	f.t.Cleanup(func() { s.Stop(); web.Close(); links.Close() })
	f.servers, f.urls = append(f.servers, s), append(f.urls, "http://"+laptops.Addr().String())
}

func (f *fleet) laptop() *client.Laptop {
	token := f.secret.Mint(auth.Claims{Subject: "ada", Expires: time.Now().Add(time.Hour), Grants: map[string]auth.Level{"*": auth.Write}})
	l := must(client.Open(f.t.TempDir(), client.Options{Servers: f.urls, Token: token}))
	f.t.Cleanup(func() { l.Close() })
	return l
}

func (f *fleet) eventually(what string, ok func() bool) {
	f.t.Helper()
	for !ok() {
		if f.ctx.Err() != nil {
			f.t.Fatalf("gave up waiting until %s", what)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func TestEditsSurviveCutsAStopAndADrain(t *testing.T) {
	f := startFleet(t, 3)
	const manuscripts, typed = 4, 300
	var open [manuscripts][]*client.Manuscript
	for range 3 {
		l := f.laptop()
		for i := range open {
			m := must(l.Manuscript(fmt.Sprint("book", i)))
			if err := m.WaitSynced(f.ctx); err != nil {
				t.Fatal(err)
			}
			open[i] = append(open[i], m)
		}
	}
	for step := range typed {
		for _, copies := range open {
			m := copies[rand.N(len(copies))]
			m.Insert(rand.N(m.Len()+1), "x")
		}
		switch time.Sleep(5 * time.Millisecond); step {
		case typed / 3:
			f.servers[0].Stop()
			f.leader.Store(1)
		case typed * 2 / 3:
			f.leader.Store(2)
			f.servers[1].Drain()
		}
	}
	for i, copies := range open {
		name := fmt.Sprint("book", i)
		if report := must(f.servers[2].Call(f.ctx, name, link.Cut, 0)); report.Ledger.Newest().Cut == 0 {
			t.Errorf("%s was never cut", name)
		}
		for _, m := range append(copies, must(f.laptop().Manuscript(name))) {
			f.eventually("every laptop has every edit", func() bool { return m.Len() == typed })
		}
	}
	f.eventually("the partitions' logs are trimmed", func() bool {
		for _, name := range must(f.store.List(f.ctx, store.Partition)) {
			if len(must(f.store.Read(f.ctx, store.Log{Kind: store.Partition, Name: name}, 0))) > 1 {
				return false
			}
		}
		return true
	})
}

func TestAnErasedManuscriptLeavesTheStoreButNotTheLaptop(t *testing.T) {
	f := startFleet(t, 1)
	l := f.laptop()
	m := must(l.Manuscript("book"))
	m.Insert(0, "saved")
	if err := m.WaitSaved(f.ctx); err != nil {
		t.Fatal(err)
	}
	l.SetOffline(true)
	m.Insert(5, "\nunsent")
	must(f.servers[0].Call(f.ctx, "book", link.Erase, 0))
	l.SetOffline(false)
	f.eventually("the laptop is told", func() bool { return m.Status().Refusal != nil })
	if got := m.Text(); got != "saved\nunsent" {
		t.Errorf("the laptop shows %q", got)
	}

	must(f.servers[0].Call(f.ctx, "book", link.Create, 0))
	l.SetOffline(true)
	l.SetOffline(false)
	f.eventually("only its copy has the words", func() bool {
		copies := must(l.Copies())
		return m.Text() == "" && m.Status().Unsaved == 0 && len(copies) == 1 && copies[0].Delta.Text() == "saved\nunsent"
	})
	other := must(f.laptop().Manuscript("book"))
	if err := other.WaitSynced(f.ctx); err != nil || other.Text() != "" {
		t.Errorf("the next book reads %q, with %v", other.Text(), err)
	}
}

// A mute is a laptop's connection that only counts the invitations to move.
type mute struct{ invited *atomic.Int32 }

func (mute) Close()      {}
func (mute) Queued() int { return 0 }

func (m mute) Send(msg []byte) {
	if f, _, _ := protocol.NextFrame(msg); f.Kind == protocol.FramePing && f.Data[0] == protocol.PleaseMove {
		m.invited.Add(1)
	}
}

func TestAServerThatJoinsIsSentLaptops(t *testing.T) {
	f := startFleet(t, 1)
	token := f.secret.Mint(auth.Claims{Subject: "ada", Expires: time.Now().Add(time.Hour)})
	var sent atomic.Int32
	f.eventually("the server is ready", f.servers[0].Ready)
	for range 500 {
		f.servers[0].AcceptLaptop(mute{&sent}).Receive(protocol.Frame{Kind: protocol.FrameAuth, Data: []byte(token)}.Append(nil))
	}
	f.addServer()
	f.eventually("some laptops are sent elsewhere", func() bool { return sent.Load() > 30 })
}

func TestAServerOwnsNothingThatItDoesNotLead(t *testing.T) {
	f := startFleet(t, 0)
	f.leader.Store(1)
	f.addServer()
	m := must(f.laptop().Manuscript("book"))
	m.Insert(0, "waiting")
	if time.Sleep(2 * time.Second); m.Status().Saved > 0 || f.servers[0].Ready() {
		t.Fatalf("with only a relay: %+v", m.Status())
	}
	f.addServer() // which the laptop does not know
	if err := m.WaitSaved(f.ctx); err != nil {
		t.Fatal(err)
	}
}

func TestARecoveryThatOneOwnerSeesExpireIsOverForASlowerClockToo(t *testing.T) {
	ctx, st, began := t.Context(), new(store.Memory), time.Now().Add(-recovery.DefaultPeriod-time.Second)
	if err := recovery.ReportLoss(ctx, st, 7, began); err != nil {
		t.Fatal(err)
	}
	s := server.New(host.Real(nil), server.Config{Addr: "owner", Store: st, Partitions: 1, OwnerOnly: true, Alone: true})
	defer s.Stop()
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if setting, _, err := recovery.Read(ctx, st); err == nil && !setting.Loss {
			if setting.Open(began.Add(recovery.DefaultPeriod - time.Minute)) {
				t.Error("by a slower clock it goes on, as if after a restore")
			}
			return
		}
	}
	t.Error("no owner ends it")
}
