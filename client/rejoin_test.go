package client_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/hooks"
	"github.com/stetsync/stet/internal/inside"
	"github.com/stetsync/stet/internal/lab/backend"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/server"
)

// leaveForGood leaves once a backup has the laptop's edits. That backup is then lost, so a restore takes an older one.
func (l *novelLaptop) leaveForGood() error {
	check(l.site.t, l.WaitSaved(l.site.Ctx))
	l.site.backUp()
	return l.Leave(l.site.Ctx)
}

// leaveAndRejoin leaves the novel, restarts the laptop, and opens the novel again, offline.
func (l *novelLaptop) leaveAndRejoin(name string) *novelLaptop {
	s := l.site
	check(s.t, l.leaveForGood(), l.laptop.Close())
	return s.open(l.dir, client.Options{Token: s.token(name, auth.Write)})
}

// expectToWait connects a laptop, and checks that it gets its grant, and is neither synced nor refused.
func (l *novelLaptop) expectToWait() {
	s := l.site
	s.t.Helper()
	var id uint64
	check(s.t, inside.Do(l.Manuscript, func(c *replica.Manuscript) error { id = c.ID(); return nil }))
	l.laptop.SetOffline(false)
	s.Eventually("the laptop has a pin", func() bool {
		return strings.Contains(s.Do(200, s.Admin, "GET", "manuscripts/novel", ""), fmt.Sprintf("%x", id))
	})
	ctx, cancel := context.WithTimeout(s.Ctx, 200*time.Millisecond)
	defer cancel()
	if err := l.WaitSynced(ctx); !errors.Is(err, context.DeadlineExceeded) {
		s.t.Fatalf("the laptop does not wait: %v, with %q", err, l.Text())
	}
}

// expectToSync waits on the same connection.
func (l *novelLaptop) expectToSync(want string) {
	l.site.t.Helper()
	ctx, cancel := context.WithTimeout(l.site.Ctx, syncPatience)
	defer cancel()
	if err := l.WaitSynced(ctx); err != nil || l.Text() != want {
		l.site.t.Errorf("the laptop has synced with %v, and reads %q", err, l.Text())
	}
}

var ripeNovel = paragraphsWith("Two", "Two ripe")

// Ben comes back before Ann, who alone holds his last word.
func TestALaptopThatHasLeftDoesNotSyncWithoutItsOwnEdits(t *testing.T) {
	for _, story := range []string{"both are in the backup", "both joined after it", "he has since left without an edit"} {
		t.Run(story, func(t *testing.T) {
			s, ann := writtenNovel(t)
			ben := s.join("ben")
			monday := s.backUp()
			if story == "both joined after it" {
				ann, ben = ann.leaveAndRejoin("ann"), ben.leaveAndRejoin("ben")
				ann.sync()
				ben.sync()
			}
			ben.typeAfter("Two", " ripe")
			ben = ben.leaveAndRejoin("ben")
			if story == "he has since left without an edit" {
				ben.sync()
				ben = ben.leaveAndRejoin("ben")
			}
			ann.sync()
			ann.goOffline()

			s.restore(monday)
			ben.expectToWait()
			ann.sync()
			ben.expectToSync(ripeNovel)
		})
	}
}

// lostWord restores a backup that lacks Ben's last word. He has left and waits. Ann is offline, and may have read that word.
func lostWord(t *testing.T, annHasIt bool) (s *novelSite, ann, ben *novelLaptop) {
	s, ann = writtenNovel(t)
	ben = s.join("ben")
	ann.goOffline()
	monday := s.backUp()
	ben.typeAfter("Two", " ripe")
	ben = ben.leaveAndRejoin("ben")
	if annHasIt {
		ann.sync()
		ann.goOffline()
	}
	s.restore(monday)
	ben.expectToWait()
	return s, ann, ben
}

func TestALaptopThatWaitsForItsOwnEditsTakesNewOnes(t *testing.T) {
	s, ann, ben := lostWord(t, true)
	check(t, ben.Insert(0, "\nA preface."), ben.WaitAcknowledged(s.Ctx), ben.laptop.Close())
	ben = s.open(ben.dir, client.Options{Token: s.token("ben", auth.Write)})
	ben.expectToWait()
	ann.sync()
	ben.sync()
	if got := s.read().Text(); strings.Replace(got, "\nA preface.", "", 1) != ripeNovel || got == ripeNovel || got != ben.Text() {
		t.Errorf("the novel reads %q, and Ben has %q", got, ben.Text())
	}
}

