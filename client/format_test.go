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

// sampleDir returns a directory with the sample of a database in it.
func sampleDir(t *testing.T) string {
	dir := t.TempDir()
	l := must(Open(dir, Options{}))
	m := must(l.Manuscript("a"))
	check(t, m.Insert(0, "two"), m.WaitAcknowledged(t.Context()), m.Insert(0, "one "), l.Close())
	file := filepath.Join(dir, "stet.db")
	check(t, os.WriteFile(file, golden.Sample(t, "db", must(os.ReadFile(file))), 0o600))
	return dir
}

func TestFormatOfTheDatabase(t *testing.T) {
	golden.Same(t, "schema", []byte(schema+"\n"))
	l := must(Open(sampleDir(t), Options{}))
	defer l.Close()
	shows(t, l, "a", "one two")
}

func TestAnotherVersionIsRefused(t *testing.T) {
	dir := sampleDir(t)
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
