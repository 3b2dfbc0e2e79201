package load

import (
	"cmp"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/light"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/text"
)

const (
	fewestMatches, mostMatches = 5, 2000 // of one find-and-replace
	editsPerMove               = 10_000

	absentShare = 0.01             // of the writers: those that are offline for a few seconds, at any time
	tripLength  = 15 * time.Minute // a traveller's mean absence
	stayLength  = time.Minute      // and its stay between two
)

// A lottery draws laptops at manuscripts, each in proportion to its weight.
type lottery struct {
	tickets []event
	upTo    []float64 // the weight of each and of those before it
	total   float64
}

func (l *lottery) add(e event, weight float64) {
	l.total += weight
	l.tickets, l.upTo = append(l.tickets, e), append(l.upTo, l.total)
}

func (l *lottery) draw(rng *rand.Rand) int {
	return sort.SearchFloat64s(l.upTo, rng.Float64()*l.total)
}

// events merges the editing, which is drawn as it is needed, with all else that happens.
func (b *Books) events(shard Shard, casts []bookCast) iter.Seq[event] {
	rng := rand.New(rand.NewPCG(b.Seed, math.MaxUint64-uint64(shard.Index)))
	var others []event
	for _, c := range casts {
		others = append(others, b.comingsAndGoings(rng, c)...)
		// The stage has cut them all at once, where a cluster that has run for long has each at a random point between two cuts.
		// A book gets there by its draft, since a cut that an operator asks for packs tightly, and costs far more than its usual one.
		if !c.full {
			others = append(others, event{at: time.Duration(rng.Int64N(int64(b.EraseWithin / 2))), doc: c.doc})
		}
	}
	others = slices.DeleteFunc(others, func(e event) bool { return e.at >= b.Duration })
	slices.SortStableFunc(others, func(e, f event) int { return cmp.Compare(e.at, f.at) })
	editing, acts := b.editing(rng, casts)

	return func(yield func(event) bool) {
		for t := time.Duration(0); ; {
			rate := editing.total
			if b.BurstAt > 0 && t >= b.BurstAt && t < b.BurstAt+burstFor {
				rate *= burstFactor
			}
			for t += after(rng, rate); len(others) > 0 && others[0].at <= t; others = others[1:] {
				if !yield(others[0]) {
					return
				}
			}
			if t >= b.Duration {
				return
			}
			i := editing.draw(rng)
			e := editing.tickets[i]
			if e.at = t; i < len(acts) {
				e.act = acts[i]()
			}
			if !yield(e) {
				return
			}
		}
	}
}

// editing returns who edits, weighted by actions a second. The first tickets are not for keystrokes: acts draws theirs.
func (b *Books) editing(rng *rand.Rand, casts []bookCast) (editing lottery, acts []func() act) {
	meanMatches := (mostMatches-fewestMatches)/math.Log(mostMatches/fewestMatches) - 0.5
	rate, revising := b.Scale*targetRate, 0.0
	for i := range b.docs {
		revising += b.docs[i].revising
	}
	for _, c := range casts {
		if !c.full {
			continue
		}
		own := rate * c.plan.revising / revising / float64(len(c.writing))
		editsPerMatch := float64(2 + len(marksOfReplacement(c.plan.marked)))
		for _, l := range c.writing {
			editing.add(event{laptop: l, doc: c.doc}, own*b.ReplaceShare/meanMatches/editsPerMatch)
			editing.add(event{laptop: l, doc: c.doc}, own/editsPerMove)
			acts = append(acts,
				func() act { return replaceAll(rng.Uint64(), between(rng, fewestMatches, mostMatches), c.plan.marked) },
				func() act { return move(rng.Uint64()) })
		}
	}
	for _, c := range casts {
		for i, l := range c.writing {
			editing.add(event{laptop: l, doc: c.doc}, c.writers[i])
		}
		for _, l := range c.absent {
			editing.add(event{laptop: l, doc: c.doc}, travellerPace)
		}
	}
	return editing, acts
}

