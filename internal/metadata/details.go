// Package metadata holds a manuscript's title and metadata, as its ledger does.
package metadata

import (
	"crypto/sha256"
	"slices"
	"strings"

	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// Details are a manuscript's title and metadata. For each, the last edit in the log wins, so a removal leaves nothing behind.
// A value never changes, and nil has none. So ledgers share one, and a keystroke neither copies nor hashes it.
type Details struct {
	fields []field // by name
	sum    [sha256.Size]byte
}

type field struct {
	text.Detail
	sum [sha256.Size]byte
}

// MaxKeys is how much metadata an owner lets a manuscript have. Laptops that are apart can each add text.MaxMetadata keys.
const MaxKeys = 3 * text.MaxMetadata

func (d *Details) all() []field {
	if d == nil {
		return nil
	}
	return d.fields
}

func findField(fields []field, name string) (int, bool) {
	return slices.BinarySearchFunc(fields, name, func(f field, name string) int { return strings.Compare(f.Name, name) })
}

func (d *Details) get(name string) string {
	if i, found := findField(d.all(), name); found {
		return d.fields[i].Value
	}
	return ""
}

// List returns the title, if there is one, and then the metadata.
func (d *Details) List() (all []text.Detail) {
	for _, f := range d.all() {
		all = append(all, f.Detail)
	}
	return all
}

// Title is empty if there is none.
func (d *Details) Title() string { return d.get("") }

// Keys counts those of the metadata.
func (d *Details) Keys() int { return len(d.all()) - min(1, len(d.Title())) }

// Metadata returns a new map.
func (d *Details) Metadata() map[string]string {
	metadata := map[string]string{}
	for _, f := range d.all() {
		metadata[f.Name] = f.Value
	}
	delete(metadata, "")
	return metadata
}

// Sum returns the hash of details that are not nil. Do not change it.
func (d *Details) Sum() []byte { return d.sum[:] }

// Equal takes constant time.
func (d *Details) Equal(other *Details) bool {
	return d == other || d != nil && other != nil && d.sum == other.sum
}

// With returns the details after some changes.
func (d *Details) With(changes ...text.Detail) *Details {
	if len(changes) == 0 {
		return d
	}
	fields := slices.Clone(d.all())
	for _, change := range changes {
		i, found := findField(fields, change.Name)
		if found {
			fields = slices.Delete(fields, i, i+1)
		}
		if change.Value != "" && len(fields) <= MaxKeys+1 { // which leaves room to see that there are too many
			var w wire.Writer
			w.Text(change.Name)
			w.Text(change.Value)
			fields = slices.Insert(fields, i, field{change, sha256.Sum256(w)})
		}
	}
	if len(fields) == 0 {
		return nil
	}
	sum := sha256.New()
	for i := range fields {
		sum.Write(fields[i].sum[:])
	}
	return &Details{fields, [sha256.Size]byte(sum.Sum(nil))}
}

// After returns the details after some edits of any kinds.
func (d *Details) After(edits []text.Edit) *Details {
	var changes []text.Detail
	for i := range edits {
		if !edits[i].IsDetail() {
			continue
		} else if change, err := edits[i].Detail(); err == nil {
			changes = append(changes, change)
		}
	}
	return d.With(changes...)
}

// MergeInto returns the changes from a base to d that other details lack. It leaves out any that those have made differently, and
// reports whether there are such.
func (d *Details) MergeInto(other, base *Details) (changes []text.Detail, conflicts bool) {
	merge := func(name string) {
		switch mine, theirs, was := d.get(name), other.get(name), base.get(name); {
		case mine == was || mine == theirs:
		case theirs == was:
			changes = append(changes, text.Detail{Name: name, Value: mine})
		default:
			conflicts = true
		}
	}
	for _, f := range base.all() {
		merge(f.Name)
	}
	for _, f := range d.all() {
		if base.get(f.Name) == "" {
			merge(f.Name)
		}
	}
	return changes, conflicts
}
