package owner

import (
	"errors"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// An offered state is a ledger and a text. The service has attested the ledger, but never had the text in memory. So it
// believes the ledger once the MAC is right, and that ledger then bounds the text. What remains unchecked is the words.

const (
	// memoryPerWeight is well above what loading an honest text takes for each unit of its ledger's weight.
	memoryPerWeight = 128

	// maxOfferedMemory is twice what loading is charged for the full-size manuscript with thirty laptops away. Each
	// comment on the whole of that adds 0.6 GiB to the charge, though far less to the memory.
	maxOfferedMemory = 8 << 30
)

// load checks the offer's ledger, and only then loads its text.
func (f *offer) load() (*text.Doc, error) {
	ledger, encoded, err := manuscriptlog.SplitSnapshot(f.snapshot)
	if err != nil {
		return nil, err
	}
	f.ledger = ledger
	if err := f.checkLedger(); err != nil {
		return nil, err
	}
	if f.onlyAsks {
		return nil, errForgotten
	}
	doc, err := text.LoadWithin(encoded, f.budget())
	if err != nil {
		return nil, err
	}
	if manuscriptlog.Weigh(doc) > clearingWeight {
		return nil, errors.New("it is over the limit of size")
	}
	if !ledger.Fits(doc.Pins()) || !ledger.HasStampsOf(doc) {
		return nil, errors.New("its ledger and its text disagree")
	}
	return doc, doc.Verify()
}

func (f *offer) checkLedger() error {
	l := f.ledger
	f.ledgerAttested = f.attestation.Position == l.Position() && f.attester.VerifyLedger(f.attestation, l.Hash())
	switch {
	case l.Erased:
		return errors.New("it is deleted")
	case f.ledgerAttested:
		return nil
	case f.attester.VerifyPosition(f.attestation) && f.attestation.Covers(l.Position()):
		return l.Check()
	}
	return errUnattested
}

var errUnattested = errors.New(protocol.Unattested)

// memory returns about how many bytes the offer's text takes once it is loaded, or 0 if prepare will refuse to load it.
func (f *offer) memory() int64 {
	ledger, encoded, err := manuscriptlog.SplitSnapshot(f.snapshot)
	if err != nil {
		return 0
	}
	trial := offer{attestation: f.attestation, attester: f.attester, ledger: ledger}
	if trial.checkLedger() != nil {
		return 0
	}
	size, err := text.FootprintOf(encoded)
	if err != nil {
		return 0
	}
	return min(size.Bytes, trial.budget())
}

// budget returns how many bytes the offer's text may take to load.
func (f *offer) budget() int64 {
	weight := min(f.ledger.Weight+f.ledger.Window.Weight, maxOfferedMemory/memoryPerWeight)
	return memoryPerWeight * int64(weight)
}

// restoreColdPins sets the snapshot to be adopted, given the offer's text.
func (f *offer) restoreColdPins(doc *text.Doc, stored manuscriptlog.StoredLog) (err error) {
	if f.whole = f.snapshot; len(doc.Pins()) == len(f.ledger.Pins) {
		return nil
	}
	if f.whole, err = stored.With(f.tail).Complete(f.snapshot, doc); len(f.whole) > protocol.MaxOffer {
		return errors.New("with its cold pins, the offered state is too large")
	}
	return err
}
