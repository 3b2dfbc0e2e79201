package versions

import "context"

// AnyOrigin is for versions whose manuscript's text is about to be discarded. Release 1.0 marks them with the same number.
const AnyOrigin = 1 << 62

// CarryOver gives the versions at least the Ledger.Origin that their manuscript has once its text is discarded. A node of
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
