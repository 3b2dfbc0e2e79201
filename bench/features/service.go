package main

import (
	"bytes"
	"fmt"
	"os"
	"strings"
)

// This file has the features that need no laptop.

const newWord = "Xylophone"

// revised returns a file with a word added after a space near its middle.
func revised(file []byte) []byte {
	half := len(file) / 2
	return append(file[:half:half], bytes.Replace(file[half:], []byte(" "), []byte(" "+newWord+" "), 1)...)
}

func (t *trial) plainText() string { return string(t.call("GET", "book/content?format=text", nil)) }

func files(t *trial) {
	words := strings.Join(strings.Fields(t.plainText()), "")
	for _, format := range []string{"delta", "markdown", "html", "docx"} {
		var file []byte
		t.time("HTTP: export "+format, func() { file = t.call("GET", "book/content?format="+format, nil) })
		t.time("HTTP: import new "+format, func() { t.call("PUT", format+"/content?force=true&format="+format, file) })
		expect(string(bytes.Join(bytes.Fields(t.call("GET", format+"/content?format=text", nil)), nil)) == words, "a copy through "+format)
	}
	path := t.path("book.md")
	t.time("command: export", func() { t.command("export", "book", path) })
	check(os.WriteFile(path, revised(must(os.ReadFile(path))), 0o600))
	t.time("command: import one change", func() { t.command("import", "book", path) })
	check(os.WriteFile(path, revised(must(os.ReadFile(path))), 0o600))
	t.time("command: suggest one change", func() { t.command("import", "book", path, "--suggest") })
	expect(bytes.Count(t.call("GET", "book/content?format=delta", nil), []byte(newWord)) == 2, "the imported words")
}

func versions(t *trial) {
	before := t.plainText()
	var id int
	t.time("HTTP: save a version", func() { id = post[struct{ ID int }](t, "book/versions", map[string]string{"name": "First"}).ID })
	ann := t.join("ann")
	for range t.count {
		check(ann.Insert(t.place(ann, 0), newWord))
	}
	check(ann.WaitSaved(t.ctx))
	t.time("command: list the versions", func() { expect(strings.Contains(t.command("versions", "list", "book"), "First"), "the list") })
	t.time("HTTP: compare a version, N changes", func() {
		expect(bytes.Contains(t.call("GET", fmt.Sprintf("book/versions/%d/changes", id), nil), []byte(newWord)), "the changes")
	})
	revised := t.plainText()
	t.time("command: restore that version", func() { t.command("versions", "restore", "book", fmt.Sprint(id)) })
	expect(t.plainText() == before, "the restored text")
	t.until(func() bool { return ann.Len() == len([]rune(before)) })
	check(ann.Insert(ann.Len(), "§"))
	check(ann.WaitSaved(t.ctx))
	t.time("command: revert that restore", func() { t.command("versions", "revert", "book", fmt.Sprint(id+1)) })
	expect(t.plainText() == revised+"§", "the reverted text")
}

func operating(t *trial) {
	want := strings.TrimSpace(string(t.call("GET", "book/content?format=delta", nil)))
	t.time("command: stat", func() { expect(strings.Contains(t.command("stat", "book"), "book"), "stat") })
	t.time("command: backup", func() { t.command("backup", t.path("backup.stet")) })
	t.time("HTTP: delete, until archived", func() { t.call("DELETE", "first", nil) })
	for _, source := range []string{"backup.stet", "archive"} {
		t.time("command: restore from "+source, func() { t.command("restore", t.path(source), "--no-revocations", "--data", t.path(source+".restored")) })
		t.time("command: extract from "+source, func() {
			expect(t.command("extract", t.path(source), "book", "--format", "delta") == want, "the text in "+source)
		})
	}
}
