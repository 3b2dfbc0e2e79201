package e2e

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

func sendFrames(conn *websocket.Conn, frames ...protocol.Frame) {
	var message []byte
	for _, f := range frames {
		message = f.Append(message)
	}
	conn.WriteMessage(websocket.BinaryMessage, message) // the server may well have hung up
}

// holdAnswer asks for a manuscript as a new laptop, and then takes the answer just fast enough to keep it. It returns once
// the server has dealt with the connection.
func holdAnswer(s *service, token, name string, write bool) {
	conn := must(dialSync(s.node.HTTP))
	s.t.Cleanup(func() { conn.Close() })
	var key protocol.Key
	rand.Read(key[:])
	sendFrames(conn,
		protocol.Frame{Kind: protocol.FrameAuth, Data: []byte(token)},
		protocol.Frame{Kind: protocol.FrameOpen, Channel: 1, Data: []byte(name)},
		protocol.Frame{Channel: 1, Data: protocol.Hello{Key: key}.Encode()},
		protocol.Frame{Channel: 1, Data: protocol.Ask{Number: 1, Write: write, Holds: manuscriptlog.NoCut}.Encode()},
		protocol.Frame{Kind: protocol.FramePing})
	conn.ReadMessage()
	go func() {
		for received := 1 << 10; s.t.Context().Err() == nil; received += protocol.PieceBytes {
			time.Sleep(5 * time.Second)
			sendFrames(conn, protocol.Frame{Channel: 1, Data: protocol.More{Ask: 1, Received: received}.Encode()})
		}
	}()
}

// They take all the WebSockets, laptops' places and answers that they can get, in the very book that the others need.
func TestAReaderACommenterAndAStrangerCannotHoldEverySyncConnection(t *testing.T) {
	t.Parallel()
	const connections = 50
	s := serveSmall(t, "--limit-connections", fmt.Sprint(connections), "--limit-anonymous", "50", "--limit-laptops", "45")
	mint := func(subject string, level auth.Level) string {
		return mintEarlier(filepath.Join(s.node.Dir, "secret"), subject, map[string]auth.Level{"long": level})
	}
	open := func(subject string, level auth.Level) *client.Manuscript {
		laptop := must(client.Open(t.TempDir(), client.Options{
			Servers: []string{s.node.HTTP}, Token: mint(subject, level), ReadOnly: func(string) bool { return level == auth.Read },
		}))
		t.Cleanup(func() { laptop.Close() })
		m := must(laptop.Manuscript("long"))
		check(t, m.WaitSynced(patient(t)))
		return m
	}
	var noise strings.Builder
	for noise.Len() < 3<<20 {
		noise.WriteString(rand.Text())
	}
	author := open("author", auth.Write)
	check(t, author.Insert(0, noise.String()), author.WaitSaved(patient(t)))

	reader, commenter := mint("reader", auth.Read), mint("commenter", auth.Comment)
	for _, hog := range []struct {
		token string
		write bool
	}{
		{shareLink(s, reader, "long", "read"), false}, {shareLink(s, commenter, "long", "comment"), true},
		{reader, false}, {commenter, true}, {"none", false},
	} {
		for range connections + 5 {
			holdAnswer(s, hog.token, "long", hog.write)
		}
	}
	for range 100 { // and these say nothing at all
		conn := must(dialSync(s.node.HTTP))
		defer conn.Close()
	}

	ben, cat := open("ben", auth.Write), open("cat", auth.Comment)
	check(t, ben.Insert(0, "Saved."), ben.WaitSaved(patient(t)))
	check(t, cat.Mark(0, 5, delta.Attribute{Type: "comment", Name: "c", Value: "true"}), cat.WaitSaved(patient(t)))
	if got := open("rita", auth.Read).Text(); !strings.HasPrefix(got, "Saved.") {
		t.Errorf("a reader has %.20q", got)
	}
	expectStatus(t, 200, s.node, mint("ann", auth.Read), "GET", "manuscripts/long/content?format=delta", "")
	s.operate("revoke", "--subject", "reader")
}
