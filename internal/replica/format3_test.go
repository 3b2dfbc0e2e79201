package replica

import (
	"reflect"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/lab/service"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

// startOldOwner starts an owner with an odd term, so that the ledger forgets as it did in format 3. No option does that.
func (s *scene) startOldOwner(stored manuscriptlog.StoredLog, n uint64) {
	var err error
	s.service, err = service.New(text.Pinned, stored, n)
	s.ok(err)
	term := reflect.ValueOf(s.service.Owner()).Elem().FieldByName("term")
	*(*uint64)(term.Addr().UnsafePointer()) = 2*n + 1
}

// Before the upgrade, old disks lose a word of Bob's, and the ledger then forgets his place and his row. He returns after it.
// No Past is stored, as after a cut by release 1.0. Package client has the tests with one.
func returnToAForgottenPlace(t *testing.T) (s *restored, told []Notice) {
	s = &restored{scene: newScene(t)}
	s.startOldOwner(manuscriptlog.StoredLog{}, 1)
	s.ann, s.bob = s.open(1, nil), s.open(2, nil)
	s.ok(s.sync(s.ann))
	s.ok(s.sync(s.bob))
	s.save(s.bob, "Pears.\n")
	oldDisks := s.stored()
	s.save(s.bob, "Ripe figs.\n")

	s.startOldOwner(oldDisks, 2)
	s.service.Retire(s.bob.id)
	s.crowd()
	for n := range uint64(20) {
		s.startOldOwner(s.stored(), 3+n)
		s.reconnect(s.ann)
		s.save(s.ann, "!")
		s.ok(s.service.Cut())
	}
	s.replaceOwner(100)
	s.reconnect(s.ann)
	if s.save(s.ann, "!"); !s.service.Ledger().Forgets(s.bob.Ledger().Place()) {
		t.Fatal("the ledger still knows Bob's place")
	}
	s.bob.options.OnNotice = func(n Notice) { told = append(told, n) }
	s.reconnect(s.bob)
	return s, told
}

func TestALaptopWhosePlaceWasForgottenBeforeTheUpgradeKeepsACopy(t *testing.T) {
	_, told := returnToAForgottenPlace(t)
	if len(told) != 1 || told[0].Kind != FellBack || !strings.Contains(told[0].Copy.Text(), "Ripe figs.") {
		t.Errorf("Bob was told %+v", told)
	}
}

func TestALaptopWhosePlaceWasForgottenBeforeTheUpgradeBringsItsWordsBack(t *testing.T) {
	knownbug.Open(t, "HA7", "the saved words are missing")
	s, _ := returnToAForgottenPlace(t)
	if s.ok(s.sync(s.ann)); !strings.Contains(s.ann.Doc().Text(), "Ripe figs.") {
		t.Errorf("the saved words are missing from %q", s.ann.Doc().Text())
	}
}
