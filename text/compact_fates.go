package text

import (
	"cmp"
	"slices"

	"github.com/stetsync/stet/internal/flaw"
)

// A cut keeps a hidden character as it keeps any other until that is closed, and then as it keeps a tombstone, but with
// its own format and the Hides that stand. The rest of a fate is for a laptop under an older pin P.
//
// It may send a Hide that has not seen a Keep. So a Keep is remembered while some pin is from the cut that the character
// was typed under to the window that logged the Keep. Who wrote it is remembered only while some such pin is no older
// than the Keep's own cut, since only under those can a Hide list it as seen.
//
// It counts through what its cut numbered. So a lapse is remembered while it has a pin, and so is an alias that serves one.

// A fateCompactor strips fates of all that no pin can tell.
type fateCompactor struct {
	pins    pins
	copier  fateCopier          // for the fates without Keeps, which do not depend on their runs
	withAge map[agedFate]fateID // for the others
}

// An agedFate is a fate, and how many pins are too old to know of its record.
type agedFate struct {
	fateID
	olderPins int
}

func newFateCompactor(from, to *fateTable, p pins) fateCompactor {
	return fateCompactor{p, from.newFateCopier(to, p.compactNames), map[agedFate]fateID{}}
}

// compact returns the new fate of a run.
func (c *fateCompactor) compact(r *run) fateID {
	from := c.copier.from.fate(r.fate)
	if from.keeps.empty() {
		return c.copier.copy(r.fate)
	}
	key := agedFate{r.fate, c.pins.countUpTo(int32(r.stamp.Cut) - 1)}
	id, known := c.withAge[key]
	if !known {
		f := c.pins.compactNames(*from)
		f.keeps = c.pins[key.olderPins:].compactKeeps(f.keeps)
		id = c.copier.to.internFate(f)
		c.withAge[key] = id
	}
	return id
}

// compactLapses returns a logged fate with only the lapses and aliases that some pin needs.
func (p pins) compactLapses(f fate) fate {
	f = f.logged()
	var lapses []lapse
	for l := range f.lapses.all() {
		l.from = p.floor(l.from)
		if l.to != never {
			l.to = p.floor(l.to)
		}
		switch last := len(lapses) - 1; {
		case l.from == l.to || l.to != never && flaw.Planted(flaw.ForgetLapses):
		case last >= 0 && lapses[last].from == l.to && lapses[last].to != never: // a closing must say when it was
			lapses[last].from = l.from
		default:
			lapses = append(lapses, l)
		}
	}
	var aliases []alias
	for a := range f.aliases.all() {
		servesPin := func(l lapse) bool { return p.anyIn(max(l.from, int32(a.Stamp.Cut))+1, min(l.to, a.window)) }
		if slices.ContainsFunc(lapses, servesPin) && !flaw.Planted(flaw.ForgetAliases) {
			aliases = append(aliases, a)
		}
	}
	f.lapses, f.aliases = listOf(lapses), sortedAliases(aliases)
	return f
}

// compactNames is compactLapses, and also rounds the aliases' windows, which takes all the pins up to the newest.
func (p pins) compactNames(f fate) fate {
	f = p.compactLapses(f)
	aliases := f.aliases.slice()
	for i := range aliases {
		aliases[i].window = p.floor(aliases[i].window)
	}
	f.aliases = listOf(aliases)
	return f
}

// sortedAliases lists each name once, in an order that does not depend on when it was given.
func sortedAliases(aliases []alias) list[alias] {
	slices.SortFunc(aliases, func(a, b alias) int {
		return cmp.Or(b.Stamp.Compare(a.Stamp), cmp.Compare(b.Number, a.Number), cmp.Compare(b.window, a.window))
	})
	return listOf(slices.CompactFunc(aliases, func(a, b alias) bool { return a.Name == b.Name }))
}

// compactKeeps returns as much of a record's Keeps as a Hide under one of the pins can meet. The result does not depend
// on the order in which other pins were released.
func (p pins) compactKeeps(all list[keep]) list[keep] {
	// A Hide that has not seen one of a writer's Keeps has not seen its later ones either.
	var keeps []keep
	later := map[writer]Claim{}
	for k := range all.all() {
		if k.tick != 0 {
			k.Claim, later[k.writer] = k.beyond(later[k.writer]), k.with(later[k.writer])
		}
		if k.window = p.floor(k.window); k.window < int32(k.cut) || flaw.Planted(flaw.ForgetKeepers) {
			k.writer, k.tick = writer{}, 0
		}
		if k.window >= 0 && !flaw.Planted(flaw.ForgetKeeps) {
			keeps = append(keeps, k)
		}
	}
	slices.SortFunc(keeps, func(a, b keep) int {
		return cmp.Or(cmp.Compare(b.window, a.window), cmp.Compare(min(a.tick, 1), min(b.tick, 1)),
			cmp.Compare(b.cut, a.cut), cmp.Compare(b.replica, a.replica), cmp.Compare(b.tick, a.tick))
	})

	// One that no Hide can list is met by every Hide that could meet an earlier one. Likewise for one that no Hide
	// under so old a cut can list.
	var kept []keep
	var unlisted Claim
	byCut := slices.SortedFunc(slices.Values(keeps), func(a, b keep) int { return cmp.Compare(b.cut, a.cut) })
	for _, k := range keeps {
		for ; len(byCut) > 0 && int32(byCut[0].cut) > k.window; byCut = byCut[1:] {
			unlisted = byCut[0].with(unlisted)
		}
		k.Claim = k.beyond(unlisted)
		if k.tick == 0 {
			unlisted = k.with(unlisted)
		}
		switch last := len(kept) - 1; {
		case k.Claim == Claim{}:
		case last >= 0 && k.tick == 0 && kept[last].window == k.window:
			kept[last].Claim = k.with(kept[last].Claim)
		default:
			kept = append(kept, k)
		}
	}
	return listOf(kept)
}

// with returns the claim of a Keep that beats just the Hides that one with either claim does.
func (c Claim) with(other Claim) Claim {
	if c.Size == 0 || 0 < other.Size && other.Size < c.Size {
		c.Size = other.Size
	}
	c.Verdict = c.Verdict || other.Verdict
	return c
}

// beyond returns the claim of a Keep without the parts that another's covers.
func (c Claim) beyond(other Claim) Claim {
	if other.covers(Claim{Size: c.Size}) {
		c.Size = 0
	}
	c.Verdict = c.Verdict && !other.Verdict
	return c
}
