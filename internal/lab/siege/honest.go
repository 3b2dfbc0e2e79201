package siege

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/stetsync/stet/client"
)

// A Bystander is an honest laptop. It has the attacked book open, as a co-editor would, and works in another.
type Bystander struct {
	Server string // host:port
	Admin  string // a token with which it can ask for cuts
	Own    *client.Manuscript
}

// Waits are how long each thing took.
type Waits struct{ Acknowledged, Saved, Cut []time.Duration }

// Percentile returns the wait that a share of some waits do not exceed.
func Percentile(waits []time.Duration, share float64) time.Duration {
	if len(waits) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(waits))[int(share*float64(len(waits)-1))]
}

// Work types at a steady pace, and has its manuscript cut now and then, until stop is closed. A keystroke's wait counts
// from when it was due, so a laptop that freezes cannot hide that by typing less.
func (b Bystander) Work(ctx context.Context, stop <-chan struct{}) (Waits, error) {
	const keystrokeEvery, cutEvery = 10 * time.Millisecond, 500 * time.Millisecond
	var (
		mu      sync.Mutex
		waits   Waits
		failure error
		pending sync.WaitGroup
	)
	note := func(list *[]time.Duration, due time.Time, err error) {
		waited := time.Since(due)
		mu.Lock()
		defer mu.Unlock()
		*list = append(*list, waited)
		if err != nil {
			failure = err
		}
	}
	every := func(pause time.Duration, do func(due time.Time)) {
		for due := time.Now(); ; due = due.Add(pause) {
			select {
			case <-time.After(time.Until(due)):
				pending.Go(func() { do(due) })
			case <-stop:
				return
			}
		}
	}
	pending.Go(func() {
		every(cutEvery, func(due time.Time) { note(&waits.Cut, due, b.cut(ctx)) })
	})
	every(keystrokeEvery, func(due time.Time) {
		err := b.Own.Insert(0, "a")
		note(&waits.Acknowledged, due, errors.Join(err, b.Own.WaitAcknowledged(ctx)))
		note(&waits.Saved, due, b.Own.WaitSaved(ctx))
	})
	pending.Wait()
	return waits, failure
}

func (b Bystander) cut(ctx context.Context) error {
	address := "http://" + b.Server + "/v1/manuscripts/" + url.PathEscape(b.Own.Name()) + "/cut"
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, address, nil)
	if err != nil {
		return err
	}
	req.Header.Set("Authorization", "Bearer "+b.Admin)
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("a cut was answered with %s: %s", resp.Status, body)
	}
	return err
}
