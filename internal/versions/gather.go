package versions

import (
	"cmp"
	"maps"
	"slices"
	"sort"
)

// A cut can afford to read the whole text only so often, and the log goes with it. The other deletions get steps; see steps.go. If even
// those are too many or too heavy, it gathers what is left in one version, so that no words are lost: the text at the last of them, as it
// would be had none of them been made. That takes one replay, however many they are.

// gather does both for some moments, in each window of the log that has any.
func (k keeper) gather(found *search, moments []moment) error {
	moments = slices.DeleteFunc(moments, func(m moment) bool { return m.run == nil })
	slices.SortStableFunc(moments, byPoint)
	windowOf := func(m moment) int {
		return sort.Search(len(found.breaks), func(i int) bool { return found.breaks[i] >= m.point.entry })
	}
	for len(moments) > 0 {
		n := sort.Search(len(moments), func(i int) bool { return windowOf(moments[i]) > windowOf(moments[0]) })
		err := k.update(func(s *Set) error {
			if erasures, err := s.erasuresIn(k.storedLog); err != nil || !maps.Equal(erasures, found.erasures) {
				return cmp.Or(err, ErrErasedMeanwhile)
			}
			replay := replayer{storedLog: k.storedLog}
			rest, err := s.addSteps(&replay, moments[:n], k.version(Deletion), k.affords)
			if replay.close(); err == nil && len(rest) > 0 {
				err = k.addGathered(s, rest)
			}
			if err != nil {
				return err
			}
			return s.dropExcess()
		})
		if err != nil {
			return err
		}
		moments = moments[n:]
	}
	return nil
}

func (k keeper) addGathered(s *Set, moments []moment) error {
	runs := map[int][]*run{} // by member
	for _, m := range moments {
		runs[m.member] = append(runs[m.member], m.run)
	}
	for _, own := range runs {
		slices.SortFunc(own, func(a, b *run) int { return a.first.compare(b.first) })
	}
	replay := replayer{storedLog: k.storedLog, spares: func(member int, deletion point) bool {
		own := runs[member]
		i := sort.Search(len(own), func(i int) bool { return own[i].last.compare(deletion) >= 0 })
		return i < len(own) && own[i].first.compare(deletion) <= 0
	}}
	defer replay.close()
	last := moments[len(moments)-1]
	all := moment{id: momentID(moments[0].id, last.id), state: last.state, reason: Gathered, member: nobody}
	return s.addMoment(&replay, all, k.version(Gathered))
}
