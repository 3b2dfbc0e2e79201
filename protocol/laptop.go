package protocol

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/flaw"
	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// Options configure a Laptop. Only Random is required. The hooks must not call back into the laptop.
type Options struct {
	Random   func() uint64 // never the same sequence twice, not even from a restored backup
	Name     string        // shown to operators and co-editors
	ReadOnly bool          // take no pin; ignored while one is already held
	Types    text.Types

	// NoSalvage is for a host that can make its edits again, and cannot afford to compare whatever texts others write.
	// Edits that no longer fit the log then stay unsent, and Status has a Refusal.
	NoSalvage bool

	// Cutting, if set, is given the work of each cut, so that edits need not wait for it. The host does it when it likes,
	// on any goroutine and without its lock, and then calls FinishCut, or Touch on a Replica.
	Cutting func(*text.Cut)

	OnNotice   func(Notice)
	OnPresence func(Presence)
	OnEntry    func(index uint64, e *Entry)      // each entry received; a snapshot skips some
	OnLogged   func(e *text.Edit, window uint32) // each of the laptop's own edits, when it learns where the log has it
}

// A Notice is something that the laptop's user should be told.
type Notice struct {
	Kind   NoticeKind
	Reason string
	Copy   delta.Delta // with Salvaged, what the laptop showed before
	Edits  []text.Edit // with Salvaged, the edits that replace all that were unsent
}

// NoticeKind says what a notice is about.
type NoticeKind uint8

const (
	Salvaged NoticeKind = iota + 1 // edits could not be placed exactly, and were made again by comparing texts
	Alarm                          // the laptop's state was wrong; it keeps its edits and reloads
	Refused                        // the service will not sync this manuscript; the edits stay on the laptop
)

// A Presence is what a co-editor last said about itself. It has gone if Data is empty.
type Presence struct {
	Laptop uint64
	Name   string
	Data   []byte
}

// Status says where a laptop's work is. Actions are the calls that made edits, counted from 1 since it was opened.
type Status struct {
	Made         uint64   // the last action
	Acknowledged uint64   // the last action on the laptop's own disk
	Saved        uint64   // the last action that the service has saved
	Unsaved      int      // edits that the service has not saved, those of earlier runs included
	Following    bool     // it has caught up, and receives each edit as it is saved
	Settled      bool     // following, and the log holds all that the laptop has to say
	Left         bool     // it has released its pins, and its disk may be deleted
	Refusal      *Refusal // why it cannot sync, if it cannot
}

// Errors from editing.
var (
	ErrReadOnly = errors.New("the manuscript is open for reading only")
	ErrNoGrant  = errors.New("the manuscript was only read so far: it must sync once before it can be edited")
	ErrLeft     = errors.New("the laptop has left the manuscript")
)

// An item is one numbered element of the laptop's stream.
type item struct {
	kind           Kind
	cut            uint32 // of a Confirm
	replica, nonce uint64
	edit           text.Edit // of Edits
	lost           []Stretch // of a Salvage
	aliases        []byte    // likewise
	remade         uint64    // how many edits belong to it
	action         uint64    // that made it, or 0
	write          uint64    // that holds it
}

// A flight is a push that is not yet saved.
type flight struct{ items, bytes int }

// phase is where the conversation with the owner stands.
type phase uint8

const (
	mustAsk   phase = iota // it is behind, or has just connected
	asking                 // nothing but the answer counts
	mustPush               // the owner waits for a confirmation that is still in the outbox
	following              // it gets each entry as that is saved, and pushes freely
	stopped                // by a refusal that asking again will not change
)

