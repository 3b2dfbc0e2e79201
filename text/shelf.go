package text

import (
	"errors"
	"fmt"
	"slices"
)

// A Shelf is a manuscript at a cut, with all of its pins, as the service stores it. It is immutable.
type Shelf struct {
	bytes []byte
	doc   *Doc
}

// An Effort says what a call may use. The zero value is one core, and only the decoders' own bound on memory.
type Effort struct {
	Cores  int
	Memory int64 // in bytes
}

const shelfV4 = 0xD4

// IsShelf reports whether some bytes are meant as a shelf, and not as a snapshot.
func IsShelf(b []byte) bool { return len(b) > 0 && b[0] == shelfV4 }

// Shelve converts a document that has logged nothing since its cut.
func Shelve(d *Doc, _ Effort) (*Shelf, error) {
	d = d.logged().restricted(d.pins)
	if d.cut > 0 {
		d.digested(true)
	}
	return OpenShelf(append([]byte{shelfV4}, d.SnapshotSmall()...))
}

// OpenShelf returns the shelf that has the given Bytes. It keeps them.
func OpenShelf(b []byte) (*Shelf, error) {
	if !IsShelf(b) {
		return nil, corrupt("it is not a shelf")
	}
	d, err := Load(b[1:])
	if err != nil {
		return nil, err
	}
	return &Shelf{b, d}, nil
}

// Bytes returns the shelf for OpenShelf. The caller must not change them.
func (s *Shelf) Bytes() []byte { return s.bytes }

// Pieces returns Bytes in the parts that change separately.
func (s *Shelf) Pieces() [][]byte { return [][]byte{s.bytes} }

// Cut returns the newest cut.
func (s *Shelf) Cut() uint32 { return s.doc.cut }

// Pins is as for a Doc.
func (s *Shelf) Pins() []uint32 { return s.doc.Pins() }

// Digest returns the digest of the cut; see CutRule.Shelved.
func (s *Shelf) Digest() Digest { return s.doc.digest }

// Stats counts what the shelf holds.
func (s *Shelf) Stats() Stats { return s.doc.Stats() }

// Weights returns about those of a replica that keeps every pin from the given one on.
func (s *Shelf) Weights(from uint32) Weights {
	return s.doc.restricted(s.doc.pins[s.doc.pins.countUpTo(int32(min(from, s.Cut()))-1):]).weights()
}

// Thaw returns the state of a replica that has only ever kept some of the older pins.
func (s *Shelf) Thaw(keep []uint32, _ Effort) (*Doc, error) {
	if _, err := s.doc.pins.next(keep); err != nil {
		return nil, fmt.Errorf("%w: %v", ErrReleased, err)
	}
	d, err := Load(s.bytes[1:])
	if err != nil {
		return nil, err
	}
	d = d.restricted(slices.Compact(append(slices.Clone(keep), d.cut)))
	d.digest = s.Digest()
	return d, nil
}

// Next applies a window's edits in order, and takes the cut that ends it. It lists the edits that were invalid.
func (s *Shelf) Next(edits []Edit, rule CutRule, effort Effort) (next *Shelf, invalid []int, err error) {
	d, err := Load(s.bytes[1:])
	if err != nil {
		return nil, nil, err
	}
	_ = d.Batch(func() error {
		for i, e := range edits {
			if errors.Is(d.Apply(e), ErrInvalid) {
				invalid = append(invalid, i)
			}
		}
		return nil
	})
	if _, err := d.CompactBy(rule); err != nil {
		return nil, nil, err
	}
	next, err = Shelve(d, effort)
	return next, invalid, err
}
