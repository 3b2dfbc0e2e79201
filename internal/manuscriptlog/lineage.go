package manuscriptlog

import "slices"

// A ledger forgets old terms, within days if the manuscript is often taken up anew. A Place then no longer tells whether one
// state has grown from another, or the two logs have parted, as they do when a store goes back in time unnoticed. But whoever
// has both ledgers can compare their members, whose rows last far longer.

// Contains reports whether this state certainly holds all the edits of another, though their logs may differ in other entries.
func (l *Ledger) Contains(other *Ledger) bool {
	return l.Includes(other.Place()) || l.Erasures == other.Erasures && l.CountsEditsOf(other)
}

// ContainsLost is Contains for the state of a log that ended before this one. If the two have parted, an old copy of a laptop may
// have gone on here, with higher asks and later. So dates never show that a stream is the same.
func (l *Ledger) ContainsLost(lost *Ledger) bool {
	inDoubt := func(m *Member) bool { return !l.Has(lost.afterEditsOf(m)) }
	return l.Contains(lost) && (l.Descends(lost.Place()) || !slices.ContainsFunc(l.withForgottenWriters(lost), inDoubt))
}

// MayContain is Descends for a whole ledger. If it is false, the other has entries of a log that was lost.
func (l *Ledger) MayContain(other *Ledger) bool {
	at := other.Place()
	return l.Descends(at) && !(l.Forgets(at) && l.LacksEditsOf(other))
}

// CountsEditsOf reports whether the members' rows alone show that this state holds all the edits of another.
func (l *Ledger) CountsEditsOf(other *Ledger) bool {
	for _, m := range l.withForgottenWriters(other) {
		if l.mayBeOtherStream(other, m) {
			return false
		}
	}
	found := l.findEdits(other)
	return found == present || found == unknown && l.forgotOnlySharedEdits(other)
}

// mayBeOtherStream is for a member of another ledger whose writer this one has forgotten. An old copy of the laptop may have gone
// on there, with lower asks. It would have been seen later, unless the clock went back with the disks. So if the two logs have
// parted, and the other's last cut does not show a later clock, the member's edits must have come before that.
func (l *Ledger) mayBeOtherStream(other *Ledger, m *Member) bool {
	seen := l.Member(m.ID).Seen
	if l.Descends(other.Place()) {
		return m.Seen > seen
	}
	datesAgree := m.Seen <= seen && seen < other.Newest().Time
	return !datesAgree && !l.Has(other.afterEditsOf(m))
}

// afterEditsOf returns a position up to which the log has all of a member's edits, as early a one as the ledger shows.
func (l *Ledger) afterEditsOf(m *Member) Position {
	window, index := min(l.WindowOf(m, m.Count), l.Edited), l.Index
	if i := slices.IndexFunc(l.Pins, func(p Pin) bool { return p.Cut > window }); i >= 0 && l.Pins[i].Index > l.Adopted {
		index = l.Pins[i].Index - 1
	}
	if at := l.PositionAt(index); slices.Contains(l.terms, at) && at.Term != 0 {
		index-- // that entry only starts a term
	}
	return l.PositionAt(index)
}

// LacksEditsOf reports whether they show that it does not. Where a row may have been forgotten, they show neither.
func (l *Ledger) LacksEditsOf(other *Ledger) bool { return l.findEdits(other) == absent }

// findEdits looks for another ledger's deletions, and for the stream of each of its members that has edited since.
//
// Rows are in the order in which they joined, and one is forgotten only while keptGone later ones stay. A laptop that was
// forgotten may have joined again, so only a row with the same writer is known to be in its old place.
func (l *Ledger) findEdits(other *Ledger) presence {
	if l.Erasures < other.Erasures {
		return absent
	}
	rows := l.rows()
	found, later := present, l.Members
	if !other.HasAllRows() {
		found = unknown // it may have forgotten an editor itself
	}
	for i := range other.Members {
		m := &other.Members[i]
		at, isListed := rows[m.ID]
		if m.Last.Tick > 0 && !(isListed && l.Members[at].mayContinue(m)) {
			if len(later) < keptGone {
				return absent
			}
			found = unknown
		}
		if isListed && l.Members[at].hasStreamOf(m) {
			later = l.Members[at+1:]
		}
	}
	return found
}

// mayContinue reports whether a member's stream starts with an earlier version of it. If the writer there is forgotten, the
// asks tell: a laptop that has gone on in another log has done so with higher ones.
func (m *Member) mayContinue(earlier *Member) bool {
	writer := m.Writer(earlier.Count)
	return m.Count >= earlier.Count && (writer == earlier.LastWriter() || writer == 0 && m.Ask >= earlier.Ask)
}

// forgotOnlySharedEdits settles the doubt about an old manuscript, whose ledgers have always forgotten some rows.
//
// Rows are forgotten only at a cut. So if both logs have had the other's newest cut, both have all that came before it, and
// the other lists all who have written since. A stream that both have shows such a cut, by an edit under it or its confirmation.
func (l *Ledger) forgotOnlySharedEdits(other *Ledger) bool {
	rows := l.rows()
	newest, isShared := other.Newest().Cut, false
	for i := range other.Members {
		m, own := &other.Members[i], new(Member)
		if at, isListed := rows[m.ID]; isListed {
			own = &l.Members[at]
		}
		if m.Last.Tick > 0 && other.WindowOf(m, m.Count) == newest && !own.mayContinue(m) {
			return false
		}
		// An adoption voids the confirmation of a cut that its state lacks, which then ends the stream.
		confirmed := m.Held == newest && (own.Held == newest || own.Count > m.Count)
		isShared = isShared || own.hasStreamOf(m) && (m.Last.Cut == newest || confirmed)
	}
	return isShared
}

// hasStreamOf reports whether a member's stream surely starts with that of another, which is not empty.
func (m *Member) hasStreamOf(earlier *Member) bool {
	return earlier.Count > 0 && m.Writer(earlier.Count) == earlier.LastWriter()
}

// withForgottenWriters returns another ledger's editors whose streams are longer here, by so many writers that theirs is forgotten.
func (l *Ledger) withForgottenWriters(other *Ledger) (editors []*Member) {
	rows := l.rows()
	for i := range other.Members {
		m := &other.Members[i]
		if at, isListed := rows[m.ID]; isListed && m.Last.Tick > 0 {
			if _, first := l.Members[at].OldestWriter(); first > m.Count {
				editors = append(editors, m)
			}
		}
	}
	return editors
}

// rows returns each member's index by its id.
func (l *Ledger) rows() map[uint64]int {
	rows := make(map[uint64]int, len(l.Members))
	for i := range l.Members {
		rows[l.Members[i].ID] = i
	}
	return rows
}
