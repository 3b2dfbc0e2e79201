//go:build linux

package e2e

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/manuscriptlog"
)

func TestTheNewestBackupOfAColdBookIsRestoredExactly(t *testing.T) {
	knownbug.Open(t, "KN134", "the restore is inexact")
	s := startColdScene(t, 0)
	s.run("backup", s.Path("backup"))
	check(t, s.ann.Insert(1, "Later. "))
	eventually(t, "the backup's pin is cold", func() bool {
		s.chill()
		return ledgerIn(t, s.ann.Manuscript).Member(manuscriptlog.BackupID).Gone()
	})
	if said := s.restoreFile(s.Path("backup"), "--take-over", "--replace-archive"); strings.Contains(said, "merged by paragraphs") {
		t.Error("the restore is inexact:", said)
	}
}
