// Package mixer is a binary arithmetic coder that learns as it goes. Each bit is the answer to a numbered question, and
// its probability is a weighted sum, as log odds, of what has been seen in four contexts.
//
// One function both writes and reads: it takes a value when writing, and returns it either way. So a format is described
// once. All arithmetic is on integers, so that every machine codes alike. Stored layers depend on every constant here.
package mixer

import (
	"math/bits"
	"sync"
)

// A Coder writes or reads one stream.
type Coder struct {
	Reading bool

	low, high, got uint32
	bytes          []byte // written so far, or left to read

	counters []counter // by a hash of the question and the context
	shift    uint
	weights  []weights // by question
	*tables
}

const (
	contexts = 4
	maxLogit = 12<<8 - 1 // log odds have 8 bits after the point
	maxCount = 1023
)

// weights say how far to trust each context, by how often it has been seen. They have 16 bits after the point.
type weights [contexts][4]int32

// A counter has a probability in its high 22 bits, and how often it has been used in the rest. It is 0 if unused.
type counter uint32

type tables struct {
	rates    [maxCount + 1]int32
	trust    [maxCount + 1]uint8
	logistic [2*maxLogit + 1]uint16
	logits   [4096]int16
}

var sharedTables = sync.OnceValue(func() *tables {
	t := new(tables)
	for n := range t.rates {
		t.rates[n] = int32(2 << 16 / (2*n + 5))
		t.trust[n] = uint8(min(3, bits.Len(uint(n))/2))
	}
	odds := uint64(1 << 31)
	for x := range maxLogit + 1 {
		p := min(65535, 1<<47/(1<<31+odds))
		t.logistic[maxLogit+x], t.logistic[maxLogit-x] = uint16(p), uint16(65536-p)
		odds = odds * 4278222805 >> 32 // e to the -1/256
	}
	x := 0
	for p := range t.logits {
		for int(t.logistic[x]) < p*16+8 {
			x++
		}
		t.logits[p] = int16(x - maxLogit)
	}
	return t
})

// NewWriter returns a coder for so many kinds of question, about so many things.
func NewWriter(questions, things int) *Coder {
	n := uint(min(max(bits.Len(uint(things))+4, 10), 19))
	c := &Coder{high: 1<<32 - 1, counters: make([]counter, 1<<n), shift: 32 - n, tables: sharedTables()}
	c.weights = make([]weights, questions)
	for i := range c.weights {
		for j := range contexts {
			c.weights[i][j] = [4]int32{18000, 18000, 18000, 18000}
		}
	}
	return c
}

// NewReader returns a coder that reads what NewWriter's wrote. Any bytes read as something, and zeros follow them for
// ever, so the caller must bound what it asks for.
func NewReader(questions, things int, b []byte) *Coder {
	c := NewWriter(questions, things)
	c.Reading, c.bytes = true, b
	for range 4 {
		c.shiftIn()
	}
	return c
}

func (c *Coder) shiftIn() {
	if c.got <<= 8; len(c.bytes) > 0 {
		c.got, c.bytes = c.got|uint32(c.bytes[0]), c.bytes[1:]
	}
}

// Len returns how many bytes have been written.
func (c *Coder) Len() int { return len(c.bytes) }

// Finish returns all that has been written, which is at least a byte.
func (c *Coder) Finish() []byte { return append(c.bytes, byte(c.high>>24)) }

// code codes a bit that is set with probability p in 65536.
func (c *Coder) code(p uint32, bit bool) bool {
	middle := c.low + uint32(uint64(c.high-c.low)*uint64(p)>>16)
	if c.Reading {
		bit = c.got <= middle
	}
	if bit {
		c.high = middle
	} else {
		c.low = middle + 1
	}
	for (c.low^c.high)>>24 == 0 {
		if c.Reading {
			c.shiftIn()
		} else {
			c.bytes = append(c.bytes, byte(c.low>>24))
		}
		c.low, c.high = c.low<<8, c.high<<8|255
	}
	return bit
}

