package owner

import (
	"errors"
	"slices"

	"github.com/stetsync/stet/internal/manuscriptlog"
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
func (f *Offer) load() (*text.Doc, error) {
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
	if !agree(ledger, doc) {
		return nil, errors.New("its ledger and its text disagree")
	}
	return doc, doc.Verify()
}

func (f *Offer) checkLedger() error {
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

var errUnattested = errors.New("the service has not attested it")

// Memory returns about how many bytes the offer's text takes once it is loaded, or 0 if Prepare will refuse to load it.
func (f *Offer) Memory() int64 {
	ledger, encoded, err := manuscriptlog.SplitSnapshot(f.snapshot)
	if err != nil {
		return 0
	}
	trial := Offer{attestation: f.attestation, attester: f.attester, ledger: ledger}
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
func (f *Offer) budget() int64 {
	weight := min(f.ledger.Weight+f.ledger.Window.Weight, maxOfferedMemory/memoryPerWeight)
	return memoryPerWeight * int64(weight)
}

// agree reports whether a text keeps a ledger's cuts, and has used just the stamps that the ledger says. Laptops take
// their next stamps from the text, and the owner checks them against the ledger.
func agree(l *manuscriptlog.Ledger, doc *text.Doc) bool {
	if !slices.Equal(l.Kept(), doc.Pins()) || l.Newest().Era != doc.HighestEra() {
		return false
	}
	for i := range l.Members {
		m := &l.Members[i]
		if last := m.Last; last.Tick > 0 && last.Cut == doc.Cut() && last.Tick != doc.LastTick(last.Replica) {
			return false
		}
	}
	return true
}
