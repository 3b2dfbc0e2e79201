// Package sim is a deterministic simulator of a whole cluster. The real laptop, relay, owner, compaction and store
// code run in one thread, on a simulated network, disk and clock. A seed decides everything, so it replays a
// failure exactly.
//
//	clock.go, network.go, store.go   the world
//	processor.go                     what work costs in it, if a story says so
//	epochs.go                        its store's groups and histories
//	server.go, laptop.go             hosts for the real code
//	datanode.go                      the same for the replicated store, and its own faults
//	rollback.go                      several old or empty disks in it, under laptops
//	writer.go, faults.go             what people do, and what goes wrong
//	rearranging.go                   moves, undos and verdicts
//	imports.go                       imports
//	backup.go                        backups, restores and recoveries
//	bucket.go, archived.go           the archive's place and its faults, and what must hold of it
//	total_loss.go                    restoring it
//	history.go, judge.go             what must hold throughout
//	heal.go                          what must hold once the faults stop
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/text"
)

// A Disaster is an event after which edits may have to take the fallback, and so can only be judged word by word.
type Disaster string

const (
	None       Disaster = "none"
	Retirement Disaster = "retirement"  // an operator retires laptops that are still in use
	OldDisk    Disaster = "old disk"    // laptops are restored from backups
	Clone      Disaster = "clone"       // laptops' disks are copied, and both books are used
	Deletion   Disaster = "deletion"    // manuscripts are deleted and made again
	Restores   Disaster = "restores"    // backups of any age are restored, and recoveries end at any time
	Rollback   Disaster = "rollback"    // the whole store goes back in time, and nobody says so
	OldLog     Disaster = "one old log" // one of its logs does

	// After this one all is judged as strictly as if nothing had happened. The newest backup is restored, once, and the
	// recovery ends only when every laptop has been back.
	Restore Disaster = "restore"
)

var disasters = []Disaster{
	None, None, None, None, None, None, Retirement, OldDisk, Clone, Deletion, Rollback, OldLog, Restore, Restore, Restore, Restores,
}

func (d Disaster) goesBack() bool {
	return d == Restore || d == Restores || d == Rollback || d == OldLog
}

func disasterOf(seed uint64) Disaster { return disasters[seed%uint64(len(disasters))] }

// A Plant is a bug in a simulated host, for showing that the checks would notice it.
type Plant string

const (
	AckBeforeSync  Plant = "a laptop acknowledges before the fsync"
	NoFencing      Plant = "the store takes a stale owner's append"
	GrantBeforeLog Plant = "a grant is sent before it is logged"
)

// Options are what a seed does not decide.
// Raft and Dense are off by default; their flags in sim_test.go say why, and what they gain.
type Options struct {
	Trace    io.Writer // if set, it is told all that happens
	Plant    Plant
	Disaster Disaster // if set, in place of the seed's
	Raft     bool     // the real store runs, with its own faults, in place of the ideal one; then no disaster goes back in time, unless Disaster is Rollback
	Dense    bool     // backups are restored again and again, among more laptops and more cuts
	Archive  bool     // the cluster has one; total_loss.go says what that makes of the disasters
	Imports  bool     // servers also import
	Cold     bool     // every manuscript is shelved as soon as a laptop is away; with Archive, its pin then goes cold
	Typists  bool     // laptops only type, so that their edits never cross
	Mondays  bool     // with Cold: most laptops stay away until their pins are cold, and return together
	Moves    bool     // writers also move, hide and keep text; TestSeedsWithMoves sets it
}

// A Result is what came of one seed.
type Result struct {
	Err      error
	Disaster Disaster
	Hash     uint64         // of every message and store operation, and its time
	Paths    map[string]int // how often each rare thing happened
	Elapsed  time.Duration  // simulated
}

// A world is one run.
type world struct {
	Options
	clock
	*rand.Rand
	cuts  *rand.Rand // draws how long laptops take over the work of a cut
	hash  *xxhash.Digest
	paths map[string]int

	disaster    Disaster
	config      server.Config
	latency     time.Duration // the usual most for one hop
	luck        luck
	words       bool          // edits keep to whole words, each of which is typed only once
	typed       int           // words so far
	lastFault   time.Duration // when the last of those drawn so far is over
	healed      bool
	backups     []backup // those that are complete, the newest last
	backingUp   bool
	hasBackedUp bool // some backup has begun, so a leaver may have to wait for the next
	forgot      bool // the store has gone back, and nobody has said so
	forgotKey   bool // and so far that it has not even the cluster's key

	bucket     *bucket // nil if there is no archive
	buckets    int     // so far
	restoring  bool    // from when the disks are lost until the archive has been restored
	mustRefuse bool    // meanwhile: they are older than the archive

	// onOldDisks has the sums of the commands in their Raft logs. Some may not have been committed when the disks were copied.
	// Raft commits those by itself, with no owner and no client. A new owner's first record is like none of them.
	onOldDisks map[uint64]bool
	isRefused  bool // the witness has said so, and the operator has yet to act

	recoveryAtLoss uint32           // the id that the store had just after it last went back
	recovery       recovery.Setting // as the last restore set it
	network        network
	store          *cellar
	cluster        *cluster // nil if the cellar itself is the store
	others         []*machine
	servers        []*host
	laptops        []*laptop
	histories      []*history
}

