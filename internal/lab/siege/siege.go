// Package siege attacks a running service through its WebSocket, while an honest laptop works beside the attacker.
//
// Its tests check that each attack is bounded and holds up nobody. "stetlab siege" measures the same on real processes.
// Package attack is the counterpart without a network, which measures what edits cost.
package siege

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"net"
	"time"

	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// A Target is what an attacker knows.
type Target struct {
	Server string // host:port
	Token  string // may write to Book, and to all that starts with it
	Book   string
}

// An Outcome says how far an attack got.
type Outcome struct {
	Accepted int               // edits, laptops, manuscripts or connections
	Refusal  *protocol.Refusal // the last
}

// An Attack goes on until it has sent Size of whatever it sends, or is refused for good, or its context ends.
type Attack struct {
	Name, About string
	Size        int
	run         func(ctx context.Context, t Target, size int, out *Outcome) error
}

// Attacks are the ones that once stopped a cluster, at the sizes that did, and the dearest that is still known.
var Attacks = []Attack{
	{"dead-text", "type one-letter runs, then delete them all, twice as many times", 100_000, deleteWhatIsDead},
	{"nested-comments", "comments that all overlap", 3000, nestComments},
	{"long-marks", "type one-letter runs, then mark them all, over and over", 100_000, markEverything},
	{"one-letter-runs", "fill a manuscript with runs of one letter", 13_000_000, typeRuns},
	{"laptops", "invent laptop ids", 5000, inventLaptops},
	{"manuscripts", "create and fill manuscripts", 62_000, createManuscripts},
	{"unfinished", "open connections with no token, and leave a long message unfinished on each", 2000, leaveUnfinished},
}

// Find returns the attack with a name.
func Find(name string) (Attack, error) {
	for _, a := range Attacks {
		if a.Name == name {
			return a, nil
		}
	}
	return Attack{}, fmt.Errorf("there is no attack %q", name)
}

// Run makes the attack. Being refused or running out of time is not an error.
func (a Attack) Run(ctx context.Context, t Target) (out Outcome, err error) {
	err = a.run(ctx, t, a.Size, &out)
	if refusal, ok := err.(*protocol.Refusal); ok {
		out.Refusal, err = refusal, nil
	}
	// A dial can notice the deadline before its context does.
	if deadline, ok := ctx.Deadline(); ctx.Err() != nil || ok && time.Now().After(deadline) {
		err = nil
	}
	return out, err
}

func letter(int) text.Edit { return text.Edit{Kind: text.Insert, Text: "x"} }

func typeRuns(ctx context.Context, t Target, size int, out *Outcome) error {
	return write(ctx, t, out, func(w *writer) error { return w.send(size, fullPush, letter) })
}

func deleteWhatIsDead(ctx context.Context, t Target, size int, out *Outcome) error {
	return write(ctx, t, out, func(w *writer) error {
		all := []text.Span{{From: w.next(), Len: uint32(size)}}
		if err := w.send(size, fullPush, letter); err != nil {
			return err
		}
		return w.send(2*size, fullPush, func(int) text.Edit { return text.Edit{Kind: text.Delete, Spans: all} })
	})
}

func nestComments(ctx context.Context, t Target, size int, out *Outcome) error {
	return write(ctx, t, out, func(w *writer) error {
		first, thread := w.next(), rand.Text()[:4]
		err := w.send(1, 1, func(int) text.Edit { return text.Edit{Kind: text.Insert, Text: letters(2 * size)} })
		if err != nil {
			return err
		}
		return w.send(size, fullPush, func(i int) text.Edit {
			return text.Edit{
				Kind: text.Mark, At: first.Plus(uint32(i)), End: first.Plus(uint32(2*size - 1 - i)), Through: true,
				Key: text.Key{Type: "comment", Name: fmt.Sprint(thread, i), Since: first.Stamp.Cut}, Value: "true",
			}
		})
	})
}

// markEverything sends each mark by itself, and waits until it is saved, so that no replica can paint two together.
func markEverything(ctx context.Context, t Target, size int, out *Outcome) error {
	return write(ctx, t, out, func(w *writer) error {
		last := w.next() // each letter goes before the one before
		err := w.send(size, fullPush, letter)
		for i := 0; i < size && err == nil; i++ {
			err = w.send(1, 1, func(int) text.Edit {
				return text.Edit{
					Kind: text.Mark, At: last.Plus(uint32(size - 1)), End: last, Through: true,
					Key: text.Key{Type: "bold"}, Value: []string{"true", ""}[i%2],
				}
			})
		}
		return err
	})
}

func inventLaptops(ctx context.Context, t Target, size int, out *Outcome) error {
	return joinAll(ctx, t, size, out, func(int) string { return t.Book }, func(*writer) error { return nil })
}

func createManuscripts(ctx context.Context, t Target, size int, out *Outcome) error {
	prefix := t.Book + "/" + rand.Text()[:6] + "/"
	return joinAll(ctx, t, size, out, func(i int) string { return fmt.Sprint(prefix, i) }, func(w *writer) error {
		return w.send(1, 1, func(int) text.Edit { return text.Edit{Kind: text.Insert, Text: letters(1000)} })
	})
}

// joinAll has many new laptops join manuscripts, over several connections at once. It does not stop at a refusal.
func joinAll(ctx context.Context, t Target, size int, out *Outcome, name func(int) string, then func(*writer) error) error {
	const connections = 32
	type result struct {
		Outcome
		err error
	}
	results := make(chan result)
	for first := range connections {
		go func() {
			var r result
			r.err = connected(ctx, t, func(c *connection) error {
				for i := first; i < size; i += connections {
					w, err := c.join(name(i), new(Outcome))
					if err == nil {
						r.Accepted++
						err = then(w)
					}
					if refusal, ok := err.(*protocol.Refusal); ok {
						r.Refusal = refusal
					} else if err != nil {
						return err
					}
				}
				return nil
			})
			results <- r
		}()
	}
	var err error
	for range connections {
		r := <-results
		out.Accepted += r.Accepted
		if r.Refusal != nil {
			out.Refusal = r.Refusal
		}
		if r.err != nil {
			err = r.err
		}
	}
	return err
}

// leaveUnfinished holds its connections until the context ends.
func leaveUnfinished(ctx context.Context, t Target, size int, out *Outcome) error {
	// A masked WebSocket frame that promises a megabyte, which seems to be a token, and lacks its last byte.
	token := protocol.Frame{Kind: protocol.FrameAuth, Data: make([]byte, protocol.MaxMessage)}.Append(nil)
	message := binary.BigEndian.AppendUint64([]byte{0x82, 0x80 | 127}, uint64(len(token)))
	message = append(append(message, 0, 0, 0, 0), token[:len(token)-1]...)
	for range size {
		c, err := dial(ctx, t)
		if err != nil {
			return err
		}
		go func(conn net.Conn) { _, _ = conn.Write(message) }(c.ws.NetConn())
		out.Accepted++
	}
	<-ctx.Done()
	return nil
}
