//go:build linux

package audit

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stetsync/stet/internal/lab/rig"
)

var anyHello = slices.Concat([]byte{msgHello}, bytes.Repeat([]byte{9}, 16), []byte{0})

// security needs the manuscript and the second secret that access made.
func (g *auditor) security() {
	var probes sync.WaitGroup
	for _, probe := range []func(){g.nodePorts, g.revocations, g.wireLimits, g.presence, g.logs} {
		probes.Go(probe)
	}
	probes.Wait()
	for _, p := range g.Nodes() {
		status, metrics := call("GET", p.HTTP, "/metrics", "", "")
		names := regexp.MustCompile(`vault|rough\d|stock\d|laptop\d|victim|auditor|ledgerbook|did-`).FindString(string(metrics))
		g.probe(p.Name+"'s metrics, and the names in them", fmt.Sprint(status, " ", names), "200 ")
	}
}

func (g *auditor) nodePorts() {
	public, private, _ := ed25519.GenerateKey(nil)
	own := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	stranger := tls.Certificate{Certificate: [][]byte{must(x509.CreateCertificate(rand.Reader, own, own, public, private))}, PrivateKey: private}
	for _, port := range g.Stores[0].NodePorts {
		dial := func() net.Conn {
			c := must(net.Dial("tcp", port))
			c.SetDeadline(time.Now().Add(patience))
			return c
		}
		c := dial()
		c.Write([]byte("GET / HTTP/1.1\r\nHost: stet\r\n\r\n"))
		answer, err := io.ReadAll(c)
		g.probe(fmt.Sprint("port ", port, " without TLS"), fmt.Sprintf("%x, timeout %v", answer, os.IsTimeout(err)), "(15.{12})?, timeout false")
		c.Close()
		for what, cert := range map[string]*tls.Certificate{"no certificate": {}, "a certificate of its own": &stranger} {
			c := tls.Client(dial(), &tls.Config{InsecureSkipVerify: true,
				GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return cert, nil }})
			_, err := c.Read(make([]byte, 1))
			g.probe(fmt.Sprint("port ", port, " with ", what), err, "remote error: tls: .*certificate.*")
			c.Close()
		}
	}
	outcome := g.try(10*time.Second, "backup", g.Dir+"/stolen", "--stores", g.peers, "--secret-file", g.Dir+"/other-secret")
	g.probe("a backup with another secret", outcome, "(failed|still running): .*")
}

// refused waits until no server takes a token, on the wire or over HTTP.
func (g *auditor) refused(what, token string) {
	for _, s := range g.Servers {
		var status int
		eventually(func() bool { status, _ = call("GET", s.HTTP, exportPath("vault"), token, ""); return status == 401 })
		g.probe(what+" exports", status, "401")
		g.probe(what+" reads", speak(s.HTTP, opening(token, "vault", anyHello, askToRead), nil), "refusal [345]")
	}
}

func (g *auditor) revocations() {
	type link struct{ Token, ID string }
	share := func(token string) (l link) {
		_, answer := call("POST", g.Servers[0].HTTP, "/v1/manuscripts/vault/share", token, `{"level":"read"}`)
		sure(json.Unmarshal(answer, &l))
		return l
	}
	works := func(what, token string) {
		g.probe(what+" reads", speak(g.Servers[1].HTTP, opening(token, "vault", anyHello, askToRead), nil), "the text")
	}
	ends := func(what, token, revocation string) {
		revoke := sync.OnceFunc(func() { g.api("POST", "/v1/revocations", revocation) })
		g.probe(what+" is connected", speak(g.Servers[2].HTTP, opening(token, "vault", anyHello, askToRead), revoke), "refusal [345]")
		g.refused(what, token)
	}
	sam := g.token("sam", "--write", "vault")
	first, second := share(sam), share(sam)
	ofFirst, ofSecond := share(first.Token), share(second.Token)
	works("a link from a link", ofFirst.Token)
	ends("a link that is revoked by its id", first.Token, `{"id":"`+first.ID+`"}`)
	g.refused("a link from that link", ofFirst.Token)
	works("the token that shared it", sam)
	works("another link", second.Token)
	ends("a link from a link from a revoked subject", ofSecond.Token, `{"subject":"sam"}`)
	g.refused("a link from a revoked subject", second.Token)
	time.Sleep(2 * time.Second) // a token's time is in seconds
	works("a token minted afterwards", g.token("sam", "--read", "vault"))
}

