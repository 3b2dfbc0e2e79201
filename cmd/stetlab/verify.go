package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/jsonl"
	"github.com/stetsync/stet/replay"
)

func init() {
	var history string
	cmd := &cobra.Command{
		Use:   "verify --history FILE [READS]",
		Short: "Check readings against a never-compacted replay of their history",
		Long: `Verify replays a history without ever compacting it, and checks each read line that a player printed against
the replay of the edits that its reader held. READS is a file, or standard input. See bench/workloads.md.`,
		Example: "  stetlab replay script.jsonl --history history.jsonl > reads.jsonl\n  stetlab verify --history history.jsonl reads.jsonl",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return verify(cmd, history, append(args, "-")[0])
		},
	}
	cmd.Flags().StringVar(&history, "history", "", "the history that the player wrote")
	cobra.CheckErr(cmd.MarkFlagRequired("history"))
	root.AddCommand(cmd)
}

func verify(cmd *cobra.Command, historyFile, readsFile string) error {
	// The readings come first: at the end of a pipe, the history is only complete once they are.
	reads, err := readAll(readsFile)
	if err != nil {
		return err
	}
	f, err := jsonl.Open(historyFile)
	if err != nil {
		return err
	}
	defer f.Close()
	history, err := replay.Load(f)
	if err != nil {
		return fmt.Errorf("%s: %w", historyFile, err)
	}
	report, err := history.Verify(bytes.NewReader(reads))
	if err != nil {
		return fmt.Errorf("%s: %w", readsFile, err)
	}

	edits, invalid := 0, 0
	for _, doc := range history {
		invalid += len(doc.Invalid())
		for _, n := range doc.Edits() {
			edits += n
		}
	}
	for _, err := range report.Wrong[:min(len(report.Wrong), 20)] {
		fmt.Fprintln(cmd.OutOrStdout(), "wrong:", err)
	}
	fmt.Fprintf(cmd.OutOrStdout(), "manuscripts: %d, edits: %d (%d invalid), readings: %d, wrong: %d\n",
		len(history), edits, invalid, report.Reads, len(report.Wrong))
	switch {
	case len(report.Wrong) > 0:
		return fmt.Errorf("%d of %d readings differ from the replay", len(report.Wrong), report.Reads)
	case report.Reads == 0:
		return errors.New("there were no read lines to check")
	}
	return nil
}

// readAll returns the contents of a file, or for "-", of standard input.
func readAll(name string) ([]byte, error) {
	if name == "-" {
		return io.ReadAll(os.Stdin)
	}
	return os.ReadFile(name)
}
