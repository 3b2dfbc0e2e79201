package manuscriptlog

import "github.com/stetsync/stet/text"

// Packing a book tightly takes nine tenths of a cut's time, and is wasted if the next cut comes soon. So a busy one is stored
// *loosely*. Its Seal says so, and whoever owns it then cuts it once more when it is quiet. See journal/loose-cuts.md.

// flagLoose is added to the Size of a Seal.
const flagLoose = 1 << 41

// CompactLoosely is Compact in far less time, and half as many bytes again or more.
func (a StoredLog) CompactLoosely(index uint64) (next StoredLog, seal Entry, stats text.Stats, err error) {
	w, err := a.wholeWith(index, packing{loose: true, at: index})
	if err != nil {
		return a, seal, stats, err
	}
	return a.restartFrom(w)
}

// AwaitsTightCut reports whether the snapshot is loose, and the closing of hidden text will not bring another cut anyway.
func (l *Ledger) AwaitsTightCut() bool { return l.Loose && l.Hiding.CutsLeft == 0 }
