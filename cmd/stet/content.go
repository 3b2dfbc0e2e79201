package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/apicall"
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
An exported file names its version. An import writes into it the version that it now stands for, so that you can
go on editing and importing it. For a file that names none, FILE.stet records that.`,
		Example: "  stet export novel draft.md; vi draft.md; stet import novel draft.md",
		Args:    cobra.ExactArgs(2),
	}, func(r *remote, args []string) error { return o.run(r, args[0], args[1]) }).Flags()
	flags.StringVar(&o.format, "format", "", formatUsage)
	flags.StringVar(&o.base, "base", "", "the version that the file started from (its stamp, or its number in the list of versions), or * to replace whatever is there (default: as the file says)")
	// --force lets through an import that looks like a mistake; the gain was not measured. It is off because an empty
	// pipe or a file cut short would delete text. Turn it on when you mean that. It overrides no conflict. See
	// journal/imports-and-files.md.
	flags.BoolVar(&o.force, "force", false, "import a file that is empty, would delete most of the text, or names no version")
	// --suggest lets a writer review the file's changes, and so refuses no conflict. It is off because somebody then has to
	// settle each. Turn it on for a file that is not the writer's own word. See journal/suggested-imports.md.
	flags.BoolVar(&o.suggest, "suggest", false, "make the file's changes as tracked changes, also where others have changed the same words")

	var format, at string
	exportCommand := remoteCommand(&cobra.Command{
		Use:   "export NAME [FILE]",
		Short: "Write a manuscript as Markdown, HTML, Word or JSON",
		Long: "Write a manuscript to a file, or to the standard output. It names the version that it is of, for `stet import`.\n" +
			"--json is short for --format delta. --format text gives only the characters, and cannot be imported again.",
		Example: "  stet export novel novel.html",
		Args:    cobra.RangeArgs(1, 2),
	}, func(r *remote, args []string) error {
		if r.json {
			format = cmp.Or(format, convert.Delta.Name)
		}
		if at != "" {
			return exportPast(r, args[0], append(args, "-")[1], format, at)
		}
		return export(r, args[0], append(args, "-")[1], format)
	})
	exporting := exportCommand.Flags()
	exporting.StringVar(&format, "format", "", formatUsage)
	exporting.StringVar(&at, "at", "", "as it read at this time, such as 2027-01-05T15:00:00Z, if the service keeps history; the file names no version")
	exporting.String("section", "", "write only the section with this title, and name no version")
	exportCommand.MarkFlagsMutuallyExclusive("at", "section")
}

func export(r *remote, name, file, formatName string) error {
	format, err := formatOf(formatName, file)
	if err != nil {
		return err
	}
	if format == convert.Text && formatName == "" {
		format = convert.Markdown // so that a .txt file can come back
	}
	if section := r.Flags().Lookup("section"); section != nil && section.Changed {
		return r.download(contentPath(name, format)+"&section="+url.QueryEscape(section.Value.String()), file)
	}
	return r.download(fmt.Sprintf("%s&with_version=%t", contentPath(name, format), format != convert.Text), file)
}

// download writes an export. The record of the file that it replaces goes first, so that it never vouches for the new one.
func (r *remote) download(path, file string) error {
	in, err := r.open(r.Context(), http.MethodGet, path, nil)
	if err != nil {
		return err
	}
	defer in.Close()
	return writeOutput(r.Command, file, func(w io.Writer) error {
		if _, err := io.Copy(w, in); err != nil {
			return err
		}
		return removeRecord(file)
	})
}

type importOptions struct {
	format, base   string
	force, suggest bool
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

	if o.suggest {
		if err := r.call(http.MethodGet, "manuscripts?limit=1", nil, nil); err != nil {
			return err
		} else if r.answered.Get(apicall.MarkHeader) == "1" {
			return errors.New("nothing was changed: the server is of an earlier release, which may ignore --suggest and edit outright; upgrade it, or use its own `stet`")
		}
	}
	stamp := format.Version(body)
	last, _ := readRecord(file)
	base := o.base
	if base == "" {
		if base, err = last.baseFor(name, stamp); err != nil {
			return err
		}
	}
	switch base {
	case "":
		r.header = nil
	case "*":
		r.header = http.Header{"If-Match": {base}}
	default:
		r.header = http.Header{"If-Match": {`"` + base + `"`}}
	}
	var result api.Imported
	_, stop := showProgress(r.Command, "importing")
	err = r.callOnce(http.MethodPut, fmt.Sprintf("%s&with_version=true&force=%t&suggest=%t", contentPath(name, format), o.force, o.suggest), body, &result)
	stop()
	if err != nil {
		return err
	}
	next := importRecord{Manuscript: name, Version: result.Version}
	if stamp != "" {
		next.Elsewhere = last.elsewhereAfter(name, stamp, base == "*" || result.Foreign || result.Inserted == result.Length)
		err = restamp(r.Command, file, body, format, result)
	}
	switch {
	case err != nil:
	case stamp == "" || next.Elsewhere != "":
		err = next.save(r.Command, file)
	case last.Manuscript == name:
		err = removeRecord(file)
	}
	if err != nil {
		fmt.Fprintf(r.ErrOrStderr(), "To import this file again, give --base %s (%v).\n", result.Version, err)
	}
	return r.print(result, func(w io.Writer) {
		summary := "%q has %d characters: %d inserted, %d deleted, %d reformatted.\n"
		if o.suggest {
			summary = "%q has %d characters: %d suggested, %d struck out, %d commented on.\n"
		}
		fmt.Fprintf(w, summary, name, result.Length, result.Inserted, result.Deleted, result.Formatted)
		if result.Repeated {
			fmt.Fprintln(w, wasRepeated)
		} else if result.Merged {
			fmt.Fprintln(w, "It was merged with newer changes, which the file lacks.")
		}
		for _, line := range result.Lost {
			fmt.Fprintln(w, "Not kept:", line)
		}
	})
}

// A file that has been imported stands for a new version. If the next import were compared with the old one, taking back
// a change in the file would not take it back in the manuscript.

// restamp writes the new version into a file that was imported, unless it is a pipe or the like. Only the file itself
// can say this, since another copy of the same export may arrive under its name.
func restamp(cmd *cobra.Command, file string, imported []byte, format *convert.Format, result api.Imported) error {
	if !isOrdinary(file) {
		return nil
	}
	stamped, err := format.Restamp(imported, result.Version, result.Comments)
	if err != nil || bytes.Equal(stamped, imported) {
		return err
	}
	if file, err = filepath.EvalSymlinks(file); err != nil {
		return err
	}
	info, err := os.Stat(file)
	if err != nil {
		return err
	} else if info.Mode().Perm()&0o222 == 0 {
		return errors.New("it is read-only")
	}
	return writeOutput(cmd, file, func(w io.Writer) error {
		if _, err := w.Write(stamped); err != nil {
			return err
		}
		if f, ok := w.(*os.File); ok {
			if err := errors.Join(standIn(f, info), f.Chmod(info.Mode().Perm()), f.Sync()); err != nil {
				return err
			}
		}
		if now, err := os.ReadFile(file); err != nil || !bytes.Equal(now, imported) { // as late as can be
			return cmp.Or(err, errors.New("it has changed since it was read"))
		}
		return nil
	})
}

func isOrdinary(file string) bool {
	info, err := os.Stat(file)
	return file != "-" && err == nil && info.Mode().IsRegular()
}

// An importRecord is kept beside an imported file that names no version, or that may be another manuscript's export.
type importRecord struct {
	Manuscript string `json:"manuscript"`
	Exported   string `json:"exported"` // the version in the file itself; only release 1.0 kept records of such files
	Version    string `json:"version"`  // what the file stood for when it was imported

	// Elsewhere is the version that the file named before it was given this manuscript's, which no other has.
	Elsewhere string `json:"elsewhere,omitempty"`
}

// baseFor returns the version that a file with some stamp, or none, started from in a manuscript, or "" if it is as the file says.
func (rec importRecord) baseFor(name, stamp string) (string, error) {
	switch {
	case rec.Elsewhere != "" && rec.Version == stamp && rec.Manuscript != name:
		return rec.Elsewhere, nil
	case rec.Elsewhere != "" || rec.Manuscript != name || rec.Exported != stamp || rec.Version == stamp:
		return "", nil
	case stamp == "":
		return rec.Version, nil
	}
	return "", fmt.Errorf("release 1.0 has imported a file with this name and version, and either guess could undo somebody's work: "+
		"if this is that file, repeat this once with --base %s; if it is another copy of the export, with --base %s", rec.Version, stamp)
}

// elsewhereAfter returns the Elsewhere of the next record, given whether the file's stamp may be another manuscript's.
func (rec importRecord) elsewhereAfter(name, stamp string, foreign bool) string {
	applies := rec.Elsewhere != "" && rec.Version == stamp
	if applies && (foreign || rec.Manuscript == name) {
		return rec.Elsewhere
	} else if applies || foreign {
		return stamp
	}
	return ""
}

const recordSuffix = ".stet"

// readRecord returns the record beside a file, unless there is none, or the file with that name is something else.
func readRecord(file string) (rec importRecord, ok bool) {
	const longest = 64 << 10 // a backup may have that name too
	if file == "-" || !isOrdinary(file+recordSuffix) {
		return rec, false
	}
	f, err := os.Open(file + recordSuffix)
	if err != nil {
		return rec, false
	}
	defer f.Close()
	data, err := io.ReadAll(io.LimitReader(f, longest))
	if err != nil || json.Unmarshal(data, &rec) != nil || rec.Manuscript == "" || rec.Version == "" {
		return importRecord{}, false
	}
	return rec, true
}

// removeRecord forgets the last import of a file that has been exported afresh.
func removeRecord(file string) error {
	if _, ok := readRecord(file); !ok {
		return nil
	}
	return os.Remove(file + recordSuffix)
}

// save writes the record, unless the file is a pipe or the like.
func (rec importRecord) save(cmd *cobra.Command, file string) error {
	if !isOrdinary(file) {
		return nil
	}
	_, isRecord := readRecord(file)
	if _, err := os.Lstat(file + recordSuffix); err == nil && !isRecord {
		return fmt.Errorf("%s%s is some other file", file, recordSuffix)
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
