package api

import (
	"context"
	"time"

	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/server"

	"github.com/stetsync/stet/internal/auth"
)

func init() { turn = 2 * time.Second }

// An Import is one that a test can stall between its steps.
type Import struct{ *virtualLaptop }

func NewImport(s *server.Server, token, name string) (Import, error) {
	v, err := (&API{server: s}).newVirtualLaptop(&request{token: token, name: name}, replica.Options{Name: importer, NoFallback: true})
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
