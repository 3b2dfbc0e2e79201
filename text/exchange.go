package text

import "errors"

// BuildIndexes does now what the first edit under each pin, and the first mark, would otherwise wait for.
func (d *Doc) BuildIndexes() {
	for _, cut := range d.pins {
		d.numbering(cut)
	}
	if !d.isIndexed() {
		d.indexAttrs()
	}
}

// Exchange is Replace for a next that has just the same log as d, and differs only in its pins. Nothing that shows changes, so it
// is as quick as the end of a cut. It lays d's unsent edits over next, which must keep their cuts.
func (d *Doc) Exchange(next *Doc) error {
	d.FinishCut()
	if next.cut != d.cut || next.digest != d.digest {
		return errors.New("the two texts are not of the same cut")
	}
	for e := range d.outbox.all() {
		if !next.pins.has(e.Stamp.Cut) {
			return ErrReleased
		}
	}
	next.seen.merge(&d.seen)
	d.switchTo(next)
	return nil
}
