package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/datanode"
	"github.com/stetsync/stet/internal/store/raftstore"
)

type restoreOptions struct {
	source      backupSource
	stores      storeFlags
	recovery    time.Duration
	dir         string
	partitions  int
	revocations []string // files
	check, json bool

	takeOver, replaceArchive, noRevocations bool
}

func init() {
	var o restoreOptions
	cmd := &cobra.Command{
		Use:   "restore ARCHIVE|BACKUP (--stores STORES | --data DIR | --check)",
		Short: "Restore an archive or a backup into empty stores",
		Long: "Fill new, empty stores from an archive, in a directory or at s3://BUCKET/PREFIX; or from a backup: a file, the\n" +
			"newest in such a place, or - for the standard input. Servers refuse to start on them until it has finished. If it\n" +
			"is interrupted, run it again. Use the old secret, so that tokens stay valid.\n\n" +
			"A recovery then begins, in which laptops that are ahead of the backup bring back what they hold, and no dead\n" +
			"text is discarded. \"stet recovery\" shows how far it has got, and ends it.",
		Example: "  stet restore s3://books/archive --take-over --stores d:7400,e:7400,f:7400 --secret-file secret\n" +
			"  stet restore monday.stet --revocations server.log --stores d:7400,e:7400,f:7400 --secret-file secret\n" +
			"  stet restore s3://books/nightly --key-file backup.key --no-revocations --data data",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return o.run(cmd, args[0]) },
	}
	o.stores.register(cmd)
	o.source.register(cmd)
	f := cmd.Flags()
	f.DurationVar(&o.recovery, "recovery", backup.DefaultRecovery, "how long to wait for laptops; 0 if the backup lacks nothing")
	f.StringVar(&o.dir, "data", "", "a new directory for \"stet serve\"")
	f.IntVar(&o.partitions, "partitions", 0, "with --data, how many it is to have (default: 4)")
	f.StringArrayVar(&o.revocations, "revocations", nil, "a server's log, or the output of \"stet revoke --list --json\": repeat the revocations in it (may be given several times)")
	f.BoolVar(&o.noRevocations, "no-revocations", false, "restore a backup without them, so that any token which was revoked since works again")
	// --take-over is off because a drill must leave the real cluster's archive alone. See journal/one-writer.md.
	f.BoolVar(&o.takeOver, "take-over", false, "the old cluster is stopped for good, so the restored one may write to its archive; never for a drill")
	// --replace-archive lets a cluster go back in time to a backup. It is off because that discards all that the archive has
	// had since. Give it when going back is the purpose. Nothing was measured. See journal/archive.md.
	f.BoolVar(&o.replaceArchive, "replace-archive", false, "with --take-over, let a backup replace what the archive holds, which may be newer")
	// --skip-damaged keeps one lost object from costing a whole archive. It is off because what it leaves out is lost, unless
	// laptops or a backup have it. Give it if the object cannot be brought back. Nothing was measured. See journal/archive.md.
	f.BoolVar(&o.source.skipDamaged, "skip-damaged", false, "leave out, and name, whatever was in an archive's damaged or missing objects")
	f.BoolVar(&o.check, "check", false, "restore nothing: only verify the backup and replay each manuscript")
	f.BoolVar(&o.json, "json", false, "print JSON")
	cmd.MarkFlagsOneRequired("stores", "data", "check")
	cmd.MarkFlagsMutuallyExclusive("stores", "data", "check")
	cmd.MarkFlagsMutuallyExclusive("stores", "partitions")
	cmd.MarkFlagsMutuallyExclusive("revocations", "no-revocations")
	root.AddCommand(cmd)
}

