package load

import (
	"bytes"
	"context"
	"encoding/json"
	"math"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/cluster"
	"github.com/stetsync/stet/internal/server"
)

func TestTheBooksHaveTheTargetsMix(t *testing.T) {
	t.Parallel()
	b := Books{Scale: 1, Length: 1, ReplaceShare: 1.0 / 3, Duration: time.Minute, EraseWithin: time.Minute}
	apitest.Must(0, b.Plan())
	var writers, readers, books, marked int
	var keystrokes float64
	for _, p := range b.docs {
		writers, readers = writers+len(p.writers), readers+p.watchers
		keystrokes += p.weight() + travellerPace*float64(p.away)
		if p.size >= 250_000 && p.size <= 2_000_000 {
			books++
		}
		if p.marked && p.marks == 250_000 {
			marked++
		}
	}
	if len(b.docs) != 100_000 || writers+readers != 300_000 || readers <= writers || books != 10_000 || marked != 500 || math.Round(keystrokes) != 166_667 {
		t.Errorf("%d manuscripts, %d books, %d marked; %d writers, %d readers; %.0f keystrokes a second", len(b.docs), books, marked, writers, readers, keystrokes)
	}
}

func TestTheBooksAreEditedValidlyAndAllLaptopsComeBack(t *testing.T) {
	t.Parallel()
	site := apitest.New(t, 1).Start(server.Config{CutMin: 200, CutShare: 0.01})
	b := Books{Prefix: "p/", Scale: 0.0005, Length: 0.01, ReplaceShare: 0.25, Duration: 3 * time.Second, EraseWithin: 4 * time.Second, ReconnectAt: time.Second}
	apitest.Must(0, b.Plan())
	b.Scale *= 100 // the same manuscripts and typing, with that many more replacements and moves
	s := apitest.Must(Run(t.Context(), Config{
		Cluster: cluster.Info{Servers: site.URLs, Token: site.Admin}, Shard: Shard{Of: 1}, Dir: t.TempDir(), LaptopsPerDisk: 1, Slice: BookSlice, Presence: true,
		Start: func(context.Context) (time.Time, error) { return time.Now(), nil }, Patience: time.Minute,
	}, &b))
	var result struct {
		Back Waits `json:"back_ms"`
	}
	var line bytes.Buffer
	apitest.Must(0, s.WriteResult(&line))
	apitest.Must(0, json.Unmarshal(line.Bytes(), &result))
	if s.Verdict() != nil || s.Counts["manuscripts"] != 50 || result.Back.Count != 150 || s.Counts["edits"] < 1000 || s.Counts["presences"] == 0 {
		t.Errorf("%s%v", &line, s.Problems)
	}
}
