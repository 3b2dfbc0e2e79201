//go:build linux

package audit

// Stories with a `stet serve` of their own, beside the run of -restores.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/lab/rig"
)

// serve returns a lone node with the cluster's secret, filled from a backup if one is given.
func (g *auditor) serve(name, address, backup string, flags ...string) *process {
	p := g.NewLone(name, address, flags...)
	if backup != "" {
		g.probe("a restore into a lone node", g.try(patience, "restore", backup, "--no-revocations", "--data", p.Dir), "ok: .*")
	}
	sure(errors.Join(os.MkdirAll(p.Dir, 0o700), os.WriteFile(p.Dir+"/secret", must(os.ReadFile(g.Dir+"/secret")), 0o600)))
	return p
}

// fingerprint sums up the files of a directory that hold anything.
func fingerprint(dir string) string {
	sum := sha256.New()
	sure(filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if b, _ := os.ReadFile(path); len(b) > 0 {
			fmt.Fprint(sum, path, sha256.Sum256(b))
		}
		return err
	}))
	return fmt.Sprintf("%x", sum.Sum(nil))
}

// An overheard connection shows a function all that passes.
type overheard struct {
	net.Conn
	keep func([]byte)
}

func (c overheard) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.keep(b[:n])
	return n, err
}

func (c overheard) Write(b []byte) (int, error) { c.keep(b); return c.Conn.Write(b) }

func (g *auditor) laptopTLS() {
	donor := httptest.NewTLSServer(nil) // of a certificate for example.com and 127.0.0.1
	donor.Close()
	cert, key, trusted := g.Dir+"/cert.pem", g.Dir+"/key.pem", x509.NewCertPool()
	trusted.AddCert(donor.Certificate())
	sure(os.WriteFile(cert, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: donor.Certificate().Raw}), 0o600))
	sure(os.WriteFile(key, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(donor.TLS.Certificates[0].PrivateKey))}), 0o600))
	p := g.serve("secure", "", "", "--tls-cert", cert, "--tls-key", key)
	g.Start(p)
	defer rig.Kill(p)
	var (
		mu    sync.Mutex
		heard []byte
	)
	open := func(name, server string, config *tls.Config) *guest {
		l := g.guest(name, client.Options{Servers: []string{server}, TLS: config, Token: g.admin,
			Dial: func(context.Context, string, string) (net.Conn, error) {
				c, err := net.Dial("tcp", p.HTTP)
				return overheard{c, func(b []byte) { mu.Lock(); heard = append(heard, b...); mu.Unlock() }}, err
			}})
		sure(must(l.Manuscript("secure")).Insert(0, name+" "))
		return l
	}
	l := open("trusting", "example.com:443", &tls.Config{RootCAs: trusted})
	l.synced("secure")
	for name, other := range map[string]*guest{
		"does not know the signer": open("wary", "https://example.com", nil),
		"wants another host":       open("misled", "example.org:443", &tls.Config{RootCAs: trusted}),
	} {
		m := must(other.Manuscript("secure"))
		eventually(func() bool {
			return m.Status().Online || errors.As(m.Status().LinkError, new(*tls.CertificateVerificationError))
		})
		g.probe("a laptop that "+name, m.Status().LinkError, ".*certificate.*")
		sure(other.Close())
	}
	g.probe("the text behind TLS", l.synced("secure").Text(), "trusting ")
	sure(l.Close())
	mu.Lock()
	g.probe("an eavesdropper hears bytes, and among them words", fmt.Sprint(len(heard) > 0, bytes.Contains(heard, []byte("trusting")) || bytes.Contains(heard, []byte("/v1/sync"))), "true false")
	mu.Unlock()
	status, _ := call("GET", p.HTTP, exportPath("secure"), g.admin, "")
	g.probe("plain HTTP to a server with a certificate", status, "0|400")
	g.probe("a command that does not know the signer", g.try(patience, "export", "secure", "--server", "https://"+p.HTTP), "failed: .*certificate.*")
}

// wrongReplica changes a letter on its way to a laptop. The next cut must raise an alarm, and put that laptop right.
func (g *auditor) wrongReplica() {
	p := g.serve("digests", "", "")
	g.Start(p)
	g.await(p)
	defer rig.Kill(p)
	o := client.Options{Servers: []string{p.HTTP}, Token: g.admin}
	author := g.guest("right", o)
	var changed atomic.Bool
	o.Dial = func(context.Context, string, string) (net.Conn, error) {
		c, err := net.Dial("tcp", p.HTTP)
		return overheard{c, func(b []byte) {
			if i := bytes.Index(b, []byte("stand")); i >= 0 && !changed.Swap(true) {
				b[i+2] = 'u'
			}
		}}, err
	}
	l := g.guest("wrong", o)
	m := l.synced("book")
	sure(author.synced("book").Insert(0, "Let it stand"))
	g.expect("a laptop to go wrong", func() bool { return m.Text() == "Let it stund" })
	sure(m.Insert(0, "Do "))
	l.synced("book")
	call("POST", p.HTTP, pathOf("book")+"/cut", g.admin, "")
	eventually(func() bool { return m.Text() == "Do Let it stand" })
	g.probe("a wrong replica's alarms, its co-editor's, and its text", fmt.Sprint(l.notices.Load(), author.notices.Load(), " ", m.Text()), "[1-9] 0 Do Let it stand")
	sure(errors.Join(l.Close(), author.Close()))
}

const oldestVersion, storedVersion = 3, 4 // as docs/formats.md has them

