package manuscript_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/server/servertest"
	"github.com/stetsync/stet/internal/store"
)

// Long answers share their bytes, and a reader that has stalled keeps those in memory while the book changes.
func TestOpenersReadThePresentBookBesideReadersThatHaveStalled(t *testing.T) {
	t.Parallel()
	g := servertest.Start(t, new(store.Memory))
	random := rand.New(rand.NewPCG(1, 1))
	var author *client.Manuscript
	write := func(bytes int) {
		noise := make([]byte, bytes)
		for i := range noise {
			noise[i] = byte('!' + random.IntN(90))
		}
		g.OK(author.Insert(0, string(noise)))
		g.OK(author.WaitSynced(t.Context()))
	}
	call := func(op link.Op) {
		_, err := g.Call(t.Context(), "book", op, 0)
		g.OK(err)
	}
	begin := func() {
		_, author = g.OpenLaptop(false)
		g.OK(author.WaitSynced(t.Context()))
		write(2 * protocol.LongAnswer)
	}
	begin()
	var payerLeaves func()
	for i, step := range []struct {
		name   string
		change func()
	}{
		{"a keystroke", func() { write(1) }},
		{"the leaving of the reader who pays", func() { payerLeaves() }},
		{"a long paste", func() { write(2 * protocol.PieceBytes) }},
		{"a cut", func() { call(link.Cut) }},
		{"a keystroke after that", func() { write(1) }},
		{"a deletion and a cut", func() { g.OK(author.Delete(0, 1000)); write(1); call(link.Cut) }},
		{"another book of the name", func() { call(link.Erase); call(link.Create); begin() }},
	} {
		_, payer := g.Follow(byte(2*i+1), "book")
		g.Follow(byte(2*i+2), "book")
		payerLeaves = payer.Closed
		step.change()
		_, one := g.OpenLaptop(false)
		_, another := g.OpenLaptop(false)
		for _, m := range []*client.Manuscript{one, another} {
			if g.OK(m.WaitSynced(t.Context())); m.Text() != author.Text() {
				t.Fatalf("after %s, a new laptop reads another text", step.name)
			}
		}
	}
}
