package client

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/links"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/view"
	"github.com/stetsync/stet/text"
)

// undoGroup is the longest pause within one step of Undo.
const undoGroup = time.Second

// A Manuscript is one formatted text on a laptop. Positions and lengths count Unicode code points.
type Manuscript struct {
	laptop *Laptop
	name   string
	hooks  Hooks
	log    *manuscriptLog // guarded by the Disk; the laptop's lock guards the rest

	core *replica.Manuscript
	doc  *text.Doc // the core's

	diskErr   error  // see Status.DiskError; a later write that succeeds clears it
	failedAt  uint64 // the number of the last write that failed
	writtenAt uint64 // that of the last that was synced

	refusal      *protocol.Refusal // at the last change of status
	staleRefusal *protocol.Refusal // one that was for an earlier token, and so ends no wait
	change       chan struct{}     // closed at the next change of status; nil if nobody waits
	leavers      int               // calls of Leave that are waiting
	discarded    bool              // it is to be removed at once
	removed      chan error        // nil until it has been left; then holds the outcome of deleting it from the disk
	isOnDisk     bool              // that outcome was a failure

	images imageState
	task   taskState

	watchers  []*func(delta.Delta)
	writer    *view.Writer  // nil until the first edit
	ownChange bool          // the change under way is this laptop's
	editedAt  time.Duration // when it last made an edit
}

// Name returns the manuscript's name.
func (m *Manuscript) Name() string { return m.name }

// Status returns where the manuscript's work is.
func (m *Manuscript) Status() Status { return locked(m, m.status) }

// locked calls f with the laptop's lock, once no task is using the manuscript.
func locked[T any](m *Manuscript, f func() T) T {
	m.lock()
	defer m.laptop.mu.Unlock()
	return f()
}

// Len returns the number of characters.
func (m *Manuscript) Len() int { return locked(m, m.doc.Len) }

// Text returns the text without its formatting.
func (m *Manuscript) Text() string { return locked(m, m.doc.Text) }

// Delta returns the text with its formatting. No reading has a link that could run a script.
func (m *Manuscript) Delta() delta.Delta { return links.WithoutScripts(locked(m, m.doc.Delta)) }

// Marks lists each mark once, with the stretch that it covers. Unlike Delta, it stays small however the marks overlap,
// and [Options.MarkLimit] does not apply.
func (m *Manuscript) Marks() []text.Marked {
	marks := locked(m, m.doc.Marks)
	for i := range marks {
		marks[i].Value = links.SafeValue(marks[i].Attribute)
	}
	return slices.DeleteFunc(marks, func(mark text.Marked) bool { return mark.Value == "" })
}

// do calls f with the state machine, while nothing else can change it, and then stores and sends what f did.
func (m *Manuscript) do(f func(*replica.Manuscript) error) error {
	l := m.laptop
	m.lock()
	defer l.mu.Unlock()
	if l.closed || m.removed != nil {
		return ErrClosed
	}
	err := f(m.core)
	l.replica.Touch(m.name)
	l.poll()
	return err
}

// act is do for an edit. That takes back a leaving for which no call waits any more.
func (m *Manuscript) act(edit func(*replica.Manuscript) error) error {
	return m.do(func(c *replica.Manuscript) error {
		if m.leavers > 0 || !c.Stay() {
			return edit(c)
		}
		made := c.Status().Made
		err := edit(c)
		if c.Status().Made == made {
			c.Leave()
		}
		return err
	})
}

// Insert types s before a position. It takes the formatting of where it lands.
func (m *Manuscript) Insert(at int, s string) error {
	return m.edit(func(how view.Manner) ([]text.Edit, error) { return m.writer.Insert(at, s, how) })
}

// Move puts the n characters from position at before position to. Both are positions before the move. They stay the same
// characters, so what co-editors do to them meanwhile, even offline, goes with them.
func (m *Manuscript) Move(at, n, to int) error {
	return m.edit(func(how view.Manner) ([]text.Edit, error) { return m.writer.Move(at, n, to, how) })
}

// Delete deletes n characters. If they are several, a co-editor who moves some of them meanwhile keeps those.
func (m *Manuscript) Delete(at, n int) error {
	return m.edit(func(how view.Manner) ([]text.Edit, error) { return m.writer.Delete(at, n, how) })
}

