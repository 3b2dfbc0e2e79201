package siege

import (
	"context"
	"crypto/rand"
	"strings"

	"github.com/gorilla/websocket"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/release"
	"github.com/stetsync/stet/text"
)

// A connection speaks the protocol by hand, on one channel at a time.
type connection struct {
	ws      *websocket.Conn
	channel uint32
	unread  []byte // frames
}

// dial returns a connection that lasts until the context ends.
func dial(ctx context.Context, t Target) (*connection, error) {
	dialer := websocket.Dialer{Subprotocols: release.Sync.Names()}
	ws, _, err := dialer.DialContext(ctx, "ws://"+t.Server+"/v1/sync", nil)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { ws.Close() })
	return &connection{ws: ws}, nil
}

func connected(ctx context.Context, t Target, f func(*connection) error) error {
	c, err := dial(ctx, t)
	if err != nil {
		return err
	}
	defer c.ws.Close()
	if err := c.write(protocol.Frame{Kind: protocol.FrameAuth, Data: []byte(t.Token)}); err != nil {
		return err
	}
	return f(c)
}

func (c *connection) write(frames ...protocol.Frame) error {
	var msg []byte
	for _, f := range frames {
		msg = f.Append(msg)
	}
	return c.ws.WriteMessage(websocket.BinaryMessage, msg)
}

func (c *connection) data(msg []byte) protocol.Frame {
	return protocol.Frame{Channel: c.channel, Data: msg}
}

// await returns the channel's next message of a kind, or a refusal.
func (c *connection) await(kind byte) (msg []byte, err error) {
	for {
		if len(c.unread) == 0 {
			if _, c.unread, err = c.ws.ReadMessage(); err != nil {
				return nil, err
			}
		}
		var f protocol.Frame
		if f, c.unread, err = protocol.NextFrame(c.unread); err != nil {
			return nil, err
		}
		if f.Channel != c.channel && f.Channel != 0 {
			continue
		}
		if refusal := protocol.DecodeRefusal(f.Data); refusal != nil {
			return nil, refusal
		}
		if protocol.KindOf(f.Data) == kind {
			return f.Data, nil
		}
	}
}

// A writer is a hostile laptop. It has no copy of the text.
type writer struct {
	*connection
	out     *Outcome
	replica uint64
	at      manuscriptlog.Place
	cut     uint32
	count   uint64 // of its items
	last    text.Stamp
}

// write has a new laptop join the target's book.
func write(ctx context.Context, t Target, out *Outcome, f func(*writer) error) error {
	return connected(ctx, t, func(c *connection) error {
		w, err := c.join(t.Book, out)
		if err != nil {
			return err
		}
		return f(w)
	})
}

// join opens a manuscript as a new laptop, and confirms its grant.
func (c *connection) join(name string, out *Outcome) (*writer, error) {
	var key protocol.Key
	rand.Read(key[:])
	closing := protocol.Frame{Kind: protocol.FrameClose, Channel: c.channel}
	c.channel++
	err := c.write(closing, protocol.Frame{Kind: protocol.FrameOpen, Channel: c.channel, Data: []byte(name)},
		c.data(protocol.Hello{Key: key, Name: "Chief Editor"}.Encode()),
		c.data(protocol.Ask{Number: 1, Write: true, Holds: manuscriptlog.NoCut}.Encode()))
	if err != nil {
		return nil, err
	}
	ledger, err := c.readAnswer()
	if err != nil {
		return nil, err
	}
	w := &writer{connection: c, out: out, replica: protocol.ReplicaID(key.ID(), 0), at: ledger.Place(), cut: ledger.Member(key.ID()).Granted}
	if err := w.push(manuscriptlog.Entry{Kind: manuscriptlog.Confirm, Cut: w.cut}); err != nil {
		return nil, err
	}
	_, err = c.await(protocol.MsgSaved)
	return w, err
}

func (c *connection) readAnswer() (*manuscriptlog.Ledger, error) {
	var whole []byte
	for total := 1; len(whole) < total; {
		msg, err := c.await(protocol.MsgPart)
		if err != nil {
			return nil, err
		}
		part, err := protocol.DecodePart(msg)
		if err != nil {
			return nil, err
		}
		whole, total = append(whole, part.Data...), part.Total
		if err := c.write(c.data(protocol.More{Ask: part.Ask, Received: len(whole)}.Encode())); err != nil {
			return nil, err
		}
	}
	answer, err := protocol.DecodeAnswer(whole)
	if err != nil {
		return nil, err
	}
	return answer.StoredLog.LedgerAt(answer.StoredLog.Last())
}

func (w *writer) push(e manuscriptlog.Entry) error {
	e.Replica = w.replica
	p := protocol.Push{At: w.at, Number: w.count + 1, Starts: w.count == 0, Detached: true, Entry: e}
	w.count += uint64(e.Items())
	return w.write(w.data(p.Encode()))
}

// next returns the name of the next character that the writer types.
func (w *writer) next() text.Name {
	return text.Name{Stamp: text.NextStamp(w.cut, w.replica, w.last, w.last)}
}

const (
	fullPush = 4000 // edits; about what fits in protocol.PushBytes
	inFlight = 8    // pushes
)

// send makes n edits, and waits until they are saved.
func (w *writer) send(n, perPush int, edit func(i int) text.Edit) error {
	var flying []int
	for made := 0; made < n || len(flying) > 0; {
		if made == n || len(flying) == inFlight {
			if _, err := w.await(protocol.MsgSaved); err != nil {
				return err
			}
			w.out.Accepted += flying[0]
			flying = flying[1:]
			continue
		}
		edits := make([]text.Edit, min(perPush, n-made))
		for i := range edits {
			edits[i] = edit(made + i)
			edits[i].Stamp = w.next().Stamp
			w.last = edits[i].LastStamp()
		}
		if err := w.push(manuscriptlog.Entry{Edits: edits}); err != nil {
			return err
		}
		made += len(edits)
		flying = append(flying, len(edits))
	}
	return nil
}

func letters(n int) string { return strings.Repeat("x", n) }
