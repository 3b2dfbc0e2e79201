package archive

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/lab/knownbug"
)

// A pair is a store of two nodes, whose flags name one of some destinations.
type pair struct {
	*rig
	flags map[string]Config
}

func (c pair) start(addr, given string) *Archiver {
	cfg := c.flags[given]
	cfg.Every = 200 * time.Millisecond
	cfg.Open = func(location string, keys []string) (Config, error) {
		return c.flags[location+strings.Join(keys, "")], nil
	}
	return c.meet(addr, cfg, 2)
}

// own has a node ship every partition, until stop ends it.
func (c pair) own(a *Archiver) (stop func()) {
	first, second := c.ship(a, 0), c.ship(a, 1)
	return func() {
		first()
		second()
	}
}

func (c pair) wantKeptUp(a *Archiver) {
	c.Helper()
	c.fill(20)
	c.awaitArchived(a, 0)
	c.awaitArchived(a, 1)
	c.wantArchived(c.stored())
}

func (r *rig) await(what string, isSo func() bool) {
	r.Helper()
	for began := time.Now(); !isSo(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			r.Fatal("it is never so that", what)
		}
	}
}

// restartInTurn changes every node's flags, and returns the one that owns all by then.
func (c pair) restartInTurn(from, to string) (owner *Archiver, stopAll func()) {
	old := c.start("a", from)
	stop := c.own(old)
	c.wantKeptUp(old)
	last := c.start("b", from)
	stop()
	owner = c.start("a", to)
	stop = c.own(owner)
	c.wantKeptUp(owner)
	last.host.Stop()
	last = c.start("b", to)
	return owner, func() {
		stop()
		last.host.Stop()
	}
}

func hasSettled(a *Archiver) func() bool {
	return func() bool {
		return !slices.ContainsFunc(a.Status(), func(s Status) bool { return errors.Join(s.Err, s.Unfinished) != nil })
	}
}

// stall keeps a generation from taking packs, until the result is set.
func stall(objects *faulty, generation string) *atomic.Bool {
	isOver := new(atomic.Bool)
	objects.fails = func(name string) bool {
		return !isOver.Load() && strings.HasPrefix(name, generation) && strings.Contains(name, "/1/packs/")
	}
	return isOver
}

func hasDraft(objects *faulty) func() bool {
	return func() bool { return strings.Contains(strings.Join(objects.Names(), " "), draftName) }
}

func TestTheOldPlaceIsKeptUpUntilTheNewHasEverything(t *testing.T) {
	r, fresh := newRig(t), new(faulty)
	c := pair{r, map[string]Config{"old": {Objects: r.objects, Location: "old"}, "new": {Objects: fresh, Location: "new"}}}
	isOver := stall(fresh, "")
	owner, _ := c.restartInTurn("old", "new")
	r.await("the upload has begun", func() bool { return isBegun(fresh) })
	c.wantKeptUp(owner)
	isOver.Store(true)
	r.await("the move is over", hasSettled(owner))
	r.objects = fresh
	c.wantKeptUp(owner)
}

func TestTheOldKeyRestoresNewEditsDuringAChange(t *testing.T) {
	for _, last := range []string{"here+old", "here+new"} { // the operator may think better of it
		t.Run(last, func(t *testing.T) {
			r := newRig(t)
			c, keys := pair{r, map[string]Config{}}, map[string]indexKey{}
			for _, id := range []string{"+old", "+new"} {
				key := indexKey(noise(indexKeyBytes))
				lock := &Lock{ID: id, Keys: []string{id}, Encrypt: func(plain []byte) ([]byte, error) { return key.encrypt(plain), nil }}
				c.flags["here"+id], keys["here"+id] = Config{Objects: r.objects, Location: "here", Lock: lock}, key
			}
			isOver := stall(r.objects, "00000002")
			r.unlock = keys["here+old"].decrypt
			owner, stop := c.restartInTurn("here+old", "here+new")
			r.await("the upload has begun", hasDraft(r.objects))
			c.wantKeptUp(owner)
			if last == "here+old" {
				stop()
				c.start("b", last)
				owner = c.start("a", last)
				c.own(owner)
			} else {
				isOver.Store(true)
			}
			r.await("the move is over", hasSettled(owner))
			r.unlock = keys[last].decrypt
			c.wantKeptUp(owner)
		})
	}
}

func TestOneNodeDoesNotChangeThePlaceWhileTheOthersRestart(t *testing.T) {
	r, mistaken := newRig(t), new(faulty)
	c := pair{r, map[string]Config{"old": {Objects: r.objects, Location: "old"}, "typo": {Objects: mistaken, Location: "typo"}}}
	a := c.start("a", "old")
	stop := c.own(a)
	c.wantKeptUp(a)
	stop()
	odd := c.start("c", "typo")
	c.own(odd)
	r.await("it has decided", func() bool {
		status := odd.Status()[0]
		return status.Err != nil || status.Location == "old" || isBegun(mistaken) // it may have heard the last word of a
	})
	c.start("a", "old")
	if c.wantKeptUp(odd); isBegun(mistaken) {
		t.Errorf("the wrong place has %v", mistaken.Names())
	}
}

func TestNodesMayKnowOnePlaceByTwoPaths(t *testing.T) {
	r := newRig(t)
	missing := &faulty{fails: func(string) bool { return true }}
	onA := pair{r, map[string]Config{"/a": {Objects: r.objects, Location: "/a"}, "/b": {Objects: missing, Location: "/b"}}}
	onB := pair{r, map[string]Config{"/b": {Objects: r.objects, Location: "/b"}, "/a": {Objects: missing, Location: "/a"}}}
	a, b := onA.start("a", "/a"), onB.start("b", "/b")
	r.fill(20)
	r.ship(a, 0)
	r.ship(b, 1)
	r.await("one is content", hasSettled(a))
	r.await("the other is content", hasSettled(b))
	r.wantArchived(r.stored())
}

