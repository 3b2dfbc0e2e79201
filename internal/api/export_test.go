package api

import (
	"context"
	"errors"
	"log/slog"
	"net/http/httptest"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/conversion"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/transport"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/convert"
	"github.com/stetsync/stet/internal/textdiff"
	"github.com/stetsync/stet/internal/versions"
	"github.com/stetsync/stet/text"
)

var testPool = conversion.NewPool(nil, slog.Default(), 0)

func init() { turn = 2 * time.Second }

// SetTurn changes how long an import waits for the one before it, for one test.
func SetTurn(t interface{ Cleanup(func()) }, to time.Duration) {
	before := turn
	turn = to
	t.Cleanup(func() { turn = before })
}

// An Import is one that a test can stall between its steps.
type Import struct{ *virtualLaptop }

func NewImport(s *server.Server, token, name string) (Import, error) {
	v, err := (&API{server: s, pool: testPool}).newVirtualLaptop(&request{slot: testPool.Unbounded(), token: token, name: name}, replica.Options{Name: importer, NoFallback: true})
	return Import{v}, err
}

// StartNext starts another import on the same server as this one, and returns when its turn has come. A large one first
// waits outside the queue.
func (i Import) StartNext(ctx context.Context, large bool) (Import, error) {
	i.api.importing.Store(i.ID(), i.request.slot)
	return i.api.startOne(ctx, i.request.token, i.request.name, large)
}

// StartImport is StartNext on a server that knows of no other.
func StartImport(ctx context.Context, s *server.Server, token, name string, large bool) (Import, error) {
	return (&API{server: s, pool: testPool}).startOne(ctx, token, name, large)
}

func (a *API) startOne(ctx context.Context, token, name string, large bool) (Import, error) {
	if large {
		if err := a.awaitImports(ctx, name); err != nil {
			return Import{}, err
		}
	}
	v, err := a.startImport(ctx, &request{slot: testPool.Unbounded(), token: token, name: name})
	return Import{v}, err
}

func (i Import) TakeTurn(ctx context.Context) error { return i.takeTurn(ctx) }

func (i Import) Until(ctx context.Context, done func(replica.Status) bool) error {
	return i.until(ctx, done)
}

// Reconnect loses whatever was on its way to the import.
func (i Import) Reconnect() {
	i.hangUp()
	i.replica.Disconnected(time.Since(i.born))
}

// Finish adds a text if the manuscript was empty when it last looked.
func (i Import) Finish(ctx context.Context, text string) error {
	if i.Doc().Len() == 0 {
		if _, err := i.Insert(0, text); err != nil {
			return err
		}
	}
	i.Leave()
	return i.until(ctx, func(s replica.Status) bool { return s.Left })
}

// RouteLevels returns the level that each route needs.
func RouteLevels() map[string]auth.Level {
	levels := map[string]auth.Level{}
	for _, r := range routes {
		levels[r.pattern] = r.level
	}
	return levels
}

// ImportInPart makes an attempt at importing some Markdown that ends as if its server had died after saving so many changes.
func ImportInPart(ctx context.Context, s *server.Server, keepVersions time.Duration, token, name, file string, changes int) error {
	return importInPart(ctx, s, keepVersions, token, name, file, editsOf(changes), (*virtualLaptop).quit)
}

// ImportInPartAndStayPinned is ImportInPart, but the attempt keeps its pin until release is called.
func ImportInPartAndStayPinned(ctx context.Context, s *server.Server, token, name, file string, changes int) (release func(), err error) {
	err = importInPart(ctx, s, time.Hour, token, name, file, editsOf(changes), func(v *virtualLaptop) {
		v.hangUp()
		release = v.quit
	})
	return release, err
}

func editsOf(changes int) func(*virtualLaptop, delta.Delta) (int, error) {
	return func(v *virtualLaptop, patch delta.Delta) (int, error) {
		edits, err := v.Doc().Clone().Edit(text.Author{Replica: 1}, textdiff.PatchOf(textdiff.Steps(patch)[:changes]))
		return len(edits), err
	}
}