// Mark sets an attribute on n characters, or removes it if its Value is empty.
func (m *Manuscript) Mark(at, n int, a delta.Attribute) error {
	if err := text.CheckDepth(a.Value); err != nil {
		return err
	}
	return m.edit(func(how view.Manner) ([]text.Edit, error) { return m.writer.Mark(at, n, a, how) })
}

// Edit applies a whole patch, or none of it.
func (m *Manuscript) Edit(patch delta.Delta) error {
	return m.edit(func(how view.Manner) ([]text.Edit, error) { return m.writer.Edit(view.Change{Patch: patch}, how) })
}

// Update reads and edits in one step, so that no co-editor's edit can move the text in between. It calls f with the
// whole text, and applies the patch that f returns. Like a hook, f must not call the laptop's methods.
func (m *Manuscript) Update(f func(current delta.Delta) (patch delta.Delta)) error {
	return m.update(func(current delta.Delta) view.Change { return view.Change{Patch: f(current)} })
}

func (m *Manuscript) update(f func(current delta.Delta) view.Change) error {
	return m.edit(func(how view.Manner) ([]text.Edit, error) {
		return m.writer.Edit(f(links.WithoutScripts(m.doc.Delta())), how)
	})
}

// edit makes an edit that can be undone, together with those just before it.
func (m *Manuscript) edit(apply func(view.Manner) ([]text.Edit, error)) error {
	_, err := m.write(func() ([]text.Edit, error) {
		now := clock()
		edits, err := apply(view.Manner{Group: now-m.editedAt < undoGroup})
		if len(edits) > 0 {
			m.editedAt = now
		}
		return edits, err
	})
	return err
}

// write calls apply, which uses the writer, and reports whether that made any edit.
func (m *Manuscript) write(apply func() ([]text.Edit, error)) (made bool, err error) {
	err = m.act(func(c *replica.Manuscript) error {
		if m.writer == nil {
			m.writer = view.NewWriter(c)
		}
		if len(m.watchers) == 0 { // the images have to hear of this change, but need not know every mark
			m.doc.WatchLimited(text.UsualMarkLimit, m.patched)
			defer m.doc.Watch(nil)
		}
		m.ownChange = true
		edits, err := apply()
		m.ownChange, made = false, len(edits) > 0
		return err
	})
	return made, err
}

// patched is the text's watcher.
func (m *Manuscript) patched(patch delta.Delta) {
	if m.ownChange {
		m.images.noteEdit(patch)
	}
	m.callback(func() {
		for _, f := range m.watchers {
			(*f)(links.WithoutScripts(patch))
		}
	})
}

// Undo takes back this laptop's last burst of edits, and nobody else's. It reports whether there was one.
// A burst ends at a pause of a second, or after 5,000 separate changes.
// A passage that was deleted comes back as the same characters, with what co-editors have done to them offline, for at least
// ten minutes. Later it is typed again.
func (m *Manuscript) Undo() (bool, error) {
	return m.write(func() ([]text.Edit, error) { return m.writer.Undo() })
}

// Redo makes again what Undo last took back.
func (m *Manuscript) Redo() (bool, error) {
	return m.write(func() ([]text.Edit, error) { return m.writer.Redo() })
}

// Watch calls f with the whole text, and then with a patch for each change, local or remote, until stop is called.
func (m *Manuscript) Watch(f func(patch delta.Delta)) (stop func()) {
	mu := &m.laptop.mu
	m.lock()
	defer mu.Unlock()
	m.core.Doc().Watch(m.patched)
	m.watchers = append(m.watchers, &f)
	f(links.WithoutScripts(m.core.Doc().Delta()))
	return func() {
		mu.Lock()
		defer mu.Unlock()
		m.watchers = slices.DeleteFunc(m.watchers, func(g *func(delta.Delta)) bool { return g == &f })
	}
}

// A Cursor is a position that moves with the text around it.
type Cursor struct {
	m *Manuscript
	c *text.Cursor
}

// Cursor returns a cursor at a position. Close it when done.
func (m *Manuscript) Cursor(pos int, side text.Side) Cursor {
	return locked(m, func() Cursor { return Cursor{m, m.core.Doc().Cursor(pos, side)} })
}

// Pos returns where the cursor is now.
func (c Cursor) Pos() int { return locked(c.m, c.c.Pos) }

// Move puts the cursor at a position.
func (c Cursor) Move(pos int) {
	c.m.lock()
	defer c.m.laptop.mu.Unlock()
	c.c.Move(pos)
}

