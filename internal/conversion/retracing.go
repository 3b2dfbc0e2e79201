package conversion

import (
	"hash/fnv"
	"net/http"
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/wire"
)

// HashOfMark stands for a mark in the steps of an import.
func HashOfMark(a delta.Attribute) uint64 {
	var w wire.Writer
	w.Text(a.Type)
	w.Text(a.Name)
	w.Text(a.Value)
	hash := fnv.New64a()
	hash.Write(w)
	return hash.Sum64()
}

var retracing = defineStep("retracing", http.StatusConflict, func(w work) (outcome, error) {
	marks, seen := map[uint64]delta.Attribute{}, map[delta.Attribute]bool{}
	for _, known := range w.Texts {
		for _, op := range known {
			for _, a := range op.Attributes {
				if !seen[a] {
					seen[a] = true
					removal := delta.Attribute{Type: a.Type, Name: a.Name}
					marks[HashOfMark(a)], marks[HashOfMark(removal)] = a, removal
				}
			}
		}
	}
	all, inserted := []delta.Delta{w.text(0)}, &wire.Reader{Rest: []byte(w.text(1).Text())}
	r := &wire.Reader{Rest: w.Bytes}
	for r.More() && r.Uint() <= uint64(w.Ticks) {
		all = append(all, wire.List(r, func() delta.Op {
			op := delta.Op{Insert: string(inserted.Raw(r.Int())), Retain: r.Int(), Delete: r.Int()}
			op.Attributes = wire.List(r, func() delta.Attribute { return marks[r.Fixed()] })
			// A mark that none of the texts has was only inherited, and is gone again.
			op.Attributes = slices.DeleteFunc(op.Attributes, func(a delta.Attribute) bool { return a.Type == "" })
			return op
		}))
	}
	if r.Err != nil || inserted.Err != nil {
		return outcome{}, wire.ErrMalformed
	}
	return outcome{Text: packedText(delta.ComposeAll(all))}, nil
})

// SavedPart returns a text after those steps of a patch that take so many ticks. Now is what has become of that.
func (c Converter) SavedPart(start, patch, now delta.Delta, steps []byte, ticks uint32) (delta.Delta, error) {
	out, err := c.run(retracing, work{Texts: texts(start, patch, now), Bytes: steps, Ticks: ticks})
	return delta.Delta(out.Text), err
}
