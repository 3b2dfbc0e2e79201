package manuscriptlog

import (
	"fmt"
	"testing"

	"github.com/stetsync/stet/text"
)

func TestARetiredWritersRowOutlastsManyCallsAndVisitors(t *testing.T) {
	for _, spares := range []bool{false, true} { // a cut of an earlier release must forget as it did
		l := NewLedger()
		gone := func(name string, last text.Stamp) {
			l.Members = append(l.Members, Member{ID: uint64(len(l.Members)+1) << 40, Name: name, Held: NoCut, Granted: NoCut, Count: 7, Last: last})
		}
		gone("ann/desk", text.Stamp{Tick: 1})
		for i := range 500 {
			gone("ann/"+Importer, text.Stamp{Tick: 1})
			gone(fmt.Sprint("visitor", i), text.Stamp{})
		}
		if err := l.Apply(&Entry{Kind: Cut, SparesWriters: spares}); err != nil {
			t.Fatal(err)
		}
		if kept := l.Member(1<<40).Count == 7; kept != spares || len(l.Members) > keptGone+1 {
			t.Errorf("sparing writers is %v: her row is kept is %v, among %d", spares, kept, len(l.Members))
		}
	}
}
