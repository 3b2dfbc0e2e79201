package repository

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/moby/sys/mountinfo"
)

// Where a machine says what should be mounted.
var (
	fstab      = "/etc/fstab"
	mountUnits = []string{"/etc/systemd/system/*.mount", "/run/systemd/system/*.mount", "/usr/lib/systemd/system/*.mount"}
)

// isMountPoint reports whether a whole file system is mounted at a path. A directory that is bound into a container does not
// count, since that does not start without it.
func isMountPoint(dir string) bool {
	mounts, _ := mountinfo.GetMounts(mountinfo.SingleEntryFilter(realPath(dir)))
	return len(mounts) > 0 && mounts[0].Root == "/"
}

// awaitsMount reports whether something should be mounted at a path, and is not. It does not visit the other paths in the list,
// any of which may hang.
func awaitsMount(dir string) bool {
	given, _ := filepath.Abs(dir)
	dir = realPath(dir)
	for _, at := range mountPoints() {
		if at = filepath.Clean(at); at == dir || at == given {
			mounted, err := mountinfo.Mounted(dir)
			return err == nil && !mounted
		}
	}
	return false
}

// mountPoints returns those that the machine lists.
func mountPoints() (all []string) {
	list, _ := os.ReadFile(fstab)
	for line := range strings.Lines(string(list)) {
		if fields := strings.Fields(line); len(fields) >= 2 && !strings.HasPrefix(fields[0], "#") {
			all = append(all, strings.ReplaceAll(fields[1], `\040`, " "))
		}
	}
	for _, pattern := range mountUnits {
		files, _ := filepath.Glob(pattern)
		for _, file := range files {
			unit, _ := os.ReadFile(file)
			for line := range strings.Lines(string(unit)) {
				if key, at, _ := strings.Cut(line, "="); strings.TrimSpace(key) == "Where" {
					all = append(all, strings.TrimSpace(at))
				}
			}
		}
	}
	return all
}

func realPath(dir string) string {
	dir, _ = filepath.Abs(dir)
	dir, _ = filepath.EvalSymlinks(dir)
	return dir
}
