package text

import (
	"cmp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// A track gives the formats of some records as a list of changes, in order of place and then of key. Its size does not
// depend on how deeply marks nest, and all that is done with it is done in one sweep.
//
// Record i, from 0, is at place 2i+1, and the gap after it at 2i+2. Place 0 is the gap before the first.
type track []change

// A change says what a key has from a place on.
type change struct {
	place, key uint32
	ink
}

// An ink is a write whose parts are numbered in some symbols. The zero ink is no write at all.
type ink struct{ value, who, tick uint32 }

// removed is the value of a removal.
const removed = 1

// shown returns the value that a reader sees, or 0.
func (k ink) shown() uint32 {
	if k.value == removed {
		return 0
	}
	return k.value
}

// symbols number the keys, values and writers of one block's tracks. The numbers are never stored, and no stored byte
// depends on them. Only one goroutine may use them.
type symbols struct {
	keys   interned[Key]
	values interned[string]
	whos   interned[Stamp] // without ticks
	orders []uint64        // by key; see compareKeys

	lastWho uint32

	// Scratch space, by key. It is zero between uses.
	inks  []keyInks
	swept []sweptKey
}

type interned[T comparable] struct {
	all []T
	ids idIndex
}

func (t *interned[T]) lookUp(v T, hash uint32) (uint32, bool) {
	return t.ids.find(hash, func(id uint32) bool { return t.all[id] == v })
}

func (t *interned[T]) id(v T, hash uint32) uint32 {
	id, known := t.lookUp(v, hash)
	if !known {
		id, t.all = uint32(len(t.all)), appendDoubling(t.all, v)
		t.ids.add(hash, id)
	}
	return id
}

// appendDoubling is append for short-lived slices. Growing by a quarter would allocate five times their final size.
func appendDoubling[T any](s []T, v T) []T {
	if len(s) == cap(s) {
		s = slices.Grow(s, len(s)+1)
	}
	return append(s, v)
}

func newSymbols() *symbols {
	y := &symbols{values: interned[string]{all: []string{""}}}
	y.value("") // removed
	y.whos.id(Stamp{}, Stamp{}.hash())
	return y
}

// reserve makes room for more keys and values, up to a limit for each.
func (y *symbols) reserve(keys, values, most int) {
	const spare = 64
	keys, values = min(keys, most), min(values, most)
	if keys > spare {
		y.keys.ids.reserve(keys)
		keys += spare
		y.keys.all, y.orders, y.inks, y.swept = slices.Grow(y.keys.all, keys), slices.Grow(y.orders, keys), slices.Grow(y.inks, keys), slices.Grow(y.swept, keys)
	}
	if values > spare {
		y.values.ids.reserve(values)
		y.values.all = slices.Grow(y.values.all, values+spare)
	}
}

// fork returns symbols for another goroutine, which start with the same numbers.
func (y *symbols) fork() *symbols {
	return &symbols{
		keys: y.keys.fork(), values: y.values.fork(), whos: y.whos.fork(), orders: slices.Clip(y.orders),
		inks: make([]keyInks, len(y.inks)), swept: make([]sweptKey, len(y.swept)),
	}
}

func (t *interned[T]) fork() interned[T] {
	return interned[T]{slices.Clip(t.all), t.ids.clone()}
}

func (y *symbols) value(v string) uint32 { return y.values.id(v, hashString(v)) }

func (y *symbols) key(k Key) uint32 {
	id := y.keys.id(k, k.hash())
	if int(id) == len(y.orders) {
		var start [2]byte
		copy(start[:], k.Type)
		kind := uint64(start[0])<<24 | uint64(start[1])<<16 | xxhash.Sum64String(k.Type)>>48
		y.orders = appendDoubling(y.orders, kind<<32|xxhash.Sum64String(k.Name)>>32)
		y.inks, y.swept = appendDoubling(y.inks, keyInks{}), appendDoubling(y.swept, sweptKey{})
	}
	return id
}

// kindHash returns a hash of a key's type.
func (y *symbols) kindHash(key uint32) uint32 { return uint32(y.orders[key] >> 32) }

// compareKeys is an order of keys that is quick, and does not depend on their numbers.
func (y *symbols) compareKeys(a, b uint32) int {
	if a == b || y.orders[a] != y.orders[b] {
		return cmp.Compare(y.orders[a], y.orders[b])
	}
	p, q := &y.keys.all[a], &y.keys.all[b]
	return cmp.Or(strings.Compare(p.Type, q.Type), strings.Compare(p.Name, q.Name), cmp.Compare(p.Since, q.Since))
}

// sortChanges puts the changes of one place in order.
func (y *symbols) sortChanges(changes track) {
	for i := 1; i < len(changes); i++ {
		if y.orders[changes[i-1].key] >= y.orders[changes[i].key] {
			slices.SortFunc(changes, func(a, b change) int { return y.compareKeys(a.key, b.key) })
			return
		}
	}
}

func (y *symbols) who(s Stamp) uint32 {
	if s.Tick = 0; s != y.whos.all[y.lastWho] {
		y.lastWho = y.whos.id(s, s.hash())
	}
	return y.lastWho
}

func (y *symbols) stamp(k ink) Stamp {
	s := y.whos.all[k.who]
	s.Tick = k.tick
	return s
}

// translated returns a track of other symbols in these.
func (y *symbols) translated(t track, from *symbols) track {
	out := make(track, len(t))
	for i, c := range t {
		out[i] = change{place: c.place, key: y.key(from.keys.all[c.key])}
		if c.value != 0 {
			out[i].ink = ink{y.value(from.values.all[c.value]), y.who(from.whos.all[c.who]), c.tick}
		}
	}
	return out
}

type keyInks struct {
	written     ink    // what the trackWriter has, before its current place
	pending     uint32 // the index of its change at that place, plus 1
	under, over ink    // for overlay
}

// A trackWriter makes a track from changes in order of place. Of several for one key and place the last counts, and it
// leaves out those that change nothing. Symbols serve one at a time.
type trackWriter struct {
	*symbols
	out   track
	place uint32
	start int // in out, of the changes at that place
}

func (y *symbols) newTrackWriter(expect int) trackWriter {
	return trackWriter{symbols: y, out: make(track, 0, expect)}
}

func (w *trackWriter) put(place, key uint32, k ink) {
	if place != w.place {
		w.flush()
		w.place = place
	}
	if s := &w.inks[key]; s.pending != 0 {
		w.out[s.pending-1].ink = k
	} else if k != s.written {
		w.out = append(w.out, change{place, key, k})
		s.pending = uint32(len(w.out))
	}
}

// flush settles the changes at the current place, and reports whether there are any. If so, no more may be put there.
func (w *trackWriter) flush() bool {
	from, n := w.start, w.start
	for _, c := range w.out[from:] {
		s := &w.inks[c.key]
		if s.pending = 0; c.ink != s.written {
			s.written, w.out[n] = c.ink, c
			n++
		}
	}
	if w.out, w.start = w.out[:n], n; n > from+1 {
		w.sortChanges(w.out[from:])
	}
	return n > from
}

// putSettled is put after a flush, for a place whose changes all come this way: in order, and one for each key.
func (w *trackWriter) putSettled(place, key uint32, k ink) {
	if s := &w.inks[key]; k != s.written {
		s.written, w.out = k, append(w.out, change{place, key, k})
		w.place, w.start = place, len(w.out)
	}
}

// forget clears the scratch space of a track's keys.
func (y *symbols) forget(t track) {
	if len(y.inks) < len(t) {
		clear(y.inks)
		return
	}
	for i := range t {
		y.inks[t[i].key] = keyInks{}
	}
}

// finish returns the track of so many records.
func (w *trackWriter) finish(records uint32) track {
	w.flush()
	w.forget(w.out)
	return w.out[:w.out.before(2*records+1)]
}

// before returns how many changes are before a place.
func (t track) before(place uint32) int {
	i, _ := slices.BinarySearchFunc(t, place, func(c change, place uint32) int { return cmp.Compare(c.place, place) })
	return i
}

// A spread says where further records go among those of a track. They take the format of the gap in which they land.
type spread struct {
	steps      []spreadStep
	own, added uint32 // records so far
}

type spreadStep struct{ from, shift uint32 } // in places

// add appends n records, which are the track's own or else further ones.
func (s *spread) add(n uint32, own bool) {
	if own {
		s.own += n
		return
	}
	s.added += n
	if last := len(s.steps) - 1; last >= 0 && s.steps[last].from == 2*s.own+1 {
		s.steps = s.steps[:last]
	}
	s.steps = append(s.steps, spreadStep{2*s.own + 1, 2 * s.added})
}

// A spreadTrack reads a track with further records among its own.
type spreadTrack struct {
	rest  track
	steps []spreadStep
	shift uint32
}

const noPlace = 1<<32 - 1

func (s *spread) of(t track) spreadTrack { return spreadTrack{rest: t, steps: s.steps} }

// next returns the place of the next change, or noPlace.
func (t *spreadTrack) next() uint32 {
	if len(t.rest) == 0 {
		return noPlace
	}
	for len(t.steps) > 0 && t.steps[0].from <= t.rest[0].place {
		t.shift, t.steps = t.steps[0].shift, t.steps[1:]
	}
	return t.rest[0].place + t.shift
}

// overlay returns the writes that win among two tracks of the same records. Of equal stamps, under's does.
func (y *symbols) overlay(under, over spreadTrack, records uint32) track {
	both := [2]track{under.rest, over.rest}
	w := y.newTrackWriter(len(under.rest) + len(over.rest))
	covered := uint32(0) // keys on which over has a write
	for a, b := under.next(), over.next(); a != noPlace || b != noPlace; {
		if covered == 0 && w.place < a && a < b {
			for w.flush(); a < b; a = under.next() {
				c := &under.rest[0]
				y.inks[c.key].under, under.rest = c.ink, under.rest[1:]
				w.putSettled(a, c.key, c.ink)
			}
			continue
		}
		place, key := min(a, b), uint32(0)
		if a <= b {
			key = under.rest[0].key
			y.inks[key].under, under.rest = under.rest[0].ink, under.rest[1:]
			a = under.next()
		} else {
			key = over.rest[0].key
			covered += one(over.rest[0].value != 0) - one(y.inks[key].over.value != 0)
			y.inks[key].over, over.rest = over.rest[0].ink, over.rest[1:]
			b = over.next()
		}
		if s := &y.inks[key]; s.under.value == 0 || s.over.value != 0 && y.stamp(s.under).less(y.stamp(s.over)) {
			w.put(place, key, s.over)
		} else {
			w.put(place, key, s.under)
		}
	}
	out := w.finish(records)
	y.forget(both[0])
	y.forget(both[1])
	return out
}

// divideTrack cuts a track into parts that end after the given numbers of records. Each starts with all that is in force.
func (y *symbols) divideTrack(t track, ends []uint32) []track {
	parts := make([]track, len(ends))
	var previous track
	start := uint32(0)
	for i, end := range ends {
		n := t.before(2*end + 1)
		w := y.newTrackWriter(n)
		for _, c := range previous {
			w.put(0, c.key, c.ink)
		}
		for _, c := range t[:n] {
			w.put(c.place-2*start, c.key, c.ink)
		}
		parts[i] = w.finish(end - start)
		previous, t, start = parts[i], t[n:], end
	}
	return parts
}
