package e2e

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/apicall"
	"github.com/stetsync/stet/internal/cluster"
	"github.com/stetsync/stet/internal/compress"
	"github.com/stetsync/stet/internal/lab/book"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/datanode"
	"github.com/stetsync/stet/internal/versions"
	"github.com/stetsync/stet/internal/wire"
)

var (
	erasesHistory = flag.Bool("erase-history", false, "search real disks and a real archive for a book's erased past")
	awaitsHour    = flag.Bool("await-hour", false, "with -erase-history: wait for the next full hour, so that an hourly version has the words")
)

// inArchive returns the objects that hold any of the byte strings, as they are or once expanded.
func inArchive(dir string, needles ...[]byte) (found []string) {
	var listed []string
	for now := filesUnder(dir); !slices.Equal(listed, now); now = filesUnder(dir) {
		listed = now
		found = slices.DeleteFunc(slices.Clone(listed), func(file string) bool {
			data, _ := os.ReadFile(file) // it may be a directory, or gone
			r := wire.Reader{Rest: data}
			if r.Version() == nil {
				if codec, size := r.Upto(compress.Zstandard), r.Upto(64<<20); r.Err == nil {
					body, _ := compress.Expand(r.Rest, int(codec), int(size))
					data = slices.Concat(data, body)
				}
			}
			return !slices.ContainsFunc(needles, func(needle []byte) bool { return bytes.Contains(data, needle) })
		})
	}
	return found
}

// past returns the records of a book's versions and of its file, and the text of each version.
func (c *testCluster) past(name string) (records [][]byte, text string) {
	var peers []string
	for _, n := range c.info().Nodes {
		if n.Role == cluster.Store {
			peers = append(peers, n.Link)
		}
	}
	ctx := patient(c.t)
	s := must(datanode.Dial(ctx, peers, c.secret()))
	defer s.Close()
	for _, kind := range []store.Kind{store.Version, store.Manuscript} {
		for _, r := range must(s.Read(ctx, store.Log{Kind: kind, Name: name}, 0)) {
			records = append(records, r.Data)
		}
	}
	set := must(versions.Of(s, name).Load(ctx))
	for _, v := range set.List() {
		text += must(set.Read(v.ID)).Text()
	}
	return records, text
}

// The words are typed, suggested, named, reverted and trashed first. As in TestDeletedSentenceLeavesTheStores, the search is also for
// pieces of the compressed records that held them.
func TestAnErasedPastLeavesTheDisksAndTheArchive(t *testing.T) {
	if !*erasesHistory {
		t.Skip("-erase-history runs this, which can wait for the clock")
	}
	const typed, suggested = "Zyxwv the butler poisoned the quince. ", "Qjxzk the heiress forged the will. "
	archive := filepath.Join(t.TempDir(), "archive")
	check(t, os.Mkdir(archive, 0o700))
	c := startCluster(t, "--servers", "2", "--partitions", "2", "--erase-within", "8s", "--sweep", "2s", "--archive", archive, "--", "--keep-authors", "--keep-history=48h")
	call := func(method, path, body string) string {
		resp := must(http.DefaultClient.Do(must(apicall.NewRequest(patient(t), method, "http://"+c.info().Servers[0]+"/v1/", "manuscripts/doc"+path, c.info().Token, []byte(body)))))
		defer resp.Body.Close()
		answer := string(must(io.ReadAll(resp.Body)))
		if resp.StatusCode >= 300 {
			t.Fatalf("%s %s gets %s", method, path, answer)
		}
		return answer
	}
	laptop, m := c.synced("doc")
	check(t, m.Insert(0, typed+book.Prose(1, 5000)), m.WaitSaved(patient(t)))
	made := must(laptop.Edit(patient(t), "doc", []client.Edit{client.Replace(typed, "", "", suggested)}, client.EditOptions{Suggest: true}))
	call("POST", "/versions", `{"name":"Proofs"}`)
	call("PUT", "/content?force=true&with_version=true", typed+suggested+"A bad import.")
	call("POST", "/versions/2/revert", "{}")
	call("POST", "/trash", "")
	check(t, laptop.Untrash(patient(t), "doc"))
	call("POST", "/cut", "")
	away, _ := c.synced("doc")
	away.SetOffline(true)
	hour := time.Now().Truncate(time.Hour).Add(time.Hour)
	if *awaitsHour {
		time.Sleep(time.Until(hour.Add(2 * time.Second)))
	}
	records, _ := c.past("doc")

	must(laptop.Edit(patient(t), "doc", []client.Edit{client.Reject(made.Results[0].Suggestion), client.Replace("", typed, "", "")}, client.EditOptions{}))
	if present := call("GET", "/content?format=text", ""); strings.Contains(present, "Zyxwv") || strings.Contains(present, "Qjxzk") {
		t.Fatalf("it still reads %.100q", present)
	} else if *awaitsHour && !strings.Contains(call("GET", "/content?format=text&at="+hour.UTC().Format(time.RFC3339), ""), typed+suggested) {
		t.Fatal("the past lacks the words")
	}
	later, text := c.past("doc")
	var pieces [][]byte
	for _, r := range slices.Concat(records, later) {
		if len(r) > 1500 { // it starts with the words
			pieces = append(pieces, r[len(r)/2:][:48], r[len(r)*3/4:][:48])
		}
	}
	if !strings.Contains(text, typed+suggested) || len(c.inFiles(pieces...)) < 3 || len(inArchive(archive, pieces...)) == 0 {
		t.Fatal("the search does not find the past that is there")
	}
	t.Logf("%d pieces are in %d files and %d objects; the versions are %s", len(pieces), len(c.inFiles(pieces...)), len(inArchive(archive, pieces...)), call("GET", "/versions?hourly=true", ""))

	call("DELETE", "/versions", "")
	erased, needles, left := time.Now(), append(pieces, []byte("Zyxwv"), []byte("Qjxzk")), ""
	defer func() { t.Logf("after %v, these are left: %s", time.Since(erased).Round(time.Second), left) }()
	eventually(t, "the words are gone", func() bool {
		_, text := c.stored()
		_, past := c.past("doc")
		decoded := strings.Contains(text+past, "Zyxwv") || strings.Contains(text+past, "Qjxzk")
		left = fmt.Sprint(c.inFiles(needles...), inArchive(archive, needles...), decoded)
		return left == "[] [] false"
	})
}
