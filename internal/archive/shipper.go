package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/host"
)

// A shipper archives one partition for as long as a server owns it. It decides when to pass, one pass at a time, and answers
// those who wait.
type shipper struct {
	*Archiver
	env       host.Env
	cfg       Config // for another, it is replaced, so that nothing that it has begun goes to the wrong place
	objects   *counted
	partition int
	points    BackupPoints
	stopped   *atomic.Bool
	spare     *mirror // only for prepareMove

	// Only for the pass that is under way.
	mirror       *mirror // nil until it is known what the archive holds
	draftIsAhead bool    // of the store, perhaps; so it is no place to go on from
	successor    *Config // set once the store is known to have another destination

	// Guarded by the archiver's lock.
	cancelTimer          func()        // nil while a pass is under way
	began, next          time.Duration // the last pass, and when the timer is due
	ended                time.Duration // the last pass
	writers              int           // how many were waiting then
	waiting              []*waiter
	writing              Generation // once it is known
	published            uint64
	current              time.Duration // a restore would have all that was confirmed by then
	failure, tidyFailure error
	unfinished           error
	moving               error // how far a move has got; nil if there is none
	knowsLag, isLagNoted bool  // see lag.go
	replacedBy           *shipper
}

var errUnseen = errors.New("it is not yet known to have all of this store: a first upload is under way, or a node has just taken over")

func (a *Archiver) newShipper(partition int, points BackupPoints, cfg Config) *shipper {
	return &shipper{
		Archiver: a, env: a.host.Env, cfg: cfg, objects: &counted{cfg.Objects, &a.counts},
		partition: partition, points: points, current: a.host.Env.Now(), unfinished: errUnseen, stopped: new(atomic.Bool),
	}
}

// start makes it the partition's shipper. The caller holds the lock.
func (s *shipper) start() {
	s.shippers[s.partition] = s
	s.schedule(s.env.Now())
	s.besidePasses(notedLag*s.cfg.Every, s.noteLag)
	s.besidePasses(s.cfg.Every, s.prepareMove)
	if s.partition == 0 {
		s.besidePasses(s.cfg.Every, s.answerMeanwhile)
	}
}

// besidePasses repeats some work until the shipper stops, since a pass may take long to end or to fail.
func (s *shipper) besidePasses(pause time.Duration, work func() error) {
	s.env.After(pause, func() {
		if !s.stopped.Load() {
			s.env.Go(func() {
				_ = host.Caught(work) // it is tried again
				s.besidePasses(pause, work)
			})
		}
	})
}

// handOver starts the successor. The caller holds the lock.
func (s *shipper) handOver() {
	next := s.newShipper(s.partition, s.points, *s.successor)
	next.waiting, next.current = s.waiting, s.current
	s.waiting, s.replacedBy = nil, next
	s.stopped.Store(true)
	next.start()
}

// latest returns the shipper that has this one's work by now. The caller holds the lock.
func (s *shipper) latest() *shipper {
	for s.replacedBy != nil {
		s = s.replacedBy
	}
	return s
}

type waiter struct {
	done   func(error)
	isLate bool // for the pass that is under way
}

// hurriedShare is how many times as often a partition passes while somebody waits.
const hurriedShare = 10

// hurried returns the least time between two such passes. A second copy's cost no requests.
func (c Config) hurried() time.Duration {
	if c.IsSecondCopy() {
		return c.Every / hurriedShare / hurriedShare
	}
	return c.Every / hurriedShare
}

// schedule sets the time of the next pass. The caller holds the lock.
func (s *shipper) schedule(at time.Duration) {
	s.next = at
	s.cancelTimer = s.env.After(max(0, at-s.env.Now()), func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.cancelTimer != nil && s.next == at && !s.stopped.Load() { // or it was cancelled too late
			s.cancelTimer, s.began = nil, s.env.Now()
			for _, w := range s.waiting {
				w.isLate = false
			}
			s.env.Go(s.run)
		}
	})
}

// nextPass returns when the next pass is due. The caller holds the lock.
func (s *shipper) nextPass() time.Duration {
	if len(s.waiting) > 0 && s.failure == nil {
		soonest := s.began + s.cfg.hurried()
		if len(s.waiting) < s.writers { // those just answered may be about to write again, and would wait out a whole pass
			return max(soonest, min(s.ended+(s.ended-s.began)/2, s.began+s.cfg.Every))
		}
		return soonest
	}
	return s.began.Truncate(s.cfg.Every) + s.cfg.Every // a server's partitions pass together, so that they share the poller's rounds
}

// await is AfterArchived. The caller holds the lock.
func (s *shipper) await(done func(error)) (cancel func()) {
	w := &waiter{done, true}
	s.waiting = append(s.waiting, w)
	if at := s.nextPass(); s.cancelTimer != nil && at < s.next {
		s.cancelTimer()
		s.schedule(at)
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s := s.latest()
		s.waiting = slices.DeleteFunc(s.waiting, func(other *waiter) bool { return other == w })
	}
}

// answer tells those who wait how it has ended. The caller holds the lock.
func (s *shipper) answer(err error) {
	s.waiting = slices.DeleteFunc(s.waiting, func(w *waiter) bool {
		isDue := err != nil || !w.isLate
		if isDue {
			s.env.Go(func() { w.done(err) })
		}
		return isDue
	})
}

func (s *shipper) stop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s = s.latest()
	s.stopped.Store(true)
	if s.shippers[s.partition] == s {
		s.shippers[s.partition] = nil
	}
	s.answer(ErrNotOwned)
}

// A passing error is one that a start or a failover brings. It is reported only if it lasts.
type passing struct{ error }

