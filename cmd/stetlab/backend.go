package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/hooks"
	"github.com/stetsync/stet/internal/lab/backend"
)

func init() {
	var listen, secretFile string
	var delay time.Duration
	cmd := &cobra.Command{
		Use:   "backend",
		Short: "Play a publisher's backend in a load test",
		Long: "Receive webhooks, and answer the access hook by letting everybody write. It checks every signature. A GET shows\n" +
			"what it has received, and so does its last line.",
		Example: "  stetlab backend --listen :7390 --hook-secret-file hook-secret",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			secrets, err := hooks.LoadSecrets(secretFile)
			if err != nil {
				return err
			}
			l, err := net.Listen("tcp", listen)
			if err != nil {
				return err
			}
			b := backend.New(secrets[0], auth.Write)
			b.Delay = delay
			site := &http.Server{Handler: b, ReadHeaderTimeout: 10 * time.Second}
			context.AfterFunc(cmd.Context(), func() { site.Close() })
			if err := site.Serve(l); !errors.Is(err, http.ErrServerClosed) {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%+v\n", b.Counts())
			return err
		},
	}
	cmd.Flags().StringVar(&listen, "listen", "127.0.0.1:7390", "host:port for both hooks")
	cmd.Flags().StringVar(&secretFile, "hook-secret-file", "", "as the nodes have it")
	cmd.Flags().DurationVar(&delay, "delay", 5*time.Millisecond, "how long each answer takes")
	cmd.MarkFlagRequired("hook-secret-file")
	root.AddCommand(cmd)
}
