package text

import "testing"

// Each weakest Hide has seen the undo before it, so no two are equal.
func TestHidesThatAreUndoneWithAClaimDoNotPileUp(t *testing.T) {
	d, by := New(), Author{Replica: 1}
	var unsent []Edit
	made := func(edits []Edit, err error) {
		if unsent = append(unsent, edits...); err != nil {
			t.Fatal(err)
		}
	}
	made(d.Insert(by, 0, "word"))
	for range 100 {
		passage, ids := d.Passage(0, 4), d.IDs(0, 4)
		made(d.Hide(by, 0, 4, Claim{Size: 4}))
		made(d.HideIDs(by, ids, Claim{Size: Weakest}))
		made(d.Unhide(by, passage, by.Replica, Claim{Size: Weakest}))
	}
	if n := len(d.fate(d.seek(0).run().fate).unsent.slice()); n != 3 {
		t.Errorf("a letter lists %d unsent edits", n)
	}
	for _, e := range unsent {
		if err := d.Apply(e); err != nil || d.Text() != "word" {
			t.Fatalf("after an echo it reads %q: %v", d.Text(), err)
		}
	}
}
