package server

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"

	"github.com/stetsync/stet/internal/limits"
)

type metrics struct {
	server   *Server
	registry *prometheus.Registry

	edits, deliveries, bytesIn, bytesOut, shed prometheus.Counter
	logBytes, fileBytes, reclaimed, cuts       prometheus.Counter
	takeovers, failures, diverged              prometheus.Counter
	writes                                     prometheus.Counter
	commitSeconds, cutSeconds                  prometheus.Histogram
	limited                                    map[limits.Limit]prometheus.Counter
}

func (m *metrics) met(limit limits.Limit) { m.limited[limit].Inc() }

// Metrics returns the server's registry.
func (s *Server) Metrics() *prometheus.Registry { return s.metrics.registry }

// Work is what a server's partitions have done since it started, and what waits for them.
type Work struct {
	Edits, Commits int
	CommitSeconds  float64 // in all
	BacklogBytes   int
}

// Work is far cheaper than gathering the metrics, which visits every open manuscript.
func (s *Server) Work() Work {
	var edits, commits dto.Metric
	s.metrics.edits.Write(&edits)
	s.metrics.commitSeconds.Write(&commits)
	w := Work{
		Edits:         int(edits.GetCounter().GetValue()),
		Commits:       int(commits.GetHistogram().GetSampleCount()),
		CommitSeconds: commits.GetHistogram().GetSampleSum(),
	}
	for _, p := range s.partitions() {
		p.mu.Lock()
		w.BacklogBytes += p.backlog
		p.mu.Unlock()
	}
	return w
}

func newMetrics(s *Server) *metrics {
	registry := prometheus.NewRegistry()
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(registry).NewCounter(prometheus.CounterOpts{Name: "stet_" + name + "_total", Help: help})
	}
	wait := func(name, help string) prometheus.Histogram {
		return promauto.With(registry).NewHistogram(prometheus.HistogramOpts{
			Name: "stet_" + name + "_seconds", Help: help, Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
		})
	}
	m := &metrics{
		server: s, registry: registry,
		edits:         counter("edits", "Edits ordered by this server's partitions."),
		deliveries:    counter("deliveries", "Messages relayed to laptops."),
		writes:        counter("laptop_writes", "Writes to laptops' sockets."),
		bytesIn:       counter("laptop_received_bytes", "Bytes of frames from laptops."),
		bytesOut:      counter("laptop_sent_bytes", "Bytes of frames relayed to laptops."),
		shed:          counter("slow_laptops", "Times that a laptop was too far behind to be sent more."),
		logBytes:      counter("log_written_bytes", "Bytes committed to partitions' logs."),
		fileBytes:     counter("file_written_bytes", "Bytes of segments and snapshots written."),
		reclaimed:     counter("reclaimed_bytes", "Bytes by which cuts have shrunk manuscripts' files."),
		cuts:          counter("cuts", "Cuts whose snapshots were saved."),
		takeovers:     counter("takeovers", "Partitions taken over."),
		failures:      counter("file_failures", "Failed reads and writes of manuscripts' files."),
		diverged:      counter("diverged", "Times that a manuscript's file did not match its log."),
		commitSeconds: wait("commit", "How long a partition waits for the store to save its edits."),
		cutSeconds:    wait("cut", "How long a cut's work takes."),
	}
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "stet_write_interval_seconds", Help: "The time between writes to a busy laptop. It rises while the network is congested.",
	}, func() float64 { return time.Duration(s.courier.congestion.reported.Load()).Seconds() })
	limited := promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
		Name: "stet_limited_total", Help: "Times that a limit has delayed or refused something.",
	}, []string{"limit"})
	m.limited = map[limits.Limit]prometheus.Counter{}
	for _, limit := range limits.All {
		m.limited[limit] = limited.WithLabelValues(string(limit))
	}
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "stet_stuck_manuscripts", Help: "Manuscripts whose cut fails, or has been computing for more than 30 s.",
	}, func() float64 { return float64(len(s.Stuck())) })
	registry.MustRegister(m)
	return m
}

func gauge(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("stet_"+name, help, nil, nil)
}

var (
	gaugeLaptops     = gauge("laptops", "Connected laptops.")
	gaugePartitions  = gauge("partitions", "Partitions owned.")
	gaugeManuscripts = gauge("open_manuscripts", "Manuscripts whose ledgers are in memory.")
	gaugeStored      = gauge("stored_bytes", "Bytes in the files of open manuscripts.")
	gaugeRoots       = gauge("roots", "Retention roots at open manuscripts' last cuts.")
	gaugeBacklog     = gauge("backlog_bytes", "Bytes of pushes that wait to be ordered.")
	gaugeOldestPin   = gauge("oldest_pin_seconds", "How long the longest-absent laptop of an open manuscript has held an old cut.")
)

func (m *metrics) Describe(out chan<- *prometheus.Desc) {
	for _, d := range []*prometheus.Desc{gaugeLaptops, gaugePartitions, gaugeManuscripts, gaugeStored, gaugeRoots, gaugeBacklog, gaugeOldestPin} {
		out <- d
	}
}

func (m *metrics) Collect(out chan<- prometheus.Metric) {
	var manuscripts, stored, roots, backlog, oldest int
	partitions, now := m.server.partitions(), int(m.server.env.Wall().Unix())
	for _, p := range partitions {
		p.mu.Lock()
		manuscripts += len(p.list)
		backlog += p.backlog
		for _, d := range p.list {
			roots += d.cuts.roots
			if d.head != nil {
				stored += d.head.Stored
			}
			if d.owner == nil {
				continue
			}
			ledger := d.owner.Ledger()
			for i := range ledger.Members {
				if member := &ledger.Members[i]; min(member.Held, member.Granted) < ledger.Newest().Cut {
					oldest = max(oldest, now-int(member.Seen))
				}
			}
		}
		p.mu.Unlock()
	}
	for d, v := range map[*prometheus.Desc]int{
		gaugeLaptops: len(m.server.connected()), gaugePartitions: len(partitions), gaugeManuscripts: manuscripts,
		gaugeStored: stored, gaugeRoots: roots, gaugeBacklog: backlog, gaugeOldestPin: oldest,
	} {
		out <- prometheus.MustNewConstMetric(d, prometheus.GaugeValue, float64(v))
	}
}
