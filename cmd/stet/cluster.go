package main

import (
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/cluster"
)

func init() {
	var cfg cluster.Config
	// These are passed on as they are, so the nodes' own defaults and checks apply.
	passed := []string{"replicas", "partitions", "compaction", "erase-within", "settle", "pin-limit", "cut-share", "cut-min", "cut-memory-mib", "sweep",
		"archive", "archive-encrypt-to"}
	cmd := &cobra.Command{
		Use:   "cluster --data DIR [-- more options for the nodes]",
		Short: "Run a cluster on this machine, each node as its own process",
		Long: "Run a cluster on loopback until interrupted. Once it is ready, DIR/cluster.json holds its addresses, a token and\n" +
			"its processes. A node that dies is restarted, and the nodes' logs are in DIR/logs. It is for trials, so\n" +
			"it has no archive unless it is given one.",
		Example: "  stet cluster --stores 3 --servers 4 --data /tmp/stet",
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			for _, name := range passed {
				values, _ := cmd.Flags().GetStringArray(name)
				for _, value := range values {
					args = append(args, "--"+name+"="+value)
				}
			}
			if had, _ := fs.Glob(os.DirFS(cfg.Dir), "*/"+archivedAt); len(had) == 0 {
				args = slices.Insert(args, 0, "--archive="+noArchive) // any that is given comes later, and so counts
			}
			if cfg.StoreArgs, cfg.ServerArgs, err = optionsByRole(args); err != nil {
				return err
			}
			cfg.Logger = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			if cfg.Executable, err = os.Executable(); err != nil {
				return err
			}
			return cluster.Run(cmd.Context(), cfg)
		},
	}
	f := cmd.Flags()
	f.StringVar(&cfg.Dir, "data", "", "the directory for all of the cluster's data")
	f.IntVar(&cfg.Stores, "stores", 3, "store nodes: 1, or 3 or more")
	f.IntVar(&cfg.Cores, "cores", min(4, runtime.GOMAXPROCS(0)), "cores that each node may use")
	f.IntVar(&cfg.Servers, "servers", 4, "editing servers")
	for _, name := range passed {
		f.StringArray(name, nil, "a `value` for every store node; see stet store --help")
	}
	cmd.MarkFlagRequired("data")
	root.AddCommand(cmd)
}

// optionsByRole gives each option, with its value, to the kinds of node that have it.
func optionsByRole(args []string) (stores, servers []string, err error) {
	has := func(role, option string) bool {
		cmd, _, _ := root.Find([]string{role})
		name, _, _ := strings.Cut(strings.TrimPrefix(option, "--"), "=")
		return cmd.Flag(name) != nil
	}
	option := ""
	for _, arg := range args {
		if strings.HasPrefix(arg, "--") {
			option = arg
		}
		if has(cluster.Store, option) {
			stores = append(stores, arg)
		}
		if has(cluster.Server, option) {
			servers = append(servers, arg)
		} else if !has(cluster.Store, option) {
			return nil, nil, fmt.Errorf("neither stet store nor stet server takes %s", arg)
		}
	}
	return stores, servers, nil
}
