package e2e

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/lab/rig"
)

// Two edits that are far apart in one paragraph, one of them by a laptop that has been retired.
func TestARetiredLaptopBringsNoDeletedTextBack(t *testing.T) {
	t.Parallel()
	s, book := startTwoServers(t, 1, 1), manuscriptPath("novel")
	ann, ben := s.open("ann", "novel"), s.open("ben", "novel")
	check(t, ann.Insert(0, "The corrupt minister spoke at length, and nobody listened."), ann.WaitSaved(patient(t)))
	ann.laptop.SetOffline(true)
	check(t, ann.Insert(ann.Len()-1, " to him"), ann.WaitAcknowledged(patient(t)))
	ben.remove(t, "corrupt ")
	s.want(200, 1, "DELETE", "/v1/laptops/"+url.PathEscape("ops/ann"), "")
	s.want(200, 1, "POST", book+"/cut", "")

	ann.laptop.SetOffline(false)
	check(t, ann.WaitSynced(patient(t)))
	if got, want := ann.Text(), "The minister spoke at length, and nobody listened to him."; got != want {
		t.Errorf("the manuscript reads %q, want %q", got, want)
	}
}

// Ann's edits are saved, and she is closing the manuscript, when the cluster is lost. She is back at once.
func TestALeaversSavedEditsComeBack(t *testing.T) {
	t.Parallel()
	s := startTwoServers(t, 1, 1)
	ann := s.open("ann", "novel")
	check(t, ann.Insert(0, "one two three"), ann.WaitSaved(patient(t)))
	must(s.Run(patience, nil, "backup", s.Path("monday.stet"), "--server", "http://"+s.Servers[0].HTTP, "--token", s.token))
	ann.remove(t, "two ")
	check(t, ann.Insert(ann.Len(), " four"), ann.WaitSynced(patient(t)))
	rig.Pause(s.Stores...)
	soon, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	t.Log("leaving:", ann.Leave(soon))

	s.restore(s.Path("monday.stet"))
	const want = `[{"insert":"one three four"}]`
	reads := func() error {
		if got := s.call(0, "GET", manuscriptPath("novel", "content?format=delta"), "").body; !strings.Contains(got, want) {
			return fmt.Errorf("the manuscript reads %s, want %s", got, want)
		}
		return nil
	}
	if err := rig.Eventually(t.Context(), 15*time.Second, reads); err != nil {
		t.Error("during the recovery,", err)
	}
	s.want(200, 0, "DELETE", "/v1/recovery", "")
	rig.Eventually(t.Context(), 35*time.Second, func() error {
		if ann.laptop.SetToken(s.token); ann.fallbacks.Load() == 0 { // which makes it try again at once
			return reads()
		}
		time.Sleep(time.Second)
		return nil
	})
	if err := reads(); err != nil {
		t.Error("after the recovery,", err)
	}
}
