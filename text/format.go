package text

import (
	"cmp"
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
)

// A format is the winning write for each key on some character or gap, as an index into a palette. Format 0 is plain.
// Formats never change, and two with different indexes may be equal.
//
// Writes are sorted by key. Where an unsent write beats the log's winner it comes straight after it, and both are
// kept, so that the logged state can always be recovered.
type format uint32

type write struct {
	stamp   Stamp
	attr    uint32 // the key and value, as an index into palette.attrs
	removal bool   // the value is empty
	unsent  bool
}

// A palette holds a document's formats. Its slices are only appended to, so that copies can share them.
type palette struct {
	writes []write
	ends   []uint32 // format f is writes[ends[f-1]:ends[f]]
	attrTable
}

// An attrTable holds each distinct key and value once.
type attrTable struct {
	attrs []delta.Attribute
	since []uint32 // the rest of each one's key

	// Built when first needed:
	ids   map[attr]uint32
	kinds map[string]string  // one copy of each type, since equal pointers compare fastest
	named map[label][]uint32 // the attrs with a name and a value
}

type attr struct {
	key   Key
	value string
}

// A label is a key as a reader sees it.
type label struct{ kind, name string }

func newPalette(attrs attrTable, formats, writes int) palette {
	return palette{make([]write, 0, writes), make([]uint32, 1, formats+1), attrs}
}

// share returns a palette that starts with the same formats and can grow separately.
func (p *palette) share() palette {
	return palette{slices.Clip(p.writes), slices.Clip(p.ends), attrTable{attrs: slices.Clip(p.attrs), since: slices.Clip(p.since)}}
}

func (t *attrTable) key(id uint32) Key { return Key{t.attrs[id].Type, t.attrs[id].Name, t.since[id]} }

func (t *attrTable) add(a attr) uint32 {
	t.attrs = append(t.attrs, delta.Attribute{Type: a.key.Type, Name: a.key.Name, Value: a.value})
	t.since = append(t.since, a.key.Since)
	return uint32(len(t.attrs) - 1)
}

func (t *attrTable) intern(a attr) uint32 {
	if t.ids == nil {
		t.ids, t.kinds = make(map[attr]uint32, len(t.attrs)), map[string]string{}
		for id, a := range t.attrs {
			t.ids[attr{t.key(uint32(id)), a.Value}], t.kinds[a.Type] = uint32(id), a.Type
		}
	}
	id, ok := t.ids[a]
	if !ok {
		a.key.Type = cmp.Or(t.kinds[a.key.Type], a.key.Type)
		t.kinds[a.key.Type] = a.key.Type
		id = t.add(a)
		if t.ids[a] = id; t.named != nil {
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
	if c := compareLabels(&t.attrs[a], &t.attrs[b]); c != 0 {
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

func (p *palette) get(f format) []write {
	if f == 0 {
		return nil
	}
	return p.writes[p.ends[f-1]:p.ends[f]]
}

func (p *palette) equal(a, b format) bool { return a == b || slices.Equal(p.get(a), p.get(b)) }

// continues reports whether one format covers a, the gap after it and b.
func (p *palette) continues(a, b *run) bool { return p.equal(a.on, b.on) && p.equal(a.on, a.gap) }

// finish makes a format of the writes appended since the last one.
func (p *palette) finish() format {
	if int(p.ends[len(p.ends)-1]) == len(p.writes) {
		return 0
	}
	p.ends = append(p.ends, uint32(len(p.writes)))
	return format(len(p.ends) - 1)
}

// with returns the format that f becomes under one more write.
func (p *palette) with(f format, w write) format {
	old := p.get(f)
	from, _ := slices.BinarySearchFunc(old, w.attr, func(o write, id uint32) int { return p.compareKeys(o.attr, id) })
	to := from
	for ; to < len(old) && p.compareKeys(old[to].attr, w.attr) == 0; to++ {
		o := old[to]
		if !o.stamp.less(w.stamp) {
			if w.unsent || !o.unsent {
				return f
			}
			if o.stamp != w.stamp {
				break // an unsent write stays on top
			}
		} else if w.unsent && !o.unsent {
			from++ // the log's winner stays underneath
		}
	}
	p.writes = append(append(append(p.writes, old[:from]...), w), old[to:]...)
	return p.finish()
}

// winners appends the attrs that give a key of the format a value, in order.
func (p *palette) winners(ids []uint32, f format) []uint32 {
	writes := p.get(f)
	for i, w := range writes {
		beaten := i+1 < len(writes) && writes[i+1].unsent && p.compareKeys(w.attr, writes[i+1].attr) == 0
		if !beaten && !w.removal {
			ids = append(ids, w.attr)
		}
	}
	return ids
}

// A painter turns formats into what a reader sees. What it returns shares a few large arrays.
type painter struct {
	*palette
	ids   []uint32
	block delta.Attributes
}

func (p *painter) attributes(f format) delta.Attributes {
	p.ids = p.winners(p.ids[:0], f)
	switch len(p.ids) {
	case 0:
		return nil
	case 1:
		id := p.ids[0]
		return p.attrs[id : id+1 : id+1]
	}
	if cap(p.block)-len(p.block) < len(p.ids) {
		p.block = make(delta.Attributes, 0, max(len(p.ids), min(2*cap(p.block), 1024)))
	}
	from := len(p.block)
	for i, id := range p.ids {
		// Of keys that differ only in Since, the last gives the value.
		if i+1 == len(p.ids) || compareLabels(&p.attrs[id], &p.attrs[p.ids[i+1]]) != 0 {
			p.block = append(p.block, p.attrs[id])
		}
	}
	return slices.Clip(p.block[from:])
}

// A recolouring copies the formats in use to a new palette, passing each write through a filter.
type recolouring struct {
	from   *palette
	to     palette
	done   []format // by old format: the new one, plus 1
	filter func(w write) (_ write, keep bool)
}

func (p *palette) recolour(attrs attrTable, filter func(write) (write, bool)) *recolouring {
	return &recolouring{p, newPalette(attrs, len(p.ends), len(p.writes)), make([]format, len(p.ends)), filter}
}

func (c *recolouring) format(f format) format {
	if f == 0 {
		return 0
	}
	if c.done[f] == 0 {
		for _, w := range c.from.get(f) {
			if w, keep := c.filter(w); keep {
				c.to.writes = append(c.to.writes, w)
			}
		}
		c.done[f] = c.to.finish() + 1
	}
	return c.done[f] - 1
}

// sweep frees unused formats and attrs, once there may be enough of them to pay for a pass over the document.
func (s *state) sweep() {
	slack := 256 + fill*len(s.leaves)
	if len(s.writes) < 2*s.sweptWrites+4*slack && len(s.attrs) < 2*s.sweptAttrs+slack {
		return
	}
	var attrs attrTable
	moved := make([]uint32, len(s.attrs))
	c := s.recolour(attrTable{}, func(w write) (write, bool) {
		if moved[w.attr] == 0 {
			moved[w.attr] = attrs.add(attr{s.key(w.attr), s.attrs[w.attr].Value}) + 1
		}
		w.attr = moved[w.attr] - 1
		return w, true
	})
	for r := range s.all() {
		r.on, r.gap = c.format(r.on), c.format(r.gap)
	}
	c.to.attrTable = attrs
	s.palette, s.showing = c.to, nil
	s.sweptWrites, s.sweptAttrs = len(s.writes), len(s.attrs)
}
