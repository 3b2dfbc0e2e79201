package text

import (
	"cmp"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/stetsync/stet/delta"
)

// An attrTable holds each distinct key and value once.
type attrTable struct {
	attrs []delta.Attribute // by id
	since []uint32          // by id: Key.Since, which an Attribute lacks

	// Built when first needed:
	ids   idIndex
	kinds dictionary[string] // one copy of each type, since equal pointers compare fastest
	named map[label][]uint32 // the attrs with a name and a value
	sums  []uint64           // see checksums
}

// An attr is a key with a value. An empty value stands for the key's removal.
type attr struct {
	key   Key
	value string
}

// A label is a key as a reader sees it.
type label struct{ kind, name string }

func (t *attrTable) key(id uint32) Key { return Key{t.attrs[id].Type, t.attrs[id].Name, t.since[id]} }

func (t *attrTable) add(a attr) uint32 {
	t.attrs = append(t.attrs, delta.Attribute{Type: a.key.Type, Name: a.key.Name, Value: a.value})
	t.since = append(t.since, a.key.Since)
	return uint32(len(t.attrs) - 1)
}

// checksums returns a hash of each attr. A digest takes these in place of the strings, which are slow to fetch.
func (t *attrTable) checksums() []uint64 {
	var c column
	for id := len(t.sums); id < len(t.attrs); id++ {
		t.sums = append(t.sums, attr{t.key(uint32(id)), t.attrs[id].Value}.checksum(&c))
	}
	return t.sums
}

// checksum hashes all but the type.
func (a attr) checksum(scratch *column) uint64 {
	*scratch = (*scratch)[:0]
	scratch.string(a.key.Name)
	scratch.uint(uint64(a.key.Since))
	scratch.string(a.value)
	return xxhash.Sum64(*scratch)
}

func (t *attrTable) isIndexed() bool { return t.ids.slots != nil }

func (t *attrTable) indexAttrs() {
	t.ids, t.kinds = idIndex{}, dictionary[string]{}
	t.ids.reserve(len(t.attrs) + 1)
	for id := range uint32(len(t.attrs)) {
		a := attr{t.key(id), t.attrs[id].Value}
		t.kinds.intern(a.key.Type)
		hash := a.hash()
		if _, repeated := t.lookUp(hash, &a); !repeated { // as it can be in a forged snapshot
			t.ids.add(hash, id)
		}
	}
}

// copyIndex takes the index, if there is one, of a table with the same attrs.
func (t *attrTable) copyIndex(from *attrTable) { t.ids, t.kinds = from.ids.clone(), from.kinds.clone() }

func (t *attrTable) lookUp(hash uint32, a *attr) (uint32, bool) {
	return t.ids.find(hash, func(id uint32) bool { return t.key(id) == a.key && t.attrs[id].Value == a.value })
}

// intern returns an attr's id, and adds it if it is new.
func (t *attrTable) intern(a attr) uint32 {
	if !t.isIndexed() {
		t.indexAttrs()
	}
	hash := a.hash()
	id, known := t.lookUp(hash, &a)
	if !known {
		a.key.Type = t.kinds.intern(a.key.Type)
		id = t.add(a)
		t.ids.add(hash, id)
		if t.named != nil {
			t.indexName(id)
		}
	}
	return id
}

func (t *attrTable) indexName(id uint32) {
	if a := &t.attrs[id]; a.Name != "" && a.Value != "" {
		l := label{a.Type, a.Name}
		t.named[l] = append(t.named[l], id)
	}
}

// labelled returns the attrs that give the label a value.
func (t *attrTable) labelled(l label) []uint32 {
	if t.named == nil {
		t.named = map[label][]uint32{}
		for id := range uint32(len(t.attrs)) {
			t.indexName(id)
		}
	}
	return t.named[l]
}

func (t *attrTable) compareKeys(a, b uint32) int {
	if a == b {
		return 0
	}
	x, y := &t.attrs[a], &t.attrs[b]
	if x.Type != "" && y.Type != "" && x.Type[0] != y.Type[0] { // as is usual
		return int(x.Type[0]) - int(y.Type[0])
	}
	if c := compareLabels(x, y); c != 0 {
		return c
	}
	return cmp.Compare(t.since[a], t.since[b])
}

func compareLabels(a, b *delta.Attribute) int {
	if c := strings.Compare(a.Type, b.Type); c != 0 {
		return c
	}
	return strings.Compare(a.Name, b.Name)
}

// A stringArena makes many short strings from one allocation.
type stringArena struct{ latest strings.Builder }

// join returns a string of two parts, given about how many more bytes will be asked for.
func (a *stringArena) join(start string, rest []byte, more int) string {
	n := len(start) + len(rest)
	if n == 0 {
		return ""
	} else if start == "" && string(rest) == "true" {
		return "true"
	}
	if a.latest.Cap()-a.latest.Len() < n {
		a.latest.Reset()
		a.latest.Grow(n + min(more, 4096))
	}
	a.latest.WriteString(start)
	a.latest.Write(rest)
	return a.latest.String()[a.latest.Len()-n:]
}
