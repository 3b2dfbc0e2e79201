package load

import (
	"cmp"
	"io"
	"math"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

// BookSlice is the Config.Slice of a run of Books.
const BookSlice = 5

// describe notes what the result is judged by.
func (b *Books) describe(s *Summary) {
	s.Highest["scale"], s.Highest["erase_within_s"] = b.Scale, b.EraseWithin.Seconds()
	if b.ReconnectAt > 0 && b.ReconnectAt < b.Duration {
		s.Upsets = append(s.Upsets, Upset{Reconnects: true, At: b.ReconnectAt.Seconds()})
	}
	for _, at := range b.FaultAt {
		s.Upsets = append(s.Upsets, Upset{At: at.Seconds()})
	}
	slices.SortFunc(s.Upsets, func(u, v Upset) int { return cmp.Compare(u.At, v.At) })
}

// An Upset is a fault or the reconnection. Its times are in seconds.
type Upset struct {
	Reconnects bool    `json:"reconnects,omitempty"`
	At         float64 `json:"at"`
	Lasted     float64 `json:"lasted"` // until the end of the last second in which saving was not normal, before any next upset
}

// slowSave is the p99 of a second in which saving is not normal, in milliseconds. Nor is one in which nothing is saved.
const slowSave = 1000

// noteSaves takes the saves of the second that ends at t.
func (s *Summary) noteSaves(t float64, saved Waits) {
	if saved.P99 <= slowSave && (saved.Count > 0 || t > s.Highest["seconds"]) {
		return
	}
	for i, u := range slices.Backward(s.Upsets) {
		if u.At < t {
			s.Upsets[i].Lasted = t - u.At
			return
		}
	}
}

// IsCalm reports whether all the time between two seconds of the run is.
func (s *Summary) IsCalm(from, to float64) bool {
	upsets := func(u Upset) bool { return to > u.At && from < u.At+upsetFor.Seconds() }
	return from >= 0 && to <= s.Highest["seconds"] && !slices.ContainsFunc(s.Upsets, upsets)
}

// An unerased window has deleted text in it, and the cut that ends it is not yet saved.
type unerased struct {
	window uint32
	since  time.Duration // its first deletion
}

// timeErasure follows deleted text from its entry, if there is one, to the Seal of the next cut. It needs the manuscript's lock.
func (d *doc) timeErasure(ledger *manuscriptlog.Ledger, edits []text.Edit) {
	if d.run.books == nil {
		return
	}
	window := ledger.Newest().Cut
	for len(d.unerased) > 0 && d.unerased[0].window < window && ledger.Sealed == ledger.Checkpoint {
		d.run.stripes[0].waits[waitErased].observe(time.Since(d.run.origin) - d.unerased[0].since)
		d.unerased = d.unerased[1:]
	}
	deletes := func(e text.Edit) bool { return len(e.Spans) > 0 && e.Text == "" }
	if n := len(d.unerased); (n == 0 || d.unerased[n-1].window < window) && slices.ContainsFunc(edits, deletes) {
		d.unerased = append(d.unerased, unerased{window, time.Since(d.run.origin)})
	}
}

// oldestUnerased returns for how long any deleted text has been waiting for its cut.
func (r *run) oldestUnerased() (age time.Duration) {
	for _, d := range r.docs {
		d.mu.Lock()
		if len(d.unerased) > 0 {
			age = max(age, time.Since(r.origin)-d.unerased[0].since)
		}
		d.mu.Unlock()
	}
	return age
}

// quarters returns a gauge's mean in each quarter of the run.
func (s *Summary) quarters(gauge string) (means [4]float64) {
	var counts [4]float64
	for i, second := range s.Seconds {
		if value, ok := second.Gauges[gauge]; ok {
			q := min(3, int(4*float64(i)/s.Highest["seconds"]))
			means[q], counts[q] = means[q]+value, counts[q]+1
		}
	}
	for q := range means {
		means[q] = math.Round(means[q] / max(1, counts[q]))
	}
	return means
}

// shown returns a finding that takes a long run, or nil if this one was too short to tell.
func (s *Summary) shown(holds bool) any {
	if s.Highest["seconds"] < s.Highest["erase_within_s"] {
		return nil
	}
	return holds
}

// writeBooksResult is WriteResult for a run of Books.
func (s *Summary) writeBooksResult(w io.Writer) error {
	var l line
	from := func(values map[string]float64, names ...string) {
		for _, name := range names {
			l.add(name, values[name])
		}
	}
	rate := s.Counts["edits"] / s.Highest["seconds"]
	l.add("scale", float32(s.Highest["scale"]))
	from(s.Highest, "seconds")
	from(s.Counts, "laptops", "manuscripts")
	l.add("edits_per_s", math.Round(rate))
	from(s.Counts, failures...)
	from(s.Counts, "fallbacks")
	l.add("valid", s.Invalid() == "")
	for _, name := range []string{"lag_calm", "seen_calm", "seen_replace", "seen_by_edit", "lag", "seen_live", "saved", "catch_up", "back"} {
		l.add(name+"_ms", s.Waits[name].Waits())
	}
	busiest := []float64{}
	for _, h := range s.Busiest {
		busiest = append(busiest, math.Ceil(h.Waits().P99))
	}
	slices.SortFunc(busiest, func(a, b float64) int { return cmp.Compare(b, a) })
	l.add("busiest_p99_ms", busiest)

	cores := s.Highest["server_cores"] + s.Highest["store_cores"]
	from(s.Highest, "server_cores", "store_cores")
	l.add("cores_at_target", cores/s.Highest["scale"])
	l.add("us_per_edit", 1e6*cores/rate)
	l.add("writes_per_edit", s.Highest["laptop_writes"]/s.Counts["edits"])
	from(s.Highest, "server_mb", "store_mb", "store_written_mb", "archive_written_mb", "archive_lag_s", "cut_s", "limited", "takeovers")
	from(s.Counts, "cuts", "announcements", "presences", "connections", "node_restarts", "load_cores")

	level := true
	for _, gauge := range []string{"stored_mb", "store_disk_mb", "roots"} {
		q := s.quarters(gauge)
		l.add(gauge, q)
		level = level && q[3] <= 1.05*q[2]
	}
	l.add("level", s.shown(level))
	// The sweep may take the last quarter of the time.
	erased := max(s.Waits["erased"].Waits().Max/1000, s.Highest["unerased_s"])
	l.add("longest_unerased_s", erased)
	if erased > s.Highest["erase_within_s"]*3/4 {
		l.add("erased_in_time", false)
	} else {
		l.add("erased_in_time", s.shown(true))
	}
	from(s.Highest, "stage_s", "drain_s", "check_s")
	return l.write(w)
}
