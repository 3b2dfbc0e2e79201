package server

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"runtime"
	"time"

	"golang.org/x/time/rate"
)

// handshakeCost is about what a TLS handshake and an upgrade take, besides the signature.
const handshakeCost = 400 * time.Microsecond

var errCrowded = errors.New("too many handshakes at once")

// LaptopTLS returns the configuration for serving with a certificate. It spends about half of the cores on handshakes
// at most, and refuses the rest at once. Were they to queue, each laptop of a crowd would give up just before its turn.
func LaptopTLS(pair tls.Certificate) *tls.Config {
	perSecond := max(1, runtime.GOMAXPROCS(0)*int(time.Second/(2*(handshakeCost+signingTime(pair)))))
	return limitedTLS(pair, rate.NewLimiter(rate.Limit(perSecond), perSecond))
}

func limitedTLS(pair tls.Certificate, limit *rate.Limiter) *tls.Config {
	return &tls.Config{Certificates: []tls.Certificate{pair}, GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		if !limit.Allow() {
			return nil, errCrowded
		}
		return nil, nil
	}}
}

// signingTime returns the best of a few tries. An RSA key takes dozens of times as long as an elliptic one.
func signingTime(pair tls.Certificate) time.Duration {
	best := 50 * time.Millisecond
	for range 10 {
		start := time.Now()
		if key, ok := pair.PrivateKey.(crypto.Signer); ok {
			_, _ = key.Sign(rand.Reader, make([]byte, crypto.SHA256.Size()), crypto.SHA256) // only Ed25519 refuses, and it is quick
		}
		best = min(best, time.Since(start))
	}
	return best
}
