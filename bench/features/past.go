package main

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"
)

// past runs on a server that keeps authors and history. No hour passes, so the costs of hourly versions are TestWhatThePastCosts's.
func past(t *trial) {
	ann := t.join("ann")
	for range t.count {
		check(ann.Insert(t.place(ann, 0), newWord))
	}
	check(ann.WaitSaved(t.ctx))
	laptop, text, middle := t.laptops["operator"], t.plainText(), ann.Len()/2
	median := func(row string, f func()) {
		var waits []time.Duration
		for range 5 {
			waits = append(waits, timed(f))
		}
		slices.Sort(waits)
		t.note(row, waits[2])
	}
	t.time("HTTP: cut, keeping authors", func() { t.call("POST", "book/cut", nil) })
	median("HTTP: authors of 1,000 characters", func() {
		expect(bytes.Contains(t.call("GET", fmt.Sprintf("book/authors?from=%d&to=%d", middle, middle+1000), nil), []byte(`"typing"`)), "the authors")
	})
	median("Go: authors of 1,000 characters", func() { expect(len(must(laptop.Authors(t.ctx, "book", middle, middle+1000))) > 0, "the authors") })
	t.time("command: authors of all", func() { expect(strings.Contains(t.command("authors", "book"), "ann"), "the authors") })
	soon := func() string { return time.Now().Add(10 * time.Second).UTC().Format(time.RFC3339) }
	median("HTTP: export at a time", func() { expect(string(t.call("GET", "book/content?format=text&at="+soon(), nil)) == text, "the past") })
	median("command: export at a time", func() { t.command("export", "book", "--at", soon()) })
	median("HTTP: trash and untrash", func() { t.call("POST", "book/trash", nil); t.call("POST", "book/untrash", nil) })
	median("Go: trash and untrash", func() { check(laptop.Trash(t.ctx, "book")); check(laptop.Untrash(t.ctx, "book")) })
	median("command: trash and untrash", func() { t.command("trash", "book"); t.command("untrash", "book") })
	t.time("command: copy from the archive", func() { t.command("copy", "book", "copy", "--backup", t.path("archive")) })
	expect(string(t.call("GET", "copy/content?format=text", nil)) == text, "the copy")
}
