package text

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/stetsync/stet/delta"
)

// A Hide that a move has cancelled leaves no trace. Yet once that move is undone or rejected, the deletion is right again. So an
// unseen mark records the rescue, and whoever then finds the text as its deleter had it hides it.
//
// The deleter may undo without having seen that mark, which may then outrank any removal. So each undo of a deletion leaves a mark
// of its own, whose key only that replica writes.

// A rescue is the value of the first of those marks. All but its Hider are hashes.
type rescue struct {
	Hider string   `json:"hider"`
	Moves []uint32 `json:"moves"` // that have saved the text
	Seen  uint32   `json:"seen"`  // the sum of its other moves
	Words uint32   `json:"words"` // with their marks; once somebody has changed them, they are wanted
}

var rescueKey = Key{Type: AnchorType, Name: "rescued"}

const restoredPrefix = "restored:"

func hiderName(replica uint64) string { return strconv.FormatUint(uint64(uint32(replica)), 36) }

func restoredKey(hider string) Key { return Key{Type: AnchorType, Name: restoredPrefix + hider} }

// isRestored reports whether anybody has noted so in a format.
func (d *Doc) isRestored(f format) bool {
	return slices.ContainsFunc(d.writes(nil, f), func(w write) bool {
		return w.isAnchor() && !d.winner(f, w.attr).removal && strings.HasPrefix(d.attrs[w.attr].Name, restoredPrefix)
	})
}

// noted returns the value of an unseen mark in a format.
func (d *Doc) noted(f format, key Key) string {
	return d.value(f, &delta.Attribute{Type: key.Type, Name: key.Name})
}

// note sets an unseen mark on those of some records that lack it. Each segment is within one run.
func (p *editWriter) note(records []segment, key Key, value string) {
	var marks []Edit
	var last location
	for _, seg := range records {
		at := p.find(seg.id)
		if p.noted(at.run().format, key) == value {
			continue
		}
		if len(marks) == 0 || p.nextNamed(last) != at {
			marks = append(marks, Edit{Kind: Mark, Key: key, Value: value, Through: true, At: p.name(at)})
		}
		last = p.find(seg.id + seg.n - 1)
		if e := &marks[len(marks)-1]; key == rescueKey { // so that typing on at the end counts as a change
			e.Through, e.End = false, p.name(p.nextNamed(last))
		} else {
			e.End = p.name(last)
		}
	}
	for _, e := range marks {
		p.write(e)
	}
}

// NoteRestored records that a replica no longer wants some characters deleted, and returns the unsent edits that do so.
func (d *Doc) NoteRestored(by Author, ids []IDSpan, hider uint64) ([]Edit, error) {
	return d.noteIDs(by, ids, restoredKey(hiderName(hider)), "true")
}

func (d *Doc) noteIDs(by Author, ids []IDSpan, key Key, value string) ([]Edit, error) {
	p := d.writerFor(by)
	p.applyDeferred()
	records, _ := d.namedRecords(ids)
	p.note(records, key, value)
	return p.edits, p.err
}

// RecordsRescue reports whether the edit is the mark of a rescue.
func (e *Edit) RecordsRescue() bool { return e.Kind == Mark && e.Key == rescueKey }

// A rescuedText is the visible records that have one rescue, in stored order.
type rescuedText struct {
	rescue
	records []segment
}

func (n slotName) hash() uint32 { return uint32(xxhash.Sum64String(string(n))) }

// movesOf goes through the moves that have a record, or a slot that would show it but for the new ones. It lists the new, and sums the others.
func (d *Doc) movesOf(at location, isNew func(slot location) bool) (moves []uint32, others uint32) {
	for met := map[slotName]bool{}; at.leaf != nil; {
		slots := d.standingMoves(at)
		at = location{}
		for _, slot := range slots {
			switch name := d.fate(slot.run().fate).slot; {
			case met[name]:
			case isNew(slot):
				met[name], moves = true, append(moves, name.hash())
			default:
				met[name], at, others = true, cmp.Or(at, slot), others+name.hash()
			}
		}
	}
	return moves, others
}

// appendRescued adds a run, unless its rescue from that deleter is on record, or the deleter is unknown.
func (d *Doc) appendRescued(all []rescuedText, at location, r rescue) []rescuedText {
	if earlier, _ := parseRescue(d.noted(at.run().format, rescueKey)); earlier.Hider == r.Hider || r.Hider == hiderName(0) {
		return all
	}
	if n := len(all); n == 0 || all[n-1].Hider != r.Hider || all[n-1].Seen != r.Seen || !slices.Equal(all[n-1].Moves, r.Moves) {
		all = append(all, rescuedText{rescue: r})
	}
	last := &all[len(all)-1]
	last.records = append(last.records, segment{id: at.id(), n: at.run().length})
	return all
}

func parseRescue(value string) (r rescue, ok bool) {
	ok = value != "" && json.Unmarshal([]byte(value), &r) == nil
	return r, ok
}

