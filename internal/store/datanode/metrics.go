package datanode

import (
	"io/fs"
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"

	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/raftstore"
)

// DiskBytes returns the size of all of the node's files.
func (n *Node) DiskBytes() (total int64) {
	filepath.WalkDir(n.cfg.Dir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return nil
		}
		if info, err := entry.Info(); err == nil {
			total += info.Size()
		}
		return nil
	})
	return total
}

// Describe implements prometheus.Collector. It leaves the metrics undeclared.
func (n *Node) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (n *Node) Collect(out chan<- prometheus.Metric) {
	gauge := func(name, help string, labels prometheus.Labels, value int) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("stet_store_"+name, help, nil, labels), prometheus.GaugeValue, float64(value))
	}
	counter := func(name, help string, value uint64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("stet_store_"+name+"_total", help, nil, nil), prometheus.CounterValue, float64(value))
	}
	one := map[bool]int{true: 1}
	status := n.running.Load().Status()
	gauge("ready", "Whether the node is a full, current member of all of its groups.", nil, one[status.Problem == ""])
	gauge("damaged", "Whether the disk has had damage that is not yet repaired.", nil, one[n.damage.Load() != nil])
	gauge("erasure_late_seconds", "By how much the sweeps are behind their deadline.", nil, int(status.ErasureLate.Seconds()))
	gauge("replicas", "Raft groups that the node holds.", nil, status.Replicas)
	gauge("disk_bytes", "Size of all of the node's files.", nil, int(n.DiskBytes()))
	for lane, kind := range [raftstore.Lanes]store.Kind{store.Partition, store.Manuscript} {
		gauge("leader", "Raft groups that the node leads.", prometheus.Labels{"kind": kind.String()}, status.Leads[lane])
	}
	for kind := range store.Kinds {
		gauge("live_bytes", "Data in records that have not been trimmed.", prometheus.Labels{"kind": kind.String()}, status.LiveBytes[kind])
	}
	gauge("relieved", "Whether others lead for the node, since it is slow or has lately been.", nil, one[status.Slow])
	gauge("load_bytes", "Bytes a second in the partitions that the node leads.", nil, int(status.Measures.Load))
	gauge("late_microseconds", "How long the node's work waits, at least a third of the time.", nil, int(status.Measures.Late.Microseconds()))
	gauge("round_trip_microseconds", "The round trip to the middle one of the node's peers.", nil, int(status.Measures.Trip.Microseconds()))
	counter("reliefs", "Partitions that the node has handed over for being slow.", uint64(status.Reliefs))
	counter("elections_won", "Times that the node became a group's leader.", uint64(status.Elections))
	counter("repairs", "Times that damaged files were replaced by a copy of the other replicas.", n.repairs.Load())
	counter("scrubs", "Complete readings of the disk in search of damage.", n.scrubs.Load())
	if self, err := procfs.Self(); err == nil {
		used, _ := self.IO()
		counter("written_bytes", "Bytes that the kernel has charged the process for writing. The disk may have got fewer.", used.WriteBytes)
	}
}
