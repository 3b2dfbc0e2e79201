package store

import (
	"maps"
	"testing"

	"github.com/stetsync/stet/internal/wire"
)

func TestACopyIncludesOnlyWhatCameBeforeIt(t *testing.T) {
	first, log := new(Memory), Log{Setting, "a"}
	appendTo := func(m *Memory) History {
		var reads ReadSet
		last, _ := m.Last(t.Context(), log)
		if _, err := m.Append(reads.Follow(t.Context()), log, last.Pos, []byte("the same")); err != nil {
			t.Fatal(err)
		}
		return reads.Seen()
	}
	before := appendTo(first)
	old := first.Clone()
	lost := appendTo(first)
	appendTo(old)
	since := appendTo(old)
	now, _ := old.History(t.Context())
	if !now.Includes(before) || now.Includes(lost) || !now.Includes(since) {
		t.Errorf("the history is %v, and the answers were %v, %v and %v", now, before, lost, since)
	}
}

func FuzzReadHistory(f *testing.F) {
	var w wire.Writer
	History{7: 1, 1 << 63: 300}.Write(&w)
	f.Add([]byte(w))
	f.Fuzz(func(t *testing.T, data []byte) {
		h := ReadHistory(&wire.Reader{Rest: data})
		var again wire.Writer
		if h.Write(&again); !maps.Equal(h, ReadHistory(&wire.Reader{Rest: again})) {
			t.Errorf("%v does not read back", h)
		}
	})
}
