package view

import (
	"testing"

	"github.com/stetsync/stet/delta"
)

// Of what Ben has cut, Ann's deletion leaves only "new ". The paste must reach back past "then ", which he has never seen.
func TestAPasteTakesAllOfAParagraphThatIsMostlyDeleted(t *testing.T) {
	t.Parallel()
	w, ann, ben := twoPeople(t, "\nOne.\nTwo.\nShe signed the lease.")
	c := w.join()
	cy := person{c, NewWriter(c)}
	w.sync(c)
	cy.typeAfter("the ", "new ", Manner{})
	w.sync(c, ben.laptop)
	page := ben.laptop.open()
	const clip = "\nShe signed the new lease."
	page.edit(Change{Patch: at(10, delta.Op{Delete: len(clip)})}, cut)
	page.settle()
	cy.typeAfter("She ", "then ", Manner{})
	ann.replace("\nShe signed the lease.", "", Manner{})
	w.sync(c, ann.laptop, ben.laptop)
	page.settle()
	page.edit(Change{Patch: at(5, delta.Op{Insert: clip})}, paste)
	page.settle()
	w.sync(ben.laptop, ann.laptop)
	ann.did(ann.Undo())
	w.sync(ann.laptop, ben.laptop)
	ben.reads("\nOne.\nShe then signed the new lease.\nTwo.")
}
