//go:build linux

package audit

// The wire, decoded from docs/protocol.md and docs/formats.md alone. Bytes that do not fit them panic.

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"unicode/utf8"

	"github.com/klauspost/compress/zstd"
)

var unzstd = must(zstd.NewReader(nil))

type reader struct{ b []byte }

func (r *reader) take(n uint64) (b []byte) {
	b, r.b = r.b[:n:len(r.b)], r.b[n:]
	return b
}

func (r *reader) uint() uint64 {
	v, n := binary.Uvarint(r.b)
	if n <= 0 {
		panic("no varint here")
	}
	r.b = r.b[n:]
	return v
}

func (r *reader) int() uint64    { v := r.uint(); return v>>1 ^ -(v & 1) }
func (r *reader) byte() int      { return int(r.take(1)[0]) }
func (r *reader) fixed() uint64  { return binary.LittleEndian.Uint64(r.take(8)) }
func (r *reader) bytes() *reader { return &reader{r.take(r.uint())} }
func (r *reader) text() string   { return string(r.bytes().b) }

func (r *reader) end() {
	if len(r.b) > 0 {
		panic(fmt.Sprint(len(r.b), " bytes left over"))
	}
}

func list[T any](r *reader, read func() T) (all []T) {
	for range r.uint() {
		all = append(all, read())
	}
	return all
}

func (e *Edit) ticks() uint64 { return uint64(max(1, utf8.RuneCountInString(e.typed()))) }

func (r *reader) edits(writer, count uint64) (edits []Edit) {
	next := Stamp{Replica: writer}
	var name func() Name
	name = func() Name {
		switch n := r.uint(); n & 3 {
		case 0:
			return Name{Number: n >> 2}
		case 1:
			if n == 1 { // an alias
				return Name{r.uint(), name().Stamp}
			}
			return Name{Stamp: Stamp{next.Cut, next.Era, writer, next.Tick - n>>2}}
		case 2:
			return Name{Stamp: Stamp{r.uint(), r.uint(), r.uint(), n >> 2}}
		default:
			return Name{Stamp: Stamp{next.Cut, next.Era - r.uint(), writer, next.Tick - n>>2}}
		}
	}
	for range count {
		flags := r.byte()
		if flags&8 == 0 {
			next.Cut, next.Era, next.Tick = r.uint(), r.uint(), r.uint()
		}
		e := Edit{Stamp: next, Op: flags&3 + flags&16/4, Through: flags&4 != 0, Claim: Claim{Verdict: flags&32 != 0}}
		spans := func() []Span { return list(r, func() Span { return Span{name(), r.uint()} }) }
		switch e.Op {
		case opInsert:
			e.At, e.Text = name(), r.text()
		case opDelete:
			e.Spans = spans()
		case opMark:
			e.At, e.End, e.Key, e.Value = name(), name(), Key{r.text(), r.text(), r.uint()}, r.text()
		case opMove:
			e.At, e.Claim.Size, e.Ranges = name(), r.uint(), list(r, func() Range { return Range{name(), name(), name()} })
		case opHide:
			e.Spans, e.Claim.Size, e.Generation, e.Seen = spans(), r.uint(), r.uint(), list(r, func() Stamp { return name().Stamp })
		case opKeep:
			e.Spans, e.Claim.Size, e.Undoes, e.Text = spans(), r.uint(), r.uint(), r.text()
			if e.Through {
				e.Through, e.Value = false, r.text()
			}
		default:
			panic(fmt.Sprint("an edit of kind ", e.Op))
		}
		edits, next.Tick = append(edits, e), next.Tick+e.ticks()
	}
	return edits
}

// entry reads one entry, and gets its edits from the given function.
func (r *reader) entry(edits func(writer, count uint64) []Edit) *Entry {
	e := &Entry{Kind: r.byte()}
	skip := func(n uint64) {
		for range n {
			e.Rest = append(e.Rest, r.uint())
		}
	}
	if e.Kind >= 128 {
		e.Kind -= 128
		e.Receipts = list(r, func() uint64 {
			laptop := r.fixed()
			if _, _, _, flags := r.fixed(), r.fixed(), r.uint(), r.byte(); flags&2 != 0 {
				_, _, _ = r.fixed(), r.fixed(), r.byte()
				for range 6 {
					r.uint()
				}
			}
			return laptop
		})
	}
	if e.Kind <= kindFallback {
		e.Member, e.Writer = r.uint(), r.uint()
	}
	switch e.Kind {
	case kindEdits:
		e.Edits = edits(e.Writer, r.uint())
	case kindConfirm:
		e.Cut = r.uint() - 1
	case kindLeave, kindTerm, kindEndAfterLoss, kindBackupEnd:
		skip(1)
	case kindGrant:
		e.Laptop = r.fixed()
		skip(1)
		r.text()
		skip(3)
	case kindCut:
		e.Rest = []uint64{uint64(r.byte()), 0} // the policy and the time
		if e.Rest[0]&8 != 0 {
			skip(4)
			e.HotFrom = e.Rest[3]
		}
		e.Rest[1] = r.uint()
		e.Early, e.Members = e.Rest[0]&4 != 0, list(r, r.uint)
	case kindSeal:
		e.Rest = []uint64{r.uint(), r.fixed(), r.fixed(), r.uint(), r.uint(), r.uint()}
		skip(e.Rest[3] >> 42 & 1)
	case kindRetire:
		e.Member = r.uint()
	case kindBackupBegin, kindRestore, kindInherit:
		skip(2)
	case kindMarkPin:
		skip(4)
	case kindAdopt:
		e.state = r.bytes().b
		e.Rest = []uint64{uint64(crc32.ChecksumIEEE(e.state))}
	case kindGraft:
		e.Rest = []uint64{r.uint(), uint64(crc32.ChecksumIEEE(r.bytes().b))}
	case kindEraseText, kindEraseBook:
		e.Kind = kindErase
	case kindFallback, kindErase, kindRevive, kindEndRecovery:
	default:
		panic(fmt.Sprint("an entry of kind ", e.Kind))
	}
	return e
}

