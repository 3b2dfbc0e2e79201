package versions

import "context"

// CarryOver gives the versions the Ledger.Origin that their manuscript has since its text was discarded. A node of
// release 1.0 would otherwise take them for those of a deleted manuscript, and erase them.
func (l Log) CarryOver(ctx context.Context, origin uint64) error {
	return l.Update(ctx, func(s *Set) error {
		for i := range s.versions {
			if v := &s.versions[i]; v.Origin < origin {
				v.Origin, s.rewrite = origin, true
			}
		}
		return nil
	})
}
