package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/convert"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/images"
)

func init() {
	var source backupSource
	var format string
	cmd := &cobra.Command{
		Use:   "extract BACKUP|ARCHIVE [NAME [FILE]]",
		Short: "Read one manuscript out of a backup or an archive",
		Long: "Write one manuscript of a backup to a file, or to the standard output, as \"stet export\" would have when the\n" +
			"backup was made. With no name, list the backup's manuscripts. It needs no server, and restores nothing.",
		Example: "  stet extract monday.stet\n  stet extract monday.stet novel novel.html",
		Args:    cobra.RangeArgs(1, 3),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := source.find(cmd, args[0]); err != nil {
				return err
			}
			if len(args) == 1 {
				return listBackup(cmd, &source)
			}
			return extract(cmd, &source, args[1], append(args, "-")[2], format)
		},
	}
	source.register(cmd)
	cmd.Flags().BoolVar(&source.skipDamaged, "skip-damaged", false, "as for \"stet restore\"")
	cmd.Flags().StringVar(&format, "format", "", "as for \"stet export\"")
	root.AddCommand(cmd)
}

func listBackup(cmd *cobra.Command, source *backupSource) error {
	sizes := map[string]int{}
	_, err := source.read(cmd, "reading", func(in io.Reader, update backup.Progress) (backup.Summary, error) {
		return backup.Each(cmd.Context(), in, update, func(c catalog.Copy) { sizes[c.Name] = len(c.StoredLog.Encode()) })
	})
	if err != nil {
		return err
	}
	return printResult(cmd.OutOrStdout(), false, nil, func(w io.Writer) {
		fmt.Fprintln(w, "NAME\tSTORED")
		for _, name := range slices.Sorted(maps.Keys(sizes)) {
			fmt.Fprintf(w, "%s\t%s\n", plain(name), byteSize(int64(sizes[name])))
		}
	})
}

func extract(cmd *cobra.Command, source *backupSource, name, file, formatName string) error {
	formatName = cmp.Or(formatName, strings.ToLower(filepath.Ext(file)), convert.Markdown.Name)
	format := convert.Find(formatName)
	if format == nil {
		return fmt.Errorf("%q is not a known format; `stet export --help` lists them", formatName)
	}
	format = format.ForExport()
	excerpt, err := source.extract(cmd, name)
	if excerpt.Manuscript == nil {
		return err
	} else if err != nil {
		fmt.Fprintf(cmd.ErrOrStderr(), "stet: the text is sound, but images and comments may be missing: %v\n", err)
	}
	doc, err := documentOf(cmd.Context(), excerpt)
	if err != nil {
		return err
	}
	body := format.Render(doc)
	for _, line := range doc.Lost.Lines() {
		fmt.Fprintln(cmd.ErrOrStderr(), "stet:", line)
	}
	return writeOutput(cmd, file, func(w io.Writer) error {
		_, err := w.Write(body)
		return err
	})
}

// extract returns an error if it has found no manuscript. After damage it may return both.
func (s *backupSource) extract(cmd *cobra.Command, name string) (excerpt backup.Excerpt, err error) {
	_, err = s.read(cmd, "reading", func(in io.Reader, update backup.Progress) (_ backup.Summary, err error) {
		excerpt, err = backup.Extract(cmd.Context(), in, name, update)
		return backup.Summary{}, err
	})
	if excerpt.Manuscript == nil && err == nil {
		err = fmt.Errorf("the backup has no manuscript %q; `stet extract %s` lists those that it has", name, s.location)
	}
	return excerpt, err
}

// excerptOf returns a backup of one manuscript, out of a larger one.
func excerptOf(cmd *cobra.Command, source *backupSource, location, name string) ([]byte, error) {
	if err := source.find(cmd, location); err != nil {
		return nil, err
	}
	excerpt, err := source.extract(cmd, name)
	var stream bytes.Buffer
	if err == nil {
		err = excerpt.Write(cmd.Context(), &stream)
	}
	if err == nil && stream.Len() > api.MaxCopiedBackup {
		err = fmt.Errorf("with its images and versions %q takes over %d MiB; restore the backup into a spare directory, and export it from there", name, api.MaxCopiedBackup>>20)
	}
	return stream.Bytes(), err
}

func documentOf(ctx context.Context, excerpt backup.Excerpt) (*document.Document, error) {
	manuscript := excerpt.Manuscript
	state, err := manuscript.StoredLog.At(manuscript.Ledger.Index)
	if err != nil {
		return nil, err
	}
	doc := &document.Document{Text: state.Doc.Delta(), Images: map[string][]byte{}}
	for _, src := range blocks.Images(doc.Text) {
		if doc.Images[src], err = images.Of(excerpt.Attached, manuscript.Name).Get(ctx, src); err != nil {
			doc.Lost.Add("images that the backup lacks are only referred to")
		}
	}
	if comments := excerpt.Comments; comments != nil {
		if state, err = comments.StoredLog.At(comments.Ledger.Index); err != nil {
			return nil, err
		}
		doc.Threads = document.ReadThreads(state.Doc.Text())
	}
	doc.Exported = document.ExportedCommentsOf(manuscript.Name, document.Anchored(doc.Threads, doc.Text))
	return doc, nil
}
