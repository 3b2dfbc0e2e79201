package protocol

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// When a log goes back, its laptops know the characters by names that the restored log lacks. So each salvage logs
// those names as aliases of the characters that it has found or copied, and every later one knows exactly which is which.
// That works because any two laptops of one log share a pin: the one that has read further still keeps the other's.

// A space is a range of names that means the same in every log.
type space struct {
	kind   spaceKind
	of, at uint64
	key    uint32
}

type spaceKind uint8

const (
	numbers spaceKind = iota // of the text at index `at` of term `of`; key is as in Pin
	ticks                    // of the writer `of` under the cut `at`
	since                    // no names, but copies of what only a log that reaches index `at` of term `of` can have had
	unsent                   // likewise for the writer `of`, which had not seen its items from `at` on logged; so they keep their ticks
)

func (s space) position() Position { return Position{s.at, s.of} }

func (s space) compare(t space) int {
	return cmp.Or(cmp.Compare(s.kind, t.kind), cmp.Compare(s.at, t.at), cmp.Compare(s.of, t.of), cmp.Compare(s.key, t.key))
}

// An alias says that n names of a space, from first on, mean the characters from `to` on, or deleted ones if that is zero.
type alias struct {
	space    space
	first, n uint32
	to       text.Name
	guessed  bool // by comparing texts
	dropped  bool // a salvage has deleted them, and perhaps copied them under other names; so the deletion proves nothing
}

// An aliasList joins the aliases that continue each other.
type aliasList []alias

func (list *aliasList) add(a alias) {
	if a.to == (text.Name{}) && a.space.kind >= since || len(*list) > maxAliases {
		return
	}
	if i := len(*list) - 1; i >= 0 {
		last, to := &(*list)[i], (*list)[i].to
		if to != (text.Name{}) {
			to = to.Plus(last.n)
		}
		if last.space == a.space && (last.first+last.n == a.first || a.space.kind >= since) && to == a.to && last.guessed == a.guessed && last.dropped == a.dropped {
			last.n += a.n
			return
		}
	}
	*list = append(*list, a)
}

// encode returns the list in pieces, each of which stops growing at the given size.
func (list aliasList) encode(size int) (pieces [][]byte) {
	for len(list) > 0 {
		var w wire.Writer
		var last alias
		for ; len(list) > 0 && len(w) < size; list = list[1:] {
			a, to := &list[0], list[0].to.Stamp
			fresh, stamped := len(w) == 0 || a.space != last.space, to.Tick != 0
			writer := stamped && (to.Cut != last.to.Stamp.Cut || to.Replica != last.to.Stamp.Replica)
			if w.Flags(fresh, a.guessed, a.to.Number != 0, stamped, writer, a.dropped); fresh {
				w.Byte(byte(a.space.kind))
				w.Uint(a.space.of)
				w.Uint(a.space.at)
				w.Uint32(a.space.key)
				last.space, last.first, last.to.Number = a.space, 0, 0
			}
			w.Uint32(a.first - last.first)
			w.Uint32(a.n)
			last.first = a.first + a.n
			if a.to.Number != 0 {
				w.Uint32(a.to.Number - last.to.Number)
				last.to.Number = a.to.Number + a.n
			}
			if writer {
				w.Uint32(to.Cut)
				w.Uint(to.Replica)
			}
			if stamped {
				w.Uint32(to.Tick)
				last.to.Stamp = to
			}
		}
		pieces = append(pieces, w)
	}
	return pieces
}

// decodeAliases returns none unless all are sound.
func decodeAliases(data []byte) (list aliasList) {
	r := &wire.Reader{Rest: data}
	var last alias
	for r.More() && r.Err == nil {
		var a alias
		var fresh, numbered, stamped, writer bool
		if r.Flags(&fresh, &a.guessed, &numbered, &stamped, &writer, &a.dropped); fresh {
			last.space = space{spaceKind(r.Upto(uint64(unsent))), r.Uint(), r.Uint(), r.Uint32()}
			last.first, last.to.Number = 0, 0
		}
		a.space, a.first, a.n = last.space, last.first+r.Uint32(), uint32(r.Int())
		last.first = a.first + a.n
		if numbered {
			a.to.Number = last.to.Number + r.Uint32()
			last.to.Number = a.to.Number + a.n
		}
		if writer {
			last.to.Stamp.Cut, last.to.Stamp.Replica = r.Uint32(), r.Uint()
		}
		if stamped {
			a.to.Stamp = last.to.Stamp
			a.to.Stamp.Tick = r.Uint32()
		}
		r.Require(max(a.first, a.to.Number, a.to.Stamp.Tick) <= text.MaxTick && !(numbered && stamped))
		list = append(list, a)
	}
	if r.Err != nil {
		return nil
	}
	return list
}

// A page is the aliases that one entry has brought. It names their characters as an edit under its cut would.
type page struct {
	cut      uint32
	time     uint64 // of the first cut after it
	restored bool   // they are the log's own names, kept by a Restore
	data     []byte
}

