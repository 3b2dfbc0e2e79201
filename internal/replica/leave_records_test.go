package replica

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/protocol"
)

// onlineLaptop returns one that has connected at time 0.
func onlineLaptop() *Laptop {
	r := NewLaptop(1, "", rand.New(rand.NewPCG(1, 2)).Uint64)
	r.Poll(0)
	r.Connected(0)
	return r
}

// noteLeaving has a laptop note that it has left the novel under the nth key, and returns that key's id.
func noteLeaving(r *Laptop, n byte) uint64 {
	d := protocol.Departure{Manuscript: "novel", Key: protocol.Key{n}}
	r.leaveRecords.add(d, nil)
	return d.Key.ID()
}

func TestEachOfManyLeavingsWaitsUntilItsOwnNoteIsSealedAndStored(t *testing.T) {
	const roundTrip = 150 * time.Millisecond
	r, now := onlineLaptop(), time.Duration(0)
	var ids []uint64
	for n := range byte(101) {
		ids = append(ids, noteLeaving(r, n))
	}
	answer := func(f protocol.LeaveRecord) (stored []byte) {
		now += roundTrip
		r.Receive(f.Frame().Append(nil), now)
		return r.Poll(now).LeaveRecords
	}
	r.Poll(now)
	answer(protocol.LeaveRecord{Epoch: 1})
	for n, id := range ids {
		if _, awaits := r.AwaitsSeal(id, 0, now); !awaits {
			t.Fatalf("leaving %d has ended after %v, before its note was answered", n, now)
		}
		stored := answer(protocol.LeaveRecord{Laptop: id, Epoch: 1, Body: []byte("sealed")})
		if _, awaits := r.AwaitsSeal(id, 0, now); awaits || bytes.Count(stored, []byte("sealed")) != n+1 {
			t.Fatalf("note %d is answered; its leaving waits: %v; stored: %q", n, awaits, stored)
		}
	}
	if _, awaits := r.AwaitsSeal(noteLeaving(r, 200), now, now+leaveRecordPause); awaits {
		t.Error("a leaving goes on waiting though nothing is answered")
	}
}