// Close detaches the cursor.
func (c Cursor) Close() {
	c.m.lock()
	defer c.m.laptop.mu.Unlock()
	c.c.Close()
}

// Anchor names a position so that a co-editor can Locate it, as for a cursor. To store a place, use [Manuscript.AddAnchor].
func (m *Manuscript) Anchor(pos int) text.Anchor {
	return locked(m, func() text.Anchor { return m.core.Doc().Anchor(pos) })
}

// Locate returns where a co-editor's anchor is, if this laptop can tell.
func (m *Manuscript) Locate(a text.Anchor) (pos int, ok bool) {
	m.lock()
	defer m.laptop.mu.Unlock()
	return m.core.Doc().Locate(a)
}

// Announce tells the co-editors something that is never stored, such as where the cursor is; see Hooks.Presence.
// Those who come later are told too. Of a larger crowd, 64 to 128 are shown, writers first.
func (m *Manuscript) Announce(data []byte) error {
	if len(data) > protocol.MaxPresence {
		return fmt.Errorf("an announcement may have at most %d bytes", protocol.MaxPresence)
	}
	return m.do(func(*replica.Manuscript) error {
		m.laptop.replica.Announce(m.name, slices.Clone(data))
		return nil
	})
}

// WaitAcknowledged waits until every edit made so far is on the laptop's disk. It fails if the disk does.
func (m *Manuscript) WaitAcknowledged(ctx context.Context) error {
	made := m.Status().Made
	return m.wait(ctx, false, func(s Status) bool { return s.Acknowledged >= made })
}

// WaitSaved waits until the cluster has every edit and image made so far, those of earlier runs included. It fails if
// the disk does, or with a *Refusal if the service will not sync the manuscript.
func (m *Manuscript) WaitSaved(ctx context.Context) error {
	made := m.Status().Made
	return m.wait(ctx, true, func(s Status) bool {
		return !m.images.waiting() && (s.Unsaved == 0 || made > 0 && s.Saved >= made)
	})
}

// WaitSynced waits until the laptop has caught up, gets each new edit as it is saved, and has nothing left to send.
// It fails as WaitSaved does.
func (m *Manuscript) WaitSynced(ctx context.Context) error {
	return m.wait(ctx, true, func(s Status) bool { return s.Settled })
}

// KeepOffline makes the laptop's pin permanent, as an edit would; see [Options.PinExpiry].
func (m *Manuscript) KeepOffline() error {
	return m.do(func(c *replica.Manuscript) error {
		c.KeepOffline()
		return nil
	})
}

// Leave waits until every edit is saved, tells the service to keep nothing more for this laptop's sake, and deletes
// the manuscript from the disk. If ctx ends first it goes on all the same, even after a restart, unless an edit takes it back.
// It then waits for the service to answer the note that the laptop keeps of its leaving, unless it is offline or no note has
// been answered for 10 s.
//
// A manuscript that the service has deleted can be left too, unless it has unsent edits or images. Then Leave fails with
// the *Refusal, and only [Manuscript.Discard] removes it.
func (m *Manuscript) Leave(ctx context.Context) error {
	err := m.do(func(c *replica.Manuscript) error {
		c.Leave()
		m.leavers++
		return nil
	})
	if err != nil {
		return err
	}
	defer m.laptop.do(func() { m.leavers-- })
	if err := m.wait(ctx, true, func(Status) bool { return m.removed != nil }); err != nil {
		return err
	}
	if locked(m, func() bool { return m.discarded }) {
		return fmt.Errorf("%w: it was discarded before it could be left", ErrClosed)
	}
	if err := m.awaitRemoval(); err != nil {
		return err
	}
	m.laptop.awaitSeal(ctx, locked(m, m.core.ID))
	return nil
}

// Discard deletes the manuscript from the disk at once, and destroys its unsent edits and images. It is for those that
// the service will never take. The laptop's pin stays until it expires or is retired.
//
// If the disk fails, [Laptop.Manuscripts] goes on listing the name. Get the manuscript again, and discard that.
func (m *Manuscript) Discard() error {
	m.laptop.imageMu.Lock() // so that no image is stored after the removal
	defer m.laptop.imageMu.Unlock()
	err := m.do(func(*replica.Manuscript) error {
		m.discarded = true
		m.changed()
		return nil
	})
	if err != nil {
		return err
	}
	return m.awaitRemoval()
}

func (m *Manuscript) awaitRemoval() error {
	err := <-m.removed
	m.removed <- err // for any other caller that waits
	return err
}

