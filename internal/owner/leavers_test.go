package owner

import (
	"testing"

	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

// Ann has left a manuscript that an older backup had brought back. This is the newer one, in which a fast clock has dated her grant.
func TestALeaversPinIsReleasedThoughAnotherBackupDatesItsGrantLater(t *testing.T) {
	d := newDesk(t, 0)
	id, leftAt := d.join("ann").session.id, uint64(1000)
	row := d.ledger.Member(id)
	d.log(&manuscriptlog.Entry{Kind: manuscriptlog.Grant, ID: id, Number: row.Ask, Name: row.Name, Time: leftAt + 2, Cut: row.Held})
	if d.RepeatLeave(id, row.Ask+3); !row.Gone() {
		t.Error("her pin stays")
	}
}

// Ann has left after five starts, and then the store has gone back in time unnoticed. A copy of her disk is at its second start.
func TestALeaversCopyKeepsItsPinAfterAnUnnoticedLoss(t *testing.T) {
	knownbug.Open(t, "BB1", "the copy has lost its pin")
	d, key := newDesk(t, 0), protocol.Key{7}
	d.converse(key)(2*manuscriptlog.AsksPerStart + 1)
	if d.RepeatLeave(key.ID(), 5*manuscriptlog.AsksPerStart+1); d.ledger.Member(key.ID()).Gone() {
		t.Error("the copy has lost its pin")
	}
}

func TestALongLedgerListsOnlyThoseWhoLeftInTheLostLog(t *testing.T) {
	d := newDesk(t, 0)
	d.join("ann")
	for id := range uint64(130) {
		d.logRepeatedLeave(1<<40+id, 1, "ben", 0)
	}
	rows, before := len(d.ledger.Members), d.ledger.Place()
	lost := before
	lost.Index += 1000 // beyond what this owner logs in the same term
	d.host.LastRestore = Restore{ID: 7, Recovering: true}
	if d.NoteLeaver(1<<41, 1, before); len(d.ledger.Members) != rows {
		t.Error("one that was forgotten is listed again")
	}
	for id := range uint64(2 * maxLeavers) {
		d.NoteLeaver(1<<42+id, 1, lost)
	}
	if added := len(d.ledger.Members) - rows; added != maxLeavers {
		t.Errorf("%d rows were added", added)
	}
}
