package load

import (
	"bufio"
	"context"
	"crypto/tls"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/stetsync/stet/internal/cluster"
)

// A monitor follows the cluster's nodes through their metrics.
type monitor struct {
	http  http.Client
	nodes []*watched
	calm  bool // the time since the last sample has been
}

// A NodeUse is what a node did while a run of Books was calm.
type NodeUse struct {
	Role    string             `json:"role"`
	Address string             `json:"address"`
	Seconds float64            `json:"seconds"` // between the readings that count
	Risen   map[string]float64 `json:"risen"`   // its counters and histograms, by their names and labels
}

type watched struct {
	role, url string
	last      map[string]float64 // the latest reading
	risen     map[string]float64 // the counters, since the first
	restarts  int
	readAt    time.Time // if it answered the last sample
	use       NodeUse
}

const (
	metricCPU        = "process_cpu_seconds_total"
	metricStarted    = "process_start_time_seconds"
	metricMemory     = "process_resident_memory_bytes"
	metricWritten    = "stet_store_written_bytes_total"
	metricWrites     = "stet_laptop_writes_total"
	metricInterval   = "stet_write_interval_seconds"
	metricLimited    = "stet_limited_total"
	metricDisk       = "stet_store_disk_bytes"
	metricStored     = "stet_stored_bytes"
	metricRoots      = "stet_roots"
	metricCutting    = "stet_cut_seconds_sum"
	metricTakeovers  = "stet_takeovers_total"
	metricArchived   = "stet_archive_written_bytes_total"
	metricArchiveLag = "stet_archive_lag_seconds"
)

// counters are the metrics that start again with a node.
var counters = []string{metricCPU, metricWritten, metricWrites, metricArchived, metricCutting, metricTakeovers}

func newMonitor(nodes []cluster.Node, config *tls.Config) *monitor {
	m := &monitor{http: http.Client{Timeout: 900 * time.Millisecond, Transport: &http.Transport{TLSClientConfig: config, DisableCompression: true}}}
	for _, n := range nodes {
		url := strings.Replace(strings.TrimSuffix(n.HTTP, "/v1/sync"), "ws", "http", 1)
		switch {
		case strings.Contains(url, "://"):
		case config != nil && n.Role == cluster.Server:
			url = "https://" + n.HTTP
		default:
			url = "http://" + n.HTTP
		}
		m.nodes = append(m.nodes, &watched{risen: map[string]float64{}, role: n.Role, url: strings.TrimSuffix(url, "/") + "/metrics",
			use: NodeUse{Role: n.Role, Address: n.HTTP, Risen: map[string]float64{}}})
	}
	return m
}

// sample reads every node that answers, and returns the totals for each role.
func (m *monitor) sample(ctx context.Context) map[string]float64 {
	var wg sync.WaitGroup
	for _, n := range m.nodes {
		wg.Go(func() {
			now := Scrape(ctx, &m.http, n.url)
			previous := n.readAt
			n.readAt = time.Now()
			switch {
			case now[metricStarted] == 0:
				n.readAt = time.Time{}
				return
			case n.last == nil:
			case now[metricCPU] < n.last[metricCPU] || now[metricStarted] > n.last[metricStarted]+1:
				n.restarts++
				n.last = nil // what the old process used after its last reading is missed
				fallthrough
			default:
				for _, name := range counters {
					n.risen[name] += now[name] - n.last[name]
				}
				if m.calm && n.last != nil && !previous.IsZero() {
					n.use.add(n.last, now, n.readAt.Sub(previous))
				}
			}
			n.last = now
		})
	}
	wg.Wait()
	totals := map[string]float64{}
	for _, n := range m.nodes {
		totals[n.role+"_cpu_s"] += n.risen[metricCPU]
		totals[n.role+"_mb"] += n.last[metricMemory] / 1e6
		totals["store_disk_mb"] += n.last[metricDisk] / 1e6
		totals["store_written_mb"] += n.risen[metricWritten] / 1e6
		totals["laptop_writes"] += n.risen[metricWrites]
		totals["stored_mb"] += n.last[metricStored] / 1e6
		totals["roots"] += n.last[metricRoots]
		totals["cut_s"] += n.risen[metricCutting]
		totals["takeovers"] += n.risen[metricTakeovers]
		totals["archive_written_mb"] += n.risen[metricArchived] / 1e6
		totals["archive_lag_s"] = max(totals["archive_lag_s"], n.last[metricArchiveLag])
		totals["write_interval_ms"] = max(totals["write_interval_ms"], 1000*n.last[metricInterval])
		totals["limited"] += sumOf(n.last, metricLimited)
		totals["node_restarts"] += float64(n.restarts)
	}
	return totals
}

func (u *NodeUse) add(before, after map[string]float64, took time.Duration) {
	u.Seconds += took.Seconds()
	for labelled, value := range after {
		name, _, _ := strings.Cut(labelled, "{")
		rises := slices.Contains([]string{"_total", "_sum", "_count", "_bucket"}, name[max(0, strings.LastIndex(name, "_")):])
		if rises && value > before[labelled] && !strings.HasPrefix(name, "go_") {
			u.Risen[labelled] += value - before[labelled]
		}
	}
}

// uses leaves out the nodes that never answered twice running in calm time.
func (m *monitor) uses() (all []NodeUse) {
	for _, n := range m.nodes {
		if n.use.Seconds > 0 {
			all = append(all, n.use)
		}
	}
	return all
}

// sumOf adds up a metric over its labels.
func sumOf(metrics map[string]float64, name string) (sum float64) {
	for labelled, value := range metrics {
		if strings.HasPrefix(labelled, name+"{") {
			sum += value
		}
	}
	return sum
}

// Scrape returns the metrics by their names and labels, or nil if the node does not answer.
func Scrape(ctx context.Context, client *http.Client, url string) map[string]float64 {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil
	}
	resp, err := client.Do(req)
	if err != nil {
		return nil
	}
	defer resp.Body.Close()
	values := map[string]float64{}
	lines := bufio.NewScanner(resp.Body)
	for lines.Scan() {
		if name, value, _ := strings.Cut(lines.Text(), " "); name != "#" {
			values[name], _ = strconv.ParseFloat(value, 64)
		}
	}
	if lines.Err() != nil {
		return nil
	}
	return values
}
