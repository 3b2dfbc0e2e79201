package load

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"

	"github.com/stetsync/stet/internal/jsonl"
)

// A wait is one of the things that are timed. bench/load.md defines each.
type wait int

const (
	waitLocal wait = iota
	waitSaved
	waitSeen
	waitSeenLive   // of edits that were made online
	waitSeenStayed // the same, at co-editors that had caught up by then
	waitSeenOthers // those, outside the busiest manuscripts
	waitSeenFull   // those, at full laptops
	waitCatchUp
	waitOpen
	waitLag
	waitDial

	// These are only for Books; bench/books.md defines them.
	waitSeenCalm
	waitLagCalm
	waitSeenReplace
	waitSeenByEdit
	waitBack
	waitErased
	waitKinds
)

var waitNames = [waitKinds]string{
	"local", "saved", "seen", "seen_live", "seen_stayed", "seen_others", "seen_full", "catch_up", "open", "lag", "dial",
	"seen_calm", "lag_calm", "seen_replace", "seen_by_edit", "back", "erased",
}

// A Summary is all that one shard of a run has to report. Summaries merge into that of the whole run.
type Summary struct {
	Shards   []Shard              `json:"shards"`
	Counts   map[string]float64   `json:"counts"`  // these add up
	Highest  map[string]float64   `json:"highest"` // of these the highest counts
	Waits    map[string]Histogram `json:"waits"`
	Busiest  map[string]Histogram `json:"busiest"` // seen, by manuscript
	Seconds  []Second             `json:"seconds"`
	Problems []string             `json:"problems,omitempty"` // the first few

	// These are only for Books, and for its table of where the time goes.
	Upsets    []Upset    `json:"upsets,omitempty"`
	Nodes     []NodeUse  `json:"nodes,omitempty"`
	Processes []*Summary `json:"processes,omitempty"` // of a run that one machine has played; they are not merged
}

// A Second holds the waits that ended in one second of a run, and the last reading of some gauges.
type Second struct {
	Waits  map[string]Histogram `json:"waits,omitempty"`
	Gauges map[string]float64   `json:"gauges,omitempty"`
}

const maxProblems = 20

// NewSummary returns an empty summary.
func NewSummary() *Summary {
	return &Summary{Counts: map[string]float64{}, Highest: map[string]float64{}, Waits: map[string]Histogram{}, Busiest: map[string]Histogram{}}
}

func addWaits(to, from map[string]Histogram) {
	for name, h := range from {
		sum := to[name]
		sum.Add(h)
		to[name] = sum
	}
}

func (s *Summary) second(i int) *Second {
	for len(s.Seconds) <= i {
		s.Seconds = append(s.Seconds, Second{map[string]Histogram{}, map[string]float64{}})
	}
	return &s.Seconds[i]
}

// Merge reads the summaries of a run's shards, and returns that of them all.
func Merge(files []string) (*Summary, error) {
	all := NewSummary()
	for _, file := range files {
		s, err := ReadSummary(file)
		if err != nil {
			return nil, err
		}
		all.Add(s)
	}
	return all, nil
}

// ReadSummary reads what Save has written.
func ReadSummary(file string) (*Summary, error) {
	f, err := jsonl.Open(file)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	s := NewSummary()
	err = jsonl.Each(f, func(line []byte) error { return json.Unmarshal(line, s) })
	if err == nil && (len(s.Shards) == 0 || slices.ContainsFunc(s.Shards, func(s Shard) bool { return s.Of < 1 })) {
		err = errors.New("it is not a summary")
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	return s, nil
}

// Add adds the summary of another shard.
func (s *Summary) Add(other *Summary) {
	s.Shards = append(s.Shards, other.Shards...)
	for name, n := range other.Counts {
		s.Counts[name] += n
	}
	for name, n := range other.Highest {
		s.Highest[name] = max(s.Highest[name], n)
	}
	addWaits(s.Waits, other.Waits)
	addWaits(s.Busiest, other.Busiest)
	for i, second := range other.Seconds {
		addWaits(s.second(i).Waits, second.Waits)
		maps.Copy(s.second(i).Gauges, second.Gauges)
	}
	for i, u := range other.Upsets {
		if i == len(s.Upsets) {
			s.Upsets = append(s.Upsets, u)
		}
		s.Upsets[i].Lasted = max(s.Upsets[i].Lasted, u.Lasted)
	}
	s.Nodes = append(s.Nodes, other.Nodes...)
	s.Problems = append(s.Problems, other.Problems[:min(len(other.Problems), maxProblems-len(s.Problems))]...)
}

// Whole reports whether the summary's shards make up a run: none is missing, and none is there twice.
func (s *Summary) Whole() error {
	share := 0.0
	for i, a := range s.Shards {
		share += 1 / float64(a.Of)
		if j := slices.IndexFunc(s.Shards[:i], a.overlaps); j >= 0 {
			return fmt.Errorf("shards %v and %v overlap", s.Shards[j], a)
		}
	}
	if share < 1-1e-9 {
		return fmt.Errorf("the summaries cover only %.1f%% of the run", 100*share)
	}
	return nil
}

// Save writes the summary to a file, which is compressed if its name ends in .gz.
func (s *Summary) Save(file string) error {
	f, err := jsonl.Create(file)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(f).Encode(s), f.Close())
}