func TestTheWaitForALaptopsOwnEditsEnds(t *testing.T) {
	for story, end := range map[string]func(s *novelSite, ann *novelLaptop){
		"with the recovery":         func(s *novelSite, _ *novelLaptop) { s.endRecovery() },
		"when all are back":         func(_ *novelSite, ann *novelLaptop) { ann.sync() },
		"when the rest are retired": (*novelSite).retire,
	} {
		t.Run(story, func(t *testing.T) {
			s, ann, ben := lostWord(t, false)
			end(s, ann)
			ben.expectToSync(sevenParagraphs)
		})
	}
	t.Run("when it leaves again", func(t *testing.T) {
		s, _, ben := lostWord(t, false)
		ctx, cancel := context.WithTimeout(s.Ctx, syncPatience)
		defer cancel()
		s.backUp()
		check(t, ben.Leave(ctx))
	})
}

// The backup has Ben's edits, though not his confirmation of a later cut, or his leaving. Ann stays away.
func TestALaptopThatHasLeftWaitsForNothingButItsOwnEdits(t *testing.T) {
	s, ann := writtenNovel(t)
	ben := s.join("ben")
	ben.typeAfter("Two", " ripe")
	ben.sync()
	monday := s.backUp()
	ann.typeAfter("Three", " sour")
	ann.sync()
	s.cut(ann, ben)
	ann.goOffline()
	ben = ben.leaveAndRejoin("ben")
	s.restore(monday)
	ben.sync()
	ben.expectToSync(ripeNovel)
}

func TestALaptopThatHasLeftWaitsInNoOtherManuscript(t *testing.T) {
	s, _, ben := lostWord(t, false)
	other := apitest.Must(ben.laptop.Manuscript("other"))
	ctx, cancel := context.WithTimeout(s.Ctx, syncPatience)
	defer cancel()
	check(t, other.Insert(0, "Notes."), other.WaitSynced(ctx))
}

// expectNoSyncWithout connects a laptop, and fails if it syncs and lacks its own words.
func (l *novelLaptop) expectNoSyncWithout(words string) {
	l.laptop.SetOffline(false)
	l.site.Eventually("the laptop has an answer", func() bool { return l.Status().Following || l.Status().AwaitsOwnEdits })
	if synced, text := l.Status().Following, l.Text(); (synced || text != "") && !strings.Contains(text, words) {
		l.site.t.Errorf("the laptop has synced without %q: %q", words, text)
	}
}

func TestALaptopThatHasLeftDoesNotReadWithoutItsOwnEdits(t *testing.T) {
	s, ann := writtenNovel(t)
	ben := s.join("ben")
	monday := s.backUp()
	ben.typeAfter("Two", " ripe")
	check(t, ben.leaveForGood(), ben.laptop.Close())
	ann.sync()
	ann.goOffline()
	s.restore(monday)
	ben = s.open(ben.dir, client.Options{Token: s.token("ben", auth.Write), ReadOnly: func(string) bool { return true }})
	ben.expectNoSyncWithout("Two ripe")
	ann.sync()
	ben.expectToSync(ripeNovel)
}

func TestAReadersWaitForItsOwnEditsEnds(t *testing.T) {
	for story, end := range map[string]func(s *novelSite, ann *novelLaptop){
		"with the recovery": func(s *novelSite, _ *novelLaptop) { s.endRecovery() },
		"when all are back": func(_ *novelSite, ann *novelLaptop) { ann.sync() },
	} {
		t.Run(story, func(t *testing.T) {
			s, ann := writtenNovel(t)
			ann.goOffline()
			monday := s.backUp()
			ben := s.join("ben")
			ben.typeAfter("Two", " ripe")
			check(t, ben.leaveForGood(), ben.laptop.Close())
			s.restore(monday)
			ben = s.open(ben.dir, client.Options{Token: s.token("ben", auth.Write), ReadOnly: func(string) bool { return true }})
			ben.laptop.SetOffline(false)
			s.Eventually("Ben is told that he waits", func() bool { return ben.Status().AwaitsOwnEdits })
			end(s, ann)
			s.Eventually("Ben reads the novel", func() bool { return ben.Text() != "" && !ben.Status().AwaitsOwnEdits })
		})
	}
}