// A Laptop is one manuscript on one laptop. After any call, its host stores what Flush returns and reports that
// with Durable, and sends what Poll returns. Nothing is sent before all that it depends on is durable.
type Laptop struct {
	identity
	options Options
	state   State // the text also shows the outbox
	id      uint64
	nonce   uint64 // of this run's writer
	replica uint64
	holds   uint32 // the cut that it writes under: the text's newest, or NoCut
	made    uint64 // actions
	cutting *cutting

	// The outbox is the stream beyond the ledger's count. saved <= sent <= len(outbox).
	outbox      []item
	saved, sent int
	edits       int      // items in the outbox that are edits
	salvages    int      // and those that start a salvage
	flights     []flight // oldest first

	pending []milestone // of the edits that the salvages in the outbox have replaced
	recall  recall
	disk    disk

	phase   phase
	greeted bool
	asks    uint64 // the number of the latest
	answer  []byte // so far
	out     [][]byte
	warned  bool // it has been told to confirm first, since it last caught up
	adrift  bool // even its confirmation was refused, so the next ask gives up its grant
	reload  bool // its text may be wrong
	remake  bool // its edits were refused
	left    bool
	refusal *Refusal
}

// identity is what a laptop remembers about itself.
type identity struct {
	key     Key
	former  uint64 // the id under which the outbox was written, if the key has changed since
	starts  uint64 // rises at every start, so that asks do
	forked  bool   // it has found its stream continued by somebody else before
	leaving bool
}

const asksPerStart = 1 << 24

func (l *Laptop) newKey() {
	binary.LittleEndian.PutUint64(l.key[:], l.options.Random())
	binary.LittleEndian.PutUint64(l.key[8:], l.options.Random())
	l.id = l.key.ID()
}

func (l *Laptop) newWriter() {
	l.nonce = l.options.Random()
	l.replica = replicaID(l.id, l.nonce)
}

// row returns the member whose stream the outbox continues.
func (l *Laptop) row(ledger *Ledger) *Member {
	if l.former != 0 {
		return ledger.member(l.former)
	}
	return ledger.member(l.id)
}

func (l *Laptop) writes() bool { return !l.options.ReadOnly || l.holds != NoCut }

// ID returns the laptop's id among the ledger's members.
func (l *Laptop) ID() uint64 { return l.id }

// Asks returns how often the laptop has asked for a grant since it was opened, unless a twin has asked too.
func (l *Laptop) Asks() uint64 { return l.asks % asksPerStart }

// Doc returns the text, to read and watch. It stays the same for the laptop's life. Edit it only through the laptop.
func (l *Laptop) Doc() *text.Doc { return l.state.Doc }

// Ledger returns the ledger as far as the laptop has read the log. Do not change or keep it.
func (l *Laptop) Ledger() *Ledger { return l.state.Ledger }

// Unsent returns the edits that the laptop shows but has not seen in the log.
func (l *Laptop) Unsent() (edits []text.Edit) {
	for i := range l.outbox {
		if l.outbox[i].kind == Edits {
			edits = append(edits, l.outbox[i].edit)
		}
	}
	return edits
}

// Insert types s before a position. Like the other ways to edit, it returns the edits that it made.
func (l *Laptop) Insert(at int, s string) ([]text.Edit, error) {
	return l.act(func(by text.Author) ([]text.Edit, error) { return l.state.Doc.Insert(by, at, s) })
}

// Delete deletes n characters.
func (l *Laptop) Delete(at, n int) ([]text.Edit, error) {
	return l.act(func(by text.Author) ([]text.Edit, error) { return l.state.Doc.Delete(by, at, n) })
}

// Mark sets an attribute on n characters, or removes it if its value is empty.
func (l *Laptop) Mark(at, n int, a delta.Attribute) ([]text.Edit, error) {
	return l.act(func(by text.Author) ([]text.Edit, error) { return l.state.Doc.Mark(by, at, n, a) })
}

// Edit applies a patch.
func (l *Laptop) Edit(patch delta.Delta) ([]text.Edit, error) {
	return l.act(func(by text.Author) ([]text.Edit, error) { return l.state.Doc.Edit(by, patch) })
}

func (l *Laptop) act(edit func(text.Author) ([]text.Edit, error)) ([]text.Edit, error) {
	switch {
	case l.leaving:
		return nil, ErrLeft
	case !l.writes():
		return nil, ErrReadOnly
	case l.holds == NoCut && l.state.Ledger.Index > 0:
		return nil, ErrNoGrant
	}
	edits, err := edit(text.Author{Replica: l.replica, Types: l.options.Types})
	if len(edits) > 0 {
		l.confirm() // a manuscript that was never synced is being created, under cut 0
		l.made++
		l.queueEdits(edits, l.made)
	}
	return edits, err
}

