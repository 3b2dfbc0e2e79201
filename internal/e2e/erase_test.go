package e2e

import (
	"bytes"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/cluster"
	"github.com/stetsync/stet/internal/inside"
	"github.com/stetsync/stet/internal/lab/book"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/datanode"
)

var strict = flag.Bool("strict", false, "also hold the cluster to its time limits, which a busy machine can miss")

// stored returns every record of the store, and all the text that can be decoded from them.
func (c *testCluster) stored() (records [][]byte, text string) {
	var peers []string
	for _, n := range c.info().Nodes {
		if n.Role == cluster.Store {
			peers = append(peers, n.Link)
		}
	}
	ctx := patient(c.t)
	s := must(datanode.Dial(ctx, peers, c.secret()))
	defer s.Close()
	typed := func(segment manuscriptlog.Segment) error {
		return segment.Each(0, func(_ uint64, e *manuscriptlog.Entry) error {
			for _, edit := range e.Edits {
				text += edit.Text
			}
			return nil
		})
	}
	for _, kind := range []store.Kind{store.Partition, store.Manuscript} {
		for _, name := range must(s.List(ctx, kind)) {
			log := must(s.Read(ctx, store.Log{Kind: kind, Name: name}, 0))
			for _, r := range log {
				records = append(records, r.Data)
			}
			if kind == store.Partition {
				check(c.t, catalog.EachSection(log, func(_ uint64, n catalog.Section) error { return typed(n.Entries) }))
				continue
			}
			storedLog := must(catalog.ReadFile(log))
			text += must(storedLog.At(storedLog.Base)).Doc.Text()
			for _, segment := range storedLog.Segments {
				check(c.t, typed(segment))
			}
		}
	}
	return records, text
}

// inFiles returns the stores' files that hold any of the byte strings.
func (c *testCluster) inFiles(needles ...[]byte) (files []string) {
	for _, n := range c.info().Nodes {
		if n.Role != cluster.Store {
			continue
		}
		// A compaction may move the bytes from a file that is yet to be read to one that was not listed.
		var listed, found []string
		for now := filesUnder(n.Data); !slices.Equal(listed, now); now = filesUnder(n.Data) {
			listed = now
			found = slices.DeleteFunc(slices.Clone(listed), func(file string) bool {
				data, _ := os.ReadFile(file) // it may be a directory, or gone
				return !slices.ContainsFunc(needles, func(needle []byte) bool { return bytes.Contains(data, needle) })
			})
		}
		files = append(files, found...)
	}
	return files
}

func filesUnder(dir string) (files []string) {
	_ = filepath.WalkDir(dir, func(file string, _ fs.DirEntry, _ error) error {
		files = append(files, file)
		return nil
	})
	return files
}

// Snapshots and segments are compressed, so a search of the files for the sentence alone would prove little. The test
// also takes pieces of the very records that held it, and looks for those.
func TestDeletedSentenceLeavesTheStores(t *testing.T) {
	t.Parallel()
	const within = 8 * time.Second
	const first, second = "Zyxwv the butler poisoned the quince.", "Qjxzk the heiress forged the will."
	c := startCluster(t, "--servers", "2", "--erase-within", within.String(), "--sweep", fmt.Sprint(within/4), "--settle", "1h")
	ctx := patient(t)
	_, m := c.synced("doc")
	check(t, m.Insert(0, first+book.Prose(1, 5000)), m.Insert(m.Len(), book.Prose(2, 100_000)), m.Delete(5000, m.Len()-5000))
	eventually(t, "a snapshot holds the first sentence", func() (sealed bool) {
		check(t, inside.Do(m, func(l *replica.Manuscript) error { sealed = l.Ledger().Sealed > 0; return nil }))
		return sealed
	})
	check(t, m.Insert(0, second), m.WaitSaved(ctx))
	laptop, away := c.synced("doc")
	laptop.SetOffline(true)
	check(t, away.Insert(len(second)+5, "[late]"))

	needles := [][]byte{[]byte(first[:15]), []byte(second[:15])}
	if len(c.inFiles(needles[1])) < 2 {
		t.Fatal("the search does not find a sentence that is there")
	}
	records, text := c.stored()
	if !strings.Contains(text, first) || !strings.Contains(text, second) {
		t.Fatal("decoding does not find the sentences that are there")
	}
	for _, r := range records {
		if len(r) > 1500 && len(r) < 5000 { // the size of the snapshot
			needles = append(needles, r[len(r)/4:][:64], r[len(r)/2:][:64])
		}
	}
	if len(needles) == 2 || len(c.inFiles(needles[2:]...)) < 2 {
		t.Fatal("the search does not find a snapshot that is there")
	}

	check(t, m.Delete(0, len(first+second)), m.WaitSaved(ctx))
	deleted := time.Now()
	if *strict {
		time.Sleep(within)
	}
	eventually(t, "the sentences are gone", func() bool {
		files := c.inFiles(needles...)
		_, text := c.stored()
		there := len(files) > 0 || strings.Contains(text, "Zyxwv") || strings.Contains(text, "Qjxzk")
		if there && *strict {
			t.Fatalf("after %v they can still be decoded, or are in %v", within, files)
		}
		return !there
	})
	t.Logf("gone after %v; the limit is %v", time.Since(deleted).Round(100*time.Millisecond), within)

	laptop.SetOffline(false)
	check(t, away.WaitSynced(ctx))
	if copies := must(laptop.Copies()); !strings.HasPrefix(away.Text(), "[late]") || strings.Contains(away.Text(), "Zyxwv") || len(copies) > 0 {
		t.Fatalf("the laptop that was away shows %.60q, after %d fallbacks", away.Text(), len(copies))
	}
}
