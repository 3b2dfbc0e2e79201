package e2e

import (
	"bytes"
	"encoding/base64"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/protocol"
)

// A server that is cut off checks a token when the request arrives, and does the work when the network is back.
func TestARevokedTokenIsRefusedJustAfterAServerWasCutOff(t *testing.T) {
	t.Parallel()
	s, book := startTwoServers(t, 1, 1), manuscriptPath("novel")
	s.want(200, 0, "PUT", book+"/content", "The only copy.")
	stolen := strings.TrimSpace(must(s.Run(patience, nil, "token", "--secret-file", s.SecretFile(), "--subject", "thief", "--admin", "novel")))

	heal := s.Isolate(s.Servers[0].Name, rig.Deaf|rig.Mute)
	s.want(201, 1, "POST", "/v1/revocations", `{"subject": "thief"}`)
	time.Sleep(10 * time.Second) // the documents say 2 s, and 5 s
	deletion := make(chan siteAnswer)
	go func() { deletion <- s.call(0, "DELETE", book, "", "Authorization", "Bearer "+stolen) }()
	time.Sleep(2 * time.Second)
	heal()

	a := <-deletion
	if now := s.call(1, "GET", book+"/content", ""); now.body != "The only copy." {
		t.Errorf("a request that began 10 s after its token was revoked got %d, and has deleted the manuscript", a.status)
	}
}

// A server that has been cut off for longer than a revocation takes must not act on the revoked token.
func TestARevokedTokenDoesNothingThroughAServerThatWasCutOff(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.Policy = rig.Policy{EraseWithin: 20 * time.Minute, Settle: 2 * time.Minute, CutMin: 16 << 10}
	r.Stores = r.NewStore(1)
	sound, cutOff := r.NewServer("sound", rig.List(r.Stores)), r.NewServer("cut-off", rig.List(r.Stores))
	r.Servers = []*rig.Process{sound, cutOff}
	r.Start(r.Nodes()...)
	check(t, r.Ready(r.Nodes()...))
	operator := mintEarlier(r.SecretFile(), "ops", map[string]auth.Level{"*": auth.Admin})
	dismissed := mintEarlier(r.SecretFile(), "mallory", map[string]auth.Level{"novel": auth.Admin})
	expectStatus(t, 200, sound, operator, "PUT", "manuscripts/novel/content", "The only copy.")
	expectStatus(t, 200, cutOff, dismissed, "GET", "manuscripts/novel", "")

	heal := r.Isolate(cutOff.Name, rig.Deaf|rig.Mute)
	expectStatus(t, 201, sound, operator, "POST", "revocations", `{"subject":"mallory"}`)
	expectStatus(t, 401, sound, dismissed, "DELETE", "manuscripts/novel", "")
	time.Sleep(12 * time.Second) // the documents allow a revocation 2 s, or at most 5

	time.AfterFunc(2*time.Second, heal)
	status, _, _ := callWithin(40*time.Second, cutOff, dismissed, "DELETE", "manuscripts/novel", nil)
	if after, answer, _ := callWithin(20*time.Second, sound, operator, "GET", "manuscripts/novel/content", nil); status/100 == 2 || after != 200 {
		t.Fatalf("a deletion that was sent 12 s after its token was revoked got %d, and an export now gets %d: %s", status, after, answer)
	}
}

// The operator is told to repeat the revocations since the backup, so something must say which those were.
func TestARestoreDoesNotUndoARevocationWithoutATrace(t *testing.T) {
	t.Parallel()
	s := serveSmall(t)
	s.operate("backup", "monday")
	thief := writerLaptop(s, "novel")
	s.operate("revoke", "--subject", "mallory")
	expectStatus(t, 401, s.node, thief, "GET", "manuscripts", "")
	s.restore("monday")
	status, _, _ := callWithin(time.Minute, s.node, thief, "GET", "manuscripts", nil)
	if log := must(os.ReadFile(s.Log(s.node))); status == 200 && !bytes.Contains(log, []byte("mallory")) {
		t.Fatal("the revoked token works again, and the server's log has never said who was revoked")
	}
}

