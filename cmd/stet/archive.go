package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/stetsync/stet/internal/archive"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/repository"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

// archiveOptions are those with which an owner ships to an archive.
type archiveOptions struct {
	location  string
	encryptTo []string
}

func (o *archiveOptions) register(f *pflag.FlagSet) {
	f.StringVar(&o.location, "archive", "", "copy all that is saved, each second, to s3://BUCKET/PREFIX or to an existing directory that every node shares; none does without")
	// --archive-encrypt-to keeps the text from whoever can read the archive. It is off because it needs your key, without
	// which nothing can be restored. Turn it on unless the archive is as private as the disks. See journal/archive.md.
	f.StringArrayVar(&o.encryptTo, "archive-encrypt-to", nil, "encrypt the archive to this public key, from \"stet backup-key\" (may be given several times)")
}

// config returns nil if there is to be no archive.
func (o *archiveOptions) config() (_ *archive.Config, err error) {
	if o.location == "" || o.location == noArchive {
		if len(o.encryptTo) > 0 {
			err = errors.New("--archive-encrypt-to needs --archive")
		}
		return nil, err
	}
	cfg, err := archiveAt(o.location, o.encryptTo)
	return &cfg, err
}

func archiveAt(location string, keys []string) (cfg archive.Config, err error) {
	cfg = archive.Config{Location: strings.TrimSuffix(location, "/"), Open: archiveAt}
	if cfg.Lock, err = repository.Lock(keys); err == nil {
		cfg.Objects, err = repository.Objects(location)
	}
	return cfg, err
}

// flushArchive has a store node that is stopping archive its last changes. Its peers may be doing the same, and need it for
// their quorums, so it stays for a moment even if it has none.
func flushArchive(s *server.Server, hasPeers bool) {
	if s.Archiver == nil {
		return
	}
	moment := time.After(archive.DefaultEvery)
	if s.Archiver.Flush(); hasPeers {
		<-moment
	}
}

// openArchive returns nil if a location holds no archive.
func openArchive(cmd *cobra.Command, location, keyFile string, skipDamaged bool) (*archive.Snapshot, error) {
	if !repository.Is(location) {
		return nil, nil
	}
	objects, err := repository.Objects(location)
	if err != nil {
		return nil, err
	}
	if exists, err := archive.Exists(cmd.Context(), objects); err != nil {
		return nil, fmt.Errorf("listing %s: %w", location, err)
	} else if !exists {
		return nil, nil
	}
	unlock, err := repository.Unlock(keyFile)
	if err != nil {
		return nil, err
	}
	var onDamage func(archive.Damage)
	if skipDamaged {
		onDamage = warnOfDamage(cmd.ErrOrStderr())
	}
	snapshot, err := archive.OpenDamaged(cmd.Context(), objects, unlock, onDamage)
	if errors.Is(err, archive.ErrLocked) {
		return nil, fmt.Errorf("%w; name the file with its private key by --key-file", err)
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", location, err)
	}
	for _, g := range snapshot.Unfinished {
		fmt.Fprintf(cmd.ErrOrStderr(), "Warning: a later store began generation %v of the archive, but has not finished its first upload. "+
			"What it saved is not in generation %v, which is being read.\n", g, snapshot.Generation)
	}
	return snapshot, nil
}

// warnOfDamage returns a function that says each thing once.
func warnOfDamage(out io.Writer) func(archive.Damage) {
	var mu sync.Mutex
	said := map[string]bool{}
	return func(d archive.Damage) {
		mu.Lock()
		defer mu.Unlock()
		if cost := costOf(d); !said[cost] {
			said[cost] = true
			fmt.Fprintf(out, "Warning: %v. So %s.\n", d.Err, cost)
		}
	}
}

func costOf(d archive.Damage) string {
	const revocations = "some revoked tokens may work again: before you start a server, repeat the restore with --revocations, or use a new secret"
	manuscript, _, _ := strings.Cut(d.Log.Name, "\x00")
	switch {
	case !d.AsOf.IsZero():
		return fmt.Sprintf("partition %d is as of %s. Manuscripts that were made later are left out, and these may lack their last edits or their deletion: %q. Also, %s",
			d.Partition, d.AsOf.Local().Format(time.DateTime), d.Affected, revocations)
	case d.Log == store.Log{}:
		return fmt.Sprintf("every manuscript of partition %d is left out, and their names are not known. Also, %s", d.Partition, revocations)
	case d.Log == backup.Revocations:
		return revocations
	case d.Log.Kind == store.Partition:
		return fmt.Sprintf("manuscripts that had only just been made may be left out, and these may lack their last edits or their deletion: %q", d.Affected)
	case d.Log.Kind == store.Setting:
		return fmt.Sprintf("the setting %q may be out of date", d.Log.Name)
	}
	return fmt.Sprintf("%v %q is left out", d.Log.Kind, manuscript)
}

// asBackup returns an archive's contents as a backup's stream.
func asBackup(ctx context.Context, snapshot *archive.Snapshot) io.ReadCloser {
	in, out := io.Pipe()
	go func() { out.CloseWithError(snapshot.WriteBackup(ctx, out)) }()
	return in
}

// A store that was filled from a backup file may not use an archive that holds something else. So that an operator learns this
// before the restore and not after it, nodes say whether they have such an archive. For a store that is to take one over, the
// question names the generation that it is filled from.
const (
	archiveQuestion, archiveAnswer = "archive?", "archive"
	archivePatience                = 30 * time.Second
)

// tellOfArchive answers askForArchive until stop is called.
func tellOfArchive(ctx context.Context, st store.Store, cfg *archive.Config) (stop func()) {
	return st.Listen(archiveQuestion, func(question []byte) {
		from := string(question)
		go func() {
			ctx, cancel := context.WithTimeout(ctx, archivePatience/2)
			defer cancel()
			var location string
			if cfg != nil {
				if isTaken, _ := archive.IsAnothers(ctx, cfg.Objects, from); isTaken {
					location = cfg.Location
				}
			}
			st.Announce(archiveAnswer, []byte(location))
		}()
	})
}

// askForArchive returns where the store's nodes have an archive that archive.IsAnothers; or "" if they have none, or do not say.
func askForArchive(ctx context.Context, st store.Store, from string) string {
	answers := make(chan string, 1)
	defer st.Listen(archiveAnswer, func(location []byte) {
		select {
		case answers <- string(location):
		default:
		}
	})()
	for began := time.Now(); time.Since(began) < archivePatience && ctx.Err() == nil; {
		st.Announce(archiveQuestion, []byte(from))
		select {
		case location := <-answers:
			return location
		case <-time.After(250 * time.Millisecond):
		}
	}
	return ""
}
