package load

import (
	"maps"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"
)

// Waits are counted in microseconds, in 64 buckets for each doubling, so a percentile is at most 1.6% too high.
const (
	bucketBits = 6
	buckets    = (33 - bucketBits) << bucketBits // up to 71 minutes
)

func bucket(us int64) int {
	shift := max(0, bits.Len64(uint64(us))-bucketBits-1)
	return min(shift<<bucketBits+int(us>>shift), buckets-1)
}

// ceiling returns the longest wait in a bucket.
func ceiling(b int) int64 {
	shift := max(0, b>>bucketBits-1)
	return int64(b-shift<<bucketBits+1)<<shift - 1
}

// A Histogram counts waits. Histograms from different processes add up exactly.
type Histogram struct {
	Counts map[int]int64 `json:"counts,omitempty"` // by bucket
	Max    int64         `json:"max_us,omitempty"`
}

func (h *Histogram) count(bucket int, n int64) {
	if h.Counts == nil {
		h.Counts = map[int]int64{}
	}
	h.Counts[bucket] += n
}

// Add adds another histogram to this one.
func (h *Histogram) Add(other Histogram) {
	for b, n := range other.Counts {
		h.count(b, n)
	}
	h.Max = max(h.Max, other.Max)
}

// coarsen returns the main waits in an eighth of the buckets, so that a percentile is at most 12.5% too high.
func coarsen(waits map[string]Histogram) map[string]Histogram {
	all := map[string]Histogram{}
	for _, kind := range []wait{waitLocal, waitSaved, waitSeenLive, waitLag} {
		h := Histogram{Max: waits[waitNames[kind]].Max}
		for b, n := range waits[waitNames[kind]].Counts {
			h.count(b|7, n)
		}
		all[waitNames[kind]] = h
	}
	return all
}

// Waits are a histogram's percentiles, in milliseconds.
type Waits struct {
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	P999  float64 `json:"p999"`
	Max   float64 `json:"max"`
	Count int64   `json:"count"`
}

// Waits returns the percentiles.
func (h Histogram) Waits() Waits {
	w := Waits{Max: float64(h.Max) / 1000}
	for _, n := range h.Counts {
		w.Count += n
	}
	var below int64
	for _, b := range slices.Sorted(maps.Keys(h.Counts)) {
		for perMille, p := range map[int64]*float64{500: &w.P50, 990: &w.P99, 999: &w.P999} {
			if below*1000 < perMille*w.Count {
				*p = float64(min(ceiling(b), h.Max)) / 1000
			}
		}
		below += h.Counts[b]
	}
	return w
}

// Mean returns the mean wait in milliseconds, taking each to be in the middle of its bucket.
func (h Histogram) Mean() float64 {
	var sum, count float64
	for b, n := range h.Counts {
		sum, count = sum+float64(n)*float64(ceiling(max(0, b-1))+1+ceiling(b))/2, count+float64(n)
	}
	return sum / max(1, count) / 1000
}

// Quantile returns the wait, in milliseconds, within which a share of all were.
func (h Histogram) Quantile(share float64) float64 {
	left := share * float64(h.Waits().Count)
	for _, b := range slices.Sorted(maps.Keys(h.Counts)) {
		if left -= float64(h.Counts[b]); left <= 0 {
			return float64(min(ceiling(b), h.Max)) / 1000
		}
	}
	return 0
}

// A meter is a histogram that is being filled, from any goroutine.
type meter struct {
	counts [buckets]atomic.Int32
	max    atomic.Int64
}

func (m *meter) observe(wait time.Duration) { m.observeMany(wait, 1) }

func (m *meter) observeMany(wait time.Duration, n int32) {
	us := max(0, wait.Microseconds())
	m.counts[bucket(us)].Add(n)
	for old := m.max.Load(); us > old && !m.max.CompareAndSwap(old, us); {
		old = m.max.Load()
	}
}

// drain moves what the meter has counted to h.
func (m *meter) drain(h *Histogram) {
	for b := range m.counts {
		if m.counts[b].Load() != 0 {
			h.count(b, int64(m.counts[b].Swap(0)))
		}
	}
	h.Max = max(h.Max, m.max.Swap(0))
}
