package socket

import (
	"crypto/tls"
	"hash/maphash"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/stetsync/stet/internal/overload"
)

// A new connection waits at the server's door just before what it costs most: its TLS handshake, or else its upgrade.

// enter waits for a place, and reports whether it has got one.
func (e *Endpoint) enter(conn net.Conn) bool {
	answer := make(chan overload.Outcome, 1)
	caller := overload.Caller{HasLeft: func() bool { return hasHungUp(conn) }, Answer: func(o overload.Outcome) { answer <- o }}
	from, _ := conn.RemoteAddr().(*net.TCPAddr)
	caller.Source, caller.Network = overload.PrefixesOf(from.AddrPort().Addr())
	if e.cfg.Host.Door.Knock(e.cfg.Host.Env.Now(), caller) {
		return true
	}
	outcome := <-answer
	e.cfg.Metrics.Waited(outcome)
	return outcome == overload.Admitted
}

// enterPlain is enter for a request to upgrade, which it answers if there is no place. One with TLS has come in already.
func (e *Endpoint) enterPlain(w http.ResponseWriter, r *http.Request) bool {
	conn, known := r.Context().Value(connKey{}).(net.Conn)
	if r.TLS != nil || !known || e.enter(conn) {
		return true
	}
	w.Header().Set("Retry-After", "1")
	w.Header().Set("Connection", "close")
	http.Error(w, "this server is behind with the laptops that it has; try another", http.StatusServiceUnavailable)
	return false
}

const (
	perProgram  = 10  // handshakes a second
	allPrograms = 100 // likewise
	maxPrograms = 256
)

// A sideDoor lets health checks past a crowd of laptops. Before the handshake nothing says what a connection is for, but
// its hello says which program it is from. So each program has a few handshakes a second that wait for nothing. Browsers and
// laptops use theirs up in a crowd, and a balancer or a monitor does not.
type sideDoor struct {
	mu       sync.Mutex
	seed     maphash.Seed
	all      *rate.Limiter
	programs map[uint64]*rate.Limiter
}

func (s *sideDoor) admits(hello *tls.ClientHelloInfo, now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.all == nil {
		s.seed, s.all = maphash.MakeSeed(), rate.NewLimiter(allPrograms, allPrograms)
	}
	if s.programs == nil || len(s.programs) >= maxPrograms {
		s.programs = map[uint64]*rate.Limiter{}
	}
	program := programOf(hello, s.seed)
	if s.programs[program] == nil {
		s.programs[program] = rate.NewLimiter(perProgram, perProgram)
	}
	return s.programs[program].AllowN(now, 1) && s.all.AllowN(now, 1)
}

// programOf hashes what is the same in all of one program's hellos.
func programOf(hello *tls.ClientHelloInfo, seed maphash.Seed) uint64 {
	var h maphash.Hash
	h.SetSeed(seed)
	for _, suite := range hello.CipherSuites {
		if isRandom := suite&0x0f0f == 0x0a0a; !isRandom { // RFC 8701
			maphash.WriteComparable(&h, suite)
		}
	}
	for _, protocol := range hello.SupportedProtos {
		h.WriteString(protocol)
	}
	return h.Sum64()
}
