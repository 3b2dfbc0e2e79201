package catalog

import (
	"reflect"
	"testing"

	"github.com/stetsync/stet/internal/manuscriptlog"
)

func FuzzPointsAndDeferrals(f *testing.F) {
	f.Add(BackupPoints{Live: manuscriptlog.BackupPoints{{ID: 1 << 51, Time: 2}, {ID: 3, Archive: true, Complete: true}}, Sealed: []byte("manifest")}.encode())
	f.Add(Deferral{AfterRecovery, []string{"novel", "notes"}}.encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if points, err := decodePoints(b); err == nil {
			if again, err := decodePoints(points.encode()); err != nil || !reflect.DeepEqual(again, points) {
				t.Errorf("%+v reads back as %+v: %v", points, again, err)
			}
		}
		if d, err := decodeDeferral(b); err == nil {
			if again, err := decodeDeferral(d.encode()); err != nil || !reflect.DeepEqual(again, d) {
				t.Errorf("%+v reads back as %+v: %v", d, again, err)
			}
		}
	})
}
