package repository

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/moby/sys/mountinfo"
)

// fstab is the machine's list of what should be mounted.
var fstab = "/etc/fstab"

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
	list, _ := os.ReadFile(fstab)
	for line := range strings.Lines(string(list)) {
		fields := strings.Fields(line)
		if len(fields) < 2 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		if at := filepath.Clean(strings.ReplaceAll(fields[1], `\040`, " ")); at == dir || at == given {
			mounted, err := mountinfo.Mounted(dir)
			return err == nil && !mounted
		}
	}
	return false
}

func realPath(dir string) string {
	dir, _ = filepath.Abs(dir)
	dir, _ = filepath.EvalSymlinks(dir)
	return dir
}
