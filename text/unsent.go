package text

// What unsent edits have done that no reading shows. A laptop needs it to make those edits again in another document.

import (
	"maps"
	"slices"
)

// An UnsentClaim is what unsent Hides and Keeps have made of some characters.
type UnsentClaim struct {
	IDSpan
	Hide Claim // of the newest Hide, if they are hidden and not deleted
	Kept bool  // they show, and a verdict keeps them
}

// HasUnsentOf reports whether all that an earlier state had unsent is unsent still. Mends may have added more.
func (d *Doc) HasUnsentOf(earlier *Doc) bool {
	for e := range earlier.outbox.all() {
		if d.outbox.find(e.Stamp) == nil {
			return false
		}
	}
	return true
}

// UnsentClaims divides some characters by their claims.
func (d *Doc) UnsentClaims(ids []IDSpan) (claims []UnsentClaim) {
	for _, span := range ids {
		for span.Len > 0 {
			at, n := d.record(span)
			c := UnsentClaim{IDSpan: IDSpan{span.First, n}}
			if at.leaf != nil && at.run().died == never {
				shows := at.run().visible()
				for p := range d.fate(at.run().fate).unsent.all() {
					c.Kept = c.Kept || shows && p.kind == Keep && p.claim.Verdict
					if !shows && p.kind == Hide && c.Hide == (Claim{}) {
						c.Hide = p.claim
					}
				}
			}
			claims, span = append(claims, c), span.From(n)
		}
	}
	return claims
}

// UnsentAnchors returns the words of each anchor that some unsent edits have added, and the anchors that they have dropped.
// Both go by the names of their marks.
func (d *Doc) UnsentAnchors(edits []Edit) (added map[string][]Stretch, dropped map[string]bool) {
	added, dropped = map[string][]Stretch{}, map[string]bool{}
	shown, stops := d.Stretches(AnchorType), map[Stamp]bool{}
	for i := range edits {
		switch e := &edits[i]; {
		case e.Kind == Insert && e.Text == FenceText: // see leaveAnchors
			stops[e.Stamp] = true
		case e.Kind != Mark || !e.Key.isAnchor():
		case e.Value != "" && len(shown[e.Key.Name]) > 0:
			added[e.Key.Name] = shown[e.Key.Name]
		case e.Value == "" && len(shown[e.Key.Name]) == 0 && !stops[e.End.Stamp]:
			dropped[e.Key.Name] = true
		}
	}
	return added, dropped
}

// RepeatAnchors adds and drops anchors as UnsentAnchors gives them, and returns the unsent edits that do so.
func (d *Doc) RepeatAnchors(by Author, added map[string][]Stretch, dropped map[string]bool) (all []Edit, err error) {
	if len(dropped) > 0 {
		all, err = d.DropMarks(by, AnchorType, func(name string) bool { return dropped[name] })
	}
	p := d.writerFor(by)
	p.edits, p.err = all, err
	for _, name := range slices.Sorted(maps.Keys(added)) {
		for _, s := range added[name] {
			if err := d.fits(by, s.At, s.Len, s.Len); err != nil {
				return p.edits, err
			}
			p.anchor(name, s)
		}
	}
	return p.edits, p.err
}