func (g *auditor) wireLimits() {
	server := g.Servers[1].HTTP
	g.probe("a connection that sends no token", speak(server, nil, nil), `refusal \d+`)
	g.probe("a manuscript before a token", speak(server, opening("", "vault", anyHello, askToRead)[2:], nil), "refusal [13]")
	for _, name := range []string{"", strings.Repeat("x", 201), "a\nb", "\xff"} {
		g.probe(fmt.Sprintf("the name %.9q", name), speak(server, opening(g.admin, name, anyHello, askToRead), nil), "refusal [12]")
	}
	for channels, want := range map[uint64]string{4096: "the text", 4097: "refusal [12]"} {
		b := frame(0, frameAuth, []byte(g.admin))
		for i := uint64(1); i < channels; i++ {
			b = append(b, frame(i, frameOpen, fmt.Append(nil, "channel", i))...)
		}
		b = slices.Concat(b, frame(channels, frameOpen, []byte("paste")), frame(channels, frameData, anyHello), frame(channels, frameData, askToRead))
		g.probe(fmt.Sprint(channels, " channels"), speak(server, b, nil), want)
	}
}

// presence announces a byte too many, and later 1 KiB. A co-editor must get only that, and no disk may hold it.
func (g *auditor) presence() {
	words, tooLong := secretWords(1), secretWords(2)
	says := func(words string, size int) []byte {
		return frame(1, frameData, append([]byte{msgPresence}, words+strings.Repeat(" ", size-len(words))...))
	}
	join := func(key byte) *websocket.Conn {
		c, hello := must(dial(g.Servers[key].HTTP)), slices.Clone(anyHello)
		hello[1] = key
		c.SetReadDeadline(time.Now().Add(patience))
		c.WriteMessage(websocket.BinaryMessage, opening(g.admin, "stock0", hello, askToRead))
		c.ReadMessage()
		return c
	}
	listener, speaker := join(0), join(1)
	defer listener.Close()
	defer speaker.Close()
	speaker.WriteMessage(websocket.BinaryMessage, says(tooLong, 1025))
	time.Sleep(2 * time.Second) // of several in quick succession, only the last may be passed on
	speaker.WriteMessage(websocket.BinaryMessage, says(words, 1024))
	var heard []byte
	for !bytes.Contains(heard, []byte(words)) {
		_, message, err := listener.ReadMessage()
		if heard = append(heard, message...); err != nil {
			break
		}
	}
	g.probe("presence of 1 KiB, and of more, is passed on", []bool{bytes.Contains(heard, []byte(words)), bytes.Contains(heard, []byte(tooLong))}, `\[true false\]`)
	g.api("POST", "/v1/manuscripts/stock0/cut", "")
	g.probe("presence is stored", strings.Contains(g.scan(), words), "false")
}

// logs makes each change that the API offers, each under a name of its own.
func (g *auditor) logs() {
	const path = "/v1/manuscripts/ledgerbook"
	var stat struct{ Pins []struct{ Laptop string } }
	speak(g.Servers[0].HTTP, opening(g.admin, "pinbook", anyHello, askToWrite), nil)
	sure(json.Unmarshal(g.api("GET", "/v1/manuscripts/pinbook", ""), &stat))
	for i, c := range [][4]string{{"PUT", path, "", "ledgerbook"}, {"PUT", path + "/content", "text", "ledgerbook"},
		{"POST", path + "/cut", "", "ledgerbook"}, {"POST", path + "/share", `{"level":"read"}`, "ledgerbook"},
		{"DELETE", "/v1/manuscripts/pinbook/laptops/" + stat.Pins[0].Laptop, "", "pinbook"}, {"DELETE", "/v1/laptops/nobody", "", "nobody"},
		{"POST", "/v1/revocations", `{"subject":"nemo"}`, "nemo|revocations"}, {"DELETE", path, "", "ledgerbook"}} {
		who := fmt.Sprint("did-", i)
		status, _ := call(c[0], g.Servers[0].HTTP, c[1], g.token(who, "--admin", "*"), c[2])
		var line []byte
		eventually(func() bool {
			line = regexp.MustCompile(".*" + who + ".*").Find(must(os.ReadFile(g.Dir + "/server0.log")))
			return line != nil
		})
		g.probe("the log of "+c[0]+" "+c[1], fmt.Sprintf("%d %s", status, line), "2.. .*("+c[3]+").*")
	}
}

func (g *auditor) replaceSecret() {
	nodes, old, before := g.Nodes(), g.admin, asJSON(g.export("one"))
	rig.Kill(nodes...)
	sure(os.Rename(g.Dir+"/other-secret", g.Dir+"/secret"))
	g.admin = g.token("auditor", "--admin", "*")
	g.Start(nodes...)
	g.ready()
	g.refused("a token from a replaced secret", old)
	g.probe("the text is the same under a new secret", asJSON(g.export("one")) == before, "true")
}
