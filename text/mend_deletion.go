package text

import "slices"

// A Deletion is the Hides that stand against one character. A mend can take those back from all that went with it, and leave
// alone what the same writers had deleted before.
type Deletion struct{ hides []hide }

// DeletionOf returns that of the character which an anchor names. It is zero if no Hide of that is on record.
func (d *Doc) DeletionOf(a Anchor) Deletion {
	if _, ok := d.Locate(a); !ok {
		return Deletion{}
	}
	at, _ := d.resolve(a.Name, a.Cut, false)
	return Deletion{d.hidesOf(at.run()).slice()}
}

func (d *Doc) hidesOf(r *run) list[hide] { return d.fate(r.fate).withUnsent().hides }

// Includes reports whether another deletion has no Hide that this one lacks.
func (x Deletion) Includes(other Deletion) bool {
	return !slices.ContainsFunc(other.hides, func(h hide) bool { return !slices.Contains(x.hides, h) })
}

// TakeBack cancels a deletion within a passage, and returns the unsent edits that do so. It leaves out what Renew would.
func (d *Doc) TakeBack(by Author, x Deletion, passage Passage) ([]Edit, error) {
	if err := d.fitsClaim(by, 0, 0, Claim{}); err != nil {
		return nil, err
	}
	p := d.writerFor(by)
	for _, h := range x.hides {
		claim := Claim{Size: Weakest}
		if h.replica == 0 {
			claim.Size = h.Size
		}
		p.keep(d.renewIf(passage, func(r *run) bool { return d.hidesOf(r).any(func(other hide) bool { return other == h }) }), h.replica, claim)
	}
	return p.edits, p.err
}

// Before returns a copy in which a deletion is taken back, as far as no cut has erased it. The author's edits are made only there.
func (d *Doc) Before(by Author, x Deletion) (*Doc, error) {
	c := d.Clone()
	b := passageBuilder{Doc: c}
	for at := (location{leaf: c.leaves[0]}).following(); at.leaf != nil; at = at.following() {
		if r := at.run(); !r.visible() && !r.isSlot() && r.died == never && r.bytes > 0 && c.isNamed(r) {
			b.add(at, r.length, c.contentAt(at, r.length), nil)
		}
	}
	_, err := c.TakeBack(by, x, b.passage())
	return c, err
}
