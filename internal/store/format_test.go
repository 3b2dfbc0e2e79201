package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/internal/wire/golden"
)

func TestFormatOfMessages(t *testing.T) {
	var all wire.Writer
	for _, v := range []verb{verbAppend, verbTrim, verbCheckpoint, verbBarrier} {
		all.Bytes(encode(v, "name", 300, 5, []byte("data")))
	}
	golden.Same(t, "messages", all)
}

func TestADirectoryOfAnotherVersionIsRefused(t *testing.T) {
	dir := t.TempDir()
	must(0, os.WriteFile(filepath.Join(dir, versionFile), []byte("99\n"), 0o600))
	if _, err := Start(patient(t), NodeConfig{Dir: dir}); !errors.Is(err, wire.ErrVersion) || len(must(os.ReadDir(dir))) != 1 {
		t.Errorf("it gave %v, and left %v", err, must(os.ReadDir(dir)))
	}
}
