package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/archive"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/durable"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/datanode"
	"github.com/stetsync/stet/internal/witness"
)

// startWitness compares a node's store with its archive whenever that is needed, until stop is called. The node must be Witnessed.
func (o *serverOptions) startWitness(node *datanode.Node, trustDisk bool, onRefusal func(error)) (stop func()) {
	h := &host.Host{Env: host.Real(nil), Store: node.Client(), Log: o.Logger, Addr: node.Addr()}
	if o.Archive != nil {
		o.Archive.Peers = archive.MeetPeers(h, *o.Archive, func(ctx context.Context) (int, error) { return countInService(ctx, node) })
		(&witness.Witness{
			Host: h, Archive: *o.Archive, Trusted: trustDisk, OnRefusal: onRefusal,
			Node: func() witness.Node { return node.Core() },
			Shipping: func() []archive.Status {
				if s := o.owner.Load(); s != nil {
					return s.Archiver.Status()
				}
				return nil
			},
		}).Start()
	}
	return h.Stop
}

func countInService(ctx context.Context, node *datanode.Node) (n int, _ error) {
	layout, err := node.Client().Layout(ctx)
	if err != nil {
		return 0, err
	}
	for _, member := range layout.Nodes {
		if !member.Removed && !member.Absent {
			n++
		}
	}
	return n, nil
}

// noArchive is the value of --archive with which a store goes on without the one that it has had.
const noArchive = "none"

func forgottenArchive(location string) error {
	return fmt.Errorf("this store has an archive: give --archive %s, or --archive %s to do without it", location, noArchive)
}

// rememberArchive keeps a node from starting if its command line has merely lost the flag. It would serve old disks, and confirm
// deletions that a restore undoes. The store cannot be asked without serving, so a file in the node's directory has the location.
func (o *serverOptions) rememberArchive(dir string) error {
	o.GaveUpArchive = o.archive.location == noArchive
	path := filepath.Join(dir, archivedAt)
	had, err := os.ReadFile(path)
	switch hasHad := err == nil; {
	case !hasHad && !errors.Is(err, fs.ErrNotExist):
		return err
	case hasHad && o.archive.location == noArchive:
		return os.Remove(path)
	case hasHad && o.Archive == nil:
		return forgottenArchive(string(had))
	case o.Archive == nil || string(had) == o.Archive.Location:
		return nil
	}
	if err := noteArchive(dir, o.Archive.Location); err != nil {
		o.Logger.Warn("the archive's location cannot be noted", "error", err) // a node must start on a full disk
	}
	return nil
}

const archivedAt = "archived-at"

func noteArchive(dir, location string) error {
	return cmp.Or(durable.MakeDir(dir), os.WriteFile(filepath.Join(dir, archivedAt), []byte(location), 0o600), durable.SyncDir(dir))
}

// peerPatience is how long an empty node with no --archive looks for a cluster that exists already.
const peerPatience = 10 * time.Second

// checkArchiveChosen keeps a cluster from being founded with no archive by an oversight. An empty node with no --archive does not
// listen until another has answered, so any that does has data or has the flag.
func (o *storeOptions) checkArchiveChosen(ctx context.Context) error {
	if o.archive.location != "" || len(o.node.Join) > 0 || datanode.HasData(o.node.Dir) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, peerPatience)
	defer cancel()
	var asking sync.WaitGroup
	var exists atomic.Bool
	for i, peer := range o.node.Peers {
		if i == o.node.Index {
			continue
		}
		asking.Go(func() {
			if client, err := datanode.Dial(ctx, []string{peer}, o.secret); err == nil {
				client.Close()
				exists.Store(true)
				cancel()
			}
		})
	}
	if asking.Wait(); exists.Load() {
		return nil
	}
	return fmt.Errorf("this node is empty, and no peer answers. To found a cluster, give every node --archive with s3://BUCKET/PREFIX "+
		"or a directory that they share; or --archive %s, if losing the disks may cost all since the last backup", noArchive)
}

// checkArchiveNotForgotten is for a node that is new to a store with an archive, and keeps it from owning anything.
func (o *serverOptions) checkArchiveNotForgotten(ctx context.Context) error {
	if o.archive.location != "" {
		return nil
	}
	location, err := archive.LastLocation(ctx, o.Store)
	if location != "" && location != archive.SecondCopy {
		return forgottenArchive(location)
	}
	return err
}

// awaitWitness returns once the store answers, and meanwhile logs any reason that it gives for not doing so.
func (o *serverOptions) awaitWitness(ctx context.Context) {
	for told := ""; ctx.Err() == nil; {
		soon, cancel := context.WithTimeout(ctx, 3*time.Second)
		err := catalog.CheckUsed(soon, o.Store)
		if cancel(); !errors.Is(err, context.DeadlineExceeded) {
			return
		} else if errors.Is(err, store.ErrWithheld) && err.Error() != told {
			told = err.Error()
			o.Logger.Error("waiting for the store", "why", err)
		}
	}
}