// The editor shows a link and no id. Revoking that must either work or fail.
func TestRevokingALinkDoesNotReportSuccessFalsely(t *testing.T) {
	t.Parallel()
	s := startService(t)
	s.operate("create", "novel")
	link, _, _ := strings.Cut(s.operate("share", "novel", "--write"), "\n")
	_, token, _ := strings.Cut(link, "#token=")
	token, _, _ = strings.Cut(token, "&")
	expectStatus(t, 200, s.node, token, "GET", "manuscripts/novel", "")
	said, err := s.Run(patience, []string{"STET_SERVER=" + s.node.HTTP, "STET_TOKEN=" + s.token}, "revoke", "--id", link)
	if status, _, _ := callWithin(time.Minute, s.node, token, "GET", "manuscripts/novel", nil); err == nil && status == 200 {
		t.Fatalf("the link still works, though stet revoke has succeeded and said:\n%.120s…", said)
	}
}

// A reader's padded tokens must not put off a revocation, which the documents allow 2 s, or at most 5.
func TestPaddedTokensDoNotDelayARevocation(t *testing.T) {
	s := serveSmall(t)
	s.operate("create", "novel")
	reader := mintEarlier(filepath.Join(s.node.Dir, "secret"), "mallory", map[string]auth.Level{"novel": auth.Read})
	encode := func(s string) string { return base64.RawURLEncoding.EncodeToString([]byte(s)) }
	unsigned := encode(`{"alg":"HS256"}`) + "." + encode(`{"sub":"x","from":[`+strings.Repeat("{},", 240_000)+`{}]}`) + ".AAAA"
	connect := func(tokens ...string) *websocket.Conn {
		conn := must(dialSync(s.node.HTTP))
		t.Cleanup(func() { conn.Close() })
		for _, token := range tokens { // only the first frame is limited to 32 kB
			message := protocol.Frame{Kind: protocol.FrameAuth, Data: []byte(token)}.Append(nil)
			conn.WriteMessage(websocket.BinaryMessage, protocol.Frame{Kind: protocol.FramePing}.Append(message))
			conn.SetReadDeadline(time.Now().Add(20 * time.Second))
			conn.ReadMessage() // a pong; it is well if it is a refusal
		}
		return conn
	}
	var connecting sync.WaitGroup
	for range 4 {
		connecting.Go(func() {
			for began, n := time.Now(), 0; time.Since(began) < 22*time.Second && n < 130; n++ {
				connect(reader, reader+" "+unsigned)
			}
		})
	}
	connecting.Wait()
	t.Log("the reader's connections:", s.node.Metric("stet_laptops"))

	stolen := connect(mintEarlier(filepath.Join(s.node.Dir, "secret"), "ann", map[string]auth.Level{"novel": auth.Write}))
	s.operate("revoke", "--subject", "ann")
	revoked := time.Now()
	stolen.SetReadDeadline(revoked.Add(30 * time.Second))
	stolen.ReadMessage()
	if took := time.Since(revoked); took > 8*time.Second {
		t.Fatalf("a revoked connection stayed open for %v", took.Round(time.Second))
	}
	stillRuns(t, s, "padding tokens")
}

func TestARestoreRepeatsTheRevocationsInALogBeforeAnyServerStarts(t *testing.T) {
	t.Parallel()
	s := serveSmall(t)
	s.operate("backup", "monday")
	thief, secret := writerLaptop(s, "novel"), must(os.ReadFile(filepath.Join(s.node.Dir, "secret")))
	s.operate("revoke", "--subject", "mallory")
	rig.Kill(s.node)
	check(t, s.node.SwapDisk(""))
	if said := s.operate("restore", "monday", "--data", s.node.Dir, "--no-revocations"); !strings.Contains(said, "--revocations") {
		t.Errorf("the restore gives no warning: %s", said)
	}
	s.operate("restore", "monday", "--data", s.node.Dir, "--revocations", s.Log(s.node))
	check(t, os.WriteFile(filepath.Join(s.node.Dir, "secret"), secret, 0o600))
	s.start()
	expectStatus(t, 401, s.node, thief, "GET", "manuscripts", "")
	expectStatus(t, 200, s.node, s.token, "GET", "manuscripts", "")
}
