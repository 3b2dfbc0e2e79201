package sim

import (
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/replay"
	"github.com/stetsync/stet/text"
)

// A history is the truth about one manuscript: every entry that has ever reached its partition's log, which the
// simulator reads as it lands, and every edit and word that anybody has made.
type history struct {
	w               *world
	name            string
	file, partition store.Log

	entries        map[manuscriptlog.Position]*entry // a tree, if the store has gone back in time
	tip            *entry
	ledger         *manuscriptlog.Ledger // at the tip
	tips           map[store.Pos]*entry  // after each record of the partition's log
	rewound        bool                  // the store has gone back in time, so the tip may not be there any more
	inexact        bool                  // so much has gone wrong that any laptop may have to fall back
	copies         map[string]int        // how often laptops that fell back had each word, and so may have added it
	beforeAdoption *entry                // the tip, while the commit that adopts a state is being read

	edits   map[text.Stamp]*edit
	words   map[string]*word
	imports []*importer
}

// An entry knows the log that leads to it.
type entry struct {
	manuscriptlog.Entry
	at      manuscriptlog.Position
	parent  *entry        // the entry before it
	source  *entry        // the entry whose state it continues: its parent, or for an Adopt the one that was adopted
	retired uint64        // the laptop, if it is a Retire; its row may move, or be forgotten
	depth   int           // how many sources it has
	lines   []replay.Line // of the whole log since it was last erased
	reading delta.Delta   // of those lines, once it has been asked for
}

type edit struct {
	text.Edit
	logged []*entry
}

type word struct {
	keepers []*book // that have promised not to lose it
	deleted bool    // by somebody, whether or not that was saved
	erased  bool    // with the whole manuscript
}

func newHistory(w *world, name string) *history {
	root := new(entry)
	return &history{
		w: w, name: name, file: store.Log{Kind: store.Manuscript, Name: name},
		partition: store.Log{Kind: store.Partition, Name: strconv.Itoa(catalog.PartitionOf(name, w.config.Partitions))},
		entries:   map[manuscriptlog.Position]*entry{{}: root}, tip: root, ledger: manuscriptlog.NewLedger(),
		tips: map[store.Pos]*entry{}, edits: map[text.Stamp]*edit{}, words: map[string]*word{}, copies: map[string]int{},
	}
}

// committed reads the commit, if any, that a partition's last record has completed.
func (h *history) committed(records []store.Record) {
	last := records[len(records)-1].Pos
	first := len(records) - 1
	if first > 0 {
		h.tips[last] = h.tips[records[first-1].Pos]
	}
	for first > 0 && len(records[first-1].Data) > store.MaxRecord/2 {
		first-- // it may be the start of the same commit
	}
	err := catalog.EachSection(records[first:], func(number uint64, n catalog.Section) error {
		if number < last.Number || n.Name != h.name {
			return nil
		}
		defer func() { h.tips[last] = h.tip }()
		return h.add(n, h.tips[last])
	})
	if err != nil {
		h.w.fail("a partition's log is unsound: %v", err)
	}
}

// add takes a note from the partition's log, given where that log's previous note ended.
func (h *history) add(n catalog.Section, previous *entry) error {
	if h.rewound {
		if err := h.branch(n, previous); err != nil {
			return err
		}
	}
	if n.Entries.After != h.tip.at.Index {
		h.w.fail("%s has %d entries saved, and then one numbered %d", h.name, h.tip.at.Index, n.Entries.After+1)
	}
	err := n.Entries.Each(0, func(_ uint64, e *manuscriptlog.Entry) error {
		if err := h.ledger.Apply(e); err != nil {
			return err
		}
		h.grow(e)
		return nil
	})
	h.checkAdoption()
	h.checkImports()
	if err == nil && len(n.Ledger) > 0 && !slices.Equal(n.Ledger, h.ledger.Encode()) {
		h.w.fail("the owner's ledger of %s is not what its log amounts to", h.name)
	}
	return err
}

