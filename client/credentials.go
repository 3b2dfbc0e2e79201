package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ncruces/go-sqlite3"

	"github.com/stetsync/stet/internal/apicall"
	"github.com/stetsync/stet/internal/auth"
)

// ErrOffline is the error of a call that needs the service, on a laptop that has none or is set offline.
var ErrOffline = errors.New("the laptop is offline")

// How often a laptop asks what has been revoked, how soon it asks again if that fails, and how long it waits for the answer.
const (
	certifyEvery    = 5 * time.Minute
	certifyRetry    = 5 * time.Second
	certifyPatience = 10 * time.Second
	signPatience    = 3 * time.Second // for a remark that is written just then
)

// credentials are what a laptop signs its comments with, and checks others' by. They are on its disk, so both work offline.
type credentials struct {
	auth.Key
	ServiceKey string         `json:"service_key"`
	Revoked    auth.Withdrawn // as of the last time that the service was reached
}

func (c *credentials) verifier() *auth.Verifier {
	key, _ := base64.RawURLEncoding.DecodeString(c.ServiceKey)
	return &auth.Verifier{ServiceKey: key, IsRevoked: c.Revoked.Cover}
}

// A keyring keeps a laptop's credentials current, from when they are first needed.
type keyring struct {
	current atomic.Pointer[credentials]

	// These are under the laptop's lock.
	tried chan struct{}      // closed once it has asked the service with the present token, or failed to
	due   chan chan struct{} // has that until the attempt begins
}

// askAgain is for a new token. The last may have been revoked, and the key with it.
func (k *keyring) askAgain() {
	if k.due != nil && len(k.due) == 0 {
		k.tried = make(chan struct{})
		k.due <- k.tried
	}
}

// awaitCredentials waits for the first attempt to have the laptop's key certified with its present token.
func (l *Laptop) awaitCredentials(ctx context.Context) error {
	k := &l.keyring
	l.mu.Lock()
	if k.due == nil {
		k.due = make(chan chan struct{}, 1)
		k.askAgain()
		go l.keepCertified(k.due)
	}
	tried := k.tried
	l.mu.Unlock()
	select {
	case <-tried:
		return nil
	case <-l.ctx.Done():
		return ErrClosed
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l *Laptop) keepCertified(due <-chan chan struct{}) {
	var stored []byte
	_ = l.disk.use(func(d *db) error { // the table is made with the first key
		return d.query(func(s *sqlite3.Stmt) { stored = s.ColumnBlob(0, nil) }, `SELECT data FROM credentials WHERE laptop = ?`, l.prefix)
	})
	if c := new(credentials); json.Unmarshal(stored, c) == nil && len(c.Private) == ed25519.PrivateKeySize {
		l.keyring.current.Store(c)
	}
	for tried := <-due; ; {
		fresh, err := l.certify(l.keyring.current.Load())
		if data, _ := json.Marshal(fresh); err == nil && !bytes.Equal(data, stored) {
			l.keyring.current.Store(fresh)
			if err = l.disk.use(func(d *db) error { return d.keepCredentials(l.prefix, data) }); err == nil {
				stored = data
			}
		}
		close(tried)
		pause := certifyEvery
		if err != nil {
			pause = certifyRetry
		}
		select {
		case tried = <-due:
		case <-time.After(pause):
			tried = make(chan struct{})
		case <-l.ctx.Done():
			return
		}
	}
}

func (d *db) keepCredentials(laptop string, data []byte) error {
	return d.transact(true, func() error {
		if err := d.conn.Exec(`CREATE TABLE IF NOT EXISTS credentials (laptop TEXT PRIMARY KEY, data BLOB NOT NULL)`); err != nil {
			return err
		}
		return d.query(nil, `INSERT OR REPLACE INTO credentials VALUES (?, ?)`, laptop, data)
	})
}

// certify asks the service to vouch for the laptop's key, or for a new one if it has none.
func (l *Laptop) certify(old *credentials) (*credentials, error) {
	ctx, cancel := context.WithTimeout(l.ctx, certifyPatience)
	defer cancel()
	fresh := new(credentials)
	if _, fresh.Private, _ = ed25519.GenerateKey(nil); old != nil {
		fresh.Private = old.Private
	}
	if err := l.post(ctx, "certificates", map[string]string{"key": fresh.Public()}, fresh); err != nil || old == nil {
		return fresh, err
	}
	v := fresh.verifier()
	switch was, is := v.Certificate(old.Certificate), v.Certificate(fresh.Certificate); {
	case was == nil: // it is revoked, so a thief may have the key
		return l.certify(nil)
	case is != nil && was.Subject == is.Subject && was.Name == is.Name:
		fresh.Certificate = old.Certificate // every signature holds it, and a repeated one takes next to no room
	}
	return fresh, nil
}

// post calls the HTTP API, and reads the answer unless that is nil. It uses the server that was dialled last.
func (l *Laptop) post(ctx context.Context, path string, body, answer any) error {
	l.mu.Lock()
	last, token, offline := l.server, l.options.Token, l.offline
	l.mu.Unlock()
	if offline || len(l.servers) == 0 {
		return ErrOffline
	}
	data, _ := json.Marshal(body)
	req, err := apicall.NewRequest(ctx, http.MethodPost, apiAddress(cmp.Or(last, l.servers[0])), path, token, data)
	if err != nil {
		return err
	}
	resp, err := apicall.Do(l.httpClient(), req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode >= 300 {
		var refusal struct{ Error string }
		json.NewDecoder(resp.Body).Decode(&refusal)
		return fmt.Errorf("the service answered %d: %s", resp.StatusCode, refusal.Error)
	} else if answer == nil {
		return nil
	}
	return json.NewDecoder(resp.Body).Decode(answer)
}

// apiAddress returns that of a server's HTTP API, up to "v1/", given its WebSocket's.
func apiAddress(server string) string {
	return "http" + strings.TrimPrefix(strings.TrimSuffix(server, "sync"), "ws")
}
