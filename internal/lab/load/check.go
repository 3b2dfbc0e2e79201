package load

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/inside"
	"github.com/stetsync/stet/internal/lab/light"
	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/owner"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/replay"
	"github.com/stetsync/stet/text"
)

// A recorded edit is one as its author made it, with what became of it.
type recorded struct {
	text.Edit
	by     *seat
	index  uint64 // of its entry, if any laptop read that
	window uint32
	logged bool // its author knows so
	remade bool // its author gave it up, and made another
	mortal bool // its process died before it was acknowledged
	seenAt int  // where the records first say that it is in the log
}

func (e *recorded) inLog() bool { return e.logged || e.index != 0 }

// A backlog is what a manuscript's laptops were still sending when the check asked the cluster for it.
type backlog struct {
	senders map[*seat]bool
	records int // bytes of them, by then
}

func (d *doc) backlog() backlog {
	d.mu.Lock()
	b := backlog{map[*seat]bool{}, len(d.tape)}
	for _, c := range d.chunks {
		b.records += int(c.size)
	}
	syncs := slices.DeleteFunc(slices.Clone(d.seats), func(s *seat) bool { return s.state != syncing })
	d.mu.Unlock()
	for _, s := range syncs {
		if s.light != nil {
			s.light.Do(func(m *light.Manuscript) { b.senders[s] = !m.Status().Settled })
		} else if s.m != nil {
			v, err := look(s.m)
			b.senders[s] = err == nil && !v.settled
		}
	}
	return b
}

// has reports whether an edit was in it. One that anybody had seen in the log was not, and so is lost if the cluster lacks it.
func (b backlog) has(e *recorded) bool {
	return b.senders[e.by] && (!e.inLog() || e.seenAt > b.records)
}

// A view is what one laptop has of a manuscript.
type view struct {
	delta   delta.Delta
	cut     uint32
	settled bool
	ledger  *manuscriptlog.Ledger
	last    map[uint64]text.Stamp // each member's last edit
}

func look(m *client.Manuscript) (v view, err error) {
	err = inside.Do(m, func(c *replica.Manuscript) error {
		v = view{c.Doc().Delta(), c.Doc().Cut(), c.Status().Settled, c.Ledger().Clone(), map[uint64]text.Stamp{}}
		for _, member := range c.Ledger().Members {
			v.last[member.ID] = member.Last
		}
		return nil
	})
	return v, err
}

// check judges every manuscript. Besides the run's own laptops a new one reads each, to see what the cluster has.
func (r *run) check() {
	disk, err := r.newDisk().open()
	if err != nil {
		r.fail(err)
		return
	}
	checker, err := disk.Open("", client.Options{Servers: r.Cluster.Servers, Token: r.Cluster.Token, TLS: r.TLS, ReadOnly: func(string) bool { return true }})
	if err != nil {
		r.fail(err)
		return
	}
	defer checker.Close()

	var output sync.Mutex
	reachable, giveUp := context.WithCancel(r.ctx)
	defer giveUp()
	replaying := make(chan struct{}, min(runtime.GOMAXPROCS(0), 4)) // a long history takes much memory
	parallel(r.ctx, r.workers(32), r.docs, func(d *doc) {
		unsaved := d.backlog()
		stored, err := r.readAfresh(reachable, checker, d.name)
		if err != nil {
			r.problem("unsynced", 1, "a new laptop cannot read %s: %v", d.name, err)
			giveUp()
		}
		replaying <- struct{}{}
		defer func() { <-replaying }()
		var history, reads bytes.Buffer
		if err := d.check(stored, unsaved, &history, &reads); err != nil {
			r.fail(fmt.Errorf("checking %s: %w", d.name, err))
		}
		output.Lock()
		defer output.Unlock()
		for from, to := range map[*bytes.Buffer]io.Writer{&history: r.History, &reads: r.Reads} {
			if from.Len() > 0 {
				if _, err := from.WriteTo(to); err != nil {
					r.fail(err)
				}
			}
		}
	})
}

func (r *run) readAfresh(ctx context.Context, checker *client.Laptop, name string) (*view, error) {
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	m, err := checker.Manuscript(name)
	if err == nil {
		err = m.WaitSynced(ctx)
	}
	if err != nil {
		return nil, err
	}
	v, err := look(m)
	return &v, errors.Join(err, releasePin(ctx, m))
}

