//go:build linux

package audit

import (
	"slices"
	"testing"
)

// Each story goes on from a laptop that holds cut 1 and has been granted cut 2.
func TestGrants(t *testing.T) {
	var (
		confirm  = func(cut uint64) *Entry { return &Entry{Kind: kindConfirm, Writer: 7, Cut: cut} }
		edit     = func(cut uint64) *Entry { return &Entry{Writer: 7, Edits: []Edit{{Stamp: Stamp{Cut: cut}}}} }
		fallback = &Entry{Kind: kindFallback, Writer: 7}
		anew     = &Entry{Kind: kindConfirm, Writer: 8, Cut: 2}
		grant    = &Entry{Kind: kindGrant, Laptop: 9}
		cut      = &Entry{Kind: kindCut, Members: []uint64{0}}
		retire   = &Entry{Kind: kindRetire}
	)
	for _, c := range []struct {
		what, doc string
		ok        bool
		story     []*Entry
	}{
		{"it confirms its grant", "one", true, []*Entry{edit(1), confirm(2), edit(2)}},
		{"retired, and granted anew", "rough", true, []*Entry{retire, grant, confirm(2), fallback, edit(2)}},
		{"the held cut", "one", false, []*Entry{confirm(1)}},
		{"the held cut, before a fallback", "rough", false, []*Entry{confirm(1), fallback}},
		{"a cut after one that it has not confirmed", "one", false, []*Entry{cut}},
		{"a grant that a cut has replaced", "rough", false, []*Entry{confirm(2), grant, cut, confirm(2), edit(2)}},
		{"the same by a new writer", "rough", true, []*Entry{confirm(2), grant, cut, anew}},
		{"the same where nobody falls back", "one", false, []*Entry{confirm(2), grant, cut, anew}},
		{"the same with no grant", "rough", false, []*Entry{confirm(2), cut, anew}},
		{"the same twice", "rough", false, []*Entry{confirm(2), grant, cut, anew, anew}},
		{"the same once retired", "rough", false, []*Entry{confirm(2), grant, cut, retire, anew}},
		{"an older cut", "rough", false, []*Entry{confirm(0), fallback}},
		{"a grant that its retirement released", "rough", false, []*Entry{retire, confirm(2), fallback}},
		{"edits, once retired", "rough", false, []*Entry{retire, edit(1)}},
	} {
		m := &manuscript{verdict: &verdict{map[string][]string{}, map[string]int{}}, name: c.doc,
			events: map[string][]Event{"push": {{Entry: &Entry{Writer: 7, Laptop: 9}}, {Entry: &Entry{Writer: 8, Laptop: 9}}}}}
		for i, e := range append([]*Entry{grant, confirm(0), cut, confirm(1), cut}, c.story...) {
			m.log = append(m.log, Event{N: uint64(i), Entry: e})
		}
		if m.grants(); c.ok != (len(m.broken) == 0) {
			t.Errorf("%s: the verdict is %v", c.what, m.broken)
		}
	}
}

func TestAFirstGrantMustBeConfirmedBeforeTheNext(t *testing.T) {
	m := &manuscript{verdict: &verdict{map[string][]string{}, map[string]int{}},
		events: map[string][]Event{"push": {{Entry: &Entry{Writer: 7, Laptop: 9}}}}}
	for _, e := range []*Entry{{Kind: kindCut}, {Kind: kindGrant, Laptop: 9}, {Writer: 7}, {Kind: kindCut, Members: []uint64{0}}} {
		m.log = append(m.log, Event{Entry: e})
	}
	if m.grants(); len(m.broken["grants"]) != 1 {
		t.Errorf("the verdict is %v", m.broken)
	}
}

// Nobody was sent entry 2, but somebody was sent a snapshot of it.
func TestASnapshotIsOfACutOnlyIfThatIsSealed(t *testing.T) {
	for cuts, last := range []*Entry{{Kind: kindGrant}, {Kind: kindSeal, Rest: []uint64{2}}} {
		m := &manuscript{verdict: &verdict{map[string][]string{}, map[string]int{}}, replay: newReplay(), events: map[string][]Event{
			"entry": {{N: 1, Entry: &Entry{Kind: kindTerm}}, {N: 3, Entry: last}}, "snapshot": {{N: 2}}}}
		m.assemble()
		if m.play(); m.tested["cuts"] != cuts {
			t.Errorf("%d cuts, want %d", m.tested["cuts"], cuts)
		}
	}
}

