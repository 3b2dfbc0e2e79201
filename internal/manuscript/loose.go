package manuscript

// looseFrom is the least weight of a manuscript that is ever stored loosely. A lighter one is packed in a millisecond or two.
const looseFrom = 16 << 10

// expectsAnotherCut reports whether the snapshot at a checkpoint will soon be replaced: to close hidden text, or once the laptops
// that are here have let go of a window with edits. A wrong guess costs one cut. One that an operator asks for is always tight.
func (m *manuscript) expectsAnotherCut(checkpoint uint64) bool {
	l := m.owner.Ledger()
	if checkpoint == 0 || checkpoint == l.Sealed || checkpoint != l.Newest().Index || m.cuts.wasRequested || l.Weight < looseFrom {
		return false
	}
	return l.Hiding.CutsLeft > 0 || l.Edited+1 == l.Newest().Cut && len(m.sessions) > 0
}
