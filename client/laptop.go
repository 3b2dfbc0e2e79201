// Package client is a Stet laptop: it keeps manuscripts on its own disk, edits them with or without a network, and
// syncs all of them whenever it can reach a server.
//
// [Open] returns a [Laptop], and [Laptop.Manuscript] one of its manuscripts. Read that with [Manuscript.Text],
// [Manuscript.Delta], [Manuscript.Tree] or [Manuscript.Watch]. Change it with [Manuscript.Insert] and the like, or with
// [Manuscript.Update] if co-editors may be moving the text meanwhile.
//
// An edit shows at once. It is acknowledged when it is on the laptop's disk, from when it survives any crash, and
// saved when the cluster has it. [Manuscript.Status] tells which, and the Wait methods wait for each.
//
// All methods are safe for concurrent use. Callbacks run one at a time and in order, with the laptop locked: they
// must return soon, and must not call its methods or those of its manuscripts. Slow work on one manuscript, such as
// catching up, holds up only the calls on that manuscript.
package client

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/links"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/unanswered"
	"github.com/stetsync/stet/internal/wsdial"
	"github.com/stetsync/stet/text"
)

// Options configure a laptop. With none it works offline.
//
// InOrder, TLS and Offline are off by default. No gain of theirs was measured, and only TLS has a journal entry
// (journal/faults.md).
//   - InOrder lets a laptop prefer a near server. It is off so that laptops spread out. Set it if you spread them yourself.
//   - TLS keeps tokens and text private. It is off because a server has none by default. Beyond loopback, set it or give
//     https URLs.
//   - Offline keeps the laptop from dialing. It is off because nothing syncs then. Set it if the user chose to work offline.
type Options struct {
	Servers []string    // as HOST:PORT or URLs; any of a cluster's will do, and the laptop moves between them
	InOrder bool        // try them from the first on; otherwise the order is random, so that laptops spread out
	TLS     *tls.Config // if set, HOST:PORT is reached over TLS too
	Name    string      // shown to operators
	Offline bool        // start as after SetOffline(true)
	Types   text.Types  // the marks that may be used; nil means text.DefaultTypes

	// Token grants access. Renew, if set, is asked for another when there is none or the service turns it away.
	// Such a refusal ends a wait only once Renew has been asked twice in vain.
	Token string
	Renew func(context.Context) (token string, err error)

	// ReadOnly says which manuscripts are only read. The service keeps no history for a reader's sake.
	// It is off because a reader cannot edit. Set it for viewers and exports. It saves a pin, and the first absent one
	// cost a full-size book about 90 kB (journal/settled-or-pinned.md).
	ReadOnly func(manuscript string) bool

	// PinExpiry, if set, lets the service stop keeping history for this laptop's sake after so long a silence, in a
	// manuscript that it has only looked at. The first edit, or [Manuscript.KeepOffline], makes its pin permanent.
	// Edits that are made after a pin has expired are merged by paragraphs, which is less exact.
	// That is why it is off. Set it where many people only look: without it, 40 visitors who typed nothing took a book
	// from 190 to 574 kB for good. See journal/expiring-pins.md.
	PinExpiry time.Duration

	// MarkLimit, if set, is the most comments that Delta and Watch show on one character, and the most other marks.
	// [text.UsualMarkLimit] suits a display. Without it they are exact, until one of them would list ten million marks;
	// from then on that limit applies. See [Status.MarksHidden]. Syncing, Text and Marks are exact and cheap either way.
	// It is off because a limit gives a program that compares readings a wrong answer. Set it for a display, where it
	// keeps nested comments cheap. That gain was not measured. See journal/bugs/EN3-long-comments-stop-exports.md.
	MarkLimit int

	// Hooks is called as each manuscript is opened.
	Hooks func(manuscript string) Hooks

	// Dial, if set, makes the connections. They go through the proxy that HTTPS_PROXY or HTTP_PROXY names, if any.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// A Laptop holds any number of manuscripts, and syncs them over one connection.
type Laptop struct {
	// These are set when it is opened. Only options.Token changes afterwards, under mu.
	options  Options
	servers  []string // as WebSocket URLs
	disk     *Disk
	prefix   string          // tells its manuscripts from other laptops' on the disk
	ownsDisk bool            // Close closes the disk too
	ctx      context.Context // ends at Close
	stop     context.CancelFunc

	keyring keyring
	imageMu sync.Mutex // orders changes to the images on the disk; it is taken before the other locks

	mu          sync.Mutex // guards the rest, and the manuscripts; see tasks.go
	taskChanged sync.Cond  // with mu; signals that a task has ended, or that a call which waited for that has begun
	replica     *replica.Laptop
	manuscripts map[string]*Manuscript
	removing    map[string]*Manuscript // those that have been left or discarded, until the disk has deleted them
	damaged     map[string]damage      // those that could not be opened
	holdsImages bool                   // the disk has some, for any manuscript
	closed      bool
	polled      chan struct{} // if somebody waits for the next poll, which closes it

	link       *link // or nil
	dialer     wsdial.Dialer
	stopDial   context.CancelFunc // or nil if there is no dial
	dials      int                // so far
	linkErr    error              // see Status.LinkError
	failures   int                // connections and dials that have ended since a manuscript last caught up
	server     string             // the address in use, or else the one that was dialled last
	online     bool               // as the manuscripts were last told
	http       *http.Client       // for images, once there are any
	doublings  int                // of the patience for their calls; see progress.go
	offline    bool               // see SetOffline
	unanswered []unanswered.Try   // calls to the API
	renewing   bool               // Options.Renew is running, or has just run
	renewals   int                // how often it has answered a refusal since a manuscript last caught up

	timer   *time.Timer   // calls poll when the replica wants that
	timerAt time.Duration // when it fires, or 0 if it has fired
}

type damage struct {
	err    error
	writes [][]byte // as far as they could be read
}

var startTime = time.Now()

func clock() time.Duration { return time.Since(startTime) }

func random() uint64 {
	var b [8]byte
	rand.Read(b[:])
	return binary.LittleEndian.Uint64(b[:])
}

// Open starts the laptop whose data is in dir, or a new one there, and syncs every manuscript that it holds.
// It does not wait for the network.
func Open(dir string, o Options) (*Laptop, error) {
	d, err := OpenDisk(dir)
	if err != nil {
		return nil, err
	}
	l, err := d.Open("", o)
	if err != nil {
		return nil, errors.Join(err, d.Close())
	}
	l.ownsDisk = true
	return l, nil
}

// Open starts one of the laptops on a shared disk. Each has its own prefix.
func (d *Disk) Open(prefix string, o Options) (*Laptop, error) {
	l := &Laptop{options: o, offline: o.Offline, disk: d, prefix: prefix, manuscripts: map[string]*Manuscript{}}
	l.removing = map[string]*Manuscript{}
	l.dialer.Net, l.dialer.Proxy, l.dialer.TLS = o.Dial, http.ProxyFromEnvironment, o.TLS
	for _, server := range o.Servers {
		address, err := syncURL(server, o.TLS != nil)
		if err != nil {
			return nil, err
		}
		l.servers = append(l.servers, address)
	}
	var ids map[string]int64
	var images map[string]int
	var leaveRecords []byte
	err := d.use(func(db *db) (err error) {
		if d.laptops[prefix] {
			return ErrLocked
		}
		ids, err = db.list(prefix)
		if err == nil {
			err = errors.Join(d.foldTailsOf(db, ids), db.resize(len(d.laptops)+1))
		}
		if err == nil {
			images, err = db.countImages(prefix)
		}
		if err == nil {
			leaveRecords, _ = db.leaveRecords(prefix) // no edit depends on them
			d.laptops[prefix] = true
		}
		return err
	})
	if err != nil {
		return nil, err
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	l.ctx, l.stop = context.WithCancel(context.Background())
	l.replica = replica.NewLaptop(len(l.servers), o.Token, random)
	l.replica.LoadLeaveRecords(leaveRecords)
	if o.InOrder {
		l.replica.InOrder()
	}
	l.taskChanged.L = &l.mu
	l.replica.UseTasks()
	l.replica.SetOffline(o.Offline, clock())
	l.timer = time.AfterFunc(time.Hour, func() { l.do(func() { l.timerAt = 0 }) })
	for _, name := range slices.Sorted(maps.Keys(ids)) {
		var writes [][]byte
		var at logEnd
		err := d.use(func(db *db) (err error) {
			writes, at, err = db.read(ids[name])
			return err
		})
		if err == nil {
			_, err = l.open(name, writes, at)
		}
		if err != nil {
			if l.damaged == nil {
				l.damaged = map[string]damage{}
			}
			l.damaged[name] = damage{fmt.Errorf("%s: %w", name, err), writes}
		}
	}
	for name, unsent := range images {
		m := l.manuscripts[name]
		if m == nil && l.damaged[name].err == nil && unsent > 0 { // the image was its first write
			m, _ = l.open(name, nil, logEnd{})
		}
		l.holdsImages = true
		if m != nil {
			m.images.unsent = unsent
		}
	}
	l.poll()
	return l, nil
}

func (l *Laptop) open(name string, writes [][]byte, at logEnd) (_ *Manuscript, err error) {
	m := &Manuscript{laptop: l, name: name, log: &manuscriptLog{saved: at}}
	if l.options.Hooks != nil {
		m.hooks = l.options.Hooks(name)
	}
	options := replica.Options{
		Name: l.options.Name, Types: l.options.Types, ReadOnly: l.options.ReadOnly != nil && l.options.ReadOnly(name),
		Cutting: m.cutting, PinExpiry: l.options.PinExpiry, MarkLimit: l.options.MarkLimit, Addresses: l.servers,
	}
	m.attachHooks(&options)
	m.core, err = l.replica.Open(name, writes, options)
	if err != nil {
		return nil, err
	}
	if old := l.removing[name]; old != nil { // its log may still be on the disk, so this one replaces that
		m.log = old.log
		m.core.Rewrite()
		delete(l.removing, name)
	}
	m.doc = m.core.Doc()
	m.doc.LimitMarksIfCrowded()
	l.manuscripts[name] = m
	if m.hooks.inside.Opened != nil {
		m.hooks.inside.Opened(m.core)
	}
	return m, nil
}

// Manuscript returns the named manuscript, at once. One that the laptop does not hold yet is empty until it has
// synced, and edits to it meanwhile are merged with whatever the service has under that name.
//
// If the laptop's copy cannot be read the error wraps ErrDamaged or ErrVersion.
func (l *Laptop) Manuscript(name string) (*Manuscript, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch m := l.manuscripts[name]; {
	case l.closed:
		return nil, ErrClosed
	case m != nil:
		return m, nil
	case l.damaged[name].err != nil:
		return nil, l.damaged[name].err
	}
	defer l.poll()
	return l.open(name, nil, logEnd{})
}

// Manuscripts returns the names of all that the laptop holds, damaged ones included, in order.
func (l *Laptop) Manuscripts() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	names := slices.AppendSeq(slices.Collect(maps.Keys(l.manuscripts)), maps.Keys(l.damaged))
	for name, m := range l.removing {
		if m.isOnDisk {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// Recover opens a damaged manuscript as it was before the damage, like one restored from a backup. Edits after that
// point come back only if they were saved. The damaged writes stay in the database, for a rescue by hand.
func (l *Laptop) Recover(name string) (*Manuscript, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	d, ok := l.damaged[name]
	if !ok || l.closed {
		return nil, fmt.Errorf("%s is not a damaged manuscript of an open laptop", name)
	}
	if errors.Is(d.err, ErrVersion) { // it is not damaged, and that version can still send its edits
		return nil, d.err
	}
	sound := sort.Search(len(d.writes), func(i int) bool {
		_, err := replica.Open(d.writes[:i+1], replica.Options{Random: random})
		return err != nil
	})
	m, err := l.open(name, d.writes[:sound], logEnd{})
	if err == nil {
		delete(l.damaged, name)
		m.core.Rewrite()
		l.poll()
	}
	return m, err
}

// A Copy is what a manuscript showed just before its edits took the fallback.
type Copy struct {
	ID         int64
	Manuscript string
	Time       time.Time
	Delta      delta.Delta
}

// Copies returns the copies that fallbacks have left, oldest first. They stay until they are deleted.
func (l *Laptop) Copies() (copies []Copy, err error) {
	err = l.disk.use(func(db *db) error {
		copies, err = db.copies(l.prefix)
		return err
	})
	for i := range copies {
		copies[i].Delta = links.WithoutScripts(copies[i].Delta)
	}
	return copies, err
}

// DeleteCopy deletes a copy.
func (l *Laptop) DeleteCopy(id int64) error {
	return l.disk.use(func(db *db) error {
		l.disk.scrubSoon()
		return db.deleteCopy(l.prefix, id)
	})
}

// SetOffline stops or resumes all use of the network. Resuming tries a server at once.
func (l *Laptop) SetOffline(offline bool) {
	l.do(func() {
		l.offline = offline
		l.replica.SetOffline(offline, clock())
	})
}

// SetToken replaces the token, and tries again whatever was refused.
func (l *Laptop) SetToken(token string) { l.do(func() { l.useToken(token) }) }

func (l *Laptop) useToken(token string) {
	for _, m := range l.manuscripts {
		m.staleRefusal = m.refusal
	}
	if token != l.options.Token {
		l.keyring.askAgain()
	}
	l.options.Token = token
	l.replica.SetToken(token)
}

// Close writes all that is pending to the disk and releases it. It does not wait for the network: unsaved edits are
// sent when the laptop is next opened. An error that wraps ErrDisk means that unacknowledged edits were not written.
func (l *Laptop) Close() error {
	l.mu.Lock()
	if l.closed {
		l.mu.Unlock()
		return ErrClosed
	}
	l.replica.SetOffline(true, clock())
	l.poll()
	l.closed = true
	l.stop()
	l.timer.Stop()
	for _, m := range slices.Collect(maps.Values(l.manuscripts)) {
		m.awaitTask() // no other will start
	}
	l.mu.Unlock()

	err := l.flush()
	if err != nil {
		err = l.flush() // in case the failure was that of an earlier write
	}
	l.mu.Lock()
	for _, m := range l.manuscripts {
		m.changed()
	}
	l.mu.Unlock()
	_ = l.disk.use(func(*db) error {
		delete(l.disk.laptops, l.prefix)
		return nil
	})
	if l.ownsDisk {
		err = errors.Join(err, l.disk.Close())
	}
	return err
}

// flush makes a closed laptop's last writes, and waits for them.
func (l *Laptop) flush() (err error) {
	l.disk.drain() // from here on, the logs change only by the jobs below

	l.mu.Lock()
	defer l.mu.Unlock()
	done := make(chan error, len(l.manuscripts))
	jobs := 0
	lastWrite := map[*Manuscript]uint64{}
	for _, m := range l.manuscripts {
		if m.log.broken {
			m.core.Rewrite()
		}
		w, ok := m.core.Flush()
		if !ok {
			lastWrite[m] = w.Number - 1
			continue
		}
		lastWrite[m] = w.Number
		w.Sync = true
		l.disk.submit(job{m: m, write: w, placed: m.images.takePlaced(w.Number), done: done})
		jobs++
	}
	for range jobs {
		if e := <-done; e != nil {
			err = e
		}
	}
	for m, number := range lastWrite {
		if m.log.broken {
			m.diskErr = err
		} else {
			m.core.Durable(number)
			m.diskErr = nil
		}
	}
	return err
}

// do runs f and then whatever the replica asks for, unless the laptop is closed.
func (l *Laptop) do(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.closed {
		f()
		l.poll()
	}
}

// poll does what the replica asks for. It never blocks.
func (l *Laptop) poll() {
	now := clock()
	ready := l.replica.Poll(now)
	for _, w := range ready.Writes {
		if m := l.manuscripts[w.Name]; m != nil {
			l.disk.submit(job{m: m, write: w.Write, placed: m.images.takePlaced(w.Number)})
		}
	}
	if ready.LeaveRecords != nil {
		l.disk.submit(job{leaveRecords: ready.LeaveRecords, prefix: l.prefix})
	}
	if l.polled != nil {
		close(l.polled)
		l.polled = nil
	}
	if ready.Hangup {
		l.hangup()
	}
	if ready.Abandon {
		l.abandon()
	}
	if ready.Dial {
		l.dial(ready.Server)
	}
	if k := l.link; k != nil && len(ready.Send) > 0 {
		if k.queue == nil {
			k.queue = ready.Send
		} else {
			k.queue = append(k.queue, ready.Send...)
		}
		if !k.sending {
			k.sending = true
			go l.send(k)
		}
	}
	if l.replica.Online() && l.link != nil {
		l.server = l.link.server
	}
	if online := l.replica.Online(); online != l.online {
		if l.online = online; online {
			l.linkErr = nil
		}
		ready.Changed = slices.Collect(maps.Keys(l.manuscripts))
	}
	for _, name := range ready.Changed {
		if m := l.manuscripts[name]; m != nil {
			m.changed()
		}
	}
	for _, task := range ready.Tasks {
		if m := l.manuscripts[task.Name]; m != nil {
			go m.run(task)
		}
	}
	if l.options.Renew != nil && !l.renewing && (l.options.Token == "" || l.replica.Refusal() != nil) {
		l.renewing = true
		go l.renew(l.replica.Refusal() != nil)
	}

	// A timer that fires early only costs a poll, so it is never moved later.
	if l.timerAt == 0 || ready.Wake < l.timerAt {
		l.timerAt = ready.Wake
		l.timer.Reset(ready.Wake - now)
	}
}

// renewalsToWaitFor is two, because a refusal of the old token may still be on its way after the first.
const renewalsToWaitFor = 2

// renew gets a token, and then pauses, so that one that is always refused is not asked for in a tight loop.
func (l *Laptop) renew(wasRefused bool) {
	if token, err := l.options.Renew(l.ctx); err == nil {
		l.SetToken(token)
	} else {
		l.do(func() { l.linkErr = fmt.Errorf("renewing the token: %w", err) })
	}
	l.do(func() {
		if !wasRefused {
			return
		}
		if l.renewals++; l.renewals == renewalsToWaitFor {
			for _, m := range l.manuscripts {
				m.changed() // a refusal may now end a wait
			}
		}
	})
	time.AfterFunc(time.Second, func() { l.do(func() { l.renewing = false }) })
}
