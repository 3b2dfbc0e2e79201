//go:build linux

package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/spf13/pflag"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/inside"
	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/replay"
	"github.com/stetsync/stet/text"
)

const (
	writers   = 3 // of each manuscript, in different processes
	shelf     = 2 // manuscripts on each laptop
	textSize  = 2000
	pulseTime = 100 * time.Millisecond
)

// A fleet describes the recording laptops of one machine.
type fleet struct {
	servers                  []string
	secretFile, data, record string
	prefix                   string
	manuscripts, processes   int
	rate                     float64
	away                     time.Duration
	seed                     uint64

	filled int  // if not 0, each manuscript starts with so many characters, and keeps about that size
	joined bool // one more process, numbered after the others, has a further writer for each manuscript
}

func (f *fleet) register(flags *pflag.FlagSet) {
	flags.StringSliceVar(&f.servers, "servers", nil, "the editing servers")
	flags.StringVar(&f.secretFile, "secret-file", "", "the cluster's secret")
	flags.StringVar(&f.data, "data", "", "the directory for the laptops' disks")
	flags.StringVar(&f.record, "record", "", "the directory for the record")
	flags.IntVar(&f.filled, "filled", 0, "characters that each manuscript starts with")
	flags.StringVar(&f.prefix, "prefix", "chaos", "of the manuscripts' names; another on each machine")
	f.registerSize(flags)
}

func (f *fleet) registerSize(flags *pflag.FlagSet) {
	flags.IntVar(&f.manuscripts, "manuscripts", 200, "each with three writers")
	flags.IntVar(&f.processes, "processes", 3, "among which the laptops are dealt")
	flags.Float64Var(&f.rate, "rate", 2000, "edits a second, from all of those")
	flags.DurationVar(&f.away, "away", 30*time.Second, "the longest that one laptop in five stays offline")
	flags.Uint64Var(&f.seed, "seed", 1, "for the edits and the faults")
}

func (f *fleet) name(manuscript int) string { return fmt.Sprint(f.prefix, "/", manuscript) }

// token outlasts any run, and any clock that is wrong.
func (f *fleet) token() (string, error) { return f.tokenOf("chaos") }

func (f *fleet) tokenOf(subject string) (string, error) {
	secret, err := auth.LoadSecret(f.secretFile)
	if err != nil {
		return "", err
	}
	return secret.Mint(auth.Claims{Subject: subject, Expires: time.Now().Add(48 * time.Hour), Grants: map[string]auth.Level{"*": auth.Write}}), nil
}

// A crowd is laptops on one disk.
type crowd struct {
	recorder
	disk      *client.Disk
	laptops   []*client.Laptop
	wanderers []*client.Laptop
	copies    []*docCopy

	mu    sync.Mutex
	pulse pulse
}

// A docCopy is one manuscript on one laptop. The laptop's lock guards it.
type docCopy struct {
	*client.Manuscript
	crowd        *crowd
	doc, by      string
	wanders      bool
	size         int // that deletions keep the text near
	cursor       int
	acked, saved uint64
	due          []time.Time // of each action after saved
}

// open starts one process's laptops from their disk.
func (f *fleet) open(process int, r recorder) (*crowd, error) {
	c, err := newCrowd(filepath.Join(f.data, strconv.Itoa(process)), r)
	for group := 0; group*shelf < f.manuscripts; group++ {
		first := group * shelf
		if process == f.processes && err == nil {
			err = c.add(f, fmt.Sprint("w", writers), first, min(first+shelf, f.manuscripts), false)
		}
		for w := range writers {
			if (group+w)%f.processes == process && err == nil {
				wanders := w > 0 && (group*writers+w)%10 < 3
				err = c.add(f, fmt.Sprint("w", w), first, min(first+shelf, f.manuscripts), wanders)
			}
		}
	}
	return c, err
}

func newCrowd(dir string, r recorder) (*crowd, error) {
	disk, err := client.OpenDisk(dir)
	return &crowd{recorder: r, disk: disk}, err
}

// Two laptops only read.
const (
	newcomer = "newcomer" // it comes last, and has nothing but what the cluster sends it
	witness  = "witness"  // it follows the log throughout a restore test
)

