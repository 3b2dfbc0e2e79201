package versions

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/manuscriptlog"
)

// A Set also remembers what every import has done, so that one which is repeated is not made twice. Each fact is kept as a
// hash among the handled moments. So it can be asked about, but holds no text.

// factBits are set in the hash of each fact. Unlike a moment, it is never forgotten, since a file can come back after any time.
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

// NoteNumbers remembers numbers of 48 bits under a fact. They follow its hash and their count, and look like facts too.
func (s *Set) NoteNumbers(numbers []uint64, fact ...any) {
	s.handled = append(s.handled, hashOfFact(fact), factBits|uint64(len(numbers)))
	for _, n := range numbers {
		s.handled = append(s.handled, factBits|n)
	}
}

// Numbers returns what NoteNumbers was given.
func (s *Set) Numbers(fact ...any) (numbers []uint64) {
	i := slices.Index(s.handled, hashOfFact(fact))
	if i < 0 || i+1 == len(s.handled) {
		return nil
	}
	count, rest := s.handled[i+1]&^factBits, s.handled[i+2:]
	for _, n := range rest[:min(count, uint64(len(rest)))] {
		numbers = append(numbers, n&^factBits)
	}
	return numbers
}

// Forget is the inverse of Note.
func (s *Set) Forget(fact ...any) {
	if i := slices.Index(s.handled, hashOfFact(fact)); i >= 0 {
		s.handled, s.rewrite = slices.Delete(s.handled, i, i+1), true
	}
}

// Some imports have no record: a restore has lost it, or release 1.0 made them.
const (
	FactKnown = "known" // of an import's laptop: it has a record, or one of the next two stands in for that
	FactLost  = "lost"  // of a count of erasures and an errand: a laptop has brought back an import of that text

	factUnknown  = "unknown"  // of a version's ID: it was the last when a laptop had brought back an import of release 1.0
	factRecorded = "recorded" // of a version's ID: it precedes an import that this release made
)

// NoteLostImports notes imports that a laptop has brought back, given the ledger that they have come into. Ledgers and bases
// forget them in time. Damaged versions hold up nothing.
func (l Log) NoteLostImports(ctx context.Context, into *manuscriptlog.Ledger, imports []manuscriptlog.Member) error {
	if len(imports) == 0 {
		return nil
	} else if _, err := l.Load(ctx); errors.Is(err, errUndecodable) {
		return nil
	}
	return l.Update(ctx, func(s *Set) error {
		for _, m := range imports {
			switch {
			case s.Noted(FactKnown, m.ID):
			case m.Errand() == manuscriptlog.UnknownErrand:
				s.Note(factUnknown, s.lastID)
			default:
				s.Note(FactLost, into.Erasures, m.Errand())
			}
			s.Note(FactKnown, m.ID)
		}
		return nil
	})
}

// NoteAdoptedImports is NoteLostImports for those of an archive, which ends where the ledger does.
func (l Log) NoteAdoptedImports(ctx context.Context, end *manuscriptlog.Ledger, a manuscriptlog.Archive) error {
	if end.Adopted <= a.Base {
		return nil
	}
	imports, err := a.AdoptedImports()
	if err != nil {
		return err
	}
	return l.NoteLostImports(ctx, end, imports)
}

// PrecedesUnknownImport reports whether release 1.0 has made an import since the first version with a digest. That may have been
// of any file that names this version.
func (s *Set) PrecedesUnknownImport(digest string) bool {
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

// The steps of imports that are under way, or were broken off, are kept as automatic versions in a log that nobody lists. So
// they are backed up and expire as the others do. A version's Name is the import's laptop.

const (
	stepsSuffix = "\x00steps"
	maxSteps    = 16 // imports
)

func (l Log) steps() Log {
	l.log.Name += stepsSuffix
	return l
}

// KeepSteps stores some bytes for an import's laptop. They must hold no text.
func (l Log) KeepSteps(ctx context.Context, laptop uint64, steps []byte, now time.Time) error {
	reading := delta.Delta{{Insert: base64.StdEncoding.EncodeToString(steps)}}
	v := Version{Reason: Import, Name: fmt.Sprint(laptop), Time: now, Expires: now.Add(DefaultLifetime), Digest: reading.Digest()}
	return l.steps().Update(ctx, func(s *Set) error {
		if len(s.versions) >= maxSteps {
			s.versions, s.rewrite = s.versions[1:], true
		}
		s.lastID++
		v.ID, v.patch = s.lastID, encodePatch(reading)
		s.versions = append(s.versions, v)
		return nil
	})
}

// Steps returns what KeepSteps has stored, or nil.
func (l Log) Steps(ctx context.Context, laptop uint64) ([]byte, error) {
	s, err := l.steps().Load(ctx)
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(s.versions, func(v Version) bool { return v.Name == fmt.Sprint(laptop) })
	if i < 0 {
		return nil, nil
	}
	reading, err := s.Read(s.versions[i].ID)
	if err != nil {
		return nil, err
	}
	return base64.StdEncoding.DecodeString(reading.Text())
}

// DropSteps erases those of some laptops.
func (l Log) DropSteps(ctx context.Context, laptops []uint64) error {
	return l.steps().Update(ctx, func(s *Set) error {
		return s.Remove(func(v Version) bool {
			return slices.ContainsFunc(laptops, func(laptop uint64) bool { return v.Name == fmt.Sprint(laptop) })
		})
	})
}
