package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

// storeFlags name stores to use without a server.
type storeFlags struct{ list, secretFile string }

func (s *storeFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&s.list, "stores", "", "the stores, as for \"stet server\"")
	cmd.Flags().StringVar(&s.secretFile, "secret-file", "", "their secret")
	cmd.MarkFlagsRequiredTogether("stores", "secret-file")
}

func (s *storeFlags) dial(cmd *cobra.Command) ([]store.Store, error) {
	secret, err := auth.LoadSecret(s.secretFile)
	if err != nil {
		return nil, err
	}
	return dialStores(cmd.Context(), s.list, secret, warnings(cmd))
}

func warnings(cmd *cobra.Command) *slog.Logger {
	return slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn}))
}

func printSummary(out io.Writer, asJSON bool, did string, s backup.Summary) error {
	return printResult(out, asJSON, s, func(w io.Writer) {
		fmt.Fprintf(w, "%s %d manuscripts and %d revocations (%s), as of %s.\n",
			did, s.Manuscripts, s.Revocations, byteSize(s.Bytes), s.Time.Local().Format(time.DateTime))
	})
}

func init() {
	var stores storeFlags
	stores.register(remoteCommand(&cobra.Command{
		Use:   "backup FILE",
		Short: "Back up a running cluster",
		Long: "Write every manuscript and revocation to a file, or with - to the standard output. The backup holds every\n" +
			"edit saved before it began. Each manuscript in it is replayed as a check, and the file appears only if all is\n" +
			"well. It comes through a server, or with --stores straight from the stores, which needs no server.\n" +
			"It is not encrypted, and does not hold the cluster's secret: keep that too.",
		Example: "  stet backup monday.stet\n  stet backup monday.stet --stores a:7400,b:7400,c:7400 --secret-file secret",
		Args:    cobra.ExactArgs(1),
	}, func(r *remote, args []string) error {
		update, stop := showProgress(r.Command, "backing up")
		defer stop()
		in, err := openBackup(r, &stores)
		if err != nil {
			return err
		}
		defer in.Close()
		var s backup.Summary
		err = writeOutput(r.Command, args[0], func(w io.Writer) (err error) {
			s, err = backup.Check(r.Context(), io.TeeReader(in, w), true, update)
			return err
		})
		if stop(); err != nil {
			return err
		}
		if args[0] == "-" {
			return printSummary(r.ErrOrStderr(), r.json, "Backed up", s)
		}
		return printSummary(r.OutOrStdout(), r.json, "Backed up", s)
	}))
}

func openBackup(r *remote, flags *storeFlags) (io.ReadCloser, error) {
	if flags.list == "" {
		return r.open(r.Context(), http.MethodGet, "backup", nil)
	}
	stores, err := flags.dial(r.Command)
	if err != nil {
		return nil, err
	}
	in, out := io.Pipe()
	go func() { out.CloseWithError(backup.Write(r.Context(), out, stores)) }()
	return in, nil
}

type restoreOptions struct {
	stores      storeFlags
	dir         string
	partitions  int
	check, json bool
}

func init() {
	var o restoreOptions
	cmd := &cobra.Command{
		Use:   "restore FILE (--stores STORES | --data DIR | --check)",
		Short: "Restore a backup into empty stores",
		Long: "Fill new, empty stores from a backup, or with - from the standard input. They may be more or fewer than\n" +
			"before, with another number of partitions: that is how a cluster grows. Servers refuse to start on them until\n" +
			"it has finished. If it is interrupted, run it again. Use the old secret, so that tokens stay valid.\n" +
			"Laptops that are ahead of the backup bring back what they hold when they reconnect.",
		Example: "  stet restore monday.stet --stores d:7400,e:7400,f:7400 --secret-file secret\n  stet restore monday.stet --data data",
		Args:    cobra.ExactArgs(1),
		RunE:    func(cmd *cobra.Command, args []string) error { return o.run(cmd, args[0]) },
	}
	o.stores.register(cmd)
	f := cmd.Flags()
	f.StringVar(&o.dir, "data", "", "a new directory for \"stet serve\"")
	f.IntVar(&o.partitions, "partitions", 0, "as the servers will be started with (default: the same as theirs)")
	f.BoolVar(&o.check, "check", false, "restore nothing: only verify the backup and replay each manuscript")
	f.BoolVar(&o.json, "json", false, "print JSON")
	cmd.MarkFlagsOneRequired("stores", "data", "check")
	cmd.MarkFlagsMutuallyExclusive("stores", "data", "check")
	root.AddCommand(cmd)
}

func (o *restoreOptions) run(cmd *cobra.Command, path string) error {
	read := func(doing string, f func(io.Reader, backup.Progress) (backup.Summary, error)) (backup.Summary, error) {
		in, err := openInput(cmd, path)
		if err != nil {
			return backup.Summary{}, err
		}
		defer in.Close()
		update, stop := showProgress(cmd, doing)
		defer stop()
		return f(in, update)
	}
	// A file is verified first, so that a damaged one leaves the stores empty and fit for another.
	if info, err := os.Stat(path); o.check || path != "-" && (err != nil || info.Mode().IsRegular()) {
		s, err := read("verifying", func(in io.Reader, update backup.Progress) (backup.Summary, error) {
			return backup.Check(cmd.Context(), in, o.check, update)
		})
		if err != nil {
			return err
		} else if o.check {
			return printSummary(cmd.OutOrStdout(), o.json, "Verified", s)
		}
	}
	ctx := cmd.Context()
	var stores []store.Store
	if o.dir == "" {
		var err error
		if stores, err = o.stores.dial(cmd); err != nil {
			return err
		}
		o.partitions = cmp.Or(o.partitions, server.PartitionsPerStore*len(stores))
	} else {
		if err := os.MkdirAll(o.dir, 0o700); err != nil {
			return err
		}
		node, err := store.Start(ctx, store.NodeConfig{Dir: filepath.Join(o.dir, "store"), Logger: warnings(cmd)})
		if err != nil {
			return err
		}
		defer node.Close()
		if err := node.Ready(ctx); err != nil {
			return err
		}
		stores, o.partitions = []store.Store{node.Client()}, cmp.Or(o.partitions, servePartitions)
	}
	s, err := read("restoring", func(in io.Reader, update backup.Progress) (backup.Summary, error) {
		return backup.Restore(ctx, in, stores, o.partitions, update)
	})
	switch {
	case errors.Is(err, server.ErrNotEmpty):
		return err
	case err != nil:
		return fmt.Errorf("%w; run the same command again to finish, or empty the stores to use another backup", err)
	case s.Repeated:
		return printSummary(cmd.OutOrStdout(), o.json, "Changed nothing: the stores were already restored, with", s)
	}
	return printSummary(cmd.OutOrStdout(), o.json, "Restored", s)
}
