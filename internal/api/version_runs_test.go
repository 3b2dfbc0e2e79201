package api_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
)

// features.md: "a writer's deletions add up until that writer types".
func TestDeletionsAddUpOverRestartsAndErasures(t *testing.T) {
	one, two := pageOfText("one")[:1900], pageOfText("two")[:1900]
	for _, c := range []struct {
		between          string
		withOne, withTwo int // versions
	}{
		{"restart", 1, 1},
		{"restart restart", 1, 1},
		{"restart cut", 0, 1},
		{"cut restart", 0, 1},
		{"erase", 0, 1},
		{"erase-all", 0, 1},
		{"erase cut", 0, 1},
		{"cut erase restart", 0, 1},
		{"cut format cut", 0, 1},
		{"cut key cut", 0, 1},
		{"cut format cut key cut", 0, 1},
		{"erase format cut", 0, 1},
		{"cut format erase", 0, 1},
		{"cut format type cut", 0, 0},
		{"restart type", 0, 0},
		{"type restart", 0, 0},
		{"erase type", 0, 0},
		{"type erase", 0, 0},
	} {
		t.Run(c.between, func(t *testing.T) {
			n, disk := newVersionedNovel(t, strings.Repeat(pageOfText("three"), 5)), t.TempDir()
			unrelated := apitest.JSON[api.Version](n.Do(201, n.Admin, "POST", "manuscripts/book/versions", `{"name": "First draft"}`))
			n.saved(n.doc.Insert(0, one+two))
			n.cut()
			var laptop *client.Laptop
			start := func() {
				laptop = apitest.Must(client.Open(disk, client.Options{Servers: n.URLs, Token: n.Admin}))
				n.doc = n.Synced(laptop, "book")
			}
			start()
			defer func() { laptop.Close() }()

			n.remove(one)
			for step := range strings.FieldsSeq(c.between) {
				switch step {
				case "restart":
					laptop.Close()
					start()
				case "cut":
					n.cut()
				case "erase":
					n.Do(204, n.Admin, "DELETE", fmt.Sprint("manuscripts/book/versions/", unrelated.ID), "")
				case "erase-all":
					n.Do(204, n.Admin, "DELETE", "manuscripts/book/versions", "")
				case "format":
					n.saved(n.doc.Mark(n.doc.Len()-5, 3, delta.Attribute{Type: "bold", Value: "true"}))
				case "key":
					n.saved(n.doc.Insert(n.doc.Len(), "x"))
				case "type":
					n.saved(n.doc.Insert(n.doc.Len(), "o"))
					n.saved(n.doc.Insert(n.doc.Len(), "k"))
				}
			}
			n.remove(two)
			for _, when := range []string{"before", "after"} {
				if a, b := n.versionsWith("one"), n.versionsWith(two); len(a) != c.withOne || len(b) != c.withTwo {
					t.Errorf("%s the next cut, the versions %v have the first part, and %v the second", when, a, b)
				}
				n.cut()
			}
		})
	}
}

// A cut goes on numbering hidden text, and here the snapshot is large too.
func TestWipingAShortTextWithALongPastLeavesAVersion(t *testing.T) {
	const poem = "A short poem, which is all that is left of the book."
	n := newVersionedNovel(t, strings.Repeat(pageOfText("past"), 5))
	var address strings.Builder
	for range 150 {
		address.WriteString(rand.Text())
	}
	past := n.doc.Len()
	n.saved(n.doc.Insert(past, poem))
	for i := range 10 {
		n.saved(n.doc.Mark(past+2*i, 1, delta.Attribute{Type: "link", Value: delta.Quote(strings.Map(func(r rune) rune { return r + rune(i) }, address.String()))}))
	}
	n.saved(n.doc.Delete(0, past))
	n.cut()
	n.Do(204, n.Admin, "DELETE", "manuscripts/book/versions", "")
	n.saved(n.doc.Insert(len(poem), "!"))
	n.saved(n.doc.Delete(0, len(poem)+1))
	if list := apitest.JSON[api.Versions](n.Do(200, n.Admin, "GET", "manuscripts/book/versions", "")).Versions; len(list) != 1 {
		t.Errorf("the versions are %v", list)
	}
}
