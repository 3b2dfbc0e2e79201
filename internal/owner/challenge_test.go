package owner

import (
	"testing"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

// converse opens a session for one laptop, which has read nothing. Its ask returns the refusal, if there is one.
func (d *desk) converse(key protocol.Key) (ask func(number uint64) *protocol.Refusal) {
	s := &Session{Write: true}
	d.Receive(s, protocol.Hello{Key: key}.Encode())
	return func(number uint64) (refusal *protocol.Refusal) {
		d.hear = func(msg []byte) { refusal = protocol.DecodeRefusal(msg) }
		d.Receive(s, protocol.Ask{Number: number, Write: true, Holds: manuscriptlog.NoCut}.Encode())
		d.Take(1<<20, 0)
		d.Saved()
		return refusal
	}
}

func TestAHeldUpAskTakesNoPinAfterARestoreOrADeletion(t *testing.T) {
	const firstAsk = manuscriptlog.AsksPerStart + 1
	for name, forget := range map[string]func(*desk){
		"restore":  func(d *desk) { d.host.LastRestore.ID += 2 },
		"deletion": func(d *desk) { d.Erase(false); d.Create() },
	} {
		t.Run(name, func(t *testing.T) {
			d, key := newDesk(t, 0), protocol.Key{7}
			d.Create()
			forget(d)
			first := d.converse(key)(firstAsk)
			if first == nil || first.Code != protocol.StaleAsk {
				t.Fatalf("an ask from before is answered with %v", first)
			}

			// The laptop's answer is held up too, and it leaves.
			forget(d)
			d.LogRestore()
			late := d.converse(key)
			late(firstAsk)
			if late(first.Number + 1); !d.ledger.Member(key.ID()).Gone() {
				t.Fatal("an answer to another session's challenge has taken a pin")
			}

			live := d.converse(key)
			number := live(firstAsk).Number
			for range 2 {
				number++
				if refusal := live(number); refusal != nil || d.ledger.Member(key.ID()).Gone() {
					t.Fatalf("a laptop that is there gets no pin: %v", refusal)
				}
			}
		})
	}
}
