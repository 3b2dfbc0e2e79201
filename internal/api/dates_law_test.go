package api_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/flaw"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

// The law of the past: whatever is called exact for a full hour is what the book read as then. And it is called exact, unless the
// log of that hour was lost, or the clock has gone back over it or over the next edit.

func (s *datedSite) now() time.Time { return time.Now().Add(time.Duration(s.ahead.Load())) }

// leap moves the clock, and waits for no file.
func (s *datedSite) leap(hours int) {
	s.hours += hours
	s.ahead.Add(int64(hours) * int64(time.Hour))
}

func (s *datedSite) backupFile() []byte {
	var file bytes.Buffer
	check(s.t, backup.WriteAt(s.Ctx, &file, s.store, s.Servers[0], s.now()))
	return file.Bytes()
}

func (s *datedSite) restoreFrom(file []byte) {
	s.Stop()
	s.store = new(store.Memory)
	target := backup.Target{Store: s.store, Partitions: 1, Now: func(context.Context) time.Time { return s.now() }}
	apitest.Must(backup.Restore(s.Ctx, bytes.NewReader(file), target, func(int, int) {}))
	s.start()
}

// A spell is a text that the book had from an hour on.
type spell struct {
	hour int
	text string
}

// playPast has either disasters or a clock that goes back, since a store cannot know what its clock did in a log that it has lost.
func playPast(t *testing.T, seed uint64) error {
	random, s := rand.New(rand.NewPCG(seed, 5)), startDated(t, keepingAll)
	s.Stop()
	s.Prepare = func(cfg *server.Config, _ *api.Access) { cfg.EraseWithin = 8 * time.Second } // or each cut after a start would wait for 5 s
	s.start()
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "END")
	acts := []string{"edit", "edit", "edit", "edit", "leap", "leap", "leap", "stop", "kill", "cut", "list"}
	if seed%3 == 0 {
		acts = append(acts, "leap back")
	} else {
		acts = append(acts, "copy", "restore", "old disk")
	}
	now, spells, latest := spell{0, "END"}, []spell{{0, "END"}}, 0
	unknown := map[int]bool{} // the hours that need not be exact
	file, disk, copied, copiedAt := s.backupFile(), s.store.(*store.Memory).Clone(), now, 0
	goBack := func(knownUntil int) {
		for hour := knownUntil + 1; hour <= s.hours; hour++ {
			unknown[hour] = true
		}
		now, spells = copied, append(spells, spell{s.hours, copied.text})
	}
	var story []string
	for step := range 30 {
		act := acts[random.IntN(len(acts))]
		switch story = append(story, fmt.Sprint(act, " at ", s.hours)); act {
		case "edit":
			s.Do(200, s.Admin, "POST", editsPath, fmt.Sprintf(`{"edits":[{"suffix":"END","replace":"w%d "}]}`, step))
			for i, next := range spells[1:] {
				for hour := min(spells[i].hour, s.hours) + 1; next.hour > s.hours && hour <= next.hour; hour++ {
					unknown[hour] = true
				}
			}
			now = spell{s.hours, strings.Replace(now.text, "END", fmt.Sprintf("w%d END", step), 1)}
			spells = append(spells, now)
		case "leap":
			s.leap(1 + random.IntN(3))
		case "leap back":
			s.leap(-min(s.hours, 1+random.IntN(3)))
		case "stop":
			s.Stop()
			s.leap(random.IntN(3))
			s.start()
		case "kill":
			left := s.store.(*store.Memory).Clone()
			s.Stop()
			s.store = left
			s.leap(random.IntN(3))
			s.start()
		case "cut":
			s.cut()
		case "list":
			s.Do(200, s.Admin, "GET", "manuscripts/book/versions?hourly=true", "")
		case "copy":
			file, disk, copied, copiedAt = s.backupFile(), s.store.(*store.Memory).Clone(), now, s.hours
		case "restore":
			s.restoreFrom(file)
			goBack(copiedAt)
		case "old disk":
			s.Stop()
			s.store = disk.Clone()
			s.ahead.Add(int64(time.Second)) // or the disk's last change could seem to follow the loss
			check(t, recovery.ReportLoss(s.Ctx, s.store, random.Uint32(), s.now()))
			s.start()
			s.Do(200, s.Admin, "DELETE", "recovery", "")
			goBack(copied.hour)
		}
		latest = max(latest, s.hours)
	}
	s.leap(latest + 1 - s.hours)
	for range 2 {
		for hour := 1; hour <= s.hours; hour++ {
			next := slices.IndexFunc(append(spells, spell{hour: hour}), func(p spell) bool { return p.hour >= hour })
			cameTwice := slices.ContainsFunc(spells[next:], func(p spell) bool { return p.hour < hour })
			got, want := s.textAt(s.hour(hour)), spells[next-1].text+" true"
			if isExact := strings.HasSuffix(got, " true"); isExact && (got != want || cameTwice) {
				return fmt.Errorf("after %q, hour %d is wrongly exact: %q, for %q", story, hour, got, want)
			} else if !isExact && !unknown[hour] {
				return fmt.Errorf("after %q, hour %d reads %q, not %q", story, hour, got, want)
			}
		}
		s.cut()
		s.restoreFrom(s.backupFile())
	}
	return nil
}