// releasePin leaves a manuscript, but does not mind if its copy must stay until the next backup.
func releasePin(ctx context.Context, m *client.Manuscript) error {
	err := m.Leave(ctx)
	if why, ok := errors.AsType[*client.Refusal](err); ok && why.Reason == owner.NotBackedUp {
		return nil
	}
	return err
}

// check compares the records with what the cluster has stored, if that could be read, and with every seat.
func (d *doc) check(stored *view, unsaved backlog, history, reads io.Writer) error {
	r := d.run
	edits, cuts, err := d.recall()
	if err != nil {
		return err
	}
	if stored != nil {
		cuts = max(cuts, stored.cut)
	}
	logged := sortByLog(edits, cuts)
	has, lost, late, merged := map[string]int{}, 0, 0, 0
	for i := range edits {
		e := &edits[i]
		if i < logged {
			has[e.by.name]++
		}
		if i < logged && e.window > e.Stamp.Cut {
			merged++
		}
		switch isMissing := i >= logged && !e.remade || i < logged && stored.lacks(e); {
		case i >= logged && e.mortal:
			r.count("died_unacknowledged", 1)
		case isMissing && unsaved.has(e):
			late++
		case isMissing:
			lost++
		}
	}
	r.problem("late", late, "%d edits of %s were still waiting to be saved", late, d.name)
	r.problem("lost", lost, "%d edits of %s are not in its log", lost, d.name)
	want, err := d.replay(edits, logged, cuts, history)
	if err != nil {
		return err
	}
	switch {
	case d.foreign && stored != nil:
		want = stored.delta // without its earlier history, all that can be asked is that everybody agrees
		r.count("unreplayed", 1)
	case stored != nil:
		d.judge("a new laptop", stored.delta, want)
	}

	for _, s := range d.seats {
		if s.light != nil {
			d.checkLight(s, stored)
		}
		if s.m == nil {
			continue
		}
		var v view
		if !r.until(d, func() bool { v, err = s.look(); return err != nil || v.settled || stored == nil }) || !v.settled {
			r.problem("unsynced", 1, "%s by %s: %+v", d.name, s.name, s.m.Status())
			continue
		}
		d.judge(s.name, v.delta, want)
		if r.Reads != nil {
			err = script.Print(reads, script.Reading{Op: script.Read, Doc: d.name, By: s.name, Has: has, Delta: v.delta})
		}
		if err != nil {
			return err
		}
	}
	r.report(func(s *Summary) {
		for name, n := range map[string]int{"manuscripts": 1, "logged": logged, "late_merges": merged, "cuts": int(cuts - d.begun), "stage_cuts": int(d.begun)} {
			s.Counts[name] += float64(n)
		}
		if d.seen != nil {
			var h Histogram
			d.seen.drain(&h)
			s.Busiest[d.name] = h
		}
	})
	return nil
}

func (s *seat) look() (view, error) {
	s.noteUnsaved()
	return look(s.m)
}

// noteUnsaved counts the wait of an edit that was never saved.
func (s *seat) noteUnsaved() {
	_ = s.locked(func() error { // look reports the error
		if len(s.actions) > 0 && s.actions[0].start != unmeasured {
			ms := float64((s.run.now() - s.actions[0].start).Milliseconds())
			s.run.report(func(s *Summary) { s.Highest["unsaved_ms"] = max(s.Highest["unsaved_ms"], ms) })
		}
		return nil
	})
}

// lacks reports whether the view's ledger shows that its log stops short of an edit.
func (v *view) lacks(e *recorded) bool {
	if v == nil {
		return false
	}
	last, known := v.last[e.by.id]
	return (known || e.by.core != nil) && later(e.Stamp, last) // a ledger may forget those who have left
}

func (d *doc) judge(reader string, got, want delta.Delta) {
	if d.run.count("reads", 1); !got.Equal(want) {
		d.run.problem("wrong", 1, "%s as read by %s needs the patch %.200s", d.name, reader, delta.Diff(got, want).String())
	}
}

