package manuscriptlog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// A State is what a log amounts to.
type State struct {
	Ledger *Ledger
	Doc    *text.Doc
}

// NewState returns the state of an empty log.
func NewState() State { return State{NewLedger(), text.New()} }

// ErrDigest means that a replica's text differed from the service's at a cut.
var ErrDigest = errors.New("the digest of a cut does not match")

// Apply folds in the next entry. An edit that the text finds invalid does nothing, on every replica alike.
func (s State) Apply(e *Entry) error {
	if s.Ledger.Seals(e) && e.Digest != s.Doc.Digest() {
		return ErrDigest
	}
	if err := s.Ledger.Apply(e); err != nil {
		return err
	}
	switch e.Kind {
	case Edits:
		return s.Doc.Batch(func() error { return s.applyEdits(e.Edits) })
	case Cut:
		compact := s.Doc.Compact
		if e.Early {
			compact = s.Doc.CompactEarly
		}
		_, err := compact(s.Ledger.Older())
		return err
	case Erase:
		s.Doc.Replace(text.New())
	case Adopt:
		adopted, err := LoadSnapshot(e.Snapshot)
		if err != nil {
			return err
		}
		s.Doc.Replace(adopted.Doc)
	}
	return nil
}

func (s State) applyEdits(edits []text.Edit) error {
	for i := range edits {
		if err := s.Doc.Apply(edits[i]); err != nil && !errors.Is(err, text.ErrInvalid) {
			return err
		}
	}
	return nil
}

const snapshotMagic = "stet"

// Snapshot returns the logged state as bytes.
func (s State) Snapshot() []byte { return s.wrap(s.Doc.Snapshot()) }

// SnapshotSmall is Snapshot for what is stored for long. It is smaller, and slower to write and to load.
func (s State) SnapshotSmall() []byte { return s.wrap(s.Doc.SnapshotSmall()) }

func (s State) wrap(doc []byte) []byte {
	w := append(wire.Writer(snapshotMagic), wire.Version)
	w.Bytes(s.Ledger.Encode())
	w.Raw(doc)
	return w.Sum()
}

// LoadSnapshot is the inverse of Snapshot.
func LoadSnapshot(snapshot []byte) (s State, err error) {
	var doc []byte
	s.Ledger, doc, err = SplitSnapshot(snapshot)
	if err != nil {
		return State{}, err
	}
	s.Doc, err = text.Load(doc)
	if err != nil {
		return State{}, err
	}
	if !slices.Equal(s.Ledger.Kept(), s.Doc.Pins()) {
		return State{}, errors.New("the snapshot's ledger and text disagree")
	}
	return s, nil
}

// SplitSnapshot returns a snapshot's ledger, and the bytes that text.Load takes.
func SplitSnapshot(snapshot []byte) (ledger *Ledger, doc []byte, err error) {
	r := wire.Checked(snapshot)
	r.Require(string(r.Raw(len(snapshotMagic))) == snapshotMagic)
	if err := r.Version(); errors.Is(err, wire.ErrVersion) {
		return nil, nil, fmt.Errorf("a snapshot cannot be read: %w", err)
	}
	ledger, err = DecodeLedger(r.Bytes())
	if err = errors.Join(err, r.Err); err != nil {
		return nil, nil, fmt.Errorf("not a sound snapshot: %w", err)
	}
	return ledger, r.Rest, nil
}
