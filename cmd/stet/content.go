package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/convert"
)

func init() {
	var format string
	const formatUsage = "markdown, html or delta (default: by the file's extension, or markdown)"

	remoteCommand(&cobra.Command{
		Use:   "import NAME FILE",
		Short: "Make a manuscript read like a Markdown, HTML or Quill Delta file",
		Long: "Make a manuscript read like a file, or with - like the standard input. It is created if need be. Only what\n" +
			"differs is edited, so comments and offline edits keep their places. Scripts and unsafe links are dropped.",
		Example: "  stet import novel draft.md\n  pandoc draft.docx -t html | stet import novel - --format html",
		Args:    cobra.ExactArgs(2),
	}, func(r *remote, args []string) error {
		path, err := contentPath(args[0], format, args[1])
		if err != nil {
			return err
		}
		in, err := openInput(r.Command, args[1])
		if err != nil {
			return err
		}
		defer in.Close()
		body, err := io.ReadAll(io.LimitReader(in, api.MaxImport+1))
		if err != nil {
			return err
		} else if len(body) > api.MaxImport {
			return errors.New("a file of over 16 MiB cannot be imported; split it into several manuscripts")
		}
		var result api.Imported
		_, stop := showProgress(r.Command, "importing")
		err = r.call(http.MethodPut, path, body, &result)
		if stop(); err != nil {
			return err
		}
		return r.print(result, func(w io.Writer) {
			fmt.Fprintf(w, "%q has %d characters: %d inserted, %d deleted, %d reformatted.\n",
				args[0], result.Length, result.Inserted, result.Deleted, result.Formatted)
		})
	}).Flags().StringVar(&format, "format", "", formatUsage)

	remoteCommand(&cobra.Command{
		Use:     "export NAME [FILE]",
		Short:   "Write a manuscript as Markdown, HTML or a Quill Delta",
		Long:    "Write a manuscript to a file, or to the standard output. --json is short for --format delta.",
		Example: "  stet export novel novel.html",
		Args:    cobra.RangeArgs(1, 2),
	}, func(r *remote, args []string) error {
		file := append(args, "-")[1]
		if r.json {
			format = cmp.Or(format, convert.Delta.Name)
		}
		path, err := contentPath(args[0], format, file)
		if err != nil {
			return err
		}
		in, err := r.open(r.Context(), http.MethodGet, path, nil)
		if err != nil {
			return err
		}
		defer in.Close()
		return writeOutput(r.Command, file, func(w io.Writer) error {
			_, err := io.Copy(w, in)
			return err
		})
	}).Flags().StringVar(&format, "format", "", formatUsage)
}

func contentPath(name, format, file string) (string, error) {
	choice := cmp.Or(format, strings.ToLower(filepath.Ext(file)), convert.Markdown.Name)
	f := convert.Find(choice)
	if f == nil {
		return "", fmt.Errorf("%q is not a known format; give --format markdown, html or delta", choice)
	}
	return manuscriptPath(name) + "/content?format=" + f.Name, nil
}

func openInput(cmd *cobra.Command, path string) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(cmd.InOrStdin()), nil
	}
	return os.Open(path)
}

// writeOutput writes to the standard output if the path is "-". A file appears only once it is whole and synced.
func writeOutput(cmd *cobra.Command, path string, write func(io.Writer) error) error {
	if path == "-" {
		return write(cmd.OutOrStdout())
	}
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not an ordinary file; give - and redirect the output", path)
	}
	f, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-*")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	if err := errors.Join(write(f), f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), path); err != nil {
		return err
	}
	if dir, err := os.Open(filepath.Dir(path)); err == nil {
		dir.Sync() // not every system can
		dir.Close()
	}
	return nil
}
