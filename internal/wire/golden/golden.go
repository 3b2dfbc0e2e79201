// Package golden holds stored formats to their samples in testdata.
package golden

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stetsync/stet/internal/wire"
)

// Sample returns testdata/vN.name, for the current version N. If there is none, it saves fresh as that and fails.
func Sample(t *testing.T, name string, fresh []byte) []byte {
	t.Helper()
	file := fmt.Sprintf("testdata/v%d.%s", wire.Version, name)
	sample, err := os.ReadFile(file)
	if errors.Is(err, os.ErrNotExist) {
		sample, err = fresh, errors.Join(os.MkdirAll("testdata", 0o755), os.WriteFile(file, fresh, 0o644))
		t.Errorf("there was no %s; commit the new one", file)
	}
	if err != nil {
		t.Fatal(err)
	}
	return sample
}

// All is Sample, but also returns the samples of the earlier formats that are still read, oldest first.
func All(t *testing.T, name string, fresh []byte) (samples [][]byte) {
	t.Helper()
	for version := wire.OldestVersion; version < wire.Version; version++ {
		sample, err := os.ReadFile(fmt.Sprintf("testdata/v%d.%s", version, name))
		if err != nil {
			t.Fatal(err)
		}
		samples = append(samples, sample)
	}
	return append(samples, Sample(t, name, fresh))
}

// Same fails unless fresh is the sample, byte for byte.
func Same(t *testing.T, name string, fresh []byte) {
	t.Helper()
	if sample := Sample(t, name, fresh); !bytes.Equal(sample, fresh) {
		t.Errorf("the format of %s has changed, so wire.Version must, or else the sample if no release has that format; see docs/formats.md\nwas %x\nis  %x", name, sample, fresh)
	}
}
