package main

import (
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/api"
)

func init() {
	var end bool
	remoteCommand(&cobra.Command{
		Use:   "recovery [NAME]",
		Short: "Show how far recovery from a restore has got, or end it",
		Long: "After a restore, each manuscript adopts the state of the laptop that had read furthest, and takes no cut\n" +
			"meanwhile. This shows which laptops are not yet back, in the whole cluster or in one manuscript.\n\n" +
			"Ending the recovery lets cuts discard dead text again, and cannot be undone. A laptop that returns later with\n" +
			"edits that the cluster lacks merges them by paragraphs, for a person to look over.",
		Example: "  stet recovery\n  stet recovery novel --end",
		Args:    cobra.MaximumNArgs(1),
	}, func(r *remote, args []string) error {
		method, path := http.MethodGet, "recovery"
		if end {
			method = http.MethodDelete
		}
		if len(args) == 1 {
			path = manuscriptPath(args[0]) + "/recovery"
		}
		var recovery api.Recovery
		_, stop := showProgress(r.Command, "reading the ledgers")
		err := r.call(method, path, nil, &recovery)
		stop()
		if err != nil {
			return err
		}
		return r.print(recovery, func(w io.Writer) { printRecovery(w, recovery) })
	}).Flags().BoolVar(&end, "end", false, "end it")
}

func printRecovery(w io.Writer, r api.Recovery) {
	when := func(t time.Time) string {
		if t.IsZero() {
			return "never"
		}
		return t.Local().Format(time.DateTime)
	}
	fmt.Fprintf(w, "Newest backup\t%s\nRestored\t%s\n", when(r.NewestBackup), when(r.Began))
	if !r.Open {
		fmt.Fprintln(w, "Recovery\tnone under way")
		return
	}
	fmt.Fprintf(w, "Recovery\tuntil %s\n", when(r.Until))
	fmt.Fprintf(w, "Manuscripts\t%d in recovery, %d adopted from a laptop, %d waiting for one\n", r.Manuscripts, r.Adopted, r.Waiting)
	fmt.Fprintf(w, "Laptops\t%d back, %d not yet back\n", r.LaptopsBack, len(r.LaptopsAway))
	if len(r.LaptopsAway) > 0 {
		fmt.Fprintln(w, "\nLAPTOP\tLAST SEEN\tMANUSCRIPTS\tSUCH AS")
	}
	const mostShown = 50
	for i, l := range r.LaptopsAway {
		if i == mostShown {
			fmt.Fprintln(w, "--json lists the rest.")
			break
		}
		fmt.Fprintf(w, "%s\t%s\t%d\t%s\n", plain(l.Name), when(l.LastSeen), l.Manuscripts, plain(l.Example))
	}
}
