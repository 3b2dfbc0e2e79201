package replica

import "github.com/stetsync/stet/text"

// A side is the text as one party to a merge has it.
type side struct {
	*text.Doc
	merged *text.Doc
}

// lookAtSides is called before a merge. Afterwards, its result gives the laptop's side and the log's.
func (m *Manuscript) lookAtSides() func() [2]side {
	ours := m.state.Doc.Clone()
	return func() [2]side {
		return [2]side{{ours, m.state.Doc}, {m.state.Doc.Logged(), m.state.Doc}}
	}
}

// inMerge returns where the merged text shows the side's character at a position.
func (s side) inMerge(pos int) (int, bool) { return s.merged.Shows(s.Anchor(pos + 1)) }
