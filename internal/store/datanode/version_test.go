package datanode

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stetsync/stet/internal/wire"
)

func TestADirectoryOfAnEarlierStoreIsRefused(t *testing.T) {
	dir := t.TempDir()
	must(0, os.WriteFile(filepath.Join(dir, oldFile), []byte("1\n"), 0o600))
	if _, err := Start(patient(t), Config{Dir: dir}); !errors.Is(err, wire.ErrVersion) || len(must(os.ReadDir(dir))) != 1 {
		t.Errorf("it gave %v, and left %v", err, must(os.ReadDir(dir)))
	}
}
