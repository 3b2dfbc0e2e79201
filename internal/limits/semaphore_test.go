package limits

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A desk has 16 places, and each call holds one for 200 ms. So it answers 80 a second, and one person 20.
type desk struct {
	*Semaphore
	accounts *Accounts
	calls    sync.WaitGroup

	answered, refused, late, slowRefusals atomic.Int64
}

func newDesk() *desk {
	return &desk{Semaphore: NewSemaphore(16), accounts: New(Config{}, Host{Now: func() time.Duration { return 0 }, Met: func(Limit) {}})}
}

func (d *desk) request(subject string) context.Context {
	return WithAccount(context.Background(), d.accounts.Open(subject, subject == "operator"), subject)
}

// call is of somebody who waits 5 s, and whose leaving the server does not notice.
func (d *desk) call(subject string) {
	d.calls.Go(func() {
		ctx, cancel := context.WithTimeout(d.request(subject), 30*time.Second)
		defer cancel()
		began := time.Now()
		err := d.Do(ctx, func() error { time.Sleep(200 * time.Millisecond); return nil })
		switch took := time.Since(began); {
		case errors.Is(err, ErrBusy) && took > 0:
			d.slowRefusals.Add(1)
		case errors.Is(err, ErrBusy):
			d.refused.Add(1)
		case err == nil && took < 5*time.Second:
			d.answered.Add(1)
		default:
			d.late.Add(1)
		}
	})
}

// offer returns what became of calls at a rate.
func (d *desk) offer(subject string, rate int, lasts time.Duration) (answered, refused, late int64) {
	answered, refused, late = d.answered.Load(), d.refused.Load(), d.late.Load()
	for range rate * int(lasts/time.Second) {
		d.call(subject)
		time.Sleep(time.Second / time.Duration(rate))
	}
	return d.answered.Load() - answered, d.refused.Load() - refused, d.late.Load() - late
}

func TestTooManyCallsAreRefusedAtOnceAndTheRestAreAnswered(t *testing.T) {
	for subject, capacity := range map[string]int{"operator": 80, "ann": 20} {
		for _, times := range []int{2, 8} {
			synctest.Test(t, func(t *testing.T) {
				d := newDesk()
				d.offer(subject, times*capacity, map[int]time.Duration{2: 10 * time.Second, 8: 20 * time.Second}[times]) // what joined before the line was strict is served first
				if answered, _, late := d.offer(subject, times*capacity, 10*time.Second); answered < int64(capacity)*9 || late > 0 {
					t.Errorf("%s, at %d times the capacity: %d calls are answered in 10 s, and %d too late", subject, times, answered, late)
				}
				d.offer(subject, capacity/2, time.Second)
				if _, refused, late := d.offer(subject, capacity/2, 10*time.Second); refused+late > 0 {
					t.Errorf("%s, after the drop: %d are refused, and %d are late", subject, refused, late)
				}
				if d.calls.Wait(); d.slowRefusals.Load() > 0 || len(d.shares) > 0 {
					t.Errorf("%d waited for their refusal, and %d shares are left", d.slowRefusals.Load(), len(d.shares))
				}
			})
		}
	}
}

func TestABurstIsAnsweredWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDesk()
		d.offer("operator", 10, time.Second)
		for range 300 {
			d.call("operator")
		}
		if d.calls.Wait(); d.answered.Load() != 310 {
			t.Errorf("%d of 310 are answered", d.answered.Load())
		}
	})
}

func TestWorkersWhoWaitForTheirAnswersAreNeverRefused(t *testing.T) {
	for _, workers := range []int{64, 300} {
		synctest.Test(t, func(t *testing.T) {
			d := newDesk()
			for range workers {
				d.calls.Go(func() {
					for _, takes := range []time.Duration{2 * time.Second, time.Second, 200 * time.Millisecond, 200 * time.Millisecond} {
						if err := d.Do(d.request("operator"), func() error { time.Sleep(takes); return nil }); err != nil {
							d.refused.Add(1)
						}
					}
				})
			}
			if d.calls.Wait(); d.refused.Load() > 0 {
				t.Errorf("%d workers are refused %d times", workers, d.refused.Load())
			}
		})
	}
}

func TestOnePersonsFloodHasNobodyElseRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDesk()
		d.calls.Go(func() { d.offer("ann", 500, 5*time.Second) })
		for range 20 {
			if err := d.Do(d.request("ben"), func() error { time.Sleep(250 * time.Millisecond); return nil }); err != nil {
				t.Error(err)
			}
		}
		if d.calls.Wait(); d.refused.Load() == 0 {
			t.Error("the flood was not refused")
		}
	})
}

func TestWorkThatHasBegunIsNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDesk()
		d.calls.Go(func() { d.offer("operator", 400, 20*time.Second) })
		time.Sleep(15 * time.Second)
		var begun sync.WaitGroup
		for range 30 {
			begun.Go(func() {
				ctx := d.request("operator")
				if err := NewSemaphore(1).Do(ctx, func() error { return d.Do(ctx, func() error { return nil }) }); err != nil {
					t.Error(err)
				}
			})
		}
		begun.Wait()
		d.calls.Wait()
	})
}
