package replica

import (
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/lab/slow"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// offerWithExtraEdit has Bob offer his state with one more edit in its text, which his ledger does not count. The service may
// refuse it. Either way Ann, who is honest, must be able to go on. Era 1 is the control.
func offerWithExtraEdit(t *testing.T, era uint32) *restored {
	s := newRestored(t)
	hello, offer := s.bobsOffer()
	doc := s.bob.Doc().Logged()
	s.ok(doc.Apply(text.Edit{Stamp: text.Stamp{Cut: doc.Cut(), Era: era, Replica: 1, Tick: 1}, Text: "forged "}))
	offer.Data = manuscriptlog.State{Ledger: s.bob.Ledger(), Doc: doc}.Snapshot()
	offer.Total = len(offer.Data)
	s.service.Connect(true).Send(hello, offer.Encode())
	s.ok(s.sync(s.ann))
	s.ok(s.sync(s.ann))
	return s
}

func TestAnOfferedClockCannotStopOthersWriting(t *testing.T) {
	for name, era := range map[string]uint32{"control": 1, "an era that the ledger lacks": 1000, "the last era": text.MaxEra} {
		t.Run(name, func(t *testing.T) {
			s := offerWithExtraEdit(t, era)
			if _, err := s.ann.Insert(0, "after "); err != nil {
				t.Fatalf("a local edit is refused: %v", err)
			}
			for range 20 {
				s.sync(s.ann)
			}
			stored, err := s.service.StoredLog()
			s.ok(err)
			state, err := stored.At(stored.Last())
			s.ok(err)
			if n := strings.Count(state.Doc.Text(), "after "); n != 1 || len(s.notices) > 0 {
				t.Errorf("the service has Ann's word %d times; she has had %d notices, and her status is %+v", n, len(s.notices), s.ann.Status())
			}
		})
	}
}

// zstdRuns returns a Zstandard frame of so many blocks, each of which is 128 KiB of one byte.
func zstdRuns(blocks int) []byte {
	frame := []byte{0x28, 0xB5, 0x2F, 0xFD, 0x00, 0x50}
	for i := range blocks {
		header := 128<<10<<3 | 1<<1
		if i == blocks-1 {
			header |= 1
		}
		frame = append(frame, byte(header), byte(header>>8), byte(header>>16), 1)
	}
	return frame
}

// The offer is 3 MiB, nearly all padding, and its columns expand to 3 GiB. The largest that is allowed, of 64 MiB, has
// the owner fill 64 GiB. No sound state needs that, since it may weigh only 128 MiB.
func TestAnOfferCannotTakeGigabytes(t *testing.T) {
	slow.Test(t)
	const columns, blocks = 3, 8 << 10
	doc := wire.Writer{0xD2, 47}
	for i := range 47 {
		if i >= columns {
			doc.Uint(0)
			continue
		}
		frame := zstdRuns(blocks)
		doc.Int(4*len(frame) + 1)
		doc.Int(blocks * 128 << 10)
		doc.Raw(frame)
	}
	doc.Raw(make([]byte, columns<<20))

	s := newRestored(t)
	hello, offer := s.bobsOffer()
	state := append(wire.Writer("stet"), wire.Version)
	state.Bytes(s.bob.Ledger().Encode())
	state.Raw(doc.Sum())
	whole := state.Sum()

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	link := s.service.Connect(true)
	link.Send(hello)
	offer.Total = len(whole)
	for part := range slices.Chunk(whole, protocol.PartBytes) {
		offer.Data = part
		link.Send(offer.Encode())
		offer.Offset += len(part)
	}
	runtime.ReadMemStats(&after)
	if took := (after.TotalAlloc - before.TotalAlloc) >> 20; took > 1500 {
		t.Errorf("an offer of %d MiB made the owner allocate %d MiB, before it answered %q",
			len(whole)>>20, took, protocol.DecodeRefusal(link.Inbox[len(link.Inbox)-1]))
	}
}
