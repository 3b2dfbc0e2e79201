// Package auth derives everything that proves identity in a cluster from one shared secret: the TLS between its
// nodes, and the tokens that its laptops present.
package auth

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"os"
	"path/filepath"
	"time"

	"github.com/stetsync/stet/internal/durable"
)

// A Secret is shared by the nodes of one cluster. Whoever holds it can do anything there.
// The zero Secret is not usable: it accepts no token and no peer.
type Secret struct {
	key [32]byte
}

// NewSecret returns a random secret.
func NewSecret() Secret {
	var s Secret
	rand.Read(s.key[:])
	return s
}

// IsZero reports whether s is the zero Secret.
func (s Secret) IsZero() bool { return s == Secret{} }

// String hides the secret, so that it cannot reach a log by accident.
func (s Secret) String() string { return "[secret]" }

// LoadSecret reads a secret that Save wrote.
func LoadSecret(path string) (Secret, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return Secret{}, fmt.Errorf("reading the secret: %w", err)
	}
	var s Secret
	key, err := hex.DecodeString(string(bytes.TrimSpace(text)))
	copy(s.key[:], key)
	if err != nil || len(key) != len(s.key) || s.IsZero() {
		return Secret{}, fmt.Errorf("%s does not hold a secret; make one with `stet secret`", path)
	}
	return s, nil
}

// LoadOrCreateSecret reads the secret at path, making one first if there is none. Processes that race agree on it.
func LoadOrCreateSecret(path string) (Secret, error) {
	if s, err := LoadSecret(path); !errors.Is(err, fs.ErrNotExist) {
		return s, err
	}
	if err := NewSecret().Save(path); err != nil && !errors.Is(err, fs.ErrExist) {
		return Secret{}, err
	}
	return LoadSecret(path)
}

// Save writes the secret to a new file that only its owner can read. It never replaces a file.
func (s Secret) Save(path string) error {
	dir := filepath.Dir(path)
	if err := durable.MakeDir(dir); err != nil {
		return err
	}
	f, err := os.CreateTemp(dir, ".secret")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	_, err = fmt.Fprintf(f, "%x\n", s.key)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := os.Link(f.Name(), path); err != nil {
		return fmt.Errorf("writing %s: %w", path, errors.Unwrap(err))
	}
	return durable.SyncDir(dir)
}

// derive returns the key for one purpose. The zero Secret gives a random one, which nobody else holds.
func (s Secret) derive(purpose string) []byte {
	if s.IsZero() {
		s = NewSecret()
	}
	return must(hkdf.Key(sha256.New, s.key[:], nil, "stet "+purpose, 32))
}

// TicketKey returns the key with which all servers seal TLS session tickets in one period.
func (s Secret) TicketKey(period int64) [32]byte {
	return [32]byte(s.derive(fmt.Sprint("session tickets ", period)))
}

// nodeName is the name in the certificate that every node presents, whatever its address.
const nodeName = "node.stet.invalid"

// NodeTLS returns a configuration for either end of a connection between nodes. Each end proves that it holds the
// secret. The certificate never expires, so wrong clocks do no harm.
func (s Secret) NodeTLS() *tls.Config {
	key := ed25519.NewKeyFromSeed(s.derive("node TLS"))
	template := &x509.Certificate{
		SerialNumber:          big.NewInt(1),
		Subject:               pkix.Name{CommonName: nodeName},
		DNSNames:              []string{nodeName},
		NotBefore:             time.Unix(0, 0),
		NotAfter:              time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		KeyUsage:              x509.KeyUsageDigitalSignature | x509.KeyUsageCertSign,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		IsCA:                  true,
		BasicConstraintsValid: true,
	}
	der := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	cert := must(x509.ParseCertificate(der))
	pool := x509.NewCertPool()
	pool.AddCert(cert)
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key, Leaf: cert}},
		ServerName:   nodeName,
		RootCAs:      pool,
		ClientCAs:    pool,
		ClientAuth:   tls.RequireAndVerifyClientCert,
	}
}

// must is for calls that no input can make fail.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
