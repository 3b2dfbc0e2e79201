package archive

import (
	"cmp"
	"context"
	"errors"
	"io/fs"

	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/store"
)

// A restore after a disaster and a drill are the same command, and an idle cluster leaves its archive as still as a lost one does.
// So a restored store knocks before it takes the archive over. A cluster that is running answers with a manifest, and the archive
// is then no longer what the store was restored from. One that is stopped, or cannot reach the archive, counts as lost.

// knockPatience is how many times Config.Every a running cluster has to answer.
const knockPatience = 5

// knockName is among the manifests, so that it is deleted with its generation.
func knockName(g Generation) string { return place{g, 0}.manifests() + "knock" }

var errMustKnock = errors.New("the store has yet to find out whether another cluster is still writing the archive")

// Knock does nothing unless a store is about to take over the archive that it was restored from. It then takes some seconds, and
// fails with ErrForeign if a cluster answers. Call gives each step its context.
func Knock(env host.Env, st store.Store, cfg Config, call func(step func(context.Context) error) error) error {
	var s standing
	read := func(ctx context.Context) (err error) {
		s, err = readStanding(ctx, cfg.Objects, st, cfg.Location)
		return err
	}
	if err := call(read); err != nil || !s.mustKnock() {
		return err
	}
	name := knockName(s.Restored.Generation)
	if err := call(func(ctx context.Context) error { return cfg.Objects.Put(ctx, name, magic) }); err != nil {
		return err
	}
	env.Sleep(knockPatience * cmp.Or(cfg.Every, DefaultEvery))
	if err := call(read); err != nil || !s.mustKnock() {
		return err
	}
	return call(func(ctx context.Context) error {
		return changeSetting(ctx, st, func(s *setting) {
			if s.Restored != nil {
				s.Restored.Unanswered = true
			}
		})
	})
}

func (s *standing) mustKnock() bool {
	return s.own == nil && s.Restored != nil && !s.Restored.Unanswered && !s.Supersedes && len(s.all) > 0
}

// listen has the first partition publish a manifest if anybody has knocked. A busy one need not look.
func (m *mirror) listen() error {
	if m.partition != 0 || m.isDirty {
		return nil
	}
	if m.wasKnockedAt { // and has answered, or it would be dirty
		if err := m.s.delete(knockName(m.generation)); err != nil {
			return err
		}
		m.wasKnockedAt, m.isDirty = false, true // for anybody who has knocked since that answer
		return nil
	}
	_, err := m.s.get(knockName(m.generation), host.StoreTimeout)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	m.wasKnockedAt, m.isDirty = err == nil, err == nil
	return err
}
