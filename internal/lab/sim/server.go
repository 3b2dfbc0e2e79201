package sim

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store/raftstore"
	"github.com/stetsync/stet/internal/transport"
)

// A host is the machine of an editing server or a store node.
type host struct {
	*machine
	w        *world
	server   *server.Server
	draining bool
	leads    map[int]bool // the partitions that the cellar has given it

	data    *dataNode // nil unless it holds replicas
	damaged bool      // its disk is, and it may not have noticed yet
	retired bool
}

func (w *world) addServer() {
	h := &host{machine: w.newMachine(fmt.Sprint("server", len(w.servers))), w: w}
	w.servers = append(w.servers, h)
	h.start()
}

func (h *host) start() {
	if h.process != nil || h.retired || h.data != nil && h.data.id == 0 {
		return
	}
	h.process, h.draining = &process{machine: h.machine}, false
	e := &env{h.w, h, h.process}
	w, cfg := h.w, h.w.config
	cfg.Addr, cfg.Logger = h.name, slog.New(e)
	w.say(h.machine, "starts")
	switch {
	case w.cluster == nil:
		h.leads = map[int]bool{}
		cfg.Store, cfg.Leads = storeClient{e, w.store.restores}, func(partition int) bool { return h.leads[partition] && !w.store.withheld }
		h.useArchive(e, &cfg, w.store)
	case h.data == nil:
		cfg.Store = w.cluster.newClient(e, "")
	case w.store == nil: // the store runs alone
		w.cluster.open(e, nil)
		return
	default:
		w.cluster.open(e, func() { h.server.FollowLeadership() })
		cfg.Store, cfg.Leads, cfg.OwnerOnly = raftstore.NewClient(e, []string{h.name}, h.name), h.data.node.Leads, true
		cfg.Complain, cfg.MostJustReturned = h.data.node.Complain, h.data.node.MostJustReturned
		h.useArchive(e, &cfg, h.data.node)
	}
	h.server = server.New(e, cfg)
}

// hosts returns the servers and the store nodes.
func (w *world) hosts() []*host {
	if w.cluster == nil {
		return w.servers
	}
	return slices.Concat(w.servers, w.cluster.nodes)
}

// crash stops the server wherever it is, and starts another later.
func (h *host) crash() {
	if h.process != nil {
		h.w.count(h.machine, "a server crashes")
		h.w.kill(h.machine, h.w.chance(0.5))
		h.w.after(h.w.while(), nil, h.start)
	}
}

func (h *host) drain() {
	if h.process == nil || h.draining {
		return
	}
	h.draining = true
	w, p, s := h.w, h.process, h.server
	w.after(0, p, func() {
		w.count(h.machine, "a server drains")
		w.spawn(func() {
			if h.data != nil {
				h.data.node.StepAside(time.Hour)
				w.sleep(w.between(0, 2*time.Second), p)
			}
			s.Drain()
			w.after(w.between(0, time.Second), p, func() {
				w.kill(h.machine, false)
				w.after(w.between(0, time.Second), nil, h.start)
			})
		})
	})
}

// env is the host.Env of one process, and its slog.Handler.
type env struct {
	w       *world
	host    *host
	process *process
}

var epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

func (e *env) Now() time.Duration    { return e.w.read(e.host.machine) }
func (e *env) Wall() time.Time       { return epoch.Add(e.w.now + e.host.skew) }
func (e *env) Random() uint64        { return e.w.Uint64() }
func (e *env) Sleep(d time.Duration) { e.w.sleep(e.host.lasts(d), e.process) }

func (e *env) Go(f func()) { e.w.after(e.w.lag(), e.process, func() { e.w.spawn(f) }) }

func (e *env) After(d time.Duration, f func()) func() {
	timer := e.w.after(e.host.lasts(d)+e.w.lag(), e.process, f)
	return func() { timer.do = nil }
}

// lag is how long a goroutine waits for a core.
func (w *world) lag() time.Duration {
	if w.chance(w.luck.lag) {
		return w.while()
	}
	return w.between(0, 200*time.Microsecond)
}

type deadlineKey struct{}

func (e *env) Timeout(d time.Duration) (context.Context, context.CancelFunc) {
	return context.WithValue(context.Background(), deadlineKey{}, e.w.now+e.host.lasts(d)), func() {}
}

func (e *env) Dial(addr string, h transport.Handler) transport.Conn {
	hosts := e.w.hosts()
	to := hosts[slices.IndexFunc(hosts, func(h *host) bool { return h.name == addr })]
	return e.w.connect(e.process, h, to.machine, func(c *pipe) transport.Handler { return to.server.AcceptLink(c) })
}

func (e *env) Enabled(context.Context, slog.Level) bool { return true }
func (e *env) WithAttrs([]slog.Attr) slog.Handler       { return e }
func (e *env) WithGroup(string) slog.Handler            { return e }

func (e *env) Handle(_ context.Context, r slog.Record) error {
	e.w.paths["server: "+r.Message]++
	if e.w.Trace != nil {
		line := r.Message
		r.Attrs(func(a slog.Attr) bool { line += " " + a.String(); return true })
		e.w.say(e.host.machine, "%s", line)
	}
	return nil
}

// A simulated token is a level, and the Unix time at which it expires.
func token(level auth.Level, expires time.Time) string {
	return fmt.Sprintf("%d:%d", uint8(level), expires.Unix())
}

func verify(token string, now time.Time) (auth.Claims, error) {
	var level uint8
	var expires int64
	if _, err := fmt.Sscanf(token, "%d:%d", &level, &expires); err != nil {
		return auth.Claims{}, auth.ErrInvalid
	} else if now.Unix() >= expires {
		return auth.Claims{}, auth.ErrExpired
	}
	return auth.Claims{Expires: time.Unix(expires, 0), Grants: map[string]auth.Level{"*": auth.Level(level)}}, nil
}

// operate sends an operator's request through any server that is up. It may get no answer.
func (w *world) operate(name string, op link.Op, id uint64, answered func(link.Report)) {
	if h := oneOf(w, w.servers...); h.process != nil {
		w.after(0, h.process, func() {
			h.server.Ask(name, op, id, func(r link.Report, err error) {
				if err == nil {
					answered(r)
				}
			})
		})
	}
}

// inMemory returns how many manuscripts the server holds.
func (h *host) inMemory() int {
	families, _ := h.server.Metrics().Gather()
	for _, f := range families {
		if f.GetName() == "stet_open_manuscripts" {
			return int(f.Metric[0].Gauge.GetValue())
		}
	}
	panic("the server has no gauge of open manuscripts")
}
