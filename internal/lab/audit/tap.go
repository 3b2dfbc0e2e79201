//go:build linux

package audit

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"

	"github.com/gorilla/websocket"
	"github.com/stetsync/stet/internal/lab/rig"
)

func dial(server string) (*websocket.Conn, error) {
	d := websocket.Dialer{Subprotocols: []string{subprotocol}, HandshakeTimeout: patience}
	c, _, err := d.Dial("ws://"+server+"/v1/sync", nil)
	return c, err
}

// garble leaves out one Data frame in 100, and after one in 20 sends one of the last few, which may have been left out.
func (g *auditor) garble(message []byte, past *[][]byte) (out []byte) {
	frames(message, func(channel, kind uint64, r *reader) {
		f, roll := frame(channel, kind, r.b), rand.IntN(100)
		if kind != frameData || roll > 0 {
			out = append(out, f...)
		}
		if kind == frameData {
			if *past = append((*past)[max(0, len(*past)-20):], f); roll > 94 {
				out = append(out, (*past)[rand.IntN(len(*past))]...)
				g.rec.add(Event{What: "garbled"})
			}
		}
	})
	return out
}

// tap returns an address through which one laptop reaches any of some servers, and records what they say.
func (g *auditor) tap(laptop string, servers ...string) string {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	near, far := laptop, rig.Outside
	go http.Serve(l, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		g.Pass(near, far)
		out, err := dial(servers[rand.IntN(len(servers))])
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		in, err := (&websocket.Upgrader{Subprotocols: []string{subprotocol}, CheckOrigin: func(*http.Request) bool { return true }}).Upgrade(w, r, nil)
		if err != nil {
			out.Close()
			return
		}
		restored := g.restored.Load() // no server lives through a restore, so no connection does
		add := func(e Event) {
			e.Restored = restored && e.What != "push"
			if (e.What == "push" || e.What == "offer" || e.What == "graft") && r.Header.Get("Origin") != "" {
				e.Browser = laptop
			}
			g.rec.add(e)
			if restored && e.What == "push" {
				again := Event{What: "pushed again", Doc: e.Doc}
				for _, edit := range e.Entry.Edits {
					again.Unsent = append(again.Unsent, edit.Stamp)
				}
				g.rec.add(again)
			}
		}
		var mu sync.Mutex
		channels := map[uint64]*channel{}
		record := func(message []byte) {
			mu.Lock()
			defer mu.Unlock()
			defer func() {
				if why := recover(); why != nil {
					g.rec.add(Event{What: "error", Text: fmt.Sprintf("not as documented: %v: %.200x", why, message)})
				}
			}()
			frames(message, func(number, kind uint64, r *reader) {
				if kind == frameOpen {
					channels[number] = &channel{doc: string(r.b), locate: locate}
				} else if kind == frameData {
					channels[number].message(r, add)
				}
			})
		}
		pump := func(src, dst *websocket.Conn, from, to string) {
			defer dst.Close()
			for past := [][]byte{}; ; {
				kind, message, err := src.ReadMessage()
				if err != nil {
					return
				}
				if swallow, ok := g.intercept.Load(laptop); !ok {
					record(message)
				} else if src == in && swallow.(func([]byte) bool)(message) {
					continue
				}
				if _, ok := g.garbled.Load(laptop); ok {
					if message = g.garble(message, &past); len(message) == 0 {
						continue
					}
				}
				g.Pass(from, to)
				if dst.WriteMessage(kind, message) != nil {
					return
				}
			}
		}
		go pump(in, out, near, far)
		pump(out, in, far, near)
	}))
	return l.Addr().String()
}
