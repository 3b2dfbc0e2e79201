package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/cluster"
	"github.com/stetsync/stet/internal/lab/rig"
)

// Writers replace their whole text again and again, and cuts discard it. Every other draft is named, and the rest depend
// on the version from before a large deletion. Each must still be there after every node has been killed.
func TestVersionsSurviveKilledNodes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--servers", "2")
	info := c.info()
	bookOf := func(author int) string { return fmt.Sprint("book", author) }
	draftOf := func(author, n int) string { return strings.Repeat(fmt.Sprintf("Draft %d of book %d. ", n, author), 20) }
	killing, done := context.WithCancel(t.Context())
	var authors sync.WaitGroup
	var drafts [3]atomic.Int64
	for author := range drafts {
		l, m := c.synced(bookOf(author))
		ctx := patient(t)
		authors.Go(func() {
			defer l.Close()
			for ; rig.Sleep(killing, 300*time.Millisecond); drafts[author].Add(1) {
				n := int(drafts[author].Load())
				m.Edit(new(delta.Builder).Insert(draftOf(author, n), nil).Delete(m.Delta().Len()).Delta())
				err := m.WaitSaved(ctx)
				if err == nil && n%2 == 0 {
					_, err = insist(ctx, info, "POST", bookOf(author)+"/versions", fmt.Sprintf(`{"name": "draft %d"}`, n))
				}
				if err == nil && n%3 == 0 {
					_, err = insist(ctx, info, "POST", bookOf(author)+"/cut", "")
				}
				if err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	// It takes three drafts to have both kinds of version. A slow machine needs several rounds of killing for that.
	for fewest := int64(0); fewest < 3 && !t.Failed(); {
		for i := range info.Nodes {
			time.Sleep(time.Second)
			pid := c.info().Nodes[i].PID
			check(t, must(os.FindProcess(pid)).Kill())
			eventually(t, "the node is restarted", func() bool { return c.info().Nodes[i].PID != pid })
		}
		// After its first takeover or an outage, a node holds a cut back for five seconds. A round may not let it live that long.
		before := fewest
		eventually(t, "the slowest author has another draft", func() bool {
			fewest = min(drafts[0].Load(), drafts[1].Load(), drafts[2].Load())
			return fewest > before || t.Failed()
		})
	}
	done()
	authors.Wait()
	rig.Kill(c.process)
	for _, n := range info.Nodes {
		eventually(t, "the nodes die with the cluster", func() bool { return !listens(n.HTTP) })
	}
	c.start()

	for author := range drafts {
		count := int(drafts[author].Load())
		named, automatic := readVersions(t, c.info(), bookOf(author))
		for n := range count {
			if n%2 == 0 && named[fmt.Sprint("draft ", n)] != draftOf(author, n) {
				t.Errorf("book %d: the version named after draft %d reads %q", author, n, named[fmt.Sprint("draft ", n)])
			}
			if n%2 == 1 && n < count-1 && !automatic[draftOf(author, n)] {
				t.Errorf("book %d: no version has draft %d", author, n)
			}
		}
		t.Logf("book %d had %d drafts", author, count)
	}
}

// readVersions returns the texts of a manuscript's named versions by their names, and those of the others as a set.
func readVersions(t *testing.T, info cluster.Info, book string) (named map[string]string, automatic map[string]bool) {
	named, automatic = map[string]string{}, map[string]bool{}
	var list api.Versions
	check(t, json.Unmarshal(must(insist(patient(t), info, "GET", book+"/versions", "")), &list))
	for _, v := range list.Versions {
		var reading delta.Delta
		path := fmt.Sprintf("%s/versions/%d/content?format=delta", book, v.ID)
		check(t, json.Unmarshal(must(insist(patient(t), info, "GET", path, "")), &reading))
		if v.Name != "" {
			named[v.Name] = reading.Text()
		} else {
			automatic[reading.Text()] = true
		}
	}
	return named, automatic
}

// insist makes a call about a manuscript, at any server, until it succeeds.
func insist(ctx context.Context, info cluster.Info, method, path, body string) (answer []byte, err error) {
	for ctx.Err() == nil {
		url := "http://" + info.Servers[rand.IntN(len(info.Servers))] + "/v1/manuscripts/" + path
		request := must(http.NewRequestWithContext(ctx, method, url, strings.NewReader(body)))
		request.Header.Set("Authorization", "Bearer "+info.Token)
		request.Header.Set("Content-Type", "application/json")
		var response *http.Response
		if response, err = http.DefaultClient.Do(request); err == nil {
			answer, err = io.ReadAll(response.Body)
			response.Body.Close()
			if err == nil && response.StatusCode < 300 {
				return answer, nil
			}
		}
		rig.Sleep(ctx, 100*time.Millisecond)
	}
	return nil, fmt.Errorf("%s %s never succeeded: %v %s", method, path, err, answer)
}
