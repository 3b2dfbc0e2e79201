package partition

import (
	"testing"
	"time"
)

// BoundLogs lowers the bound on a partition's log, for a test that does not run in parallel.
func BoundLogs(t *testing.T, bytes int) {
	before := maxLogBytes
	maxLogBytes = bytes
	t.Cleanup(func() { maxLogBytes = before })
}

const BulkQueue = bulkQueue

// Holds reports whether a manuscript of the first partition is in memory.
func (s *Set) Holds(name string) bool {
	p := s.partitions()[0]
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.table.Has(name)
}

// MissTime makes the first partition's last tick seem to have been so long ago.
func (s *Set) MissTime(d time.Duration) {
	p := s.partitions()[0]
	p.mu.Lock()
	defer p.mu.Unlock()
	p.tenure.seen -= int64(d)
}

// PointLogger returns that of the first partition, as a shipper would get it.
func (s *Set) PointLogger() *PointLogger { return &PointLogger{s.partitions()[0]} }