// Run simulates one seed.
func Run(seed uint64, o Options) Result {
	w := newWorld(seed, o)
	err := w.run(func() {
		w.build(verify)
		w.misbehave(w.between(5*time.Second, 25*time.Second))
		w.heal()
	})
	return Result{err, w.disaster, w.hash.Sum64(), w.paths, w.now}
}

func newWorld(seed uint64, o Options) *world {
	w := &world{
		Options: o, Rand: rand.New(rand.NewPCG(seed, 0x57e7)), hash: xxhash.New(), paths: map[string]int{},
		disaster: disasterOf(seed), cuts: rand.New(rand.NewPCG(seed, 0xc07)),
	}
	if o.Archive && w.disaster == OldLog {
		w.disaster = Restore
	}
	if o.Raft && !o.Archive && w.disaster.goesBack() {
		w.disaster = None
	}
	if o.Dense {
		w.disaster = Restores
	}
	if o.Disaster != "" {
		w.disaster = o.Disaster
	}
	return w
}

// run returns the failure or the panic, if any, that ends a story.
func (w *world) run(story func()) (err error) {
	defer w.stopThreads()
	defer func() {
		switch p := recover().(type) {
		case nil:
		case failure:
			err = fmt.Errorf("at %v: %s", w.now, p)
		default:
			err = fmt.Errorf("at %v: panic: %v\n%s", w.now, p, debug.Stack())
		}
	}()
	story()
	return nil
}

// build draws the cluster. Its settings are small, so that cuts, rounds and evictions are frequent.
func (w *world) build(verify func(token string, now time.Time) (auth.Claims, error)) {
	w.latency = oneOf(w, time.Millisecond, 5*time.Millisecond, 30*time.Millisecond)
	w.words = w.disaster != None && w.disaster != Restore || w.chance(0.5)
	w.config = server.Config{
		Partitions:  1 + w.IntN(3),
		Policy:      oneOf(w, text.Pinned, text.Pinned, text.Pinned, text.Settled),
		EraseWithin: w.between(3*time.Second, 12*time.Second),
		Settle:      w.between(200*time.Millisecond, 3*time.Second),
		CutMin:      oneOf(w, 40, 150, 1000),
		Cutters:     1 + w.IntN(2),
		Linger:      oneOf(w, 0, 0, 20*time.Millisecond),
		Verify:      verify,
	}
	if w.Cold {
		w.config.Policy, w.config.ShelveFrom = text.Pinned, 1
	}
	if w.Dense || w.Cold {
		w.config.CutMin, w.config.Settle = 40, w.between(200*time.Millisecond, time.Second)
	}
	servers := oneOf(w, 1, 2, 2, 2, 3, 3, 4)
	w.store = newCellar(w)
	if w.Archive {
		w.bucket = w.newBucket()
	}
	if w.Raft {
		replicas := oneOf(w, 1, 3, 3, 3, 3, 5)
		w.cluster = w.newCluster(replicas+oneOf(w, 0, 0, 0, 1), replicas, w.config.Partitions)
		w.cluster.onCommit, w.cluster.witnessed = w.store.record, w.Archive
		for _, h := range w.cluster.nodes {
			h.start()
		}
	} else {
		w.config.Alone = servers == 1 && w.chance(0.5)
		w.after(0, nil, w.store.replaceLostLeaders)
	}
	books := oneOf(w, 1, 1, 2, 3)
	if w.Dense || w.Mondays {
		books = 1
	}
	for i := range books {
		w.histories = append(w.histories, newHistory(w, fmt.Sprint("book", i)))
	}
	for range servers {
		w.addServer()
	}
	for i := range 2 + w.IntN(4) {
		w.addLaptop(i > 1 && w.chance(0.3)).start()
	}
	for (w.Dense || w.Mondays) && len(w.laptops) < 5 {
		w.addLaptop(false).start()
	}
	w.say(nil, "disaster: %s; %d servers, %d partitions, %d laptops; erase within %v, settle %v, cut at %d bytes, %v",
		w.disaster, servers, w.config.Partitions, len(w.laptops), w.config.EraseWithin, w.config.Settle, w.config.CutMin, w.config.Policy)
}

// A failure is a broken promise.
type failure string

func (w *world) fail(format string, args ...any) {
	w.say(nil, "FAILED: "+format, args...)
	panic(failure(fmt.Sprintf(format, args...)))
}

// say adds a line to the trace.
func (w *world) say(who *machine, format string, args ...any) {
	if w.Trace == nil {
		return
	}
	name := ""
	if who != nil {
		name = who.name
	}
	fmt.Fprintf(w.Trace, "%9.4f %-8s %s\n", w.now.Seconds(), name, fmt.Sprintf(format, args...))
}

// count notes that a rare thing has happened.
func (w *world) count(who *machine, path string) {
	w.paths[path]++
	w.say(who, "%s", path)
}

func (w *world) chance(p float64) bool { return p > 0 && w.Float64() < p }

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.Int64N(int64(most-least)+1))
}

// while returns how long a fault lasts: mostly about as long as a timeout, and sometimes longer than all of them.
func (w *world) while() time.Duration {
	d := w.between(0, oneOf(w, 100*time.Millisecond, time.Second, time.Second, 3*time.Second, 3*time.Second, 15*time.Second))
	w.lastFault = max(w.lastFault, w.now+d)
	return d
}

func oneOf[T any](w *world, options ...T) T { return options[w.IntN(len(options))] }
