package text

import "testing"

// Release 1.2 freed a slot from a cycle without the gap after it.
func TestABlockFollowsASlotThatWasReleasedAlone(t *testing.T) {
	d, by := New(), Author{Replica: 1}
	last := func(edits []Edit, err error) Name {
		if err != nil {
			t.Fatal(err)
		}
		return Name{Stamp: edits[len(edits)-1].Stamp}
	}
	last(d.Insert(by, 0, "\na\nb\nc\nd"))
	inner := last(d.Move(by, 0, 2, 6))
	outer := last(d.Move(by, 2, 4, 0))
	last(d.writeAll(by, []Edit{{Kind: Move, Claim: Claim{Size: 1}, Ranges: []Range{{inner, inner, outer}}}}))
	if last(d.Insert(by, 6, "\nnew")); d.Text() != "\nc\nb\na\nnew\nd" {
		t.Errorf("it reads %q", d.Text())
	}
}
