package repository

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/lab/knownbug"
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

func TestAListedMountPointThatIsBareIsNoNewArchive(t *testing.T) {
	bare, plain := t.TempDir(), t.TempDir()
	defer func(usual string) { fstab = usual }(fstab)
	fstab = t.TempDir() + "/fstab"
	if err := os.WriteFile(fstab, []byte("#nas:/old "+plain+" nfs\n\nnas:/stet\t"+bare+"/ nfs nofail 0 0\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	list := func(dir string) error {
		objects, err := Objects(dir)
		if err == nil {
			_, err = objects.List(t.Context(), "generations")
		}
		return err
	}
	if err := list(bare); err == nil || !strings.Contains(err.Error(), "is not mounted") {
		t.Errorf("the bare mount point says %v", err)
	}
	if err := list(plain); err != nil {
		t.Error(err)
	}
}

func TestABareMountPointOfAUnitIsNoNewArchive(t *testing.T) {
	bare, units := t.TempDir(), t.TempDir()
	defer func(usual []string) { mountUnits = usual }(mountUnits)
	mountUnits = []string{units + "/*.mount"}
	if err := os.WriteFile(units+"/archive.mount", []byte("[Mount]\nWhat=nas:/stet\nWhere = "+bare+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := must(Objects(bare)).List(t.Context(), "generations"); err == nil || !strings.Contains(err.Error(), "is not mounted") {
		t.Errorf("it says %v", err)
	}
}

func TestABareMountPointThatIsNotListedIsNoNewArchive(t *testing.T) {
	knownbug.Open(t, "OT6", "it is taken for a new archive")
	point := t.TempDir() + "/archive"
	err := errors.Join(
		os.MkdirAll(point+"/generations", 0o700),                     // as release 1.2 began it
		os.Rename(point, point+"-unmounted"), os.Mkdir(point, 0o700), // as a replaced machine has it
	)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := must(Objects(point)).List(t.Context(), "generations"); err == nil {
		t.Error("it is taken for a new archive")
	}
}
