package manuscript

// Totals are sums over the manuscripts in memory.
type Totals struct {
	Manuscripts     int
	Stored, Backlog int // bytes
	Roots           int
	OldestPin       int // seconds for which the longest-absent laptop has held an old cut
}

// Add visits every manuscript of a table.
func (sum *Totals) Add(t *Table) {
	now := int(t.node.Env.Wall().Unix())
	sum.Manuscripts += len(t.list)
	sum.Backlog += t.backlog
	for _, m := range t.list {
		sum.Roots += m.cuts.roots
		if m.head != nil {
			sum.Stored += m.head.Stored
		}
		if m.owner == nil {
			continue
		}
		ledger := m.owner.Ledger()
		for i := range ledger.Members {
			if member := &ledger.Members[i]; ledger.IsBehind(member) && !member.IsArchive() {
				sum.OldestPin = max(sum.OldestPin, now-int(member.Seen))
			}
		}
	}
}

// Len returns how many manuscripts are in memory.
func (t *Table) Len() int { return len(t.list) }

// Has reports whether one is.
func (t *Table) Has(name string) bool { return t.manuscripts[name] != nil }

// Backlog returns the bytes that laptops have sent, and that no commit has taken.
func (t *Table) Backlog() int { return t.backlog }

// A Stuck manuscript is one that cannot be cut, so that its deleted text stays stored.
type Stuck struct {
	Name   string `json:"name"`
	Reason string `json:"reason"`
}

// Stuck returns those that are.
func (t *Table) Stuck() (stuck []Stuck) {
	now := t.node.Env.Now()
	for _, m := range t.list {
		if why := m.whyStuck(now); why != "" {
			stuck = append(stuck, Stuck{m.name, why})
		}
	}
	return stuck
}

// A Wait is a manuscript that waits for the laptops that may hold its lost edits.
type Wait struct {
	Name    string `json:"name"`
	Laptops int    `json:"laptops"` // that are not back
}

// Waits returns the first few.
func (t *Table) Waits(most int) (waits []Wait) {
	for _, m := range t.list {
		if m.owner != nil && len(waits) < most && (m.owner.Awaited() > 0 || m.owner.Incomplete()) {
			waits = append(waits, Wait{m.name, m.owner.Awaited()})
		}
	}
	return waits
}

// Burdened returns how many would be shelved, if only there were an archive.
func (t *Table) Burdened() (n int) {
	cfg := &t.node.cfg
	if cfg.shelfRule().Archive {
		return 0
	}
	for _, m := range t.list {
		if m.owner != nil && m.owner.BurdensLaptops(cfg.Policy) {
			n++
		}
	}
	return n
}
