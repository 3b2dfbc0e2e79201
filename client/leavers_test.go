package client_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestWritesThroughTheAPILeaveNoPinsAfterABackup(t *testing.T) {
	s, ann := writtenNovel(t)
	s.backUp()
	for stage := range 3 {
		s.cut(ann)
		s.Do(204, s.Admin, "PATCH", "manuscripts/novel", fmt.Sprintf(`{"metadata":{"stage":"%d"}}`, stage))
	}
	if state := s.Do(200, s.Admin, "GET", "manuscripts/novel", ""); strings.Contains(state, "backup/leavers") {
		t.Errorf("cuts are kept for the API: %s", state)
	}
}
