package relay_test

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/server/servertest"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/transport"
	"github.com/stetsync/stet/text"
)

// A typist is a laptop whose connection notes which frames it may let wait. Its clock stands still.
type typist struct {
	*replica.Laptop
	book     *replica.Manuscript
	server   transport.Handler
	receipts servertest.Tap

	mu    sync.Mutex
	inbox [][]byte
}

func (t *typist) Queued() int { return 0 }
func (t *typist) Close()      {}

func (t *typist) Send(msg []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.inbox = append(t.inbox, bytes.Clone(msg))
}

func (t *typist) SendReceipt(msg []byte) {
	t.receipts.Send(msg)
	t.Send(msg)
}

func (t *typist) isSettled() bool {
	t.mu.Lock()
	inbox := t.inbox
	t.inbox = nil
	t.mu.Unlock()
	for _, msg := range inbox {
		t.Receive(msg, 1)
	}
	ready := t.Poll(1)
	for _, msg := range ready.Send {
		t.server.Receive(msg)
	}
	for _, w := range ready.Writes {
		t.Durable(w.Name, w.Number)
	}
	if ready.Dial {
		t.Connected(1)
	}
	return t.book.Status().Following && t.book.Status().Unsaved == 0 && !t.book.Waiting()
}

func TestOnlyAReceiptThatNobodyAwaitsMayWait(t *testing.T) {
	t.Parallel()
	g := servertest.Start(t, new(store.Memory))
	var ann, ben typist
	for _, who := range []*typist{&ann, &ben} {
		var err error
		who.Laptop, who.server = replica.NewLaptop(1, "token", rand.Uint64), g.AcceptLaptop(who)
		who.book, err = who.Open("book", nil, replica.Options{})
		g.OK(err)
		g.Until("the laptop has caught up", who.isSettled)
	}
	write := func(who *typist, word string) {
		_, err := who.book.Act(true, func(by text.Author) ([]text.Edit, error) { return who.book.Doc().Insert(by, 0, word) })
		g.OK(err)
		who.Touch("book")
	}
	agree := func() bool {
		first, second := ann.isSettled(), ben.isSettled()
		return first && second && ann.book.Doc().Text() == ben.book.Doc().Text()
	}

	write(&ann, "alone")
	g.Until("they agree", agree)
	for range 20 {
		write(&ann, "Ann's")
		write(&ben, "Ben's")
		g.Until("they agree", agree)
	}
	if ann.receipts.Count("alone") != 1 || ann.receipts.Count("Ben's")+ben.receipts.Count("Ann's")+ben.receipts.Count("alone") > 0 {
		t.Error("an author's copy should be able to wait, and a co-editor's should not")
	}

	hurry := func() { ann.server.Receive([]byte{4, 1, 1}) } // the bytes of docs/protocol.md
	hurry()
	write(&ann, "awaited")
	g.Until("they agree", func() bool { hurry(); return agree() })
	if ann.receipts.Count("awaited") > 0 {
		t.Error("a receipt may wait though its laptop has asked for it at once")
	}
}
