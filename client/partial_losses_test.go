package client_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/versions"
)

// Ann's late state is merged, and becomes a base. The novel then goes back to before that, but its bases do not.
func TestABaseThatIsAheadOfOldDisksHidesNoWords(t *testing.T) {
	s, ann, _ := rewindableNovel(t)
	s.keepVersions = time.Hour
	dee := s.join("dee")
	monday := s.backUp()
	ann.typeAfter("Two", " ripe")
	for _, l := range []*novelLaptop{ann, dee} {
		l.sync()
		l.goOffline()
	}
	disks := new(rewindable)
	s.restoreOn(disks, monday)
	s.endRecovery()
	s.restartOn(disks)
	cyd := s.join("cyd")
	s.cut(cyd)
	cyd.goOffline()
	s.Stop()
	old := disks.copy()

	s.restartOn(disks)
	bases := func() int { return len(apitest.Must(versions.Of(disks, "novel").Bases(s.Ctx, time.Now()))) }
	before := bases()
	ann.sync()
	ann.goOffline()
	s.Eventually("her state is a base", func() bool { return bases() > before })

	s.restartOn(apitest.Split(old, disks, func(log store.Log) bool { return strings.HasSuffix(log.Name, "bases") }))
	s.passDays(cyd)
	s.passDays(cyd)
	dee.sync()
	s.expectWords("Two ripe pears.", 1)
}

// The partition's log goes back, and the novel's file does not. Ben must not be told that words are saved on top of that log.
func TestASecondLossTakesNoWordsThatAreSavedAfterIt(t *testing.T) {
	for name, ended := range map[string]bool{"in the book's recovery": false, "after that was ended": true} {
		t.Run(name, func(t *testing.T) {
			s, ann, disks := rewindableNovel(t)
			ann.goOffline()
			partition := store.Log{Kind: store.Partition, Name: apitest.Must(disks.List(s.Ctx, store.Partition))[0]}
			end := apitest.Must(disks.Last(s.Ctx, partition)).Number
			s.Eventually("only the file has the novel's start", func() bool { return apitest.Must(disks.Read(s.Ctx, partition, 0))[0].Number > end })
			s.Stop()
			check(t, recovery.ReportLoss(s.Ctx, disks, 7, time.Now().Add(-time.Hour)))
			s.Start(server.Config{Store: disks, Partitions: 1, EraseWithin: time.Hour})
			ann.sync()
			if ended {
				s.endRecovery()
			}
			ben := s.join("ben")
			ben.goOffline()
			old := disks.copy()

			s.restartOn(disks)
			ann.typeAfter("Two", " ripe")
			ann.sync()
			ann.goOffline()
			s.retire(ann)
			s.Eventually("the file has all that", func() bool {
				a, err := catalog.ReadFile(apitest.Must(disks.Read(s.Ctx, store.Log{Kind: store.Manuscript, Name: "novel"}, 0)))
				return err == nil && apitest.Must(a.LedgerAt(a.Last())).Members[0].Gone()
			})

			s.Stop()
			check(t, recovery.ReportLoss(s.Ctx, disks, 9, time.Now()))
			mixed := apitest.Split(disks, old, func(log store.Log) bool { return log.Kind == store.Partition })
			s.Start(server.Config{Store: mixed, Partitions: 1, EraseWithin: time.Hour})
			ben.typeAfter("Seven", " salted")
			ben.sync()
			ben.goOffline()
			s.expectText(paragraphsWith("Two", "Two ripe", "Seven", "Seven salted"))
		})
	}
}

// The group that holds the cluster's setting is lost, and so are the novel's. Another has kept a copy of the key.
func TestALossThatTakesTheClustersKeyIsStillRecoveredExactly(t *testing.T) {
	t.Parallel()
	const partitions = 4
	s, disks := &novelSite{Site: apitest.New(t, 1), t: t}, new(store.Memory)
	s.Start(server.Config{Store: disks, Partitions: partitions})
	ann, ben := s.join("ann"), s.join("ben")
	check(t, ann.Insert(0, sevenParagraphs))
	ann.sync()
	ben.sync()
	ben.goOffline()
	ben.typeAfter("Two", " ripe")
	ann.remove(" figs")
	ann.sync()
	ann.goOffline()

	lostHomes := []int{
		recovery.Log.Group(partitions) % partitions,
		store.Log{Kind: store.Manuscript, Name: "novel"}.Group(partitions) % partitions,
		catalog.PartitionOf("novel", partitions),
	}
	isLost := func(log store.Log) bool { return slices.Contains(lostHomes, log.Group(partitions)%partitions) }
	s.Eventually("each partition has a copy", func() bool {
		names := apitest.Must(disks.List(s.Ctx, store.Setting))
		return len(slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, "key") })) == partitions
	})
	s.Stop()
	left := apitest.Split(disks, new(store.Memory), isLost)
	check(t, recovery.ReportLoss(s.Ctx, left, 7, time.Now()))
	s.Start(server.Config{Store: left, Partitions: partitions})
	ann.sync()
	ben.sync()
	s.expectText(paragraphsWith("Two", "Two ripe", " figs", ""))
}
