package main

import (
	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/auth"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "secret FILE",
		Short: "Make a cluster's secret",
		Long: "Write a new random secret to FILE, which must not exist. Copy it to every store and server of one cluster:\n" +
			"it secures the traffic between them and signs the laptops' tokens.",
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error { return auth.NewSecret().Save(args[0]) },
	})
}
