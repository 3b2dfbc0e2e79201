//go:build linux

package audit

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"log"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// Stamp, Name, Span, Range, Claim and Edit are as docs/design.md defines them.
type Stamp struct{ Cut, Era, Replica, Tick uint64 }

func (a Stamp) compare(b Stamp) int {
	return cmp.Or(cmp.Compare(a.Cut, b.Cut), cmp.Compare(a.Era, b.Era), cmp.Compare(a.Replica, b.Replica), cmp.Compare(a.Tick, b.Tick))
}

type Name struct {
	Number uint64 `json:",omitzero"`
	Stamp  Stamp  `json:",omitzero"`
}

type Span struct {
	From Name
	Len  uint64
}

type Range struct{ At, End, From Name }

type Claim struct {
	Size    uint64
	Verdict bool
}

type Key struct {
	Type, Name string
	Since      uint64
}

type Edit struct {
	Stamp              Stamp
	Op                 int
	Through            bool    `json:",omitzero"`
	At, End            Name    `json:",omitzero"`
	Text, Value        string  `json:",omitzero"`
	Spans              []Span  `json:",omitzero"`
	Key                Key     `json:",omitzero"`
	Claim              Claim   `json:",omitzero"`
	Ranges             []Range `json:",omitzero"`
	Seen               []Stamp `json:",omitzero"`
	Undoes, Generation uint64  `json:",omitzero"`
}

// typed returns the letters that an edit inserts.
func (e Edit) typed() string {
	if e.Op != opInsert {
		return ""
	}
	return e.Text
}

const (
	opInsert = iota
	opDelete
	opMark
	opMove
	opHide
	opKeep
)

// An Entry of a manuscript's log, as docs/protocol.md defines it.
type Entry struct {
	Kind                        int
	Member, Writer, Laptop, Cut uint64   `json:",omitzero"`
	Members                     []uint64 `json:",omitzero"`
	Edits                       []Edit   `json:",omitzero"`
	Rest                        []uint64 `json:",omitzero"` // the fields that are only compared
	HotFrom                     uint64   `json:",omitzero"` // a Cut's oldest hot cut
	Early                       bool     `json:",omitzero"`
	Receipts                    []uint64 `json:",omitzero"` // the laptop of each
	state                       []byte   // an Adopt's snapshot
}

const (
	kindEdits = iota
	kindConfirm
	kindLeave
	kindFallback // the last of those that a laptop pushes
	kindGrant
	kindCut
	kindSeal
	kindRetire
	kindTerm
	kindErase
	kindRevive
	kindBackupBegin
	kindBackupEnd
	kindRestore
	kindAdopt
	kindEndRecovery
	kindEndAfterLoss
	kindMarkPin
	kindInherit
	kindEraseText
	kindEraseBook
	kindGraft
)

// The kinds of notice that a laptop may give when its edits could not be placed exactly.
const (
	fellBack   = "fallback"
	reinserted = "reinserted" // text from before its first sync
)

// The actions that may bring text back.
const (
	undoing = "undoing" // an undo, a redo, or a paste just after its cut
	pasting = "pasting" // a later paste, which is a copy if any of the passage shows again
)

// A glance is a tab's reading at once after its edits are acknowledged.
const glance = "glance"

// An Event is one line of the record. What says which fields it has:
//
//	from a laptop's API
//	  made     Run, Doc, N (the action), Edits, Typed, Deleted, Got (undoing or pasting), or Text, a comment on Linked; written before the laptop can store it
//	  mended   Run, Doc, Edits: the moves that a laptop has made by itself, to mend ties
//	  status   Run, Doc, N (acknowledged), Saved
//	  read     Run, Doc, N (its log's index), Term, Restored, Unsent, Shows, Dead (tombstones and roots), Hidden, Final
//	  notice   Run, Doc, Got (its kind), Text, and a fallback's Edits and Shows (its copy)
//	  copy     Run, Doc, Shows; one for each that is on its disk, when it obeys an order
//	  left     Run, once it has left a manuscript and deleted its copy
//	  error    Run, Doc, Text
//	from a tab, each with its Browser
//	  made     as above without Edits, but with the marked characters Left and Right of it; or Text, a link on Linked; or Moved
//	  status   as above
//	  shown    Run, Doc, N (its actions, all acknowledged), Shows, Final, Got (a glance, or nothing)
//	  told     Run, Doc, Got (the kind of notice), Text
//	  write    Got, the durability of an IndexedDB transaction
//	from the wire
//	  push     Doc, Entry (with the Laptop that said hello), Browser if it is one, the first time that it is sent
//	  pushed again  Doc, Unsent: the stamps of a push to a restored cluster
//	  entry    Doc, N (index), Entry, the first time that anybody is sent this at that index
//	  snapshot Doc, N (index), likewise; these two are Restored if the cluster that sent them has been
//	  history  Doc; after a restore, the log from index N on follows the lost log's state at index Reached
//	  offer    Doc, N (the attested index), when a laptop begins one
//	  graft    Doc, each time that a laptop is sent one
//	from the auditor
//	  plan     Text, the flag that chose the run, if any did
//	  cold     pins go cold almost at once in this run
//	  fault    Text
//	  garbled  a message was sent again, or late
//	  outage   from T Until when no two stores could sync a write
//	  unarchived  from T Until when the archive could not be reached
//	  failing  from T Until when a Browser's disk took no write
//	  full     likewise for the disk of a Run
//	  backup   Doc, Shows, as restored from a backup that was taken from T Until
//	  version  Doc, Shows, as read from a version that was saved from T Until
//	  webhook  Doc, N (the revision), once the backend has accepted it
//	  ending   the operator is about to end the recovery
//	  rollback the cluster goes back to its state at T, which every steady laptop is ahead of, and is up again after Until
//	  deed     Got (the kind of call) gives the thing named Text the state Want; it was confirmed at Until, if ever
//	  loss     every node is about to be killed, and its disk destroyed
//	  found    Text, Got: a thing's state after a restore from the archive
//	  archived Doc, Shows, likewise, before any laptop has returned
//	  wiped    Run, whose disk was destroyed
//	  scan     N (nanoseconds since the last deletion), Typed (runs of marked characters in the stores' files)
//	  export   Doc, Shows
//	  probe    Text, Got, Want (a regular expression)
type Event struct {
	T, Until       int64 `json:",omitzero"`
	What           string
	Run            int     `json:",omitzero"` // one run of one laptop's program
	Doc, Text      string  `json:",omitzero"`
	N, Saved, Term uint64  `json:",omitzero"`
	Edits          []Edit  `json:",omitzero"`
	Entry          *Entry  `json:",omitzero"`
	Typed, Deleted string  `json:",omitzero"`
	Unsent         []Stamp `json:",omitzero"`
	StillUnsent    bool    `json:",omitzero"` // in the file, Unsent leaves out those of the reading before
	Shows          []Piece `json:",omitzero"`
	Dead, Hidden   int     `json:",omitzero"`
	Final          bool    `json:",omitzero"`
	Restored       bool    `json:",omitzero"` // of the log since the restore, and not the lost one
	Archived       bool    `json:",omitzero"` // by the answer's own word
	Reached        uint64  `json:",omitzero"`
	Browser        string  `json:",omitzero"`
	Left, Right    string  `json:",omitzero"`
	Linked, Moved  string  `json:",omitzero"`
	Got, Want      string  `json:",omitzero"`
}

