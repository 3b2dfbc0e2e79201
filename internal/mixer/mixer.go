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

// The tables are made when first needed, so that a program which codes nothing links none of this package.
var (
	sharedTables tables
	makeTables   sync.Once
)

func (t *tables) fill() {
	for n := range t.rates {
		t.rates[n] = int32(2 << 16 / (2*n + 3))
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
}

const maxCounterBits = 18

type allCounters [1 << maxCounterBits]counter

var spareCounters sync.Pool

// Close lets another coder have this one's memory.
func (c *Coder) Close() {
	spareCounters.Put((*allCounters)(c.counters[:cap(c.counters)]))
	c.counters = nil
}

// NewWriter returns a coder for so many kinds of question, about so many things.
func NewWriter(questions, things int) *Coder {
	n := uint(min(max(bits.Len(uint(things))+4, 10), maxCounterBits))
	makeTables.Do(sharedTables.fill)
	counters, _ := spareCounters.Get().(*allCounters)
	if counters == nil {
		counters = new(allCounters)
	}
	c := &Coder{high: 1<<32 - 1, counters: counters[:1<<n], shift: 32 - n, tables: &sharedTables}
	clear(c.counters)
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

// Finish returns all that has been written, which is at least a byte.
func (c *Coder) Finish() []byte { return append(c.bytes, byte(c.high>>24)) }

// code codes a bit that is set with probability p in 65536.
func (c *Coder) code(p uint32, bit bool) bool {
	middle := c.low + uint32(uint64(c.high-c.low)*uint64(p)>>16)
	if c.Reading {
		bit = c.got <= middle
	}
	set := -One(bit) // a branch would often be mispredicted
	c.low, c.high = c.low&set|(middle+1)&^set, middle&set|c.high&^set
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

func (c *Coder) counter(slot, context uint32) *counter {
	return &c.counters[(context*0x2545F491+slot)*0x9E3779B1>>(c.shift&31)]
}

// learn moves a counter towards a probability of 22 bits.
func (t *tables) learn(k *counter, target int32) {
	p, n := int32(*k>>10), *k&maxCount
	if n == 0 {
		p = 1 << 21
	}
	p += int32(int64(target-p) * int64(t.rates[n]) >> 16)
	*k = counter(p)<<10 | min(n+1, maxCount)
}

// opinion returns a counter's log odds, or the given ones if it is new, and its weight among four.
func (t *tables) opinion(k counter, otherwise int32, weights *[4]int32) (int32, *int32) {
	if k != 0 {
		otherwise = int32(t.logits[k>>20])
	}
	return otherwise, &weights[t.trust[k&maxCount]&3]
}

// A counter is sure once it has been used so often, and has a probability so near to 0 or 1.
const (
	sureCount  = 24
	sureMargin = 1 << 32 / 160
)

// Bit codes the answer to a question. If that has hardly ever varied in the first context, the others are not looked at.
func (c *Coder) Bit(question int, bit bool, first, second, third, fourth uint32) bool {
	t, slot := c.tables, uint32(question)*contexts
	k0 := c.counter(slot, first)
	if *k0+sureMargin < 2*sureMargin && *k0&maxCount >= sureCount {
		bit = c.code(uint32(*k0>>16)|1, bit)
		t.learn(k0, -int32(One(bit))&(1<<22-1))
		return bit
	}
	k1, k2, k3, w := c.counter(slot+1, second), c.counter(slot+2, third), c.counter(slot+3, fourth), &c.weights[question]
	x0, w0 := t.opinion(*k0, 0, &w[0])
	x1, w1 := t.opinion(*k1, x0, &w[1])
	x2, w2 := t.opinion(*k2, x0, &w[2])
	x3, w3 := t.opinion(*k3, x0, &w[3])
	sum := int64(x0)*int64(*w0) + int64(x1)*int64(*w1) + int64(x2)*int64(*w2) + int64(x3)*int64(*w3)
	p := int32(t.logistic[min(max(sum>>16, -maxLogit), maxLogit)+maxLogit])
	bit = c.code(uint32(p), bit)

	miss := int32(One(bit))<<16 - p
	*w0 += (x0*miss + 1<<14) >> 15
	*w1 += (x1*miss + 1<<14) >> 15
	*w2 += (x2*miss + 1<<14) >> 15
	*w3 += (x3*miss + 1<<14) >> 15
	target := -int32(One(bit)) & (1<<22 - 1)
	t.learn(k0, target)
	t.learn(k1, target)
	t.learn(k2, target)
	t.learn(k3, target)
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
		if s := size<<6 + uint32(v); v < 4 || size <= 4 {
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
