//go:build linux

package e2e

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/lab/rig"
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

func TestAStoreRestartsWhileItsArchiveIsOutOfReach(t *testing.T) {
	t.Parallel()
	knownbug.Open(t, "KN143", "until the archive is back")
	s := startDoomed(t, "unmounted")
	eventually(t, "a book is archived", func() bool {
		return s.isArchived(t.Context(), "PUT", manuscriptPath("book")+"/content?force=true", "A poem.")
	})
	rig.Kill(s.Nodes()...)
	s.setFault(true)
	s.Start(s.Nodes()...)
	var said []byte
	isWithheld := func() bool { return strings.Contains(string(said), "there is no directory") }
	eventually(t, "a node is ready, or has missed the archive", func() bool {
		response, err := http.Get("http://" + s.Stores[0].HTTP + "/readyz")
		if err != nil {
			return false
		}
		defer response.Body.Close()
		said, _ = io.ReadAll(response.Body)
		return response.StatusCode == http.StatusOK || isWithheld()
	})
	s.setFault(false)
	if check(t, s.Ready(s.Nodes()...)); isWithheld() {
		t.Errorf("until the archive is back, the store serves nothing: %s", said)
	}
}
