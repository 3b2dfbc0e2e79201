package manuscriptlog

// NextBook is Book, or if there is no manuscript, what that will be once one is made.
func (l *Ledger) NextBook() uint64 {
	if l.Erased {
		return 1 + uint64(l.erasureID)
	}
	return 1 + uint64(l.book)
}
