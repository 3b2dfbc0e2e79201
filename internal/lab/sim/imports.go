package sim

import (
	"slices"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/transport"
	"github.com/stetsync/stet/text"
)

// An importer does as package importer does: in a server's process and with no disk, it catches up, edits, and saves all of that as
// one entry with a receipt. Its edits are random, where the real one's come from comparing a file.
type importer struct {
	*replica.Manuscript
	history *history
	host    *host
	process *process
	replica *replica.Laptop
	out     *pipe
	timer   *event

	edits []*edit // nil until it has caught up
}

func (w *world) keepImporting() {
	if w.healed {
		return
	}
	h := oneOf(w, w.histories...)
	for range oneOf(w, 1, 1, 2) {
		if server := oneOf(w, w.servers...); server.process != nil {
			w.after(0, server.process, func() { h.startImport(server) })
		}
	}
	w.after(w.between(0, 5*time.Second), nil, w.keepImporting)
}

func (h *history) startImport(server *host) {
	w, im := h.w, &importer{history: h, host: server, process: server.process}
	im.replica = replica.NewLaptop(1, token(auth.Write, epoch.Add(1000*week)), w.Uint64)
	var err error
	if im.Manuscript, err = im.replica.Open(h.name, nil, replica.Options{Name: manuscriptlog.Importer, NoFallback: true}); err != nil {
		w.fail("an import cannot open %s: %v", h.name, err)
	}
	h.imports = append(h.imports, im)
	im.poll()
}

func (im *importer) poll() {
	w, now := im.history.w, im.history.w.read(im.host.machine)
	if im.Status().Settled && im.edits == nil {
		im.edit()
	}
	im.replica.Touch(im.history.name)
	ready := im.replica.Poll(now)
	for _, write := range ready.Writes {
		im.replica.Durable(write.Name, write.Number)
		ready.Wake = now
	}
	if ready.Hangup || ready.Dial {
		im.hangUp()
	}
	if ready.Dial {
		ready.Send = nil // they were for the connection before
		c := &importLink{importer: im}
		c.out = w.connect(im.process, c, im.host.machine, func(back *pipe) transport.Handler { return im.host.server.AcceptOwnLaptop(back) })
		im.out, ready.Wake = c.out, now
		im.replica.Connected(now)
	}
	for _, msg := range ready.Send {
		im.out.Send(msg)
	}
	if im.timer != nil {
		im.timer.do = nil
	}
	switch status := im.Status(); {
	case status.Left:
		w.count(im.host.machine, "an import is confirmed")
		if slices.ContainsFunc(im.edits, func(e *edit) bool { return len(e.logged) == 0 }) {
			w.fail("an import into %s is confirmed, and is not saved", im.history.name)
		}
		im.hangUp()
	case status.Refusal != nil:
		if status.Refusal.Code == protocol.Overtaken {
			w.count(im.host.machine, "an import is overtaken")
		}
		im.hangUp()
	default:
		im.timer = w.after(im.host.lasts(ready.Wake-now), im.process, im.poll)
	}
}

func (im *importer) hangUp() {
	if im.out != nil {
		im.out.Close()
		im.out = nil
	}
}

func (im *importer) edit() {
	w := im.history.w
	c := &book{Manuscript: im.Manuscript, history: im.history, laptop: &laptop{machine: im.host.machine, w: w}}
	for len(c.actions) == 0 || w.chance(0.7) {
		c.edit()
	}
	for _, a := range c.actions {
		im.edits = append(im.edits, a.edits...)
	}
	if err := im.EndImport(manuscriptlog.Receipt{File: w.Uint64() | 1, Expires: uint64(epoch.Add(1000 * week).Unix())}); err != nil {
		w.fail("an import cannot end: %v", err)
	}
	im.Leave()
}

// An importLink is one of an importer's connections to its own server.
type importLink struct {
	importer *importer
	out      *pipe
}

func (c *importLink) Receive(msg []byte) time.Duration {
	if im := c.importer; im.out == c.out {
		im.replica.Receive(msg, im.history.w.read(im.host.machine))
		im.poll()
	}
	return 0
}

func (c *importLink) Closed() {
	if im := c.importer; im.out == c.out {
		im.out = nil
		im.replica.Disconnected(im.history.w.read(im.host.machine))
		im.poll()
	}
}

// checkImports follows each commit. The log must have all of an import's edits and its receipt, or none of them.
func (h *history) checkImports() {
	if h.inexact || h.w.disaster == Deletion {
		return
	}
	for _, im := range h.imports {
		for _, e := range im.edits {
			if has := h.ledger.HasReceipt(im.ID()); has != e.in(h.tip) {
				h.w.fail("%s has an import's receipt: %v, and its edit: %v:%s", h.name, has, !has, describeEdits([]text.Edit{e.Edit}))
			}
		}
	}
}
