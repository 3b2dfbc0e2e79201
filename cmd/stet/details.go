package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/api"
)

func init() {
	remoteCommand(&cobra.Command{
		Use:     "set NAME [KEY=VALUE...]",
		Short:   "Set a manuscript's title or metadata",
		Long:    "Set a manuscript's title, or some keys of its metadata. An empty value removes one. \"stet stat\" shows them.",
		Example: "  stet set novel --title 'Moby-Dick' stage=proofs isbn=",
		Args:    cobra.MinimumNArgs(1),
	}, setDetails).Flags().String("title", "", "the new title")

	remoteCommand(&cobra.Command{
		Use:   "copy NAME NEW-NAME",
		Short: "Copy a manuscript, with its images and comments",
		Long: "Copy a manuscript's text, title, metadata, images and comments, but not its versions or anchors. If that is\n" +
			"broken off, the copy has no text yet. Run it again.",
		Args: cobra.ExactArgs(2),
	}, copyManuscript)
}

func setDetails(r *remote, args []string) error {
	change := api.DetailsChange{Metadata: map[string]string{}}
	if title := r.Flags().Lookup("title"); title.Changed {
		change.Title = new(title.Value.String())
	} else if len(args) == 1 {
		return errors.New("give --title, or some KEY=VALUE")
	}
	for _, pair := range args[1:] {
		key, value, ok := strings.Cut(pair, "=")
		if !ok {
			return fmt.Errorf("%q is not KEY=VALUE", pair)
		}
		change.Metadata[key] = value
	}
	if err := r.change(http.MethodPatch, manuscriptPath(args[0]), change, nil); err != nil {
		return err
	}
	return r.describe(http.MethodGet, manuscriptPath(args[0]))
}

func copyManuscript(r *remote, args []string) error {
	var result api.Copied
	_, stop := showProgress(r.Command, "copying")
	err := r.callOnce(http.MethodPost, manuscriptPath(args[0])+"/copy", api.Copying{To: args[1]}, &result)
	stop()
	if err != nil {
		return err
	}
	return r.print(result, func(w io.Writer) {
		fmt.Fprintf(w, "Copied %q to %q.\n", args[0], args[1])
		if n := len(result.MissingImages); n > 0 {
			fmt.Fprintf(w, "%d of its images had not reached the service, so the copy lacks them.\n", n)
		}
	})
}
