package manuscriptlog

// NextBook is Book, or if there is no manuscript, what that will be once one is made.
func (l *Ledger) NextBook() uint64 {
	if l.Erased {
		return 1 + uint64(l.erasureID)
	}
	return 1 + uint64(l.book)
}

// FirstBook is the Book of a name that has never been deleted, and of any that WasErasedInFormat3.
const FirstBook = 1

// WasErasedInFormat3 reports whether the last erasure was by release 1.0 or 1.1, whose deletions and discards look alike.
func (l *Ledger) WasErasedInFormat3() bool { return l.Erasures > 0 && l.erasureID == 0 }

// nextErasureID is odd until the first Erase that EndsLinks, and even from then on. It is never 0.
func (l *Ledger) nextErasureID(e *Entry) uint32 {
	id := l.Position().hash() | 1
	if e.EndsLinks || l.erasureID != 0 && l.erasureID%2 == 0 {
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
