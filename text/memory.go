package text

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"unsafe"
)

// A Footprint is what a snapshot says of itself before it is loaded.
type Footprint struct {
	Bytes int64 // about what loading it allocates, unless many of its marks overlap
	Marks int
	Text  int64 // bytes of it
}

// FootprintOf reads a snapshot's counts, or those of a shelf's top.
func FootprintOf(snapshot []byte) (Footprint, error) {
	if IsShelf(snapshot) {
		shelf, err := OpenShelf(snapshot)
		if err != nil {
			return Footprint{}, err
		}
		return shelf.footprint(), nil
	}
	r, fated, err := unsealColumns(snapshot, math.MaxInt64, func(column int) bool { return column == colCounts })
	if err != nil {
		return Footprint{}, err
	}
	pieces := r.count(colCounts, pieceMemory)
	marks := r.count(colCounts, markMemory)
	r.at(colCounts).uint(uint64(marks))
	text := r.at(colCounts).uint(math.MaxInt32)
	size := int64(pieces)*pieceMemory + int64(marks)*markMemory + 2*int64(text)
	if fated {
		size += fateMemory * int64(r.at(colCounts).uint(math.MaxInt32))
	}
	return Footprint{size, marks, int64(text)}, r.err
}

// Mentions reports whether a mark in a snapshot, or anywhere on a shelf, may have s in its name or value. It takes far less
// than loading it.
func Mentions(snapshot []byte, s string) (bool, error) { return MentionsFrom(snapshot, s, 0) }

// MentionsFrom is Mentions, but may pass over what a shelf keeps only for pins before a cut.
func MentionsFrom(snapshot []byte, s string, cut uint32) (bool, error) {
	if IsShelf(snapshot) {
		shelf, err := OpenShelf(snapshot)
		if err != nil {
			return false, err
		}
		return shelf.mentions(s, cut)
	}
	r, _, err := unsealColumns(snapshot, math.MaxInt64, hasLabels)
	if err != nil {
		return false, err
	}
	return slices.ContainsFunc(r.columns, func(c source) bool { return bytes.Contains(c.rest, []byte(s)) }), nil
}

// ErrTooManyFormats is the error of a Trial that was stopped.
var ErrTooManyFormats = errors.New("so many marks overlap that their formats do not fit in memory")

// catchTooManyFormats, when deferred, turns the panic of a full formatTable into an error.
func catchTooManyFormats(err *error) {
	if p := recover(); p == ErrTooManyFormats {
		*err = ErrTooManyFormats
	} else if p != nil {
		panic(p)
	}
}

// Trial loads a snapshot, or starts from nothing if that is empty, and calls use with the document. It stops as soon as
// the formats would take more than so many bytes. Nothing else can tell that beforehand, as it depends on how marks overlap.
func Trial(snapshot []byte, formatBytes int64, use func(*Doc) error) (err error) {
	defer catchTooManyFormats(&err)
	maxNodes := int(min(formatBytes/int64(unsafe.Sizeof(formatNode{})), math.MaxInt32))
	if len(snapshot) == 0 {
		d := New()
		d.maxNodes = maxNodes
		return use(d)
	}
	r, fated, err := unsealSnapshot(snapshot, math.MaxInt64)
	if err != nil {
		return err
	}
	d, err := (&loader{reader: r, fated: fated, formatTable: formatTable{maxNodes: maxNodes}}).load()
	if err != nil {
		return err
	}
	return use(d)
}
