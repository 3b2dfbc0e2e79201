package partition

import (
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscript"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/wire"
)

// A caller is where the answer to an operator's request goes.
type caller struct {
	link   *downlink
	number uint64
}

func (c caller) Refuse(why *protocol.Refusal) { c.link.put(link.FrameClose, c.number, why.Encode()) }

func (c caller) Report(done bool, stored, connected int, present []uint64, ledger []byte) {
	var w wire.Writer
	w.Bool(done)
	w.Int(stored)
	w.Int(connected)
	w.Int(len(present))
	for _, id := range present {
		w.Fixed(id)
	}
	c.link.partition.points.Live.Write(&w)
	w.Raw(ledger)
	c.link.put(link.FrameData, c.number, w)
}

// answerForPartition answers a call that is for no one manuscript. After an error, its caller asks again.
func (c caller) answerForPartition(done bool, err error) {
	if err != nil {
		c.Refuse(link.RefuseMoved)
		return
	}
	c.Report(done, 0, 0, nil, manuscriptlog.NewLedger().Encode())
}

// readRequest reads a FrameCall.
func readRequest(r *wire.Reader) (name string, q manuscript.Request) {
	q = manuscript.Request{Op: link.Op(r.Byte()), ID: r.Uint()}
	name = r.Text()
	if q.Op == link.RepeatLeave {
		q.Ask, q.Writer, q.LeftAt = r.Uint(), r.Bool(), manuscriptlog.ReadPlace(r)
	} else if (q.Op == link.Create || q.Op == link.Discard || q.Op == link.Retire || q.Op == link.Trash) && r.More() {
		if q.Opening = link.ReadOpening(r); r.Err != nil {
			q.Op = link.Stat // so its caller learns that nothing was done
		}
	}
	return name, q
}

// call carries out a request that loads no manuscript, and hands any other to the table.
func (p *partition) call(c caller, name string, q manuscript.Request) {
	if why := p.checkName(name); why != nil {
		c.Refuse(why)
		return
	}
	switch q.Op {
	case link.ReadBackupPoints:
		p.readBackupPoints(&c)
	case link.AwaitArchive:
		p.awaitArchive(c, q.ID == link.UnlessFailing)
	case link.ForgetArchive:
		p.forgetArchive(c)
	case link.Defer:
		p.table.Defer(name, q.ID)
		c.answerForPartition(true, nil)
	default:
		q.Caller = c
		p.table.Call(name, q)
	}
}