func (r *reader) segment(each func(index uint64, e *Entry)) {
	index, count, packed, body := r.uint(), r.uint(), r.uint(), r.bytes()
	edits := body.edits
	if packed != 0 {
		entries := must(unzstd.DecodeAll(body.bytes().b, nil))
		all := batch(body.b)
		body = &reader{entries}
		edits = func(_, n uint64) (some []Edit) {
			some, all = append(some, all[:n]...), all[n:]
			return some
		}
	}
	for i := range count {
		each(index+i+1, body.entry(edits))
	}
	body.end()
}

func batch(b []byte) (edits []Edit) {
	r, sum := &reader{b[:len(b)-4]}, binary.LittleEndian.Uint32(b[len(b)-4:])
	if crc32.Checksum(r.b, crc32.MakeTable(crc32.Castagnoli)) != sum || r.byte() != 0xB2 {
		panic("not a batch")
	}
	var c []*reader
	for range r.byte() {
		head := r.uint()
		if head&3 == 0 {
			c = append(c, &reader{r.take(head >> 2)})
		} else {
			r.uint()
			c = append(c, &reader{must(unzstd.DecodeAll(r.take(head>>2), nil))})
		}
	}
	for len(c) < 17 {
		c = append(c, c[0])
	}
	var (
		authors     []*Stamp // each one's last
		author      *Stamp
		replicas    []uint64
		types       []string
		era, number uint64
	)
	wrap := func(n uint64) uint64 { return uint64(uint32(n)) }
	who := func() *Stamp {
		return lookUp(&authors, c[2], func() *Stamp {
			return &Stamp{Cut: c[0].uint(), Era: era, Replica: lookUp(&replicas, c[0], c[0].uint)}
		})
	}
	back := func(from *Stamp) Name {
		return Name{Stamp: Stamp{from.Cut, wrap(from.Era - c[7].int()), from.Replica, wrap(from.Tick - c[8].int())}}
	}
	name := func() Name {
		switch c[5].uint() {
		case 0:
			return Name{}
		case 1:
			number = wrap(number + c[6].int())
			return Name{Number: number}
		case 2:
			return Name{Stamp: *author}
		case 3:
			return back(author)
		case 4:
			return back(who())
		}
		number = wrap(number + c[6].int())
		return Name{number, back(who()).Stamp}
	}
	count, _ := c[0].uint(), c[0].uint()
	for range count {
		shape := c[1].uint()
		if shape&1 != 0 {
			author = who()
			era = wrap(era + c[3].int())
			author.Tick = wrap(author.Tick + c[4].int())
		}
		shape >>= 1
		e := Edit{Stamp: Stamp{author.Cut, era, author.Replica, author.Tick + 1}, Op: min(int(shape), opMark), Through: shape == 3}
		if shape >= 4 {
			kind := c[1].uint()
			e.Op, e.Through = int(kind>>1), kind&1 != 0
		}
		if shape != 1 {
			e.At = name()
		}
		if shape == 0 || shape >= 4 {
			e.Text = string(c[10].take(c[9].uint()))
		}
		if shape == 1 || shape >= 4 {
			e.Spans = list(c[11], func() Span { return Span{name(), c[12].uint()} })
		}
		if shape >= 2 {
			e.End = name()
			e.Key, e.Value = Key{lookUp(&types, c[13], c[0].text), c[14].text(), c[15].uint()}, c[16].text()
		}
		if shape == 5 {
			claim := c[12].uint()
			e.Claim, e.Generation, e.Undoes = Claim{claim >> 1, claim&1 != 0}, c[15].uint(), lookUp(&replicas, c[2], c[0].uint)
			e.Ranges = list(c[11], func() Range { return Range{name(), name(), name()} })
			e.Seen = list(c[11], func() Stamp { return name().Stamp })
		}
		edits = append(edits, e)
		author.Era, author.Tick = era, author.Tick+e.ticks()
	}
	return edits
}

