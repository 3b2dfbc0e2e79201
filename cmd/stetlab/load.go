package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/cluster"
	"github.com/stetsync/stet/internal/jsonl"
	"github.com/stetsync/stet/internal/lab/load"
)

// loadFlags are those of stetlab load.
type loadFlags struct {
	load.Config
	builtin load.Builtin
	books   *load.Books // if set, it is played instead, under builtin's prefix

	clusterFile, caFile           string
	storeMetrics                  []string
	script, history, reads        string
	summary, timeline, cpuProfile string
	startAt                       int64
	processes                     int
	quiet, child, piped           bool
	meetIn                        string // the manuscript in which it meets the other shards; or ""
	meeting                       *load.Meeting
}

var loadCmd = &cobra.Command{
	Use:   "load",
	Short: "Drive a cluster with real laptops, time them, and check every manuscript",
	Long: "Play a timed script, or the built-in workload, with laptops that have real disks and connections. Then check every\n" +
		"manuscript against the never-compacted replay of what they recorded. The last line printed is the result, and the\n" +
		"exit status is 1 if a promise was broken. See bench/load.md.",
	Example: "  stetlab load --cluster /tmp/stet/cluster.json --laptops 3000 --docs 1000 --rate 8000 --duration 1m",
	Args:    cobra.NoArgs,
}

func init() {
	o := &loadFlags{Config: load.Config{Shard: load.Shard{Of: 1}}}
	loadCmd.RunE = func(cmd *cobra.Command, _ []string) error { return o.run(cmd) }
	f := loadCmd.Flags()
	f.SortFlags = false
	o.clusterFlags(f)
	f.StringVar(&o.script, "script", "", "a timed script to play, in place of the built-in workload")
	// --presence costs the servers what real editors do. It is off so that make bench can be compared with release 1.1. Turn it on to
	// size a cluster; stetlab load books always has it. See journal/presence-in-the-load.md.
	f.BoolVar(&o.Presence, "presence", false, "have the laptops announce their cursors, as the editor does")
	f.StringVar(&o.history, "history", "", "write every edit and cut to this file")
	f.StringVar(&o.reads, "reads", "", "write every laptop's final reading to this file")
	o.resultFlags(f)
	o.shardFlags(f)
	f.BoolVar(&o.piped, "piped", false, "print a line at the start, and stop early when standard input ends; uses one process")

	builtinFlags(f, &o.builtin)

	merged := new(loadFlags)
	merge := &cobra.Command{
		Use:   "merge SUMMARY...",
		Short: "Join the summaries of a run's shards into one result",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, files []string) error {
			s, err := load.Merge(files)
			if err != nil {
				return err
			}
			return errors.Join(merged.print(cmd, s), s.Whole())
		},
	}
	merged.resultFlags(merge.Flags())
	loadCmd.AddCommand(merge)
	root.AddCommand(loadCmd)
}

func (o *loadFlags) shardFlags(f *pflag.FlagSet) {
	f.Var(&o.Shard, "shard", "play only this share of the manuscripts; stetlab load merge joins the shards' summaries")
	f.Int64Var(&o.startAt, "start-at", 0, "the Unix time at which all shards start (default: once the stage is set, on every shard if they share a --prefix)")
	f.IntVar(&o.processes, "processes", 0, "spread the laptops over so many processes (default: as few as the limit on files allows)")
	f.IntVar(&o.LaptopsPerDisk, "laptops-per-disk", 0, "laptops that share one database, and so its syncs (default: 1, or 1000 above 1000 edits/s)")
	f.DurationVar(&o.CommitEvery, "commit-every", 0, "the least time between a shared database's commits (default: so that the machine's disk gets about 5,000 a second, up to 20ms)")
	f.StringVar(&o.cpuProfile, "cpu-profile", "", "write a profile of the first shard, from the start on, to this file")
	f.BoolVar(&o.child, "child", false, "")
	f.MarkHidden("child")
}