func (o *restoreOptions) run(cmd *cobra.Command, path string) error {
	if err := o.source.find(cmd, path); err != nil {
		return err
	}
	if o.source.skipDamaged && o.source.archive == nil {
		return errors.New("--skip-damaged is for an archive; `stet extract` reads a damaged backup as far as it can")
	}
	if a := o.source.archive; a != nil && a.Latest.After(a.Time) {
		fmt.Fprintf(cmd.ErrOrStderr(), "The archive's partitions were last written between %s and %s. One that has nothing new is not written,\n"+
			"so it lacks edits from between those times only if it was failing or behind.\n", a.Time.Local().Format(time.DateTime), a.Latest.Local().Format(time.DateTime))
	}
	if err := o.checkConsent(); err != nil {
		return err
	}
	revocations, err := readRevocations(o.revocations)
	if err != nil {
		return err
	}
	// A file is verified first, so that a damaged one leaves the stores empty and fit for another.
	if o.check || !o.source.readOnce() {
		var found backup.Findings
		s, err := o.source.read(cmd, "verifying", func(in io.Reader, update backup.Progress) (s backup.Summary, err error) {
			s, found, err = backup.Check(cmd.Context(), in, true, update)
			return s, err
		})
		if err == nil {
			err = reportFindings(cmd.ErrOrStderr(), found)
		}
		if errors.Is(err, errUnreadable) && !o.check { // one manuscript must not keep all the others from coming back
			fmt.Fprintf(cmd.ErrOrStderr(), "Warning: %v\nThe rest is being restored. `stet extract` may find those in an older backup.\n", err)
		} else if err != nil {
			return err
		} else if o.check {
			return printSummary(cmd.OutOrStdout(), o.json, "Verified", o.source.location, s)
		}
	}
	ctx := store.Unwitnessed(cmd.Context()) // empty stores that have an archive serve nobody else
	var client *raftstore.Client
	if o.dir == "" {
		var err error
		if client, err = o.stores.dial(cmd); err != nil {
			return err
		}
	} else {
		node, err := o.startNode(ctx, cmd)
		if err != nil {
			return err
		}
		defer node.Close()
		client = node.Client()
	}
	layout, err := client.Layout(ctx)
	if err != nil {
		return err
	}
	to := backup.Target{Store: client, Partitions: len(layout.Homes), Recovery: o.recovery, Revoke: revocations}
	to.Archived, to.BeforeFinish = o.source.archive != nil && !o.source.isSecondCopy(), o.settleArchive
	if err := o.checkArchiveIsFree(ctx, client); err != nil {
		return err
	}
	to.Now = func(ctx context.Context) time.Time {
		now := time.Now()
		if o.dir == "" { // the store's nodes tell the time while they wait for a restore
			now = host.AgreedNow(ctx, client, "restore", time.Now)
		}
		if a := o.source.archive; a != nil && now.Before(a.Latest) {
			return a.Latest
		}
		return now
	}
	s, err := o.source.read(cmd, "restoring", func(in io.Reader, update backup.Progress) (backup.Summary, error) {
		return backup.Restore(ctx, in, to, update)
	})
	if err == nil && s.Repeated && o.takeOver {
		err = o.settleArchive(ctx, client)
	} else if a := o.source.archive; errors.Is(err, catalog.ErrNotEmpty) && len(revocations) > 0 && a != nil && hasTakenOver(ctx, client, a) {
		if err := backup.RevokeAgain(ctx, client, revocations); err != nil {
			return err
		}
		s.Repeated = true
		return printSummary(cmd.OutOrStdout(), o.json, "Repeated only the revocations, and restored nothing: these stores wrote that archive, with", o.source.location, s)
	}
	switch {
	case errors.Is(err, catalog.ErrNotEmpty) && o.source.archive != nil && errors.Is(catalog.CheckUsed(ctx, client), catalog.ErrRestoring):
		return fmt.Errorf("%w. That restore never finished, and the archive is not as it was then: start the nodes empty, and run this again", err)
	case errors.Is(err, catalog.ErrNotEmpty), err != nil && s.Repeated:
		return err
	case err != nil:
		return fmt.Errorf("%w; run the same command again to finish, or empty the stores to use another backup", err)
	case s.Repeated && len(revocations) > 0:
		return printSummary(cmd.OutOrStdout(), o.json, "Repeated only the revocations: the stores were already restored, with", o.source.location, s)
	case s.Repeated && o.replaceArchive:
		return printSummary(cmd.OutOrStdout(), o.json, "The archive will be replaced. The stores were already restored, with", o.source.location, s)
	case s.Repeated && o.takeOver && o.source.archive != nil:
		return printSummary(cmd.OutOrStdout(), o.json, "The archive may be taken over. The stores were already restored, with", o.source.location, s)
	case s.Repeated:
		return printSummary(cmd.OutOrStdout(), o.json, "Changed nothing: the stores were already restored, with", o.source.location, s)
	}
	if o.source.archive == nil && o.recovery > 0 {
		fmt.Fprintln(cmd.ErrOrStderr(), "If the cluster had an archive, only restoring that is sure to be exact. After this restore, what laptops bring back\n"+
			"to a large book that had absent laptops is merged by paragraphs.")
	}
	if len(o.revocations) == 0 && o.source.archive == nil {
		fmt.Fprintf(cmd.ErrOrStderr(), "Tokens that were revoked after %s work again. Before you start a server, run this command again with\n"+
			"--revocations and the log of any old server. If there is no such record, and one was revoked, use a new secret.\n",
			s.Time.Local().Format(time.DateTime))
	}
	return printSummary(cmd.OutOrStdout(), o.json, "Restored", o.source.location, s)
}

