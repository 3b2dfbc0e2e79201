package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"

	"github.com/stetsync/stet/internal/jsonl"
	"github.com/stetsync/stet/internal/lab/load"
)

const (
	slice      = 5           // seconds between samples, and in each step of the timeline
	watchAfter = time.Minute // the workload, while those who were away return
)

// A Summary is all that one machine has to report.
type Summary struct {
	Host     string        `json:"host"`
	Role     string        `json:"role"`
	Commit   string        `json:"commit"`
	Machines int           `json:"machines"`        // in the fleet
	Hosts    []string      `json:"hosts,omitempty"` // all of them; only the stores say
	Cores    int           `json:"cores"`
	Servers  int           `json:"servers"`
	Start    int64         `json:"start"` // Unix time
	Restarts int           `json:"restarts"`
	Errors   []string      `json:"errors,omitempty"`
	Samples  []Sample      `json:"samples"` // by slice; nil while the machine was paused or off
	Load     *load.Summary `json:"load,omitempty"`
}

// A Sample holds the cores and megabytes that each role used on one machine, and some of its nodes' gauges.
type Sample map[string]float64

// gauges names the metrics that are sampled, and their units.
var gauges = map[string]struct {
	metric string
	unit   float64
}{
	"disk_mb":    {"stet_store_disk_bytes", 1e6},
	"live_mb":    {`stet_store_live_bytes{kind="manuscript"}`, 1e6},
	"roots":      {"stet_roots", 1},
	"partitions": {"stet_partitions", 1},
	"connected":  {"stet_laptops", 1},
}

func readSummary(file string) (*Summary, error) {
	f, err := jsonl.Open(file)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	s := new(Summary)
	if err := jsonl.Each(f, func(line []byte) error { return json.Unmarshal(line, s) }); err != nil || s.Host == "" {
		return nil, errors.Join(fmt.Errorf("%s is not a machine's summary", file), err)
	}
	return s, nil
}

func (s *Summary) save(file string) error {
	draft := filepath.Join(filepath.Dir(file), "."+filepath.Base(file))
	f, err := jsonl.Create(draft)
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(f).Encode(s), f.Close()); err != nil {
		return err
	}
	return os.Rename(draft, file)
}

var scraper = &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{DisableCompression: true}}

func scrape(ctx context.Context, n *node) map[string]float64 {
	return load.Scrape(ctx, scraper, "http://"+n.http+"/metrics")
}

// watch takes a sample at the end of each slice. A machine reads only its own nodes.
func (m *machine) watch(ctx context.Context) {
	const step = slice * time.Second
	var before map[int]float64
	var then time.Time
	start, err := m.start()
	for err == nil {
		i := max(0, int((time.Since(start)+step)/step)) // the next boundary
		if time.Duration(i)*step > m.Workload.Duration+watchAfter || !sleep(ctx, time.Until(start.Add(time.Duration(i)*step))) {
			return
		}
		now, sample, cpu := time.Now(), Sample{}, map[int]float64{}
		for pid, role := range m.processes() {
			seconds, bytes := used(pid)
			if cpu[pid] = seconds; pid != wholeMachine {
				sample[role+"_mb"] += bytes / 1e6
			}
			if earlier, ok := before[pid]; ok {
				sample[role+"_cores"] += max(0, seconds-earlier) / now.Sub(then).Seconds()
			}
		}
		for _, n := range m.nodes {
			values := scrape(ctx, n)
			for name, g := range gauges {
				if v := values[g.metric]; v > 0 {
					sample[name] += v / g.unit
				}
			}
		}
		for name, v := range sample {
			sample[name] = math.Round(v*1000) / 1000
		}
		if before != nil && now.Sub(then) < 2*step {
			m.update(func(s *Summary) {
				s.Samples = append(s.Samples, make([]Sample, max(0, i-len(s.Samples)))...)
				s.Samples[i-1] = sample
			})
		}
		before, then = cpu, now
	}
}

// wholeMachine stands for a process, and includes the kernel and whatever else runs.
const wholeMachine = -1

func (m *machine) processes() map[int]string {
	m.mu.Lock()
	defer m.mu.Unlock()
	roles := map[int]string{wholeMachine: "machine"}
	if m.shard.Of > 0 {
		roles[os.Getpid()] = roleLaptops
	}
	for _, n := range m.nodes {
		roles[n.pid] = n.role
	}
	return roles
}

// used returns a process's CPU seconds and resident bytes, or zeros where the system does not tell.
func used(pid int) (seconds, bytes float64) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	if pid == wholeMachine {
		stat, _ := fs.Stat()
		c := stat.CPUTotal
		return c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ, 0
	}
	p, err := fs.Proc(pid)
	if err != nil {
		return 0, 0
	}
	stat, _ := p.Stat()
	return stat.CPUTime(), float64(stat.ResidentMemory())
}
