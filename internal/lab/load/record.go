package load

import (
	"os"
	"path/filepath"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// A doc is what the laptops have recorded of one manuscript. Edits are recorded as their authors make them. From the
// log come only their order and their windows.
type doc struct {
	run  *run
	name string
	seen *meter // only for the busiest

	mu       sync.Mutex
	seats    []*seat
	replicas []writer
	byID     map[uint64]int // places in replicas
	foreign  bool           // it had been edited before this run

	tape   wire.Writer // the records that have not been spilled
	kept   int         // how much of it is in the diary
	chunks []chunk

	top, edited uint64      // the last entry that any seat has read, and the last that may have had edits
	gaps        [][2]uint64 // first and last of the entries before top that all have skipped
	flights     []flight    // in the log, by index, until every seat that is online has read them
	trimAt      int
	cut, begun  uint32 // the newest cut, and what it was at the start
	unerased    []unerased
	early       []bool // of each cut, from the first
	lastStep    uint64 // the ledger's, at the last of those
}

type writer struct {
	id   uint64
	seat *seat
}

// A flight is an action on its way to the co-editors.
type flight struct {
	last    text.Stamp
	index   uint64
	start   time.Duration
	by      *seat
	offline bool
	counted int32 // as so many edits
}

// The kinds of record.
const (
	recordMade   = iota // the seat, and its edits
	recordRemade        // the seat: what it has made and not logged is given up
	recordEntry         // the index, and a stamp
	recordLogged        // the window, and a stamp

	// These are only for a run that can resume.
	recordSeat         // the seat, and its laptop's name
	recordAcknowledged // the seat, and how many of the edits that it has made in this process
	recordBegun        // the newest cut at the start; what was made before counts as acknowledged
	recordDied         // 0: the process has
)

// chunkBytes of records are kept in memory for each manuscript.
const chunkBytes = 8 << 10

func (r *run) newDoc(name string, busy bool) *doc {
	d := &doc{run: r, name: name, byID: map[uint64]int{}}
	if busy {
		d.seen = new(meter)
	}
	r.report(func(*Summary) { r.docs = append(r.docs, d) })
	return d
}

func (d *doc) begin() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.begun = d.cut; d.run.diary != nil {
		d.note(recordBegun, int(d.cut))
		d.keep()
	}
}

func (d *doc) note(kind byte, n int) {
	d.tape.Byte(kind)
	d.tape.Int(n)
}

// keep puts the new records in the diary, before anything can come of what they describe.
func (d *doc) keep() {
	if d.run.diary != nil && d.kept < len(d.tape) {
		d.run.diary.write(d.name, d.tape[d.kept:])
		d.kept = len(d.tape)
	}
}

func (d *doc) acknowledged(s *seat, edits int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.note(recordAcknowledged, s.number)
	d.tape.Int(edits)
	d.keep()
}

func (d *doc) newestCut() uint32 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.cut
}

// shelve moves the records of a manuscript that nobody has open out of memory.
func (d *doc) shelve() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.flush()
}

func (d *doc) join(s *seat, at time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	s.number, s.present, s.caughtUp, d.seats = len(d.seats), at, never, append(d.seats, s)
	if s.offline.Load() {
		s.state = away
	}
	if d.run.diary != nil {
		d.note(recordSeat, s.number)
		d.tape.Text(s.name)
		d.keep()
	}
}

// travel notes that a seat has lost or regained its network. The waits of its edits start again.
func (d *doc) travel(s *seat, offline bool, at time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if s.state, s.present, s.caughtUp = syncing, at, never; offline {
		s.state = away
		return
	}
	if at == unmeasured && d.run.start.Load() != 0 { // it is back only for the final check
		s.present = d.run.now()
	}
	for i := range s.unlogged {
		s.unlogged[i].start, s.unlogged[i].offline = at, true
	}
}

func (d *doc) made(s *seat, edits []text.Edit, counted int, at time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if s.state == settled {
		s.state = syncing
	}
	if at != unmeasured {
		s.unlogged = append(s.unlogged, flight{last: edits[len(edits)-1].Stamp, start: at, by: s, counted: int32(counted)})
	}
	d.writeEdits(s, edits)
}

func (d *doc) remade(s *seat, edits []text.Edit) {
	d.mu.Lock()
	defer d.mu.Unlock()
	s.unlogged = nil
	d.note(recordRemade, s.number)
	d.writeEdits(s, edits)
}