func (c *crowd) add(f *fleet, by string, from, to int, wanders bool) error {
	token, err := f.tokenOf(fmt.Sprint(by, "-", from))
	if err != nil {
		return err
	}
	copies := map[string]*docCopy{}
	for i := from; i < to; i++ {
		copies[f.name(i)] = &docCopy{crowd: c, doc: f.name(i), by: by, wanders: wanders, size: max(textSize, f.filled)}
	}
	l, err := c.disk.Open(fmt.Sprint(f.prefix, "-", by, "-", from), client.Options{
		Servers: f.servers, Token: token, Name: by,
		ReadOnly: func(string) bool { return by == newcomer || by == witness },
		Hooks:    func(name string) client.Hooks { return copies[name].hooks() },
	})
	if err != nil {
		return err
	}
	if c.laptops = append(c.laptops, l); wanders {
		c.wanderers = append(c.wanderers, l)
	}
	for i := from; i < to; i++ {
		d := copies[f.name(i)]
		if d.Manuscript, err = l.Manuscript(d.doc); err != nil {
			return err
		}
		c.copies = append(c.copies, d)
	}
	return nil
}

func (c *crowd) close() (err error) {
	for _, l := range c.laptops {
		err = errors.Join(err, l.Close())
	}
	return errors.Join(err, c.disk.Close())
}

func (d *docCopy) note(e event) {
	e.Doc, e.By = d.doc, d.by
	d.crowd.recorder.add(e)
}

func (d *docCopy) hooks() client.Hooks {
	h := client.Hooks{
		Status: d.changed,
		Notice: func(n client.Notice) {
			if d.by == witness && n.Kind == client.FellBack && len(n.Copy) > 0 && len(n.Edits) == 0 {
				return // it is back before the writers, and must keep a copy of what the restore has lost
			}
			d.note(event{Is: trouble, Reason: fmt.Sprint("notice ", n.Kind, ": ", n.Reason)})
		},
	}
	log := inside.Hooks{
		Mended: func(edits []text.Edit) { d.noteAction(edits, time.Now()) },
		Logged: func(e *text.Edit, window uint32) {
			d.note(event{Is: logged, Time: time.Now().UnixMilli(), IDs: []replay.Stamp{stampOf(e.Stamp)}, Window: window})
		},
	}
	if d.by == "w0" || d.by == witness { // not every laptop need record the log
		var state *replica.Manuscript
		log.Opened = func(m *replica.Manuscript) { state = m }
		log.Entry = func(index uint64, e *manuscriptlog.Entry) {
			got := event{Is: received, Index: index}
			if state.Status().Following { // while it catches up, the ledger is not that of the entry
				got.Time, got.Window = time.Now().UnixMilli(), state.Ledger().Newest().Cut
			}
			for i := range e.Edits {
				got.IDs = append(got.IDs, stampOf(e.Edits[i].Stamp))
			}
			d.note(got)
		}
	}
	inside.Attach(&h, log)
	return h
}

func (d *docCopy) changed(s client.Status) {
	if s.Acknowledged <= d.acked && s.Saved <= d.saved {
		return
	}
	if s.Acknowledged > d.acked {
		d.note(event{Is: acked, Action: s.Acknowledged})
	}
	d.crowd.mu.Lock()
	defer d.crowd.mu.Unlock()
	p := &d.crowd.pulse
	if s.Acknowledged > d.acked {
		p.LocalWait = max(p.LocalWait, time.Since(d.due[d.acked-d.saved]).Milliseconds())
		p.Acked, d.acked = p.Acked+int(s.Acknowledged-d.acked), s.Acknowledged
	}
	if saved := min(s.Saved, d.acked); saved > d.saved {
		if !d.wanders {
			p.SavedWait = max(p.SavedWait, time.Since(d.due[0]).Milliseconds())
		}
		p.Saved, d.due, d.saved = p.Saved+int(saved-d.saved), d.due[saved-d.saved:], saved
	}
}

// giveUp reports a wait that has not ended. The check finds out whether the edit is lost.
func (d *docCopy) giveUp() {
	inside.Do(d.Manuscript, func(*replica.Manuscript) error {
		d.crowd.mu.Lock()
		defer d.crowd.mu.Unlock()
		if p := &d.crowd.pulse; len(d.due) > 0 && !d.wanders {
			p.SavedWait = max(p.SavedWait, time.Since(d.due[0]).Milliseconds())
		}
		return nil
	})
}

