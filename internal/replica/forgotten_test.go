package replica

import (
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/lab/service"
	"github.com/stetsync/stet/text"
)

// reconnect gives a laptop a new link to the present owner, and syncs it.
func (s *scene) reconnect(a *actor) {
	a.link = s.service.Connect(true)
	a.Reset()
	s.ok(s.sync(a))
}

// crowd has more writers come and go than a ledger remembers. They leave the text as it was.
func (s *scene) crowd() {
	for seed := range uint64(130) {
		passer := s.open(100+seed, nil)
		s.ok(s.sync(passer))
		s.save(passer, "x")
		_, err := passer.Delete(0, 1)
		s.ok(err)
		s.ok(s.sync(passer))
		passer.link.Close()
		s.service.Retire(passer.id)
	}
}

// A copy of Bob's disk stops in the middle of a delivery, at an edit of his. So its MAC is of a later ledger than its own.
func TestAForgottenLaptopThatStoppedShortOfItsMACBringsNoDeletedTextBack(t *testing.T) {
	s := newScene(t)
	s.ok(s.sync(s.bob))
	s.save(s.bob, "A libel.\n")
	s.ok(s.sync(s.ann))
	_, err := s.bob.Insert(0, "Bob's.\n")
	s.ok(err)
	copied := s.open(3, slices.Clone(s.bob.disk))
	s.ok(s.sync(copied))
	_, err = s.ann.Insert(0, "Ann's.\n")
	s.ok(err)
	for _, a := range []*actor{s.ann, s.bob} {
		a.save()
		for _, msg := range a.Poll() {
			a.link.Queue(msg)
		}
	}
	s.service.Commit()
	for _, msg := range copied.link.Inbox {
		s.ok(copied.Receive(msg))
	}
	if copied.attestation.Index <= copied.Ledger().Index {
		t.Fatal("the copy has not stopped short")
	}

	s.service.Retire(s.bob.id)
	s.crowd()
	for term := range uint64(20) {
		s.replaceOwner(2 + term)
		s.reconnect(s.ann)
		s.save(s.ann, "!")
		s.ok(s.service.Cut())
	}
	s.ok(s.sync(s.ann))
	before, _, _ := strings.Cut(s.ann.Doc().Text(), "A libel.\n")
	_, err = s.ann.Delete(len([]rune(before)), len("A libel.\n"))
	s.ok(err)
	s.ok(s.sync(s.ann))
	if l := s.service.Ledger(); l.Find(s.bob.id) >= 0 {
		t.Fatal("the ledger has not forgotten the copy")
	}

	s.reconnect(copied)
	s.ok(s.sync(copied))
	if got := copied.Doc().Text(); !copied.Status().Settled || strings.Contains(got, "libel") {
		t.Errorf("the copy has %+v, and reads %.80q", copied.Status(), got)
	}
}

// replaceOwner has another owner take the log up.
func (s *scene) replaceOwner(term uint64) {
	storedLog, err := s.service.StoredLog()
	s.ok(err)
	s.service, err = service.New(text.Pinned, storedLog, term)
	s.ok(err)
}
