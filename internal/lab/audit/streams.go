//go:build linux

package audit

import (
	"cmp"
	"slices"
)

// A stream is those of a laptop's items that somebody was sent, in the order of the log. The laptop numbers its items, and
// the log has each number once and in order. So the items on either side of a gap say which numbers that holds.
type stream []item

type item struct{ number, index uint64 }

// skips reports whether a number lies between the stream's last item before an index and its first after that.
func (s stream) skips(number, index uint64) bool {
	i, _ := slices.BinarySearchFunc(s, index, func(it item, index uint64) int { return cmp.Compare(it.index, index) })
	return (i == 0 || s[i-1].number < number) && (i == len(s) || number < s[i].number)
}

// An itemKey is what a push and an entry both say of an item.
type itemKey struct {
	kind        int
	writer, cut uint64
	stamp       Stamp
}

func itemsIn(e *Entry) (keys []itemKey) {
	for _, edit := range e.Edits {
		keys = append(keys, itemKey{stamp: edit.Stamp})
	}
	if kindEdits < e.Kind && e.Kind <= kindFallback {
		keys = append(keys, itemKey{kind: e.Kind, writer: e.Writer, cut: e.Cut})
	}
	return keys
}

// streamsOf returns each laptop's stream. Only pushes have numbers, so an item that was pushed under two is left out.
func streamsOf(pushes, log []Event) map[uint64]stream {
	type origin struct{ laptop, number uint64 }
	origins, unsure := map[itemKey]origin{}, map[itemKey]bool{}
	for _, p := range pushes {
		for i, key := range itemsIn(p.Entry) {
			o := origin{p.Entry.Laptop, p.Entry.Rest[0] + uint64(i)}
			if other, again := origins[key]; again && other != o {
				unsure[key] = true
			}
			origins[key] = o
		}
	}
	streams := map[uint64]stream{}
	for index, e := range log {
		for _, key := range itemsIn(e.Entry) {
			if o, pushed := origins[key]; pushed && !unsure[key] {
				streams[o.laptop] = append(streams[o.laptop], item{o.number, uint64(index)})
			}
		}
	}
	return streams
}
