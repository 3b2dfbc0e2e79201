package archive

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// A copy of a disk looks like that disk, and an idle cluster leaves its archive as still as a stopped one does. So a store that
// starts sends a challenge. A cluster that is running answers with a manifest, and the copy is then behind the archive.
// A restored store does too. Silence does not let it in, since it needs the operator's word; but an answer takes that word back.

// challengePatience is how many times Config.Every a running cluster has to answer.
const challengePatience = 4

// challengeName is among the manifests, so that it is deleted with its generation.
func challengeName(g Generation) string { return place{g, 0}.manifests() + "knock" }

// answerName holds the history of a store that was challenged while it could publish no manifest.
func answerName(g Generation) string { return place{g, 0}.manifests() + "answer" }

// Challenge asks whoever is writing a generation for a new manifest, and returns how long that may take.
func Challenge(ctx context.Context, cfg Config, g Generation) (time.Duration, error) {
	return challengePatience * cfg.every(), cfg.Objects.Put(ctx, challengeName(g), magic)
}

var errMustChallenge = errors.New("the store has yet to find out whether another cluster is still writing the archive")

// mustChallenge reports whether the store has the operator's word to follow another's generation, and has yet to try that word.
func (s *standing) mustChallenge() bool {
	return (s.Supersedes || s.Restored != nil) && !s.Unanswered && len(s.all) > 0 && s.find(s.newest()) == nil
}

// ChallengeToTakeOver does nothing unless a store is about to take another's archive over. It then takes some seconds, and if a
// cluster answers, the store is told ErrForeign from then on. Call gives each step its context.
func ChallengeToTakeOver(env host.Env, st store.Store, cfg Config, call caller) error {
	var s standing
	var before reply
	var patience time.Duration
	err := call(func(ctx context.Context) (err error) {
		if s, err = readStanding(ctx, cfg.Objects, st, cfg.Location); err != nil || !s.mustChallenge() {
			return err
		}
		before, err = readReply(ctx, cfg.Objects, s.inUse())
		for _, g := range s.inUse() {
			if err == nil {
				patience, err = Challenge(ctx, cfg, g)
			}
		}
		return err
	})
	if err != nil || !s.mustChallenge() {
		return err
	}
	env.Sleep(patience)
	return call(func(ctx context.Context) error {
		after, err := readReply(ctx, cfg.Objects, s.inUse())
		if err != nil {
			return err
		}
		return changeSetting(ctx, st, func(s *setting) {
			if s.Unanswered = after.passes <= before.passes && before.answer.Includes(after.answer); !s.Unanswered {
				s.Supersedes, s.Restored = false, nil
			}
		})
	})
}

// inUse returns the generations that a cluster may be writing: the newest that is whole, and any after it.
func (l listing) inUse() []Generation {
	for i, g := range slices.Backward(l.all) {
		if l.whole[g] {
			return l.all[i:]
		}
	}
	return l.all
}

// A reply is all that changes when a challenge to any of some generations is answered.
type reply struct {
	passes uint64
	answer store.History
}

func readReply(ctx context.Context, objects Objects, generations []Generation) (r reply, _ error) {
	for _, g := range generations {
		pass, err := place{g, 0}.highestPass(ctx, objects)
		answer, err2 := readAnswer(ctx, objects, g)
		if err = cmp.Or(err, err2); err != nil {
			return r, err
		}
		r = reply{r.passes + pass, merged(r.answer, answer)}
	}
	return r, nil
}

// readAnswer takes one that has rotted for none, since the next challenge replaces it.
func readAnswer(ctx context.Context, objects Objects, g Generation) (store.History, error) {
	data, err := objects.Get(ctx, answerName(g))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	r := wire.Checked(data)
	if history := store.ReadHistory(&r); r.Done() == nil {
		return history, nil
	}
	return nil, nil
}

// answerMeanwhile answers a challenge while the passes do not get as far as listen, as in a first upload.
func (s *shipper) answerMeanwhile() error {
	s.mu.Lock()
	g, isPassing := s.writing, s.env.Now()-s.current < 3*s.cfg.Every/2
	if s.mu.Unlock(); isPassing || g == (Generation{}) {
		return nil
	}
	if _, err := s.get(challengeName(g)); err != nil {
		return err
	}
	if err := s.putAnswer(g); err != nil {
		return err
	}
	return cmp.Or(s.delete(challengeName(g)), s.putAnswer(g)) // again, for anybody who has sent a challenge since the first
}

func (s *shipper) putAnswer(g Generation) error {
	var reads store.ReadSet
	err := s.call(func(ctx context.Context) error {
		return changeSetting(reads.Follow(ctx), s.host.Store, func(*setting) {}) // no copy has this record
	})
	if err != nil {
		return err
	}
	var w wire.Writer
	reads.Seen().Write(&w)
	return s.put(answerName(g), w.Sum())
}

// listen has the first partition publish a manifest if anybody has sent a challenge. A busy one need not look.
func (m *mirror) listen() error {
	if m.partition != 0 || m.isDirty {
		return nil
	}
	if m.wasChallenged { // and has answered, or it would be dirty
		if err := m.s.delete(challengeName(m.generation)); err != nil {
			return err
		}
		m.wasChallenged, m.isDirty = false, true // for anybody who has sent a challenge since that answer
		return nil
	}
	_, err := m.s.get(challengeName(m.generation))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	m.wasChallenged, m.isDirty = err == nil, err == nil
	return err
}
