package versions

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
)

// A Set also remembers what the last few hundred imports have done, so that one which is repeated is not made twice.
// Each fact is kept as a hash among the handled moments. So it can be asked about, but holds no text.

// Note remembers a fact, which is any values that print.
func (s *Set) Note(fact ...any) {
	s.markHandled(hashOfFact(fact))
}

// Noted reports whether a fact is remembered.
func (s *Set) Noted(fact ...any) bool { return slices.Contains(s.handled, hashOfFact(fact)) }

func hashOfFact(fact []any) uint64 {
	sum := sha256.Sum256(fmt.Appendln(nil, fact...))
	return binary.BigEndian.Uint64(sum[:])
}
