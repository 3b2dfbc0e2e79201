package manuscriptlog

import "github.com/stetsync/stet/text"

// A cut may erase the wording of hidden text only if every Keep that can still come carries that; see text.Erasure. Those of
// release 1.2 do not, and a laptop may bring them long after an upgrade. But no such laptop has read a cut of a later release.

// A Wording says what a Cut does about that.
type Wording uint8

const (
	BeforeWording  Wording = iota // an earlier release took it
	AwaitsOldKeeps                // it erases none, since a pin from such a release is held
	BeginsErasing
	GoesOnErasing
)

// Erasure returns the text's part.
func (w Wording) Erasure() text.Erasure { return text.Erasure(max(w, AwaitsOldKeeps) - AwaitsOldKeeps) }

// erasing is the Ledger.carriedFrom of a log whose cuts erase.
const erasing = 1

// NextWording returns that of the next Cut. It is told if this release has logged all of the manuscript.
func (l *Ledger) NextWording(isNew bool) Wording {
	held := l.Held()
	switch {
	case l.carriedFrom == erasing:
		return GoesOnErasing
	case isNew || len(held) == 0 || l.carriedFrom > 0 && l.carriedFrom-1 <= held[0]:
		return BeginsErasing
	}
	return AwaitsOldKeeps
}

func (l *Ledger) noteWording(w Wording) {
	if w > AwaitsOldKeeps {
		l.carriedFrom = erasing
	} else if w == AwaitsOldKeeps && l.carriedFrom == 0 {
		l.carriedFrom = l.Newest().Cut + 1
	}
}
