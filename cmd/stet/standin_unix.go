//go:build unix

package main

import (
	"errors"
	"os"
	"syscall"
)

// standIn gives a new file the owner and group of one that it is to replace. It fails if it cannot take that one's place.
func standIn(f *os.File, old os.FileInfo) error {
	stat := old.Sys().(*syscall.Stat_t)
	if stat.Nlink > 1 {
		return errors.New("it has hard links, which would be parted from it")
	}
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if own := info.Sys().(*syscall.Stat_t); own.Uid == stat.Uid && own.Gid == stat.Gid {
		return nil
	}
	return f.Chown(int(stat.Uid), int(stat.Gid))
}
