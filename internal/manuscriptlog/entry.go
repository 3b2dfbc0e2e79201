package manuscriptlog

import (
	"slices"

	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// Kind says what an entry records.
type Kind uint8

// These kinds make up a laptop's stream, whose items are numbered without gaps.
const (
	Edits    Kind = iota // Member's writer Replica made Edits
	Confirm              // Member now writes under Cut, and releases its earlier pin
	Leave                // Member releases its pins, and voids its asks up to Number
	Fallback             // Member's next edits were made by comparing paragraphs; this changes nothing itself
)

// The owner writes these kinds.
const (
	Grant  Kind = iota + Fallback + 1 // the laptop ID, in its ask Number, is granted Cut
	Cut                               // everybody compacts under Policy; the Granted members get the new cut
	Seal                              // the checkpoint at index Number has Digest, and its snapshot of Size bytes replaces Dropped
	Retire                            // Member's pins are released, by an operator or because they have expired
	Term                              // the entries from here on were ordered in term Number
	Erase                             // the manuscript is deleted
	Revive                            // a deleted manuscript is made again, empty

	BackupBegin  // only in format 3: a backup that is being made pins Cut
	BackupEnd    // only in format 3: that backup is complete, so the pin of the one before is released
	Restore      // the log up to index Number is from a backup; branch ID and a recovery begin
	Adopt        // the state becomes Snapshot, which a laptop had from the lost log
	EndRecovery  // no more states are adopted, and cuts go on
	EndAfterLoss // the same, once the loss whose report is Number was known; see Ledger.BranchFor
	MarkPin      // the row ID keeps Cut for the BackupPoint whose id is Number
	Inherit      // a lost log had deleted the manuscript Number times, last by the deletion ID; see Ledger.MayInherit

	eraseText // only in an encoding: an Erase that KeepsDetails
	eraseBook // only in an encoding: an Erase that EndsLinks

	Graft // the Number entries before it have edits under cold pins, and Graft is what those do to a thin laptop; see grafts.go
	Trash // the manuscript is in the trash until the time Number, or with 0 is not; see trash.go

	kinds
)

// InStream reports whether entries of this kind are part of a laptop's stream.
func (k Kind) InStream() bool { return k <= Fallback }

// An Entry is one record of a manuscript's log. Its kind says which fields it uses.
type Entry struct {
	Kind          Kind
	Policy        text.Policy // of a Cut
	Early         bool        // of a Cut: it does not count towards the closing of hidden text; see text.Doc.CompactEarly
	SparesWriters bool        // of a Cut: see forgetGoneMembers
	Wording       Wording     // of a Cut
	Cut           uint32      // NoCut in a Grant or a Confirm that an adoption has voided
	Member        int         // an index in Ledger.Members
	Replica       uint64      // the writer of an entry of a stream
	Edits         []text.Edit // all by Replica, and under one cut
	Granted       []int       // of a Cut: indexes in Ledger.Members

	Shelving Shelving // of a Cut
	Archived bool     // of a Seal: the archive has the log up to its checkpoint; see trail.go
	Loose    bool     // of a Seal: see loose.go

	KeepsDetails bool // of an Erase: it is a discard's, so the title and metadata stay
	EndsLinks    bool // of an Erase: it is a deletion, by release 1.3 or later; see nextErasureID

	Receipts []Receipt // of the imports that the entry makes, or brings back after a restore

	ID, Number    uint64 // their meaning is given with each kind
	Name          string // of a Grant: see Member.Name
	Time          uint64 // Unix seconds
	Expiry        uint32 // of a Grant: see Member.Expiry
	Digest        text.Digest
	Size, Dropped uint64 // of a Seal, in bytes
	Weight        uint64 // of a Seal: the text's, at its checkpoint
	LeastText     uint64 // of a Seal: it showed at least so many bytes then
	Snapshot      []byte // of an Adopt; shares the bytes that the entry was read from
	Graft         []byte // of a Graft, likewise; a trail leaves it out
}

// Items returns how many numbers of its laptop's stream the entry takes.
func (e *Entry) Items() int {
	switch {
	case e.Kind == Edits:
		return len(e.Edits)
	case e.Kind.InStream():
		return 1
	}
	return 0
}

// These are added to the policy of a Cut.
const (
	flagEarly         = 4
	flagShelving      = 8 // its Shelving is not zero
	flagSparesWriters = 16
	flagWording       = 32 // times its Wording
)

// These are added to the Size of a Seal.
const (
	flagArchived  = 1 << 40
	flagLeastText = 1 << 42 // its LeastText is not zero
)

// The most edits in one entry.
const (
	MaxEdits       = 1 << 16
	MaxImportEdits = 1 << 20 // if it has a receipt
)

// Write appends the entry to w.
func (e *Entry) Write(w *wire.Writer) {
	e.writeHead(w)
	var next text.Stamp
	for i := range e.Edits {
		next = writeEdit(w, &e.Edits[i], next)
	}
}

// leastEditBytes is the size of the shortest sound edit. It keeps a false count from reserving much memory.
const leastEditBytes = 4

// Read overwrites e with the next entry in r, reusing the space of its edits.
func (e *Entry) Read(r *wire.Reader) {
	edits := e.Edits[:0]
	next := text.Stamp{}
	n := e.readHead(r)
	edits = slices.Grow(edits, min(n, len(r.Rest)/leastEditBytes))
	for ; n > 0 && r.Err == nil; n-- {
		next.Replica = e.Replica
		edits = append(edits, text.Edit{})
		next = readEdit(r, &edits[len(edits)-1], next)
	}
	e.Edits = edits
}

// writeHead writes all but the edits themselves. A cut is written plus one, so that NoCut is 0.
func (e *Entry) writeHead(w *wire.Writer) {
	if e.KeepsDetails {
		w.Byte(byte(eraseText))
		return
	} else if e.EndsLinks {
		w.Byte(byte(eraseBook))
		return
	}
	e.writeKind(w)
	if e.Kind.InStream() {
		w.Int(e.Member)
		w.Uint(e.Replica)
	}
	switch e.Kind {
	case Edits:
		w.Int(len(e.Edits))
	case Confirm, BackupEnd:
		w.Uint32(e.Cut + 1)
	case Leave, Term, EndAfterLoss, Trash:
		w.Uint(e.Number)
	case Grant:
		w.Fixed(e.ID)
		w.Uint(e.Number)
		w.Text(e.Name)
		w.Uint(e.Time)
		w.Uint32(e.Cut + 1)
		w.Uint32(e.Expiry)
	case Cut:
		flags := byte(e.Policy) | byte(e.Wording)*flagWording
		if e.Early {
			flags |= flagEarly
		}
		if e.SparesWriters {
			flags |= flagSparesWriters
		}
		if e.Shelving != (Shelving{}) {
			w.Byte(flags | flagShelving)
			e.Shelving.write(w)
		} else {
			w.Byte(flags)
		}
		w.Uint(e.Time)
		w.Int(len(e.Granted))
		for _, m := range e.Granted {
			w.Int(m)
		}
	case Seal:
		w.Uint(e.Number)
		w.Raw(e.Digest[:])
		size := e.Size
		if e.Archived {
			size |= flagArchived
		}
		if e.Loose {
			size |= flagLoose
		}
		if e.LeastText > 0 {
			w.Uint(size | flagLeastText)
			w.Uint(e.LeastText)
		} else {
			w.Uint(size)
		}
		w.Uint(e.Dropped)
		w.Uint(e.Weight)
	case Retire:
		w.Int(e.Member)
	case BackupBegin:
		w.Uint32(e.Cut + 1)
		w.Uint(e.Time)
	case MarkPin:
		w.Uint(e.ID)
		w.Uint(e.Number)
		w.Uint32(e.Cut + 1)
		w.Uint(e.Time)
	case Restore, Inherit:
		w.Uint(e.ID)
		w.Uint(e.Number)
	case Adopt:
		w.Bytes(e.Snapshot)
	case Graft:
		w.Uint(e.Number)
		w.Bytes(e.Graft)
	}
}

// readHead is the inverse of writeHead. It returns how many edits follow.
func (e *Entry) readHead(r *wire.Reader) (edits int) {
	e.readKind(r)
	if e.Kind.InStream() {
		e.Member = r.Int()
		e.Replica = r.Uint()
	}
	switch e.Kind {
	case Edits:
		if len(e.Receipts) > 0 {
			return int(r.Upto(MaxImportEdits))
		}
		return int(r.Upto(MaxEdits))
	case Confirm, BackupEnd:
		e.Cut = r.Uint32() - 1
	case Leave:
		e.Number = r.Upto(MaxNumber)
	case Term, EndAfterLoss, Trash:
		e.Number = r.Uint()
	case Grant:
		e.ID = r.Fixed()
		e.Number = r.Uint()
		e.Name = r.Text()
		e.Time = r.Uint()
		e.Cut = r.Uint32() - 1
		e.Expiry = r.Uint32()
	case Cut:
		flags := r.Upto(3*flagWording | flagSparesWriters | flagShelving | flagEarly | uint64(text.Off))
		e.Policy, e.Early = text.Policy(flags%flagEarly), flags&flagEarly != 0
		e.SparesWriters, e.Wording = flags&flagSparesWriters != 0, Wording(flags/flagWording)
		r.Require(e.Policy <= text.Off)
		if flags&flagShelving != 0 {
			e.Shelving.read(r)
		}
		e.Time = r.Uint()
		e.Granted = wire.List(r, r.Int)
	case Seal:
		e.Number = r.Uint()
		copy(e.Digest[:], r.Raw(len(e.Digest)))
		size := r.Uint()
		e.Size, e.Archived, e.Loose = size&^(flagArchived|flagLoose|flagLeastText), size&flagArchived != 0, size&flagLoose != 0
		if size&flagLeastText != 0 {
			e.LeastText = r.Uint()
		}
		e.Dropped = r.Uint()
		e.Weight = r.Uint()
	case Retire:
		e.Member = r.Int()
	case BackupBegin:
		e.Cut = r.Uint32() - 1
		e.Time = r.Uint()
	case MarkPin:
		e.ID = r.Upto(pointIDs - 1)
		r.Require(e.ID >= BackupID)
		e.Number = r.Uint()
		e.Cut = r.Uint32() - 1
		e.Time = r.Uint()
	case Restore, Inherit:
		e.ID = r.Uint()
		e.Number = r.Uint()
	case Adopt:
		e.Snapshot = r.Bytes()
	case Graft:
		e.Number = r.Upto(MaxNumber)
		e.Graft = r.Bytes()
	case eraseText, eraseBook:
		r.Require(len(e.Receipts) == 0)
		e.Kind, e.KeepsDetails, e.EndsLinks = Erase, e.Kind == eraseText, e.Kind == eraseBook
	}
	return 0
}

// MaxNumber bounds indexes and the numbers of asks and items, so that adding to one cannot overflow.
const MaxNumber = 1 << 62

// CountEdits returns how many edits the next entry in r has, without reading them.
func CountEdits(r *wire.Reader) int { return new(Entry).readHead(r) }
