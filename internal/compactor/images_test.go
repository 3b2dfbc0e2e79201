package compactor

import (
	"testing"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/host/hosttest"
	"github.com/stetsync/stet/internal/images"
	"github.com/stetsync/stet/internal/store"
)

func TestOneWrongClockRemovesNoImageEarly(t *testing.T) {
	const month = 30 * 24 * time.Hour
	for _, skews := range [][2]time.Duration{{0, month}, {-month, 0}} { // of the owner that finds it unused, and of the next
		ctx, st := t.Context(), new(store.Memory)
		if err := catalog.CheckLayout(ctx, st, 1); err != nil {
			t.Fatal(err)
		}
		go host.TellTime(ctx, st, "right", time.Now)
		picture := []byte("GIF89a")
		if err := images.Of(st, "book").Put(ctx, picture); err != nil {
			t.Fatal(err)
		}
		for _, skew := range skews {
			cp := New(hosttest.Skewed(t, st, "owner", skew), Config{}, Metrics{})
			for deadline := time.Now().Add(time.Minute); cp.SurelyNow().Unix() == 0 && time.Now().Before(deadline); {
				time.Sleep(10 * time.Millisecond) // until it has heard the right clock
			}
			logs, err := images.List(ctx, st)
			if err == nil {
				_, err = cp.Images("book").Sweep(ctx, logs["book"], cp.Date(), func() (images.Uses, error) { return cp.imageUses(ctx, "book", time.Now()) })
			}
			if cp.Stop(); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := images.Of(st, "book").Get(ctx, blocks.ImageSource(picture)); err != nil {
			t.Errorf("with clocks that are off by %v: %v", skews, err)
		}
	}
}
