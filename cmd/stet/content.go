package main

import (
	"cmp"
	"encoding/json"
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

const formatUsage = convert.Names + " (default: by the file's extension, or markdown)"

func init() {
	var o importOptions
	flags := remoteCommand(&cobra.Command{
		Use:   "import NAME FILE",
		Short: "Make a manuscript read like a Markdown, HTML, Word or JSON file",
		Long: `Make a manuscript read like a file, or with - like the standard input. It is created if need be. Only what
differs is edited, so comments and offline edits keep their places. Scripts and unsafe links are dropped.

An import never undoes work that was saved after the file was exported: the two are merged, or it is refused.
An exported file names its version. After an import, FILE.stet records the version that the file now stands
for, so that you can go on editing and importing it.`,
		Example: "  stet export novel draft.md; vi draft.md; stet import novel draft.md",
		Args:    cobra.ExactArgs(2),
	}, func(r *remote, args []string) error { return o.run(r, args[0], args[1]) }).Flags()
	flags.StringVar(&o.format, "format", "", formatUsage)
	flags.StringVar(&o.base, "base", "", "the version that the file started from, or * to replace whatever is there (default: as the file says)")
	flags.BoolVar(&o.force, "force", false, "import a file that is empty, would delete most of the text, or names no version")

	var format string
	remoteCommand(&cobra.Command{
		Use:   "export NAME [FILE]",
		Short: "Write a manuscript as Markdown, HTML, Word or JSON",
		Long: "Write a manuscript to a file, or to the standard output. It names the version that it is of, for `stet import`.\n" +
			"--json is short for --format delta.",
		Example: "  stet export novel novel.html",
		Args:    cobra.RangeArgs(1, 2),
	}, func(r *remote, args []string) error {
		if r.json {
			format = cmp.Or(format, convert.Delta.Name)
		}
		return export(r, args[0], append(args, "-")[1], format)
	}).Flags().StringVar(&format, "format", "", formatUsage)
}

func export(r *remote, name, file, formatName string) error {
	format, err := formatOf(formatName, file)
	if err != nil {
		return err
	}
	in, err := r.open(r.Context(), http.MethodGet, contentPath(name, format)+"&with_version=true", nil)
	if err != nil {
		return err
	}
	defer in.Close()
	err = writeOutput(r.Command, file, func(w io.Writer) error {
		_, err := io.Copy(w, in)
		return err
	})
	if err != nil || file == "-" {
		return err
	}
	return removeRecord(file)
}

type importOptions struct {
	format, base string
	force        bool
}

func (o importOptions) run(r *remote, name, file string) error {
	format, err := formatOf(o.format, file)
	if err != nil {
		return err
	}
	in, err := openInput(r.Command, file)
	if err != nil {
		return err
	}
	defer in.Close()
	body, err := io.ReadAll(io.LimitReader(in, api.MaxImportWithImages+1))
	if err != nil {
		return err
	} else if len(body) > api.MaxImportWithImages {
		return errors.New("a file of over 128 MiB cannot be imported; split it into several manuscripts")
	}

	record := importRecord{Manuscript: name, Exported: format.Version(body)}
	lastImport := record.lastVersion(file)
	switch base := cmp.Or(o.base, lastImport); base {
	case "":
		r.header = nil
	case "*":
		r.header = http.Header{"If-Match": {base}}
	default:
		r.header = http.Header{"If-Match": {`"` + base + `"`}}
	}
	var result api.Imported
	_, stop := showProgress(r.Command, "importing")
	err = r.call(http.MethodPut, fmt.Sprintf("%s&with_version=true&force=%t", contentPath(name, format), o.force), body, &result)
	stop()
	if err != nil {
		return err
	}
	record.Version = result.Version
	if err := record.save(r.Command, file); err != nil {
		fmt.Fprintf(r.ErrOrStderr(), "To import this file again, give --base %s (%v).\n", result.Version, err)
	}
	return r.print(result, func(w io.Writer) {
		fmt.Fprintf(w, "%q has %d characters: %d inserted, %d deleted, %d reformatted.\n",
			name, result.Length, result.Inserted, result.Deleted, result.Formatted)
		if result.Merged {
			fmt.Fprintln(w, "It was merged with newer changes, which the file lacks.")
		}
		if result.Merged && o.base == "" && lastImport != "" && record.Exported != "" {
			// "stet export > FILE" cannot remove the record, and after a restore its version may be the old export's.
			fmt.Fprintf(w, "Only what changed since its last import was applied. If it is a fresh export, repeat this with --base %s.\n",
				record.Exported)
		}
		for _, line := range result.Lost {
			fmt.Fprintln(w, "Not kept:", line)
		}
	})
}

// An importRecord is kept beside a file that has been imported. Without it, a second import would be compared with
// the original export, and taking back a change in the file would not take it back in the manuscript.
type importRecord struct {
	Manuscript string `json:"manuscript"`
	Exported   string `json:"exported"` // the version in the file itself; a new export makes the record obsolete
	Version    string `json:"version"`  // what the file stood for when it was imported
}

const recordSuffix = ".stet"

// lastVersion returns the version that is recorded for the same manuscript and export, or "".
func (rec importRecord) lastVersion(file string) string {
	var last importRecord
	data, err := os.ReadFile(file + recordSuffix)
	if file == "-" || err != nil || json.Unmarshal(data, &last) != nil {
		return ""
	}
	if last.Manuscript != rec.Manuscript || last.Exported != rec.Exported {
		return ""
	}
	return last.Version
}

// removeRecord forgets the last import of a file that has been exported afresh. The versions do not always show that the
// record is obsolete: after a restore, a new export can have the same version as the old one.
func removeRecord(file string) error {
	var last importRecord
	data, err := os.ReadFile(file + recordSuffix)
	if err != nil || json.Unmarshal(data, &last) != nil || last.Version == "" {
		return nil // there is none, or the file with that name is not ours
	}
	return os.Remove(file + recordSuffix)
}

// save writes the record, unless the file is a pipe or the like.
func (rec importRecord) save(cmd *cobra.Command, file string) error {
	if info, err := os.Stat(file); file == "-" || err != nil || !info.Mode().IsRegular() {
		return nil
	}
	return writeOutput(cmd, file+recordSuffix, func(w io.Writer) error { return json.NewEncoder(w).Encode(rec) })
}

func formatOf(name, file string) (*convert.Format, error) {
	choice := cmp.Or(name, strings.ToLower(filepath.Ext(file)), convert.Markdown.Name)
	f := convert.Find(choice)
	if f == nil {
		return nil, fmt.Errorf("%q is not a known format; give --format %s", choice, convert.Names)
	}
	return f, nil
}

func contentPath(name string, format *convert.Format) string {
	return manuscriptPath(name) + "/content?format=" + format.Name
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
	return writeFileAs(path, write, func() string { return path })
}

// writeFileAs is writeOutput for a file whose name is settled only once it is written. That must be in path's directory.
func writeFileAs(path string, write func(io.Writer) error, name func() string) error {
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
	if err := os.Rename(f.Name(), name()); err != nil {
		return err
	}
	if dir, err := os.Open(filepath.Dir(path)); err == nil {
		dir.Sync() // not every system can
		dir.Close()
	}
	return nil
}