// refusedData has a lone node, a laptop and a restore meet data of another version, and the node a damaged disk.
func (t troublemaker) refusedData() {
	const another = "failed: .*another version of Stet.*"
	p, file := t.serve("versions", "", ""), t.Dir+"/versions.stet"
	t.Start(p)
	t.await(p)
	o, text := client.Options{Servers: []string{p.HTTP}, Token: t.admin}, noise(t.Rand, 20_000)
	l := t.guest("vera", o)
	sure(l.synced("book").Insert(0, text))
	l.synced("book")
	t.probe("a lone node's backup", t.try(patience, "backup", file, "--server", "http://"+p.HTTP), "ok: .*")
	sure(l.synced("book").Insert(0, "since "))
	l.synced("book")
	l.SetOffline(true)
	sure(errors.Join(must(l.Manuscript("book")).Insert(0, "unsent "), l.Close()))
	rig.Kill(p)

	// altered changes a file, demands a refusal that leaves its directory alone, and puts the file back.
	altered := func(what, path string, change func([]byte) []byte, try func() string) {
		old := must(os.ReadFile(path))
		sure(os.WriteFile(path, change(bytes.Clone(old)), 0o600))
		before := fingerprint(filepath.Dir(path))
		t.probe(what+" of another version", try(), another)
		t.probe(what+" of another version is left as it is", fingerprint(filepath.Dir(path)), before)
		sure(os.WriteFile(path, old, 0o600))
	}
	start := func() string { return t.try(20*time.Second, p.Command[1:]...) }
	marker := p.Dir + "/" + rig.OldStoreFile
	sure(os.WriteFile(marker, nil, 0o600))
	altered("a store", marker, func([]byte) []byte { return []byte("1\n") }, start)
	sure(os.Remove(marker))
	for _, other := range []uint32{oldestVersion - 1, storedVersion + 1} {
		altered("a laptop's database", t.Dir+"/vera/stet.db",
			func(b []byte) []byte { binary.BigEndian.PutUint32(b[60:], other); return b }, // SQLite's user_version
			func() string {
				l, err := client.Open(t.Dir+"/vera", client.Options{})
				if err == nil {
					l.Close()
				}
				return fmt.Sprint("failed: ", err)
			})
		backup := bytes.Replace(must(os.ReadFile(file)), fmt.Append(nil, storedVersion), fmt.Append(nil, other), 1)
		sure(os.WriteFile(file+".other", backup, 0o600))
		t.probe("a backup of another version", t.try(patience, "restore", file+".other", "--check"), another)
	}

	sure(p.Damage(flip))
	t.probe("a lone node with a damaged disk", start(), "failed: .*damage.*")
	p = t.serve("versions2", p.HTTP, file)
	t.Start(p)
	defer rig.Kill(p)
	l = t.guest("vera", o)
	l.synced("book")
	_, answer := call("GET", p.HTTP, exportPath("book"), t.admin, "")
	t.same("the text once that node is restored, and its laptop is back", exported(answer), []Piece{{Insert: "unsent since " + text}})
	sure(l.Close())
}

// fullManuscript fills a manuscript, with one follower that reads nothing and one laptop that is killed and away.
func (t troublemaker) fullManuscript() {
	const mib = 1 << 20
	p := t.serve("brim", "", "")
	t.Start(p)
	t.await(p)
	defer func() { rig.Kill(p) }()
	o := client.Options{Servers: []string{p.HTTP}, Token: t.admin}
	l := t.guest("filler", o)
	m := l.synced("brim")
	deaf := must(dial(p.HTTP))
	defer deaf.Close()
	deaf.WriteMessage(websocket.BinaryMessage, opening(t.admin, "brim", anyHello, askToRead))
	deaf.SetReadDeadline(time.Now().Add(patience))
	deaf.ReadMessage()

	var typed strings.Builder
	var refusal *client.Refusal
	for refusal == nil && typed.Len() < 80*mib {
		paste := noise(t.Rand, mib/3)
		typed.WriteString(paste)
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		if err := errors.Join(m.Insert(m.Len(), paste), m.WaitSaved(ctx)); err != nil && !errors.As(err, &refusal) {
			t.probe("saving a paste", err, "<nil>")
		}
		cancel()
	}
	t.probe("the MiB at which a manuscript is full, and the refusal", fmt.Sprint(typed.Len()/mib, " ", refusal != nil && refusal.Code == client.TooLarge), "6[2-6] true")
	heard := 0
	deaf.SetReadDeadline(time.Now().Add(10 * time.Second))
	var err error
	for err == nil {
		var b []byte
		_, b, err = deaf.ReadMessage()
		heard += len(b)
	}
	t.probe("a follower that read nothing meanwhile was dropped", heard < 48*mib && !os.IsTimeout(err), "true")

	sure(errors.Join(m.Insert(0, "waiting "), l.Close()))
	rig.Kill(p)
	t.Start(p)
	other := t.guest("pruner", o)
	pruned := other.synced("brim")
	t.probe("what was refused is saved", strings.HasPrefix(pruned.Text(), "waiting"), "false")
	sure(pruned.Delete(0, 60*(mib/3)))
	other.synced("brim")
	status, said := call("POST", p.HTTP, "/v1/manuscripts/brim/cut", t.admin, "")
	t.probe("a cut of what is left", fmt.Sprintf("%d %q", status, said), "200 .*")
	l = t.guest("filler", o)
	want := "waiting " + typed.String()[60*(mib/3)*3:]
	t.probe("the edits that waited, once there is room", []bool{l.synced("brim").Text() == want, eventually(func() bool { return pruned.Text() == want })}, `\[true true\]`)
	t.probe("fallbacks and alarms in a full manuscript", l.notices.Load()+other.notices.Load(), "0")
	sure(errors.Join(l.Close(), other.Close()))
}
