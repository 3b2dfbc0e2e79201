package table

import (
	"context"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/cluster"
	"github.com/stetsync/stet/internal/lab/load"
	"github.com/stetsync/stet/internal/server"
)

// folder writes 200 s of a machine with one core, from Unix time 1000. Of each second, stolen hundredths are, and ten compute.
func folder(t *testing.T, name, role string, stolen int, s *load.Summary) string {
	dir, lines := filepath.Join(t.TempDir(), name), ""
	for i := range 200 {
		if lines += fmt.Sprintln(1000+i, role, 10*i, 0, 0, (90-stolen)*i, 0, 0, 0, stolen*i, 0, 0, 62_500*i); i == 50 {
			lines += "1050.5 " + role + " 7 0\n\x00\x00" // a power cut
		}
	}
	apitest.Must(0, os.Mkdir(dir, 0o700))
	apitest.Must(0, os.WriteFile(filepath.Join(dir, watchFile), []byte(lines), 0o600))
	if s != nil {
		apitest.Must(0, s.Save(filepath.Join(dir, summaryFile)))
	}
	return dir
}

// shard began at Unix time 1000, and ran from 1100 to 1190 with a fault at 1170.
func shard(i int, stage, fault, drain, edits float64) *load.Summary {
	s := load.NewSummary()
	s.Shards, s.Upsets = []load.Shard{{Index: i, Of: 3}}, []load.Upset{{At: 70, Lasted: fault}}
	s.Highest = map[string]float64{"scale": 1, "seconds": 90, "began_unix_s": 1000, "start_unix_s": 1100, "stage_s": stage, "drain_s": drain}
	s.Counts = map[string]float64{"edits": edits, "marks": 100, "laptops": 10}
	return s
}

func TestTheTableSaysWhoWasLastAndWhy(t *testing.T) {
	first := shard(0, 20, 9, 1, 100)
	first.Nodes = []load.NodeUse{{Role: "store", Address: "s:1", Seconds: 10, Risen: map[string]float64{
		"process_cpu_seconds_total": 25, "stet_edits_total": 100_000, "stet_log_written_bytes_total": 2e7, "stet_store_written_bytes_total": 5e8,
		`stet_stage_seconds_sum{stage="commit"}`: 0.5, `stet_stage_seconds_count{stage="commit"}`: 100,
		`stet_stage_seconds_bucket{stage="commit",le="0.004"}`: 60, `stet_stage_seconds_bucket{stage="commit",le="0.008"}`: 100,
		`stet_stage_seconds_sum{stage="queue"}`: 0.2, `stet_stage_seconds_count{stage="queue"}`: 100,
		`stet_stage_seconds_sum{stage="owner"}`: 0.1, `stet_stage_seconds_count{stage="owner"}`: 10,
	}}}
	dirs := []string{
		folder(t, "a", "load", 0, first), folder(t, "b", "load", 40, shard(1, 90, 2, 1, 100)), folder(t, "c", "load", 0, shard(2, 30, 2, 8, 200)),
		folder(t, "s", "store", 25, nil),
	}
	var out strings.Builder
	apitest.Must(0, Write(&out, dirs, Hardware{RoundTrip: 3 * time.Millisecond, Sync: 2 * time.Millisecond}))
	for _, want := range []string{
		"No edit of 400 was lost", "| 11 | three round trips", "| 2.5: servers 0, stores 2.5 | 0.4 |", "processes | 50 | 6 |", "devices | 32 | 6 |",
		"cut | 30 | 90 | 90 | A slower machine: b had 1.00 times the median's marks. Its cores were 50% idle and 40% stolen.",
		"saving is normal | 2 | 9 | 9 | Waiting for the cluster: a ",
		"all is saved | 1 | 8 | 8 | More work: c had 2.00 times",
		"| while calm | store | 1 | 10% | 0% | 0% | 25% | 65% |",
		"| the commit | 5 | 4 | 8 |", "back to a server | 3", "| waiting for the write | not measured |",
	} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("it lacks %q", want)
		}
	}
	if t.Failed() {
		t.Log(&out)
	}

	out.Reset()
	dirs[1] = folder(t, "b", "load", 0, nil)
	if err := Write(&out, dirs, Hardware{}); err == nil || !strings.Contains(out.String(), "b left no summary") || strings.Contains(out.String(), "No edit") {
		t.Errorf("without a shard: %v\n%s", err, &out)
	}
	if Write(&out, dirs[3:], Hardware{}) == nil || Write(&out, []string{t.TempDir()}, Hardware{}) == nil {
		t.Error("it made a table of no run")
	}
}

// Sockets are chosen for timing at random, one in eight. That none of these is has a chance under one in a billion.
func TestAServerTimesEachStageOfAKey(t *testing.T) {
	t.Parallel()
	site := apitest.New(t, 1).Start(server.Config{})
	b := load.Builtin{Prefix: "p/", Laptops: 300, Docs: 10, Rate: 2000, Duration: time.Second, LightShare: 1, FullSize: 1000}
	apitest.Must(0, b.Plan())
	apitest.Must(load.Run(t.Context(), load.Config{
		Cluster: cluster.Info{Servers: site.URLs, Token: site.Admin}, Shard: load.Shard{Of: 1}, Dir: t.TempDir(), LaptopsPerDisk: 100,
		Start: func(context.Context) (time.Time, error) { return time.Now(), nil }, Patience: time.Minute,
	}, &b))
	metrics := httptest.NewServer(promhttp.HandlerFor(site.Servers[0].Metrics(), promhttp.HandlerOpts{}))
	defer metrics.Close()
	node := load.NodeUse{Risen: load.Scrape(t.Context(), metrics.Client(), metrics.URL)}
	for _, name := range []string{"owner", "queue", "commit", "write"} {
		if s := stageOf(name, node); s.count == 0 || !(s.mean() > 0 && s.mean() <= s.quantile(1)) {
			t.Errorf("%s: %+v", name, s)
		}
	}
}