// wait waits until done is true of the status, or something stands in the way. Refusals do only if it needs the network.
func (m *Manuscript) wait(ctx context.Context, network bool, done func(Status) bool) error {
	l := m.laptop
	l.mu.Lock()
	defer l.mu.Unlock()
	for {
		m.awaitTask()
		s := m.status()
		switch {
		case done(s):
			return nil
		case s.DiskError != nil:
			return s.DiskError
		case l.closed || m.removed != nil:
			return ErrClosed
		case network && s.Refusal != nil && !m.retrying(m.core.Status().Refusal):
			return s.Refusal
		case network && s.ImageError != nil && s.UnsentImages > 0:
			return s.ImageError
		case ctx.Err() != nil && network:
			return errors.Join(ctx.Err(), s.LinkError)
		case ctx.Err() != nil:
			return ctx.Err()
		case network && s.Unsaved > 0 && l.replica.Hurry(clock()):
			l.poll()
			continue
		}
		if m.change == nil {
			m.change = make(chan struct{})
		}
		change := m.change
		l.mu.Unlock()
		select {
		case <-change:
		case <-ctx.Done():
		}
		l.mu.Lock()
	}
}

// retrying reports whether a refusal was for a token that has been, or is about to be, replaced.
func (m *Manuscript) retrying(r *protocol.Refusal) bool {
	l := m.laptop
	isBeingRenewed := r.Code == protocol.Unauthorized && l.replica.Refusal() != nil && l.renewals < renewalsToWaitFor
	return r == m.staleRefusal || l.options.Renew != nil && (r.Code == protocol.Expired || isBeingRenewed)
}

// changed tells all who want to know that the status has changed.
func (m *Manuscript) changed() {
	if m.task.running {
		m.task.statusChanged = true
		return
	}
	l, s := m.laptop, m.status()
	m.refusal = m.core.Status().Refusal
	if s.Following {
		l.renewals, l.failures = 0, 0
	}
	m.checkImages(s)
	if (m.discarded || s.Left && !m.owesImages(s)) && m.removed == nil && !l.closed {
		l.replica.Close(m.name)
		delete(l.manuscripts, m.name)
		m.removed = make(chan error, 1)
		l.removing[m.name] = m
		removal := job{m: m, remove: true, done: make(chan error, 1), prefix: l.prefix}
		if s.Left {
			removal.leaveRecords = l.replica.LeaveRecords()
		}
		l.disk.submit(removal)
		go m.finishRemoval(removal.done)
	}
	if m.change != nil {
		close(m.change)
		m.change = nil
	}
	if m.hooks.Status != nil {
		m.hooks.Status(s)
	}
}

// finishRemoval passes on the outcome of deleting the manuscript from the disk. If that has failed, the laptop still holds it.
func (m *Manuscript) finishRemoval(done <-chan error) {
	l := m.laptop
	l.do(func() {}) // to close its channel
	err := <-done
	l.mu.Lock()
	if m.isOnDisk = err != nil; err == nil && l.removing[m.name] == m {
		delete(l.removing, m.name)
	}
	l.mu.Unlock()
	m.removed <- err
}

// cutSlots bounds how many cuts are worked on at once. Nothing waits for that work, so most cores are left to keystrokes.
var cutSlots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4))

// cutting does the work of a cut in the background.
func (m *Manuscript) cutting(cut *text.Cut) {
	go func() {
		select {
		case cutSlots <- struct{}{}:
			cut.Work()
			<-cutSlots
			m.laptop.do(func() { m.laptop.replica.Touch(m.name) })
		case <-m.laptop.ctx.Done():
		}
	}()
}

// written takes the outcome of a write, which may have put images in the text. Outcomes may arrive out of order.
func (m *Manuscript) written(number uint64, placedImages bool, err error) {
	l := m.laptop
	if placedImages && err == nil {
		m.notePlacedWritten(number)
	}
	l.do(func() {
		switch {
		case m.removed != nil:
		case err != nil && number > m.writtenAt:
			m.diskErr = err
			m.failedAt = max(m.failedAt, number)
			l.replica.WriteFailed(m.name, clock())
			m.changed()
		case err == nil:
			m.writtenAt = max(m.writtenAt, number)
			l.replica.Durable(m.name, number)
			if m.diskErr != nil && number > m.failedAt {
				m.diskErr = nil
				m.changed()
			}
		}
	})
}
