package api_test

import (
	"testing"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/link"
)

// Only a cut erases deleted text.
func TestABookIsCutDuringARecovery(t *testing.T) {
	knownbug.Open(t, "KN155", "there was no cut")
	s := start(t, 1)
	s.Do(200, s.Admin, "PUT", "manuscripts/novel/content", "A poem.")
	backUpSite(s)()
	s.Do(200, s.Admin, "PUT", "manuscripts/novel/content?force=true", "A poem. A secret.")
	s.Do(200, s.Admin, "PUT", "manuscripts/novel/content?force=true", "A poem.")
	deleted := apitest.Must(s.Servers[0].Call(s.Ctx, "novel", link.Stat, 0)).Ledger.Index
	_, err := s.Servers[0].Call(s.Ctx, "novel", link.Cut, 0)
	if apitest.Must(s.Servers[0].Call(s.Ctx, "novel", link.Stat, 0)).Ledger.Checkpoint < deleted {
		t.Errorf("there was no cut: %v", err)
	}
}
