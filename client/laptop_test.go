package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/lab/slow"
	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/server"
)

// One goroutine leaves a manuscript while another asks for it by name, and so opens it anew as soon as it has been left.
func TestAManuscriptThatIsOpenedAgainAsItIsLeftKeepsItsEdits(t *testing.T) {
	s := startNovelSite(t)
	const rounds = 30
	lost := 0
	for round := range rounds {
		dir, name := t.TempDir(), fmt.Sprint("book", round)
		l := open(t, s.Site, dir, client.Options{})
		old := s.Synced(l, name)
		check(t, old.Insert(0, "Saved. "), old.WaitSaved(s.Ctx))

		left := make(chan error, 1)
		go func() { left <- old.Leave(s.Ctx) }()
		m := old
		for m == old && s.Ctx.Err() == nil {
			m = apitest.Must(l.Manuscript(name))
		}
		check(t, <-left, m.WaitSynced(s.Ctx))
		l.SetOffline(true)
		check(t, m.Insert(0, "Acknowledged. "), m.WaitAcknowledged(s.Ctx), l.Close())

		l = open(t, s.Site, dir, client.Options{Offline: true})
		m, err := l.Manuscript(name)
		if errors.Is(err, client.ErrDamaged) {
			m = apitest.Must(l.Recover(name))
		}
		if got := m.Text(); err != nil || got != "Acknowledged. Saved. " {
			if lost++; lost == 1 {
				t.Errorf("round %d: opening it gives the error %q, and after Recover it reads %q", round, err, got)
			}
		}
		check(t, l.Close())
	}
	if lost > 0 {
		t.Errorf("the acknowledged edit was lost in %d of %d rounds", lost, rounds)
	}
}

// Ann used to write, and may now only read. She has nothing unsent.
func TestAFormerWriterCanStillRead(t *testing.T) {
	s, ann := writtenNovel(t)
	check(t, ann.laptop.Close())
	ben := s.join("ben")
	ben.typeAfter("Two", " ripe")
	ben.sync()

	ann = s.open(ann.dir, client.Options{Token: s.token("ann", auth.Read), ReadOnly: func(string) bool { return true }})
	if err := ann.trySync(); err != nil || ann.Text() != ben.Text() {
		t.Errorf("she does not catch up: %v", err)
	}
	if err := ann.Insert(0, "x"); !errors.Is(err, client.ErrReadOnly) {
		t.Errorf("an edit, which can never be saved, gives the error %v", err)
	}
}

func TestALaptopCanLeaveADeletedManuscript(t *testing.T) {
	s, ann := writtenNovel(t)
	s.Do(204, s.Admin, "DELETE", "manuscripts/novel", "")
	s.Eventually("she hears of it", func() bool { return ann.Status().Refusal != nil })

	ctx, cancel := context.WithTimeout(s.Ctx, syncPatience)
	defer cancel()
	err := ann.Leave(ctx)
	check(t, ann.laptop.Close())
	l := open(t, s.Site, ann.dir, client.Options{Offline: true})
	if held := l.Manuscripts(); err != nil || len(held) > 0 {
		t.Errorf("Leave gives %v, and the laptop still holds %v, with the text %.20q", err, held, apitest.Must(l.Manuscript("novel")).Text())
	}
}

// "Refused, except deletions", says the operating guide of this limit. Ann deletes a paragraph, and then types a letter.
func TestADeletionIsSavedThoughAnInsertionBehindItMustWait(t *testing.T) {
	expectDeletionOverQuota(t, func(ann *novelLaptop) {
		ann.remove("\nThree plums.")
		ann.typeAfter("Seven nuts", "!")
	})
}

func TestADeletionIsSavedThoughAnInsertionBeforeItMustWait(t *testing.T) {
	expectDeletionOverQuota(t, func(ann *novelLaptop) {
		ann.typeAfter("Seven nuts", "!")
		ann.remove("\nThree plums.")
	})
}

func expectDeletionOverQuota(t *testing.T, editOffline func(*novelLaptop)) {
	s := &novelSite{Site: apitest.New(t, 1).Start(server.Config{Limits: limits.Config{StoredMiB: 1}}), t: t}
	ann := s.join("ann")
	check(t, ann.Insert(0, sevenParagraphs))
	ann.sync()
	filler := s.Synced(s.Laptop(client.Options{Token: s.token("ann", auth.Write)}), "filler") // her second laptop uses the quota up
	check(t, filler.Insert(0, strings.Repeat("x", 2<<20)))
	if filler.WaitSaved(s.Ctx) == nil {
		t.Fatal("the quota is not used up")
	}
	ann.goOffline()
	editOffline(ann)
	ann.visit()

	for deadline := time.Now().Add(5 * time.Second); strings.Contains(s.read().Text(), "Three plums."); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the deletion is not saved: %v", ann.Status().Refusal)
		}
	}
}

// A program that acts for a whole library holds more manuscripts than one connection has channels.
func TestEveryManuscriptOfALargeLaptopIsSynced(t *testing.T) {
	slow.Test(t)
	s := startNovelSite(t)
	l := open(t, s.Site, t.TempDir(), client.Options{ReadOnly: func(name string) bool { return name != "novel" }})
	var last *client.Manuscript
	for i := range 4096 {
		last = apitest.Must(l.Manuscript(fmt.Sprint("book", i)))
		if i%256 == 255 {
			check(t, last.WaitSynced(s.Ctx))
		}
	}
	m := apitest.Must(l.Manuscript("novel"))
	check(t, m.Insert(0, "One more."), m.WaitAcknowledged(s.Ctx))
	for deadline := time.Now().Add(35 * time.Second); m.Status().Unsaved > 0; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) { // that includes a retry after the refusal
			t.Fatalf("the edit is not saved: %v", m.Status().Refusal)
		}
	}
}

