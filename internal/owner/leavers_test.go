package owner

import (
	"testing"

	"github.com/stetsync/stet/internal/manuscriptlog"
)

// Ann has left a manuscript that an older backup had brought back. This is the newer one, in which a fast clock has dated her grant.
func TestALeaversPinIsReleasedThoughAnotherBackupDatesItsGrantLater(t *testing.T) {
	d := newDesk(t, 0)
	id, leftAt := d.join("ann").session.id, uint64(1000)
	row := d.ledger.Member(id)
	d.log(&manuscriptlog.Entry{Kind: manuscriptlog.Grant, ID: id, Number: row.Ask, Name: row.Name, Time: leftAt + 2, Cut: row.Held})
	if d.Farewell(id, row.Ask+3); !row.Gone() {
		t.Error("her pin stays")
	}
}
