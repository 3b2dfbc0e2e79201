package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAScriptIsPlayedAndVerified(t *testing.T) {
	dir := t.TempDir()
	file := func(name string) string { return filepath.Join(dir, name) }
	stet := func(args ...string) (string, error) {
		var out bytes.Buffer
		root.SetOut(&out)
		defer root.SetOut(nil)
		root.SetArgs(args)
		err := root.Execute()
		return out.String(), err
	}
	expect := func(want string, args ...string) string {
		t.Helper()
		out, err := stet(args...)
		if err != nil {
			out += "\nerror: " + err.Error()
		}
		if !strings.Contains(out, want) || (err != nil) != strings.HasPrefix(want, "error") {
			t.Fatalf("stet %v: want %q in\n%s", args, want, out)
		}
		return out
	}
	write := func(name, content string) string {
		if err := os.WriteFile(file(name), []byte(content), 0o644); err != nil {
			t.Fatal(err)
		}
		return file(name)
	}

	expect("", "book", "--scale", "0.001", "--cuts", "10", "-o", file("script.gz"))
	reads := expect(`"tombstones":0`, "replay", file("script.gz"), "--history", file("history.gz"))
	expect(reads, "replay", file("script.gz"))
	expect("readings: 1, wrong: 0", "verify", "--history", file("history.gz"), write("reads", reads))
	expect("error: 1 of 1 readings differ", "verify", "--history", file("history.gz"), write("wrong", strings.Replace(reads, `"insert":"`, `"insert":"x`, 1)))
	expect("error: there were no read lines", "verify", "--history", file("history.gz"), write("empty", ""))
	expect("error: "+file("bad")+": line 2: unknown op", "replay", write("bad", `{"op":"cut"}`+"\n"+`{"op":"paste"}`))
}
