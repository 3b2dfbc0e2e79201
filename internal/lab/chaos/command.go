//go:build linux

// Package chaos tests Stet's promises on real processes that are killed, paused, cut off and given bad disks.
// CONTRIBUTING.md describes it. It needs Linux, but no privileges.
package chaos

import (
	"errors"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/jsonl"
)

// Command returns the command stetlab chaos. By default it tests the binary stet.
func Command(stet string) *cobra.Command {
	var o options
	root := &cobra.Command{
		Use:   "chaos",
		Short: "Run a cluster under load and faults, and check what its laptops saw against the promises",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return o.run(cmd.Context(), cmd.OutOrStdout(), o.torment) },
	}
	flags := root.Flags()
	o.registerSize(flags)
	flags.StringVar(&o.stet, "stet", stet, "the program to test")
	flags.StringVar(&o.dir, "dir", "", "where to make the run's directory (default: the system's temporary one)")
	flags.IntVar(&o.serverCount, "servers", 3, "editing servers")
	flags.IntVar(&o.loadRate, "load-rate", 1000, "further edits a second, from stetlab load")
	flags.IntVar(&o.rounds, "rounds", 1, "each has every fault once")
	flags.StringVar(&o.only, "only", "", "a regular expression for the faults' names")
	flags.IntSliceVar(&o.numbers, "faults", nil, "inject only the faults with these numbers, in this order, to repeat a part of a run")
	flags.BoolVar(&o.keep, "keep", false, "leave the logs, the disks and the record even if the run passes")
	flags.DurationVar(&o.longest, "longest", 5*time.Second, "that a fault lasts")
	flags.DurationVar(&o.eraseWithin, "erase-within", 20*time.Second, "for the servers; they cut in half of it")
	// --cold is off because most clusters' books are too light for it. Turn it on after a change to cold pins; see journal/thin-laptops.md.
	flags.BoolVar(&o.cold, "cold", false, "give the cluster an archive, and have pins go cold almost at once")
	flags.BoolVar(&o.short, "short", false, "leave out the faults that are most like others")
	flags.BoolVar(&o.trials, "trials", false, "lose one node at a time from a calm cluster, then have outages, and fail if saving stalls for too long")

	var f fleet
	laptops := &cobra.Command{
		Use:   "laptops PROCESS",
		Short: "Run one process of recording laptops, or resume it from its disk, and print its pulses",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			process, err := strconv.Atoi(args[0])
			if err != nil || process < 0 || process > f.processes || f.manuscripts < shelf*(f.processes-writers+1) || f.rate <= 0 || f.away <= 0 {
				return errors.New("PROCESS counts from 0; each needs two manuscripts, and --rate and --away must be above 0")
			}
			return f.runLaptops(cmd.Context(), process)
		},
	}
	judge := &cobra.Command{
		Use:   "check",
		Short: "Once those processes have ended, sync their laptops and check the record",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, err := f.judge(cmd.Context(), cmd.OutOrStdout())
			return err
		},
	}
	f.register(laptops.Flags())
	f.register(judge.Flags())
	root.AddCommand(restoreCommand(stet), laptops, judge, &cobra.Command{
		Use:   "stalls TRIALS PULSES",
		Short: "Report the stalls of faults that something else injected",
		Long:  "Both files are JSON lines. A trial has fault, nodes, limit_ms, outage, and struck, mended and until in Unix milliseconds.",
		Args:  cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			trials, err := readLines[trial](args[0])
			pulses, failed := readLines[pulse](args[1])
			if err = errors.Join(err, failed); err != nil {
				return err
			}
			return reportTrials(cmd.OutOrStdout(), trials, pulses)
		},
	})
	return root
}

func restoreCommand(stet string) *cobra.Command {
	o := restoreOptions{options: options{serverCount: 3}}
	cmd := &cobra.Command{
		Use:   "restore",
		Short: "Lose a cluster under load, restore its backup, and check that recovery is exact",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			o.eraseWithin = o.stage // so that every stage has a cut or two
			return o.run(cmd.Context(), cmd.OutOrStdout(), o.torment)
		},
	}
	flags := cmd.Flags()
	o.registerSize(flags)
	flags.StringVar(&o.stet, "stet", stet, "the program to test")
	flags.StringVar(&o.dir, "dir", "", "where to make the run's directory (default: the system's temporary one)")
	flags.StringVar(&o.web, "web", "", "the directory of the built JavaScript package, to have Chromium among the laptops")
	flags.IntVar(&o.bookSize, "book-size", 600_000, "characters in each of two large manuscripts")
	flags.DurationVar(&o.stage, "stage", 5*time.Second, "between the steps of the story")
	flags.IntVar(&o.crashes, "crashes", 4, "at most, while each group of laptops offers its states")
	flags.BoolVar(&o.keep, "keep", false, "leave the logs, the disks and the record even if the run passes")
	return cmd
}

func readLines[T any](name string) (all []T, err error) {
	file, err := jsonl.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	err = jsonl.Each(file, func(line []byte) error {
		all = append(all, *new(T))
		return json.Unmarshal(line, &all[len(all)-1])
	})
	return all, err
}
