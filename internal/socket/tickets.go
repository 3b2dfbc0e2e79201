package socket

import (
	"crypto/tls"
	"slices"
	"sync"
	"time"
)

// All servers of a cluster derive the same keys for TLS session tickets, so a laptop resumes on whichever it dials next.
// That spares the certificate and its signature. The key changes each ticketPeriod, and a ticket lasts for a day or more.
const (
	ticketPeriod  = 12 * time.Hour
	ticketPeriods = 2 // before the present one
)

// tickets chooses each handshake's configuration.
type tickets struct {
	pair tls.Certificate
	key  func(period int64) [32]byte

	mu      sync.Mutex
	period  int64
	current *tls.Config
}

// configFor gives no tickets before TLS 1.3. There, whoever later learnt the secret could read the recorded sessions.
func (t *tickets) configFor(hello *tls.ClientHelloInfo, now time.Time) *tls.Config {
	if !slices.Contains(hello.SupportedVersions, tls.VersionTLS13) {
		return &tls.Config{Certificates: []tls.Certificate{t.pair}, SessionTicketsDisabled: true}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if period := now.Unix() / int64(ticketPeriod.Seconds()); t.current == nil || period != t.period {
		keys := [][32]byte{t.key(period), t.key(period + 1)} // the first seals; another server's clock may be ahead
		for back := range int64(ticketPeriods) {
			keys = append(keys, t.key(period-1-back))
		}
		t.period, t.current = period, &tls.Config{Certificates: []tls.Certificate{t.pair}, MinVersion: tls.VersionTLS13}
		t.current.SetSessionTicketKeys(keys)
	}
	return t.current
}
