package versions

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/store"
)

// keptByAPoorCut affords little. With a text that is heavy enough, a real one comes to the same.
func keptByAPoorCut(t *testing.T, l *draftedLog) *Set {
	log := Of(new(store.Memory), "novel")
	must(0, log.KeepAllMoments(noTimeout, time.Nanosecond, l.archive(), time.Now(), time.Hour))
	return must(log.Load(t.Context()))
}

func TestEachLargeDeletionGetsTheWholeTextThoughTheCutHasSpentItsWork(t *testing.T) {
	for seed := range uint64(3) {
		random, l := rand.New(rand.NewPCG(seed, 0)), newDraftedLog("ann", "ben")
		l.made(l.doc.Insert(authorOf(0), 0, pageNumbered(-1)))
		l.send(0)
		var want []string
		for i := range 80 {
			for range random.IntN(30) {
				ben, at := authorOf(1), random.IntN(l.doc.Len()-40)
				kind := []string{"comment", blocks.Dropped}[random.IntN(2)]
				mark := delta.Attribute{Type: kind, Name: fmt.Sprint(random.IntN(9)), Value: []string{"", "true"}[random.IntN(2)]}
				switch random.IntN(6) {
				case 0:
					l.made(l.doc.Insert(ben, at, "é word"))
				case 1:
					l.made(l.doc.Delete(ben, at, 3))
				case 2:
					l.made(l.doc.Move(ben, at, 10, at+30))
				default:
					l.made(l.doc.Mark(ben, at, 1+random.IntN(l.doc.Len()-at), mark))
				}
			}
			l.send(1)
			l.made(l.doc.Insert(authorOf(0), 0, pageNumbered(i)))
			l.send(0)
			want = append(want, blocks.Undropped(l.doc.Delta()).Digest())
			l.made(l.doc.Delete(authorOf(0), 0, len(pageNumbered(i))))
			l.send(0)
		}
		set := keptByAPoorCut(t, l)
		read := func() (digests []string) {
			for _, v := range set.List() {
				digests = append(digests, must(set.Read(v.ID)).Digest())
			}
			return digests
		}
		got := read()
		if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
			t.Fatalf("seed %d: the %d versions are not the %d texts", seed, len(got), len(want))
		}
		must(0, set.Remove(func(v Version) bool { return v.ID == 50 }))
		must(set.SetName(60, "Kept"))
		if !slices.Equal(read(), slices.Delete(got, 49, 50)) {
			t.Fatalf("seed %d: erasing one step and naming another has changed the rest", seed)
		}
	}
}