// One write of over 128 MiB. The test runs itself in a child process, since the failure is a panic in another goroutine.
func TestAVeryLargeEditDoesNotEndTheProcess(t *testing.T) {
	slow.Test(t)
	const env = "STET_TEST_SY_DIR"
	dir := os.Getenv(env)
	if dir == "" {
		child := exec.Command(apitest.Must(os.Executable()), "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), env+"="+t.TempDir())
		if out, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %.200s", err, out)
		}
		return
	}
	l := apitest.Must(client.Open(dir, client.Options{}))
	m := apitest.Must(l.Manuscript("doc"))
	large := strings.Repeat("x", 140<<20)
	check(t, m.Insert(0, large), m.WaitAcknowledged(t.Context()), m.Insert(0, "Small. "), m.WaitAcknowledged(t.Context()), l.Close())

	l = apitest.Must(client.Open(dir, client.Options{}))
	defer l.Close()
	if got := apitest.Must(l.Manuscript("doc")).Text(); got != "Small. "+large {
		t.Errorf("it comes back as %.20q, with %d bytes", got, len(got))
	}
}

func TestALeaveFailsIfItsEditsAreDiscardedWhileItWaits(t *testing.T) {
	s, ann := writtenNovel(t)
	ann.goOffline()
	check(t, ann.Insert(0, "Unsent. "))
	left := make(chan error)
	go func() { left <- ann.Leave(s.Ctx) }()
	for !errors.Is(ann.Edit(nil), client.ErrLeft) {
		time.Sleep(time.Millisecond)
	}
	check(t, ann.Discard())
	if err := <-left; !errors.Is(err, client.ErrClosed) {
		t.Errorf("Leave gives %v", err)
	}
}

func TestUnsentEditsToADeletedManuscriptStayUntilTheyAreDiscarded(t *testing.T) {
	s, ann := writtenNovel(t)
	ann.goOffline()
	check(t, ann.Insert(0, "Unsent. "))
	s.Do(204, s.Admin, "DELETE", "manuscripts/novel", "")
	ann.laptop.SetOffline(false)
	if why, ok := errors.AsType[*client.Refusal](ann.Leave(s.Ctx)); !ok || why.Code != client.Deleted {
		t.Fatalf("Leave gives %v", why)
	}
	check(t, ann.laptop.Close())

	l := open(t, s.Site, ann.dir, client.Options{Offline: true})
	m := apitest.Must(l.Manuscript("novel"))
	if !strings.HasPrefix(m.Text(), "Unsent. ") {
		t.Fatalf("it reads %.20q", m.Text())
	}
	check(t, m.Discard(), l.Close())
	if held := open(t, s.Site, ann.dir, client.Options{Offline: true}).Manuscripts(); len(held) > 0 {
		t.Errorf("the laptop still holds %v", held)
	}
}

func TestAWaitOutlastsTheRefusalOfATokenThatIsBeingRenewed(t *testing.T) {
	s := startNovelSite(t)
	good := s.token("ann", auth.Write)
	for name, c := range map[string]struct {
		token string
		err   error
	}{"good": {good, nil}, "bad": {"nonsense", nil}, "failing": {"", errors.New("the backend is down")}} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			answer := make(chan struct{})
			l := apitest.Must(client.Open(t.TempDir(), client.Options{Servers: s.URLs,
				Renew: func(context.Context) (string, error) { <-answer; return c.token, c.err }}))
			defer l.Close()
			m := apitest.Must(l.Manuscript(name))
			m.Insert(0, "Tea")
			s.Eventually("the empty token is refused", func() bool { return m.Status().Refusal != nil })
			time.AfterFunc(50*time.Millisecond, func() { close(answer) })
			err := m.WaitSaved(ctx)
			if refusal := new(*client.Refusal); name == "good" && err != nil || name != "good" && (!errors.As(err, refusal) || ctx.Err() != nil) {
				t.Errorf("WaitSaved: %v", err)
			}
		})
	}
}

func TestRenewalsThatFailedOffTheNetworkDoNotEndAWait(t *testing.T) {
	s := startNovelSite(t)
	good := s.token("ann", auth.Write)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	calls, start, third, answer := 0, make(chan struct{}), make(chan struct{}), make(chan struct{})
	l := apitest.Must(client.Open(t.TempDir(), client.Options{Servers: s.URLs,
		Renew: func(context.Context) (string, error) {
			<-start
			if calls++; calls < 3 {
				return "", errors.New("no network")
			} else if calls == 3 {
				close(third)
			}
			<-answer
			return good, nil
		}}))
	defer l.Close()
	l.SetOffline(true)
	close(start)
	m := apitest.Must(l.Manuscript("tea"))
	m.Insert(0, "Tea")
	select {
	case <-third:
	case <-ctx.Done():
		t.Fatal("Renew was not asked again")
	}
	l.SetOffline(false)
	s.Eventually("the empty token is refused", func() bool { return m.Status().Refusal != nil })
	time.AfterFunc(50*time.Millisecond, func() { close(answer) })
	if err := m.WaitSaved(ctx); err != nil {
		t.Errorf("WaitSaved: %v", err)
	}
}