func (p passing) Unwrap() error { return p.error }

// run makes one pass, and schedules the next.
func (s *shipper) run() {
	err := host.Caught(s.pass)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopped.Load() {
		return
	}
	if s.ended, s.writers = s.env.Now(), len(s.waiting); s.successor != nil {
		s.handOver()
		return
	}
	if errors.Is(err, errOvertaken) {
		s.schedule(s.began + s.cfg.Every/hurriedShare)
		return
	}
	if _, mayPass := errors.AsType[passing](err); mayPass && s.env.Now()-s.current < host.StoreTimeout {
		s.schedule(s.nextPass())
		return
	}
	s.report(&s.failure, err, "the archive is falling behind")
	if err == nil {
		s.published = s.mirror.pass - 1
	}
	if s.unfinished = nil; err == nil && !s.mirror.isWhole {
		s.unfinished = fmt.Errorf("this store cannot be restored yet, since partition %d is not there; "+
			"unless its first upload is under way, see that every node has the same, shared --archive", s.mirror.haveBegun)
	} else if s.follows() {
		s.unfinished = fmt.Errorf("%s has another --archive or --archive-encrypt-to than the store; %s", s.host.Addr, giveTheSame)
	}
	if err == nil && s.mirror.isWhole {
		s.current = s.began
		s.answer(nil)
	}
	s.schedule(s.nextPass())
}

// report notes how some work has ended, and logs only the first failure of a series. The caller holds the lock.
func (s *shipper) report(last *error, err error, warning string) {
	if err != nil {
		s.objects.failures.Add(1)
	}
	if err != nil && *last == nil {
		s.host.Log.Warn(warning, "partition", s.partition, "archive", s.cfg.Location, "error", err)
	} else if err == nil && *last != nil {
		s.host.Log.Info("the archive works again", "partition", s.partition)
	}
	*last = err
}

func (s *shipper) pass() (err error) {
	if s.mirror == nil {
		if err := s.settle(); err != nil {
			return err
		}
		if s.mirror, err = s.openMirror(); err != nil {
			return err
		}
		s.mu.Lock()
		s.writing = s.mirror.generation
		s.mu.Unlock()
	}
	if err = s.mirror.catchUp(); errors.Is(err, errVanished) {
		err = s.mirror.catchUp()
	}
	if errors.Is(err, ErrBehind) {
		s.mirror, s.draftIsAhead = nil, true
	} else if errors.Is(err, errSuperseded) {
		s.mirror = nil
	} else if err != nil && !errors.Is(err, errOvertaken) && !s.mirror.leftOut {
		s.mirror.keepUpWithLog()
	}
	return err
}

// A caller gives some work its context.
type caller func(func(context.Context) error) error

// call makes one call of the store, with a limit on its time.
func (s *shipper) call(f func(context.Context) error) error {
	return s.callWithin(host.StoreTimeout, f)
}

func (s *shipper) callWithin(limit time.Duration, f func(context.Context) error) error {
	if s.stopped.Load() {
		return ErrNotOwned
	}
	ctx, cancel := s.env.Timeout(limit)
	defer cancel()
	return f(ctx)
}

// noLimit is for calls of the archive alone, which has its own deadline, on progress.
const noLimit = 24 * time.Hour

func (s *shipper) put(name string, data []byte) error {
	return s.callWithin(noLimit, func(ctx context.Context) error { return s.objects.Put(ctx, name, data) })
}

func (s *shipper) get(name string) (data []byte, err error) {
	err = s.callWithin(noLimit, func(ctx context.Context) error {
		data, err = s.objects.Get(ctx, name)
		return err
	})
	return data, err
}

// deleteLater keeps a deletion, which takes S3 two or three requests, from holding up the next pass.
func (s *shipper) deleteLater(name string, then func(error)) {
	s.deleting.Add(1)
	s.env.Go(func() {
		defer s.deleting.Add(-1)
		then(host.Caught(func() error { return s.delete(name) }))
	})
}

func (s *shipper) delete(name string) error {
	return s.call(func(ctx context.Context) error { return s.objects.Delete(ctx, name) })
}

// list returns the names in a directory, sorted.
func (s *shipper) list(dir string) (names []string, err error) {
	err = s.callWithin(noLimit, func(ctx context.Context) error {
		names, err = s.objects.List(ctx, dir)
		return err
	})
	slices.Sort(names)
	return names, err
}

func (s *shipper) encrypt(plain []byte) ([]byte, error) {
	if s.cfg.Lock == nil {
		return plain, nil
	}
	return s.cfg.Lock.Encrypt(plain)
}

// each calls f with each number below n, so many at a time, and begins no more after the first error.
func (s *shipper) each(n, atOnce int, f func(i int) error) error {
	var mu sync.Mutex
	var next, busy int
	var failure error
	work := func() (isOver bool) {
		mu.Lock()
		for next < n && failure == nil {
			i := next
			next, busy = next+1, busy+1
			mu.Unlock()
			err := host.Caught(func() error { return f(i) })
			mu.Lock()
			busy, failure = busy-1, cmp.Or(failure, err)
		}
		isOver = busy == 0
		mu.Unlock()
		return isOver
	}
	for range min(n, atOnce) - 1 {
		s.env.Go(func() { work() })
	}
	for pause := s.newPause(); !work(); {
		pause()
	}
	return failure
}

// newPause returns a function that sleeps a little longer each time. A host.Env has no other way to wait.
func (s *shipper) newPause() func() {
	length := time.Millisecond / 2
	return func() {
		length = min(2*length, 16*time.Millisecond)
		s.env.Sleep(length)
	}
}
