//go:build unix

package rig

import (
	"io/fs"
	"os"
	"path/filepath"
)

// CopyDisk pauses a process and copies its disk to a new directory, as a snapshot of its volume would. It stays paused.
func (p *Process) CopyDisk(to string) error {
	Pause(p)
	return os.CopyFS(to, os.DirFS(p.Dir))
}

// SwapDisk replaces the disk of a process that is down by another directory, or for "", by an empty one.
func (p *Process) SwapDisk(with string) error {
	if err := os.RemoveAll(p.Dir); err != nil || with == "" {
		return err
	}
	return os.Rename(with, p.Dir)
}

// Damage lets spoil change the bytes of each file on a process's disk. Only the bytes that it changes are written
// back, in place, so the process may be running.
func (p *Process) Damage(spoil func(file []byte)) error {
	return filepath.WalkDir(p.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			err = damageFile(path, spoil)
		}
		if os.IsNotExist(err) && path != p.Dir {
			return nil // the process has removed it
		}
		return err
	})
}

func damageFile(path string, spoil func([]byte)) error {
	before, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	after := append([]byte(nil), before...)
	spoil(after)
	for i := range after {
		if after[i] != before[i] {
			if _, err := f.WriteAt(after[i:i+1], int64(i)); err != nil {
				return err
			}
		}
	}
	return nil
}
