//go:build linux

package audit

// Webhooks: the publisher's backend must hear of every saved change, though it refuses at first and nodes die meanwhile.

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// refuseFor is how long the backend refuses to hear of a leaflet, so that the news must outlive some faults.
const refuseFor = 12 * time.Second

// A backend records the webhooks that it accepts.
type backend struct {
	rec *recorder
	key []byte

	mu       sync.Mutex
	leaflets map[string]time.Time // manuscripts that are written only once, and when
	heard    map[string]bool
}

// startBackend returns it, with the flags that have a store node call it.
func startBackend(rec *recorder, dir string) (*backend, []string) {
	b := &backend{rec: rec, key: []byte(rand.Text()), leaflets: map[string]time.Time{}, heard: map[string]bool{}}
	secretFile := dir + "/hook-secret"
	sure(os.WriteFile(secretFile, []byte("whsec_"+base64.StdEncoding.EncodeToString(b.key)), 0o600))
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	go http.Serve(l, b)
	return b, []string{"--webhook", "http://" + l.Addr().String(), "--hook-secret-file", secretFile, "--webhook-every", "1s"}
}

// signed follows the Standard Webhooks convention.
func (b *backend) signed(header http.Header, body []byte) bool {
	mac := hmac.New(sha256.New, b.key)
	fmt.Fprintf(mac, "%s.%s.%s", header.Get("webhook-id"), header.Get("webhook-timestamp"), body)
	want := "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))
	return slices.Contains(strings.Fields(header.Get("webhook-signature")), want)
}

func (b *backend) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return // its sender has died
	}
	if !b.signed(r.Header, body) {
		b.rec.add(Event{What: "error", Text: "a webhook is not signed: " + string(body)})
	}
	var message struct {
		Data struct {
			Manuscript string
			Revision   uint64
		}
	}
	decode(body, &message)
	doc := message.Data.Manuscript
	b.mu.Lock()
	defer b.mu.Unlock()
	if time.Since(b.leaflets[doc]) < refuseFor {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	b.heard[doc] = true
	b.rec.add(Event{What: "webhook", Doc: doc, N: message.Data.Revision})
}

// leaflets writes one manuscript after another, each once. A later change cannot make up for a lost webhook there.
func (t troublemaker) leaflets(done func() bool) {
	b := t.backend
	var docs []string
	for !done() {
		t.linger()
		doc := fmt.Sprint("leaflet", len(docs))
		docs = append(docs, doc)
		b.mu.Lock()
		b.leaflets[doc] = time.Now()
		b.mu.Unlock()
		t.api("PUT", importPath(doc), `[{"insert":"news"}]`)
	}
	eventually(func() bool {
		b.mu.Lock()
		defer b.mu.Unlock()
		docs = slices.DeleteFunc(docs, func(doc string) bool { return b.heard[doc] })
		return len(docs) == 0
	})
	t.probe("the manuscripts that the backend never heard of", docs, `\[\]`)
}

// awaitWebhooks waits until no store node says that it has one to send.
func (g *auditor) awaitWebhooks() {
	g.expect("the last webhooks", func() bool {
		return !slices.ContainsFunc(g.Stores, func(p *process) bool { return p.Metric("stet_webhooks_waiting") != 0 })
	})
}

// webhooks demands that the backend has heard of a manuscript's last edit, if laptops were typing in it to the end.
func (m *manuscript) webhooks() {
	m.tested["webhooks"] += len(m.events["webhook"])
	if len(m.events["export"]) > 0 && !slices.ContainsFunc(m.events["webhook"], func(e Event) bool { return e.N >= m.last }) {
		m.fail("webhook", "%s: the backend never heard of index %d", m.name, m.last)
	}
}