func (l *Laptop) queueEdits(edits []text.Edit, action uint64) {
	for _, e := range edits {
		l.queue(item{kind: Edits, edit: e, action: action})
	}
}

// confirm takes the text's newest cut, if the laptop does not hold it yet.
func (l *Laptop) confirm() {
	if cut := l.state.Doc.Cut(); l.holds != cut {
		l.holds = cut
		l.queue(item{kind: Confirm, cut: cut})
		if flaw.Planted(flaw.EarlyConfirm) {
			last := len(l.outbox) - 1
			l.outbox = slices.Insert(l.outbox[:last], l.sent, l.outbox[last])
		}
	}
}

func (l *Laptop) queue(it item) {
	it.replica, it.nonce, it.write = l.replica, l.nonce, l.disk.next()
	l.outbox = append(l.outbox, it)
	l.tally(it.kind, 1)
}

// tally counts an item that enters or leaves the outbox.
func (l *Laptop) tally(kind Kind, n int) {
	switch kind {
	case Edits:
		l.edits += n
	case Salvage:
		l.salvages += n
		if l.salvages == 0 {
			l.pending = nil
		}
	}
}

// drop removes the first n items, which the log holds.
func (l *Laptop) drop(n int, window func(i int) uint32) {
	for i := range l.outbox[:n] {
		it := &l.outbox[i]
		l.tally(it.kind, -1)
		switch it.kind {
		case Edits:
			if l.options.OnLogged != nil {
				l.options.OnLogged(&it.edit, window(i))
			}
		case Leave:
			l.left = true
		}
	}
	l.markSaved(n)
	clear(l.outbox[:n])
	switch {
	case n < len(l.outbox):
		l.outbox = l.outbox[n:]
	case cap(l.outbox) > 8:
		l.outbox = nil
	default:
		l.outbox = l.outbox[:0]
	}
	l.saved -= n
	l.sent -= n
}

// markSaved notes that the service has the first n items.
func (l *Laptop) markSaved(n int) {
	for more := n - l.saved; more > 0 && len(l.flights) > 0; {
		oldest := &l.flights[0]
		landed := min(more, oldest.items)
		more -= landed
		oldest.items -= landed
		if oldest.items == 0 {
			l.flights = slices.Delete(l.flights, 0, 1)
		}
	}
	l.saved, l.sent = max(l.saved, n), max(l.sent, n)
}

// Leave releases the laptop's pins, once all of its edits are saved. It takes no more edits.
func (l *Laptop) Leave() {
	if !l.leaving {
		l.leaving, l.disk.identity = true, true
		l.queueLeave()
	}
}

func (l *Laptop) queueLeave() {
	if !l.writes() {
		l.left = true // it has no pin to release
	}
	if !l.left {
		l.queue(item{kind: Leave})
	}
}

// Announce tells the co-editors who are online now something that is never stored, such as where the cursor is.
func (l *Laptop) Announce(data []byte) {
	if l.phase == following && len(data) <= MaxPresence {
		l.out = append(l.out, append([]byte{msgPresence}, data...))
	}
}

// Status returns where the laptop's work is.
func (l *Laptop) Status() Status {
	s := Status{
		Made: l.made, Acknowledged: l.disk.acknowledged, Saved: l.made, Unsaved: l.edits,
		Following: l.phase == following, Left: l.left, Refusal: l.refusal,
	}
	s.Settled = s.Following && len(l.outbox) == 0
	for i := range l.outbox {
		if it := &l.outbox[i]; i < l.saved && it.kind == Edits {
			s.Unsaved--
		} else if i >= l.saved && (it.kind == Edits || it.kind == Salvage) {
			s.Saved = max(it.action, 1) - 1
			break
		}
	}
	return s
}

// Reset starts a new session with the owner: whatever was in flight may have been lost.
func (l *Laptop) Reset() {
	l.phase, l.greeted, l.answer, l.out = mustAsk, false, nil, nil
	l.rewind()
}