func (b *Books) comingsAndGoings(rng *rand.Rand, c bookCast) (events []event) {
	const shortest, longest = 2 * time.Second, 10 * time.Second
	upsets := func(from, to time.Duration) bool {
		return b.ReconnectAt > 0 && to >= b.ReconnectAt && from <= b.ReconnectAt+upsetFor
	}
	goes := func(l *laptop, at time.Duration) {
		events = append(events, event{at: at, laptop: l, doc: c.doc, step: offline})
	}
	comes := func(l *laptop, at time.Duration) {
		events = append(events, event{at: at, laptop: l, doc: c.doc, step: online})
	}

	rate := absentShare / ((shortest + longest) / 2).Seconds()
	for _, l := range c.writing {
		for t := after(rng, rate); t < b.Duration; t += after(rng, rate) {
			from := t
			if t += shortest + time.Duration(rng.Int64N(int64(longest-shortest))); t < b.Duration && !upsets(from, t) {
				goes(l, from)
				comes(l, t)
			}
		}
	}
	for _, l := range c.absent {
		for t := after(rng, 1/tripLength.Seconds()); t < b.Duration; t += stayLength + after(rng, 1/tripLength.Seconds()) {
			if !upsets(t, t+stayLength) {
				comes(l, t)
				goes(l, t+stayLength)
			}
		}
	}
	if b.ReconnectAt > 0 {
		for _, l := range slices.Concat(c.writing, c.watching) {
			goes(l, b.ReconnectAt)
			comes(l, b.ReconnectAt)
		}
	}
	return events
}

// marksOfReplacement returns the marks that each new word is given, as those of the old one would be.
func marksOfReplacement(marked bool) []delta.Attribute {
	if marked {
		return []delta.Attribute{{Type: "bold", Value: "true"}, {Type: "italic", Value: "true"}}
	}
	return nil
}

// replaceAll replaces a word at so many places, all over the manuscript, with another as long.
func replaceAll(seed uint64, matches int, marked bool) act {
	return func(c core) ([]text.Edit, error) {
		rng := rand.New(rand.NewPCG(seed, 0))
		word := strings.ReplaceAll(excerpt(rng, 5+rng.IntN(6)), "\n", " ")
		n := len([]rune(word))
		find := func(length int) (found []int) {
			count := min(matches, length/(2*n))
			for i := range count {
				found = append(found, i*(length/count)+rng.IntN(length/count-n))
			}
			return found
		}
		if m, isLight := c.(*light.Manuscript); isLight {
			return m.Replace(find(m.Numbered()), n, word, marksOfReplacement(marked)), nil
		}
		m, patch, done := c.(*replica.Manuscript), new(delta.Builder), 0
		for _, at := range find(m.Doc().Len()) {
			patch.Retain(at-done, nil).Insert(word, nil).Delete(n)
			done = at + n
		}
		return m.Act(false, func(by text.Author) ([]text.Edit, error) {
			by.Hides = true
			return m.Doc().Edit(by, patch.Delta())
		})
	}
}

// move moves something between a sentence and a chapter towards the start.
func move(seed uint64) act {
	return func(c core) ([]text.Edit, error) {
		rng, length := rand.New(rand.NewPCG(seed, 0)), lengthOf(c)
		thin, isLight := c.(*light.Manuscript)
		if isLight {
			length = thin.Numbered()
		}
		if length < 100 {
			return nil, nil
		}
		n := min(between(rng, 100, 20_000), length/4)
		at := 2 + rng.IntN(length-n-2)
		to := 1 + rng.IntN(at-1)
		if isLight {
			return thin.Shift(at, n, to), nil
		}
		m := c.(*replica.Manuscript)
		return m.Act(false, func(by text.Author) ([]text.Edit, error) { return m.Doc().Move(by, at, n, to) })
	}
}
