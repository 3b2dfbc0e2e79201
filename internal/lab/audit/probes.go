//go:build linux

package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/gorilla/websocket"
	"github.com/klauspost/compress/zstd"
	"github.com/stetsync/stet/client"
)

func (g *auditor) probe(what string, got any, want string) {
	g.rec.add(Event{What: "probe", Text: what, Got: fmt.Sprint(got), Want: want})
}

// speak sends one message on a new connection, and names the first answer that settles it. After a Part it calls then,
// if there is one, and waits on.
func speak(server string, message []byte, then func()) (got string) {
	c := must(dial(server))
	defer c.Close()
	c.WriteMessage(websocket.BinaryMessage, message)
	c.SetReadDeadline(time.Now().Add(patience))
	for got == "" {
		_, answer, err := c.ReadMessage()
		if err != nil {
			return err.Error()
		}
		frames(answer, func(_, kind uint64, r *reader) {
			switch {
			case got != "" || len(r.b) == 0:
			case r.b[0] == msgRefusal:
				got = fmt.Sprint("refusal ", r.b[1])
			case then != nil:
				then()
			case r.b[0] == msgSaved || r.b[0] == msgEntries:
				got = "saved"
			case r.b[0] == msgPart:
				got = "the text"
			}
		})
	}
	return got
}

// opening is what a laptop sends first: a token, and some messages about one manuscript.
func opening(token, doc string, messages ...[]byte) []byte {
	b := append(frame(0, frameAuth, []byte(token)), frame(1, frameOpen, []byte(doc))...)
	for _, m := range messages {
		b = append(b, frame(1, frameData, m)...)
	}
	return b
}

// strand has a new laptop type one text that is saved and one that is not, and returns its hello and the missing push.
func (g *auditor) strand(name, token, doc, saved, unsent string) (hello, push []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*patience)
	defer cancel()
	pushes := make(chan []byte, 1)
	g.intercept.Store(name, func(message []byte) (swallow bool) {
		frames(message, func(_, kind uint64, r *reader) {
			if kind == frameData && r.b[0] == msgHello && hello == nil {
				hello = r.b
			} else if swallow = swallow || bytes.Contains(r.b, []byte(unsent)); swallow && len(pushes) == 0 {
				pushes <- r.b
			}
		})
		return swallow
	})
	l := must(client.Open(g.Dir+"/"+name, client.Options{Servers: []string{g.tap(name, g.Servers[0].HTTP)}, Token: token}))
	_, err := client.Open(g.Dir+"/"+name, client.Options{})
	g.probe("a laptop's data opened twice is locked", errors.Is(err, client.ErrLocked), "true")
	m := must(l.Manuscript(doc))
	sure(errors.Join(m.Insert(0, saved), m.WaitSynced(ctx), m.Insert(0, unsent)))
	push = <-pushes
	sure(l.Close())
	return hello, push
}

