package owner

import (
	"slices"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// Writers drop spent moves with an ordinary edit; see move_drop.go in package text. One that lacks a cold pin cannot tell which those
// are, since a move may still hold deleted text that only an absent laptop sees. So it asks, and the service looks with every pin.
// Nothing here is logged, and a question or an answer that is lost only puts a drop off.

const maxInquiries = 16 // that wait

// inquiries is the state of that.
type inquiries struct {
	waiting []inquiry
	cut     uint32   // the newest, when
	askers  []uint64 // these asked; each may once under a cut, and the API's laptops count as one

	// last is the newest answer. An import is over before its own has come, so the API's laptops are given this when they join.
	last []byte
}

type inquiry struct {
	protocol.Inquiry
	from *Session
}

func (o *Owner) receiveInquiry(s *Session, msg []byte) {
	q, asker := &o.inquiries, s.id
	if !s.Outside {
		asker = 0
	}
	if cut := o.ledger.Newest().Cut; q.cut != cut {
		q.cut, q.askers = cut, nil
	}
	if !s.mayMove() || len(q.waiting) == maxInquiries || slices.Contains(q.askers, asker) {
		return
	}
	s.Meter.Charge(byteCost * time.Duration(len(msg)))
	if asked, err := protocol.DecodeInquiry(msg); err == nil && o.ledger.Continues(asked.At) {
		q.waiting, q.askers = append(q.waiting, inquiry{asked, s}), append(q.askers, asker)
	}
}

func (s *Session) mayMove() bool { return s.Write && s.ask.Write && !s.CommentOnly && !s.AddsOnly }

// mayInquire lets cuts and returning laptops go first.
func (o *Owner) mayInquire() bool {
	return len(o.inquiries.waiting) > 0 && !o.underWay.Has(Inquire) && o.MayCut() && !o.IsAdmitting()
}

func (o *Owner) startInquiry() *Job {
	q := o.inquiries.waiting[0]
	o.inquiries.waiting = slices.Delete(o.inquiries.waiting, 0, 1)
	base, tail, load := o.base, o.Tail(o.base), o.ledger.Load()
	var file File
	var end uint64
	var spent []text.Stamp
	var took time.Duration
	return &Job{
		run: func(w Workshop) (err error) {
			if file, err = w.ReadFile(); err != nil {
				return err
			}
			a := file.StoredLog.With(tail)
			end = a.Last()
			took, err = w.WithShelf(a, load, 0, func(memory manuscriptlog.Memory) (err error) {
				spent, err = a.SpentMoves(q.OpenMoves, memory)
				return err
			})
			return err
		},
		done: func(_ uint64, err error) error {
			q.from.Meter.Charge(min(took, maxThawedCost))
			if len(spent) == 0 || err != nil {
				return err
			} else if o.divergesFrom(file, base) {
				return ErrDiverged
			}
			if at := o.ledger.Place(); o.ledger.Continues(q.At) && q.At.Index <= end {
				at.Position = o.ledger.PositionAt(end)
				o.inquiries.last = protocol.Spent{At: at, Moves: spent[:min(len(spent), protocol.MaxListedMoves)]}.Encode()
				o.sendTo(q.from, o.inquiries.last)
			}
			return nil
		},
	}
}

// tellOfSpentMoves comes just before a session's answer.
func (o *Owner) tellOfSpentMoves(s *Session) {
	if o.inquiries.last != nil && !s.Outside && s.mayMove() {
		o.sendTo(s, o.inquiries.last)
	}
}