func builtinFlags(f *pflag.FlagSet, b *load.Builtin) {
	f.IntVar(&b.Laptops, "laptops", 300, "connected laptops")
	f.IntVar(&b.Docs, "docs", 100, "open manuscripts")
	f.IntVar(&b.Stored, "stored", 0, "manuscripts in all (default: only the open ones)")
	f.Float64Var(&b.Rate, "rate", 800, "edits a second")
	f.DurationVar(&b.Duration, "duration", 30*time.Second, "how long they type")
	f.Uint64Var(&b.Seed, "seed", 1, "random seed")
	f.StringVar(&b.Prefix, "prefix", "", "of the manuscripts' names (default: made from the time)")
	f.Float64Var(&b.FullShare, "full", 0.01, "the share of the open manuscripts that are full-size and aged")
	f.IntVar(&b.FullSize, "full-size", 600_000, "characters in a full-size manuscript")
	f.IntVar(&b.FullMarks, "full-marks", 5_000, "marks in a full-size manuscript")
	f.Float64Var(&b.LightShare, "light", 0, "the share of the manuscripts whose laptops are light; crowds are too, unless it is 0 (default: so that full laptops make 800 edits/s)")
	f.BoolVar(&b.Retype, "retype", false, "keep all those marks visible; in place of ageing and typing, each step there replaces a few characters and lays their marks again")
	f.IntVar(&b.AgeCuts, "age", 3, "rounds of rewriting that a full-size manuscript has been through, each worth a cut")
	f.Float64Var(&b.Scatter, "scatter", 0, "the share of the keystrokes that are made somewhere else than the last, as in revising")
	f.Float64Var(&b.RevisedShare, "revised", 0, "the share of the manuscripts, besides the full-size ones, that are short and have every keystroke scattered")
	f.Float64Var(&b.AwayShare, "away", 0.01, "the share of the manuscripts, besides the full-size ones, with a laptop away throughout")
	f.Float64Var(&b.AbsentShare, "absent", 0.01, "the share of the writers that are offline for a few seconds, at any time")
	f.DurationVar(&b.AbsentFor, "absent-for", 10*time.Second, "the longest of those absences")
	f.Float64Var(&b.OpenRate, "open-rate", 0.5, "new laptops a second that open a full-size manuscript")
	f.DurationVar(&b.EventAt, "event-at", 0, "when the following happen (default: a third of the way through)")
	f.Float64Var(&b.BurstRate, "burst", 0, "edits a second in a burst")
	f.DurationVar(&b.BurstFor, "burst-for", 10*time.Second, "how long the burst lasts")
	f.IntVar(&b.Returners, "returners", 0, "more laptops that return at once, the first to full-size manuscripts")
	f.IntVar(&b.Backlog, "backlog", 1000, "edits that each of those brings")
	f.Float64Var(&b.ReconnectShare, "reconnect", 0, "the share of the laptops that reconnect at once")
	f.IntVar(&b.Openers, "openers", 0, "new laptops that open one full-size manuscript at once")
}

func (o *loadFlags) clusterFlags(f *pflag.FlagSet) {
	f.StringVar(&o.clusterFile, "cluster", "", "the cluster.json of stet cluster; or else give the next three")
	f.StringSliceVar(&o.Cluster.Servers, "servers", nil, "host:port or URL of each editing server")
	f.StringVar(&o.Cluster.Token, "token", "", "a token that may write every manuscript (default: $STET_TOKEN)")
	f.StringVar(&o.Cluster.SecretFile, "secret-file", "", "the cluster's secret, to give each laptop a subject of its own; without it, use an operator's token")
	// --ask-hook puts the access hook under load. It is off because it needs servers with --access-hook. Turn it on to
	// measure that: with both hooks the nodes used 5 to 8% more at the peak. See journal/scaling.md.
	f.BoolVar(&o.AskHook, "ask-hook", false, "with the secret, give the laptops tokens without grants; see stetlab backend")
	f.StringSliceVar(&o.storeMetrics, "store-http", nil, "host:port of each store node's metrics")
	// --tls-ca includes the cost of TLS in a run. It is off because servers have none by default. Turn it on if they
	// have --tls-cert. The peak was measured without it (journal/results/performance.md).
	f.StringVar(&o.caFile, "tls-ca", "", "use TLS, and trust the certificates in this file")
	f.StringVar(&o.Dir, "data", "", "where the laptops' disks go, until the run ends (default: the temporary directory)")
	f.DurationVar(&o.Patience, "patience", 2*time.Minute, "how long to wait for a laptop that makes no progress")
	f.DurationVar(&o.EndWithin, "end-within", 10*time.Second, "fail if the laptops take longer to sync at the end; 0 for any time")
	f.BoolVar(&o.quiet, "quiet", false, "show no progress")
}