// access takes a real push from an honest laptop, and tries to have it saved by every means that must fail.
func (g *auditor) access() {
	ctx, cancel := context.WithTimeout(context.Background(), 5*patience)
	defer cancel()
	server, write, read := g.Servers[0].HTTP, g.token("ann", "--write", "vault"), g.token("bob", "--read", "vault")
	hello, push := g.strand("victim", write, "vault", "private", "FORGED")
	session := func(token string, messages ...[]byte) []byte { return opening(token, "vault", messages...) }
	other := slices.Concat([]byte{msgHello}, bytes.Repeat([]byte{7}, 16), []byte{0})
	g.command("secret", g.Dir+"/other-secret")
	revoke := func(subject string) func() {
		return sync.OnceFunc(func() { g.api("POST", "/v1/revocations", `{"subject":"`+subject+`"}`) })
	}
	revoked, expired := g.token("eve", "--write", "vault"), g.token("old", "--write", "vault", "--ttl", "1s")
	g.probe("revoked while connected", speak(server, session(revoked, other, askToRead), revoke("eve")), "refusal [345]")
	var ending string
	eventually(func() bool { // by its end, the token of 1 s has expired too
		ending = speak(server, session(g.token("tim", "--read", "vault", "--ttl", "4s"), other, askToRead), func() {})
		return ending != "refusal 7" // Moved: a new cluster is still sharing out its partitions
	})
	g.probe("expires while connected", ending, "refusal 4")
	for what, token := range map[string]string{
		"no token":             "",
		"another secret":       g.command("token", "--secret-file", g.Dir+"/other-secret", "--subject", "x", "--admin", "*"),
		"unsigned token":       "eyJhbGciOiJub25lIiwidHlwIjoiSldUIn0." + strings.Split(write, ".")[1] + ".",
		"expired token":        expired,
		"revoked token":        revoked,
		"token for other text": g.token("cy", "--admin", "vaul", "--admin", "vault/*"),
	} {
		g.probe(what+" reads", speak(server, session(token, other, askToRead), nil), "refusal [345]")
		g.probe(what+" writes", speak(server, session(token, hello, push), nil), "refusal [345]")
		status, _ := call("GET", server, "/v1/manuscripts/vault/content", token, "")
		g.probe(what+" exports", status, "40[13]")
	}
	g.probe("reader reads", speak(server, session(read, other, askToRead), nil), "the text")
	g.probe("reader asks for a pin", speak(server, session(read, other, askToWrite), nil), "refusal 5")
	g.probe("reader writes", speak(server, session(read, hello, push), nil), "refusal 5")
	g.probe("writer acts as another laptop", speak(server, session(write, other, push), nil), `refusal \d+`)
	g.probe("malformed push", speak(server, session(write, hello, push[:len(push)-3]), nil), "refusal 1")
	g.probe("malformed frame", speak(server, append(session(write), 8, 200), nil), "refusal 1")
	g.probe("oversized message", speak(server, session(write, make([]byte, 2<<20)), nil), "refusal 2|.*close 1009.*")
	for _, c := range [][3]string{{read, "PUT", "/content"}, {read, "POST", "/share"}, {write, "POST", "/cut"},
		{write, "DELETE", ""}, {write, "DELETE", "/laptops/1"}} {
		status, _ := call(c[1], server, "/v1/manuscripts/vault"+c[2], c[0], `{"level":"write"}`)
		g.probe("too low a level: "+c[1]+" "+c[2], status, "403")
	}
	status, _ := call("GET", server, "/v1/backup", write, "")
	g.probe("too low a level: backup", status, "403")
	g.probe("the text after all that", g.export("vault")[0].Insert, "private\n?")
	for range 2 {
		g.probe("the same push from its author", speak(server, session(write, hello, push), nil), "saved")
	}
	g.probe("the text after that, sent twice", g.export("vault")[0].Insert, "FORGEDprivate\n?")

	paster := must(client.Open(g.Dir+"/paster", client.Options{Servers: []string{server}, Token: g.admin}))
	big, paste := must(paster.Manuscript("paste")), strings.Repeat("Let it stand. ", 250_000)+"\n"
	sure(errors.Join(big.Insert(0, paste), big.WaitSaved(ctx), paster.Close()))
	g.probe("a paste of 3.5 MB arrives", g.export("paste")[0].Insert == paste, "true")
}

// scan returns the marked characters that stand three in a row, as typed, in the files of the stores and of the archive,
// or in a zstd frame in them.
func (g *auditor) scan() string {
	found := map[rune]bool{}
	search := func(b []byte) {
		for i := range b {
			if r, _ := utf8.DecodeRune(b[i:]); marked(r) && bytes.HasPrefix(b[i+4:], []byte(string([]rune{r + 1, r + 2}))) {
				found[r], found[r+1], found[r+2] = true, true, true
			}
		}
	}
	z := must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1)))
	dirs := []string{g.archiveFiles()}
	for _, s := range g.Stores {
		dirs = append(dirs, s.Dir)
	}
	for _, dir := range dirs {
		filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
			b, _ := os.ReadFile(path) // the node may have removed it
			search(b)
			for i := range b {
				if bytes.HasPrefix(b[i:], []byte("\x28\xb5\x2f\xfd")) && z.Reset(bytes.NewReader(b[i:])) == nil {
					var plain bytes.Buffer
					plain.ReadFrom(z) // up to the first byte after the frame
					search(plain.Bytes())
				}
			}
			return nil
		})
	}
	return string(slices.Sorted(maps.Keys(found)))
}
