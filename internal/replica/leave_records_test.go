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

func TestOnlyAPongThatNoPingAccountsForEndsTheWaitForASeal(t *testing.T) {
	r, pong := onlineLaptop(), protocol.Frame{Kind: protocol.FramePong}.Append(nil)
	r.conn.Expect(true, 0)
	r.Poll(pingBusy) // the Leave's answer is slow, so it pings
	id := noteLeaving(r, 1)
	now := pingBusy + 50*time.Millisecond
	r.Poll(now)
	r.Receive(pong, now)
	if _, awaits := r.AwaitsSeal(id, now, now); !awaits {
		t.Error("the ping's own pong has ended the wait")
	}
	r.Receive(pong, now)
	if _, awaits := r.AwaitsSeal(id, now, now); awaits {
		t.Error("it waits for a server of release 1.0")
	}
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
		r.Receive(f.Frame(protocol.FramePong).Append(nil), now)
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
