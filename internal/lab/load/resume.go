package load

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/wire"
)

// A diary is what a run needs to go on after its process has died: every manuscript's records, written through, and
// the summary so far. A nil diary keeps nothing.
type diary struct {
	file    *os.File
	summary string
	fail    func(error)
	playing atomic.Bool
	earlier map[string][]byte // each manuscript's records from earlier processes; nil in the first
}

func openDiary(dir string, fail func(error)) (*diary, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(filepath.Join(dir, "diary"), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	d := &diary{file: f, summary: filepath.Join(dir, "summary.json"), fail: fail}
	data, err := io.ReadAll(f)
	if err != nil || len(data) == 0 {
		return d, err
	}
	if _, err := os.Stat(d.summary); err != nil {
		return nil, errors.Join(errors.New("the run died while its stage was set, and cannot resume"), f.Close())
	}
	d.earlier = map[string][]byte{}
	whole := 0
	for r := (wire.Reader{Rest: data}); r.More(); whole = len(data) - len(r.Rest) {
		name, records := r.Text(), r.Bytes()
		if r.Err != nil {
			break // a kill can tear the last write, of which nothing came
		}
		d.earlier[name] = append(d.earlier[name], records...)
	}
	return d, f.Truncate(int64(whole))
}

func (d *diary) resumes() bool { return d != nil && d.earlier != nil }

func (d *diary) write(name string, records []byte) {
	var w wire.Writer
	w.Text(name)
	w.Bytes(records)
	if _, err := d.file.Write(w); err != nil {
		d.fail(err)
	}
}

// begin and stop bound the time in which the summary is saved. What the check counts, it counts afresh.
func (d *diary) begin(s *Summary) {
	if d != nil {
		d.playing.Store(true)
		d.save(s)
	}
}

func (d *diary) stop() {
	if d != nil {
		d.playing.Store(false)
	}
}

func (d *diary) save(s *Summary) {
	if d == nil || !d.playing.Load() {
		return
	}
	err := s.Save(d.summary + ".new")
	if err == nil {
		err = os.Rename(d.summary+".new", d.summary)
	}
	if err != nil {
		d.fail(err)
	}
}

// resume takes the place of the stage: it reads the records back, and starts each laptop from its disk.
func (b *Builtin) resume(r *run, casts []*cast) (err error) {
	if r.summary, err = Merge([]string{r.diary.summary}); err != nil {
		return err
	}
	r.count("resumed", 1)
	r.report(r.diary.begin)
	r.newDisk() // the librarians'
	for i := b.Docs; i < b.Stored; i++ {
		if r.Shard.has(i) {
			r.newDoc(fmt.Sprint(b.Prefix, i), false)
		}
	}
	for _, c := range casts {
		for _, l := range slices.Concat(c.absent, c.coming) {
			l.offline.Store(true)
		}
		for _, l := range slices.Concat(c.watching, c.opening) {
			l.readOnly = true
		}
	}
	for _, d := range r.docs {
		if err := d.resume(); err != nil {
			return fmt.Errorf("the records of %s: %w", d.name, err)
		}
	}
	clear(r.diary.earlier)
	for _, c := range casts {
		for _, s := range c.doc.seats {
			s.typist = c.typist(rand.New(rand.NewPCG(c.rng.Uint64(), uint64(r.summary.Counts["resumed"]))))
		}
	}
	parallel(r.ctx, 8, r.laptops, func(l *laptop) {
		if len(l.seats) == 0 {
			return
		}
		if err := l.start(); err != nil {
			r.fail(fmt.Errorf("laptop %s: %w", l.name, err))
		}
	})
	return r.ctx.Err()
}

// resume rebuilds the seats, and what is known of the log.
func (d *doc) resume() error {
	d.tape = d.run.diary.earlier[d.name]
	r := wire.Reader{Rest: d.tape}
	for r.More() {
		switch kind, n := r.Byte(), r.Uint(); kind {
		case recordSeat:
			s := &seat{laptop: &laptop{run: d.run, name: r.Text()}, doc: d, number: int(n), state: away} // one that has left
			if i := slices.IndexFunc(d.run.laptops, func(l *laptop) bool { return l.name == s.name }); i >= 0 {
				if s.laptop = d.run.laptops[i]; !s.offline.Load() {
					s.state = syncing
				}
				s.seats[d.name] = s
			}
			d.seats = append(d.seats, s)
		case recordMade:
			push, err := protocol.DecodePush(r.Bytes())
			if err != nil {
				return err
			}
			d.knows(push.Entry.Replica, d.seats[n])
		case recordAcknowledged:
			r.Int()
		case recordBegun:
			d.begun, d.cut = uint32(n), uint32(n)
		case recordEntry:
			d.top = max(d.top, n)
			fallthrough
		case recordLogged:
			_, _, _, _ = r.Int(), r.Uint32(), r.Uint32(), r.Uint32()
		}
	}
	d.edited, d.kept = d.top, len(d.tape)
	d.note(recordDied, 0)
	d.keep()
	d.flush()
	return r.Err
}

// skipMissed leaves out the keystrokes that were due before now. Of the comings and goings, each laptop's last counts.
func (r *run) skipMissed(events iter.Seq[event]) iter.Seq[event] {
	return func(yield func(event) bool) {
		now, last := r.now(), map[*laptop]event{}
		catchUp := func() {
			for l, e := range last {
				e.at = max(now, 0)
				l.post(e)
			}
			clear(last)
		}
		defer catchUp()
		for e := range events {
			if e.at >= now {
				if catchUp(); !yield(e) {
					return
				}
			} else if e.step != nil {
				last[e.laptop] = e
			}
		}
	}
}
