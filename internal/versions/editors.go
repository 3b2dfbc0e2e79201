package versions

import (
	"cmp"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// The log between two versions has usually been compacted away. So each version keeps a tally of how far each laptop had
// written, and those who have edited between two are those whose rows differ. That holds whichever versions are erased later.
type tally struct {
	index      uint64
	branch     uint32
	incomplete bool                // the ledger may have forgotten laptops, or a recovery may have merged their edits under other names
	rows       map[string][]uint32 // by subject: a checksum of each laptop's last edit
}

// maxTallied is how many laptops that have edited a ledger may have, for its version to get a tally.
const maxTallied = 1000

// tallyOf returns an encoded tally, or nil.
func tallyOf(from Source) []byte {
	l, rows, count := from.Ledger, map[string][]uint32{}, 0
	for i := range l.Members {
		m := &l.Members[i]
		last := m.Last
		if from.begun != nil && from.begun.Member == i {
			last = from.begun.Edits[len(from.begun.Edits)-1].LastStamp()
		}
		if last != (text.Stamp{}) {
			var stamp wire.Writer
			stamp.Fixed(last.Replica)
			stamp.Uint32(last.Cut)
			stamp.Uint32(last.Tick)
			rows[m.Subject()] = append(rows[m.Subject()], crc32.ChecksumIEEE(stamp))
			count++
		}
	}
	if from.Planned || count > maxTallied {
		return nil
	}
	var w wire.Writer
	w.Uint(l.Index)
	w.Uint32(l.Branch)
	w.Bool(!l.HasAllRows() || l.Recovery.Open)
	for _, subject := range slices.Sorted(maps.Keys(rows)) {
		w.Text(subject)
		w.Int(len(rows[subject]))
		for _, sum := range slices.Sorted(slices.Values(rows[subject])) {
			w.Uint32(sum)
		}
	}
	return w
}

func readTally(encoded []byte) (t tally, ok bool) {
	r := &wire.Reader{Rest: encoded}
	t = tally{r.Uint(), r.Uint32(), r.Bool(), map[string][]uint32{}}
	for r.More() {
		subject := r.Text()
		t.rows[subject] = wire.List(r, r.Uint32)
	}
	return t, r.Err == nil
}

func (t tally) since(before tally) manuscriptlog.Editors {
	editors := manuscriptlog.Editors{Subjects: []string{}, Others: t.incomplete || before.incomplete || t.branch != before.branch}
	for _, subject := range slices.Sorted(maps.Keys(t.rows)) {
		for _, sum := range t.rows[subject] {
			if _, same := slices.BinarySearch(before.rows[subject], sum); !same {
				editors.Add(subject)
			}
		}
	}
	return editors
}

// Editors returns, by ID, whose edits each version has beyond the one that is before it in the log. It leaves out those that
// have no tally: an earlier release's, and the bodies of imports.
func (s *Set) Editors(now time.Time) map[int]manuscriptlog.Editors {
	var ids []int
	tallies, branchFrom := map[int]tally{}, map[uint32]int{}
	for _, v := range s.versions {
		if t, ok := readTally(v.tally); ok && !v.Expired(now) {
			ids, tallies[v.ID] = append(ids, v.ID), t
			branchFrom[t.branch] = cmp.Or(branchFrom[t.branch], v.ID)
		}
	}
	slices.SortStableFunc(ids, func(a, b int) int {
		first, second := tallies[a], tallies[b]
		return cmp.Or(branchFrom[first.branch]-branchFrom[second.branch], cmp.Compare(first.index, second.index))
	})
	editors, before := map[int]manuscriptlog.Editors{}, tally{}
	for _, id := range ids {
		editors[id], before = tallies[id].since(before), tallies[id]
	}
	return editors
}