func (d *doc) writeEdits(s *seat, edits []text.Edit) {
	for some := range slices.Chunk(edits, 1024) {
		id := some[0].Stamp.Replica
		d.knows(id, s)
		push := protocol.Push{Number: 1, Entry: manuscriptlog.Entry{Edits: some, Replica: id}}
		d.note(recordMade, s.number)
		d.tape.Bytes(push.Encode())
	}
	if d.keep(); len(d.tape) >= chunkBytes {
		d.flush()
	}
}

func (d *doc) knows(id uint64, s *seat) {
	if _, known := d.byID[id]; !known {
		d.byID[id], d.replicas = len(d.replicas), append(d.replicas, writer{id, s})
	}
}

func (d *doc) flush() {
	d.chunks, d.tape, d.kept = append(d.chunks, d.run.spill.put(d.tape)), nil, 0
}

func (d *doc) writeStamp(kind byte, n uint64, stamp text.Stamp) {
	replica, known := d.byID[stamp.Replica]
	if !known {
		return // the replay will disagree with whoever shows it
	}
	d.tape.Byte(kind)
	d.tape.Uint(n)
	d.tape.Int(replica)
	d.tape.Uint32(stamp.Cut)
	d.tape.Uint32(stamp.Era)
	d.tape.Uint32(stamp.Tick)
}

func (d *doc) logged(e *text.Edit, window uint32) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.writeStamp(recordLogged, uint64(window), e.Stamp)
	d.keep()
}

// received notes that a seat has applied an entry.
func (d *doc) received(s *seat, index uint64, e *manuscriptlog.Entry) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if index > d.top && d.run.books != nil {
		d.noteCuts(s.core.Ledger())
		d.timeErasure(s.core.Ledger(), e.Edits)
	}
	if d.first(index) && len(e.Edits) > 0 {
		d.edited = max(d.edited, index)
		for i := range e.Edits {
			d.writeStamp(recordEntry, index, e.Edits[i].Stamp)
		}
		d.keep()
		if i, known := d.byID[e.Replica]; known {
			d.land(d.replicas[i].seat, index, e.Edits[len(e.Edits)-1].Stamp)
		}
	}
	d.advance(s, index)
}

// noteCuts works out which cuts were early, as the replay must know. Only a cut that is not moves the ledger's last step.
// If every seat has skipped three cuts or more, this may be mistaken, and the check then fails.
func (d *doc) noteCuts(ledger *manuscriptlog.Ledger) {
	newest, step, known := ledger.Newest(), ledger.Hiding.LastStep, len(d.early)
	if int(newest.Cut) <= known {
		return
	}
	d.early = append(d.early, slices.Repeat([]bool{step != 0}, int(newest.Cut)-known)...)
	if step != d.lastStep {
		if step == newest.Time {
			known = len(d.early) - 1
		}
		d.early[known], d.lastStep = false, step
	}
}

// first reports whether no seat has had an entry before.
func (d *doc) first(index uint64) bool {
	if index > d.top {
		d.skipTo(index - 1)
		d.top = index
		return true
	}
	for i, gap := range slices.Backward(d.gaps) {
		if index > gap[1] {
			break
		}
		if index >= gap[0] {
			rest := slices.DeleteFunc([][2]uint64{{gap[0], index - 1}, {index + 1, gap[1]}}, func(g [2]uint64) bool { return g[0] > g[1] })
			d.gaps = slices.Replace(d.gaps, i, i+1, rest...)
			return true
		}
	}
	return false
}

func (d *doc) skipTo(index uint64) {
	if index > d.top {
		d.gaps = append(d.gaps, [2]uint64{d.top + 1, index})
		d.top, d.edited = index, index
	}
}

// land gives an author's actions, up to a stamp, their place in the log.
func (d *doc) land(author *seat, index uint64, last text.Stamp) {
	n := 0
	for ; n < len(author.unlogged) && !later(author.unlogged[n].last, last); n++ {
		author.unlogged[n].index = index
	}
	d.flights = slices.Insert(d.flights, d.after(index), author.unlogged[:n]...)
	author.unlogged = slices.Delete(author.unlogged, 0, n)
	if len(d.flights) > d.trimAt {
		oldest := d.top - 1
		for _, s := range d.seats {
			if s.state != away {
				oldest = min(oldest, s.index)
			}
		}
		d.flights = slices.Delete(d.flights, 0, d.after(oldest))
		d.trimAt = 2*len(d.flights) + 4 + len(d.seats)
	}
}

