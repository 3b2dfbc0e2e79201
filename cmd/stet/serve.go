package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/store/datanode"
)

func init() {
	var o serverOptions
	var dir string
	var trustDisk bool
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Run everything in one process",
		Long: "Run a store and an editing server in one process, with no configuration. It makes its secret on the first\n" +
			"start, and prints a link that opens the editor, signed in. The same token is left in DATA/token.\n\n" +
			"Without --archive, it keeps a second copy in DATA/archive, from which a damaged store can be restored.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if o.secret, err = auth.LoadOrCreateSecret(filepath.Join(dir, "secret")); err != nil {
				return err
			}
			o.Logger = nodeLogger(cmd, slog.LevelInfo)
			second := secondCopy(dir)
			defer func() { err = second.explain(err) }()
			if err := o.prepareOwner(); err != nil {
				return err
			}
			if err := o.rememberArchive(second.store()); err != nil {
				return err
			}
			node, err := datanode.Start(cmd.Context(), datanode.Config{
				Dir: second.store(), Partitions: o.Partitions, Sweep: o.sweep(), Logger: o.Logger, Witnessed: o.Archive != nil,
			})
			if err != nil {
				return err
			}
			defer node.Close()
			ctx, refuse := context.WithCancelCause(node.Watch(cmd.Context()))
			defer o.startWitness(node, trustDisk, refuse)()
			defer func() { err = cmp.Or(failureOf(ctx), err) }()
			if err := node.Ready(ctx); err != nil {
				return err
			}
			now := time.Now()
			token := o.secret.Mint(auth.Claims{
				Subject: cmp.Or(os.Getenv("USER"), "owner"), ID: rand.Text(), IssuedAt: now, Expires: now.Add(30 * 24 * time.Hour),
				Grants: map[string]auth.Level{"*": auth.Admin},
			})
			if err := os.WriteFile(filepath.Join(dir, "token"), []byte(token), 0o600); err != nil {
				return err
			}
			if err := o.useStore(ctx, node.Client()); err != nil {
				return err
			}
			if err := o.checkArchiveNotForgotten(ctx); err != nil {
				return err
			}
			if o.archive.location == "" {
				err = o.keepSecondCopy(ctx, second)
			} else {
				o.awaitWitness(ctx)
				err = o.dropSecondCopy(ctx, second)
			}
			if err != nil && ctx.Err() == nil {
				return err
			}
			o.Addr, o.Alone = "local", true
			return o.run(ctx, func(url string) {
				fmt.Fprintf(cmd.OutOrStdout(), "\nStet is running. Open\n\n  %s/#token=%s&doc=Welcome\n\n", url, token)
			})
		},
	}
	o.registerRelay(cmd.Flags())
	o.registerOwner(cmd.Flags())
	o.registerShared(cmd.Flags())
	cmd.Flags().StringVar(&dir, "data", "data", "the directory for the store and the secret")
	// --trust-disk ends the wait for an archive that cannot be reached. It is off because an old disk then serves old text. Turn it
	// on for one start, if the disk is surely the newest. See journal/witness.md.
	cmd.Flags().BoolVar(&trustDisk, "trust-disk", false, "start though the archive is unreachable, and so cannot show whether this disk is old")
	root.AddCommand(cmd)
}