// edit makes one random edit. Most are keystrokes, and deletions keep the text near its size.
func (d *docCopy) edit(random *rand.Rand, due time.Time) {
	const keys = "etaoin shrdlu é漢😀"
	err := inside.Do(d.Manuscript, func(l *replica.Manuscript) (err error) {
		size := l.Doc().Len()
		if random.IntN(12) == 0 {
			d.cursor = random.IntN(size + 1)
		}
		at := min(d.cursor, size)
		span := min(1+random.IntN(30), size-at)
		var edits []text.Edit
		switch dice := random.IntN(100); {
		case span > 0 && dice < 4:
			marks := []delta.Attribute{{Type: "bold", Value: "true"}, {Type: "bold"}, {Type: "italic", Value: "true"}, {Type: "italic"},
				{Type: "link", Value: `"https://example.org"`}, {Type: "link"}, {Type: "comment", Name: "c", Value: "true"}, {Type: "comment", Name: "c"}}
			edits, err = l.Mark(at, span, marks[random.IntN(len(marks))])
		case span > 0 && dice < 6+8*size/d.size:
			edits, err = l.Delete(at, span)
		case at > 0 && dice < 25:
			edits, err = l.Delete(at-1, 1)
			d.cursor = at - 1
		default:
			runes := []rune(keys)
			typed := runes[random.IntN(len(runes)):]
			if dice < 95 {
				typed = typed[:1]
			}
			edits, err = l.Insert(at, string(typed))
			d.cursor = at + len(typed)
		}
		d.noteAction(edits, due)
		return err
	})
	if err != nil {
		d.note(event{Is: trouble, Reason: "an edit was refused: " + err.Error()})
	}
}

func (d *docCopy) noteAction(edits []text.Edit, due time.Time) {
	if len(edits) > 0 {
		d.due = append(d.due, due)
	}
	for i := range edits {
		line := script.EditLine(d.doc, d.by, &edits[i])
		d.note(event{Is: made, Action: d.saved + uint64(len(d.due)), Edit: &line})
	}
}

// fill pastes made-up words into the manuscript, about one in twelve of them in italics.
func (d *docCopy) fill(random *rand.Rand) error {
	var book delta.Builder
	for size := 0; size < d.size; {
		word := []byte{' '}
		if random.IntN(40) == 0 {
			word[0] = '\n'
		}
		for range 1 + random.IntN(8) {
			word = append(word, byte('a'+random.IntN(26)))
		}
		var format delta.Attributes
		if random.IntN(12) == 0 {
			format = delta.Attributes{{Type: "italic", Value: "true"}}
		}
		book.Insert(string(word), format)
		size += len(word)
	}
	return inside.Do(d.Manuscript, func(l *replica.Manuscript) error {
		edits, err := l.Edit(book.Delta())
		d.noteAction(edits, time.Now())
		return err
	})
}

// show records what the laptop shows, and which edits it holds.
func (d *docCopy) show(as string) error {
	return inside.Do(d.Manuscript, func(l *replica.Manuscript) error {
		upto := map[string]replay.Stamp{}
		for _, m := range l.Ledger().Members {
			if m.Last.Tick > 0 {
				upto[path.Base(m.Name)] = stampOf(m.Last) // the name follows the token's subject
			}
		}
		e := event{Is: as, Upto: upto, Delta: l.Doc().Delta().AppendJSON(nil)}
		if unsent := l.Unsent(); len(unsent) > 0 {
			last := stampOf(unsent[len(unsent)-1].Stamp)
			upto[d.by], e.IDs = last, []replay.Stamp{last}
		}
		d.note(e)
		return nil
	})
}

