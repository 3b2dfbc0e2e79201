package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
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

	var source backupSource
	copying := remoteCommand(&cobra.Command{
		Use:   "copy NAME NEW-NAME",
		Short: "Copy a manuscript, with its images and comments",
		Long: "Copy a manuscript's text, title, metadata, images and comments, but not its versions or anchors. If that is\n" +
			"broken off, the copy has no text yet. Run it again.\n\n" +
			"With --backup the original is read from a backup or an archive, and its versions are copied too. The two names may then be\n" +
			"the same, if the manuscript has been deleted. That needs an operator's token.",
		Example: "  stet copy novel novel-monday --backup monday.stet",
		Args:    cobra.ExactArgs(2),
	}, func(r *remote, args []string) error { return copyManuscript(r, args, &source) })
	copying.Flags().String("backup", "", "a backup or an archive, as for \"stet restore\"")
	source.register(copying)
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

func copyManuscript(r *remote, args []string, source *backupSource) (err error) {
	path, body := manuscriptPath(args[0])+"/copy", any(api.Copying{To: args[1]})
	if from := r.Flags().Lookup("backup"); from.Changed {
		path = "backup/copy?" + url.Values{"from": {args[0]}, "to": {args[1]}}.Encode()
		if body, err = excerptOf(r.Command, source, from.Value.String(), args[0]); err != nil {
			return err
		}
	}
	var result api.Copied
	_, stop := showProgress(r.Command, "copying")
	err = r.callOnce(http.MethodPost, path, body, &result)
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
