package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/cluster"
	"github.com/stetsync/stet/internal/lab/siege"
	"github.com/stetsync/stet/text"
)

func init() {
	var about strings.Builder
	for _, a := range siege.Attacks {
		fmt.Fprintf(&about, "\n  %-16s %s (%d)", a.Name, a.About, a.Size)
	}
	var target siege.Target
	var lasts time.Duration
	attack := &cobra.Command{
		Use:   "attack NAME",
		Short: "Attack a running service",
		Long:  "Make one attack, once or over and over, and say how far it got. The attacks are:\n" + about.String(),
		Args:  cobra.ExactArgs(1),
		RunE:  func(cmd *cobra.Command, args []string) error { return runAttack(cmd, args[0], target, lasts) },
	}
	attack.Flags().StringVar(&target.Server, "server", "127.0.0.1:7380", "host:port of an editing server")
	attack.Flags().StringVar(&target.Token, "token", "", "the attacker's")
	attack.Flags().StringVar(&target.Book, "book", "hostile", "the manuscript to attack")
	attack.Flags().DurationVar(&lasts, "for", 0, "repeat it for so long (default: once, for at most a minute)")

	var file string
	var each time.Duration
	measure := &cobra.Command{
		Use:   "siege [ATTACK...]",
		Short: "Measure what attacks cost an honest laptop",
		Long: "Time an honest laptop's edits and cuts, first in peace and then during each attack, which another process makes\n" +
			"over and over through the same server. The laptop has the attacked book open too.\n\n" +
			"Each line has, in ms, in peace and under attack: the p99 until an edit is acknowledged, and until it is saved, and\n" +
			"the longest cut. Then come the time that a new laptop takes to open the attacked book, the most memory that any\n" +
			"node has had (on Linux), and how far the attack got.",
		RunE: func(cmd *cobra.Command, names []string) error {
			info, err := cluster.ReadInfo(cmd.Context(), file)
			if len(names) == 0 {
				for _, a := range siege.Attacks {
					names = append(names, a.Name)
				}
			}
			for i := 0; i < len(names) && err == nil; i++ {
				err = measureSiege(cmd, info, names[i], each)
			}
			return err
		},
	}
	measure.Flags().StringVar(&file, "cluster", "cluster.json", "the cluster.json of stet cluster")
	measure.Flags().DurationVar(&each, "for", 10*time.Second, "how long each peace and each attack lasts")
	root.AddCommand(attack, measure)
}

func runAttack(cmd *cobra.Command, name string, target siege.Target, lasts time.Duration) error {
	attack, err := siege.Find(name)
	if err != nil {
		return err
	}
	repeats := lasts > 0
	if !repeats {
		lasts = time.Minute
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), lasts)
	defer cancel()
	accepted, refusal := 0, ""
	for again := true; again && ctx.Err() == nil; again = repeats {
		outcome, err := attack.Run(ctx, target)
		if err != nil {
			return err
		}
		accepted += outcome.Accepted
		if outcome.Refusal != nil {
			refusal = ", then refused"
		}
	}
	fmt.Fprintf(cmd.OutOrStdout(), "%d%s\n", accepted, refusal)
	return nil
}

func measureSiege(cmd *cobra.Command, info cluster.Info, name string, lasts time.Duration) error {
	ctx, run := cmd.Context(), rand.Text()[:6]
	secret, err := auth.LoadSecret(info.SecretFile)
	if err != nil {
		return err
	}
	token := func(subject string) string {
		return secret.Mint(auth.Claims{Subject: subject + run, Expires: time.Now().Add(time.Hour), Grants: map[string]auth.Level{run + "*": auth.Write}})
	}
	dir, err := os.MkdirTemp("", "stet-siege")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	laptop, err := client.Open(filepath.Join(dir, "ann"), client.Options{Servers: info.Servers[:1], Token: token("ann"), MarkLimit: text.UsualMarkLimit})
	if err != nil {
		return err
	}
	defer laptop.Close()
	own, errOwn := laptop.Manuscript(run + "own")
	attacked, errAttacked := laptop.Manuscript(run + "attacked")
	if err := errors.Join(errOwn, errAttacked); err != nil {
		return err
	}
	defer attacked.Watch(func(delta.Delta) {})()
	if err := errors.Join(own.WaitSynced(ctx), attacked.WaitSynced(ctx)); err != nil {
		return err
	}

	bystander := siege.Bystander{Server: info.Servers[0], Admin: info.Token, Own: own}
	peace, cancel := context.WithTimeout(ctx, lasts)
	defer cancel()
	before, err := bystander.Work(ctx, peace.Done())
	if err != nil {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	var achieved []byte
	var errAttack error
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		achieved, errAttack = exec.CommandContext(ctx, self, "attack", name, "--server", info.Servers[0],
			"--token", token("eve"), "--book", attacked.Name(), "--for", lasts.String()).CombinedOutput()
	}()
	during, err := bystander.Work(ctx, ended)
	if errAttack != nil {
		return fmt.Errorf("the attack: %w: %s", errAttack, achieved)
	} else if err != nil {
		return err
	}
	opens, err := timeOpening(ctx, filepath.Join(dir, "ben"), client.Options{Servers: info.Servers, Token: token("ben"), MarkLimit: text.UsualMarkLimit}, attacked.Name())
	pair := func(a, b []time.Duration, share float64) string {
		return fmt.Sprintf("%4.1f %5.1f", siege.Percentile(a, share).Seconds()*1000, siege.Percentile(b, share).Seconds()*1000)
	}
	fmt.Fprintf(cmd.OutOrStdout(), "%-15s ack %s | saved %s | cut %s | opens %.1f s | %4d MB | %s", name,
		pair(before.Acknowledged, during.Acknowledged, 0.99), pair(before.Saved, during.Saved, 0.99), pair(before.Cut, during.Cut, 1),
		opens.Seconds(), peakMegabytes(info.Nodes), achieved)
	return err
}

func timeOpening(ctx context.Context, dir string, options client.Options, name string) (time.Duration, error) {
	started := time.Now()
	laptop, err := client.Open(dir, options)
	if err != nil {
		return 0, err
	}
	defer laptop.Close()
	m, err := laptop.Manuscript(name)
	if err == nil {
		err = m.WaitSynced(ctx)
	}
	if err == nil {
		m.Delta()
	}
	return time.Since(started), err
}

// peakMegabytes returns the most memory that any of some nodes has had, or 0 if the system does not say.
func peakMegabytes(nodes []cluster.Node) (most int) {
	for _, node := range nodes {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
		_, peak, _ := strings.Cut(string(status), "VmHWM:")
		var kilobytes int
		fmt.Sscan(peak, &kilobytes)
		most = max(most, kilobytes>>10)
	}
	return most
}