func (c *Coder) counter(slot int, context uint32) *counter {
	h := (uint64(context)<<10 + uint64(slot) + 1) * 0x9E3779B97F4A7C15
	return &c.counters[(uint32(h>>32)^uint32(h))*0x85EBCA6B>>(c.shift&31)]
}

// learnt returns a counter that has moved towards a probability of 22 bits.
func (t *tables) learnt(k counter, target int64) counter {
	p, n := int64(k>>10), k&maxCount
	p += (target - p) * int64(t.rates[n]) >> 16
	return counter(p)<<10 | min(n+1, maxCount)
}

// Bit codes the answer to a question. If that has hardly ever varied in the first context, the others are not looked at.
func (c *Coder) Bit(question int, bit bool, first, second, third, fourth uint32) bool {
	const sure = 1 << 32 / 600
	k := c.counter(question*contexts, first)
	if *k&maxCount >= 128 && *k+sure < 2*sure {
		bit = c.code(max(uint32(*k>>16), 1), bit)
		*k = c.learnt(*k, int64(One(bit))*(1<<22-1))
		return bit
	}
	counters := [contexts]*counter{k, c.counter(question*contexts+1, second), c.counter(question*contexts+2, third), c.counter(question*contexts+3, fourth)}
	var in [contexts]int32
	var used [contexts]*int32
	var sum int64
	w := &c.weights[question]
	for i, k := range &counters {
		if used[i] = &w[i][c.trust[*k&maxCount]&3]; *k != 0 {
			in[i] = int32(c.logits[*k>>20])
		} else {
			in[i] = in[0]
		}
		sum += int64(in[i]) * int64(*used[i])
	}
	p := int32(c.logistic[min(max(sum>>16, -maxLogit), maxLogit)+maxLogit])
	bit = c.code(uint32(p), bit)
	miss, target := int32(One(bit))<<16-p, int64(One(bit))*(1<<22-1)
	for i, k := range &counters {
		*used[i] += (in[i]*miss + 1<<14) >> 15
		if *k == 0 { // a new context starts from what the others say
			*k = counter(p) << 16
		}
		*k = c.learnt(*k, target)
	}
	return bit
}

// Number codes how many bits n+1 has, and then those, of which the first few are learnt.
func (c *Coder) Number(question int, n uint32, a, b uint32) uint32 {
	a, b = a*0x2F0B4C47, b*0x61C88647
	both := bits.RotateLeft32(a, 13) + b
	size, whole := uint32(0), uint64(n)+1
	for want := uint32(bits.Len64(whole) - 1); size < 32 && c.Bit(question, size < want, size+a, size, size+b, size+both); {
		size++
	}
	v := uint64(1)
	for i := int(size) - 1; i >= 0; i-- {
		bit := whole>>i&1 != 0
		if s := size<<6 + uint32(v); v < 4 || size <= 5 {
			bit = c.Bit(question, bit, s+a, s, s+b, s+both)
		} else {
			bit = c.code(1<<15, bit)
		}
		v = v<<1 | uint64(One(bit))
	}
	return uint32(v - 1)
}

// Signed is Number for a difference, which wraps around.
func (c *Coder) Signed(question int, n uint32, a, b uint32) uint32 {
	if c.Bit(question, int32(n) < 0, ^a, 1<<31, ^b, ^(a + b<<16)) {
		return ^c.Number(question, ^n, ^a, ^b)
	}
	return c.Number(question, n, a, b)
}

// Below codes a number that is below a limit, where all are as likely.
func (c *Coder) Below(n, limit uint32) uint32 {
	low := uint32(0)
	for limit-low > 1 {
		half := (limit - low) / 2
		if c.code(uint32(uint64(half)<<16/uint64(limit-low)), n < low+half) {
			limit = low + half
		} else {
			low += half
		}
	}
	return low
}

// One returns 1 for true, for making contexts.
func One(b bool) uint32 {
	if b {
		return 1
	}
	return 0
}
