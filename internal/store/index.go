package store

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// An index is what a stream's messages mean: which are the records of which log, and which are garbage. It does no
// I/O. Every replica applies the same messages in the same order, so all agree on which appends were accepted.
//
// Garbage is removed from the stream, and the engine drops damaged messages, so a missing message proves nothing by
// itself. Checkpoints tell the two apart. Only what was garbage at the newest checkpoint may be removed, so a sound
// stream holds a set of live messages that matches that checkpoint's digest, and then every later message.
type index struct {
	seq   uint64 // the last message seen
	sound bool   // the fields below account for every message up to seq
	// unsorted holds the messages seen, in order, while not sound.
	unsorted []header
	// retry says that rebuild could do better than it last did.
	retry bool

	logs       map[string]*chain
	garbage    map[uint64]garbage // by sequence, until it is removed from the stream
	checkpoint header             // the newest; its number is the sequence that it covers
	digest     uint64             // of the live messages
	liveBytes  int64              // the data of the live records
	lastDeath  uint64             // the last message that made garbage, checkpoints aside
	now        time.Duration      // set by the caller, only to date garbage
}

// A chain is one log's live messages.
type chain struct {
	records []header // never empty
	trim    header   // the trim that names the first record, if any
}

type garbage struct {
	header
	died  uint64 // a checkpoint must cover this sequence before the message is removed
	since time.Duration
}

func newIndex() *index { return &index{retry: true} }

// see takes the next message that the stream holds. After a gap the index is not sound until rebuild succeeds.
func (x *index) see(h header) {
	if x.sound && h.seq != x.seq+1 {
		*x = index{unsorted: x.held(), retry: true, now: x.now}
	}
	x.seq = h.seq
	if x.sound {
		x.apply(h)
		return
	}
	x.unsorted = append(x.unsorted, h)
	x.retry = x.retry || h.verb == verbCheckpoint
}

func (x *index) apply(h header) {
	log := x.logs[h.name]
	switch {
	case h.verb == verbAppend && h.follows(x.last(h.name)):
		x.accept(h)
	case h.verb == verbTrim && log != nil && h.number > log.trim.number && h.number <= x.last(h.name).Seq:
		n := 0
		for ; log.records[n].seq < h.number; n++ {
			x.kill(log.records[n], h.seq)
		}
		log.records = slices.Clone(log.records[n:])
		if log.trim.seq != 0 {
			x.kill(log.trim, h.seq)
		}
		log.trim = h
		x.count(h, 1)
	case h.verb == verbCheckpoint && h.number > x.checkpoint.number:
		if old := x.checkpoint; old.seq != 0 {
			x.discard(old, old.seq)
		}
		x.checkpoint = h
	default:
		x.discard(h, h.seq)
	}
}

func (x *index) accept(h header) {
	log := x.logs[h.name]
	if log == nil {
		log = &chain{}
		x.logs[h.name] = log
	} else {
		h.name = log.records[0].name // one copy
	}
	log.records = append(log.records, h)
	x.count(h, 1)
}

// count adds a message to the live ones, or with a sign of -1 takes it away.
func (x *index) count(h header, sign int64) {
	x.digest += uint64(sign) * (h.sum ^ h.seq*0x9e3779b97f4a7c15)
	x.liveBytes += sign * int64(h.size)
}

func (x *index) kill(h header, died uint64) {
	x.count(h, -1)
	x.discard(h, died)
}

func (x *index) discard(h header, died uint64) {
	x.garbage[h.seq] = garbage{h, died, x.now}
	if h.verb != verbCheckpoint {
		x.lastDeath = died
	}
}

// rebuild makes the index sound if the messages seen are complete.
func (x *index) rebuild() {
	if x.sound || !x.retry {
		return
	}
	x.retry = false
	y := index{sound: true, logs: map[string]*chain{}, garbage: map[uint64]garbage{}}
	for _, h := range x.unsorted {
		if h.verb == verbCheckpoint && h.number > y.checkpoint.number {
			y.checkpoint = h
		}
	}
	y.seq = y.checkpoint.number
	n, _ := slices.BinarySearchFunc(x.unsorted, y.seq+1, func(h header, seq uint64) int { return cmp.Compare(h.seq, seq) })
	covered, later := x.unsorted[:n], x.unsorted[n:]

	// Any of the garbage may be gone, so a log is followed from the record that its furthest trim names.
	trims := map[string]header{}
	for _, h := range covered {
		if h.verb == verbTrim && h.number > trims[h.name].number {
			trims[h.name] = h
		}
	}
	for _, h := range covered {
		first := trims[h.name].number
		switch {
		case h.verb == verbAppend && (h.seq == first || h.seq > first && h.follows(y.last(h.name))):
			y.accept(h)
		case h.seq == trims[h.name].seq && y.logs[h.name] != nil:
			y.logs[h.name].trim = h
			y.count(h, 1)
		default:
			y.discard(h, y.seq)
		}
	}
	if y.digest != y.checkpoint.ref {
		return
	}
	for _, h := range later {
		if y.seq++; h.seq != y.seq {
			return
		}
		if h.seq != y.checkpoint.seq {
			y.apply(h)
		}
	}
	y.now = x.now
	*x = y
}

// held returns every message that has not been removed, in order.
func (x *index) held() []header {
	all := x.live()
	for _, g := range x.garbage {
		all = append(all, g.header)
	}
	if x.checkpoint.seq != 0 {
		all = append(all, x.checkpoint)
	}
	slices.SortFunc(all, func(a, b header) int { return cmp.Compare(a.seq, b.seq) })
	return all
}

// live returns the messages that the digest covers, in no order.
func (x *index) live() (all []header) {
	for _, log := range x.logs {
		if all = append(all, log.records...); log.trim.seq != 0 {
			all = append(all, log.trim)
		}
	}
	return all
}

func (x *index) isLive(h header) bool {
	r, ok := x.record(h.name, h.number)
	return ok && r.seq == h.seq || x.logs[h.name] != nil && x.logs[h.name].trim.seq == h.seq
}

// removable returns the garbage that the newest checkpoint covers, in no order.
func (x *index) removable() (all []garbage) {
	for _, g := range x.garbage {
		if g.died <= x.checkpoint.number {
			all = append(all, g)
		}
	}
	return all
}

// from returns a log's records numbered number or more. Later changes to the index leave the result alone.
func (x *index) from(name string, number uint64) []header {
	log := x.logs[name]
	if log == nil {
		return nil
	}
	first := log.records[0].number
	return log.records[min(max(number, first)-first, uint64(len(log.records))):]
}

func (x *index) record(name string, number uint64) (header, bool) {
	if r := x.from(name, number); len(r) > 0 && r[0].number == number {
		return r[0], true
	}
	return header{}, false
}

func (x *index) last(name string) Pos {
	if log := x.logs[name]; log != nil {
		return log.records[len(log.records)-1].pos()
	}
	return Pos{}
}

func (x *index) names() []string { return slices.Collect(maps.Keys(x.logs)) }
