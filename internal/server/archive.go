package server

import (
	"cmp"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/stetsync/stet/internal/archive"
)

// An ArchiveState sums up the archive of the partitions that a server owns.
type ArchiveState struct {
	Location string
	Lag      time.Duration // the longest
	Error    string        // any one
	archive.Totals
}

// KeepsSecondCopy reports whether the server's archive is only that.
func (s *Server) KeepsSecondCopy() bool { return s.archiveAt == archive.SecondCopy }

// archiveState returns nil if the server has no archive.
func (s *Server) archiveState() *ArchiveState {
	if s.Archiver == nil {
		return nil
	}
	state := &ArchiveState{Location: s.archiveAt, Totals: s.Archiver.Totals()}
	for _, p := range s.Archiver.Status() {
		state.Location, state.Lag = p.Location, max(state.Lag, p.Lag)
		if s.KeepsSecondCopy() { // no start must seem to have failed; the lag tells if it takes long
			p.Unfinished = nil
		}
		if err := cmp.Or(p.Err, p.Unfinished); err != nil {
			state.Error = err.Error()
		}
	}
	return state
}

func registerArchiveMetrics(s *Server, registry *prometheus.Registry) {
	read := func(value func(*ArchiveState) float64) func() float64 {
		return func() float64 {
			if state := s.archiveState(); state != nil {
				return value(state)
			}
			return 0
		}
	}
	gauge := func(name, help string, value func(*ArchiveState) float64) {
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: "stet_archive_" + name, Help: help}, read(value))
	}
	counter := func(name, help string, value func(*ArchiveState) float64) {
		promauto.With(registry).NewCounterFunc(prometheus.CounterOpts{Name: "stet_archive_" + name + "_total", Help: help}, read(value))
	}
	gauge("enabled", "1 if this node has an --archive.", func(*ArchiveState) float64 {
		if s.KeepsSecondCopy() {
			return 0
		}
		return 1
	})
	gauge("lag_seconds", "A restore would have all that this node's partitions had saved so long ago.", func(a *ArchiveState) float64 { return a.Lag.Seconds() })
	counter("written_bytes", "Bytes uploaded to the archive.", func(a *ArchiveState) float64 { return float64(a.Bytes) })
	counter("requests", "Requests to the archive.", func(a *ArchiveState) float64 { return float64(a.Requests) })
	counter("damaged_objects", "Objects of the archive that were found missing or changed, to be uploaded again.", func(a *ArchiveState) float64 { return float64(a.Damaged) })
	counter("failures", "Failed attempts to bring the archive up to date, or to clear erased text out of it.", func(a *ArchiveState) float64 { return float64(a.Failures) })
}