// A Piece is one insert of a Quill Delta.
type Piece struct {
	Insert     string         `json:"insert"`
	Attributes map[string]any `json:"attributes,omitempty"`
}

func textOf(pieces []Piece) string {
	var text strings.Builder
	for _, p := range pieces {
		text.WriteString(p.Insert)
	}
	return text.String()
}

const forever = int64(math.MaxInt64) // a time

func now() int64 { return time.Now().UnixNano() }

// maxRecord keeps a run from filling the machine. Fallbacks can multiply a manuscript, and every reading is recorded.
const maxRecord = 4 << 30

// A recorder appends events to a file, and keeps the tallies that the run waits on.
type recorder struct {
	sync.Mutex
	file  *os.File
	size  int
	seen  map[string]bool
	count map[string]int    // by What
	head  map[string]uint64 // each manuscript's highest index

	hotFrom  map[string]uint64 // each one's oldest hot cut
	unfolded map[string]bool   // whether it has had edits under a cold pin since its last cut
}

func newRecorder(path string) *recorder {
	return &recorder{file: must(os.Create(path)), seen: map[string]bool{}, count: map[string]int{}, head: map[string]uint64{},
		hotFrom: map[string]uint64{}, unfolded: map[string]bool{}}
}

// tallyFolds counts as a "fold" each cut that takes in edits under a cold pin.
func (r *recorder) tallyFolds(doc string, e *Entry) {
	switch {
	case len(e.Edits) > 0 && e.Edits[0].Stamp.Cut < r.hotFrom[doc]:
		r.unfolded[doc] = true
	case e.Kind == kindCut:
		if r.unfolded[doc] {
			r.count["fold"]++
		}
		r.hotFrom[doc], r.unfolded[doc] = e.HotFrom, false
	}
}

func (r *recorder) add(e Event) {
	r.Lock()
	defer r.Unlock()
	if e.What == "push" || e.What == "entry" || e.What == "snapshot" || e.What == "history" {
		key := asJSON(e)
		if r.seen[key] {
			return
		}
		r.seen[key], r.head[e.Doc] = true, max(r.head[e.Doc], e.N)
	}
	e.T = cmp.Or(e.T, now())
	if r.count[e.What]++; e.What == "entry" {
		r.tallyFolds(e.Doc, e.Entry)
	}
	if r.size += must(r.file.WriteString(asJSON(e) + "\n")); r.size > maxRecord {
		log.Fatal("FAILED: the record has grown too large to check: ", r.file.Name())
	}
}

func (r *recorder) tally(what string) int {
	r.Lock()
	defer r.Unlock()
	return r.count[what]
}

// readRecord returns the events of the given kinds, or all.
func readRecord(path string, kinds ...string) (events []Event) {
	f := must(os.Open(path))
	defer f.Close()
	lastUnsent := map[string][]Stamp{} // by run and manuscript
	for in := json.NewDecoder(bufio.NewReader(f)); in.More(); {
		var e Event
		if sure(in.Decode(&e)); e.What == "read" {
			reader := fmt.Sprint(e.Run, " ", e.Doc)
			if e.StillUnsent {
				e.Unsent = append(lastUnsent[reader], e.Unsent...)
			}
			lastUnsent[reader] = e.Unsent
		}
		if kinds == nil || slices.Contains(kinds, e.What) {
			events = append(events, e)
		}
	}
	return events
}

func asJSON(v any) string { return string(must(json.Marshal(v))) }

// sure and must end the audit when it cannot go on. The processes that it started die with it.
func sure(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	sure(err)
	return v
}