// recall reads the records back. It returns the edits in the order in which they were made, and the newest cut.
func (d *doc) recall() (edits []recorded, cuts uint32, err error) {
	d.mu.Lock()
	chunks, tail, cuts := d.chunks, d.tape, d.cut
	d.mu.Unlock()
	data, err := d.run.spill.get(chunks)
	if err != nil {
		return nil, 0, err
	}
	places, doubled := map[text.Stamp]int{}, 0
	living, acknowledged := make([][]int, len(d.seats)), make([]int, len(d.seats)) // each seat's edits in one process
	data = append(data, tail...)
	r := wire.Reader{Rest: data}
	for r.More() {
		kind, n := r.Byte(), r.Uint()
		switch kind {
		case recordMade:
			push, err := protocol.DecodePush(r.Bytes())
			if err != nil {
				return nil, 0, err
			}
			for _, e := range push.Entry.Edits {
				living[n] = append(living[n], len(edits))
				places[e.Stamp], edits = len(edits), append(edits, recorded{Edit: e, by: d.seats[n]})
			}
			continue
		case recordSeat:
			r.Text()
			continue
		case recordAcknowledged:
			acknowledged[n] = r.Int()
			continue
		case recordBegun, recordDied:
			for seat, made := range living {
				if kind == recordBegun {
					acknowledged[seat] = len(made)
					continue
				}
				for _, i := range made[acknowledged[seat]:] {
					edits[i].mortal = true
				}
				living[seat], acknowledged[seat] = nil, 0
			}
			continue
		case recordRemade:
			for i := range edits {
				edits[i].remade = edits[i].remade || edits[i].by == d.seats[n]
			}
			continue
		}
		i, made := places[text.Stamp{Replica: d.replicas[r.Int()].id, Cut: r.Uint32(), Era: r.Uint32(), Tick: r.Uint32()}]
		if made && !edits[i].inLog() {
			edits[i].seenAt = len(data) - len(r.Rest)
		}
		switch {
		case !made:
			d.run.problem("wrong", 1, "the log of %s has an edit that nobody made", d.name)
		case kind == recordLogged:
			edits[i].logged, edits[i].window, cuts = true, uint32(n), max(cuts, uint32(n))
		case edits[i].index != 0:
			doubled++
		default:
			edits[i].index = n
		}
	}
	d.run.problem("doubled", doubled, "%d edits are in the log of %s twice", doubled, d.name)
	return edits, cuts, r.Err
}

// sortByLog puts the edits that are in the log first, in its order, and returns their number. If every laptop skipped
// part of a window, by a snapshot, that window's order is unknown. It is then that of the stamps, which reads the same.
func sortByLog(edits []recorded, cuts uint32) (logged int) {
	skipped := map[uint32]bool{}
	for i := range edits {
		switch e := &edits[i]; {
		case !e.inLog():
			e.window = cuts + 1
			continue
		case !e.logged:
			e.window = cuts // a guess, in a run that has failed: its author never heard back
		case e.index == 0:
			skipped[e.window] = true
		}
		logged++
	}
	order := make([]*recorded, len(edits))
	for i := range edits {
		order[i] = &edits[i]
	}
	slices.SortFunc(order, func(a, b *recorded) int {
		switch {
		case a.window != b.window:
			return cmp.Compare(a.window, b.window)
		case a.index != b.index && !skipped[a.window]:
			return cmp.Compare(a.index, b.index)
		}
		return a.Stamp.Compare(b.Stamp)
	})
	sorted := make([]recorded, len(edits))
	for i, e := range order {
		sorted[i] = *e
	}
	copy(edits, sorted)
	return logged
}

// replay returns what the logged edits read as if nothing is ever compacted, and writes the history.
func (d *doc) replay(edits []recorded, logged int, cuts uint32, history io.Writer) (_ delta.Delta, err error) {
	doc, cut := replay.New(), uint32(0)
	d.mu.Lock()
	early := slices.Clone(d.early)
	d.mu.Unlock()
	emit := func(l replay.Line, replayed bool) {
		if replayed && !d.foreign && err == nil {
			err = doc.Add(&l)
		}
		if d.run.History != nil && err == nil {
			err = l.Write(history)
		}
	}
	cutUpTo := func(window uint32) {
		for ; cut < min(window, cuts); cut++ {
			emit(script.CutLine(d.name, cut+1, int(cut) < len(early) && early[cut]), true)
		}
	}
	for i := range edits {
		cutUpTo(edits[i].window)
		emit(script.EditLine(d.name, edits[i].by.name, &edits[i].Edit), i < logged)
	}
	cutUpTo(cuts)
	if invalid := doc.Invalid(); len(invalid) > 0 {
		d.run.problem("wrong", len(invalid), "%s has invalid edits: %v", d.name, invalid[0])
	}
	return doc.Read(), err
}