func (p *editWriter) recordRescues(all []rescuedText) {
	const mostMoves = 100 // any one of them will do
	for i := range all {
		all[i].Words = p.hashOfWords(all[i].records)
	}
	for _, t := range all {
		t.Moves = t.Moves[:min(len(t.Moves), mostMoves)]
		value, _ := json.Marshal(t.rescue) // it has only numbers and strings
		p.note(t.records, rescueKey, string(value))
	}
}

func (d *Doc) hashOfWords(records []segment) uint32 {
	sum := xxhash.New()
	for _, seg := range records {
		at, marks := d.find(seg.id), uint64(0)
		for _, a := range d.attrsOf(at.run().format, true) {
			if !strings.Contains(a.key.Type, "insertion") && !strings.Contains(a.key.Type, "deletion") { // a Reject takes those off
				marks += xxhash.Sum64String(a.key.Type + "#" + a.key.Name + "=" + a.value)
			}
		}
		for _, b := range d.contentAt(at, seg.n) {
			_, _ = sum.Write(binary.LittleEndian.AppendUint64([]byte{b}, marks)) // it never fails
		}
	}
	return uint32(sum.Sum64())
}

// EndRescues returns the characters that moves have saved from a deletion, if all of those have been cancelled since. If they are
// to stay even so, it takes their record off instead, lest they vanish at some later time. It returns the unsent edits that do so.
func (d *Doc) EndRescues(by Author) (unsaved []IDSpan, _ []Edit, _ error) {
	if d.slots == 0 || !d.mayHaveNote(rescueKey) {
		return nil, nil, nil
	}
	d.applyDeferred()
	var values []string
	records, slots := map[string][]segment{}, map[uint32]bool{}
	for r := range d.all() {
		if r.isSlot() {
			slots[d.fate(r.fate).slot.hash()] = r.died == never
		} else if value := d.noted(r.format, rescueKey); value != "" && r.died == never && d.isNamed(r) {
			if records[value] == nil {
				values = append(values, value)
			}
			records[value] = append(records[value], segment{id: r.id, n: r.length})
		}
	}
	var wanted []segment
	for _, value := range values {
		r, ok := parseRescue(value)
		shown := slices.DeleteFunc(slices.Clone(records[value]), func(seg segment) bool { return !d.find(seg.id).run().visible() })
		if !ok || len(shown) == 0 || !slices.ContainsFunc(r.Moves, func(move uint32) bool { return slots[move] }) {
			continue
		}
		if slices.ContainsFunc(shown, d.awaitsVerdict) { // a Reject takes several actions
			continue
		}
		isEdited := r.Words != d.hashOfWords(shown)
		for _, seg := range records[value] {
			at := d.find(seg.id)
			switch _, moves := d.movesOf(at, func(location) bool { return false }); {
			case moves != r.Seen:
			case isEdited || d.noted(at.run().format, restoredKey(r.Hider)) != "":
				wanted = append(wanted, seg)
			case at.run().visible():
				for _, span := range d.IDs(d.position(at), int(seg.n)) {
					unsaved = AppendIDs(unsaved, span)
				}
			}
		}
	}
	p := d.writerFor(by)
	p.note(wanted, rescueKey, "")
	return unsaved, p.edits, p.err
}

// awaitsVerdict reports whether some records are a suggested move's words, or a suggested marker.
func (d *Doc) awaitsVerdict(seg segment) bool {
	r := d.find(seg.id).run()
	return d.isSuggestedHere(r, true) || slices.ContainsFunc(d.attrsOf(r.format, true), func(a attr) bool { return a.key.Type == "block.insertion" })
}

// ForgetRescues is for characters that the author wants though it does not move them. It returns the unsent edits that say so.
func (d *Doc) ForgetRescues(by Author, ids []IDSpan) ([]Edit, error) {
	return d.noteIDs(by, ids, rescueKey, "")
}

// AdoptRescued is for a character that the author has just typed or marked. If it is in text that a move has saved, that is wanted, even
// if the mover has undone meanwhile. It returns the unsent edits that say so.
func (d *Doc) AdoptRescued(by Author, id ID) ([]Edit, error) {
	if d.slots == 0 {
		return nil, nil
	}
	at, _ := d.record(IDSpan{id, 1})
	if at.leaf == nil || d.noted(at.run().format, rescueKey) == "" {
		return nil, nil
	}
	var records []segment
	var shown []interval
	value := d.noted(at.run().format, rescueKey)
	for r := range d.all() {
		if r.visible() && d.noted(r.format, rescueKey) == value {
			records, shown = append(records, segment{id: r.id, n: r.length}), append(shown, interval{d.position(d.find(r.id)), int(r.length)})
		}
	}
	p := d.writerFor(by)
	p.note(records, rescueKey, "")
	p.keep(d.passageOf(shown...), 0, Claim{Size: Weakest})
	return p.edits, p.err
}

// HideUnsaved is the Mend for a laptop that has cancelled a move before it heard of the rescue, or of another mover's undo.
func (d *Doc) HideUnsaved(by Author) ([]Edit, error) {
	ids, edits, err := d.EndRescues(by)
	if err != nil || len(ids) == 0 {
		return edits, err
	}
	hides, err := d.HideIDs(by, ids, Claim{Size: Weakest})
	return append(edits, hides...), err
}
