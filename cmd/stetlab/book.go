package main

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/jsonl"
	"github.com/stetsync/stet/internal/lab/book"
	"github.com/stetsync/stet/internal/lab/script"
)

func init() {
	var (
		o                       book.Options
		marks, corpus, out      string
		restructured            bool
		hard, revised, copyEdit int
	)
	cmd := &cobra.Command{
		Use:     "book",
		Short:   "Print the editing history of a made-up book, as a stepped script",
		Example: "  stetlab book --scale 0.1 --marks visible --away | stetlab replay -",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if o.Visible = marks == "visible"; !o.Visible && marks != "history" {
				return fmt.Errorf("--marks is history or visible, not %q", marks)
			}
			if corpus != "" {
				text, err := os.ReadFile(corpus)
				if err != nil {
					return err
				}
				o.Corpus = string(text) + "\n" // never empty, which would mean the default
			}
			steps, err := book.Steps(o)
			if restructured {
				var r book.Restructuring
				r, err = book.Restructured(o.Seed, o.Scale)
				steps = slices.Values(r.Steps)
			} else if cmd.Flags().Changed("hard") {
				steps, err = book.Hard(o.Seed, o.Scale, hard)
			} else if cmd.Flags().Changed("revised") {
				steps, err = book.Revised(o.Seed, o.Scale, revised)
			} else if cmd.Flags().Changed("copy-edit") {
				steps, err = book.CopyEdit(o.Seed, o.Scale, copyEdit)
			}
			if err != nil {
				return err
			}
			w, err := jsonl.Create(out)
			if err != nil {
				return err
			}
			return errors.Join(script.Write(w, steps), w.Close())
		},
	}
	f := cmd.Flags()
	f.Uint64Var(&o.Seed, "seed", 1, "random seed")
	f.Float64Var(&o.Scale, "scale", 1, "size; 1 is 600,000 live characters, 9,000,000 typed and 250,000 mark steps")
	f.StringVar(&marks, "marks", "history", "history: marks come and go with the text; visible: every mark is on text that survives")
	f.BoolVar(&o.Away, "away", false, "add a laptop that edits offline from the time the text is full length until the end")
	f.IntVar(&o.Cuts, "cuts", 200, "cuts spread evenly over the history, besides those at the end")
	f.BoolVar(&o.Rest, "rest", true, "end with five cuts, and not three, so that the last deletions have left no trace")
	f.StringVar(&corpus, "corpus", "", "a text file to model the prose on (default: Newton's Opticks)")
	f.BoolVar(&restructured, "restructured", false, "instead: 750 moves and 200 undone deletions, while ten laptops edit those passages offline")
	f.IntVar(&hard, "hard", 0, "instead: all marked text is typed over again and again, while so many laptops are away")
	f.IntVar(&revised, "revised", 0, "instead: as --hard, but with prose, and revisions that change its words and their marks")
	f.IntVar(&copyEdit, "copy-edit", 0, "instead: a third of an ordinary book is rewritten, while so many laptops are away")
	for _, other := range []string{"marks", "away", "cuts", "corpus", "rest"} {
		cmd.MarkFlagsMutuallyExclusive("restructured", "hard", "revised", "copy-edit", other)
	}
	f.StringVarP(&out, "output", "o", "-", "the file to write, gzipped if its name ends in .gz")
	root.AddCommand(cmd)
}
