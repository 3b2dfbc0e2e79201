package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/stetsync/stet/internal/archive"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/datanode"
	"github.com/stetsync/stet/internal/witness"
)

// startWitness compares a node's store with its archive whenever that is needed, until stop is called. The node must be Witnessed.
func (o *serverOptions) startWitness(node *datanode.Node, trustDisk bool, onRefusal func(error)) (stop func()) {
	h := &host.Host{Env: host.Real(nil), Store: node.Client(), Log: o.Logger}
	if o.Archive != nil {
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

// noArchive is the value of --archive with which a store goes on without the one that it has had.
const noArchive = "none"

// checkArchiveNotForgotten keeps a node from owning anything if its command line has merely lost the flag. It would serve old disks,
// and confirm deletions that a restore undoes.
func (o *serverOptions) checkArchiveNotForgotten(ctx context.Context) error {
	if o.archive.location != "" {
		return nil
	}
	location, err := archive.LastLocation(ctx, o.Store)
	if location != "" {
		return fmt.Errorf("this store has an archive: give --archive %s, or --archive %s to do without it", location, noArchive)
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
