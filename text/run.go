package text

import (
	"math"
	"unicode/utf8"
)

// A run's born and died are windows: window w is the log between cut w and cut w+1. Two special values stand for events
// that the log does not hold. Both are above every real window.
const (
	never  = math.MaxInt32 // born: the insert is unsent; died: nobody has deleted it
	unsent = never - 1     // died: only an unsent edit has deleted it
	maxCut = unsent - 1
)

// maxRun bounds the characters in a run that holds text, and so the cost of finding one among its bytes.
const maxRun = 1024

// A run is a stretch of neighbouring records with the same history and format. A record stands for one character,
// visible or not; that of a deleted character is a tombstone. Within a run, ids and ticks count up by one.
//
// Typing "abc" makes one run. Deleting the "b" splits it in three. A record's life can be read from born and died:
//
//	born    died
//	never   never     typed here, and unsent
//	3       never     logged in window 3, and visible
//	3       unsent    deleted here, and the deletion is unsent; the content is kept, because snapshots need it
//	3       5         the log got a deletion in window 5; the content is gone
//
// A cut rounds both down to the nearest pin, or to -1 if there is none, since no pin could tell the difference.
type run struct {
	stamp Stamp // of the first record; a Tick of 0 means that a cut has kept only its rank (see pins.rankOnly)
	born  int32 // the window in which the log got the insert
	died  int32 // the window in which the log got the first deletion

	id     uint32 // of the first record; ids are local to one tree, and change when it is rebuilt
	length uint32 // in records; never 0

	text  uint32 // where the content starts in tree.text
	bytes uint16 // the content's size; 0 once the log has deleted it, or a cut has erased it
	wide  uint16 // how many of its characters take two UTF-16 units

	// A mark may end just after one character or just before the next, so the gap between two characters has a format of
	// its own. Text that is inserted takes the format of the gap where it lands.
	format    format // of every character, and of the gaps between them
	gapFormat format // of the gap after the last

	fate    fateID // whether it is hidden or a slot; see fate.go
	stretch uint32 // where it is in the reading order, while the tree has one; see arrange.go
}

// sentinel is the record before all text. An insert at the start of the text goes after it. Its id is 0.
var sentinel = run{born: -1, died: -1, length: 1}

func (r *run) visible() bool { return r.died == never && r.fate&unshownFate == 0 }

func (r *run) isSlot() bool { return r.fate&slotFate != 0 }

// deletionLogged reports whether the log holds the run's deletion, so that its content is gone for good.
func (r *run) deletionLogged() bool { return r.died < unsent }

// stampAt returns the stamp of the record at offset i.
func (r *run) stampAt(i uint32) Stamp {
	s := r.stamp
	if s.Tick != 0 {
		s.Tick += i
	}
	return s
}

// continuedBy reports whether next has the same history as r, and the ticks that follow r's.
func (r *run) continuedBy(next *run) bool {
	return r.born == next.born && r.died == next.died && r.stampAt(r.length) == next.stamp
}

// absorb extends r by the run that follows it.
func (r *run) absorb(next *run) {
	r.length += next.length
	r.bytes += next.bytes
	r.wide += next.wide
	r.gapFormat = next.gapFormat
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
