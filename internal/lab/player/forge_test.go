package player

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// forge sends an edit that no honest laptop would make, as the next item of a laptop's real stream:
//
//	forge insert NAME TEXT
//	forge delete NAME LEN [NAME LEN]...
//	forge mark NAME before|through NAME TYPE[:NAME] VALUE|null [SINCE]
//
// Its stamp is the highest that the owner allows, unless "cut=N", "era=N" or "tick=N" comes last.
func (w *world) forge(d *device, s step) error {
	if !d.hostile {
		if d.leaving || d.options.ReadOnly {
			return nil
		}
		// It first gets all that it has made so far into the log, under whatever cut it holds.
		d.hangUp()
		d.save()
		if err := w.push(d.laptop); err != nil {
			return err
		}
		d.hostile, w.forged = true, true
	}
	ledger := w.service.Ledger()
	place := ledger.Find(d.ID())
	if place < 0 {
		return nil
	}
	member := ledger.Members[place]
	e := text.Edit{Stamp: text.Stamp{Cut: member.Held, Era: 1}}
	for _, pin := range ledger.Pins {
		if pin.Cut == member.Held {
			e.Stamp.Era = pin.Era + 1
		}
	}
	for _, msg := range d.sent {
		if p, err := protocol.DecodePush(msg); err == nil && p.Number <= member.Count {
			e.Stamp.Replica = p.Entry.Replica
		}
	}
	e.Stamp.Tick = text.NextStamp(member.Held, e.Stamp.Replica, member.Last, member.Last).Tick
	if field, value, ok := strings.Cut(s.args[len(s.args)-1], "="); ok {
		*map[string]*uint32{"cut": &e.Stamp.Cut, "era": &e.Stamp.Era, "tick": &e.Stamp.Tick}[field] = parse32(value)
		s.args = s.args[:len(s.args)-1]
	}

	switch s.word(0) {
	case "insert":
		e.Kind, e.At, e.Text = text.Insert, w.parseName(s.word(1)), s.word(2)
	case "delete":
		e.Kind = text.Delete
		for pair := range slices.Chunk(s.args[1:], 2) {
			e.Spans = append(e.Spans, text.Span{From: w.parseName(pair[0]), Len: parse32(pair[1])})
		}
	case "mark":
		e.Kind, e.At, e.Through, e.End = text.Mark, w.parseName(s.word(1)), s.word(2) == "through", w.parseName(s.word(3))
		e.Key.Type, e.Key.Name, _ = strings.Cut(s.word(4), ":")
		e.Value, e.Key.Since = strings.TrimPrefix(s.word(5), "null"), parse32(cmp.Or(s.word(6), "0"))
	}

	link := w.service.Connect(true)
	defer link.Close()
	d.Reset()
	hello := d.Ask()[0]
	push := protocol.Push{At: ledger.Place(), Number: member.Count + 1, Entry: manuscriptlog.Entry{Replica: e.Stamp.Replica, Edits: []text.Edit{e}}}
	logged := len(w.log)
	link.Send(hello, push.Encode())
	w.seen.note(forgedRefused, len(w.log) == logged)
	w.seen.note(forgedValid, len(w.log) > logged) // until settle finds otherwise
	for _, msg := range link.Inbox {
		w.overhear(d.laptop, msg, false)
	}
	return nil
}

// parseName reads "edge", "#N" for the number N from 0, or "@N" for the stamp of the Nth character ever typed.
func (w *world) parseName(s string) text.Name {
	switch s[0] {
	case '#':
		return text.Name{Number: parse32(s[1:]) + 1}
	case '@':
		if n := int(parse32(s[1:])); n < len(w.typed) {
			return text.Name{Stamp: w.typed[n]}
		}
		return text.Name{Stamp: text.Stamp{Era: 1, Replica: 2, Tick: 1}}
	}
	return text.Name{}
}

func parse32(s string) uint32 {
	n, err := strconv.ParseUint(s, 10, 64)
	if err != nil {
		panic(err)
	}
	return uint32(min(n, math.MaxUint32))
}
