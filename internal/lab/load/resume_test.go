package load

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/api/apitest"
)

// interrupted plays a run that is stopped after it has typed, and calls meanwhile before it resumes.
func interrupted(t *testing.T, meanwhile func(cfg Config)) *Summary {
	b := &Builtin{Prefix: "p/", Duration: 3 * time.Second, Rate: 100, Laptops: 4, Docs: 2, Stored: 4, FullSize: 1000, AwayShare: 1}
	if err := b.Plan(); err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var start time.Time
	cfg := Config{Cluster: newSite(t), Shard: Shard{Of: 1}, Dir: t.TempDir(), Record: t.TempDir(), LaptopsPerDisk: 1, Patience: time.Minute}
	cfg.Start = func(context.Context) (time.Time, error) {
		if start.IsZero() {
			start = time.Now()
			time.AfterFunc(time.Second, stop)
		}
		return start, nil
	}
	if _, err := Run(ctx, cfg, b); err == nil {
		t.Fatal("it was not stopped")
	}
	meanwhile(cfg)
	return apitest.Must(Run(t.Context(), cfg, b))
}

func TestARunResumesFromATornDiary(t *testing.T) {
	t.Parallel()
	s := interrupted(t, func(cfg Config) {
		f := apitest.Must(os.OpenFile(filepath.Join(cfg.Record, "diary"), os.O_APPEND|os.O_WRONLY, 0))
		defer f.Close()
		f.WriteString("\x03p/0\x7f")
	})
	c := s.Counts
	if s.Verdict() != nil || c["resumed"] != 1 || c["manuscripts"] != 4 || c["unreplayed"] != 0 || c["laptops"] != 6 || c["logged"] < 2*awayEdits+c["edits"] {
		t.Errorf("counts: %v; problems: %v", c, s.Problems)
	}
}

func TestAcknowledgedEditsThatDieWithADiskAreLost(t *testing.T) {
	t.Parallel()
	s := interrupted(t, func(cfg Config) { os.RemoveAll(cfg.Dir) })
	if s.Counts["lost"] < 2*awayEdits {
		t.Errorf("counts: %v", s.Counts)
	}
}
