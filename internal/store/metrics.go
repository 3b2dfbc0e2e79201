package store

import (
	"fmt"
	"net/http"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/prometheus/procfs"
)

// DiskBytes returns the size of all of the node's files.
func (n *Node) DiskBytes() (total int64) {
	n.disk.walk(func(_ string, size int64) { total += size })
	return total
}

// LiveBytes returns the size of the data in the records of one kind that have not been trimmed.
func (n *Node) LiveBytes(k Kind) int64 {
	if e := n.engine.Load(); e != nil && int(k) < kinds {
		if r := e.replicas[k].Load(); r != nil {
			return r.liveBytes.Load()
		}
	}
	return 0
}

// Metrics returns the node's Prometheus metrics.
func (n *Node) Metrics() (all []prometheus.Collector) {
	gauge := func(name, help string, labels prometheus.Labels, value func() int64) {
		all = append(all, prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "stet_store_" + name, Help: help, ConstLabels: labels},
			func() float64 { return float64(value()) }))
	}
	flag := func(name, help string, labels prometheus.Labels, value func() bool) {
		gauge(name, help, labels, func() int64 { return map[bool]int64{true: 1}[value()] })
	}
	counter := func(name, help string, value *atomic.Uint64) {
		all = append(all, prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "stet_store_" + name + "_total", Help: help},
			func() float64 { return float64(value.Load()) }))
	}
	gauge("disk_bytes", "Size of all of the node's files.", nil, n.DiskBytes)
	for k := range Kind(kinds) {
		labels := prometheus.Labels{"kind": k.String()}
		gauge("live_bytes", "Data in records that have not been trimmed.", labels, func() int64 { return n.LiveBytes(k) })
		flag("leader", "Whether this node leads the logs of a kind.", labels,
			func() bool { return !n.replicated() || n.reigns[k].Load().leader == n.cfg.Index })
	}
	gauge("brake_microseconds", "How long appends are held back, so that a slower node keeps up.", nil, func() int64 { return n.brake.delay.Load() / 1000 })
	flag("ready", "Whether the node can serve requests.", nil, func() bool { return n.Health() == nil })
	flag("damaged", "Whether the disk has damage that is not yet repaired.", nil, func() bool { return n.damage.Load() != nil })
	counter("repairs", "Times that a damaged disk was emptied and copied from the others.", &n.repairs)
	counter("engine_restarts", "Times that the engine stopped, as for a full disk or a repair.", &n.restarts)
	counter("elections_won", "Times that this node became a leader.", &n.elections)
	counter("waves", "Groups in which this node has committed partitions' appends.", &n.waves)
	counter("scrubs", "Complete readings of the disk in search of damage.", &n.scrubs)
	all = append(all, prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "stet_store_written_bytes_total", Help: "Bytes that the process has sent to its disk, where the system counts them.",
	}, func() float64 {
		self, _ := procfs.Self()
		used, _ := self.IO()
		return float64(used.WriteBytes)
	}))
	return all
}

// Handler serves /healthz, /readyz and /metrics for a process that runs only this node.
func (n *Node) Handler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(append(n.Metrics(), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))...)
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := n.Health(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	return mux
}