func (o *loadFlags) resultFlags(f *pflag.FlagSet) {
	f.StringVar(&o.summary, "summary", "", "write the summary, which can be merged, to this file")
	f.StringVar(&o.timeline, "timeline", "", "write each second's waits and the nodes' use to this file")
}

// findCluster completes the configuration from clusterFlags.
func (o *loadFlags) findCluster(cmd *cobra.Command) (err error) {
	if !o.quiet {
		o.Progress = cmd.ErrOrStderr()
	}
	if o.caFile != "" {
		pem, err := os.ReadFile(o.caFile)
		if o.TLS = (&tls.Config{RootCAs: x509.NewCertPool()}); !o.TLS.RootCAs.AppendCertsFromPEM(pem) {
			return errors.Join(fmt.Errorf("no certificates in %s", o.caFile), err)
		}
	}
	if o.clusterFile != "" {
		ctx, cancel := context.WithTimeout(cmd.Context(), 30*time.Second) // it may still be starting
		defer cancel()
		if o.Cluster, err = cluster.ReadInfo(ctx, o.clusterFile); err != nil {
			return err
		}
		return o.loadSecret()
	}
	if o.Cluster.Token == "" {
		o.Cluster.Token = os.Getenv("STET_TOKEN")
	}
	if len(o.Cluster.Servers) == 0 || o.Cluster.Token == "" {
		return errors.New("give --cluster, or --servers and --token")
	}
	for role, addresses := range map[string][]string{cluster.Server: o.Cluster.Servers, cluster.Store: o.storeMetrics} {
		for _, address := range addresses {
			o.Cluster.Nodes = append(o.Cluster.Nodes, cluster.Node{Role: role, HTTP: address})
		}
	}
	return o.loadSecret()
}

func (o *loadFlags) loadSecret() error {
	if o.Cluster.SecretFile == "" && o.AskHook {
		return errors.New("--ask-hook needs --secret-file")
	} else if o.Cluster.SecretFile == "" {
		return nil
	}
	secret, err := auth.LoadSecret(o.Cluster.SecretFile)
	o.Secret = &secret
	return err
}

// fullRate is about how many edits a second full laptops can make, each with a disk of its own, on one machine.
const fullRate = 800

// workload also returns the edits a second that its full laptops make.
func (o *loadFlags) workload(cmd *cobra.Command) (load.Workload, float64, error) {
	if o.script != "" {
		f, err := jsonl.Open(o.script)
		if err != nil {
			return nil, 0, err
		}
		defer f.Close()
		s, err := load.ReadScript(f)
		return s, s.Rate(), err
	}
	if !cmd.Flags().Changed("light") && o.builtin.Rate > fullRate {
		o.builtin.LightShare = 1 - fullRate/o.builtin.Rate
	}
	fresh := strconv.FormatInt(time.Now().UnixMilli(), 36) + "/"
	if o.builtin.Prefix == "" {
		o.builtin.Prefix = "load-" + fresh
	} else if o.Shard.Of > 1 && !o.child && o.startAt == 0 {
		o.meetIn = o.builtin.Prefix + "shards"
		o.builtin.Prefix += fresh // an earlier try may have left manuscripts unfinished
	}
	if o.books != nil {
		o.books.Prefix = o.builtin.Prefix
		return o.books, 0, o.books.Plan()
	}
	return &o.builtin, o.builtin.Rate * (1 - o.builtin.LightShare), o.builtin.Plan()
}

