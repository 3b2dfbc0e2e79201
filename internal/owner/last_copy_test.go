package owner

import (
	"slices"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// Ann has typed since the backup, and leaves. Ben is connected, as far as the owner knows.
func TestOnlyAFollowerThatAnswersIsASecondCopy(t *testing.T) {
	answer := func(_, ben *writer) { ben.Receive(ben.session, protocol.Vouch()) }
	stay := func(ann, _ *writer) { ann.Receive(ann.session, protocol.Hello{Key: protocol.Key{7}}.Encode()) }
	for name, c := range map[string]struct {
		then   func(ann, ben *writer)
		isHeld bool
	}{
		"he answers":        {answer, false},
		"she stays":         {stay, false},
		"he sleeps":         {func(_, ben *writer) { ben.Tick(keeperPatience) }, true},
		"his link is ended": {func(_, ben *writer) { ben.Close(ben.session) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t, 0)
			d.host.LacksArchive, *d.host.BackupPoints = true, manuscriptlog.BackupPoints{{ID: manuscriptlog.BackupPointID(1)}}
			ann, ben := d.join("ann"), d.join("ben")
			ann.session.Outside, ben.session.Outside = true, true
			ann.send(text.Edit{Kind: text.Insert, Text: "red"})
			d.pass(time.Second)
			refusals := d.refusals()
			ann.push(manuscriptlog.Entry{Kind: manuscriptlog.Leave})
			d.pass(time.Second)
			id := ann.session.id
			c.then(ann, ben)
			d.Tick(0)
			d.pass(time.Second)
			if isHeld := slices.Contains(*refusals, protocol.NotArchived); isHeld != c.isHeld || !d.ledger.Member(id).Gone() {
				t.Errorf("she is told %v, and her row is %+v", *refusals, d.ledger.Member(id))
			}
		})
	}
}
