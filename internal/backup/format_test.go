package backup_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/internal/wire/golden"
)

// A backup has random ids and the time in it, so the sample is only read.
func TestFormatOfABackup(t *testing.T) {
	s, fresh, _ := small(t)
	b, stores := golden.Sample(t, "backup", fresh), memory(1)
	restore(t, b, stores, 2)
	s.Start(server.Config{Stores: stores, Partitions: 2})
	if got := s.Do(200, s.Admin, "GET", "manuscripts/book0/content", ""); got != "A **first** draft.\n" {
		t.Errorf("got %q", got)
	}
	s.Do(404, s.Admin, "GET", "manuscripts/book5", "")
	if got := apitest.JSON[map[string][]struct{ Subject string }](s.Do(200, s.Admin, "GET", "revocations", "")); len(got["revocations"]) != 1 || got["revocations"][0].Subject != "ann" {
		t.Errorf("the revocations are %v", got)
	}

	b[bytes.IndexByte(b, '\n')-1]++
	if _, err := backup.Check(s.Ctx, bytes.NewReader(b), false, quiet); !errors.Is(err, wire.ErrVersion) {
		t.Errorf("a backup of another version: %v", err)
	}
}
