package text

import (
	"encoding/json"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
)

// A Detail is a manuscript's title, if it has no Name, or else one key of its metadata. An empty Value removes it.
//
// An edit sets one by a mark that names no characters. So it is stored, sent and erased as any edit is, and works in an empty text.
// It does nothing to a Doc. Whoever keeps the log keeps the details, and so can list them without loading any text.
type Detail struct{ Name, Value string }

// DetailType is the type of those marks.
const DetailType = "stet:detail"

// Limits on details.
const (
	MaxMetadata    = 32  // keys
	MaxDetailName  = 64  // bytes
	MaxDetailValue = 512 // bytes
)

// IsDetail reports whether the edit sets a Detail.
func (e *Edit) IsDetail() bool { return e.Kind == Mark && e.At == Name{} && e.Key.Type == DetailType }

// Detail returns what such an edit sets.
func (e *Edit) Detail() (d Detail, _ error) {
	if d.Name = e.Key.Name; e.Value != "" && json.Unmarshal([]byte(e.Value), &d.Value) != nil || e.End != (Name{}) || e.Through {
		return d, invalid("a title or metadata must be a string, and has no range")
	}
	return d, d.check()
}

func (d Detail) check() error {
	if len(d.Name) > MaxDetailName || len(d.Value) > MaxDetailValue || !utf8.ValidString(d.Name) || !utf8.ValidString(d.Value) {
		return invalid("a title or a value of metadata may have %d bytes of UTF-8, and a key %d", MaxDetailValue, MaxDetailName)
	}
	return nil
}

// SetDetails returns the unsent edits that set some details, or none if any is invalid.
func (d *Doc) SetDetails(by Author, details []Detail) ([]Edit, error) {
	for _, detail := range details {
		if err := detail.check(); err != nil {
			return nil, err
		}
	}
	p := d.writerFor(by)
	for _, detail := range details {
		if detail.Value != "" {
			detail.Value = delta.Quote(detail.Value)
		}
		p.write(Edit{Kind: Mark, Key: Key{Type: DetailType, Name: detail.Name}, Value: detail.Value})
	}
	return p.edits, p.err
}
