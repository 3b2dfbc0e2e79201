package api

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/protocol"
)

// importer ends the name of each laptop that makes an import.
const importer = "(import)"

// turn is how long an import waits for the one before it.
var turn = 10 * time.Second

// takeTurn syncs until every import that began earlier has left the manuscript. Two that compared with the same text
// would both add what it lacks. One that does not leave, say because its server has died, is retired.
func (v *visitor) takeTurn(ctx context.Context) error {
	for seen := uint64(0); ; {
		err := v.until(ctx, func(s protocol.Status) bool { return s.Following && v.Ledger().Index >= seen })
		first := v.firstImport()
		if err != nil || first == v.ID() {
			return err
		}
		wait, cancel := context.WithTimeout(ctx, turn)
		err = v.until(wait, func(protocol.Status) bool { return v.firstImport() != first })
		if cancel(); err == nil {
			continue
		} else if ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		for _, op := range []server.Op{server.Retire, server.Cut} { // after the cut, its edits no longer fit
			report, err := v.server.Call(ctx, v.request.name, op, first)
			if err != nil {
				return err
			}
			seen = report.Ledger.Index
		}
	}
}

// firstImport returns the earliest import that holds a pin, or the visitor if none is before it.
func (v *visitor) firstImport() uint64 {
	for _, m := range v.Ledger().Members {
		if m.ID == v.ID() || strings.HasSuffix(m.Name, importer) && !m.Gone() {
			return m.ID
		}
	}
	return v.ID()
}
