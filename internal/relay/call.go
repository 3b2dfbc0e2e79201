package relay

import (
	"context"
	"errors"
	"time"

	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/wire"
)

// Ask sends a request to a manuscript's owner, and calls reply once. The id is a laptop's for Retire, and as
// each Op says for others. For Create, Erase and Discard it is the Ledger.Incarnation that is meant,
// or 0 for any; see incarnations.go in package manuscript.
func (rl *Relay) Ask(name string, op link.Op, id uint64, reply func(link.Report, error)) {
	rl.send(name, callOf(name, op, id), reply)
}

func callOf(name string, op link.Op, id uint64) wire.Writer {
	w := wire.Writer{byte(op)}
	w.Uint(id)
	w.Text(name)
	return w
}

func (rl *Relay) send(name string, request []byte, reply func(link.Report, error)) {
	c := &channel{route: rl.routeOf(name), reply: func(data []byte, why *protocol.Refusal) {
		if why != nil {
			reply(link.Report{}, why)
			return
		}
		r := &wire.Reader{Rest: data}
		report := link.Report{Done: r.Bool(), Stored: int(r.Uint()), Connected: r.Int(), Present: wire.List(r, r.Fixed), BackupPoints: manuscriptlog.ReadBackupPoints(r)}
		var err error
		report.Ledger, err = manuscriptlog.DecodeLedger(r.Rest)
		reply(report, err)
	}}
	c.route.open(c, link.FrameCall, request)
}

// Call is Ask for real goroutines. It waits, and tries again while the owner is changing.
func (rl *Relay) Call(ctx context.Context, name string, op link.Op, id uint64) (link.Report, error) {
	return rl.CallWith(ctx, name, op, id, nil)
}

// CallWith is Call for an Op that takes a body.
func (rl *Relay) CallWith(ctx context.Context, name string, op link.Op, id uint64, body []byte) (link.Report, error) {
	request := append(callOf(name, op, id), body...)
	type result struct {
		link.Report
		err error
	}
	for repeated := false; ; repeated = true {
		if err := rl.awaitTrust(ctx); err != nil {
			return link.Report{}, err
		}
		done := make(chan result, 1)
		rl.send(name, request, func(r link.Report, err error) { done <- result{r, err} })
		select {
		case r := <-done:
			if why := new(protocol.Refusal); !errors.As(r.err, &why) || rl.Stopped() {
				r.Repeated = repeated
				return r.Report, r.err
			}
			time.Sleep(host.Tick)
		case <-ctx.Done():
			return link.Report{}, ctx.Err()
		}
	}
}

// awaitTrust waits until the server knows the revocations. By then ctx has ended, if it is that of a revoked token.
func (rl *Relay) awaitTrust(ctx context.Context) error {
	for !rl.TrustsTokens() && ctx.Err() == nil && !rl.Stopped() {
		time.Sleep(host.Tick)
	}
	return ctx.Err()
}
