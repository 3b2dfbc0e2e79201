package manuscriptlog

import (
	"path"
	"slices"

	"github.com/stetsync/stet/internal/wire"
)

// A Receipt says that an import has been made. It is a part of the very entry that has the import's edits. No position lies
// within an entry, so every state of a log has both or neither: on a laptop, in a backup and after an adoption.
//
// It holds no text. A restored version, and any other change that the API makes, has one too.
type Receipt struct {
	Laptop  uint64 // the id of the one that made the import; it also names what is stored of the file
	Stamp   uint64 // a hash of the stamp that the file had
	File    uint64 // a hash of all that the file says; 0 if that is not known
	Expires uint64 // in Unix seconds; the first cut after that may forget the receipt

	Harmless bool // if a restore has it made twice, as with comments, which are read once however often they are there

	Call
}

// PartOfAFile is the File of an import that a laptop's fallback brings back. That adds its words, but makes none of its deletions.
// So no file counts as its repeat, and each with its stamp is doubted.
const PartOfAFile = 1

// Importer is the name of each laptop with which the API makes an import, after its token's subject.
const Importer = "(import)"

// Annotator is likewise the name of each with which it comments or anchors. Such a one is treated as an importer, but logs no receipt.
const Annotator = "(comment)"

// Editor is likewise the name of each with which it makes small edits.
const Editor = "(edit)"

// IsAPIName reports whether a member's name is one of those three.
func IsAPIName(name string) bool {
	return slices.Contains([]string{Importer, Annotator, Editor}, path.Base(name))
}

// ImportSilence is the seconds after which an import that is not connected is taken for dead. One that is not gets no harm
// from that: it has saved nothing, or all.
const ImportSilence = 15 * 60

// IsImporter reports whether a member is one of those laptops.
func (m *Member) IsImporter() bool { return IsAPIName(m.Name) }

// HasImported reports whether a member is an import's laptop, and has edited.
func (m *Member) HasImported() bool { return path.Base(m.Name) == Importer && m.Last.Tick > 0 }

// ReceiptLifetime is the least seconds for which a receipt is kept.
const ReceiptLifetime = 31 * 24 * 60 * 60

// MaxReceipts is how many a ledger keeps.
const MaxReceipts = 1000

// Forgotten returns how many imports came before those whose receipts the ledger has.
func (l *Ledger) Forgotten() uint64 { return l.Imports - uint64(len(l.Receipts)) }

// HasReceipt reports whether the ledger has the receipt of a laptop's import.
func (l *Ledger) HasReceipt(laptop uint64) bool {
	return slices.ContainsFunc(l.Receipts, func(r Receipt) bool { return r.Laptop == laptop })
}

// ReceiptsBeyond returns those of the imports that another ledger lacks. Releases 1.0 and 1.1 logged none, so for an import
// of theirs it makes one up, with no File.
func (l *Ledger) ReceiptsBeyond(other *Ledger, now uint64) (beyond []Receipt) {
	for _, r := range l.Receipts {
		if !other.HasReceipt(r.Laptop) && r.Expires > now {
			beyond = append(beyond, r)
		}
	}
	for _, m := range l.unreceipted() {
		if m.Last != other.Member(m.ID).Last && !other.HasReceipt(m.ID) {
			beyond = append(beyond, Receipt{Laptop: m.ID, Expires: now + ReceiptLifetime})
		}
	}
	return beyond
}

// unreceipted returns the importers that have edited, and have no receipt.
func (l *Ledger) unreceipted() (members []*Member) {
	for i := range l.Members {
		if m := &l.Members[i]; m.HasImported() && !l.HasReceipt(m.ID) {
			members = append(members, m)
		}
	}
	return members
}

// HasUnknownImport reports whether a laptop has brought back an import of release 1.0 or 1.1, whose record was lost with the
// cluster. That may have been of any file that those releases exported.
func (l *Ledger) HasUnknownImport() bool {
	return slices.ContainsFunc(l.Receipts, func(r Receipt) bool { return r.File == 0 })
}

// HasImportOfRelease1 reports whether the ledger still lists an import of release 1.0, which kept no record at all. Those of 1.1
// numbered their asks from far higher up, and those of later releases are accounted for.
func (l *Ledger) HasImportOfRelease1() bool {
	recorded := func(m *Member) bool { return m.Ask >= 2*AsksPerStart }
	return uint64(len(slices.DeleteFunc(l.unreceipted(), recorded))) > l.Forgotten()
}

// addReceipts skips those that it has, since two laptops may bring one import back after a restore.
func (l *Ledger) addReceipts(receipts []Receipt) {
	for _, r := range receipts {
		if r.Minor {
			l.addMinor(r)
		} else if !l.HasReceipt(r.Laptop) {
			l.Imports++
			l.Receipts = lastOf(append(l.Receipts, r), MaxReceipts)
		}
	}
}

// forgetReceipts drops only the oldest, so that Forgotten says which are gone.
func (l *Ledger) forgetReceipts(now uint64) {
	for _, list := range []*[]Receipt{&l.Receipts, &l.minor} {
		for len(*list) > 0 && (*list)[0].Expires <= now {
			*list = (*list)[1:]
		}
		if len(*list) == 0 {
			*list = nil
		}
	}
}

// withReceipts is added to the kind of an entry that has some.
const withReceipts = 0x80

func (r *Receipt) write(w *wire.Writer) {
	w.Fixed(r.Laptop)
	w.Fixed(r.Stamp)
	w.Fixed(r.File)
	w.Uint(r.Expires)
	if w.Flags(r.Harmless, r.Call != Call{}); r.Call != (Call{}) {
		r.Call.write(w)
	}
}

func (e *Entry) writeKind(w *wire.Writer) {
	if len(e.Receipts) == 0 {
		w.Byte(byte(e.Kind))
		return
	}
	w.Byte(byte(e.Kind) | withReceipts)
	w.Int(len(e.Receipts))
	for i := range e.Receipts {
		e.Receipts[i].write(w)
	}
}

// readKind is the inverse of writeKind, and clears the rest of the entry.
func (e *Entry) readKind(r *wire.Reader) {
	first := r.Byte()
	*e = Entry{Kind: Kind(first &^ withReceipts)}
	r.Require(e.Kind < kinds)
	if first&withReceipts != 0 {
		e.Receipts = wire.List(r, func() Receipt {
			receipt, hasCall := Receipt{Laptop: r.Fixed(), Stamp: r.Fixed(), File: r.Fixed(), Expires: r.Uint()}, false
			if r.Flags(&receipt.Harmless, &hasCall); hasCall {
				receipt.Call.read(r)
			}
			return receipt
		})
		r.Require(len(e.Receipts) > 0)
	}
}

// receipts describes their part of a ledger's format.
func (c *ledgerCodec) receipts(l *Ledger) {
	first := l.Imports // or 0, if the minor ones come before
	if l.MinorCalls > 0 {
		first = 0
	}
	if plain(c, &first); first == 0 {
		c.minor(l)
		plain(c, &l.Imports)
	} else if !c.writing() {
		l.Imports = first
	}
	rows(c, &l.Receipts, MaxReceipts, func(r, before *Receipt) {
		c.random(&r.Laptop, 8)
		c.random(&r.Stamp, 8)
		c.random(&r.File, 8)
		offset(c, &r.Expires, before.Expires)
		hasCall := r.Call != Call{}
		if c.flags(&r.Harmless, &hasCall); hasCall {
			c.call(&r.Call)
		}
	})
	c.require(l.Imports <= MaxNumber && uint64(len(l.Receipts)) <= l.Imports)
}
