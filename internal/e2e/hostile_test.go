package e2e

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/text"
)

// mintEarlier returns a token that was issued a minute ago.
func mintEarlier(secretFile, subject string, grants map[string]auth.Level) string {
	now := time.Now()
	claims := auth.Claims{Subject: subject, ID: rand.Text(), IssuedAt: now.Add(-time.Minute), Expires: now.Add(time.Hour), Grants: grants}
	return must(auth.LoadSecret(secretFile)).Mint(claims)
}

// callWithin calls the API, and waits for the answer for so long.
func callWithin(within time.Duration, node *rig.Process, token, method, path string, body []byte) (status int, answer string, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), within)
	defer cancel()
	request := must(http.NewRequestWithContext(ctx, method, "http://"+node.HTTP+"/v1/"+path, bytes.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+token)
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	start, err := io.ReadAll(io.LimitReader(response.Body, 4<<10))
	return response.StatusCode, string(start), err
}

func expectStatus(t *testing.T, want int, node *rig.Process, token, method, path, body string) string {
	t.Helper()
	status, answer, err := callWithin(time.Minute, node, token, method, path, []byte(body))
	if status != want {
		t.Fatalf("%s %s: %d, not %d: %s %v", method, path, status, want, answer, err)
	}
	return answer
}

// serveSmall starts a stet serve that may use 2 GB, as if on a small machine.
func serveSmall(t *testing.T, flags ...string) *service {
	s := &service{Rig: newRig(t), t: t}
	s.node = s.NewLone("serve", "", flags...)
	s.node.Command = append([]string{"sh", "-c", `ulimit -d 2000000 && exec "$@"`, "sh"}, s.node.Command...)
	s.node.MayExit = true
	s.start()
	s.token = strings.TrimSpace(string(must(os.ReadFile(filepath.Join(s.node.Dir, "token")))))
	return s
}

func writerLaptop(s *service, name string) string {
	return mintEarlier(filepath.Join(s.node.Dir, "secret"), "mallory", map[string]auth.Level{name: auth.Write})
}

// stillRuns fails if the server has died, or does so within a moment.
func stillRuns(t *testing.T, s *service, after string) {
	t.Helper()
	select {
	case <-s.node.Exited():
		log := string(must(os.ReadFile(s.Log(s.node))))
		why, _, _ := strings.Cut(log[max(0, strings.Index(log, "fatal error")):], "\n")
		check(t, os.Truncate(s.Log(s.node), 0)) // the rest is the stacks of its goroutines
		t.Fatalf("%s has killed the server: %s", after, why)
	case <-time.After(3 * time.Second):
	}
}

// survivesRequest makes a request, which may be answered in any way, and checks that the server still runs.
func survivesRequest(t *testing.T, s *service, token, method, path string, body []byte) {
	t.Helper()
	_, _, err := callWithin(50*time.Second, s.node, token, method, path, body)
	stillRuns(t, s, fmt.Sprintf("one %s with a body of %d bytes", method, len(body)))
	check(t, err)
}

func hostileWordFile(relations, body string) []byte {
	var file bytes.Buffer
	z := zip.NewWriter(&file)
	for name, xml := range map[string]string{
		"_rels/.rels":                  `<Relationships><Relationship Id="main" Type="x/officeDocument" Target="word/document.xml"/></Relationships>`,
		"word/_rels/document.xml.rels": `<Relationships>` + relations + `</Relationships>`,
		"word/document.xml":            `<document><body>` + body + `</body></document>`,
	} {
		must(must(z.Create(name)).Write([]byte(xml)))
	}
	must(0, z.Close())
	return file.Bytes()
}

// A small file must not make the server allocate without bound. Each of these would take about 30 GB.
func TestASmallImportDoesNotKillTheServer(t *testing.T) {
	for format, body := range map[string][]byte{
		"delta": []byte(`[{"insert":"` + strings.Repeat(`\n`, 30_000) + `","attributes":{"block.x":"` + strings.Repeat("a", 1<<20) + `"}}]`),
		"docx": hostileWordFile(
			`<Relationship Id="l" Type="x/hyperlink" TargetMode="External" Target="https://example.org/`+strings.Repeat("a", 1<<20)+`"/>`,
			`<p>`+strings.Repeat(`<hyperlink id="l" anchor="a"><r><t>x</t></r></hyperlink>`, 30_000)+`</p>`),
	} {
		t.Run(format, func(t *testing.T) {
			s := serveSmall(t)
			survivesRequest(t, s, writerLaptop(s, "book"), "PUT", "manuscripts/book/content?format="+format, body)
		})
	}
}