func (l *Laptop) rewind() { l.sent, l.flights = l.saved, l.flights[:0] }

// Waiting reports whether the laptop expects to hear from the owner.
func (l *Laptop) Waiting() bool { return l.phase == asking || l.sent > l.saved }

// Poll returns the messages to send now.
func (l *Laptop) Poll() [][]byte {
	if l.phase == mustAsk && l.leaving && l.former == 0 && !l.adrift {
		l.phase = mustPush // an ask would take a new pin
		l.rewind()         // it will not see the echo of what is in flight
	}
	if l.phase == mustPush && !slices.ContainsFunc(l.outbox[l.saved:], func(it item) bool { return it.kind != Edits }) {
		l.phase = mustAsk
	}
	switch {
	case l.left:
		return nil
	case l.phase == mustAsk:
		return l.Ask()
	case l.phase == mustPush || l.phase == following:
		return l.Push(len(l.outbox))
	}
	return l.take()
}

func (l *Laptop) take() (out [][]byte) {
	out, l.out = l.out, nil
	return out
}

func (l *Laptop) hello() {
	w := wire.Writer{msgHello}
	w.Raw(l.key[:])
	w.Text(l.options.Name)
	l.out = append(l.out, w)
	l.greeted = true
}

// Ask returns the messages that ask for a grant and the current state. Poll calls it when that is due.
func (l *Laptop) Ask() [][]byte {
	if (l.asks+1)/asksPerStart > l.starts {
		l.starts, l.disk.identity = (l.asks+1)/asksPerStart, true
	}
	if !l.disk.identityDurable() || l.left {
		return l.take()
	}
	l.asks++
	a := ask{number: l.asks, at: l.state.Ledger.Position(), holds: l.holds, write: l.writes(), reload: l.reload, brings: l.edits}
	if l.adrift || l.former != 0 {
		a.holds = NoCut
	}
	l.phase, l.answer = asking, nil
	l.hello()
	return append(l.take(), a.encode())
}

// Push returns the messages that send up to n more items of the outbox: those that are durable, as far as the
// window allows. Poll calls it when that is due.
func (l *Laptop) Push(n int) [][]byte {
	flying := 0
	for _, f := range l.flights {
		flying += f.bytes
	}
	end := l.sent + min(n, len(l.outbox)-l.sent)
	// What was read from the disk may not have been synced by the last run. It is once this run's first write is.
	for l.former == 0 && l.disk.durable > 0 && l.sent < end && flying < pushWindow && l.outbox[l.sent].write <= l.disk.durable {
		if !l.greeted {
			l.hello()
		}
		p := l.nextPush(end)
		msg := p.Encode()
		f := flight{items: p.Entry.items(), bytes: len(msg) + QueueOverhead}
		l.out = append(l.out, msg)
		l.flights = append(l.flights, f)
		l.sent += f.items
		flying += f.bytes
	}
	return l.take()
}

// nextPush joins the next items, before end, into one entry.
func (l *Laptop) nextPush(end int) Push {
	row, first := l.row(l.state.Ledger), &l.outbox[l.sent]
	p := Push{At: l.state.Ledger.Position(), Number: row.Count + uint64(l.sent) + 1, Nonce: first.nonce, After: row.writer(row.Count)}
	if l.sent > 0 {
		p.After = l.outbox[l.sent-1].replica
	}
	p.Starts, p.Deaf = p.After != first.replica, l.phase != following
	p.Entry = Entry{Kind: first.kind, Replica: first.replica, Cut: first.cut, Lost: first.lost, Aliases: first.aliases, Number: first.remade}
	from, room := l.sent, pushBytes
	switch first.kind {
	case Confirm:
		return p
	case Leave:
		p.Entry.Number = l.asks // one that is still on its way would take a pin that nobody releases
		return p
	case Salvage: // in one piece, so that another laptop's salvage sees all of it
		from++
		room, end = remakeEditBytes+1, min(len(l.outbox), from+int(first.remade))
	}
	for i := from; i < end && room > 0; i++ {
		it := &l.outbox[i]
		if it.kind != Edits || it.replica != first.replica || it.write > l.disk.durable {
			break
		}
		p.Entry.Edits = append(p.Entry.Edits, it.edit)
		room -= pushSize(&it.edit)
	}
	return p
}

