package main

import (
	"cmp"
	"errors"
	"io"
	"log/slog"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/lab/fleet"
	"github.com/stetsync/stet/internal/lab/load"
)

func init() {
	cfg := fleet.Config{Workload: new(load.Builtin)}
	var storeArgs, serverArgs string
	cmd := &cobra.Command{
		Use:   "fleet",
		Short: "Run one machine's share of a load test on many machines",
		Long: "Run one machine's share of a load test: its store node or its servers, and its laptops. Give every machine the same\n" +
			"options but for --self. It runs until it is stopped; after a power loss, run it again. See bench/fleet.md.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if os.Getenv("GOGC") == "" {
				debug.SetGCPercent(300) // as in stetlab load
			}
			cfg.StoreArgs, cfg.ServerArgs = strings.Fields(storeArgs), strings.Fields(serverArgs)
			cfg.Workload.Prefix = cmp.Or(cfg.Workload.Prefix, "fleet/")
			cfg.Logger = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			return fleet.Run(cmd.Context(), cfg)
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&cfg.Executable, "stet", stetBeside(), "the stet binary that runs the nodes")
	f.StringVar(&cfg.Self, "self", "", "this host, as the lists name it")
	f.StringSliceVar(&cfg.Stores, "stores", nil, "the hosts of the store nodes")

	f.StringSliceVar(&cfg.Large, "large", nil, "the hosts of the crowds, with two relays each")
	f.StringSliceVar(&cfg.Small, "small", nil, "the hosts of the other laptops and relays")
	f.IntVar(&cfg.Servers, "servers", 0, "editing servers in all")
	f.IntVar(&cfg.Port, "port", 7380, "the first port that each host uses; it needs two for each server, and at least three")
	f.StringVar(&cfg.Bind, "bind", "", "the address to listen on (default: --self)")
	f.StringVar(&cfg.SecretFile, "secret-file", "", "the cluster's secret")
	f.StringVar(&cfg.Data, "data", "", "a new directory for the disks of the store node or the laptops")
	f.StringVar(&cfg.Record, "record", "", "a new directory for what the laptops record, where the power is not cut")
	f.StringVar(&cfg.Summary, "summary", "", "the file for this machine's summary, also where the power is not cut; end it in .gz")
	f.StringVar(&cfg.StartAt, "start-at", "", "the Unix time at which the typing starts, or a file to which you write it once every machine is staged")
	f.DurationVar(&cfg.Ramp, "ramp", 30*time.Second, "the time over which the machines with laptops begin")
	f.DurationVar(&cfg.Patience, "patience", 3*time.Minute, "how long to wait for a laptop that makes no progress")
	f.StringVar(&storeArgs, "store-args", "", "more options for stet store")
	f.StringVar(&serverArgs, "server-args", "", "more options for stet server")
	builtinFlags(f, cfg.Workload)
	f.Lookup("prefix").Usage = "of the manuscripts' names (default: fleet/)"
	for _, name := range []string{"self", "servers", "secret-file", "data", "record", "summary", "start-at"} {
		cmd.MarkFlagRequired(name)
	}
	cmd.AddCommand(fleetMerge())
	root.AddCommand(cmd)
}

func fleetMerge() *cobra.Command {
	var faultFile, timeline, report string
	cmd := &cobra.Command{
		Use:   "merge SUMMARY...",
		Short: "Join the machines' summaries into one verdict",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, files []string) error {
			var faults []fleet.Fault
			if faultFile != "" {
				f, err := os.Open(faultFile)
				if err != nil {
					return err
				}
				defer f.Close()
				if faults, err = fleet.ReadFaults(f); err != nil {
					return err
				}
			}
			r, err := fleet.Merge(files, faults)
			if err != nil {
				return err
			}
			write := func(name string, f func(io.Writer) error) error {
				if name == "" {
					return nil
				}
				return withFile(name, f)
			}
			return errors.Join(write(timeline, r.WriteTimeline), write(report, r.WriteReport), r.WriteResult(cmd.OutOrStdout()), r.Verdict())
		},
	}
	cmd.Flags().StringVar(&faultFile, "faults", "", "a file with a line for each fault: KIND FROM TO HOST..., in Unix time")
	cmd.Flags().StringVar(&timeline, "timeline", "", "write the waits and gauges of each five seconds to this file")
	cmd.Flags().StringVar(&report, "report", "", "write the tables of a report to this file, in Markdown")
	return cmd
}