func TestASoleAuthorDoesNotWaitForItsOwnEdits(t *testing.T) {
	s, ann := writtenNovel(t)
	monday := s.backUp()
	ann.typeAfter("Two", " ripe")
	ann = ann.leaveAndRejoin("ann")
	s.restore(monday)
	ann.laptop.SetOffline(false)
	ann.expectToSync(sevenParagraphs)
}

// An import is under way when Ann leaves. It is lost with the cluster, and so can never bring her word back.
func TestALaptopThatHasLeftDoesNotWaitForAnImport(t *testing.T) {
	s, ann := writtenNovel(t)
	monday := s.backUp()
	s.Importer("novel")
	ann.typeAfter("Two", " ripe")
	ann = ann.leaveAndRejoin("ann")
	s.restore(monday)
	ann.laptop.SetOffline(false)
	s.Eventually("Ann has an answer", func() bool { return ann.Status().Following || ann.Status().AwaitsOwnEdits })
	if ann.Status().AwaitsOwnEdits {
		t.Fatalf("Ann waits, and the recovery says %s", s.Do(200, s.Admin, "GET", "recovery", ""))
	}
	ann.expectToSync(sevenParagraphs)
}

// Cy joins after Ben has left, and alone holds his last word.
func TestALaptopThatHasLeftWaitsForALaterJoiner(t *testing.T) {
	knownbug.Open(t, "BH2", `has synced without "Two ripe"`)
	s, ann := writtenNovel(t)
	ben := s.join("ben")
	ann.goOffline()
	monday := s.backUp()
	ben.typeAfter("Two", " ripe")
	ben = ben.leaveAndRejoin("ben")
	cy := s.join("cy")
	cy.goOffline()
	s.restore(monday)
	ann.sync()
	ben.expectNoSyncWithout("Two ripe")
	cy.sync()
	ben.sync()
	ben.expectToSync(ripeNovel)
}

// Release 1.0 kept nothing of a manuscript that it had left, so Ben's laptop is then as good as new.
func TestALaptopThatLeftUnderRelease1DoesNotSyncWithoutItsOwnEdits(t *testing.T) {
	knownbug.Open(t, "BH2", `has synced without "Two ripe"`)
	s, ann := writtenNovel(t)
	ben := s.join("ben")
	monday := s.backUp()
	ben.typeAfter("Two", " ripe")
	check(t, ben.leaveForGood(), ben.laptop.Close())
	ann.sync()
	ann.goOffline()
	s.restore(monday)
	s.open(t.TempDir(), client.Options{Token: s.token("ben", auth.Write)}).expectNoSyncWithout("Two ripe")
}

// Ann joined after the backup, and left after Ben. So nobody has his last word, and the restored ledger has never heard of her.
func TestALaptopThatHasLeftDoesNotWaitForACoEditorWhoHasLeftToo(t *testing.T) {
	s, ann := writtenNovel(t)
	ben := s.join("ben")
	monday := s.backUp()
	ann = ann.leaveAndRejoin("ann")
	ann.sync()
	ben.typeAfter("Two", " ripe")
	ben.sync()
	ben = ben.leaveAndRejoin("ben")
	ann = ann.leaveAndRejoin("ann")
	s.restore(monday)
	ben.expectToWait()
	ann.laptop.SetOffline(false)
	ben.expectToSync(sevenParagraphs)
}

// loseBothLeavers is that story up to the restore, with what Ann's last leaving is.
func loseBothLeavers(s *novelSite, ann *novelLaptop, leave func(ann *novelLaptop)) (ben *novelLaptop) {
	ben = s.join("ben")
	monday := s.backUp()
	ann = ann.leaveAndRejoin("ann")
	ann.sync()
	ben.typeAfter("Two", " ripe")
	ben.sync()
	ben = ben.leaveAndRejoin("ben")
	leave(ann)
	s.restore(monday)
	ben.expectToWait()
	return ben
}

