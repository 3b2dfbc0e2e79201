package partition

// Totals are sums over a Set's partitions and their open manuscripts.
type Totals struct {
	Partitions, Manuscripts int
	Stored, Backlog         int // bytes
	Roots                   int
	OldestPin               int // seconds for which the longest-absent laptop has held an old cut
}

// Totals visits every open manuscript.
func (s *Set) Totals() Totals {
	partitions, now := s.partitions(), int(s.Env.Wall().Unix())
	t := Totals{Partitions: len(partitions)}
	for _, p := range partitions {
		p.mu.Lock()
		t.Manuscripts += len(p.list)
		t.Backlog += p.backlog
		for _, d := range p.list {
			t.Roots += d.cuts.roots
			if d.head != nil {
				t.Stored += d.head.Stored
			}
			if d.owner == nil {
				continue
			}
			ledger := d.owner.Ledger()
			for i := range ledger.Members {
				if member := &ledger.Members[i]; ledger.IsBehind(member) && !member.IsArchive() {
					t.OldestPin = max(t.OldestPin, now-int(member.Seen))
				}
			}
		}
		p.mu.Unlock()
	}
	return t
}

// Backlog returns the bytes that wait to be ordered.
func (s *Set) Backlog() (bytes int) {
	for _, p := range s.partitions() {
		p.mu.Lock()
		bytes += p.backlog
		p.mu.Unlock()
	}
	return bytes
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
