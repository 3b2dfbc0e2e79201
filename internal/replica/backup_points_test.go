package replica

import (
	"slices"
	"testing"

	"github.com/stetsync/stet/internal/manuscriptlog"
)

// The archive that was restored stays the one to restore until a pass is complete, and the lost log knows nothing of its new point.
func TestAnAdoptionKeepsTheRestoredCutForThePoints(t *testing.T) {
	t.Parallel()
	s := newRestored(t)
	host, restored := &s.service.Host, s.service.Ledger().Newest().Cut
	*host.BackupPoints = manuscriptlog.BackupPoints{{ID: manuscriptlog.BackupPointID(1 << 20), Archive: true, Complete: true}}
	s.ok(s.sync(s.bob))
	s.ok(s.sync(s.ann))
	host.LastRestore.Recovering = false
	s.ok(s.service.Cut())

	l := s.service.Ledger()
	if archived, _ := s.service.Owner().ArchivedCut(); l.Adopted == 0 || archived != restored || !slices.Contains(l.Kept(), restored) {
		t.Errorf("cut %d was restored. The archive is said to have %d, and %v are kept", restored, archived, l.Kept())
	}
	if lost := l.Member(manuscriptlog.BackupID); lost.ID == 0 || !lost.Gone() {
		t.Errorf("the row of the lost log's mark is %+v", lost)
	}
}
