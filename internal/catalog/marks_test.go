package catalog

import (
	"reflect"
	"testing"

	"github.com/stetsync/stet/internal/manuscriptlog"
)

func FuzzMarksAndDeferrals(f *testing.F) {
	f.Add(Marks{Live: manuscriptlog.Marks{{ID: 1 << 51, Time: 2}, {ID: 3, Archive: true, Complete: true}}, Sealed: []byte("manifest")}.encode())
	f.Add(Deferral{AfterRecovery, []string{"novel", "notes"}}.encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if marks, err := decodeMarks(b); err == nil {
			if again, err := decodeMarks(marks.encode()); err != nil || !reflect.DeepEqual(again, marks) {
				t.Errorf("%+v reads back as %+v: %v", marks, again, err)
			}
		}
		if d, err := decodeDeferral(b); err == nil {
			if again, err := decodeDeferral(d.encode()); err != nil || !reflect.DeepEqual(again, d) {
				t.Errorf("%+v reads back as %+v: %v", d, again, err)
			}
		}
	})
}
