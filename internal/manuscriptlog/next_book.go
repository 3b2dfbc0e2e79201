package manuscriptlog

// NextBook is Book, or if there is no manuscript, what that will be once one is made.
func (l *Ledger) NextBook() uint64 {
	if l.Erased {
		return 1 + uint64(l.erasureID)
	}
	return 1 + uint64(l.book)
}

// FollowsDeletion reports whether a Book's name has been deleted since the upgrade to release 1.3, so that no older link is for it.
func FollowsDeletion(book uint64) bool { return book > 1 && book%2 == 1 }

// nextErasureID is odd until the first Erase that EndsLinks, and even from then on. It is never 0.
func (l *Ledger) nextErasureID(e *Entry) uint32 {
	id := l.Position().hash() | 1
	if e.EndsLinks || FollowsDeletion(1+uint64(l.erasureID)) {
		return max(id-1, 2)
	}
	return id
}

// Birth returns the position of an early entry of the present book, or zero if there is none or that is from before format 4.
func (l *Ledger) Birth() Position {
	first := l.PositionAt(1)
	if l.book != 0 {
		first = l.PositionAt(min(l.Origin+1, l.Index))
	}
	if !l.Exists() || first.Term == 0 || isOld(first.Term) {
		return Position{}
	}
	return first
}

// IsOf reports whether the member is a laptop of a token's subject.
func (m *Member) IsOf(subject string) bool { return m.Subject() == SubjectOf(MemberName(subject, "")) }
