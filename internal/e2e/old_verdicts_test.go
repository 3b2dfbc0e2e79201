package e2e

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/lab/slow"
)

// One mark of an earlier release hides every other block of millions, and a restore meets it in the server's own process.
func TestAForgedOldVerdictDoesNotKillTheServer(t *testing.T) {
	slow.Test(t)
	fingerprint := ""
	for _, sum := range []uint32{0x811c9dc5, 0x1b873593} {
		for _, r := range "\nx" {
			sum = (sum ^ uint32(r)) * 0x01000193
		}
		fingerprint += strconv.FormatUint(uint64(sum), 36)
	}
	s := serveWithin2GB(t)
	mallory := writerLaptop(s, "bomb")
	expectStatus(t, 200, s.node, mallory, "PUT", "manuscripts/bomb/content", "Hello.")
	expectStatus(t, 201, s.node, mallory, "POST", "manuscripts/bomb/versions", `{"name":"before"}`)
	laptop := must(client.Open(t.TempDir(), client.Options{Servers: []string{s.node.HTTP}, Token: mallory}))
	defer laptop.Close()
	m := must(laptop.Manuscript("bomb"))
	verdict := delta.Attributes{{Type: "dropped", Name: "a:" + fingerprint, Value: "true"}}
	check(t, m.WaitSynced(patient(t)), m.Edit(delta.Delta{{Insert: strings.Repeat("\nx\ny", 3_000_000), Attributes: verdict}}), m.WaitSaved(patient(t)))
	expectStatus(t, 409, s.node, mallory, "POST", "manuscripts/bomb/versions/1/restore", "{}") // as under any mark on so many blocks
	expectStatus(t, 200, s.node, s.token, "POST", "manuscripts/bomb/versions/1/restore", `{"discard":true}`)
}

// The old release has logged Ann's acceptance of one deletion, and her laptop has not sent two more. Nor has Ben's sent his rejection
// of the first two.
func TestUnsentVerdictsOfEarlierReleasesHold(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	old := buildRelease(t, releaseCommits["1.1.0"])
	for _, order := range [][]string{{"ann", "ben"}, {"ben", "ann"}} {
		t.Run(order[0]+" is first", func(t *testing.T) {
			t.Parallel()
			s := install(t, "lone")
			s.useRelease(old)
			s.start()
			laptops := map[string]*oldLaptop{"ann": old.open(s, "ann"), "ben": old.open(s, "ben")}
			mark := func(who, mark string, before ...string) {
				for _, word := range before {
					laptops[who].do("mark|not |" + word + "|" + mark)
				}
			}
			const accepted = "dropped|v:18sh6fq1lkqidk|true"
			laptops["ann"].do("sync", "after||Is not red, not wet, not far")
			mark("ann", "deletion|d|true", "red", "wet", "far")
			laptops["ann"].do("after|far|.", "sync")
			laptops["ben"].awaitText("Is not red, not wet, not far.")
			laptops["ben"].do("offline")
			mark("ben", "deletion|d|", "red", "wet")
			mark("ann", accepted, "red")
			laptops["ann"].do("sync", "offline")
			mark("ann", accepted, "wet", "far")

			rig.Terminate(s.Nodes()...)
			s.use(stet)
			s.start()
			for _, who := range order {
				laptops[who].close()
				_, m := s.open(laptops[who].dir, who, client.Options{})
				check(t, m.WaitSynced(patient(t)), m.WaitSaved(patient(t)))
				s.stet("cut", sampleName)
			}
			s.checkFreshLaptop(delta.Delta{{Insert: "Is not red, not wet, far."}})
		})
	}
}