func (o *loadFlags) start(ctx context.Context) (time.Time, error) {
	if o.cpuProfile != "" && o.Shard.Index == 0 && o.processes == 1 {
		f, err := os.Create(o.cpuProfile)
		if err != nil {
			return time.Time{}, err
		}
		defer pprof.StartCPUProfile(f)
	}
	if o.piped {
		fmt.Println("started")
	}
	switch {
	case o.child:
		return load.AskParent(ctx)
	case o.startAt != 0:
		return time.Unix(o.startAt, 0), nil
	case o.meeting != nil:
		return o.meeting.Wait(ctx)
	}
	return time.Now().Add(100 * time.Millisecond), nil
}

func (o *loadFlags) run(cmd *cobra.Command) error {
	if o.LaptopsPerDisk < 0 || o.processes < 0 {
		return errors.New("--laptops-per-disk and --processes must be positive")
	}
	w, rate, err := o.workload(cmd)
	if err != nil {
		return err
	}
	if o.LaptopsPerDisk == 0 {
		o.LaptopsPerDisk = load.LaptopsPerDisk(rate / float64(o.Shard.Of))
	}
	if o.CommitEvery == 0 {
		o.CommitEvery = load.CommitEvery(rate/float64(o.Shard.Of), w.Size(o.Shard), o.LaptopsPerDisk)
	}
	if err := o.findCluster(cmd); err != nil {
		return err
	}
	if o.meetIn != "" {
		if o.meeting, err = load.Join(cmd.Context(), o.Config, o.meetIn); err != nil {
			return err
		}
		defer o.meeting.Close()
	}
	if o.Start = o.start; o.child || o.piped || o.script == "-" {
		o.processes = 1
	} else if o.processes == 0 {
		o.processes = load.Processes(w.Size(o.Shard), o.LaptopsPerDisk)
	}
	if o.piped {
		stop := make(chan struct{})
		o.Stop = stop
		go func() {
			io.Copy(io.Discard, cmd.InOrStdin())
			close(stop)
		}()
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(300) // no real laptop waits for the garbage of thousands
	}

	var s *load.Summary
	err = withFile(o.history, func(history io.Writer) error {
		return withFile(o.reads, func(reads io.Writer) (err error) {
			if o.History, o.Reads = history, reads; o.processes == 1 {
				defer pprof.StopCPUProfile()
				s, err = load.Run(cmd.Context(), o.Config, w)
				return err
			}
			self, err := os.Executable()
			if err == nil {
				s, err = load.Spread(cmd.Context(), o.Config, o.processes, slices.Concat([]string{self}, os.Args[1:], []string{"--prefix", o.builtin.Prefix}))
			}
			return err
		})
	})
	switch {
	case err != nil:
		return err
	case o.child:
		return s.Save(o.summary)
	case o.meeting != nil:
		s.Counts["rejoins"] = float64(o.meeting.Tries - 1)
	}
	return o.print(cmd, s)
}

// withFile calls f with a new file, or with nil if it has no name.
func withFile(name string, f func(io.Writer) error) error {
	if name == "" {
		return f(nil)
	}
	w, err := jsonl.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(f(w), w.Close())
}

func (o *loadFlags) print(cmd *cobra.Command, s *load.Summary) (err error) {
	if o.summary != "" {
		err = s.Save(o.summary)
	}
	if o.timeline != "" {
		err = errors.Join(err, withFile(o.timeline, s.WriteTimeline))
	}
	for _, problem := range s.Problems {
		cmd.PrintErrln(problem)
	}
	if why := s.Invalid(); why != "" {
		cmd.PrintErrln("this run is invalid:", why)
	}
	return errors.Join(err, s.WriteResult(cmd.OutOrStdout()), s.Verdict())
}
