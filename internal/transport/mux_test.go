package transport

import (
	"testing"
	"time"
)

// A recorder is a link's handler. It reports each message, and then "closed".
type recorder chan string

func (r recorder) Receive(msg []byte) time.Duration { r <- string(msg); return 0 }
func (r recorder) Closed()                          { r <- "closed" }

func (r recorder) expect(t *testing.T, events ...string) {
	t.Helper()
	for _, want := range events {
		select {
		case got := <-r:
			if got != want {
				t.Fatalf("got %q, want %q", got, want)
			}
		case <-time.After(time.Minute):
			t.Fatalf("%q never came", want)
		}
	}
}

func TestLinksOnAMuxAreIndependent(t *testing.T) {
	type end struct {
		Conn
		recorder
	}
	accepted := make(chan end, 2)
	there, back := NewPipe(nil), NewPipe(nil)
	near := newMux(there, nil)
	far := newMux(back, func(c Conn) Handler {
		e := end{c, make(recorder, 8)}
		accepted <- e
		return e.recorder
	})
	go back.HandTo(near, there)
	go there.HandTo(far, back)

	first, second := make(recorder, 8), make(recorder, 8)
	firstLink, secondLink := near.open(first), near.open(second)
	secondLink.Send([]byte("b"))
	firstLink.Send([]byte("a"))
	farFirst, farSecond := <-accepted, <-accepted
	farFirst.expect(t, "a")
	farSecond.expect(t, "b")

	farFirst.Send([]byte("last words"))
	farFirst.Close()
	farFirst.expect(t, "closed")
	first.expect(t, "last words", "closed")
	farSecond.Send([]byte("still here"))
	second.expect(t, "still here")

	far.out.Close() // the connection breaks
	second.expect(t, "closed")
	farSecond.expect(t, "closed")
	if near.open(make(recorder, 1)) != nil {
		t.Error("a broken mux took a new link")
	}
}

func TestAMuxThatDoesNotAnswerTakesNoNewLinks(t *testing.T) {
	mux := newMux(NewPipe(nil), nil)
	mux.open(make(recorder, 1))
	mux.unanswered = time.Now().Add(-2 * staleAfter)
	if mux.open(make(recorder, 1)) != nil {
		t.Error("it took one while it was silent")
	}
	if mux.Receive(nil); mux.open(make(recorder, 1)) == nil {
		t.Error("it took none after it had answered")
	}
}
