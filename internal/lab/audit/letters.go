//go:build linux

package audit

// The rules that follow each marked letter.

import (
	"slices"
	"strings"
	"time"
)

// survival follows each action from the API to the final text: by its stamps, and apart from them by its characters.
func (m *manuscript) survival() {
	for _, e := range m.events["notice"] {
		if m.isReadersCopy(e) && slices.ContainsFunc(slices.Concat(m.events["entry"], m.events["snapshot"]), func(e Event) bool { return e.Restored }) {
			continue
		}
		if e.Got == fellBack {
			m.tested["fallbacks"]++
		}
		if !rough(m.name) || e.Got != fellBack && e.Got != reinserted {
			m.fail("exact", "%s: run %d: %s: %s", m.name, e.Run, e.Got, e.Text)
		}
	}
	told, wiped, shown, deleted := m.told(), map[int]bool{}, map[rune]int{}, m.deleted()
	kept, retyped := m.broughtBack()
	m.retyping()
	for _, e := range m.events["wiped"] {
		wiped[e.Run] = true
	}
	m.pushes(wiped)
	for _, c := range m.replay.visible(func(b birth) bool { return b.index != never }) {
		if shown[c.r]++; shown[c.r] == 2+retyped[c.r] && marked(c.r) && !rough(m.name) { // a fallback shows a conflict twice
			m.fail("once", "%s: %U is in the final text twice", m.name, c.r)
		}
	}
	for _, e := range m.events["made"] {
		a := told(e)
		acknowledged, saved := a.acknowledged, a.saved
		if saved == 0 && (acknowledged == 0 || wiped[e.Run]) {
			continue
		}
		for _, edit := range e.Edits {
			m.tested["acknowledged edits"]++
			entry, ok := m.logged[edit.Stamp]
			if !ok && !rough(m.name) {
				m.fail("lost", "%s: run %d's action %d, %v, is not in the log", m.name, e.Run, e.N, edit.Stamp)
			}
			for _, o := range m.events["outage"] {
				if e.T > o.T && acknowledged < o.Until {
					m.tested["edits acknowledged in an outage"]++
					if ok && entry.T < o.Until || saved != 0 && saved < o.Until {
						m.fail("saved", "%s: %v was relayed or called saved while no two stores could have it", m.name, edit.Stamp)
					}
				}
			}
		}
		for _, r := range e.Typed {
			if marked(r) && !deleted[r] && shown[r] == 0 {
				m.fail("lost", "%s: run %d typed %U in action %d and nobody deleted it, but it is gone", m.name, e.Run, r, e.N)
			}
		}
		for _, r := range e.Deleted {
			if marked(r) && shown[r] > 0 && kept[r] {
				m.tested["deleted letters that were brought back"]++
			} else if marked(r) && shown[r] > 0 && rough(m.name) {
				m.tested["deleted characters that a fallback kept"]++
			} else if marked(r) && shown[r] > 0 {
				m.fail("lost", "%s: run %d deleted %U, but it is there", m.name, e.Run, r)
			}
		}
	}
}

// pushes demands that all which a laptop has sent is in the log, since it sends only what is on its disk. That covers edits
// which no letter shows, such as a tab's formatting, or the mending of a tie.
func (m *manuscript) pushes(wiped map[int]bool) {
	excused := map[Stamp]bool{}
	for _, e := range slices.Concat(m.events["made"], m.events["mended"]) {
		for _, edit := range e.Edits {
			excused[edit.Stamp] = wiped[e.Run]
		}
	}
	for _, e := range m.events["push"] {
		for _, edit := range e.Entry.Edits {
			if _, logged := m.logged[edit.Stamp]; !logged && !excused[edit.Stamp] && !rough(m.name) {
				m.fail("lost", "%s: %v was sent, but is not in the log", m.name, edit.Stamp)
			}
		}
	}
}

// broughtBack returns the letters that anybody has kept, moved, pasted or brought back by an undo; and how often each was typed anew.
func (m *manuscript) broughtBack() (kept map[rune]bool, retyped map[rune]int) {
	kept, retyped = map[rune]bool{}, map[rune]int{}
	movedBy := map[string]string{}
	for _, e := range m.events["made"] {
		movedBy[e.Browser] += e.Moved
		for _, r := range e.Moved {
			kept[r] = true
		}
		for _, edit := range e.Edits {
			for _, r := range edit.Text {
				kept[r] = kept[r] || edit.Op == opKeep || e.Got != ""
				if edit.Op == opInsert && e.Got != "" {
					retyped[r]++
				}
			}
		}
	}
	// A tab's move takes along what co-editors have typed inside the passage, though the tab did not show that yet.
	for _, e := range m.events["push"] {
		for _, edit := range e.Entry.Edits {
			if edit.Op == opKeep && strings.ContainsRune(movedBy[e.Browser], first(edit.Text)) {
				for _, r := range edit.Text {
					kept[r] = true
				}
			}
		}
	}
	return kept, retyped
}

// retyping demands that an undo types anew only a letter that has been deleted for good, or closed.
func (m *manuscript) retyping() {
	gone := map[rune]bool{}
	for _, c := range m.replay.chars {
		gone[c.r] = gone[c.r] || len(c.deaths) > 0 || c.everClosed
		if c.everClosed {
			m.tested["hidden characters that were closed"]++
		}
	}
	for _, e := range m.events["made"] {
		for _, edit := range e.Edits {
			for _, r := range edit.typed() {
				if e.Got == undoing && marked(r) && !gone[r] && !rough(m.name) {
					m.fail("undo", "%s: run %d's action %d types %U anew, though it could be brought back", m.name, e.Run, e.N, r)
				}
			}
		}
	}
}

// erasure looks among what was found in the stores' files for characters whose deletion had been logged.
func (m *manuscript) erasure() {
	for i, scan := range m.events["scan"] {
		state := map[rune]string{}
		holds := func(b birth) bool { return b.index != never && m.log[b.index].T < scan.T }
		for _, c := range m.replay.chars {
			if c.deleted(holds) || c.hidden(holds) {
				state[c.r] = "deleted"
			}
		}
		for _, c := range m.replay.visible(holds) {
			state[c.r] = "live"
		}
		for _, r := range scan.Typed {
			if state[r] == "deleted" && i == len(m.events["scan"])-1 {
				m.fail("erased", "%s: %U is on a store's disk %v after its deletion", m.name, r, time.Duration(scan.N))
			} else if state[r] != "" {
				m.tested[state[r]+" text found on disk"]++
			}
		}
	}
}
