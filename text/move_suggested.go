package text

import (
	"encoding/json"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// A suggested move is rejected by another move, since its words have to go wherever their struck copy is by then. Together the two
// count as none. So the slots of both have an unseen mark that says which suggestions they are for.
var suggestedKey = Key{Type: AnchorType, Name: "suggested"}

// A movePurpose is the value of that mark. It has a hash of each suggestion's name, and each block's words are a suggestion of their own.
type movePurpose struct {
	Suggestions []uint32 `json:"of"`
	Rejects     bool     `json:"rejects,omitzero"`
}

// NoteSuggested records that some Moves make suggestions or reject them, and returns the unsent edits that do so.
func (d *Doc) NoteSuggested(by Author, moves []Edit, suggestions []string, rejects bool) ([]Edit, error) {
	const most = MaxValue / 12
	why := movePurpose{Rejects: rejects}
	for _, name := range suggestions[:min(len(suggestions), most)] {
		why.Suggestions = append(why.Suggestions, uint32(xxhash.Sum64String(name)))
	}
	value, _ := json.Marshal(why) // it has only numbers
	p := d.writerFor(by)
	for _, e := range moves {
		p.write(Edit{Kind: Mark, Key: suggestedKey, Value: string(value), Through: true, At: Name{Stamp: e.Stamp}, End: Name{Stamp: e.Stamp}})
	}
	return p.edits, p.err
}

func (d *Doc) purposeOf(slot location) (why movePurpose) {
	if value := d.noted(slot.run().format, suggestedKey); value != "" {
		_ = json.Unmarshal([]byte(value), &why) // any other value is that of a plain move
	}
	return why
}

func (p movePurpose) rejects(other movePurpose) bool {
	return !other.Rejects && slices.ContainsFunc(p.Suggestions, func(s uint32) bool { return slices.Contains(other.Suggestions, s) })
}

// standingMoves returns the slots of the moves that have a record, the strongest first, but for rejections and what those reject.
func (d *Doc) standingMoves(at location) (slots []location) {
	o := d.arranged()
	if o == nil {
		return nil
	}
	var rejections []movePurpose
	for _, name := range d.movesOn(nil, at.run().format) {
		i, known := o.slots[name]
		if !known {
			continue
		}
		slot := d.find(o.stretches[i].first)
		why := d.purposeOf(slot)
		if k := slices.IndexFunc(rejections, func(p movePurpose) bool { return p.rejects(why) }); k >= 0 {
			rejections = slices.Delete(rejections, k, k+1)
		} else if why.Rejects {
			rejections = append(rejections, why)
		} else {
			slots = append(slots, slot)
		}
	}
	return slots
}
