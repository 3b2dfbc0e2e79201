//go:build linux

package audit

// The verdict on browsers. Their API tells no stamps, so what a tab did is matched with what its laptop pushed by
// characters, and what it showed is matched with the replay by searching for the edits that it can have held.

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"strings"
)

// A tabbed is one browser's part in one manuscript.
type tabbed struct {
	*manuscript
	browser string
	stream  []Edit         // its logged edits, in order
	place   map[Stamp]int  // in the stream, from 1
	letters map[rune]*char // the marked ones, each as it was first logged
	doomed  map[rune]int64 // when anybody first asked to delete each
	started map[int]int64  // by run
	kept    map[rune]bool  // see broughtBack
	retyped map[rune]int
	moved   map[*char]bool
	actions []action
	pushed  map[Stamp]Event // the first push of each edit
}

// An action is a "made" event, with when its tab was first told that it was acknowledged, and saved; or 0.
type action struct {
	Event
	acknowledged, saved int64
}

// told returns a function that says when the application was first told how far an action had come.
func (m *manuscript) told() func(made Event) action {
	statuses := map[int][]Event{}
	for _, e := range m.events["status"] {
		statuses[e.Run] = append(statuses[e.Run], e)
	}
	return func(e Event) action {
		when := func(field func(Event) uint64) int64 {
			told := statuses[e.Run]
			if i := sort.Search(len(told), func(i int) bool { return field(told[i]) >= e.N }); i < len(told) {
				return told[i].T
			}
			return 0
		}
		return action{e, when(func(s Event) uint64 { return s.N }), when(func(s Event) uint64 { return s.Saved })}
	}
}

// browsers judges each browser's part. After a restore, a tab may also show any of the earlier histories.
func (m *manuscript) browsers(earlier ...*manuscript) {
	parts := []map[string]*tabbed{m.tabbed()}
	for _, h := range slices.Backward(earlier) {
		parts = append(parts, h.tabbed())
	}
	for browser, t := range parts[0] {
		t.notices()
		if !rough(m.name) {
			t.typing()
			t.links()
			t.claims()
		}
		t.showing(func(e Event) bool {
			return slices.ContainsFunc(parts, func(part map[string]*tabbed) bool { return part[browser].fits(e) })
		})
	}
}

// tabbed returns each browser's part, by its name.
func (m *manuscript) tabbed() map[string]*tabbed {
	started := map[int]int64{}
	for _, e := range m.events["start"] {
		started[e.Run] = e.T
	}
	letters, doomed, pushed, told := map[rune]*char{}, map[rune]int64{}, map[Stamp]Event{}, m.told()
	for _, c := range m.replay.chars {
		if first := letters[c.r]; marked(c.r) && (first == nil || c.born.index < first.born.index) {
			letters[c.r] = c
		}
	}
	for _, e := range slices.Backward(m.events["push"]) {
		for _, edit := range e.Entry.Edits {
			pushed[edit.Stamp] = e
		}
	}
	all := map[string]*tabbed{}
	for _, e := range m.events["made"] {
		for _, r := range e.Deleted {
			doomed[r] = min(cmp.Or(doomed[r], e.T), e.T)
		}
		if e.Browser != "" {
			if all[e.Browser] == nil {
				all[e.Browser] = &tabbed{manuscript: m, browser: e.Browser, place: map[Stamp]int{},
					letters: letters, doomed: doomed, started: started, pushed: pushed}
			}
			all[e.Browser].actions = append(all[e.Browser].actions, told(e))
		}
	}
	cuts := uint64(0)
	for _, e := range m.log {
		if e.Entry.Kind == kindCut {
			cuts++
		}
		for _, edit := range e.Entry.Edits {
			if t := all[pushed[edit.Stamp].Browser]; t != nil {
				t.stream = append(t.stream, edit)
				t.place[edit.Stamp] = len(t.stream)
				if edit.Stamp.Cut+3 <= cuts {
					m.tested["browsers' edits 3 or more cuts late"]++
				}
			}
		}
	}
	kept, retyped := m.broughtBack()
	moved := m.replay.everMoved() // which also numbers the places
	for _, t := range all {
		t.kept, t.retyped, t.moved = kept, retyped, moved
	}
	return all
}

