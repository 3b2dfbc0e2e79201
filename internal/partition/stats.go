package partition

import (
	"cmp"
	"slices"

	"github.com/stetsync/stet/internal/manuscript"
)

// Totals are sums over a Set's partitions and their open manuscripts.
type Totals struct {
	Partitions int
	manuscript.Totals
}

// EachTable visits the manuscripts of each partition, under its lock.
func (s *Set) EachTable(visit func(*manuscript.Table)) {
	for _, p := range s.partitions() {
		p.mu.Lock()
		visit(p.table)
		p.mu.Unlock()
	}
}

// Totals visits every open manuscript.
func (s *Set) Totals() (sum Totals) {
	s.EachTable(func(t *manuscript.Table) {
		sum.Partitions++
		sum.Add(t)
	})
	return sum
}

// Backlog returns the bytes that wait to be ordered.
func (s *Set) Backlog() (bytes int) {
	s.EachTable(func(t *manuscript.Table) { bytes += t.Backlog() })
	return bytes
}

// Stuck returns the manuscripts that cannot be cut, by name.
func (s *Set) Stuck() (stuck []manuscript.Stuck) {
	s.EachTable(func(t *manuscript.Table) { stuck = append(stuck, t.Stuck()...) })
	slices.SortFunc(stuck, func(a, b manuscript.Stuck) int { return cmp.Compare(a.Name, b.Name) })
	return stuck
}

// Waits returns the first few manuscripts that wait for the laptops that may hold their lost edits.
func (s *Set) Waits(most int) (waits []manuscript.Wait) {
	s.EachTable(func(t *manuscript.Table) { waits = append(waits, t.Waits(most-len(waits))...) })
	return waits
}

// Burdened returns how many of the manuscripts in memory would be shelved, if only there were an archive.
func (s *Set) Burdened() (n int) {
	s.EachTable(func(t *manuscript.Table) { n += t.Burdened() })
	return n
}

// Epochs returns those of the partitions that have been taken over, by their numbers.
func (s *Set) Epochs() map[int]uint64 {
	epochs := map[int]uint64{}
	for _, p := range s.partitions() {
		if epoch := p.epoch.Load(); epoch > 0 {
			epochs[p.number] = epoch
		}
	}
	return epochs
}
