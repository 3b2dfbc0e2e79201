package text

import "testing"

func TestUndoneHidesDoNotPileUp(t *testing.T) {
	d, by := New(), Author{Replica: 1}
	var unsent []Edit
	made := func(edits []Edit, err error) {
		if unsent = append(unsent, edits...); err != nil {
			t.Fatal(err)
		}
	}
	made(d.Insert(by, 0, "word"))
	for range 100 {
		passage := d.Passage(0, 4)
		made(d.Hide(by, 0, 4, Claim{}))
		made(d.Unhide(by, passage, by.Replica, Claim{}))
	}
	if n := len(d.fate(d.seek(0).run().fate).unsent.slice()); n != 2 {
		t.Errorf("a letter lists %d unsent edits", n)
	}
	for _, e := range unsent {
		if err := d.Apply(e); err != nil || d.Text() != "word" {
			t.Fatalf("after an echo it reads %q: %v", d.Text(), err)
		}
	}
}