func TestThePastKeepsItsLaw(t *testing.T) {
	for seed := range uint64(*pastHistories) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			check(t, playPast(t, seed))
		})
	}
}

var pastHistories = flag.Int("past-histories", 9, "for the law of the past")

func TestTheLawOfThePastCatchesItsFlaws(t *testing.T) {
	for _, f := range []flaw.Flaw{flaw.DateByWrite, flaw.ForgetLapse} {
		undo := flaw.Plant(t, f)
		err := playPast(t, 1)
		if undo(); err == nil {
			t.Errorf("it passes a service that %s", f)
		}
	}
}

func TestABookThatWasQuietBeforeHistoryWasKeptHasItsPastAfterARestore(t *testing.T) {
	t.Parallel()
	s := startDated(t, catalog.Keeping{})
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "Finished.")
	s.pass(0)
	s.Stop()
	check(t, catalog.ChangeKeeping(s.Ctx, s.store, func(k *catalog.Keeping) { *k = keepingAll }))
	s.start()
	s.leap(5)
	s.restoreFrom(s.backupFile())
	if got := s.textAt(s.hour(3)); got != "Finished. true" {
		t.Errorf("it read %q", got)
	}
}

func TestACopyFromABackupHasThePastUpToTheBackup(t *testing.T) {
	t.Parallel()
	s := startDated(t, keepingAll)
	s.leap(-10) // a copy mints itself a token by the real clock
	s.Admin = s.Secret.Mint(auth.Claims{Subject: "root", IssuedAt: s.now(), Expires: time.Now().Add(time.Hour), Grants: grants{"*": auth.Admin}})
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "The first draft.")
	s.leap(1)
	s.Do(200, s.Admin, "POST", editsPath, `{"edits":[{"quote":"first","replace":"final"}]}`)
	s.leap(3)
	var file bytes.Buffer
	check(t, apitest.Must(backup.Extract(s.Ctx, bytes.NewReader(s.backupFile()), "book", func(int, int) {})).Write(s.Ctx, &file))
	s.leap(2)
	s.Do(204, s.Admin, "DELETE", "manuscripts/book", "")
	s.Do(201, s.Admin, "POST", "backup/copy?from=book&to=book", file.String())
	for hour, want := range map[int]string{-9: "The first draft. true", -6: "The final draft. true", -5: "The final draft. false"} {
		if got := s.textAt(s.hour(hour)); got != want {
			t.Errorf("at hour %d it read %q, not %q", hour, got, want)
		}
	}
}

func TestTheTextBeforeAnEditThatWasDatedAheadIsNotExact(t *testing.T) {
	t.Parallel()
	s := startDated(t, keepingAll)
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "The first draft.")
	s.leap(25)
	s.Do(200, s.Admin, "POST", editsPath, `{"edits":[{"quote":"first","replace":"final"}]}`)
	s.leap(-21)
	before := s.textAt(s.hour(3))
	s.Do(200, s.Admin, "POST", editsPath, `{"edits":[{"quote":"final","replace":"last"}]}`)
	s.leap(48)
	if after := s.textAt(s.hour(3)); before != "The first draft. false" || after != before {
		t.Errorf("it read %q, and after another edit %q", before, after)
	}
}
