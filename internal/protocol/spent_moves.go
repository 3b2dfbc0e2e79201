package protocol

import (
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// MaxListedMoves bounds the stamps in an Inquiry, and in its answer.
const MaxListedMoves = 4096

// An Inquiry asks which moves are spent. A writer that lacks a cold pin cannot tell, and only it knows which of its own it may undo.
type Inquiry struct {
	At manuscriptlog.Place // how far it has read
	manuscriptlog.OpenMoves
}

// Encode returns the message.
func (q Inquiry) Encode() []byte {
	w := wire.Writer{MsgSpent}
	q.At.Write(&w)
	w.Uint(q.Replica)
	w.Uint32(q.From)
	writeStamps(&w, q.Earlier)
	return w
}

// DecodeInquiry is the inverse of Encode.
func DecodeInquiry(msg []byte) (Inquiry, error) {
	r := open(msg, MsgSpent)
	q := Inquiry{manuscriptlog.ReadPlace(&r), manuscriptlog.OpenMoves{Replica: r.Uint(), From: r.Uint32(), Earlier: readStamps(&r)}}
	return q, r.Done()
}

// Spent answers an Inquiry. The moves stay spent for as long as the log goes on from that place.
type Spent struct {
	At    manuscriptlog.Place
	Moves []text.Stamp
}

// Encode returns the message.
func (s Spent) Encode() []byte {
	w := wire.Writer{MsgSpent}
	s.At.Write(&w)
	writeStamps(&w, s.Moves)
	return w
}

// DecodeSpent is the inverse of Encode.
func DecodeSpent(msg []byte) (Spent, error) {
	r := open(msg, MsgSpent)
	s := Spent{manuscriptlog.ReadPlace(&r), readStamps(&r)}
	return s, r.Done()
}

func writeStamps(w *wire.Writer, stamps []text.Stamp) {
	w.Int(len(stamps))
	for _, s := range stamps {
		w.Uint32(s.Cut)
		w.Uint32(s.Era)
		w.Uint(s.Replica)
		w.Uint32(s.Tick)
	}
}

func readStamps(r *wire.Reader) (stamps []text.Stamp) {
	for n := r.Upto(MaxListedMoves); n > 0 && r.Err == nil; n-- {
		stamps = append(stamps, text.Stamp{Cut: r.Uint32(), Era: r.Uint32(), Replica: r.Uint(), Tick: r.Uint32()})
	}
	return stamps
}
