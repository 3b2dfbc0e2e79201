package client

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/internal/wire/golden"
)

// sampleDirs returns a directory for each format, with the sample of a database in it. The last is the newest.
func sampleDirs(t *testing.T) (dirs []string) {
	fresh := t.TempDir()
	l := must(Open(fresh, Options{}))
	m := must(l.Manuscript("a"))
	check(t, m.Insert(0, "two"), m.WaitAcknowledged(t.Context()), m.Insert(0, "one "), l.Close())
	for _, sample := range golden.All(t, "db", must(os.ReadFile(filepath.Join(fresh, "stet.db")))) {
		dir := t.TempDir()
		check(t, os.WriteFile(filepath.Join(dir, "stet.db"), sample, 0o600))
		dirs = append(dirs, dir)
	}
	return dirs
}

func TestFormatOfTheDatabase(t *testing.T) {
	golden.Same(t, "schema", []byte(schema+"\n"))
	for _, dir := range sampleDirs(t) {
		l := must(Open(dir, Options{}))
		shows(t, l, "a", "one two")
		check(t, l.Close())
		d := must(openDB(dir, ""))
		if format := must(d.queryInt(`PRAGMA user_version`)); format != wire.Version {
			t.Errorf("the database still says that it is in format %d, so an earlier release would write to it", format)
		}
		check(t, d.close())
	}
}

func TestAnotherVersionIsRefused(t *testing.T) {
	dir := sampleDirs(t)[0]
	change := func(sql string, args ...any) {
		d := must(openDB(dir, ""))
		check(t, d.query(nil, sql, args...), d.close())
	}
	var row wire.Writer
	row.Bytes(wire.Writer{wire.Version + 1}.Sum())
	change(`INSERT INTO writes SELECT max(row) + 1, ? FROM writes`, []byte(row))
	l := must(Open(dir, Options{}))
	_, opening := l.Manuscript("a")
	_, recovering := l.Recover("a")
	check(t, l.Close())
	change(`PRAGMA user_version = 99`)
	before := must(os.ReadFile(dir + "/stet.db"))
	_, err := Open(dir, Options{})
	if !bytes.Equal(must(os.ReadFile(dir+"/stet.db")), before) {
		t.Error("a database of another version was written to")
	}
	for what, err := range map[string]error{"a write": opening, "recovering from it": recovering, "a database": err} {
		if !errors.Is(err, replica.ErrVersion) {
			t.Errorf("%s: %v", what, err)
		}
	}
}
