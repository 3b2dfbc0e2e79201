package e2e

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/lab/slow"
)

// One mark of an earlier release hides every other block of millions, and a restore converts it in the server's own process.
func TestAForgedOldVerdictDoesNotKillTheServer(t *testing.T) {
	slow.Test(t)
	knownbug.Sometimes(t, "OV1", "versions/1/restore: ")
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
	expectStatus(t, 200, s.node, mallory, "POST", "manuscripts/bomb/versions/1/restore", "{}")
}
