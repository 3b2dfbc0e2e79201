package manuscriptlog

import (
	"unicode/utf8"

	"github.com/stetsync/stet/text"
)

// A manuscript's size is bounded by the one weight that each Seal logs. An owner has no text, so that is all it knows.
//
// The limit is meant for what the manuscript shows. What is kept for absent laptops is nobody's fault, and goes only if
// they get through, so it counts an eighth, as does text that can still be undone.
// The full-size manuscript, with all its marks visible, weighs 18 MiB. If it
// is typed over fifteen times while thirty laptops are away, it really weighs over 400 MiB, but logs about 52.
const (
	// MaxWeight is 64 MiB of plain text, or four million runs, or a million marks; see text.Weights. Beyond it, new
	// edits wait on their laptops. The owner's room.go has the limits for other kinds of edit.
	MaxWeight = 64 << 20

	// LateWeight is the limit for an edit under an older cut, or with a deletion behind it.
	LateWeight = MaxWeight * 3 / 2

	// CommentersWeight is the limit for a token that may only comment. The rest is kept for the writers.
	CommentersWeight = MaxWeight * 7 / 8

	// Discount divides the weight of what is kept for pins.
	Discount = 8

	// Up to light no limit is near, so the discount is not worth its pass over the text.
	light = MaxWeight / 2
)

// Overlap is weighed by how many marks lie on one character. An owner cannot see it coming, since one short edit can lay
// a comment over a whole book. So commenters are stopped long before it counts against writers.
const (
	crowded = 512  // beyond this, commenters are stopped
	buried  = 4096 // beyond this, the overlap counts an eighth against everybody

	// WindowAnchors is how many edits all commenters together may make that no Seal has weighed. It cannot bury a character.
	WindowAnchors = 3072
)

// Weigh returns the weight that a Seal logs for a text. From CommentersWeight on, it is even only if what stops the
// commenters is kept for absent laptops.
func Weigh(doc *text.Doc) uint64 { return weigh(doc.Weights(), doc.ShownWeights) }

func weigh(all text.Weights, weighShown func() text.Weights) uint64 {
	weight, shown := all.Content, 0
	if weight > light {
		shown = weighShown().Content
		weight = max(light, shown, all.Content/Discount)
	}
	if all.Depth > crowded {
		weight = max(weight, CommentersWeight)
	}
	if all.Depth > buried {
		weight = max(weight, (all.Content+all.Overlap)/Discount)
	}
	weight = max(weight, all.Records)
	if all.Depth > crowded || shown >= CommentersWeight {
		weight |= 1
	} else if weight >= CommentersWeight {
		weight &^= 1
	}
	return uint64(weight)
}

// LeastWeight returns what a cut would find at least, if some more edits were logged first. It counts only bytes of text, and takes each
// deleted character for one of the longest. Only an invalid Insert, which does nothing, makes it too high, until the next Seal.
func (l *Ledger) LeastWeight(more []text.Edit) uint64 {
	bytes, deleted := l.leastText+l.inserted, l.Window.Deleted
	for i := range more {
		if more[i].Kind == text.Insert {
			bytes += uint64(len(more[i].Text))
		}
		for _, s := range more[i].Spans {
			deleted += uint64(s.Len)
		}
	}
	return bytes - min(bytes, utf8.UTFMax*deleted)
}

// leastText returns the bytes of text that a Seal vouches for. A shelf counts only characters, so the ledger's count may say more.
func (w *whole) leastText(stats text.Stats) uint64 {
	switch {
	case w.doc != nil:
		return uint64(len(w.doc.Text()))
	case len(w.window) > 0:
		return 0
	}
	characters := uint64(stats.Live)
	return max(characters, min(w.ledger.leastText, utf8.UTFMax*characters))
}

// IsHeavyOnlyByPins reports whether the last cut is sealed, and has stopped the commenters only by what pins keep.
func (l *Ledger) IsHeavyOnlyByPins() bool {
	return l.Sealed == l.Checkpoint && l.Weight >= CommentersWeight && l.Weight%2 == 0
}
