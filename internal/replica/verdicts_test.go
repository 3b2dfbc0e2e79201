package replica

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/service"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

var (
	struck = delta.Attribute{Type: "deletion", Name: "d", Value: "true"}

	// oldVerdict is how release 1.1 accepted the deletion of "not ".
	oldVerdict = delta.Attribute{Type: blocks.Dropped, Name: "v:18sh6fq1lkqidk", Value: "true"}
)

// upgrade starts a laptop again, from its disk as release 1.1 would have left that.
func (s *scene) upgrade(a *actor, seed uint64) *actor {
	a.save()
	var disk [][]byte
	for _, write := range a.disk {
		old := slices.Clone(unsummed(write))
		old[0] = 3
		disk = append(disk, summed(old))
	}
	return s.open(seed, disk)
}

// Both have "is [-not -]so". Under release 1.1 Ann accepts that, and Bob is offline. Either may be the first to upgrade.
func TestVerdictsOfEarlierReleasesBecomeHidesAndKeeps(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name  string
		bob   delta.Delta
		reads string
	}{
		{"does nothing to it", delta.Delta{{Insert: "It "}}, `[{"insert":"It is so"}]`},
		{"types beside it", delta.Delta{{Retain: 7}, {Insert: "quite "}}, `[{"insert":"is quite so"}]`},
		{"accepts it too", delta.Delta{{Retain: 3}, {Retain: 4, Attributes: delta.Attributes{oldVerdict}}}, `[{"insert":"is so"}]`},
		{"rejects it", delta.Delta{{Retain: 3}, {Retain: 4, Attributes: delta.Attributes{{Type: "deletion", Name: "d"}}}}, `[{"insert":"is not so"}]`},
		{
			"types in it", delta.Delta{{Retain: 5}, {Insert: "o", Attributes: delta.Attributes{struck}}},
			`[{"insert":"is "},{"insert":"noot ","attributes":{"deletion":["d"]}},{"insert":"so"}]`,
		},
	} {
		for _, annIsSent := range []bool{true, false} {
			for _, cuts := range []int{-1, 0, 6} { // between Ann's upgrade and Bob's; he is first at -1
				t.Run(fmt.Sprintf("Bob %s, sent %v, %d cuts", c.name, annIsSent, cuts), func(t *testing.T) {
					s := &scene{TB: t}
					var err error
					s.service, err = service.New(text.Pinned, manuscriptlog.StoredLog{}, 1)
					s.ok(err)
					s.ann, s.bob = s.open(1, nil), s.open(2, nil)
					s.save(s.ann, "is not so")
					edit := func(a *actor, patch delta.Delta) {
						_, err := a.Edit(patch)
						s.ok(err)
					}
					edit(s.ann, delta.Delta{{Retain: 3}, {Retain: 4, Attributes: delta.Attributes{struck}}})
					s.ok(s.sync(s.ann))
					s.ok(s.sync(s.bob))
					edit(s.bob, c.bob)
					edit(s.ann, delta.Delta{{Retain: 3}, {Retain: 4, Attributes: delta.Attributes{oldVerdict}}})
					if annIsSent {
						s.ok(s.sync(s.ann))
					}

					ann, bob := s.upgrade(s.ann, 3), s.upgrade(s.bob, 4)
					if cuts < 0 {
						s.ok(s.sync(bob))
					}
					s.ok(s.sync(ann))
					for range cuts {
						s.ok(s.service.Cut())
						s.ok(s.sync(ann))
					}
					s.ok(s.sync(bob))
					s.ok(s.sync(ann))
					for _, a := range []*actor{ann, bob} {
						if got := a.Doc().Delta().String(); got != c.reads {
							t.Errorf("it reads %s, not %s", got, c.reads)
						}
					}
				})
			}
		}
	}
}
