package main

import (
	"log/slog"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/cluster"
)

func init() {
	var cfg cluster.Config
	// These are passed on as they are, so the nodes' own defaults and checks apply.
	passed := []struct {
		to    *[]string
		names []string
		role  string
	}{
		{&cfg.ServerArgs, []string{"partitions", "compaction", "erase-within", "settle", "cut-share", "cut-min"}, cluster.Server},
		{&cfg.StoreArgs, []string{"sweep"}, cluster.Store},
	}
	cmd := &cobra.Command{
		Use:   "cluster --data DIR [-- more options for the servers]",
		Short: "Run a cluster on this machine, each node as its own process",
		Long: "Run a cluster on loopback until interrupted. Once it is ready, DIR/cluster.json holds its addresses, a token and\n" +
			"its processes. A node that dies is restarted, and the nodes' logs are in DIR/logs.",
		Example: "  stet cluster --stores 3 --servers 4 --data /tmp/stet",
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			for _, p := range passed {
				for _, name := range p.names {
					if f := cmd.Flag(name); f.Changed {
						*p.to = append(*p.to, "--"+name+"="+f.Value.String())
					}
				}
			}
			cfg.ServerArgs = append(cfg.ServerArgs, args...)
			cfg.Logger = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			if cfg.Executable, err = os.Executable(); err != nil {
				return err
			}
			return cluster.Run(cmd.Context(), cfg)
		},
	}
	f := cmd.Flags()
	f.StringVar(&cfg.Dir, "data", "", "the directory for all of the cluster's data")
	f.IntVar(&cfg.Stores, "stores", 3, "store nodes: 1, or three for each store")
	f.IntVar(&cfg.Cores, "cores", min(4, runtime.GOMAXPROCS(0)), "cores that each node may use")
	f.IntVar(&cfg.Servers, "servers", 4, "editing servers")
	for _, p := range passed {
		for _, name := range p.names {
			f.String(name, "", "see stet "+p.role+" --help")
		}
	}
	cmd.MarkFlagRequired("data")
	root.AddCommand(cmd)
}
