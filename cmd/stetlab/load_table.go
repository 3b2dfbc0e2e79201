package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/lab/table"
)

func init() {
	var hardware table.Hardware
	cmd := &cobra.Command{
		Use:     "table FOLDER...",
		Short:   "Say where the time went in a run of stetlab load books, as Markdown",
		Long:    "Each folder is one machine's RESULTS, from bench/books.sh or bench/books-machine.sh. See bench/books.md.",
		Example: "  stetlab load table results/* > table.md",
		Args:    cobra.MinimumNArgs(1),
		RunE:    func(cmd *cobra.Command, dirs []string) error { return table.Write(cmd.OutOrStdout(), dirs, hardware) },
	}
	cmd.Flags().DurationVar(&hardware.RoundTrip, "round-trip", 0, "between two machines, for the limit (default: from the laptops' quickest connections)")
	cmd.Flags().DurationVar(&hardware.Sync, "sync", time.Millisecond, "that a store node's disk takes, for the limit")
	loadCmd.AddCommand(cmd)
}