func (t *tabbed) failf(rule string, e Event, format string, args ...any) {
	t.fail(rule, "%s: %s, run %d, action %d: "+format, append([]any{t.name, t.browser, e.Run, e.N}, args...)...)
}

// notices allows a fallback only where one may be needed, and an alarm only about a disk that has failed.
func (t *tabbed) notices() {
	for _, e := range t.events["told"] {
		failed := slices.ContainsFunc(t.events["failing"], func(f Event) bool { return f.Browser == t.browser && f.T < e.T })
		switch {
		case e.Browser != t.browser:
		case e.Got == fellBack && rough(t.name):
			t.tested["browsers' fallbacks"]++
		case e.Got == "alarm" && failed && strings.Contains(strings.ToLower(e.Text), "disk"):
			t.tested["browsers' alarms about a failing disk"]++
		default:
			t.failf("exact", e, "%s: %s", e.Got, e.Text)
		}
	}
}

// alive reports whether a character was in the log's text just before an index.
func alive(c *char, index uint64) bool {
	return c != nil && c.shows(upTo(index))
}

func first(s string) rune { return append([]rune(s), 0)[0] }

// typing demands that the log has each character as often as was acknowledged, no more often than it was typed, and
// between the neighbours that it was typed between; and that the browser deleted nothing that it was not asked to.
func (t *tabbed) typing() {
	typed, acknowledged, logged, asked := map[rune]int{}, map[rune]int{}, map[rune]int{}, map[rune]bool{}
	for _, e := range t.stream {
		for _, r := range e.typed() {
			logged[r]++
		}
	}
	for _, a := range t.actions {
		if a.acknowledged != 0 {
			t.tested["browsers' acknowledged actions"]++
			t.tested["browsers' moves"] += min(1, len(a.Moved))
		}
		for _, r := range a.Deleted {
			asked[r] = true
		}
		for _, r := range a.Typed {
			if typed[r]++; a.acknowledged != 0 && (t.doomed[r] == 0 || t.doomed[r] > a.acknowledged) && marked(r) {
				acknowledged[r]++
			}
			c, left, right := t.letters[r], t.letters[first(a.Left)], t.letters[first(a.Right)]
			if c == nil || t.moved[c] {
				continue
			}
			beside := func(other *char) bool { return alive(other, c.born.index) && !t.moved[other] }
			if t.tested["browsers' letters between their neighbours"]++; beside(left) && left.place > c.place || beside(right) && right.place < c.place {
				t.failf("unchanged", a.Event, "%U was typed between %+q and %+q, but is not", r, a.Left, a.Right)
			}
		}
	}
	for _, r := range slices.Sorted(maps.Keys(typed)) {
		if logged[r] < acknowledged[r] {
			t.fail("lost", "%s: %s was told that %U was on its disk, but it is not in the log", t.name, t.browser, r)
		}
	}
	for _, r := range slices.Sorted(maps.Keys(logged)) {
		if logged[r] > typed[r] && r != '\n' && !t.isDeletedFence(r) { // a laptop writes a first marker by itself
			t.fail("once", "%s: %s typed %U %d times, but logged it %d times", t.name, t.browser, r, typed[r], logged[r])
		}
	}
	for r, c := range t.letters {
		own := func(b birth) bool { return t.place[b.stamp] > 0 }
		if !asked[r] && (c.deleted(own) || slices.ContainsFunc(c.hides, func(hide *claim) bool { return own(hide.born) })) {
			t.fail("unchanged", "%s: %s deleted %U without being asked to", t.name, t.browser, r)
		}
	}
}

// isDeletedFence reports whether a character is the one that a laptop types and deletes to end a mark, and none is left.
func (t *tabbed) isDeletedFence(r rune) bool {
	return r == '\u2060' && !slices.ContainsFunc(t.replay.read(t.last, nil), func(glyph string) bool { return strings.ContainsRune(glyph, r) })
}