// aliases are those that a log remembers. They hold no text.
type aliases struct {
	pages     []page // oldest first; shared, so only ever added to
	size      int    // of those
	forgotten uint64 // the index at which a page was last dropped
}

const (
	aliasLife     = 30 * 24 * 3600    // seconds, and then until every laptop with a pin has been back
	maxAliasBytes = 8 << 20           // beyond that the oldest go
	maxAliases    = maxAliasBytes / 3 // in so many bytes
)

func (t *aliases) clone() *aliases { return &aliases{slices.Clip(t.pages), t.size, t.forgotten} }

func (p page) size() int { return 32 + len(p.data) }

// keep adds a page, at an index of the log.
func (t *aliases) keep(p page, index uint64) {
	t.pages, t.size = append(t.pages, p), t.size+p.size()
	for t.size > maxAliasBytes {
		t.pages, t.size, t.forgotten = t.pages[1:], t.size-t.pages[0].size(), index
	}
}

// follow takes an entry that the ledger has had, and the text has not.
func (t *aliases) follow(e *Entry, l *Ledger, doc *text.Doc) {
	switch e.Kind {
	case Salvage:
		if cut := l.Members[e.Member].Held; len(e.Aliases) > 0 && l.pin(cut) != nil {
			t.keep(page{cut: cut, data: slices.Clone(e.Aliases)}, l.Index)
		}
	case Restore:
		t.keep(ownNames(l, doc), l.Index)
	case Cut:
		if len(t.pages) > 0 {
			t.cut(l, doc)
		}
	case Erase:
		*t = aliases{}
	}
}

// ownNames returns every name that the text has, with a numbering of it as it stood before the log's last entry.
func ownNames(l *Ledger, doc *text.Doc) page {
	v := newView(doc, l.spaces(l.Held()))
	term, _ := l.termAt(l.Index - 1)
	var list aliasList
	now, number := space{numbers, term, l.Index - 1, l.key()}, uint32(1)
	to := v.namesOfRuns(doc.Cut(), false)
	for i, r := range v.runs {
		if to[i] != (text.Name{}) {
			list.add(alias{space: now, first: number, n: r.Len, to: to[i]})
			number += r.Len
		}
	}
	for _, s := range v.own.sorted() {
		v.rename(&list, s, to)
	}
	return page{cut: doc.Cut(), restored: true, data: slices.Concat(list.encode(maxAliasBytes)...)}
}

// cut drops the pages that have had their time, and carries over those whose cut is about to be released.
func (t *aliases) cut(l *Ledger, doc *text.Doc) {
	now := l.Newest()
	var pages []page
	var released []uint32
	allSeen := uint64(math.MaxUint64)
	for _, m := range l.Members {
		if !m.Gone() {
			allSeen = min(allSeen, m.Seen)
		}
	}
	for _, p := range t.pages {
		p.time = cmp.Or(p.time, now.Time)
		if now.Time > p.time+aliasLife && allSeen >= p.time {
			t.forgotten = l.Index
			continue
		}
		if pages = append(pages, p); l.pin(p.cut) == nil {
			released = append(released, p.cut)
		}
	}
	if len(released) > 0 {
		pins := map[uint32]space{}
		for _, cut := range released {
			pins[cut] = space{at: uint64(cut)}
		}
		v := newView(doc, pins)
		to := v.namesOfRuns(now.Cut, true)
		for i, p := range pages {
			if l.pin(p.cut) == nil {
				var list aliasList
				for _, s := range v.resolve(p) {
					v.rename(&list, s, to)
				}
				pages[i].cut, pages[i].data = now.Cut, slices.Concat(list.encode(maxAliasBytes)...)
			}
		}
		if v.work > maxWork {
			t.forgotten = l.Index
		}
	}
	t.pages, t.size = nil, 0
	for _, p := range pages {
		t.keep(p, l.Index)
	}
}

// encode compresses the pages together, since the numberings of one text are much alike.
func (t *aliases) encode() []byte {
	if len(t.pages) == 0 && t.forgotten == 0 {
		return nil
	}
	var w wire.Writer
	w.Uint(t.forgotten)
	for _, p := range t.pages {
		w.Uint32(p.cut)
		w.Uint(p.time)
		w.Bool(p.restored)
		w.Bytes(p.data)
	}
	return aliasCompressor().EncodeAll(w, nil)
}

var aliasCompressor = sync.OnceValue(func() *zstd.Encoder {
	z, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithEncoderCRC(false),
		zstd.WithWindowSize(1<<20), zstd.WithEncoderConcurrency(1))
	return z
})

func readAliases(data []byte) (t *aliases, err error) {
	if t = new(aliases); len(data) == 0 {
		return t, nil
	}
	r := new(wire.Reader)
	if r.Rest, err = decompressor().DecodeAll(data, nil); err != nil {
		return t, err
	}
	r.Require(len(r.Rest) <= 2*maxAliasBytes)
	for t.forgotten = r.Uint(); r.More() && r.Err == nil; {
		t.keep(page{r.Uint32(), r.Uint(), r.Bool(), r.Bytes()}, t.forgotten)
	}
	return t, r.Err
}