func TestANodeThatOwnsNothingFailsTheStatusIfItDiffers(t *testing.T) {
	r := newRig(t)
	c := pair{r, map[string]Config{"old": {Objects: r.objects, Location: "old"}, "typo": {Objects: new(faulty), Location: "typo"}}}
	owner := c.start("a", "old")
	c.own(owner)
	r.await("it is content", hasSettled(owner))
	c.start("b", "typo")
	r.await("it objects", func() bool { return !hasSettled(owner)() })
}

func TestALoneStoreKeepsItsOldPlaceUpDuringAChange(t *testing.T) {
	knownbug.Open(t, "OT11", "that it should have")
	r, fresh := newRig(t), new(faulty)
	r.ok(r.pass())
	stall(fresh, "")
	r.fill(20)
	a := r.meet("a", Config{Objects: fresh, Location: "new", Every: 20 * time.Millisecond}, 1)
	pair{rig: r}.own(a)
	r.await("the upload stalls", func() bool { return a.Status()[1].Err != nil })
	r.wantArchived(r.stored())
}

// slowToDelete deletes a draft only once it may.
type slowToDelete struct {
	Objects
	may chan struct{}
}

func (s slowToDelete) Delete(ctx context.Context, name string) error {
	if strings.HasSuffix(name, draftName) {
		<-s.may
	}
	return s.Objects.Delete(ctx, name)
}

func TestPassesDoNotWaitForADraftToBeDeleted(t *testing.T) {
	r := newRig(t)
	s, slow := r.shippers[0], slowToDelete{r.objects, make(chan struct{})}
	r.ok(r.tidy())
	s.objects = &counted{slow, &s.counts}
	r.ok(s.mirror.saveDraft())
	r.fill(20)
	var hasPassed atomic.Bool
	go func() { hasPassed.Store(s.pass() == nil) }()
	r.await("the pass has ended", hasPassed.Load)
	close(slow.may)
	r.await("the draft has gone", func() bool { return !hasDraft(r.objects)() })
}

func TestAMoveUploadsEachOfItsGenerationsNamesOnce(t *testing.T) {
	r, fresh := newRig(t), new(faulty)
	c := pair{r, map[string]Config{"old": {Objects: r.objects, Location: "old"}, "new": {Objects: fresh, Location: "new"}}}
	var uploads atomic.Int32
	fresh.fails = func(name string) bool {
		if strings.HasPrefix(name, generationsDir) {
			uploads.Add(1)
		}
		return false
	}
	owner, _ := c.restartInTurn("old", "new")
	r.await("the move is over", func() bool { return owner.Status()[0].Location == "new" && hasSettled(owner)() })
	if n := uploads.Load(); n != 2 {
		t.Errorf("its two names have taken %d uploads", n)
	}
}

func TestNoDraftIsMadeInAPlaceThatTheNodesDoNotShare(t *testing.T) {
	r, unshared := newRig(t), new(faulty)
	r.ok(r.pass())
	stored, err := readSetting(t.Context(), r.store)
	r.ok(err)
	s, g := r.shippers[1], Generation{1, 7, rigPartitions}
	s.given = Config{Objects: unshared, Location: "new"}
	stored.Begun = append(stored.Begun, begun{Generation: g, Location: "new", Listed: true, IsSpare: true}) // by the first partition's node
	stored.Move = &move{To: s.given.destination(), Generation: g}
	if err := s.fillSpare(stored); err == nil || isBegun(unshared) {
		t.Errorf("it is told %v, and has written %q", err, unshared.Names())
	}
}

func TestTheArchiveMayGoBackToAPlaceThatHasBeenEmptied(t *testing.T) {
	r, emptied := newRig(t), new(faulty)
	c := pair{r, map[string]Config{"old": {Objects: r.objects, Location: "old"}, "new": {Objects: new(faulty), Location: "new"}}}
	owner, stopAll := c.restartInTurn("old", "new")
	r.await("the move is over", func() bool { return owner.Status()[0].Location == "new" && hasSettled(owner)() })
	stopAll()
	c.flags["old"] = Config{Objects: emptied, Location: "old"}
	if _, err := Check(t.Context(), emptied, r.store, "old"); err != nil {
		t.Fatal(err)
	}
	owner = c.start("a", "old")
	c.start("b", "old")
	c.own(owner)
	r.await("it is back", func() bool { return owner.Status()[0].Location == "old" && hasSettled(owner)() })
	r.objects = emptied
	c.wantKeptUp(owner)
}

func TestTheOldPlaceIsKeptUpDuringAMoveToAnotherServer(t *testing.T) {
	knownbug.Open(t, "QZ4", "that it should have")
	r, fresh := newRig(t), new(faulty)
	stall(fresh, "")
	before := pair{r, map[string]Config{"old": {Objects: r.objects, Location: "old"}}}
	// With its new environment, a node looks for the old place at the new server.
	after := pair{r, map[string]Config{"old": {Objects: new(faulty), Location: "old"}, "new": {Objects: fresh, Location: "new"}}}
	old := before.start("a", "old")
	stop := before.own(old)
	before.wantKeptUp(old)
	before.start("b", "old")
	stop()
	r.fill(20)
	owner := after.start("a", "new")
	after.own(owner)
	r.await("it has tried a pass", func() bool { return owner.Status()[1].Err != nil })
	r.wantArchived(r.stored())
}