func TestCutsThatNobodyWasSentAreInferredOnlyInAGap(t *testing.T) {
	grant := func(index, cut uint64) Event {
		return Event{N: index, Entry: &Entry{Kind: kindGrant, Rest: []uint64{0, 0, cut + 1, 0}}}
	}
	for _, c := range []struct {
		what    string
		entries []Event
		cuts    int
	}{
		{"two in a gap", []Event{grant(1, 0), grant(5, 2)}, 2},
		{"none in a gap", []Event{grant(1, 0), grant(5, 0)}, 0},
		{"no gap", []Event{grant(1, 0), grant(2, 1)}, 0},
		{"a gap that a grant has shown to have none", []Event{grant(3, 0), grant(4, 1)}, 0},
	} {
		m := newManuscript(&verdict{map[string][]string{}, map[string]int{}}, "one", map[string][]Event{"entry": c.entries})
		m.assemble()
		m.findHiddenCuts()
		if m.play(); m.tested["cuts"] != c.cuts {
			t.Errorf("%s: %d cuts, want %d", c.what, m.tested["cuts"], c.cuts)
		}
	}
}

// Nobody was sent entries 2 and 3, but somebody was sent a snapshot of the second. The laptop's first item is at index 1.
func TestAGapHoldsOnlyTheItemsThatAStreamSkips(t *testing.T) {
	edit := func(writer, number uint64) *Entry {
		return &Entry{Laptop: 9, Writer: writer, Rest: []uint64{number}, Edits: []Edit{{Stamp: Stamp{Replica: writer, Tick: number}}}}
	}
	fallback := func(number uint64) *Entry {
		return &Entry{Kind: kindFallback, Laptop: 9, Writer: 8, Rest: []uint64{number}}
	}
	for _, c := range []struct {
		what          string
		before, after *Entry
		want          []uint64 // of items 11 and 12, which were pushed and which nobody was sent
	}{
		{"both", edit(7, 10), edit(7, 13), []uint64{11, 12}},
		{"both, if it writes no more", edit(7, 10), &Entry{Kind: kindTerm}, []uint64{11, 12}},
		{"a fallback has replaced them before", edit(8, 20), edit(8, 21), nil},
		{"a fallback replaces them afterwards", edit(7, 10), fallback(11), nil},
		{"it replaces only the second", edit(7, 10), fallback(12), []uint64{11}},
		{"the log has lost them before", edit(7, 13), edit(7, 14), nil},
	} {
		events := map[string][]Event{"entry": {{N: 1, Entry: c.before}, {N: 4, Entry: c.after}}, "snapshot": {{N: 3, T: 1}}}
		for _, e := range []*Entry{edit(7, 11), edit(7, 12), c.before, c.after} {
			if e.Laptop != 0 {
				events["push"] = append(events["push"], Event{Entry: e})
			}
		}
		m := newManuscript(&verdict{map[string][]string{}, map[string]int{}}, "rough", events)
		m.assemble()
		var got []uint64
		for _, e := range m.log[3].Entry.Edits {
			got = append(got, e.Stamp.Tick)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: the gap holds %v, want %v", c.what, got, c.want)
		}
	}
}

// The cluster is lost at time 10, and the restored one sends a snapshot at 20.
func TestAGapHoldsOnlyWhatItsOwnClusterWasSent(t *testing.T) {
	for _, c := range []struct {
		what   string
		pushed int64
		again  map[Stamp]int64 // nil for the lost log
		want   bool
	}{
		{"the lost log, and a push before the loss", 5, nil, true},
		{"the lost log, and a push after it", 15, nil, false},
		{"the new log, and a push only before the loss", 5, map[Stamp]int64{}, false},
		{"the new log, and a push that is repeated in time", 5, map[Stamp]int64{{}: 15}, true},
		{"the new log, and one that is repeated too late", 5, map[Stamp]int64{{}: 25}, false},
	} {
		m := &manuscript{events: map[string][]Event{"loss": {{T: 10}}}, pushedAgain: c.again}
		if got := m.canHave(Event{T: 20, Restored: true}, Event{T: c.pushed}, Stamp{}); got != c.want {
			t.Errorf("%s: got %v", c.what, got)
		}
	}
}
