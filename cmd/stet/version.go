package main

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/release"
	"github.com/stetsync/stet/internal/wire"
)

func init() {
	root.Version = release.Version
	root.AddCommand(&cobra.Command{
		Use:   "version",
		Short: "Show this program's release, and the protocols and formats that it knows",
		Long:  `Show this program's release, and the protocols and formats that it knows. "stet status" shows each running node's.`,
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			w := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintf(w, "stet %s\n", release.Version)
			fmt.Fprintf(w, "sync protocol\t%v\n", release.Sync)
			fmt.Fprintf(w, "node protocol\t%v\n", release.Node)
			fmt.Fprintf(w, "stored format\t%d\n", wire.Version)
			fmt.Fprintf(w, "built with\t%s for %s/%s\n", runtime.Version(), runtime.GOOS, runtime.GOARCH)
			if commit := builtFrom(); commit != "" {
				fmt.Fprintf(w, "commit\t%s\n", commit)
			}
			return w.Flush()
		},
	})
}

// builtFrom returns the commit that Go has noted in the binary, if any.
func builtFrom() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return ""
	}
	var commit, changed string
	for _, s := range info.Settings {
		if s.Key == "vcs.revision" {
			commit = s.Value
		} else if s.Key == "vcs.modified" && s.Value == "true" {
			changed = ", with changes"
		}
	}
	return commit + changed
}
