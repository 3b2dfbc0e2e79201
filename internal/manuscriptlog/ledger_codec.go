package manuscriptlog

import (
	"encoding/binary"

	"github.com/stetsync/stet/internal/wire"
)

// A ledgerCodec either writes or reads, so that one description of the format serves for both.
type ledgerCodec struct {
	out       []wire.Writer // by column, when writing
	in        []wire.Reader // by column, when reading
	randomOut wire.Writer   // ids, which would only hinder the compressor
	randomIn  wire.Reader
	next      int // the column of the next value
	err       error
}

// maxRows bounds what a few compressed bytes can make a reader allocate. Only the policy that keeps every cut comes near.
const maxRows = 1 << 20

// head sends all values to one column, until a row starts.
func (c *ledgerCodec) head() { c.next = headColumn }

// startRow sends the next values to a column each, from the given one on.
func (c *ledgerCodec) startRow(column int) { c.next = column }

func (c *ledgerCodec) column() int {
	column := c.next
	if column == headColumn || len(c.out)+len(c.in) == 1 {
		return 0
	}
	c.next++
	return column
}

func (c *ledgerCodec) writing() bool { return c.out != nil }

func (c *ledgerCodec) require(ok bool) {
	if !ok {
		c.err = wire.ErrMalformed
	}
}

// number writes v, or reads a number and returns it.
func (c *ledgerCodec) number(v uint64) uint64 {
	if c.writing() {
		c.out[c.column()].Uint(v)
		return v
	}
	r := &c.in[c.column()]
	v = r.Uint()
	c.require(r.Err == nil)
	return v
}

// plain stores numbers as they are.
func plain[T uint32 | uint64](c *ledgerCodec, values ...*T) {
	for _, v := range values {
		n := c.number(uint64(*v))
		if !c.writing() {
			*v = T(n)
			c.require(uint64(*v) == n)
		}
	}
}

// offset stores a number as its distance from one that is known already. That may be negative, and wraps around.
func offset[T uint32 | uint64](c *ledgerCodec, v *T, from T) {
	zigzag := (*v - from) << 1
	if negative := *v-from > ^T(0)>>1; negative {
		zigzag = ^zigzag
	}
	plain(c, &zigzag)
	if !c.writing() {
		*v = from + (zigzag>>1 ^ -(zigzag & 1))
	}
}

// random stores the low bytes of a number apart, and the rest, if there are any, as a plain number.
func (c *ledgerCodec) random(v *uint64, low int) {
	var bytes [8]byte
	binary.LittleEndian.PutUint64(bytes[:], *v)
	var high uint64
	if low < len(bytes) {
		high = c.number(*v >> (8 * low))
	}
	if c.writing() {
		c.randomOut.Raw(bytes[:low])
		return
	}
	copy(bytes[:], c.randomIn.Raw(low))
	*v = binary.LittleEndian.Uint64(bytes[:]) | high<<(8*low)
	c.require(c.randomIn.Err == nil)
}

func (c *ledgerCodec) text(s *string) {
	if c.writing() {
		c.out[c.column()].Text(*s)
	} else {
		*s = c.in[c.column()].Text()
	}
}

func (c *ledgerCodec) flags(flags ...*bool) {
	if !c.writing() {
		c.in[c.column()].Flags(flags...)
		return
	}
	var set [7]bool
	for i, flag := range flags {
		set[i] = *flag
	}
	c.out[c.column()].Flags(set[:]...)
}

// rows stores a list's length, and then calls each with every item and the one before it, or a zero one.
func rows[T any](c *ledgerCodec, list *[]T, most int, each func(row, before *T)) {
	n := c.number(uint64(len(*list)))
	c.require(n <= uint64(most))
	if n == 0 {
		return
	}
	before := new(T)
	for i := 0; uint64(i) < n && (c.writing() || c.err == nil); i++ {
		if !c.writing() {
			*list = append(*list, *new(T))
		}
		each(&(*list)[i], before)
		before = &(*list)[i]
	}
}
