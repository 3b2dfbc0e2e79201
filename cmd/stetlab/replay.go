package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/jsonl"
	"github.com/stetsync/stet/internal/lab/player"
	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/text"
)

type replayOptions struct{ compaction, history, snapshot, doc string }

func init() {
	var o replayOptions
	cmd := &cobra.Command{
		Use:   "replay SCRIPT",
		Short: "Play a stepped script through the real protocol and encodings",
		Long: `Replay plays a stepped script ("-" is standard input) on laptops and a service in one process, and prints a JSON
line for each read and stats step. The same script always gives the same output. See bench/workloads.md.`,
		Example: "  stetlab book --scale 0.1 | stetlab replay - --history history.jsonl | stetlab verify --history history.jsonl",
		Args:    cobra.ExactArgs(1),
		RunE:    func(cmd *cobra.Command, args []string) error { return o.play(cmd, args[0]) },
	}
	f := cmd.Flags()
	f.StringVar(&o.compaction, "compaction", "pinned", "which old cuts a compaction honours: pinned, settled or off")
	f.StringVar(&o.history, "history", "", "write every edit and cut to this file, for stetlab verify")
	f.StringVar(&o.snapshot, "snapshot", "", "at the end, write the service's snapshot to this file, for stet inspect")
	f.StringVar(&o.doc, "doc", script.DefaultDoc, "the manuscript that --snapshot means")
	root.AddCommand(cmd)
}

func (o replayOptions) play(cmd *cobra.Command, name string) (err error) {
	policy, err := text.ParsePolicy(o.compaction)
	if err != nil {
		return err
	}
	in, err := jsonl.Open(name)
	if err != nil {
		return err
	}
	defer in.Close()
	var history io.WriteCloser
	if o.history != "" {
		if history, err = jsonl.Create(o.history); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, history.Close()) }()
	}

	// With a small book, the collector would run 100 times a second. These pages are never touched, so they take no memory.
	defer runtime.KeepAlive(make([]byte, 64<<20))

	p := player.New(policy, cmd.OutOrStdout(), history)
	if err := script.Each(in, p.Do); err != nil {
		return errors.Join(fmt.Errorf("%s: %w", name, err), p.Finish())
	}
	if err := p.Finish(); err != nil || o.snapshot == "" {
		return err
	}
	snapshot, err := p.Snapshot(o.doc)
	if err != nil {
		return err
	}
	return os.WriteFile(o.snapshot, snapshot, 0o644)
}
