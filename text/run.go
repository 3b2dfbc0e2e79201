package text

import (
	"math"
	"unicode/utf8"
)

// Window w is the log between cut w and cut w+1. These two stand for events that the log does not hold.
const (
	never  = math.MaxInt32 // born: the insert is unsent; died: nobody has deleted it
	unsent = never - 1     // died: only an unsent edit has deleted it
	maxCut = unsent - 1
)

// maxRun bounds the characters in a run that holds text, and so the cost of finding one among its bytes.
const maxRun = 1024

// A run is n neighbouring records, one for each character, that are alike in all but id and tick, which count up.
type run struct {
	stamp      Stamp  // of the first record; a Tick of 0 means that only the rank of Cut is remembered
	born, died int32  // the windows in which the log got the insert and the first delete, or -1 for "before every pin"
	id, n      uint32 // ids stay the same until the tree is next built
	text       uint32 // where the content starts in tree.text
	size, wide uint16 // its bytes, and its characters that take two UTF-16 units; 0 once the log has deleted it
	on         format // of every character, and of text that lands between two of them
	gap        format // of text that lands after the last
}

// start is the record before all text, which an insert at the edge goes after. Its id is 0.
var start = run{born: -1, died: -1, n: 1}

func (r *run) visible() bool { return r.died == never }

// erased reports whether the log holds the run's deletion, so that its content is gone for good.
func (r *run) erased() bool { return r.died < unsent }

func (r *run) numberedIn(cut uint32) bool { return r.born < int32(cut) && int32(cut) <= r.died }

// stampAt returns the stamp of the record at offset i.
func (r *run) stampAt(i uint32) Stamp {
	s := r.stamp
	if s.Tick != 0 {
		s.Tick += i
	}
	return s
}

// precedes reports whether the history of next carries on from that of r.
func (r *run) precedes(next *run) bool {
	return r.born == next.born && r.died == next.died && r.stampAt(r.n) == next.stamp
}

// absorb extends r by the run that follows it.
func (r *run) absorb(next *run) {
	r.n += next.n
	r.size += next.size
	r.wide += next.wide
	r.gap = next.gap
}

// measure returns the bytes in the first n characters of valid UTF-8, and how many of them take two UTF-16 units.
// The size is negative if there are fewer than n.
func measure(text []byte, n uint32) (size, wide int) {
	for ; n > 0; n-- {
		if size >= len(text) {
			return -1, 0
		}
		switch b := text[size]; {
		case b < utf8.RuneSelf:
			size++
		case b < 0xE0:
			size += 2
		case b < 0xF0:
			size += 3
		default:
			size += 4
			wide++
		}
	}
	return size, wide
}
