package e2e

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/lab/rig"
)

// Each server is paused or cut off for its own time. That begins with the revocation, or ends just after it has been confirmed.
func TestNoServerServesATokenOnceItsRevocationIsConfirmed(t *testing.T) {
	t.Parallel()
	const confirmedAfter = 4700 * time.Millisecond // about; the verdict does not rest on it
	lengths := []time.Duration{100 * time.Millisecond, time.Second, 3 * time.Second, 4400 * time.Millisecond, 6 * time.Second, 10 * time.Second}
	s := startTwoServers(t, 1, 1)
	var servers []*rig.Process
	for i := range lengths {
		servers = append(servers, s.NewServer(fmt.Sprint("faulty", i), rig.List(s.Stores)))
	}
	s.Servers = append(s.Servers, servers...)
	s.Start(servers...)
	editor := s.open("editor", "novel")
	faults := map[string]func(*rig.Process) (mend func()){
		"paused":  func(p *rig.Process) func() { rig.Pause(p); return func() { rig.Resume(p) } },
		"cut off": func(p *rig.Process) func() { return s.Isolate(p.Name, rig.Deaf|rig.Mute) },
	}
	for kind, fault := range faults {
		for _, endsLate := range []bool{false, true} {
			check(t, s.Ready(servers...))
			subject := fmt.Sprint(kind, " ", endsLate)
			token := mintEarlier(s.SecretFile(), subject, map[string]auth.Level{"novel": auth.Write})
			var thieves []*client.Manuscript
			for _, p := range servers {
				laptop := must(client.Open(t.TempDir(), client.Options{Servers: []string{p.HTTP}, Token: token}))
				t.Cleanup(func() { laptop.Close() })
				thieves = append(thieves, must(laptop.Manuscript("novel")))
				check(t, thieves[len(thieves)-1].WaitSynced(patient(t)))
			}

			var faulty sync.WaitGroup
			longest := lengths[len(lengths)-1]
			for i, p := range servers {
				faulty.Go(func() {
					if endsLate {
						time.Sleep(longest - lengths[i])
					}
					defer fault(p)()
					time.Sleep(lengths[i])
				})
			}
			if endsLate {
				time.Sleep(longest - confirmedAfter)
			}
			s.want(201, 0, "POST", "/v1/revocations", fmt.Sprintf(`{"subject":%q}`, subject))
			for _, m := range thieves {
				check(t, m.Insert(0, "Too late."))
			}
			check(t, editor.Insert(0, subject), editor.WaitSaved(patient(t)))
			faulty.Wait()

			for i, m := range thieves {
				eventually(t, "the thief is refused", func() bool { r := m.Status().Refusal; return r != nil && r.Code == client.Unauthorized })
				if strings.Contains(m.Text(), subject) {
					t.Errorf("a server that was %s for %v has sent a newer edit", kind, lengths[i])
				}
			}
			if strings.Contains(s.want(200, 0, "GET", manuscriptPath("novel", "content"), "").body, "Too late.") {
				t.Fatalf("a server that was %s has saved a newer edit", kind)
			}
		}
	}
}
