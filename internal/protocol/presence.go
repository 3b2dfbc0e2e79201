package protocol

import (
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// IsPresence reports whether a message is only for co-editors, so that it may wait, and a later one of its kind can take its place.
func IsPresence(msg []byte) bool {
	kind := KindOf(msg)
	return kind == MsgPresence || kind == MsgCursor || kind == MsgRoster
}

// A Roster is a message that holds others, each a Presence or a Cursor. Servers pay for each message, so many go as one. It may be nil.
type Roster []byte

// Add returns the roster with one more.
func (r Roster) Add(msg []byte) Roster {
	w := wire.Writer(r)
	if len(w) == 0 {
		w.Byte(MsgRoster)
	}
	w.Bytes(msg)
	return Roster(w)
}

// Each calls f with them in turn, until it fails.
func (r Roster) Each(f func(msg []byte) error) error {
	reader := open(r, MsgRoster)
	for reader.Err == nil && reader.More() {
		msg := reader.Bytes()
		if reader.Require(KindOf(msg) == MsgPresence || KindOf(msg) == MsgCursor); reader.Err != nil {
			break
		}
		if err := f(msg); err != nil {
			return err
		}
	}
	return reader.Err
}

// EncodeAnnouncement returns the message by which a laptop tells its co-editors something that is never stored.
func EncodeAnnouncement(data []byte) []byte { return append([]byte{MsgPresence}, data...) }

// A Presence is an announcement as the owner passes it on. The laptop has gone if Data is empty.
type Presence struct {
	Laptop        uint64
	Subject, Name string // from the laptop's token
	Data          []byte
}

// Encode returns the message.
func (p Presence) Encode() []byte {
	w := wire.Writer{MsgPresence}
	w.Fixed(p.Laptop)
	w.Text(p.Subject)
	w.Text(p.Name)
	w.Raw(p.Data)
	return w
}

// DecodePresence is the inverse of Encode.
func DecodePresence(msg []byte) (Presence, error) {
	r := open(msg, MsgPresence)
	p := Presence{Laptop: r.Fixed(), Subject: r.Text(), Name: r.Text()}
	p.Data = r.Rest
	return p, r.Err
}

// A Selection is where a writer is. The zero value is nowhere.
type Selection struct {
	IsSet        bool
	Cut          uint32    // under which the names hold
	Anchor, Head text.Name // each end is just after that character
}

// Locate returns the positions of the two ends. It fails as text.Doc.Locate does.
func (s Selection) Locate(doc *text.Doc) (anchor, head int, ok bool) {
	if !s.IsSet {
		return 0, 0, false
	}
	anchor, ok = doc.Locate(text.Anchor{Cut: s.Cut, Name: s.Anchor})
	if !ok || s.Head == s.Anchor {
		return anchor, anchor, ok
	}
	head, ok = doc.Locate(text.Anchor{Cut: s.Cut, Name: s.Head})
	return anchor, head, ok
}

// CaretAfter returns where some edits leave their writer: after the last insertion or deletion among them, or else nowhere.
// The laptop, the owner and the co-editors all go by this, so typing needs no message about the cursor.
func CaretAfter(edits []text.Edit) Selection {
	for i := len(edits) - 1; i >= 0; i-- {
		switch e := &edits[i]; {
		case e.Kind == text.Insert:
			last := text.Name{Stamp: e.LastStamp()}
			return Selection{true, e.Stamp.Cut, last, last}
		case (e.Kind == text.Delete || e.Kind == text.Hide) && len(e.Spans) > 0:
			return Selection{true, e.Stamp.Cut, e.Spans[0].From, e.Spans[0].From}
		}
	}
	return Selection{}
}

// A Cursor is a laptop's selection. If it is set, the edits of the laptop's stream beyond Count move it; see CaretAfter.
type Cursor struct {
	Laptop uint64 // the owner ignores what a laptop puts here
	Count  uint64
	Selection
}

// Follow moves the cursor by edits that end at an item of the laptop's stream, and reports whether they have moved it.
func (c *Cursor) Follow(edits []text.Edit, count uint64) bool {
	if !c.IsSet || count <= c.Count {
		return false
	}
	caret := CaretAfter(edits)
	if caret.IsSet {
		c.Count, c.Selection = count, caret
	}
	return caret.IsSet
}

// MaxCursor is at least the length of a Cursor's message.
const MaxCursor = 96

// Encode returns the message.
func (c Cursor) Encode() []byte {
	w := append(make(wire.Writer, 0, 48), MsgCursor)
	w.Fixed(c.Laptop)
	w.Uint(c.Count)
	if c.IsSet {
		w.Uint32(c.Cut)
		if writeName(&w, c.Anchor); c.Head != c.Anchor {
			writeName(&w, c.Head)
		}
	}
	return w
}

// DecodeCursor is the inverse of Encode.
func DecodeCursor(msg []byte) (Cursor, error) {
	r := open(msg, MsgCursor)
	c := Cursor{Laptop: r.Fixed(), Count: r.Upto(manuscriptlog.MaxNumber)}
	if c.IsSet = r.More(); c.IsSet {
		c.Cut, c.Anchor = r.Uint32(), readName(&r)
		if c.Head = c.Anchor; r.More() {
			c.Head = readName(&r)
		}
	}
	return c, r.Done()
}

func writeName(w *wire.Writer, name text.Name) {
	w.Uint32(name.Number)
	if w.Uint32(name.Stamp.Tick); name.Stamp.Tick != 0 {
		w.Uint32(name.Stamp.Cut)
		w.Uint32(name.Stamp.Era)
		w.Uint(name.Stamp.Replica)
	}
}

func readName(r *wire.Reader) (name text.Name) {
	if name.Number, name.Stamp.Tick = r.Uint32(), r.Uint32(); name.Stamp.Tick != 0 {
		name.Stamp.Cut, name.Stamp.Era, name.Stamp.Replica = r.Uint32(), r.Uint32(), r.Uint()
	}
	return name
}