// checkAdoption checks that a commit which has adopted a state has kept every edit that was saved before it.
func (h *history) checkAdoption() {
	for e := h.beforeAdoption; e != nil; e = e.source {
		for i := range e.Edits {
			if !h.find(e.Edits[i]).in(h.tip) && h.w.disaster == Restore {
				h.w.fail("an adoption has lost a saved edit of %s:%s", h.name, describeEdits(e.Edits[i:i+1]))
			}
		}
	}
	h.beforeAdoption = nil
}

// branch moves the tip to the entry that a note continues.
func (h *history) branch(n catalog.Section, e *entry) error {
	if len(n.Ledger) > 0 {
		ledger, err := manuscriptlog.DecodeLedger(n.Ledger)
		if err != nil {
			return err
		}
		for at, other := range h.entries {
			if at.Index == n.Entries.After && ledger.Has(at) {
				e = other
			}
		}
	}
	if e != nil && e != h.tip {
		h.w.count(nil, "a log continues from an earlier entry")
		h.tip, h.ledger = e, e.ledger()
	}
	return nil
}

func (e *entry) ledger() *manuscriptlog.Ledger {
	if e.parent == nil {
		return manuscriptlog.NewLedger()
	}
	l := e.parent.ledger()
	_ = l.Apply(&e.Entry) // it has been applied before
	return l
}

// follows reports whether the state at an entry has grown from that at another.
func (e *entry) follows(other *entry) bool {
	for e.depth > other.depth {
		e = e.source
	}
	return e == other
}

const sharedGraft = "a graft has several laptops' edits"

// grow adds the entry that the ledger has just taken.
func (h *history) grow(next *manuscriptlog.Entry) {
	w, e := h.w, &entry{Entry: *next, at: h.ledger.Position(), parent: h.tip, source: h.tip}
	if e.Kind == manuscriptlog.Adopt {
		h.beforeAdoption, e.source = h.tip, h.entries[h.ledger.Recovery.Reached.Position]
	}
	if e.Kind == manuscriptlog.Retire {
		e.retired = h.ledger.Members[e.Member].ID
	}
	e.depth, e.lines = e.source.depth+1, e.source.lines
	if e.Edits = slices.Clone(e.Edits); h.rewound {
		e.lines = slices.Clone(e.lines)
	}
	h.tip, h.entries[e.at] = e, e
	w.paths["entry: "+entryNames[e.Kind]]++
	if w.Trace != nil {
		by := ""
		if e.Kind.InStream() || e.Kind == manuscriptlog.Retire {
			by = " (" + h.ledger.Members[e.Member].Name + ")"
		}
		w.say(nil, "%s entry %d: %s%s", h.name, e.at.Index, describeEntry(next), by)
	}

	for i := range e.Edits {
		logged := &e.Edits[i]
		if e.Replica == protocol.ReplicaID(h.ledger.Members[e.Member].ID, 0) && h.edits[logged.Stamp] == nil {
			h.merged(*logged)
		}
		made := h.find(*logged)
		if made == nil {
			w.fail("%s has an edit that nobody made: %+v", h.name, *logged)
		} else if made.in(e) {
			w.fail("%s has an edit twice:%s", h.name, describeEdits(e.Edits[i:i+1]))
		}
		if logged.Stamp.Cut != h.ledger.Newest().Cut {
			w.paths["an edit arrives under an old cut"]++
		}
		made.logged, e.lines = append(made.logged, e), append(e.lines, script.EditLine("", "", logged))
	}
	switch e.Kind {
	case manuscriptlog.Cut:
		e.lines = append(e.lines, script.LoggedCutLine("", h.ledger.Newest().Cut, &e.Entry))
	case manuscriptlog.Erase:
		h.erase(e)
	case manuscriptlog.Graft:
		first := e
		for range e.Number {
			first = first.parent
		}
		if first.Member != e.parent.Member {
			w.paths[sharedGraft]++
		}
	}
	if len(e.Edits) == 0 && e.Kind != manuscriptlog.Erase {
		e.reading = e.source.reading
	}
}

