package backup_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/internal/wire/golden"
)

// A backup has random ids and the time in it, so the sample is only read.
func TestFormatOfABackup(t *testing.T) {
	s, fresh, _ := small(t)
	for _, b := range golden.All(t, "backup", fresh) {
		st := memory()
		restore(t, b, st, 2)
		s.Start(server.Config{Store: st, Partitions: 2})
		if got := s.Do(200, s.Admin, "GET", "manuscripts/book0/content", ""); got != "A **first** draft.\n" {
			t.Errorf("got %q", got)
		}
		s.Do(404, s.Admin, "GET", "manuscripts/book5", "")
		if got := apitest.JSON[map[string][]struct{ Subject string }](s.Do(200, s.Admin, "GET", "revocations", "")); len(got["revocations"]) != 1 || got["revocations"][0].Subject != "ann" {
			t.Errorf("the revocations are %v", got)
		}
	}
}

func TestABackupOfAnotherVersionIsRefusedAndNothingIsWritten(t *testing.T) {
	later := fmt.Appendf(nil, "stet backup %d\n", wire.Version+1)
	for _, b := range [][]byte{apitest.Must(os.ReadFile("testdata/v1.backup")), later} {
		st := memory()
		if _, err := backup.Restore(t.Context(), bytes.NewReader(b), into(st, 1), quiet); !errors.Is(err, wire.ErrVersion) {
			t.Errorf("%.14q: %v", b, err)
		}
		if names := apitest.Must(st.List(t.Context(), store.Setting)); len(names) > 0 {
			t.Errorf("%.14q: the store now has %v", b, names)
		}
	}
}
