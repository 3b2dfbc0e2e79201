package text

// Shows returns the position of the character that an anchor names, unless that is hidden or deleted, or Locate would fail.
func (d *Doc) Shows(a Anchor) (pos int, ok bool) {
	after, ok := d.Locate(a)
	if !ok {
		return 0, false
	}
	s, _ := d.resolve(a.Name, a.Cut, false)
	return after - 1, d.position(s) < after
}
