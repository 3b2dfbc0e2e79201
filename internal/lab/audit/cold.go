//go:build linux

package audit

// Cold pins change what is stored and sent, but never how a manuscript reads. So they need no rule of their own, only proof that a run met them.

// countCold counts the edits that were logged under a pin which the last cut had left cold, and returns how many no cut has folded in.
func (m *manuscript) countCold() (unfolded int) {
	ofBrowser := map[uint64]bool{}
	for _, p := range m.events["push"] {
		ofBrowser[p.Entry.Writer] = p.Browser != ""
	}
	var hotFrom uint64
	var folding int // those before the last cut, until it is sealed
	for _, e := range m.log {
		for _, edit := range e.Entry.Edits {
			if edit.Stamp.Cut >= hotFrom {
				continue
			}
			unfolded++
			m.tested[kindOf(edit)+underColdPin]++
			if ofBrowser[edit.Stamp.Replica] {
				m.tested["browsers' edits"+underColdPin]++
			}
		}
		switch e.Entry.Kind {
		case kindCut:
			hotFrom, folding, unfolded = e.Entry.HotFrom, unfolded, 0
		case kindSeal:
			folding = 0
		}
	}
	return folding + unfolded
}

const underColdPin = " under a cold pin"

// countThin counts a manuscript's cuts that let pins be cold, and the grafts that laptops were sent for edits under such a pin.
func (v *verdict) countThin(events map[string][]Event) {
	for _, e := range events["entry"] {
		if e.Entry.HotFrom > 0 {
			v.tested["cuts of a thin manuscript"]++
		}
	}
	for _, e := range events["graft"] {
		if v.tested["grafts sent to laptops"]++; e.Browser != "" {
			v.tested["grafts sent to browsers"]++
		}
	}
}

// neededColdCases is neededCases for a run of --cold.
func neededColdCases(plan string, browsers bool) []string {
	needed := []string{"cuts of a thin manuscript"}
	switch plan {
	case "publisher", "loss": // the runs of the second are so short that only their sum is judged
		return nil
	case "restores", "recovery":
		return needed
	}
	needed = append(needed, "grafts sent to laptops")
	for _, kind := range []string{"insertions", "marks", "moves", "undos", "pastes", "verdicts"} {
		needed = append(needed, kind+underColdPin)
	}
	if browsers {
		needed = append(needed, "browsers' edits"+underColdPin, "grafts sent to browsers")
	}
	return needed
}
