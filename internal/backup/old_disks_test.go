package backup_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

func (p *restorablePress) startOn(disks store.Store) {
	p.store = disks
	p.Start(server.Config{Store: disks, Partitions: 2, KeepVersions: time.Hour})
}

// copyDisks restarts the cluster, and returns a function that puts its disks back as they were then.
func (p *restorablePress) copyDisks() (putBack func()) {
	p.Stop()
	old := p.store.(*store.Memory).Clone()
	p.startOn(p.store)
	return func() {
		p.Stop()
		p.startOn(old)
	}
}

// passDays has many owners take the novel up, and cut it once no pin holds what came before. Nobody else may hold a pin.
func (p *restorablePress) passDays() {
	p.Do(200, p.Admin, "DELETE", "recovery", "")
	swap := func() { p.put(200, strings.NewReplacer("Two", "Deux", "Deux", "Two").Replace(p.export())) }
	for range 18 {
		p.Stop()
		p.startOn(p.store)
		swap()
	}
	for range 3 {
		swap()
		swap()
		p.cut(0)
		p.backUp()
	}
}

func (p *restorablePress) leave(who *pressPerson) {
	p.ok(releasePins(p.Ctx, who.novel))
	p.ok(who.Close())
}

func TestWhatWasSavedOnOldDisksCountsDaysLater(t *testing.T) {
	p, file := startNovel(t)
	ann := p.person("ann", auth.Write)
	putBack := p.copyDisks()
	p.add(ann, " Ann.")
	ann.SetOffline(true)
	putBack()
	for _, word := range []string{"Thirty", "Three", "Thirty", "Three"} { // so that this log is the longer
		p.put(200, strings.NewReplacer("Three", word, "Thirty", word).Replace(p.export()))
	}
	p.put(200, strings.Replace(file, "One", "One week", 1))
	later := p.export()
	p.comeBackAlone(ann)
	p.replace(ann, " week", "")
	p.leave(ann)
	p.passDays()

	p.put(200, strings.Replace(later, "Three", "Four", 1))
	p.put(200, strings.NewReplacer("One", "One week", "Two", "Twenty").Replace(file))
	p.expectNovel("One is here. Twenty is here. Four is here. Ann.")
}

func (p *restorablePress) comeBackAlone(who *pressPerson) {
	who.SetOffline(false)
	p.ok(who.novel.WaitSynced(p.Ctx))
}

func TestAnImportThatWasAheadOfABackupDoesNotCountDaysLater(t *testing.T) {
	p, file := startNovel(t)
	file = strings.Replace(file, "One", "One week", 1)
	p.restoreWithRecovery(p.backUpDuring(func() { p.put(200, file) }), time.Hour)
	for range 3 { // so that this log passes the lost one in its first term
		p.leave(p.person("ann", auth.Write))
	}
	p.passDays()
	p.put(200, file)
	p.expectNovel("One week is here. Two is here. Three is here.")
}

func TestAnImportThatIsAheadOfOldDisksDoesNotCountDaysLater(t *testing.T) {
	p, file := startNovel(t)
	p.Stop()
	old := p.store.(*store.Memory).Clone()
	p.startOn(p.store)
	file = strings.Replace(file, "One", "One week", 1)
	p.put(200, file)
	p.Stop()
	p.startOn(apitest.Split(old, p.store, func(log store.Log) bool { return log.Kind == store.Version }))
	for range 3 { // so that this log passes the lost one in its first term
		p.leave(p.person("ann", auth.Write))
	}
	p.passDays()
	p.put(200, file)
	p.expectNovel("One week is here. Two is here. Three is here.")
}
