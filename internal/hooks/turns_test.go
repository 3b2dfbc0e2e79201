package hooks

import (
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A slowBackend has some workers and a queue. Like most, it finishes a request whose caller has gone.
type slowBackend struct {
	takes   time.Duration
	hangsOn string // a subject about which it never answers, at no cost to itself

	mu     sync.Mutex
	freeAt []time.Time // for each worker
	asked  int
}

func (b *slowBackend) RoundTrip(r *http.Request) (*http.Response, error) {
	var done <-chan time.Time
	if body := string(must(io.ReadAll(r.Body))); b.hangsOn == "" || !strings.Contains(body, b.hangsOn) {
		b.mu.Lock()
		b.asked++
		slices.SortFunc(b.freeAt, time.Time.Compare)
		b.freeAt[0] = time.Now().Add(max(time.Until(b.freeAt[0]), 0) + b.takes)
		done = time.After(time.Until(b.freeAt[0]))
		b.mu.Unlock()
	}
	select {
	case <-done:
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"level": "write"}`))}, nil
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
}

func (b *slowBackend) access(ttl time.Duration) *Access {
	return NewAccess(&Endpoint{url: "http://127.0.0.1/", client: &http.Client{Transport: b}}, ttl, slog.New(slog.DiscardHandler))
}

// openAll asks about each manuscript until it has an answer, as laptops do, or until the time is up. It returns how many have none.
func openAll(access *Access, prefix string, people, each int, within time.Duration) int64 {
	var all sync.WaitGroup
	var left atomic.Int64
	for i := range people * each {
		all.Go(func() {
			for end := time.Now().Add(within); time.Now().Before(end); time.Sleep(time.Second) {
				if _, _, err := access.Level(fmt.Sprint(prefix, i%people), fmt.Sprint("book", i)); err == nil {
					return
				}
			}
			left.Add(1)
		})
	}
	all.Wait()
	return left.Load()
}

// PU9. Each backend needs 30 s to answer every question once.
func TestASlowBackendIsAskedNoFasterThanItAnswers(t *testing.T) {
	for _, c := range []struct {
		people, each, workers int
		takes                 time.Duration
	}{
		{6, 100, 4, 200 * time.Millisecond},
		{600, 1, 4, 200 * time.Millisecond},
		{30, 5, 1, 200 * time.Millisecond},
		{30, 20, 60, 3 * time.Second}, // it is slow, but has room
	} {
		synctest.Test(t, func(t *testing.T) {
			b := &slowBackend{takes: c.takes, freeAt: make([]time.Time, c.workers)}
			access := b.access(time.Hour)
			left := openAll(access, "person", c.people, c.each, 45*time.Second)
			if left > 0 || b.asked > 2*c.people*c.each {
				t.Errorf("%+v: %d have no answer, and the backend was asked %d times", c, left, b.asked)
			}
			time.Sleep(2 * askWithin)
			access.turns.mu.Lock()
			defer access.turns.mu.Unlock()
			if held := access.turns; held.underWay+len(held.firsts.askers)+held.firsts.waiting.Len()+len(held.renewals.askers)+held.renewals.waiting.Len() > 0 {
				t.Errorf("%+v: some turns are still held", c)
			}
		})
	}
}

func TestRenewalsGoBeforeACrowd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		access := (&slowBackend{takes: 100 * time.Millisecond, freeAt: make([]time.Time, 4)}).access(20 * time.Second)
		if left := openAll(access, "early", 1, 1, time.Second); left > 0 {
			t.Fatal("there is no first answer")
		}
		var crowd sync.WaitGroup
		crowd.Go(func() { openAll(access, "late", 3000, 1, 30*time.Second) })
		for range 3 {
			time.Sleep(10 * time.Second)
			if _, goodFor, err := access.Level("early0", "book0"); err != nil || goodFor < 15*time.Second {
				t.Errorf("the answer is good for %v: %v", goodFor, err)
			}
		}
		crowd.Wait()
	})
}

func TestOneSubjectThatHangsTheBackendKeepsNobodyWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		access := (&slowBackend{takes: 10 * time.Millisecond, hangsOn: "odd", freeAt: make([]time.Time, 4)}).access(time.Hour)
		var odd sync.WaitGroup
		odd.Go(func() { openAll(access, "odd", 1, 100, 2*time.Minute) })
		time.Sleep(90 * time.Second)
		began := time.Now()
		if left := openAll(access, "person", 50, 4, time.Second); left > 0 || time.Since(began) > time.Second {
			t.Errorf("after %v, %d have no answer", time.Since(began), left)
		}
		odd.Wait()
	})
}

// SS5. Her renewals need a tenth of the backend, and the newcomers twice the whole.
func TestAWriterWithManyChaptersIsRenewedAmidNewcomers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chapters, lasts = 100, 4 * DefaultTTL
		access := (&slowBackend{takes: 100 * time.Millisecond, freeAt: make([]time.Time, 1)}).access(DefaultTTL)
		if left := openAll(access, "writer", 1, chapters, time.Minute); left > 0 {
			t.Fatal("there are no first answers")
		}
		var all sync.WaitGroup
		var lapsed atomic.Int64
		end := time.Now().Add(lasts)
		for i := range chapters {
			all.Go(func() {
				for ; time.Now().Before(end); time.Sleep(time.Second) {
					if _, _, err := access.Level("writer0", fmt.Sprint("book", i)); err != nil {
						lapsed.Add(1)
						return
					}
				}
			})
		}
		for i := 0; time.Now().Before(end); i++ {
			all.Go(func() { _, _, _ = access.Level(fmt.Sprint("visitor", i), "book0") })
			time.Sleep(time.Second / 20)
		}
		if all.Wait(); lapsed.Load() > 0 {
			t.Errorf("%d of her answers have lapsed", lapsed.Load())
		}
		time.Sleep(2 * askWithin)
	})
}