// pushSize is at least the bytes that an edit takes in a push.
func pushSize(e *text.Edit) int {
	size := 24 + len(e.Text) + 24*len(e.Spans)
	if e.Kind == text.Mark {
		size += 32 + len(e.Key.Type) + len(e.Key.Name) + len(e.Value)
	}
	return size
}

// Receive takes a message from the owner. Lost, doubled and stale ones do no harm.
func (l *Laptop) Receive(msg []byte) error {
	r := &wire.Reader{Rest: msg}
	switch r.Byte() {
	case msgEntries:
		if term, s := r.Uint32(), ReadSegment(r); r.Done() == nil {
			return l.follow(term, s)
		}
	case msgPart:
		if number, offset, total := r.Uint(), r.Int(), int(r.Upto(maxAnswer)); r.Err == nil {
			return l.receivePart(number, offset, total, r.Rest)
		}
	case msgSaved:
		if last, replica := r.Uint(), r.Uint(); r.Done() == nil {
			l.receiveSaved(last, replica)
			return nil
		}
	case msgPresence:
		if p := (Presence{r.Fixed(), r.Text(), slices.Clone(r.Rest)}); r.Err == nil {
			if p.Laptop != l.id && l.options.OnPresence != nil {
				l.options.OnPresence(p)
			}
			return nil
		}
	case msgRefusal:
		if refusal := DecodeRefusal(msg); refusal != nil {
			l.refuse(refusal)
			return nil
		}
	}
	return wire.ErrMalformed
}

func (l *Laptop) receiveSaved(last, replica uint64) {
	n := last - l.row(l.state.Ledger).Count
	if n-1 < uint64(len(l.outbox)) && l.outbox[n-1].replica == replica {
		l.markSaved(int(n))
		l.left = l.left || l.outbox[n-1].kind == Leave && !l.adrift // or it has asked since, which takes a new pin
	}
}

func (l *Laptop) refuse(e *Refusal) {
	if e.ask != 0 && (e.ask != l.asks || l.phase != asking) {
		return
	}
	switch e.Code {
	case StaleAsk:
		l.phase, l.asks = mustAsk, max(l.asks, e.newest)
	case ConfirmFirst:
		// If it has pushed every confirmation again and is still refused, the grant is one that it never took: its
		// pin was released, and the same cut granted anew.
		owes := slices.ContainsFunc(l.outbox[l.saved:], func(it item) bool { return it.kind == Confirm })
		l.adrift, l.warned = l.adrift || l.warned && !owes, true
		l.phase, l.saved = mustPush, 0 // what it was told is saved, evidently is not
		l.rewind()
	case Gap: // it starts again from its hello, since the same push might only get the same answer
		switch l.phase {
		case mustPush:
			l.saved, l.greeted = 0, false
		case following:
			l.phase, l.greeted = mustAsk, false
		}
		l.rewind()
	case Adrift, Invalid:
		if e.newest != 0 && e.newest <= l.row(l.state.Ledger).Count+uint64(l.saved) {
			return
		}
		if e.Code == Invalid && l.phase != asking {
			l.notify(Notice{Kind: Alarm, Reason: "the service refused an edit: " + e.Reason})
			l.reload, l.remake = true, true
		}
		l.adrift = l.adrift || l.phase == mustPush
		if l.phase != asking {
			l.phase = mustAsk
		}
	case AskAgain, Moved, Unavailable:
		l.Reset()
	default:
		if l.refusal == nil || l.refusal.Code != e.Code {
			l.notify(Notice{Kind: Refused, Reason: e.Reason})
		}
		l.Reset()
		l.phase, l.refusal = stopped, e
	}
}

func (l *Laptop) notify(n Notice) {
	if l.options.OnNotice != nil {
		l.options.OnNotice(n)
	}
}
