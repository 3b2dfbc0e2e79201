package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/archive"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/repository"
)

// A backupSource is a backup or an archive that a command reads.
type backupSource struct {
	location, keyFile, kind string
	skipDamaged             bool
	archive                 *archive.Snapshot // nil for a backup
}

func (s *backupSource) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&s.keyFile, "key-file", "", "the private key, for an encrypted backup or archive")
	cmd.Flags().StringVar(&s.kind, "from", "", "archive or backup: which to read in a place that has both")
}

// find takes a file, an S3 object or -, or else the archive or the newest backup in a directory or under an S3 prefix.
func (s *backupSource) find(cmd *cobra.Command, given string) (err error) {
	s.location = given
	if s.kind != "" && s.kind != "archive" && s.kind != "backup" {
		return fmt.Errorf("--from must be archive or backup, not %q", s.kind)
	}
	if s.kind != "backup" {
		if s.archive, err = openArchive(cmd, given, s.keyFile, s.skipDamaged); err != nil {
			return err
		}
	}
	switch {
	case s.archive == nil && s.kind == "archive":
		return errors.New("there is no archive in " + given)
	case s.archive == nil:
		s.location, err = repository.Resolve(cmd.Context(), given)
	case s.kind == "":
		err = s.checkHasNoBackup(cmd.Context())
	}
	return err
}

// checkHasNoBackup fails if an archive's place has backups too. Either may have been given up long ago.
func (s *backupSource) checkHasNoBackup(ctx context.Context) error {
	series, err := repository.At(s.location)
	if err != nil {
		return err
	}
	entries, err := series.List(ctx)
	if len(entries) == 0 {
		return err
	}
	return fmt.Errorf("%s has both an archive, last written at %s, and backups, the newest of %s; choose with --from archive or --from backup",
		s.location, s.archive.Latest.Local().Format(time.DateTime), entries[len(entries)-1].Time.Local().Format(time.DateTime))
}

func (s *backupSource) isSecondCopy() bool { return s.archive != nil && isSecondCopy(s.location) }

// readOnce reports whether the backup comes through a pipe.
func (s *backupSource) readOnce() bool {
	info, err := os.Stat(s.location)
	return s.location == "-" || err == nil && !info.Mode().IsRegular() && s.archive == nil
}

func (s *backupSource) read(cmd *cobra.Command, doing string, f func(io.Reader, backup.Progress) (backup.Summary, error)) (backup.Summary, error) {
	in := cmd.InOrStdin()
	if s.archive != nil {
		stream := asBackup(cmd.Context(), s.archive)
		defer stream.Close()
		in = stream
	} else if s.location != "-" {
		file, err := repository.Open(cmd.Context(), s.location)
		if err != nil {
			return backup.Summary{}, err
		}
		defer file.Close()
		in = file
	}
	in, err := repository.Decrypt(in, s.keyFile)
	if err != nil {
		return backup.Summary{}, err
	}
	update, stop := showProgress(cmd, doing)
	defer stop()
	summary, err := f(in, update)
	summary.Pinned = summary.Pinned || s.archive != nil // by backup points of its own, of which its stream says nothing
	return summary, err
}
