package versions

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/stetsync/stet/internal/manuscriptlog"
)

// A Set also remembers some facts, such as how often it has been erased. Each is kept as a hash among the handled moments. So it
// can be asked about, but holds no text.

// factBits are set in the hash of each fact. Unlike a moment, it is kept however many follow.
const factBits = 0xffff << 48

func isFact(hash uint64) bool { return hash&factBits == factBits }

// Note remembers a fact, which is any values that print.
func (s *Set) Note(fact ...any) {
	s.markHandled(hashOfFact(fact))
}

// Noted reports whether a fact is remembered.
func (s *Set) Noted(fact ...any) bool { return slices.Contains(s.handled, hashOfFact(fact)) }

func hashOfFact(fact []any) uint64 {
	sum := sha256.Sum256(fmt.Appendln(nil, fact...))
	return binary.BigEndian.Uint64(sum[:]) | factBits
}

// Forget is the inverse of Note.
func (s *Set) Forget(fact ...any) {
	if i := slices.Index(s.handled, hashOfFact(fact)); i >= 0 {
		s.handled, s.rewrite = slices.Delete(s.handled, i, i+1), true
	}
}

// Release 1.1 noted its imports as facts, and release 1.0 left only the version from before each. Nothing adds to those notes, but
// a file that either release exported is still judged by them.
const (
	factUsed     = "used"     // of a stamp: a file with it has been imported
	factBody     = "body"     // follows a stamp, with the digest of what such a file stood for
	factBegun    = "begun"    // follows a stamp, with a count: an attempt to change the text, or the comments
	factUnknown  = "unknown"  // of a version's ID: it was the last when a laptop had brought back an import of 1.0
	factRecorded = "recorded" // of a version's ID: the import that it precedes is not one of 1.0
)

// An OldBody is what a file that release 1.1 has imported stood for.
type OldBody struct {
	Version
	Since manuscriptlog.Place // from which the log has that import
}

// OldImports returns the bodies of the files with a stamp that an earlier release has imported. Unless it is sure, those may
// not be all that such files have changed.
func (s *Set) OldImports(stamp string) (bodies []OldBody, sure bool) {
	if s.precedesUnknownImport(stamp) {
		return nil, false
	} else if !s.Noted(factUsed, stamp) {
		return nil, true
	}
	for _, v := range s.versions {
		isNew := !slices.ContainsFunc(bodies, func(b OldBody) bool { return b.Digest == v.Digest })
		if isNew && s.Noted(stamp, factBody, v.Digest) {
			bodies = append(bodies, OldBody{v, s.PlaceOf(stamp, factBody, v.Digest)})
		}
	}
	return bodies, len(bodies) > 0 && !s.Noted(stamp, len(bodies), factBegun)
}

// precedesUnknownImport reports whether release 1.0 has made an import since the first version with a digest. That may have been
// of any file that names this version.
func (s *Set) precedesUnknownImport(digest string) bool {
	first := slices.IndexFunc(s.versions, func(v Version) bool { return v.Digest == digest })
	if first < 0 {
		return false
	}
	noted := map[uint64]bool{}
	for _, hash := range s.handled {
		noted[hash] = true
	}
	for id := s.versions[first].ID; id <= s.lastID; id++ {
		if noted[hashOfFact([]any{factUnknown, id})] {
			return true
		}
	}
	return slices.ContainsFunc(s.versions[first:], func(v Version) bool {
		return v.Reason == Import && !noted[hashOfFact([]any{factRecorded, v.ID})]
	})
}
