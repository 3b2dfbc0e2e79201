package archive

import (
	"context"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/lab/knownbug"
)

type distant struct{ Objects }

func (d distant) Put(ctx context.Context, name string, data []byte) error {
	time.Sleep(time.Second)
	return d.Objects.Put(ctx, name, data)
}

func TestABurstOfImagesReachesADistantArchiveInTime(t *testing.T) {
	knownbug.Open(t, "KN130", "the pass has taken")
	r := newRig(t)
	r.ok(r.tidy())
	s := r.shippers[1]
	s.objects = &counted{distant{r.objects}, &s.counts}
	for n, added := 0, 0; added < 80; n++ {
		if log := image(n); log.Partition(rigPartitions) == 1 {
			r.append(log, noise(sharedBytes))
			added++
		}
	}
	began := time.Now()
	if r.ok(s.pass()); time.Since(began) > 5*time.Second {
		t.Errorf("the pass has taken %v", time.Since(began))
	}
}
