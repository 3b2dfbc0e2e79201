package replica

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/lab/service"
	"github.com/stetsync/stet/internal/lab/slow"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/owner"
	"github.com/stetsync/stet/text"
)

// A talkingLaptop talks to a service in memory.
type talkingLaptop struct {
	*Manuscript
	link    *service.Link
	notices []Notice
}

func openTalkingLaptop(t *testing.T, seed uint64, s *service.Service) *talkingLaptop {
	l := new(talkingLaptop)
	var err error
	l.Manuscript, err = Open(nil, Options{
		Random: rand.New(rand.NewPCG(seed, 0)).Uint64, OnNotice: func(n Notice) { l.notices = append(l.notices, n) },
	})
	if err != nil {
		t.Fatal(err)
	}
	l.connect(s)
	return l
}

func (l *talkingLaptop) connect(s *service.Service) {
	l.link = s.Connect(true)
	l.Reset()
	l.talk()
}

// talk goes on until the laptop has nothing more to say, or has said much in vain.
func (l *talkingLaptop) talk() {
	for range 10_000 {
		if w, ok := l.Flush(); ok {
			l.Durable(w.Number)
		}
		out := l.Poll()
		if len(out) == 0 && len(l.link.Inbox) == 0 && !l.Urgent() {
			return
		}
		l.link.Send(out...)
		inbox := l.link.Inbox
		l.link.Inbox = nil
		for _, msg := range inbox {
			_ = l.Receive(msg)
		}
	}
}

// People type on after a restore, and the text stays short. The recovery must last for as long as the operator has
// said, so that a laptop which is back in time is merged exactly.
func TestTypingDoesNotEndARecovery(t *testing.T) {
	slow.Test(t)
	for name, keystrokes := range map[string]int{"control": 1000, "three days at eight keys a second": 2_100_000} {
		t.Run(name, func(t *testing.T) {
			ok := func(err error) {
				if t.Helper(); err != nil {
					t.Fatal(err)
				}
			}
			s, err := service.New(text.Pinned, manuscriptlog.StoredLog{}, 1)
			ok(err)
			ann := openTalkingLaptop(t, 1, s)
			_, err = ann.Insert(0, "\nA libel, since deleted.\nNotes: ")
			ok(err)
			ann.talk()
			s.BackUp()
			s.Commit()
			backup, err := s.StoredLog()
			ok(err)
			_, err = ann.Delete(0, len("\nA libel, since deleted."))
			ok(err)
			ann.talk()

			s, err = service.New(text.Pinned, backup, 2)
			ok(err)
			s.Host.LastRestore = owner.Restore{ID: 7, Recovering: true}
			ben := openTalkingLaptop(t, 2, s)
			for key := 0; key < keystrokes && ben.Status().Settled; key += 2 { // the service may make him wait
				_, err = ben.Insert(ben.Doc().Len(), "x")
				ok(err)
				ben.talk()
				_, err = ben.Delete(ben.Doc().Len()-1, 1)
				ok(err)
				ben.talk()
			}
			t.Logf("%d edits have been saved since the restore", s.Ledger().Window.Edits)
			if saved := ben.Status().Saved; saved < 1000 {
				t.Fatalf("Ben must be able to work during a recovery, but only %d of his edits are saved", saved)
			}
			ok(s.Cut()) // as a server tries to; in a recovery it takes none

			ann.connect(s)
			if !ann.Status().Following {
				t.Fatalf("Ann has not caught up: %+v", ann.Status())
			}
			if got := ann.Doc().Text(); strings.Contains(got, "libel") || len(ann.notices) > 0 {
				t.Errorf("Ann reads %q, with %d notices. The manuscript is in recovery: %v", got, len(ann.notices), s.Owner().Recovering())
			}
		})
	}
}
