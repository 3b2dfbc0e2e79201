package main

import (
	"encoding/json"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

// An inspection explains a snapshot: the service's, which is a ledger and a text, or a text's alone.
type inspection struct {
	Bytes       int                   `json:"bytes"`
	LedgerBytes int                   `json:"ledger_bytes"` // with the outer version and checksum
	Ledger      *manuscriptlog.Ledger `json:"ledger,omitempty"`
	Text        text.Report           `json:"text"`
}

func init() {
	var asJSON bool
	cmd := &cobra.Command{
		Use:     "inspect FILE",
		Short:   "Check a snapshot and explain what its bytes are spent on",
		Example: "  stetlab replay script.jsonl --snapshot book.stet && stet inspect book.stet",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			file, err := openInput(cmd, args[0])
			if err != nil {
				return err
			}
			defer file.Close()
			snapshot, err := io.ReadAll(file)
			if err != nil {
				return err
			}
			in, err := inspect(snapshot)
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			if asJSON {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(in)
			}
			return in.print(cmd.OutOrStdout())
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	root.AddCommand(cmd)
}

func inspect(snapshot []byte) (in inspection, err error) {
	in.Bytes = len(snapshot)
	if in.Text, err = text.Inspect(snapshot); err == nil {
		return in, nil
	}
	if in.Ledger, snapshot, err = manuscriptlog.SplitSnapshot(snapshot); err != nil {
		return in, err
	}
	in.LedgerBytes = in.Bytes - len(snapshot)
	in.Text, err = text.Inspect(snapshot)
	return in, err
}

func (in inspection) print(out io.Writer) error {
	t := in.Text
	fmt.Fprintf(out, "A sound version %d snapshot of %d bytes, at cut %d with digest %s.\n", t.Version, in.Bytes, t.Cut, t.Digest)
	fmt.Fprintf(out, "It holds %d live characters, %d tombstones, %d retention roots and %d mark runs.\n", t.Live, t.Tombstones, t.Roots, t.MarkRuns)
	fmt.Fprintf(out, "Edits can still be written under cuts %v.\n\n", t.Pins)

	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	row := func(name string, raw, stored int) {
		fmt.Fprintf(w, "%s\t%9d\t%9d\t%5.1f%%\n", name, raw, stored, 100*float64(stored)/float64(in.Bytes))
	}
	fmt.Fprintf(w, "part\t%9s\t%9s\t%6s\n", "raw", "stored", "share")
	for _, c := range t.Columns {
		row(c.Name, c.Raw, c.Stored)
	}
	row("framing", t.Framing, t.Framing)
	if in.Ledger != nil {
		row("ledger", in.LedgerBytes, in.LedgerBytes)
		cut := func(cut uint32) any {
			if cut == manuscriptlog.NoCut {
				return "-"
			}
			return cut
		}
		fmt.Fprintln(w, "\nlaptop\tholds cut\tis granted\titems logged")
		for _, m := range in.Ledger.Members {
			fmt.Fprintf(w, "%q (%016x)\t%v\t%v\t%d\n", m.Name, m.ID, cut(m.Held), cut(m.Granted), m.Count)
		}
	}
	return w.Flush()
}