// later compares two stamps of one laptop, whose replica id may have changed between them.
func later(a, b text.Stamp) bool { return a.Compare(b) > 0 }

func (d *doc) after(index uint64) int {
	return sort.Search(len(d.flights), func(i int) bool { return d.flights[i].index > index })
}

// advance ends the wait of each co-editor's action that a seat now holds, unless the seat was away when it began.
func (d *doc) advance(s *seat, index uint64) {
	if index <= s.index {
		return
	}
	now := d.run.now()
	for _, f := range d.flights[d.after(s.index):] {
		if f.index > index {
			break
		}
		if f.by == s || f.start == unmeasured || f.start < s.present {
			continue
		}
		waits, took, calm := &s.stripe.waits, now-f.start, !f.offline && d.run.books.isCalm(f.start)
		if waits[waitSeen].observe(took); d.seen != nil && (d.run.books == nil || calm) {
			d.seen.observe(took)
		}
		if !f.offline {
			if waits[waitSeenLive].observe(took); d.seen == nil {
				waits[waitSeenOthers].observe(took)
			}
			if f.start >= s.caughtUp {
				waits[waitSeenStayed].observe(took)
			}
			if calm {
				waits[waitSeenCalm].observe(took)
				waits[waitSeenByEdit].observeMany(took, f.counted)
			}
			if calm && f.counted > 1 {
				waits[waitSeenReplace].observe(took)
			}
			if s.part == nil {
				waits[waitSeenFull].observe(took)
			}
		}
	}
	s.index = index
}

// reached notes a seat's new status. It may have skipped entries, by a snapshot.
func (d *doc) reached(s *seat, following, isSettled bool) {
	ledger := s.core.Ledger()
	d.mu.Lock()
	defer d.mu.Unlock()
	// The check reads these two without the lock, and a late cut may still bring a new status then.
	if id := s.core.ID(); s.id != id {
		s.id = id
	}
	if !d.foreign && len(d.replicas) == 0 && ledger.Edited != manuscriptlog.NoCut {
		d.foreign = true
	}
	if following {
		d.cut = max(d.cut, ledger.Newest().Cut)
		if d.noteCuts(ledger); ledger.Index >= d.top {
			d.timeErasure(ledger, nil)
		}
		d.skipTo(ledger.Index)
		d.advance(s, ledger.Index)
		if s.caughtUp == never && s.state != away {
			if s.caughtUp = s.present; s.present != unmeasured {
				s.caughtUp = d.run.now()
			}
		}
	}
	if s.state != away {
		if s.state = syncing; isSettled {
			s.state = settled
		}
	}
}

func (d *doc) all(f func(*seat) bool) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return !slices.ContainsFunc(d.seats, func(s *seat) bool { return s.state != away && !f(s) })
}

func (d *doc) settled() bool   { return d.all(func(s *seat) bool { return s.state == settled }) }
func (d *doc) delivered() bool { return d.all(func(s *seat) bool { return s.index >= d.edited }) }

// progress returns a number that changes whenever a seat gets further with the edits.
func (d *doc) progress() (sum uint64) {
	d.all(func(s *seat) bool { sum += min(s.index, d.edited); return true })
	return sum
}

// A spill is one file that holds chunks of every manuscript's records.
type spill struct {
	file    *os.File
	size    atomic.Int64
	writing sync.RWMutex // read-locked by each write that is under way
	fail    func(error)
}

type chunk struct{ offset, size int64 }

func newSpill(dir string, fail func(error)) (*spill, error) {
	f, err := os.Create(filepath.Join(dir, "records"))
	return &spill{file: f, fail: fail}, err
}

// put takes the data over, and writes it in the background, since the caller is being timed.
func (s *spill) put(data []byte) chunk {
	size := int64(len(data))
	c := chunk{s.size.Add(size) - size, size}
	s.writing.RLock()
	go func() {
		defer s.writing.RUnlock()
		if _, err := s.file.WriteAt(data, c.offset); err != nil {
			s.fail(err)
		}
	}()
	return c
}

func (s *spill) get(chunks []chunk) (data []byte, err error) {
	s.writing.Lock() // after every write so far
	file := s.file
	s.writing.Unlock()
	for _, c := range chunks {
		data = append(data, make([]byte, c.size)...)
		if _, err := file.ReadAt(data[int64(len(data))-c.size:], c.offset); err != nil {
			return nil, err
		}
	}
	return data, nil
}

func (s *spill) close() {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.file.Close()
}
