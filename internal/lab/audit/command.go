//go:build linux

// Package audit puts a real cluster and real laptops through faults, records what the laptops do, send and are told,
// and checks that record by audit/rules.md. It was written from the documents, and shares no logic with Stet.
package audit

import (
	"context"
	"encoding/json"
	"errors"
	"log"
	"os"
	"path/filepath"
	"runtime"

	"github.com/spf13/cobra"
)

type options struct {
	stet, record, web, laptop string
	seed                      uint64
	rate, restores, replicas  int
	keep, operate, recovery   bool
	publisher, archive, zones bool
	cold                      bool
	storeFlags                []string
	losses, jobs              int
	bucket, faults            string
}

// Command returns the command stetlab audit. By default it audits the binary stet.
func Command(stet string) *cobra.Command {
	var o options
	cmd := &cobra.Command{
		Use:   "audit",
		Short: "Run a cluster under faults, and judge it with a checker that shares no code with it",
		Long:  "See audit/README.md. It needs Linux, but no privileges.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			context.AfterFunc(cmd.Context(), func() { log.Fatal("interrupted") })
			return o.audit()
		},
	}
	f := cmd.Flags()
	f.StringVar(&o.stet, "stet", stet, "the binary to audit")
	f.Uint64Var(&o.seed, "seed", 1, "decides the faults and the typing, though not how real processes interleave")
	f.IntVar(&o.rate, "rate", 100, "edits a second on each of 16 laptops")
	f.StringVar(&o.record, "check", "", "only check this record")
	f.BoolVar(&o.keep, "keep", false, "keep the record, logs and disks even if all is well")
	f.StringVar(&o.web, "web", "", "the JavaScript package's directory, built; with it, browsers write too")
	f.StringVar(&o.faults, "faults", "", "instead of the nodes' usual faults, inject each whose name matches this regular expression")
	f.BoolVar(&o.operate, "operate", false, "also back up, grow, leave and delete manuscripts, fill a laptop's disk, and probe security")
	f.IntVar(&o.replicas, "members", 0, "have so many replicas (3 or 5), and replace every store node while nodes fail")
	f.BoolVar(&o.zones, "zones", false, "have six store nodes in three zones; whole zones fail, and dead nodes are healed")
	f.BoolVar(&o.recovery, "recovery", false, "instead, lose the cluster once and restore it; all must come back exactly")
	f.BoolVar(&o.publisher, "publisher", false, "instead, attack sign-in, the access hook, roles, limits, expiring pins and imports")
	f.IntVar(&o.restores, "restores", 0, "instead, take the cluster back in time so many times")
	f.BoolVar(&o.archive, "archive", false, "give the store an archive")
	f.BoolVar(&o.cold, "cold", false, "likewise, and have every manuscript's pins go cold almost at once")
	f.StringVar(&o.bucket, "bucket", "", "put the archive under this s3:// location, and not in a directory")
	f.IntVar(&o.losses, "losses", 0, "instead, make so many runs that lose every disk at a random moment, and restore the archive")
	f.IntVar(&o.jobs, "jobs", max(1, runtime.NumCPU()/3), "how many of those runs are made at a time")
	f.StringArrayVar(&o.storeFlags, "store-flag", nil, "give the store nodes this flag too (may be given several times)")
	f.StringVar(&o.laptop, "laptop", "", "run as one laptop (used by the audit itself)")
	return cmd
}

// archiveOf returns where the run in a directory has its archive, if it has one.
func (o options) archiveOf(dir string) string {
	switch {
	case o.bucket != "":
		return o.bucket + "/" + filepath.Base(dir)
	case o.archive || o.cold || o.losses > 0:
		return dir + "/archive"
	}
	return ""
}

func (o options) audit() error {
	log.SetFlags(log.Ltime)
	if o.laptop != "" {
		var j job
		sure(json.Unmarshal([]byte(o.laptop), &j))
		runLaptop(j)
	}
	if o.losses > 1 {
		return o.manyLosses()
	}
	dir := ""
	if o.record == "" {
		dir = must(os.MkdirTemp("", "stet-audit-"))
		log.Print("seed ", o.seed, " in ", dir)
		g := newAuditor(o, dir)
		switch {
		case o.losses == 1:
			runLoss(g, o.rate, o.cold)
		case o.publisher:
			runPublisher(g)
		case o.recovery:
			runRecovery(g, o.rate, o.web)
		case o.restores > 0:
			runRestores(g, o.rate, o.restores)
		default:
			run(g, o)
		}
		o.record = dir + "/record.jsonl"
	}
	if !report(readRecord(o.record)) {
		return errors.New("FAILED: " + o.record)
	}
	log.Print("passed")
	if o.keep {
		return nil
	}
	return os.RemoveAll(dir)
}
