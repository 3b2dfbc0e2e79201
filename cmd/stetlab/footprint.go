package main

import (
	"context"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/lab/load"
)

func init() {
	var (
		o       = loadFlags{Config: load.Config{Shard: load.Shard{Of: 1}, LaptopsPerDisk: 1}}
		w       load.Footprint
		samples string
	)
	cmd := &cobra.Command{
		Use:   "footprint",
		Short: "Play whole books through a cluster on this machine, and measure its disks",
		Long: "Play the histories that stetlab book makes, several at once, through a fresh cluster on this machine. Write the\n" +
			"size of the stores' and the laptops' files each second, and check every manuscript. See bench/load.md.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := o.findCluster(cmd); err != nil {
				return err
			}
			o.Start = func(context.Context) (time.Time, error) { return time.Now(), nil }
			var s *load.Summary
			err := withFile(samples, func(out io.Writer) (err error) {
				w.Samples = out
				s, err = load.Run(cmd.Context(), o.Config, &w)
				return err
			})
			if err != nil {
				return err
			}
			return o.print(cmd, s)
		},
	}
	f := cmd.Flags()
	o.clusterFlags(f)
	f.StringVar(&samples, "samples", "", "the file for the sizes")
	f.IntVar(&w.Books, "books", 8, "manuscripts")
	f.Uint64Var(&w.Seed, "seed", 1, "the first one's random seed")
	f.Float64Var(&w.Scale, "scale", 1, "their size, as for stetlab book")
	f.BoolVar(&w.Visible, "visible", false, "every mark is on text that survives")
	f.BoolVar(&w.Away, "away", true, "each has a laptop that edits offline from the time it is full length until the end")
	f.DurationVar(&w.Rest, "rest", 17*time.Second, "the pause after each twentieth of the history")
	f.DurationVar(&w.Quiet, "quiet-for", 4*time.Minute, "the pause at the end")
	w.Cuts = 200 // it only spaces the rests
	cmd.MarkFlagRequired("samples")
	loadCmd.AddCommand(cmd)
}
