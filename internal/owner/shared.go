package owner

import (
	"bytes"
	"slices"

	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

// When a crowd opens a manuscript, its answers differ only in their first bytes, and in the entries that have been saved meanwhile.
// So they share the rest:
//
//	Ann's answer   head | body: snapshot, entries up to 70 | no more
//	Ben's answer   head |            the same body         | entries 71 to 73
//
// The body is counted once, on the meter of one of its readers, and passes to another's when that one has done.

// partsCost is about what the host holds for a window of parts that wait.
const partsCost = 2 << 10

// An answer is the encoding of a protocol.Answer, in three pieces. A short one is all head.
type answer struct {
	head, tail []byte
	body       *body // or nil
	charged    int   // bytes that the session's meter counts for it

	place, seat int // of its session, in Owner.answering and in body.readers
}

// A body is an encoded stored log that lacks its last segment.
type body struct {
	bytes      []byte
	snapshot   []byte // within those
	base, last uint64
	readers    []*Session // the first pays for it
}

func answeringPlaceOf(s *Session) *int { return &s.answer.place }
func seatOf(s *Session) *int           { return &s.answer.seat }

func (a *answer) pieces() [3][]byte {
	if a.body == nil {
		return [3][]byte{a.head}
	}
	return [3][]byte{a.head, a.body.bytes, a.tail}
}

func (a *answer) size() int {
	pieces := a.pieces()
	return len(pieces[0]) + len(pieces[1]) + len(pieces[2])
}

func (a *answer) isLong() bool { return a.size() > protocol.LongAnswer }

// slice copies only what spans two pieces.
func (a *answer) slice(from, to int) (data []byte) {
	for _, piece := range a.pieces() {
		start, end := min(max(from, 0), len(piece)), min(max(to, 0), len(piece))
		if len(data) == 0 {
			data = piece[start:end:end]
		} else {
			data = append(data, piece[start:end]...)
		}
		from, to = from-len(piece), to-len(piece)
	}
	return data
}

// holdAnswer sets a session's answer, unless its meter has no room for that.
func (o *Owner) holdAnswer(s *Session, whole protocol.Answer) error {
	storedLog, a := whole.StoredLog, new(answer)
	if size := storedLog.Size(); size <= protocol.LongAnswer {
		a.head = whole.Encode()
	} else {
		b, tail := o.bodyFor(storedLog)
		if a.charged = partsCost + len(tail.Data); b == nil {
			a.charged += size
		}
		if err := s.Meter.Hold(limits.Answers, a.charged); err != nil {
			return err
		}
		if b == nil {
			b = newBody(storedLog)
			o.bodies = append(o.bodies, b)
			o.answerBytes += len(b.bytes)
		}
		a.head, a.body, a.tail = whole.Head(), b, tail.Append(nil)
	}

	s.answer = a
	o.answerBytes += len(a.head) + len(a.tail)
	if enlist(&o.answering, s, answeringPlaceOf); a.body != nil {
		enlist(&a.body.readers, s, seatOf)
	}
	if a.isLong() {
		if o.longAnswers == nil {
			o.longAnswers = map[string]int{}
		}
		o.longAnswers[s.Subject]++
	}
	return nil
}

// bodyFor returns a body that a few entries in memory make the same as a stored log, and those entries. If it is nil, they are none.
func (o *Owner) bodyFor(a manuscriptlog.StoredLog) (*body, manuscriptlog.Segment) {
	last := a.Last()
	none := manuscriptlog.Segment{After: last, Last: last}
	for _, b := range slices.Backward(o.bodies) {
		tail := none
		if b.base != a.Base || b.last > last || b.last < min(last, o.base) {
			continue
		} else if b.last < last {
			tail = o.between(b.last, last)
		}
		if len(tail.Data) <= max(protocol.PieceBytes, len(b.bytes)/64) && bytes.Equal(b.snapshot, a.Snapshot) {
			return b, tail
		}
	}
	return nil, none
}

func newBody(a manuscriptlog.StoredLog) *body {
	b := &body{base: a.Base, last: a.Last()}
	b.bytes, b.snapshot = a.EncodeOpen()
	return b
}

// releaseAnswer is the inverse of holdAnswer.
func (o *Owner) releaseAnswer(s *Session) {
	a := s.answer
	if a.isLong() {
		if o.longAnswers[s.Subject]--; o.longAnswers[s.Subject] == 0 {
			delete(o.longAnswers, s.Subject)
		}
	}
	delist(&o.answering, s, answeringPlaceOf)
	o.answerBytes -= len(a.head) + len(a.tail)
	s.Meter.Release(limits.Answers, a.charged)
	if b := a.body; b != nil {
		hasPaid := a.seat == 0
		if delist(&b.readers, s, seatOf); len(b.readers) == 0 {
			o.bodies = slices.DeleteFunc(o.bodies, func(other *body) bool { return other == b })
			o.answerBytes -= len(b.bytes)
		} else if next := b.readers[0]; hasPaid {
			next.Meter.Inherit(limits.Answers, len(b.bytes))
			next.answer.charged += len(b.bytes)
		}
	}
	s.answer = nil
}
