package main

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/store"
)

func init() {
	var (
		cfg                  store.NodeConfig
		secretFile, httpAddr string
		verbose, profile     bool
	)
	cmd := &cobra.Command{
		Use:   "store",
		Short: "Run one node of a store",
		Long: "Run one node of a store of one or three. Each of three nodes uses its port and the next one up.\n" +
			"A node joins once it has heard from both others, whatever the state of its disk. See docs/store.md.",
		Example: "  stet store --data /var/lib/stet --secret-file secret --peers a:7400,b:7400,c:7400 --index 0 --listen 0.0.0.0",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if cfg.Secret, err = auth.LoadSecret(secretFile); err != nil {
				return err
			}
			level := slog.LevelInfo
			if verbose {
				level = slog.LevelDebug
			}
			cfg.Logger = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: level})).With("store", cfg.Index)
			return runStore(cmd.Context(), cfg, httpAddr, profile)
		},
	}
	f := cmd.Flags()
	f.StringVar(&cfg.Dir, "data", "", "the directory for this node's data")
	f.StringSliceVar(&cfg.Peers, "peers", []string{"127.0.0.1:7400"}, "host:port of every node, in the same order everywhere")
	f.IntVar(&cfg.Index, "index", 0, "this node's place in --peers, from 0")
	f.StringVar(&cfg.Listen, "listen", "", "host or host:port to listen on (default: this node's entry in --peers)")
	f.StringVar(&secretFile, "secret-file", "", "the cluster's secret")
	f.DurationVar(&cfg.Sweep, "sweep", store.DefaultSweep, "how long discarded data may stay on the disk")
	f.StringVar(&httpAddr, "http", "", "host:port for /healthz, /readyz and /metrics (default: none)")
	f.BoolVar(&cfg.TrustDisk, "trust-disk", false, "start though a peer is unreachable; loses saved edits if this disk is old or empty")
	f.BoolVar(&verbose, "verbose", false, "log the engine's messages too")
	f.BoolVar(&profile, "profile", false, "serve /debug/pprof on --http, to anybody")
	cmd.MarkFlagRequired("data")
	cmd.MarkFlagRequired("secret-file")
	root.AddCommand(cmd)
}

func runStore(ctx context.Context, cfg store.NodeConfig, httpAddr string, profile bool) error {
	node, err := store.Start(ctx, cfg)
	if err != nil {
		return err
	}
	if httpAddr != "" {
		l, err := net.Listen("tcp", httpAddr)
		if err != nil {
			return errors.Join(err, node.Close())
		}
		mux := http.NewServeMux()
		mux.Handle("/", node.Handler())
		if profile {
			serveProfiles(mux)
		}
		server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
		defer server.Close()
		go server.Serve(l)
	}
	if node.Ready(ctx) == nil {
		cfg.Logger.Info("ready")
	}
	<-ctx.Done()
	return node.Close()
}