// syncOnce waits for every manuscript's first sync, and notes that in a file, so that no later start waits. The record
// follows edits by their stamps, which text typed before a first sync need not keep. The strangers test such text.
func (c *crowd) syncOnce(ctx context.Context, note string) error {
	if _, err := os.Stat(note); err == nil {
		return nil
	}
	for _, d := range c.copies {
		if err := d.WaitSynced(ctx); err != nil {
			return err
		}
	}
	f, err := os.Create(note)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// runLaptops edits open loop until ctx ends, and then waits a little for the last edits to be saved.
func (f *fleet) runLaptops(ctx context.Context, process int) error {
	started := time.Now()
	r, err := newRecorder(f.record)
	if err != nil {
		return err
	}
	c, err := f.open(process, r)
	if err != nil {
		return err
	}
	if err := c.syncOnce(ctx, filepath.Join(f.data, fmt.Sprint("synced-", process))); err != nil {
		return err
	}
	for _, d := range c.copies {
		if f.filled > 0 && d.by == "w0" && d.Len() < f.filled/2 {
			if err := d.fill(rand.New(rand.NewPCG(f.seed, 0))); err != nil {
				return err
			}
		}
	}
	go func() {
		for out := json.NewEncoder(os.Stdout); ; time.Sleep(pulseTime) {
			c.mu.Lock()
			p := c.pulse
			c.pulse = pulse{}
			c.mu.Unlock()
			p.Time = started.Add(time.Since(started)).UnixMilli()
			out.Encode(p)
		}
	}()

	var all sync.WaitGroup
	streams := uint64(process) << 32
	spawn := func(work func(*rand.Rand)) {
		streams++
		random := rand.New(rand.NewPCG(f.seed, streams))
		all.Go(func() { work(random) })
	}
	const typists = 4
	gap := time.Duration(float64(time.Second) * typists * float64(f.processes) / f.rate)
	for range typists {
		spawn(func(random *rand.Rand) {
			for due := time.Now(); rig.Sleep(ctx, time.Until(due)); due = due.Add(gap) {
				c.copies[random.IntN(len(c.copies))].edit(random, due)
			}
		})
	}
	spawn(func(random *rand.Rand) {
		for rig.Sleep(ctx, pulseTime*time.Duration(1+f.filled/10_000)) { // a book's reading is a megabyte
			c.copies[random.IntN(len(c.copies))].show(read)
		}
	})
	for _, l := range c.wanderers {
		spawn(func(random *rand.Rand) {
			for offline := true; rig.Sleep(ctx, time.Duration(random.Int64N(int64(f.away)))); offline = !offline {
				l.SetOffline(offline)
			}
			l.SetOffline(false)
		})
	}
	all.Wait()
	last, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	for _, d := range c.copies {
		if d.WaitSaved(last) != nil {
			d.giveUp()
		}
	}
	time.Sleep(2 * pulseTime)
	return c.close()
}

// openAll starts every laptop from its disk, in this process.
func (f *fleet) openAll(r recorder) (copies []*docCopy, closeAll func(), err error) {
	var crowds []*crowd
	closeAll = func() {
		for _, c := range crowds {
			c.close()
		}
	}
	for process := 0; process < f.processes || process == f.processes && f.joined; process++ {
		c, err := f.open(process, r)
		if err != nil {
			return nil, closeAll, err
		}
		crowds, copies = append(crowds, c), append(copies, c.copies...)
	}
	return copies, closeAll, nil
}

// saveAll restarts every laptop from its disk, and waits until all have synced.
func (f *fleet) saveAll(ctx context.Context) error {
	r, err := newRecorder(f.record)
	if err != nil {
		return err
	}
	defer r.file.Close()
	copies, closeAll, err := f.openAll(r)
	defer closeAll()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, d := range copies {
		if err := d.WaitSynced(ctx); err != nil {
			return fmt.Errorf("%s on %s has not synced: %w", d.doc, d.by, err)
		}
	}
	return err
}

// settle restarts every laptop from its disk, adds a newcomer, and waits until all have synced and the dead text is
// gone. It records what each then shows, and returns the size of the newcomer's readings.
func (f *fleet) settle(ctx context.Context) (size int, err error) {
	r, err := newRecorder(f.record)
	if err != nil {
		return 0, err
	}
	defer r.file.Close()
	dir, err := os.MkdirTemp(f.data, newcomer)
	if err != nil {
		return 0, err
	}
	copies, closeAll, err := f.openAll(r)
	defer closeAll()
	if err != nil {
		return 0, err
	}
	unsettled := eventually(ctx, func() error { return settled(copies) })
	c, err := newCrowd(dir, r)
	if err != nil {
		return 0, err
	}
	defer c.close()
	for i := 0; i < f.manuscripts && err == nil; i += 100 {
		err = c.add(f, newcomer, i, min(i+100, f.manuscripts), false)
	}
	if copies = append(copies, c.copies...); unsettled == nil && err == nil {
		unsettled = eventually(ctx, func() error { return settled(copies) })
	}
	for _, d := range copies {
		if err = errors.Join(err, d.show(final)); d.by == newcomer {
			size += len(d.Delta().AppendJSON(nil))
		}
	}
	return size, errors.Join(err, unsettled)
}

func settled(copies []*docCopy) error {
	ends := map[string]uint64{}
	for _, d := range copies {
		err := inside.Do(d.Manuscript, func(l *replica.Manuscript) error {
			end, known := ends[d.doc]
			ends[d.doc] = l.Ledger().Index
			if s := l.Status(); !s.Settled || known && end != l.Ledger().Index {
				return fmt.Errorf("has not synced: %+v", s)
			}
			if s := l.Doc().Stats(); s.Tombstones+s.Roots > 0 {
				return fmt.Errorf("still keeps dead text: %+v", s)
			}
			return nil
		})
		if err != nil {
			return fmt.Errorf("%s on %s %w", d.doc, d.by, err)
		}
	}
	return nil
}
