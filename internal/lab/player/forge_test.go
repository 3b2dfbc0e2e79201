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
//	forge move AFTER SIZE AT END FROM [AT END FROM]...
//	forge hide|keep SIZE verdict|plain N|none NAME LEN [NAME LEN]...
//
// A Hide says that it has seen the Nth Hide or Keep ever made, and a Keep undoes that one's writer.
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
		e.Spans = w.parseSpans(s.args[1:])
	case "move":
		e.Kind, e.At, e.Claim.Size = text.Move, w.parseName(s.word(1)), parse32(s.word(2))
		for r := range slices.Chunk(s.args[3:], 3) {
			e.Ranges = append(e.Ranges, text.Range{At: w.parseName(r[0]), End: w.parseName(r[1]), From: w.parseName(r[2])})
		}
	case "hide", "keep":
		w.forgeClaim(&e, s)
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
	if len(w.log) > logged && e.Kind >= text.Move {
		w.noteNames(&e)
	}
	for _, msg := range link.Inbox {
		w.overhear(d.laptop, msg, false)
	}
	return nil
}

func (w *world) forgeClaim(e *text.Edit, s step) {
	e.Kind, e.Spans = text.Hide, w.parseSpans(s.args[4:])
	e.Claim = text.Claim{Size: parse32(s.word(1)), Verdict: s.word(2) == "verdict"}
	var other text.Stamp
	if s.word(3) != "none" && s.number(3) < len(w.claims) {
		other = w.claims[s.number(3)]
	}
	if s.word(0) == "keep" {
		e.Kind, e.Undoes = text.Keep, other.Replica
		for _, span := range e.Spans {
			e.Text += strings.Repeat([]string{"!", "é", "字", "😀"}[(len(w.log)+len(e.Text))%4], int(span.Len))
		}
	} else if other != (text.Stamp{}) {
		e.Seen = []text.Stamp{other}
	}
}

func (w *world) parseSpans(args []string) (spans []text.Span) {
	for pair := range slices.Chunk(args, 2) {
		spans = append(spans, text.Span{From: w.parseName(pair[0]), Len: parse32(pair[1])})
	}
	return spans
}

// parseName reads "edge", "#N" for the number N from 0, "@N" for the stamp of the Nth character or slot ever made, or
// "kN.M" for place M, from 0, in the Nth Hide or Keep.
func (w *world) parseName(s string) text.Name {
	switch s[0] {
	case '#':
		return text.Name{Number: parse32(s[1:]) + 1}
	case 'k':
		nth, place, _ := strings.Cut(s[1:], ".")
		if n := int(parse32(nth)); n < len(w.claims) {
			return text.Name{Stamp: w.claims[n], Number: parse32(place) + 1}
		}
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
