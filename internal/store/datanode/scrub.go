package datanode

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
)

const scrubRest = time.Second / 16 // for each megabyte

// scrub checks the checksums of tables and blob files, the newest first and up to so many bytes, reading from the files and not from
// Pebble's cache. It rests so long for each megabyte.
func (d *disk) scrub(ctx context.Context, most uint64, rest time.Duration) error {
	all := d.dataFiles()
	slices.SortFunc(all, func(a, b dataFile) int { return cmp.Compare(b.number, a.number) })
	live := all // as of the last time that one could not be read; a compaction may have replaced it
	for _, f := range all {
		if err := d.checkFile(ctx, f.path); err != nil && slices.Contains(live, f) {
			if live = d.dataFiles(); slices.Contains(live, f) {
				return classify(tableError{err, f.path})
			}
		}
		if f.size >= most || !sleep(ctx, time.Duration(f.size)*rest>>20) {
			break
		}
		most -= f.size
	}
	return nil
}

func (d *disk) dataFiles() []dataFile {
	all := slices.Collect(maps.Values(d.blobFiles()))
	for _, table := range d.tables() {
		all = append(all, d.filesOf(table, nil)...)
	}
	return all
}

func (d *disk) checkFile(ctx context.Context, path string) error {
	ctx = context.WithoutCancel(ctx)
	file, err := (&files{FS: d.files.FS}).Open(path) // which reports nothing by itself
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	if strings.HasSuffix(path, blobSuffix) {
		return checkBlobFile(ctx, readable)
	}
	reader, err := sstable.NewReader(ctx, readable, d.options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	defer reader.Close()
	return reader.ValidateBlockChecksums()
}