// merged notes an edit of the owner's own, by which it merges a state that it cannot adopt. That is a fallback.
func (h *history) merged(e text.Edit) {
	if !h.inexact {
		h.w.fail("%s is merged by paragraphs without cause:%s", h.name, describeEdits([]text.Edit{e}))
	}
	h.w.paths["the owner merges an edit by paragraphs"]++
	h.edits[e.Stamp] = &edit{Edit: e}
	for _, word := range wordsIn(e.Text) {
		h.copies[word]++
	}
}

// in reports whether the log up to an entry holds the edit.
func (e *edit) in(log *entry) bool { return slices.ContainsFunc(e.logged, log.follows) }

func (h *history) erase(e *entry) {
	var typed strings.Builder // a long paste is split, even within a word
	for _, line := range e.lines {
		if line.Op == "insert" {
			typed.WriteString(line.Text)
		}
	}
	for _, s := range wordsIn(typed.String()) {
		h.word(s).erased = true
	}
	e.lines = nil
}

func (h *history) word(s string) *word {
	if h.words[s] == nil {
		h.words[s] = new(word)
	}
	return h.words[s]
}

// read returns the never-compacted replay of the log up to an entry, with some unsent edits.
func (h *history) read(log *entry, unsent []text.Edit) delta.Delta {
	if len(unsent) == 0 && log.reading != nil {
		return log.reading
	}
	doc, lines := replay.New(), slices.Clip(log.lines)
	for i := range unsent {
		lines = append(lines, script.EditLine("", "", &unsent[i]))
	}
	for i := range lines {
		if err := doc.Add(&lines[i]); err != nil {
			h.w.fail("%s cannot be replayed: %v", h.name, err)
		}
	}
	if invalid := doc.Invalid(); len(invalid) > 0 {
		h.w.fail("%s has an invalid edit: %v", h.name, invalid[0])
	}
	reading := doc.Read()
	if len(unsent) == 0 {
		log.reading = reading
	}
	return reading
}

func (w *world) wentBack() {
	w.forgotKey = w.forgotKey || w.storedRecovery().Key == nil
	w.recoveryAtLoss = w.storedRecovery().ID
	if w.recovery.ID == 0 && !w.forgot {
		w.forgot = true
		w.endRecoveriesAfterLosses()
	}
	for _, h := range w.histories {
		h.rewound = true
		h.inexact = w.disaster != Restore
	}
}

// trimmed checks that the store still has all that was saved.
func (w *world) trimmed(log store.Log) {
	for _, h := range w.histories {
		if !h.rewound && (log == h.file || log == h.partition) {
			if a := h.stored(); a.Last() != h.tip.at.Index {
				w.fail("%s has %d entries saved, but a trim has left the store with %d", h.name, h.tip.at.Index, a.Last())
			}
		}
	}
}

// stored returns the manuscript as far as it could be recovered from the store.
func (h *history) stored() manuscriptlog.StoredLog {
	logs := h.w.store.logs
	a, err := catalog.ReadFile(logs[h.file])
	if err == nil {
		err = catalog.EachSection(logs[h.partition], func(_ uint64, n catalog.Section) error {
			if n.Name == h.name && n.Entries.After <= a.Last() && a.Last() < n.Entries.Last {
				a.Segments = append(a.Segments, n.Entries)
			}
			return nil
		})
	}
	if err != nil {
		h.w.fail("the store has lost %s: %v", h.name, err)
	}
	return a
}

// find returns the record of an edit, or nil if nobody has made it.
func (h *history) find(e text.Edit) *edit {
	if made := h.edits[e.Stamp]; made != nil && reflect.DeepEqual(made.Edit, e) {
		return made
	}
	return nil
}
