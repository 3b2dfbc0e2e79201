package load

import (
	"context"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/cluster"
	"github.com/stetsync/stet/internal/lab/light"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/text"
)

// playedLight returns a run of light laptops that is ready to be checked. Its server cuts as often as it can.
func playedLight(t *testing.T, b Builtin) *run {
	site := apitest.New(t, 1).Start(server.Config{CutMin: 200, CutShare: 0.01})
	b.Prefix, b.LightShare, b.FullSize = "p/", 1, 5000
	apitest.Must(0, b.Plan())
	r := apitest.Must(newRun(t.Context(), Config{
		Cluster: cluster.Info{Servers: site.URLs, Token: site.Admin}, Shard: Shard{Of: 1}, Dir: t.TempDir(), LaptopsPerDisk: 1,
		Start: func(context.Context) (time.Time, error) { return time.Now(), nil }, Patience: time.Minute,
	}))
	t.Cleanup(r.close)
	events, length, err := b.stage(r.ctx, r)
	if err == nil {
		err = r.play(events, length)
	}
	if err != nil {
		t.Fatal(err, context.Cause(r.ctx))
	}
	return r
}

// The replay would find any edit of theirs that is invalid, and the crowd's full watchers any digest that is wrong.
func TestLightLaptopsMakeOnlyValidEditsThroughCutsAndAbsences(t *testing.T) {
	t.Parallel()
	r := playedLight(t, Builtin{
		Laptops: 120, Docs: 10, Rate: 2000, Duration: 2 * time.Second, FullShare: 0.2, FullMarks: 50, AgeCuts: 1,
		AwayShare: 0.5, Returners: 5, Backlog: 300, ReconnectShare: 0.5, Openers: 2,
	})
	r.check()
	counts := r.summary.Counts
	if r.summary.Verdict() != nil || counts["digests"] != counts["light_laptops"] || counts["cuts"] == 0 || counts["late_merges"] == 0 {
		t.Errorf("counts: %v; problems: %v", counts, r.summary.Problems)
	}
}

func TestALightLaptopThatGotAnotherEditIsCaught(t *testing.T) {
	t.Parallel()
	r := playedLight(t, Builtin{Laptops: 2, Docs: 1, Rate: 100, Duration: 100 * time.Millisecond})
	r.docs[0].seats[0].light.Do(func(m *light.Manuscript) {
		member := m.Ledger().Member(r.docs[0].seats[1].id)
		last := member.Last
		member.Extend(&manuscriptlog.Entry{Replica: last.Replica, Edits: []text.Edit{{Stamp: last, Text: "?"}}})
		member.Count-- // so that only the digest tells
	})
	if r.check(); r.summary.Counts["wrong"] != 1 {
		t.Errorf("counts: %v", r.summary.Counts)
	}
}

func TestARunThatLagsIsInvalid(t *testing.T) {
	for lag, valid := range map[time.Duration]bool{4 * time.Millisecond: true, 6 * time.Millisecond: false} {
		var m meter
		var h Histogram
		m.observe(lag)
		m.drain(&h)
		if why := (&Summary{Waits: map[string]Histogram{"lag": h}}).Invalid(); (why == "") != valid {
			t.Errorf("with a lag of %v: %q", lag, why)
		}
	}
}
