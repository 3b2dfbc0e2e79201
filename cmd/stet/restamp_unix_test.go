//go:build unix

package main

import (
	"os"
	"syscall"
	"testing"

	"github.com/stetsync/stet/internal/api/apitest"
)

func TestRestampingKeepsAFilesLinksModeAndOwner(t *testing.T) {
	d := newDesk(t)
	d.expect("export book f.md", "")
	os.Chmod("f.md", 0o640)
	os.Chown("f.md", 1234, 5678) // only root can
	os.Symlink("f.md", "soft.md")
	d.editFile("f.md", "teh", "the")
	before := apitest.Must(os.Stat("f.md"))
	d.expect("import book soft.md", "inserted")
	after := apitest.Must(os.Stat("f.md"))
	was, is := before.Sys().(*syscall.Stat_t), after.Sys().(*syscall.Stat_t)
	if os.SameFile(before, after) || after.Mode() != before.Mode() || is.Uid != was.Uid || is.Gid != was.Gid {
		t.Errorf("it was %+v, and is %+v", was, is)
	}
	if _, err := os.Readlink("soft.md"); err != nil {
		t.Error(err)
	}

	os.Link("f.md", "hard.md")
	d.editFile("f.md", "worst", "very worst")
	d.expect("import book f.md", "inserted")
	if !os.SameFile(apitest.Must(os.Stat("f.md")), apitest.Must(os.Stat("hard.md"))) {
		t.Error("the two names have parted")
	}
	d.editFile("hard.md", "best", "very best")
	d.expect("import book f.md", "5 inserted")
}
