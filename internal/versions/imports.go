package versions

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/stetsync/stet/delta"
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
