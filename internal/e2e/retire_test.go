//go:build linux

package e2e

import (
	"encoding/json"
	"testing"

	"github.com/stetsync/stet/internal/api"
)

func TestRetiringBySubjectLeavesTheBackupsPin(t *testing.T) {
	t.Parallel()
	s := startLoneStore(t)
	ann := s.writer("novel")
	ann.add(firstDraft)
	check(t, ann.laptop.Close())
	s.run("backup", s.Path("backup.stet"))

	for _, subject := range []string{"backup", "ops"} { // ops is the laptop's, and made the backup
		s.run("retire", "--subject", subject)
	}
	var m api.Manuscript
	check(t, json.Unmarshal([]byte(s.run("stat", "novel", "--json")), &m))
	if len(m.Pins) != 1 || m.Pins[0].Name != "backup" {
		t.Errorf("the pins are %+v", m.Pins)
	}
}
