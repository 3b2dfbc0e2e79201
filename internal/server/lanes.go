package server

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// Cuts are kept to a few cores, so that keystrokes always find one free. But then a few manuscripts that take minutes
// could hold up all the others. So there are two lanes. The quick one is for ordinary books. The slow one is for those
// that are very heavy, or whose last cut was slow. Work that overstays in either goes on, but gives up its place.
const (
	slowWeight    = 8 << 20 // about a second's work; a full-size book weighs a tenth of this
	quickPatience = 2 * time.Second
	slowPatience  = 30 * time.Second

	// A cut that has taken this long is given up, so that the manuscript's file can be written again and the partition's
	// log trimmed. The next try has twice as long.
	abandonAfter = 5 * time.Minute
)

type lane struct {
	patience time.Duration
	places   int32 // cuts at a time, which mostly wait for the store
	taken    atomic.Int32
	cores    chan struct{} // holds one for each piece of work that is computing; nil for no limit
}

func newLane(patience time.Duration, places, cores int) *lane {
	l := &lane{patience: patience, places: int32(places)}
	if cores > 0 {
		l.cores = make(chan struct{}, cores)
	}
	return l
}

func (s *Server) makeLanes() {
	slowCores := (s.cfg.CutCores + 3) / 4
	s.quick = newLane(quickPatience, s.cfg.Cutters, s.cfg.CutCores)
	s.slow = newLane(slowPatience, max(1, slowCores), slowCores)
}

// compute does heavy work that is not a cut's.
func (s *Server) compute(f func() error) (took time.Duration, err error) {
	return s.computeIn(s.quick, f)
}

func (s *Server) computeIn(l *lane, f func() error) (took time.Duration, err error) {
	if l.cores != nil {
		l.cores <- struct{}{}
		free := sync.OnceFunc(func() { <-l.cores })
		defer free()
		cancel := s.env.After(l.patience, free)
		defer cancel()
	}
	started := s.env.Now()
	err = caught(f)
	return s.env.Now() - started, err
}

// A laneShare is one partition's use of a lane. The partition may always have one place, even if the lane is full, and
// its manuscripts take turns. So neither a busy partition nor a busy manuscript keeps the others' deleted text stored.
type laneShare struct {
	taken int
	queue []*manuscript // they wait for a place, the oldest first
}

func (p *partition) shareOf(l *lane) *laneShare {
	if l == p.server.slow {
		return &p.slow
	}
	return &p.quick
}

// enterLane reports whether the manuscript holds one of the server's places for a cut. If not, it is queued for one.
func (m *manuscript) enterLane() bool {
	if m.cuts.lane != nil {
		return true
	}
	p, ledger := m.partition, m.owner.Ledger()
	l := p.server.quick
	if m.cuts.slow || ledger.Weight+ledger.Window.Weight > slowWeight {
		l = p.server.slow
	}
	share := p.shareOf(l)
	if m.cuts.queuedAt == 0 && (len(share.queue) > 0 || !m.takePlace(l)) {
		m.cuts.queuedAt = max(p.server.env.Now(), 1)
		share.queue = append(share.queue, m)
	}
	return m.cuts.lane != nil
}

func (m *manuscript) takePlace(l *lane) bool {
	share := m.partition.shareOf(l)
	if l.taken.Add(1) > l.places && share.taken > 0 {
		l.taken.Add(-1)
		return false
	}
	share.taken++
	m.cuts.lane = l
	return true
}

// fillLanes gives the places that are free to the manuscripts that have waited longest. One that is writing its file
// keeps its turn for later.
func (p *partition) fillLanes(now time.Duration) {
	for _, l := range [...]*lane{p.server.quick, p.server.slow} {
		share := p.shareOf(l)
		share.queue = slices.DeleteFunc(share.queue, func(m *manuscript) bool { return m.owner == nil })
		for {
			i := slices.IndexFunc(share.queue, func(m *manuscript) bool { return m.job == nil })
			if i < 0 || !share.queue[i].takePlace(l) {
				break
			}
			m := share.queue[i]
			share.queue = slices.Delete(share.queue, i, i+1)
			m.cuts.queuedAt = 0
			m.maintain(now)
		}
	}
}

func (m *manuscript) leaveLane() {
	if m.cuts.lane != nil {
		m.cuts.lane.taken.Add(-1)
		m.partition.shareOf(m.cuts.lane).taken--
		m.cuts.lane = nil
	}
}

// watchJob takes its place from a cut that computes for too long, and in the end gives it up.
func (m *manuscript) watchJob(now time.Duration) {
	j := m.job
	if j == nil || j.cut == 0 {
		return
	}
	computing := j.computingFor(now)
	if m.cuts.lane != nil && computing > m.cuts.lane.patience {
		m.leaveLane()
	}
	if limit := abandonAfter << m.cuts.abandoned; computing > limit {
		m.abandonJob()
		m.cuts.abandoned++
		m.cuts.slow, m.cuts.notBefore = true, now+limit
		m.cuts.trouble = fmt.Sprintf("its cut was given up after %v", limit)
	}
}

// abandonJob stops waiting for the job. It may still write, but that is as harmless as a stale owner's doing so.
func (m *manuscript) abandonJob() {
	if m.job != nil && m.job.cut > 0 {
		m.job.abandoned.Store(true)
		m.job, m.head = nil, nil
		m.leaveLane()
	}
}

// A Stuck manuscript is one that cannot be cut, so that its deleted text stays stored.
type Stuck struct {
	Name   string `json:"name"`
	Reason string `json:"reason"`
}

// whyStuck returns "" for a manuscript that is not.
func (m *manuscript) whyStuck(now time.Duration) string {
	if m.owner != nil && m.owner.WaitsForRecovery() {
		return "it has no room for more edits until its recovery ends"
	}
	if m.owner != nil && m.owner.Parked() != nil {
		return m.owner.Parked().Error()
	}
	if m.job != nil && m.cuts.trouble == "" {
		if computing := m.job.computingFor(now); computing > slowPatience {
			return fmt.Sprintf("its cut has been computing for %v", computing.Round(time.Second))
		}
	}
	if waited := now - m.cuts.queuedAt; m.cuts.queuedAt > 0 && m.cuts.trouble == "" && waited > abandonAfter {
		return fmt.Sprintf("its cut has waited %v for those of others", waited.Round(time.Second))
	}
	return m.cuts.trouble
}

// Stuck returns the stuck manuscripts of this server's partitions, by name.
func (s *Server) Stuck() (stuck []Stuck) {
	for _, p := range s.partitions() {
		p.mu.Lock()
		now := s.env.Now()
		for _, m := range p.list {
			if why := m.whyStuck(now); why != "" {
				stuck = append(stuck, Stuck{m.name, why})
			}
		}
		p.mu.Unlock()
	}
	slices.SortFunc(stuck, func(a, b Stuck) int { return cmp.Compare(a.Name, b.Name) })
	return stuck
}

func firstLine(err error) string {
	line, _, _ := strings.Cut(err.Error(), "\n")
	return line
}