// links follows formatting by links, since no two have the same address.
func (t *tabbed) links() {
	marks := map[string][]*mark{}
	for _, m := range t.replay.marks {
		if t.place[m.Stamp] > 0 {
			marks[m.Value] = append(marks[m.Value], m)
		}
	}
	for _, a := range t.actions {
		if a.Linked == "" || a.acknowledged == 0 {
			continue
		}
		t.tested["browsers' links"]++
		covers := func(c *char, ifAlive bool) bool {
			return c != nil && slices.ContainsFunc(marks[asJSON(a.Text)], func(m *mark) bool {
				return (!ifAlive || alive(c, m.born.index)) && m.from.place <= c.place && (c.place < m.to.place || m.Through && c == m.to)
			})
		}
		for _, r := range a.Linked {
			if marked(r) && (t.doomed[r] == 0 || t.doomed[r] > a.acknowledged) && !covers(t.letters[r], false) {
				t.failf("lost", a.Event, "the link on %U is not in the log", r)
			}
		}
		if covers(t.letters[first(a.Left)], true) || covers(t.letters[first(a.Right)], true) {
			t.failf("unchanged", a.Event, "the link covers more than was chosen")
		}
	}
}

// claims demands that nothing was acknowledged while the disk failed, or called saved before it could be.
func (t *tabbed) claims() {
	for _, a := range t.actions {
		c := t.letters[first(a.Typed)]
		if c == nil || c.born.index == never {
			continue
		}
		if a.saved != 0 && a.saved < t.pushed[c.born.stamp].T {
			t.failf("saved", a.Event, "called saved before it was sent")
		}
		for _, o := range t.events["outage"] {
			if a.T > o.T && a.acknowledged != 0 && a.acknowledged < o.Until {
				t.tested["browsers' actions acknowledged in an outage"]++
				if t.log[c.born.index].T < o.Until || a.saved != 0 && a.saved < o.Until {
					t.failf("saved", a.Event, "relayed or called saved while no two stores could have it")
				}
			}
		}
		for _, f := range t.events["failing"] {
			if f.Browser == t.browser && a.T > f.T && a.T < f.Until {
				t.tested["browsers' actions on a failing disk"]++
				if a.acknowledged != 0 && a.acknowledged < f.Until || t.pushed[c.born.stamp].T < f.Until {
					t.failf("durable", a.Event, "acknowledged or sent while the disk took no write")
				}
			}
		}
	}
}

// showing demands that each reading is the replay of a prefix of the log and a prefix of the browser's own stream, and
// that it has all that was acknowledged to its tab, or to any tab before this one was opened.
func (t *tabbed) showing(fits func(Event) bool) {
	for _, e := range t.events["shown"] {
		if e.Browser != t.browser || len(t.broken["reading"]) > 20 { // a search that fails is slow
			continue
		}
		if e.Final {
			t.tested["browsers' final readings"]++
			if !slices.Equal(glyphsOf(e.Shows), t.replay.read(t.last, nil)) {
				t.failf("reading", e, "its last reading is not the whole log's")
			}
		}
		if e.Final || rough(t.name) { // edits that a fallback replaced never reach the wire
			continue
		}
		shown := count(e.Shows)
		for _, a := range t.heldBy(e) {
			for _, r := range a.Deleted {
				if shown[r] > 0 && !t.kept[r] {
					t.failf("lost", e, "shows %U, whose deletion was acknowledged", r)
				}
			}
		}
		t.tested["browsers' readings"]++
		if e.Got == glance {
			t.glanced(e, shown)
		}
		switch {
		case fits(e):
		case t.doubtful(e):
			t.tested["browsers' readings that may hold an edit that died unacknowledged"]++
		default:
			t.failf("reading", e, "no edits that it can have held read as it does")
		}
	}
}