// failures are the counts that must be 0.
var failures = []string{"lost", "late", "wrong", "doubled", "refused", "unsynced", "alarms"}

// Verdict returns an error if a promise was broken.
func (s *Summary) Verdict() (err error) {
	for _, name := range failures {
		if n := s.Counts[name]; n != 0 {
			err = errors.Join(err, fmt.Errorf("%s: %.0f", name, n))
		}
	}
	return err
}

// mostLag is how late the generator may take its steps at p99, in milliseconds. Beyond it, the waits are partly its own.
const mostLag = 5

// Invalid returns why the run's waits say little about the cluster, or "".
func (s *Summary) Invalid() string {
	wait := "lag"
	if s.Highest["scale"] > 0 {
		wait = "lag_calm" // one process makes thousands of handshakes at once, where each real laptop makes its own
	}
	if lag := s.Waits[wait].Waits().P99; lag > mostLag {
		return fmt.Sprintf("the load took its steps %.1f ms late at p99, and may take %d: give it more machines", lag, mostLag)
	}
	return ""
}

// A line is a JSON object that keeps its order.
type line []byte

func (l *line) add(name string, value any) {
	if f, ok := value.(float64); ok {
		if value = math.Round(f*100) / 100; math.IsNaN(f) || math.IsInf(f, 0) {
			value = 0
		}
	}
	data, _ := json.Marshal(value) // numbers, strings and structs of them
	*l = fmt.Appendf(*l, ",%q:%s", name, data)
}

func (l line) write(w io.Writer) error {
	_, err := fmt.Fprintf(w, "{%s}\n", l[1:])
	return err
}

// A Field is one more member of the result line.
type Field struct {
	Name  string
	Value any
}

// WriteResult writes the result line.
func (s *Summary) WriteResult(w io.Writer, more ...Field) error {
	if s.Highest["scale"] > 0 {
		return s.writeBooksResult(w)
	}
	var l line
	counts := func(names ...string) {
		for _, name := range names {
			l.add(name, s.Counts[name])
		}
	}
	seconds, saved := s.Highest["seconds"], s.Waits["saved"].Waits()
	rate := float64(saved.Count) / max(seconds, s.Highest["last_saved_s"])
	deliveries := float64(s.Waits["seen"].Waits().Count) / max(seconds, s.Highest["last_saved_s"])
	counts("edits")
	l.add("saved_per_s", math.Round(rate))
	counts("cuts")
	counts(failures...)
	counts("fallbacks")
	l.add("valid", s.Invalid() == "")
	l.add("longest_stall_ms", max(saved.Max, s.Highest["unsaved_ms"]))
	for _, name := range waitNames[:waitSeenCalm] {
		l.add(name+"_ms", s.Waits[name].Waits())
	}

	type busy struct {
		Doc string `json:"doc"`
		Waits
	}
	var together Histogram
	busiest := []busy{}
	for doc, h := range s.Busiest {
		together.Add(h)
		busiest = append(busiest, busy{doc, h.Waits()})
	}
	slices.SortFunc(busiest, func(a, b busy) int { return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(a.Doc, b.Doc)) })
	l.add("seen_busiest_ms", together.Waits())
	l.add("busiest", busiest)

	cores := s.Highest["server_cores"] + s.Highest["store_cores"]
	for _, name := range []string{"server_cores", "store_cores", "server_mb", "store_mb", "store_disk_mb", "seconds", "late_start_ms", "stage_s", "drain_s", "check_s", "laptops_per_disk", "commit_every_ms"} {
		l.add(name, s.Highest[name])
	}
	l.add("edits_per_core_s", math.Round(rate/cores))
	l.add("deliveries_per_s", math.Round(deliveries))
	l.add("deliveries_per_core_s", math.Round(deliveries/cores))
	l.add("writes_per_edit", s.Highest["laptop_writes"]/s.Counts["edits"])
	l.add("sent_bytes_per_edit", s.Counts["sent_bytes"]/s.Counts["edits"])
	l.add("received_bytes_per_edit", s.Counts["received_bytes"]/s.Counts["edits"])
	l.add("store_disk_bytes_per_edit", 1e6*s.Highest["store_written_mb"]/s.Counts["edits"])
	l.add("laptop_disk_bytes_per_edit", s.Counts["load_written_bytes"]/s.Counts["edits"])
	counts("load_cores", "laptops", "light_laptops", "manuscripts", "reads", "digests", "logged", "late_merges", "stage_cuts", "unreplayed", "connections", "node_restarts")
	l.add("shards", len(s.Shards))
	for _, f := range more {
		l.add(f.Name, f.Value)
	}
	return l.write(w)
}

// WriteTimeline writes one line for each second of the run, for plots.
func (s *Summary) WriteTimeline(w io.Writer) (err error) {
	for i, second := range s.Seconds {
		if s.Highest["scale"] > 0 { // its waits are kept by slice
			if second.Waits = s.Seconds[i/BookSlice].Waits; (i+1)%BookSlice != 0 {
				continue
			}
		}
		var l line
		l.add("t", i+1)
		for _, name := range waitNames {
			if h, ok := second.Waits[name]; ok {
				l.add(name+"_ms", h.Waits())
			}
		}
		for _, name := range slices.Sorted(maps.Keys(second.Gauges)) {
			l.add(name, second.Gauges[name])
		}
		err = cmp.Or(err, l.write(w))
	}
	return err
}
