package blocks

import "testing"

func TestPathsMergeOnlyIfEachSideHasChangedItsOwnPart(t *testing.T) {
	const base, quoted, header = "table:t/tableRow:r/tableCell:c", "blockquote:q/table:t/tableRow:r/tableCell:c", "table:t/tableRow:r/tableHeader:c"
	of := func(path string) TablePath { p, _ := tablePathOf(parsePath(path)); return p }
	paths := []string{"", "blockquote:q", base, quoted, header, "table:other/tableRow:r/tableHeader:c", "table:t"}
	for _, was := range paths {
		for _, a := range paths {
			for _, b := range paths {
				mark, merges := of(was).Merge(of(a), of(b))
				if was != base {
					continue // it must only not panic
				} else if a == quoted && b == header || a == header && b == quoted {
					if mark != pathMark(parsePath("blockquote:q/"+header)) {
						t.Errorf("%q and %q give %v", a, b, mark)
					}
				} else if merges && a != "table:t" && b != "table:t" {
					t.Errorf("%q and %q merge into %v", a, b, mark)
				}
			}
		}
	}
}
