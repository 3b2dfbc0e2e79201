package manuscriptlog

// NextBook is Book, or if there is no manuscript, what that will be once one is made.
func (l *Ledger) NextBook() uint64 {
	if l.Erased {
		return 1 + uint64(l.erasureID)
	}
	return 1 + uint64(l.book)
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
