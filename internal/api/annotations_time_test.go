package api_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/lab/book"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/text"
)

var timeAnnotations = flag.Bool("time-annotations", false, "time each call on threads and anchors, and weigh anchors")

// quotesIn returns n ranges of some length, at random places.
func quotesIn(words string, n, length int) (quotes []text.Quote) {
	letters := []rune(words)
	for range n {
		at := rand.IntN(len(letters) - length)
		quotes = append(quotes, text.Quote{At: at, Text: string(letters[at : at+length])})
	}
	return quotes
}

func TestWhatAnAnchorCosts(t *testing.T) {
	if !*timeAnnotations {
		t.Skip("it is a measurement; use -time-annotations")
	}
	prose, by := book.Prose(1, 2_000_000), text.Author{Replica: 1}
	stored := func(n, length int) (bytes, weight int) {
		d := text.New()
		log := func(edits []text.Edit, err error) {
			for _, e := range apitest.Must(edits, err) {
				apitest.Must(0, d.Apply(e))
			}
		}
		log(d.Insert(by, 0, prose))
		for _, q := range quotesIn(prose, n, length) {
			log(d.AddAnchor(by, text.AnchorName("ann", rand.Uint64()), q))
		}
		apitest.Must(d.Compact(nil))
		return len(d.SnapshotSmall()), d.Weight()
	}
	plainBytes, plainWeight := stored(0, 0)
	for _, c := range [][2]int{{100, 8}, {10_000, 8}, {10_000, 500}, {100, 100_000}} {
		bytes, weight := stored(c[0], c[1])
		t.Logf("%d anchors of %d characters: %d bytes each, and a weight of %d", c[0], c[1], (bytes-plainBytes)/c[0], (weight-plainWeight)/c[0])
	}
}

func TestHowLongAnnotationsTake(t *testing.T) {
	if !*timeAnnotations {
		t.Skip("it is a measurement; use -time-annotations")
	}
	for _, c := range []struct{ size, marks, threads, batch int }{{2000, 10, 5, 10}, {2_000_000, 10_000, 2000, 1000}, {2_000_000, 250_000, 2000, 1000}} {
		s := apitest.New(t, 1).Start(server.Config{})
		novel, patch := s.Synced(s.Laptop(client.Options{}), "novel"), new(delta.Builder)
		apitest.Must(0, novel.Insert(0, book.Prose(1, c.size)))
		for range c.marks {
			patch.Retain(novel.Len()/c.marks-4, nil).Retain(4, delta.Attributes{{Type: "italic", Value: "true"}})
		}
		all := apitest.Must(novel.Threads(s.Ctx))
		for _, q := range quotesIn(novel.Text(), c.threads, 20) {
			apitest.Must(all.Reply(apitest.Must(all.Start(q.At, q.Text, "Is this the right word?")), "It is."))
		}
		apitest.Must(0, errors.Join(novel.Edit(patch.Delta()), all.WaitSaved(s.Ctx)))
		s.Do(200, s.Admin, "POST", "manuscripts/novel/cut", "")

		const runs = 5
		report, quotes, token := fmt.Sprint(c), quotesIn(novel.Text(), runs*c.batch, 8), s.Token("checker", grants{"novel*": auth.Suggest})
		timed := func(what string, call func(run int)) {
			var took []time.Duration
			for run := range runs {
				began := time.Now()
				call(run)
				took = append(took, time.Since(began).Round(10*time.Microsecond))
			}
			slices.Sort(took)
			report += fmt.Sprintf("\n%-14s median %v, most %v", what, took[runs/2], took[runs-1])
		}
		call := func(status int, method, path, body string) func(int) {
			return func(run int) { s.Do(status, token, method, novelThreads+fmt.Sprintf(path, run), body) }
		}
		expect := func(ok bool) {
			if t.Helper(); !ok {
				t.Fatal("a wrong answer")
			}
		}
		areAt := func(run int, found []text.Anchored) bool {
			return slices.EqualFunc(found, quotes[run*c.batch:][:c.batch], func(a text.Anchored, q text.Quote) bool {
				return a.State == text.Intact && a.Ranges[0].At == q.At
			})
		}
		var ids, lists [runs]string
		timed("HTTP start", func(run int) {
			s.Do(201, token, "POST", novelThreads, marshal(map[string]any{"id": fmt.Sprint(run), "at": quotes[run].At, "quote": quotes[run].Text, "text": "Why?"}))
		})
		timed("HTTP list", func(int) {
			expect(len(apitest.JSON[api.Threads](s.Do(200, token, "GET", novelThreads, "")).Threads) == c.threads+runs)
		})
		timed("HTTP reply", call(201, "POST", "/%d/remarks", `{"text":"Because."}`))
		timed("HTTP resolve", call(204, "PATCH", "/%d", `{"resolved":true}`))
		timed("HTTP reword", call(204, "PATCH", "/%d/remarks/%[1]d", `{"text":"How?"}`))
		timed("HTTP delete", call(204, "DELETE", "/%d", ""))
		timed("HTTP anchor", func(run int) {
			lists[run] = s.Do(201, s.Admin, "POST", novelAnchors, marshal(api.Anchoring{Ranges: quotes[run*c.batch:][:c.batch]}))
		})
		timed("HTTP find", func(run int) {
			expect(areAt(run, apitest.JSON[api.FoundAnchors](s.Do(200, token, "POST", novelAnchors+"/find", lists[run])).Found))
		})
		timed("HTTP drop", func(run int) { s.Do(204, s.Admin, "POST", novelAnchors+"/drop", lists[run]) })
		timed("as a commenter", func(run int) { // who waits for a cut after each 512 anchors
			s.Do(201, token, "POST", novelAnchors, marshal(api.Anchoring{Ranges: quotes[run*c.batch:][:c.batch]}))
		})

		timed("Go start", func(run int) { ids[run] = apitest.Must(all.Start(quotes[run].At, quotes[run].Text, "Why?")) })
		timed("Go list", func(int) { expect(len(all.List()) == c.threads+runs) })
		timed("Go reply", func(run int) { apitest.Must(all.Reply(ids[run], "Because.")) })
		timed("Go resolve", func(run int) { apitest.Must(0, all.Resolve(ids[run], true)) })
		timed("Go reword", func(run int) { apitest.Must(0, all.Reword(s.Ctx, ids[run], ids[run], "How?")) })
		timed("Go delete", func(run int) { apitest.Must(0, all.Delete(s.Ctx, ids[run])) })
		var anchors [runs][]string
		timed("Go anchor", func(run int) {
			for _, q := range quotes[run*c.batch:][:c.batch] {
				anchors[run] = append(anchors[run], apitest.Must(novel.AddAnchor(q.At, q.Text)))
			}
		})
		timed("Go find", func(run int) { expect(areAt(run, apitest.Must(novel.FindAnchors(anchors[run]...)))) })
		timed("Go drop", func(run int) { apitest.Must(0, novel.DropAnchors(anchors[run]...)) })
		t.Log(report)
		s.Stop()
	}
}