// ImportSomeEdits is ImportInPart for so many edits, which may end in the middle of a change.
func ImportSomeEdits(ctx context.Context, s *server.Server, token, name, file string, edits int) error {
	return importInPart(ctx, s, time.Hour, token, name, file, func(*virtualLaptop, delta.Delta) (int, error) { return edits, nil }, (*virtualLaptop).quit)
}

func importInPart(ctx context.Context, s *server.Server, keepVersions time.Duration, token, name, file string,
	saves func(*virtualLaptop, delta.Delta) (edits int, _ error), end func(*virtualLaptop)) error {
	a := &API{server: s, keepVersions: keepVersions, log: slog.Default(), pool: testPool}
	r := &request{slot: testPool.Unbounded(), token: token, name: name, Request: httptest.NewRequest("PUT", "/", nil)}
	u, err := r.parseUpload(r.slot.Converter(ctx, convert.Markdown), []byte(file))
	if err != nil {
		return err
	}
	v, err := a.startImport(ctx, r)
	if err != nil {
		return err
	}
	defer end(v)
	current, err := v.read()
	if err != nil {
		return err
	}
	rec, err := a.recordOf(ctx, name, u, v.Ledger())
	if err != nil {
		return err
	}
	p, err := a.planOnce(ctx, name, u, current, v.Ledger(), rec)
	if err != nil {
		return err
	}
	if _, err := a.keepVersion(ctx, r, versions.Import, v.reading.Pack(), r.source(v.Ledger())); err != nil {
		return err
	}
	body := r.source(v.Ledger())
	body.Planned = true
	if _, err := a.keepVersion(ctx, r, versions.Export, p.body, body); err != nil {
		return err
	}
	edits, err := saves(v, p.patch)
	if err != nil {
		return err
	}
	stop := v.made.record(v.Doc(), v.reading)
	err = v.edit(ctx, p.patch)
	stop()
	if err := errors.Join(err, a.noteAttempt(ctx, v, rec, u, p)); err != nil {
		return err
	}
	if edits == 0 {
		return nil
	}
	last := v.Unsent()[edits-1].LastStamp()
	v.relay = &cutShort{v.relay, last.Tick}
	return v.until(ctx, func(replica.Status) bool { return v.Ledger().Member(v.ID()).Last == last })
}

// cutShort passes on no edits after a tick.
type cutShort struct {
	transport.Handler
	tick uint32
}

func (c *cutShort) Receive(msg []byte) time.Duration {
	var passed []byte
	for len(msg) > 0 {
		f, rest, err := protocol.NextFrame(msg)
		if err != nil {
			panic(err)
		}
		msg = rest
		var push protocol.Push
		if f.Kind == protocol.FrameData && protocol.KindOf(f.Data) == protocol.MsgPush && push.Decode(f.Data) == nil && len(push.Entry.Edits) > 0 {
			push.Entry.Edits = slices.DeleteFunc(push.Entry.Edits, func(e text.Edit) bool { return e.Stamp.Tick > c.tick })
			if len(push.Entry.Edits) == 0 {
				continue
			}
			f.Data = push.Encode()
		}
		passed = f.Append(passed)
	}
	if passed == nil {
		return 0
	}
	return c.Handler.Receive(passed)
}

// FailToImportWord makes an attempt at a Word file that changes only comments, and ends it just before those are stored.
func FailToImportWord(ctx context.Context, s *server.Server, token, name, file string) error {
	a := &API{server: s, log: slog.Default(), pool: testPool}
	r := &request{slot: testPool.Unbounded(), token: token, name: name, Request: httptest.NewRequest("PUT", "/", nil)}
	r.claims.Grants = map[string]auth.Level{name + comments: auth.Write}
	u, err := r.parseUpload(r.slot.Converter(ctx, convert.Word), []byte(file))
	if err != nil {
		return err
	}
	v, err := a.startImport(ctx, r)
	if err != nil {
		return err
	}
	defer v.quit()
	rec, err := a.recordOf(ctx, name, u, v.Ledger())
	if err != nil {
		return err
	}
	return a.noteAttempt(ctx, v, rec, u, plan{})
}