func lookUp[T any](dictionary *[]T, column *reader, spell func() T) T {
	if n := column.uint(); n > 0 {
		return (*dictionary)[n-1]
	}
	*dictionary = append(*dictionary, spell())
	return (*dictionary)[len(*dictionary)-1]
}

const (
	frameData = iota
	frameAuth
	frameOpen
	frameClose
)

const (
	msgHello    = 1
	msgAsk      = 2
	msgPush     = 3
	msgPresence = 5
	msgPart     = 6
	msgEntries  = 7
	msgSaved    = 8
	msgRefusal  = 9
	msgOffer    = 10
)

func frame(channel, kind uint64, b []byte) []byte {
	return append(binary.AppendUvarint(binary.AppendUvarint(nil, channel<<3|kind), uint64(len(b))), b...)
}

func frames(message []byte, each func(channel, kind uint64, r *reader)) {
	for r := (&reader{message}); len(r.b) > 0; {
		head := r.uint()
		each(head>>3, head&7, r.bytes())
	}
}

const (
	subprotocol = "stet.v6"
	macSize     = 6
)

// askToRead and askToWrite are the 99th asks of a laptop that holds nothing. The second is for a pin.
var (
	askToRead  = []byte{msgAsk, 99, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0}
	askToWrite = []byte{msgAsk, 99, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0}
)

// pushHead reads what comes before a push's entry, and returns the number of its first item.
func (r *reader) pushHead() (item uint64) {
	const starts, detached = 1, 2
	flags := r.byte()
	_, _ = r.uint(), r.uint() // the position
	if flags&detached != 0 {
		_, _ = r.uint(), r.uint() // the branch and the erasures
	}
	item = r.uint()
	if flags&starts != 0 {
		_, _ = r.uint(), r.uint() // the nonce and the writer before
	}
	return item
}

// offerHead reads what comes before a part of an offered snapshot.
func (r *reader) offerHead() (index, offset uint64) {
	index, _ = r.uint(), r.uint() // the position
	r.take(macSize)
	_, offset, _ = r.uint(), r.uint(), r.uint() // between the ask's number and the total
	return index, offset
}

// A channel is one manuscript on one connection.
type channel struct {
	doc    string
	laptop uint64
	ask    uint64
	answer []byte

	// locate says where a snapshot claims to be. The documents do not lay out a ledger's bytes, so Stet reads them.
	locate func(snapshot []byte) location
}

// A location is a snapshot's index. After a restore, its log follows from index start on the lost log's state at reached.
type location struct{ index, start, reached uint64 }

// message records what one message on the channel says.
func (c *channel) message(r *reader, add func(Event)) {
	logged := func(index uint64, e *Entry) {
		add(Event{What: "entry", Doc: c.doc, N: index, Entry: e})
		switch e.Kind {
		case kindRestore:
			add(Event{What: "history", Doc: c.doc, N: index, Reached: e.Rest[1]})
		case kindGraft:
			add(Event{What: "graft", Doc: c.doc})
		case kindAdopt:
			add(Event{What: "history", Doc: c.doc, N: index, Reached: c.locate(e.state).index})
		}
	}
	switch r.byte() {
	case msgHello:
		id := sha256.Sum256(r.take(16))
		c.laptop = binary.LittleEndian.Uint64(id[:])
	case msgPush:
		item := r.pushHead()
		e := r.entry(r.edits)
		r.end()
		e.Laptop, e.Rest = c.laptop, []uint64{item}
		add(Event{What: "push", Doc: c.doc, Entry: e})
	case msgOffer:
		if index, offset := r.offerHead(); offset == 0 {
			add(Event{What: "offer", Doc: c.doc, N: index})
		}
	case msgEntries:
		r.uint()
		r.take(macSize)
		r.segment(logged)
		r.end()
	case msgPart:
		ask, offset, total := r.uint(), r.uint(), r.uint()
		if offset == 0 {
			c.ask, c.answer = ask, nil
		}
		if ask != c.ask || offset != uint64(len(c.answer)) {
			return
		}
		if c.answer = append(c.answer, r.b...); uint64(len(c.answer)) == total {
			if r = (&reader{c.answer[1+macSize:]}); c.answer[0]&1 != 0 {
				r.fixed() // the ledger's hash
			}
			if index, snapshot := r.uint(), r.bytes().b; len(snapshot) > 0 {
				add(Event{What: "snapshot", Doc: c.doc, N: index})
				if at := c.locate(snapshot); at.start > 0 {
					add(Event{What: "history", Doc: c.doc, N: at.start, Reached: at.reached})
				}
			}
			for range r.uint() {
				r.segment(logged)
			}
			r.end()
		}
	}
}
