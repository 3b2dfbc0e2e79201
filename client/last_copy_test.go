package client_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

// heldLeaver starts a site on which Ann has typed since the backup, and has tried to leave.
func heldLeaver(t *testing.T) (s *novelSite, ann *novelLaptop, backup []byte) {
	s, ann = writtenNovel(t)
	backup = s.backUp()
	ann.typeAfter("One", " red")
	if why, _ := errors.AsType[*client.Refusal](ann.Leave(s.Ctx)); why == nil || why.Code != client.NotArchived {
		t.Fatalf("leaving is refused with %v", why)
	}
	return s, ann, backup
}

func TestALeaversEditsOutlastTheRestoreOfABackup(t *testing.T) {
	s, ann, backup := heldLeaver(t)
	check(t, ann.laptop.Close())
	s.restore(backup)
	ann = s.open(ann.dir, client.Options{Token: ann.token})
	ann.visit()
	s.expectBack("One red")
}

func TestALeaverWhoWritesAgainOfflineTakesPartInTheRecovery(t *testing.T) {
	s, ann := writtenNovel(t)
	backup := s.backUp()
	ann.typeAfter("One", " red")
	ann.sync()
	s.cut(ann)
	if ann.Leave(s.Ctx) == nil {
		t.Fatal("the only copy has gone")
	}
	ann.goOffline()
	ann.typeAfter("Two", " ripe")
	check(t, ann.laptop.Close())
	s.restore(backup)
	s.open(ann.dir, client.Options{Token: ann.token}).sync()
	s.expectText(paragraphsWith("One", "One red", "Two", "Two ripe"))
}

func TestALeaverIsLetGoByTheNextBackup(t *testing.T) {
	s, ann, _ := heldLeaver(t)
	ann.goOffline()
	s.backUp()
	ann.laptop.SetOffline(false)
	s.Eventually("she has left", func() bool { return ann.Status().Left })
}

func TestALeaveThatIsRepeatedAfterABackupSucceeds(t *testing.T) {
	s, ann, _ := heldLeaver(t)
	s.backUp()
	check(t, ann.Leave(s.Ctx))
}

func TestALeaverIsLetGoIfACoEditorHasItsEdits(t *testing.T) {
	s, ann := writtenNovel(t)
	s.join("ben")
	s.backUp()
	ann.typeAfter("One", " red")
	check(t, ann.Leave(s.Ctx))
}

func TestTheLastCopyIsKeptAfterARestartThoughItsLaptopHasOnlyRead(t *testing.T) {
	s := &novelSite{Site: apitest.New(t, 1), t: t}
	cfg := server.Config{Store: new(store.Memory), Partitions: 1}
	s.Start(cfg)
	ann, ben := s.join("ann"), s.join("ben")
	s.backUp()
	check(t, ann.Insert(0, sevenParagraphs), ann.Leave(s.Ctx))
	s.Stop()
	s.Start(cfg)
	if why, _ := errors.AsType[*client.Refusal](ben.Leave(s.Ctx)); why == nil || why.Code != client.NotArchived {
		t.Errorf("leaving is refused with %v", why)
	}
}

func TestALeaverWhoWaitsForABackupCanWriteAgain(t *testing.T) {
	s, ann, _ := heldLeaver(t)
	ann.typeAfter("Two", " ripe")
	ctx, cancel := context.WithTimeout(s.Ctx, syncPatience)
	defer cancel()
	check(t, ann.WaitSaved(ctx))
	s.expectText(paragraphsWith("One", "One red", "Two", "Two ripe"))
}

func TestAVersionOutlastsTheRestoreOfABackup(t *testing.T) {
	knownbug.Open(t, "X7", `0 versions have "One apple."`)
	s, _ := writtenNovel(t)
	backup := s.backUp()
	s.Do(201, s.Admin, "POST", "manuscripts/novel/versions", `{"name": "Sent out"}`)
	s.restore(backup)
	s.expectVersionsWith(s.Admin, "One apple.", 1)
}
