package e2e

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// A handLaptop speaks the protocol by hand, about one small manuscript.
type handLaptop struct {
	conn   *websocket.Conn
	key    protocol.Key
	ledger *manuscriptlog.Ledger // as of its answer
	mac    protocol.MAC
}

// joinByHand connects a new laptop, and asks for a grant.
func joinByHand(s *service, token, manuscript string) *handLaptop {
	l := &handLaptop{conn: must(dialSync(s.node.HTTP))}
	s.t.Cleanup(func() { l.conn.Close() })
	rand.Read(l.key[:])
	opening := protocol.Frame{Kind: protocol.FrameAuth, Data: []byte(token)}.Append(nil)
	opening = protocol.Frame{Kind: protocol.FrameOpen, Channel: 1, Data: []byte(manuscript)}.Append(opening)
	opening = protocol.Frame{Channel: 1, Data: protocol.Hello{Key: l.key}.Encode()}.Append(opening)
	check(s.t, l.conn.WriteMessage(websocket.BinaryMessage, opening))
	part := must(l.call(protocol.Ask{Number: 1, Write: true, Holds: manuscriptlog.NoCut}.Encode(), protocol.MsgPart))
	answer := must(protocol.DecodeAnswer(must(protocol.DecodePart(part)).Data))
	l.ledger, l.mac = must(answer.StoredLog.LedgerAt(answer.StoredLog.Last())), answer.MAC
	return l
}

// call sends a message, and returns the next one of a kind, or a refusal.
func (l *handLaptop) call(msg []byte, kind byte) ([]byte, error) {
	if err := l.conn.WriteMessage(websocket.BinaryMessage, protocol.Frame{Channel: 1, Data: msg}.Append(nil)); err != nil {
		return nil, err
	}
	for l.conn.SetReadDeadline(time.Now().Add(20 * time.Second)); ; {
		_, message, err := l.conn.ReadMessage()
		if err != nil {
			return nil, err
		}
		for _, f := range framesOf(message) {
			if why := protocol.DecodeRefusal(f.Data); why != nil {
				return nil, why
			} else if protocol.KindOf(f.Data) == kind {
				return f.Data, nil
			}
		}
	}
}

// anchorComments has a new laptop set up to n comments with the given names, from the first character through the given one.
// The text must not have changed since the last cut. It returns how many were saved, and why no more were.
func anchorComments(s *service, token, manuscript string, through uint32, n int, name func(i int) string) (saved int, refusal error) {
	l := joinByHand(s, token, manuscript)
	defer l.conn.Close()
	cut, replica, items := l.ledger.Member(l.key.ID()).Granted, protocol.ReplicaID(l.key.ID(), 0), uint64(0)
	push := func(e manuscriptlog.Entry) error {
		e.Replica = replica
		p := protocol.Push{At: l.ledger.Place(), Number: items + 1, Starts: items == 0, Detached: true, Entry: e}
		items += uint64(e.Items())
		_, err := l.call(p.Encode(), protocol.MsgSaved)
		return err
	}
	check(s.t, push(manuscriptlog.Entry{Kind: manuscriptlog.Confirm, Cut: cut}))
	for saved < n {
		edits := make([]text.Edit, min(2000, n-saved))
		for i := range edits {
			stamp := text.Stamp{Cut: cut, Era: 1, Replica: replica, Tick: uint32(saved + i + 1)}
			key := text.Key{Type: "comment", Name: name(saved + i), Since: cut}
			edits[i] = text.Edit{Stamp: stamp, Kind: text.Mark, At: text.Name{Number: 1}, End: text.Name{Number: through}, Through: true, Key: key, Value: "true"}
		}
		if err := push(manuscriptlog.Entry{Edits: edits}); err != nil {
			return saved, err
		}
		saved += len(edits)
	}
	return saved, nil
}

// Whatever a commenter has marked, a writer must be able to take it off again.
func TestACommenterCannotStopTheWritersForGood(t *testing.T) {
	t.Parallel()
	s := startService(t)
	expectStatus(t, 200, s.node, s.token, "PUT", "manuscripts/novel/content", strings.Repeat("A sentence of a short book. ", 20))
	s.operate("cut", "novel")
	ann := writerLaptop(s, "novel*")
	name := func(i int) string { return fmt.Sprint("c", i) }
	saved, refusal := anchorComments(s, shareLink(s, ann, "novel", "comment"), "novel", 560, 40_000, name)
	t.Logf("the commenter has saved %d marks (%v)", saved, refusal) // it is well if they are refused
	s.operate("cut", "novel")

	laptop := must(client.Open(t.TempDir(), client.Options{Servers: []string{s.node.HTTP}, Token: ann}))
	defer laptop.Close()
	novel := must(laptop.Manuscript("novel"))
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	check(t, novel.WaitSynced(ctx), novel.Mark(0, novel.Len(), delta.Attribute{Type: "comment", Name: name(0)}))
	if err := novel.WaitSaved(ctx); err != nil {
		status, _, _ := callWithin(10*time.Second, s.node, ann, "POST", "manuscripts/novel/versions", []byte(`{"name":"rescue"}`))
		t.Fatalf("a writer cannot remove a comment from a text of %d characters, and naming a version gets %d: %v", novel.Len(), status, err)
	}
}

// Only an admin may end a manuscript's recovery.
func TestACommenterCannotEndARecovery(t *testing.T) {
	t.Parallel()
	s := startService(t)
	expectStatus(t, 200, s.node, s.token, "PUT", "manuscripts/novel/content", "A short book.")
	s.operate("cut", "novel")
	s.operate("backup", "monday")
	s.restore("monday")
	isOpen := func() bool {
		var recovery struct{ Open bool }
		check(t, json.Unmarshal([]byte(expectStatus(t, 200, s.node, s.token, "GET", "manuscripts/novel/recovery", "")), &recovery))
		return recovery.Open
	}
	if !isOpen() {
		t.Fatal("the restore should have begun a recovery")
	}
	oneComment := func(int) string { return strings.Repeat("c", text.MaxLabel) }
	saved, refusal := anchorComments(s, shareLink(s, writerLaptop(s, "novel*"), "novel", "comment"), "novel", 1, 220_000, oneComment)
	if !isOpen() {
		t.Fatalf("a commenter has set one comment %d times (%v), and that has ended the recovery", saved, refusal)
	}
}

// A laptop's own name must not give it a place in the queue of imports.
func TestACommentersLaptopsDoNotHoldUpImports(t *testing.T) {
	t.Parallel()
	s := startService(t)
	expectStatus(t, 200, s.node, s.token, "PUT", "manuscripts/novel/content", "A novel.")
	ann := writerLaptop(s, "novel*")
	link := shareLink(s, ann, "novel", "comment")
	for range 13 { // each gets a turn of 10 s, and an import has two minutes
		laptop := must(client.Open(t.TempDir(), client.Options{Servers: []string{s.node.HTTP}, Token: link, Name: "(import)"}))
		check(t, must(laptop.Manuscript("novel")).WaitSynced(patient(t)), laptop.Close())
	}
	if status, answer, err := callWithin(35*time.Second, s.node, ann, "PUT", "manuscripts/novel/content?force=true", []byte("A novel. More.")); status != 200 {
		t.Fatalf("behind a commenter's laptops that are called (import), the writer's import gets %d: %s %v", status, answer, err)
	}
}
