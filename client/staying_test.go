package client_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api/apitest"
)

func TestAnEditTakesBackALeavingThatNobodyWaitsFor(t *testing.T) {
	s, ann := writtenNovel(t)
	ann.goOffline()
	ended, cancel := context.WithCancel(s.Ctx)
	cancel()
	if err := ann.Leave(ended); !errors.Is(err, context.Canceled) {
		t.Fatalf("Leave gives %v", err)
	}
	check(t, ann.laptop.Close())

	l := open(t, s.Site, ann.dir, client.Options{Offline: true})
	m := apitest.Must(l.Manuscript("novel"))
	check(t, m.Insert(0, "Stayed. "))
	l.SetOffline(false)
	check(t, m.WaitSynced(s.Ctx))
	if got := s.read().Text(); !strings.HasPrefix(got, "Stayed. ") {
		t.Errorf("the service has %q", got)
	}
}