// glanced demands that the tab's own letters show, and that no letter shows twice.
func (t *tabbed) glanced(e Event, shown map[rune]int) {
	t.tested["browsers' glances"]++
	for _, a := range t.heldBy(e) {
		for _, r := range a.Typed {
			if marked(r) && shown[r] == 0 && (t.doomed[r] == 0 || t.doomed[r] > e.T) {
				t.failf("lost", e, "does not show %U, which was acknowledged", r)
			}
		}
	}
	for r, n := range shown {
		if n > 1+t.retyped[r] {
			t.failf("once", e, "shows %U %d times", r, n)
		}
	}
}

// heldBy returns the actions that a reading must hold.
func (t *tabbed) heldBy(e Event) (held []action) {
	for _, a := range t.actions {
		if a.acknowledged != 0 && (a.Run == e.Run && a.N <= e.N || a.acknowledged < t.started[e.Run]) {
			held = append(held, a)
		}
	}
	return held
}

// fits reports whether a reading is of this log. It first works out how much of the log, and of the browser's own
// stream, the reading must hold.
func (t *tabbed) fits(e Event) bool {
	got, shown := glyphsOf(e.Shows), map[rune]bool{}
	index, own := uint64(0), 0
	for _, glyph := range got {
		r := first(glyph)
		shown[r] = true
		switch c := t.letters[r]; {
		case c == nil && marked(r):
			return false
		case c == nil:
		case t.place[c.born.stamp] > 0:
			own = max(own, t.place[c.born.stamp])
		default:
			index = max(index, c.born.index)
		}
	}
	for _, a := range t.heldBy(e) {
		if c := t.letters[first(a.Typed)]; c != nil {
			own = max(own, t.place[c.born.stamp])
		}
	}
	return index < uint64(len(t.log)) && t.log[index].T != forever && t.explains(e, got, shown, index, own)
}

// doubtful reports whether a tab may have been showing another's edit that never reached the disk: that edit was in
// flight, and nothing that this tab did since it was made was ever acknowledged.
func (t *tabbed) doubtful(e Event) bool {
	since := t.started[e.Run]
	for _, a := range t.actions {
		if a.Run == e.Run && a.acknowledged != 0 {
			since = a.T
		}
	}
	return slices.ContainsFunc(t.actions, func(a action) bool {
		return a.Run != e.Run && since < a.T && a.T < e.T && (a.acknowledged == 0 || a.acknowledged > e.T)
	})
}

// indexOf returns where in the log the first so many edits of the stream end.
func (t *tabbed) indexOf(own int) uint64 {
	if own == 0 {
		return 0
	}
	return t.logged[t.stream[own-1].Stamp].N
}

// explains searches upwards from what a reading must have held, as far as the first edits that it cannot have.
func (t *tabbed) explains(e Event, got []string, shown map[rune]bool, index uint64, own int) bool {
	absent := func(edit Edit) bool {
		r := first(edit.typed())
		return marked(r) && !shown[r] && (t.doomed[r] == 0 || t.doomed[r] > e.T)
	}
	lastIndex, lastOwn := index, own
	for lastIndex+1 < uint64(len(t.log)) && t.log[lastIndex+1].T < e.T && !slices.ContainsFunc(t.log[lastIndex+1].Entry.Edits, absent) {
		lastIndex++
	}
	for lastOwn < len(t.stream) && !absent(t.stream[lastOwn]) {
		lastOwn++
	}
	having := func(index uint64, own int) func(birth) bool {
		through := t.indexOf(own)
		return func(b birth) bool {
			return b.index <= index || b.index <= through && t.place[b.stamp] > 0 && t.place[b.stamp] <= own
		}
	}
	narrow := t.replay.between(having(index, own), having(lastIndex, lastOwn))
	for i := index; i <= lastIndex; i++ {
		for k := own; k <= lastOwn; k++ {
			text := narrow.visible(having(i, k))
			if slices.EqualFunc(text, got, func(c *char, glyph string) bool { return c.r == first(glyph) }) &&
				slices.Equal(narrow.glyphs(having(i, k)), got) {
				if t.indexOf(k) > i {
					t.tested["browsers' readings with unsent edits"]++
				}
				return true
			}
		}
	}
	return false
}
