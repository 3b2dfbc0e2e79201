package manuscriptlog

import "github.com/stetsync/stet/text"

// A cut may erase the wording of hidden text only if every Keep that can still come carries just that; see text.Erasure. So it
// waits until no pin is older than the last change of any wording, or than the upgrade from release 1.2, whose Keeps carry none.

// A Wording says what a Cut does about that.
type Wording uint8

const (
	BeforeWording  Wording = iota // an earlier release took it
	AwaitsOldKeeps                // it erases none, since such a pin is held
	BeginsErasing
	GoesOnErasing
)

// Erasure returns the text's part.
func (w Wording) Erasure() text.Erasure { return text.Erasure(max(w, AwaitsOldKeeps) - AwaitsOldKeeps) }

// erasing is the Ledger.carriedFrom of a log whose cuts erase.
const erasing = 1

// NextWording returns that of the next Cut.
func (l *Ledger) NextWording() Wording {
	held := l.Held()
	switch {
	case l.carriedFrom == erasing:
		return GoesOnErasing
	case len(held) == 0 || l.carriedFrom > 0 && l.carriedFrom-1 <= held[0]:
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

// noteRewording is given the edits of one entry. Whoever can name a character has the marks that came in the same entry.
func (l *Ledger) noteRewording(edits []text.Edit) {
	var firstTyped text.Stamp
	for i := 0; i < len(edits) && l.carriedFrom > 0; i++ {
		e := &edits[i]
		if e.Kind == text.Insert && firstTyped.Tick == 0 {
			firstTyped = e.Stamp
		}
		on := e.At.Stamp
		isOnNew := e.At == e.End && e.At.Number == 0 && on.Cut == firstTyped.Cut && on.Replica == firstTyped.Replica &&
			0 < firstTyped.Tick && firstTyped.Tick <= on.Tick
		if e.MayReword() && !isOnNew {
			l.carriedFrom = l.Newest().Cut + 2
		}
	}
}
