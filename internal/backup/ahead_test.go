package backup_test

import (
	"bytes"
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/convert"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/versions"
)

// slowToVersions calls a function before the versions of the novel are read.
type slowToVersions struct {
	store.Store
	before func()
}

func (s slowToVersions) Read(ctx context.Context, log store.Log, from uint64) ([]store.Record, error) {
	if log == (store.Log{Kind: store.Version, Name: "novel"}) {
		s.before()
	}
	return s.Store.Read(ctx, log, from)
}

// backUpDuring returns a backup that has the novel's text from before something, and its versions from after it.
func (p *restorablePress) backUpDuring(something func()) []byte {
	var b bytes.Buffer
	reached, done, result := make(chan bool), make(chan bool), make(chan error, 1)
	defer close(done)
	pause := sync.OnceFunc(func() {
		close(reached)
		<-done
	})
	go func() { result <- backup.Write(p.Ctx, &b, slowToVersions{p.store, pause}, p.Servers[0]) }()
	select {
	case <-reached:
	case err := <-result:
		p.t.Fatal("the backup has not read the versions:", err)
	}
	something()
	done <- true
	p.ok(<-result)
	return b.Bytes()
}

const novelAsMarkdown = "manuscripts/novel/content?format=markdown"

// startNovel returns a cluster that keeps versions, and an export of its novel.
func startNovel(t *testing.T) (p *restorablePress, file string) {
	t.Parallel()
	p = &restorablePress{t: t, store: new(store.Memory)}
	p.Site = apitest.New(t, 1).Start(server.Config{Store: p.store, Partitions: 2, KeepVersions: time.Hour})
	p.put(200, "One is here.\n\nTwo is here.\n\nThree is here.")
	return p, p.export()
}

func (p *restorablePress) export() string {
	return p.Do(200, p.Admin, "GET", novelAsMarkdown+"&with_version=true", "")
}

func (p *restorablePress) put(status int, file string) string {
	p.t.Helper()
	return p.Do(status, p.Admin, "PUT", novelAsMarkdown, file)
}

func (p *restorablePress) expectNovel(want string) {
	p.t.Helper()
	if got := strings.Join(strings.Fields(p.Do(200, p.Admin, "GET", novelAsMarkdown, "")), " "); got != want {
		p.t.Fatalf("the novel reads %q, not %q", got, want)
	}
}

func TestAnImportThatABackupHasOnlyTheRecordOfIsMadeAgain(t *testing.T) {
	for name, last := range map[string]string{"the same file": "Three", "edited further": "Four"} {
		t.Run(name, func(t *testing.T) {
			p, file := startNovel(t)
			file = strings.Replace(file, "One", "One week", 1)
			p.restoreKeepingVersions(p.backUpDuring(func() { p.put(200, file) }))
			p.expectNovel("One is here. Two is here. Three is here.")

			file = strings.Replace(file, "Three", last, 1)
			p.put(200, file)
			p.expectNovel("One week is here. Two is here. " + last + " is here.")
			p.replace(p.person("ann", auth.Write), " week", "")
			p.put(412, file) // now it is a repeat
		})
	}
}

func TestAVersionThatIsAheadOfItsTextIsNoBase(t *testing.T) {
	for name, newerFile := range map[string]func(p *restorablePress, file string) string{
		"an import's body": func(p *restorablePress, file string) string {
			file = strings.Replace(file, "One", "One week", 1)
			stamp := apitest.JSON[api.Imported](p.put(200, file)).Version
			return string(apitest.Must(convert.Markdown.Restamp([]byte(file), stamp, "")))
		},
		"an export": func(p *restorablePress, _ string) string {
			ann := p.person("ann", auth.Write)
			p.replace(ann, "One", "One week")
			p.ok(ann.Close())
			return p.export()
		},
	} {
		t.Run(name, func(t *testing.T) {
			p, file := startNovel(t)
			p.restoreKeepingVersions(p.backUpDuring(func() { file = newerFile(p, file) }))
			p.put(412, file)

			// Once the text has been there after all, the version is a base again.
			ben := p.person("ben", auth.Write)
			p.replace(ben, "One", "One week")
			p.export()
			p.replace(ben, "Two", "Twenty")
			p.put(200, strings.Replace(file, "Three", "Thirty", 1))
			p.expectNovel("One week is here. Twenty is here. Thirty is here.")
		})
	}
}

