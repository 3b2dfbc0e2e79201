package versions

import (
	"context"

	"github.com/stetsync/stet/internal/manuscriptlog"
)

const factCopied = "copied" // of an incarnation: it has been given its original's versions

// CopyFrom adds the versions of one manuscript to those of its copy, once. No file can be merged from them, since the copy's log
// has never had their text. An original with no text does not take the name, so another may follow it.
func (l Log) CopyFrom(ctx context.Context, from *Set, original, copied *manuscriptlog.Ledger, hasText bool) error {
	fact := []any{factCopied, copied.Incarnation()}
	if !hasText {
		fact = append(fact, original.Position())
	}
	return l.Update(ctx, func(s *Set) error {
		if s.Noted(fact...) || len(from.versions) == 0 {
			return nil
		}
		s.Note(fact...)
		own := Set{versions: from.List()}
		if err := own.Remove(func(v Version) bool { return v.IsOfAnotherBook(original) || v.Reason == Export }); err != nil {
			return err
		}
		offset := s.lastID
		for _, v := range own.versions {
			if v.ID += offset; v.parent > 0 {
				v.parent += offset
			}
			v.book, v.Origin, v.tally, v.order = copied.FinalBook(), copied.Origin, nil, nil
			s.versions, s.lastID = append(s.versions, v), v.ID
			s.setPlace(nowhere, factVersion, v.ID)
			if v.Reason == Import {
				s.Note(factRecorded, v.ID)
			}
		}
		return nil
	})
}