// startNode starts the store in --data. An unfinished restore of an archive begins afresh, since that may have changed meanwhile.
// No server has ever used what it wrote.
func (o *restoreOptions) startNode(ctx context.Context, cmd *cobra.Command) (*datanode.Node, error) {
	cfg := datanode.Config{Dir: filepath.Join(o.dir, "store"), Partitions: o.partitions, Logger: warnings(cmd)}
	if datanode.IsOfEarlierRelease(cfg.Dir) {
		return nil, fmt.Errorf("an earlier release has a store in %s: %w", o.dir, catalog.ErrNotEmpty)
	}
	unfinished := cfg.Dir + ".unfinished"
	if err := os.RemoveAll(unfinished); err != nil {
		return nil, err
	}
	node, err := datanode.Start(ctx, cfg)
	if err != nil {
		return nil, err
	}
	if err = node.Ready(ctx); err == nil && (o.source.archive == nil || !errors.Is(catalog.CheckUsed(ctx, node.Client()), catalog.ErrRestoring)) {
		return node, nil
	}
	if node.Close(); err != nil {
		return nil, err
	}
	if err := os.Rename(cfg.Dir, unfinished); err != nil { // half of it would be a damaged store
		return nil, err
	}
	return o.startNode(ctx, cmd)
}

// checkConsent fails if the operator has yet to decide something.
func (o *restoreOptions) checkConsent() error {
	switch {
	case o.check:
	case o.source.archive == nil && len(o.revocations) == 0 && !o.noRevocations:
		return errors.New("tokens that were revoked since the backup would work again. Add --revocations with the log of any old server, " +
			"or the output of `stet revoke --list --json`; or, if none was revoked or you will use a new secret, add --no-revocations")
	case o.replaceArchive && !o.takeOver:
		return errors.New("--replace-archive would stop any cluster that is writing the archive. If that is stopped for good, add --take-over. " +
			"For a drill, give the nodes a new, empty --archive instead")
	}
	return nil
}

// readRevocations fails if any file has none, since it is then likely to be the wrong one, or compressed.
func readRevocations(paths []string) (all []auth.Revocation, _ error) {
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		found, err := auth.ReadRevocations(file)
		file.Close()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if len(found) == 0 {
			return nil, fmt.Errorf("%s has no revocation. If it is compressed, expand it; if it rightly has none, leave it out; "+
				"and if nothing was revoked, give --no-revocations instead", path)
		}
		all = append(all, found...)
	}
	return all, nil
}