// A manuscript that is stored in a few hundred bytes must not kill whichever server is asked to export it.
func TestExportingASmallManuscriptDoesNotKillTheServer(t *testing.T) {
	label := delta.Attribute{Type: "atom.label", Value: delta.Quote(strings.Repeat("a", 16_000))}
	link := delta.Attribute{Type: "link", Value: delta.Quote("https://example.org/" + strings.Repeat("a", 16_000))}
	for name, op := range map[string]delta.Op{
		"inline nodes": {Insert: strings.Repeat("\ufffc", 1_000_000), Attributes: delta.Attributes{{Type: "atom", Value: `"mention"`}, label}},
		"line breaks":  {Insert: strings.Repeat("\u2028", 1_000_000), Attributes: delta.Attributes{link}},
	} {
		t.Run(name, func(t *testing.T) {
			s := serveSmall(t)
			oneMarkForAll := text.Types{"atom": {}, "atom.label": {}, "link": {}}
			laptop := must(client.Open(t.TempDir(), client.Options{Servers: []string{s.node.HTTP}, Token: writerLaptop(s, "book"), Types: oneMarkForAll}))
			defer laptop.Close()
			book := must(laptop.Manuscript("book"))
			check(t, book.WaitSynced(patient(t)), book.Edit(delta.Delta{op}), book.WaitSaved(patient(t)))
			survivesRequest(t, s, s.token, "GET", "manuscripts/book/content?format=prosemirror", nil)
		})
	}
}

// Parsing must end, one way or another. These two would each keep a core, and one of the server's two places for
// conversions, for hours.
func TestAnImportIsAnsweredOrGivenUp(t *testing.T) {
	var page strings.Builder
	page.WriteString("<body")
	for i := range 300_000 {
		fmt.Fprintf(&page, " a%d", i)
	}
	page.WriteString(">x" + strings.Repeat("<body z>", 300_000))
	for format, body := range map[string]string{
		"markdown": "[^a]: " + strings.Repeat(">", 8<<20) + "x\n",
		"html":     page.String(),
	} {
		t.Run(format, func(t *testing.T) {
			t.Parallel()
			s := serveSmall(t)
			_, _, err := callWithin(45*time.Second, s.node, writerLaptop(s, "book"), "PUT", "manuscripts/book/content?format="+format, []byte(body))
			if err != nil {
				t.Fatalf("an import of %d bytes is still being parsed after 45 s: %v", len(body), err)
			}
		})
	}
}

// A request with no token, whose body never comes, is a connection with no token.
func TestStrangersWhoPromiseABodyCountAsAnonymous(t *testing.T) {
	t.Parallel()
	const limit = 10
	s := serveSmall(t, "--limit-anonymous", fmt.Sprint(limit))
	var conns []net.Conn
	for range 20 * limit {
		conn := must(net.Dial("tcp", s.node.HTTP))
		defer conn.Close()
		fmt.Fprint(conn, "POST /v1/certificates HTTP/1.1\r\nHost: stet\r\nContent-Length: 10\r\n\r\n")
		conns = append(conns, conn)
		time.Sleep(5 * time.Millisecond)
	}
	time.Sleep(15 * time.Second) // beyond the 10 s that any other stranger gets
	open := 0
	for _, conn := range conns {
		conn.SetReadDeadline(time.Now().Add(20 * time.Millisecond))
		if _, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) {
			open++
		}
	}
	if open > limit {
		t.Fatalf("%d connections with no token are open after 15 s, with --limit-anonymous %d", open, limit)
	}
}

// shareLink shares a manuscript, and returns the link's token.
func shareLink(s *service, token, name, level string) string {
	var link struct{ Token string }
	answer := expectStatus(s.t, 200, s.node, token, "POST", "manuscripts/"+name+"/share", `{"level":"`+level+`"}`)
	check(s.t, json.Unmarshal([]byte(answer), &link))
	return link.Token
}

// A request must not sleep off its subject's debt while it holds one of the server's two places for conversions.
func TestARevokedReaderDoesNotKeepEveryPlaceForConversions(t *testing.T) {
	t.Parallel()
	s := serveSmall(t)
	expectStatus(t, 200, s.node, s.token, "PUT", "manuscripts/leaflet/content", "A leaflet.")
	expectStatus(t, 200, s.node, s.token, "PUT", "manuscripts/novel/content", "A novel.")
	reader := mintEarlier(filepath.Join(s.node.Dir, "secret"), "mallory", map[string]auth.Level{"leaflet": auth.Read})
	for _, token := range []string{reader, shareLink(s, reader, "leaflet", "read")} {
		begin := func(request string, promised int) net.Conn {
			conn := must(net.Dial("tcp", s.node.HTTP))
			fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: stet\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", request, token, promised)
			return conn
		}
		// The export waits 3 s for the first debt. By then there is one of 800 s.
		begin("POST /v1/certificates", 128<<20).Close()
		time.Sleep(300 * time.Millisecond)
		export := begin("GET /v1/manuscripts/leaflet/content", 0)
		time.Sleep(300 * time.Millisecond)
		for range 200 {
			begin("POST /v1/certificates", 128<<20).Close()
		}
		time.Sleep(4 * time.Second)
		export.Close()
	}
	s.operate("revoke", "--subject", "mallory")
	if status, answer, err := callWithin(40*time.Second, s.node, s.token, "GET", "manuscripts/novel/content", nil); status != 200 {
		t.Errorf("the reader has hung up and is revoked, and the operator's export gets %d: %s %v", status, answer, err)
	}
}
