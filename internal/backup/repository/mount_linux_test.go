package repository

import (
	"strings"
	"testing"
)

func TestNoArchiveIsBegunAtAMountPoint(t *testing.T) {
	objects, err := Objects("/proc") // every machine has it, and nothing can be made there
	if err == nil {
		err = objects.Put(t.Context(), "generations/first", nil)
	}
	if err == nil || !strings.Contains(err.Error(), "is a mount point") {
		t.Errorf("it says %v", err)
	}
}