func TestAnImportThatWasAheadOfABackupCountsOnceALaptopBringsItBack(t *testing.T) {
	for name, recovery := range map[string]time.Duration{"merged": 0, "adopted": time.Hour} {
		t.Run(name, func(t *testing.T) {
			p, file := startNovel(t)
			file = strings.Replace(file, "One", "One whole week", 1)
			ann := p.person("ann", auth.Write)
			b := p.backUpDuring(func() { p.put(200, file) })
			p.Eventually("Ann has it", func() bool { return strings.Contains(ann.novel.Text(), "whole week") })
			p.replace(ann, " whole", "")
			ann.SetOffline(true)

			p.restoreWithRecovery(b, recovery)
			p.comeBack(ann)
			p.Eventually("her state is a base", func() bool { return recovery > 0 || p.storedBases() > 0 })
			p.put(412, file)
			p.expectNovel("One week is here. Two is here. Three is here.")
		})
	}
}

// exportAsReleaseOne stores the version with no place, dated by a clock that is slow by so much.
func (p *restorablePress) exportAsReleaseOne(slow time.Duration) (file string) {
	file = p.export()
	log := p.Servers[0].Versions("novel")
	set := apitest.Must(log.Load(p.Ctx))
	newest := set.List()[len(set.List())-1]
	newest.Time = newest.Time.Add(-slow)
	body := apitest.Must(set.Read(newest.ID))
	p.ok(log.Clear(p.Ctx))
	p.ok(log.Update(p.Ctx, func(s *versions.Set) error {
		_, err := s.Add(newest, body)
		return err
	}))
	return file
}

func TestAVersionOfReleaseOneThatIsAheadOfItsTextIsNoBase(t *testing.T) {
	for name, slow := range map[string]time.Duration{"by a right clock": 0, "by a slow clock": 20 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			p, file := startNovel(t)
			p.restoreKeepingVersions(p.backUpDuring(func() {
				ann := p.person("ann", auth.Write)
				p.replace(ann, "One", "One week")
				p.ok(ann.Close())
				file = p.exportAsReleaseOne(slow)
			}))
			p.put(412, file)
		})
	}
}

func TestAVersionOfReleaseOneIsABaseUntilARestore(t *testing.T) {
	for name, c := range map[string]struct {
		then   []string
		status int
	}{
		"no restore":            {nil, 200},
		"a restore":             {[]string{"restore"}, 412},
		"exported again before": {[]string{"export", "restore"}, 200},
		"exported again after":  {[]string{"restore", "export"}, 200},
	} {
		t.Run(name, func(t *testing.T) {
			p, _ := startNovel(t)
			file := p.exportAsReleaseOne(0)
			for _, step := range c.then {
				if step == "export" {
					p.export()
				} else {
					p.restoreKeepingVersions(p.backUp())
				}
			}
			p.replace(p.person("ann", auth.Write), "One", "One day")
			p.put(c.status, strings.Replace(file, "Three", "Thirty", 1))
			p.expectNovel("One day is here. Two is here. " + map[int]string{200: "Thirty", 412: "Three"}[c.status] + " is here.")
		})
	}
}

func TestAVersionOfReleaseOneIsNoBaseJustBecauseItsTextWasThereBefore(t *testing.T) {
	for name, status := range map[string]int{"deleted before the backup": 412, "never deleted": 200} {
		t.Run(name, func(t *testing.T) {
			p, file := startNovel(t)
			ann := p.person("ann", auth.Write)
			p.replace(ann, "One", "One week")
			if status != 200 {
				p.replace(ann, " week", "")
			}
			b := p.backUpDuring(func() {
				if status != 200 {
					p.replace(ann, "One", "One week")
				}
				p.ok(ann.Close())
				file = p.exportAsReleaseOne(-2 * time.Second) // dates are in whole seconds
			})
			p.restoreKeepingVersions(b)
			p.put(status, strings.Replace(file, "Three", "Thirty", 1))
		})
	}
}

func TestASoundFileOfReleaseOneIsMergedAfterARestore(t *testing.T) {
	knownbug.Open(t, "TV4", "412 Precondition Failed, not 200")
	p, _ := startNovel(t)
	file := p.exportAsReleaseOne(0)
	p.restoreKeepingVersions(p.backUp())
	p.replace(p.person("ann", auth.Write), "One", "One day")
	p.put(200, strings.Replace(file, "Three", "Thirty", 1))
	p.expectNovel("One day is here. Two is here. Thirty is here.")
}
