// Package archivepins models how an archive that never stops can hold a pin on a manuscript without loading it.
// It has one manuscript, one laptop that may leave, a shipper and its stale predecessor, and one restore.
// A text is only the set of cuts that it keeps. journal/archive-pins.md has the results.
//
// A restore is exact if every state that a laptop can bring back keeps every cut under which somebody can write meanwhile.
// A cut that is dropped never returns, so it is enough that the present state keeps those: see broken.
package archivepins

const (
	none     = -1
	maxMarks = 3
	maxCuts  = 3
)

// A rule can be switched off, to show that it is needed.
type rule string

const (
	markFirst      rule = "a pass reads only after its mark is logged"
	cutSeesMarks   rule = "a Cut records every mark that is before it in the log"
	repin          rule = "a manuscript that was cut since the mark is pinned again"
	checkBytes     rule = "the pin is checked on the bytes that are uploaded"
	releaseOnReply rule = "a mark is released only when a later pass is known to be complete"
	highestWins    rule = "a restore takes the highest manifest, and not the last to arrive"
	adoptSeesMarks rule = "an Adopt records the marks as a Cut does"
	leaversRow     rule = "a leaver's cut is kept while some live mark keeps an older one"
	sealFirst      rule = "a pass is sealed in the log before it is published, and a sealed one is finished before the next begins"
	fenced         rule = "a deposed shipper cannot seal"
)

// A set holds cuts or marks.
type set uint16

func (s set) has(i int8) bool { return i != none && s&(1<<i) != 0 }

func (s set) with(i int8) set {
	if i == none {
		return s
	}
	return s | 1<<i
}

type ledger struct {
	newest int8
	edited int8               // the last window with an edit
	kept   set                // cuts, the newest included
	rows   [maxMarks + 1]int8 // for each mark, the cut that it keeps; none until the first cut after the mark
	pin    int8               // the laptop's cut
	left   bool               // its Leave is logged, and the pin is now a leaver's row
}

type phase int8

const (
	idle     phase = iota
	readSoon       // it has read before its mark, against markFirst
	marked
	pinned // it has pinned the manuscript again
	read   // and uploaded
	sent   // its manifest is on its way, and may arrive at any time or never
)

type shipper struct {
	phase phase
	mark  int8
	bytes ledger
}

type manifest struct {
	mark  int8
	bytes ledger
}

type world struct {
	ledger ledger

	// The partition's log.
	lastMark int8
	live     set      // the marks that are not released
	complete int8     // the highest that is known to be
	sealed   manifest // a pass that may be published and is not known to be; its mark is 0 if there is none
	stale    set      // what a Cut that is being ordered has seen of live, against cutSeesMarks

	shippers [2]shipper // the leader's, and that of the leader before
	inFlight [1]manifest
	archive  manifest // what a restore would take

	offers     int8 // the newest cut of the laptop's state, which it offers even if its Leave was logged unheard
	restored   bool
	recovering bool
	lost       ledger // the furthest state of the lost log
	adopted    bool
}

func newWorld() world {
	l := ledger{edited: none, kept: 1, pin: 0}
	for i := range l.rows {
		l.rows[i] = none
	}
	return world{ledger: l, live: 1, archive: manifest{0, l}}
}

// broken says why a restore would not be exact now, if it would not.
func (w world) broken() string {
	archived := w.archive.bytes.newest
	switch {
	case !w.ledger.kept.has(archived):
		return "the archive's cut is not kept"
	case w.recovering && !w.adopted && !w.lost.kept.has(w.ledger.newest):
		return "the restored cut is not kept by the lost log"
	case w.offers > archived && !w.ledger.kept.has(w.offers):
		return "the cut of a state that may be adopted first is not kept"
	}
	return ""
}

type rules struct{ off rule }

func (r rules) on(x rule) bool { return r.off != x }

// recordMarks gives each live mark that has no row the newest cut. No cut has come since such a mark, so that was the
// newest then too. This is all that an idle manuscript ever does for a mark.
func (l *ledger) recordMarks(live set) {
	for mark := range l.rows {
		if !live.has(int8(mark)) {
			l.rows[mark] = none
		} else if l.rows[mark] == none {
			l.rows[mark] = l.newest
		}
	}
}

// needed returns the cuts that a cut would keep now.
func (w world) needed(r rules) (cuts set) {
	l := w.ledger
	for mark, cut := range l.rows {
		if w.live.has(int8(mark)) {
			cuts = cuts.with(cut)
		}
	}
	if !l.left || r.on(leaversRow) && l.pin != none && cuts&(1<<l.pin-1) != 0 {
		cuts = cuts.with(l.pin)
	}
	return cuts & l.kept
}

func (w *world) cut(r rules) {
	seen := w.live
	if w.stale != 0 {
		seen, w.stale = w.stale, 0
	}
	w.ledger.recordMarks(seen)
	w.ledger.newest++
	w.ledger.kept = w.needed(r).with(w.ledger.newest)
}

// isPinned reports whether a state's newest cut is the one that a mark keeps.
func (l ledger) isPinned(mark int8) bool { return l.rows[mark] == none || l.rows[mark] == l.newest }

// confirm logs that a pass is complete, which releases the marks before it.
func (w *world) confirm(mark int8) {
	w.complete = max(w.complete, mark)
	w.live &^= 1<<mark - 1
	if w.sealed.mark <= mark {
		w.sealed = manifest{}
	}
}

func (w *world) arrive(r rules, m manifest) {
	if m.mark > w.archive.mark || !r.on(highestWins) {
		w.archive = m
	}
}
