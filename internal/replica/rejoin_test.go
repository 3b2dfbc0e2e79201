package replica

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/protocol"
)

// Nothing is logged when a recovery's time runs out, so only an ask can find that out.
func TestAWatchingLaptopAsksAgainNowAndThen(t *testing.T) {
	laptop := NewLaptop(0, "", rand.New(rand.NewPCG(1, 2)).Uint64)
	m, err := laptop.Open("novel", nil, Options{})
	if err != nil {
		t.Fatal(err)
	}
	m.enter(watching)
	wake := laptop.Poll(time.Second).Wake
	if wake != time.Second+recheckAfter || m.phase != watching {
		t.Fatalf("it wakes at %v, in phase %d", wake, m.phase)
	}
	if laptop.Poll(wake); m.phase != mustAsk {
		t.Errorf("it is in phase %d", m.phase)
	}
}

func TestABookmarkOutlastsItsNote(t *testing.T) {
	laptop := NewLaptop(0, "", rand.New(rand.NewPCG(1, 2)).Uint64)
	leave := func(n int, b *bookmark) {
		laptop.leaveRecords.add(protocol.Departure{Manuscript: fmt.Sprint("book", n), Key: protocol.Key{byte(n), byte(n >> 8)}}, b)
	}
	leave(0, &bookmark{laptop: 7, name: hashName(7, "book0")})
	for n := range maxLeaveRecords + 5 {
		leave(n+1, nil)
	}
	restarted := NewLaptop(0, "", rand.New(rand.NewPCG(3, 4)).Uint64)
	restarted.LoadLeaveRecords(laptop.LeaveRecords())
	f := &restarted.leaveRecords
	if f.epoch = 1; f.bookmark("book0") == nil || len(f.records) != maxLeaveRecords+1 || f.nextDue(0) != 1 {
		t.Errorf("it has %d notes, of which number %d is due, and the bookmark %v", len(f.records), f.nextDue(0), f.bookmark("book0"))
	}
}

func TestEachNoteIsRepeatedInTurnThoughTheLaptopRestarts(t *testing.T) {
	laptop := NewLaptop(0, "", rand.New(rand.NewPCG(1, 2)).Uint64)
	for n := range byte(3) {
		laptop.leaveRecords.add(protocol.Departure{Manuscript: "book", Key: protocol.Key{n}}, nil)
		laptop.leaveRecords.records[n].Epoch = 1
	}
	for _, want := range []int{2, 1, 0, 2} {
		stored := laptop.LeaveRecords()
		laptop = NewLaptop(0, "", rand.New(rand.NewPCG(1, 2)).Uint64)
		laptop.LoadLeaveRecords(stored)
		f := &laptop.leaveRecords
		f.epoch = 1
		if f.repeatNext(time.Second); f.nextDue(0) >= 0 {
			t.Fatal("a note is repeated at once")
		}
		if f.repeatNext(time.Second + RepeatPause); f.nextDue(0) != want {
			t.Fatalf("note %d is due, and not %d", f.nextDue(0), want)
		}
		f.receive(protocol.LeaveRecord{Laptop: f.records[want].Laptop, Epoch: 1, Body: f.records[want].Body}, 0)
	}
}

func TestANoteThatIsPutOffIsSentAgainEverLessOften(t *testing.T) {
	var f leaveRecords
	f.add(protocol.Departure{Manuscript: "novel", Key: protocol.Key{1}}, nil)
	notYet, now := protocol.LeaveRecord{Laptop: f.records[0].Laptop, Epoch: 4}, time.Hour
	for _, pause := range []time.Duration{leaveRecordPause, 2 * leaveRecordPause, 4 * leaveRecordPause} {
		f.receive(notYet, now)
		if now += pause; f.nextDue(now-1) >= 0 || f.nextDue(now) < 0 {
			t.Fatalf("it is not due after just %v", pause)
		}
	}
	for range 40 {
		f.receive(notYet, now)
	}
	if f.nextDue(now+RepeatPause-1) >= 0 || f.nextDue(now+RepeatPause) < 0 {
		t.Errorf("the longest pause is not %v", RepeatPause)
	}
	if f.receive(protocol.LeaveRecord{Epoch: 3}, now); f.nextDue(now) < 0 {
		t.Error("it is not due when the recovery has ended")
	}
}