func TestALaptopThatHasLeftDoesNotWaitForACoEditorWhoHasLeftAndLostAccess(t *testing.T) {
	for name, readable := range map[string]string{"she may only read it": "*", "she may not even read it": "other"} {
		t.Run(name, func(t *testing.T) {
			s, ann := writtenNovel(t)
			ben := loseBothLeavers(s, ann, func(ann *novelLaptop) { check(t, ann.leaveForGood(), ann.laptop.Close()) })
			s.open(ann.dir, client.Options{Token: s.Token("ann", map[string]auth.Level{readable: auth.Read})}).laptop.SetOffline(false)
			ctx, cancel := context.WithTimeout(s.Ctx, 2*time.Second)
			defer cancel()
			if err := ben.WaitSynced(ctx); err != nil {
				t.Fatalf("Ben has not synced: %v; he awaits his own edits: %v", err, ben.Status().AwaitsOwnEdits)
			}
			ben.expectToSync(sevenParagraphs)
		})
	}
}

// A slowLine takes its time over each write.
type slowLine struct{ net.Conn }

func (c slowLine) Write(b []byte) (int, error) {
	time.Sleep(50 * time.Millisecond)
	return c.Conn.Write(b)
}

func TestALeavingEndsOnlyOnceItsNoteIsSealed(t *testing.T) {
	s, _ := writtenNovel(t)
	ben := s.open(t.TempDir(), client.Options{Token: s.token("ben", auth.Write), Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		c, err := new(net.Dialer).DialContext(ctx, network, address)
		return slowLine{c}, err
	}})
	ben.sync()
	check(t, ben.leaveForGood(), ben.laptop.Close())
	if bytes.Contains(apitest.Must(os.ReadFile(filepath.Join(ben.dir, "stet.db"))), []byte("novel")) {
		t.Error("the note still has the name")
	}
}

// Ann's token has no grants, so only the access hook knows that she may write.
func TestALaptopThatHasLeftDoesNotWaitForACoEditorWhomTheHookAllows(t *testing.T) {
	secretFile := filepath.Join(t.TempDir(), "secret")
	check(t, os.WriteFile(secretFile, []byte("whsec_"+base64.StdEncoding.EncodeToString(make([]byte, 32))), 0o600))
	publisher := backend.New(apitest.Must(hooks.LoadSecrets(secretFile))[0], auth.Write)
	web := httptest.NewServer(publisher)
	defer web.Close()
	s := &novelSite{Site: apitest.New(t, 1), t: t}
	s.Prepare = func(cfg *server.Config, access *api.Access) {
		access.Hook = hooks.NewAccess(apitest.Must(hooks.NewEndpoint(web.URL, secretFile)), time.Hour, cfg.Logger)
		cfg.AskHook = access.Hook.Level
	}
	s.Start(server.Config{})
	ann := s.join("ann")
	check(t, ann.Insert(0, sevenParagraphs))
	ann.sync()
	hooked := client.Options{Token: s.Token("ann", nil)}
	ben := loseBothLeavers(s, ann, func(ann *novelLaptop) {
		check(t, ann.laptop.Close())
		ann = s.open(ann.dir, hooked)
		ann.sync()
		check(t, ann.leaveForGood(), ann.laptop.Close())
	})
	publisher.Down.Store(true) // her note is vouched for by now
	s.open(ann.dir, hooked).laptop.SetOffline(false)
	ben.expectToSync(sevenParagraphs)
}

func TestALaptopThatHasLeftACrowdedBookDoesNotWaitForACoEditorWhoHasLeftToo(t *testing.T) {
	t.Parallel()
	s, ann := writtenNovel(t)
	s.crowd()
	ben := loseBothLeavers(s, ann, func(ann *novelLaptop) { check(t, ann.leaveForGood(), ann.laptop.Close()) })
	s.open(ann.dir, client.Options{Token: s.token("ann", auth.Write)}).laptop.SetOffline(false)
	ben.expectToSync(sevenParagraphs)
}

// Release 1.0 keeps no note of its leaving, so Ann's laptop is then as good as new. Ben waits until the recovery is ended.
func TestALaptopThatHasLeftDoesNotWaitForACoEditorWhoLeftUnderRelease1(t *testing.T) {
	knownbug.Open(t, "SX6", "he awaits his own edits: true")
	s, ann := writtenNovel(t)
	ben := loseBothLeavers(s, ann, func(ann *novelLaptop) { check(t, ann.leaveForGood(), ann.laptop.Close()) })
	s.join("ann")
	ctx, cancel := context.WithTimeout(s.Ctx, time.Second)
	defer cancel()
	if err := ben.WaitSynced(ctx); err != nil {
		t.Errorf("Ben has not synced: %v; he awaits his own edits: %v", err, ben.Status().AwaitsOwnEdits)
	}
}
