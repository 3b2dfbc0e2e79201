//go:build linux

package audit

// The verdict on what a restore from the archive has before any laptop returns.

import (
	"fmt"
	"slices"
	"time"
)

// archiveWindow is how long before a loss a thing must have been confirmed, to be sure of it.
const archiveWindow = 5 * time.Second

// archivedUntil returns when the cluster was lost, or if it could not reach the archive then, when that began.
func archivedUntil(events map[string][]Event) int64 {
	lossAt := events["loss"][0].T
	for _, outage := range events["unarchived"] {
		if outage.T < lossAt && lossAt < outage.Until {
			return outage.T
		}
	}
	return lossAt
}

// lostAtAge counts a confirmed thing that the restore lacks, by the second in which it was confirmed.
func (v *verdict) lostAtAge(what string, age time.Duration) {
	v.tested[fmt.Sprintf("%s that lack what was confirmed %d to %d s before the loss", what, age/time.Second, age/time.Second+1)]++
}

// archived demands that the restored text is one that the lost log had within the window.
func (m *manuscript) archived(lost *manuscript) {
	for _, e := range m.events["archived"] {
		m.tested["texts from the archive"]++
		lossAt, lag := archivedUntil(m.events), time.Duration(0)
		hasAllUntil := func(t int64) bool { return lost.passedThrough(Event{T: t, Until: e.T, Shows: e.Shows}) }
		for lag <= archiveWindow && !hasAllUntil(lossAt-int64(lag)) {
			lag += time.Second
		}
		if lag > archiveWindow {
			m.fail("archived", "%s: the restored text is not of the last %v of the lost log; of an earlier time: %v", m.name, archiveWindow, hasAllUntil(0))
		} else if lag > 0 {
			m.lostAtAge("texts", lag-time.Second)
		}
	}
}

// deeds demands that each thing is found as a deed has left it: the last that must have been archived, or a later one. A deed
// that destroys or revokes must have been as soon as it is confirmed, and so must any other whose answer does not deny it.
// Each later finding must be the same as the first.
func (v *verdict) deeds(events map[string][]Event) {
	deeds, firstFound := map[string][]Event{}, map[string]string{}
	for _, e := range events["deed"] {
		deeds[e.Text] = append(deeds[e.Text], e)
	}
	for _, found := range events["found"] {
		if before, again := firstFound[found.Text]; again {
			if v.tested["things found again"]++; before != found.Got {
				v.fail("archived", "%s was %s after the restore, and later %s", found.Text, before, found.Got)
			}
			continue
		}
		firstFound[found.Text] = found.Got
		lacking := deeds[found.Text]
		for i, deed := range slices.Backward(lacking) {
			if deed.Want == found.Got {
				lacking = lacking[i+1:]
				break
			}
		}
		if len(lacking) == len(deeds[found.Text]) && found.Got != absent {
			v.fail("archived", "%s is %s, which no call has made it", found.Text, found.Got)
		}
		for i, deed := range deeds[found.Text] {
			age := time.Duration(max(0, archivedUntil(events)-deed.Until))
			isDue := deed.Archived || age >= archiveWindow || deed.Want == absent || deed.Want == revoked
			switch isLost := i >= len(deeds[found.Text])-len(lacking); {
			case deed.Until == 0:
			case isDue && isLost:
				v.fail("archived", "%s is %s, so a %s is lost that was confirmed %v before", found.Text, found.Got, deed.Got, age)
			case isDue:
				v.tested["deeds that had to be archived: "+deed.Got]++
			case isLost:
				v.lostAtAge("other things", age)
			}
		}
	}
}
