package owner

import (
	"testing"

	"github.com/stetsync/stet/internal/manuscriptlog"
)

func TestOnlyAnImportsPinExpiresUnasked(t *testing.T) {
	const day = 24 * 60 * 60
	o, err := New(manuscriptlog.NewLedger(), manuscriptlog.Segment{}, nil, 1, newHost())
	if err != nil {
		t.Fatal(err)
	}
	const laptop, anImport = 1 << 40, 2 << 40
	o.log(&manuscriptlog.Entry{Kind: manuscriptlog.Grant, ID: laptop, Number: 1, Name: "ann/laptop", Time: day})
	o.log(&manuscriptlog.Entry{Kind: manuscriptlog.Grant, ID: anImport, Number: 1, Name: "ann/" + Importer, Time: day})
	if o.ExpirePins(day+10*60, 0) > 0 {
		t.Error("a pin has expired within the time that an import may take")
	}
	if o.ExpirePins(day+60*60, 0) != 1 || !o.ledger.Member(anImport).Gone() {
		t.Errorf("the members are %+v", o.ledger.Members)
	}
}
