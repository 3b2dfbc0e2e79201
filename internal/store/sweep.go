package store

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"time"
)

// The sweep interval is six rounds. Garbage is covered by a checkpoint within one. A block that holds some is
// rewritten in the first round after it is three rounds old, and a round's rewrites are spread over that round.
// Waiting that long lets most blocks of the partition logs die whole, and each rewrite drop more.
const (
	roundsPerSweep = 6
	roundsToRipen  = 3
)

func (r *replica) sweepForever() error {
	ctx, round := r.engine.ctx, r.engine.node.cfg.Sweep/roundsPerSweep
	for next := time.Now().Add(round); sleep(ctx, time.Until(next)); {
		next = time.Now().Add(round)
		if !r.sound.Load() {
			continue
		}
		r.checkpoint()
		// After a crash NATS winds the stream back to its last snapshot, so that must come after the checkpoint.
		var all []garbage
		r.view(func(x *index) { all = x.removable() })
		done, err := r.sweepRaftLog()
		if done {
			err = r.sweepBlocks(all, round)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkpoint has the leader announce its digest, if that lets more garbage go. A failure waits for the next round.
func (r *replica) checkpoint() {
	var message []byte
	r.view(func(x *index) {
		if x.lastDeath > x.checkpoint.number {
			message = encode(verbCheckpoint, "", x.seq, x.digest, nil)
		}
	})
	if message != nil && (r.raft == nil || r.raft.Leader()) {
		r.commit(r.engine.ctx, message)
	}
}

// sweepRaftLog drops the Raft log's copies of messages. A snapshot deletes only whole blocks of it, so the block
// being written is sealed, to go by the next round.
func (r *replica) sweepRaftLog() (done bool, err error) {
	if r.raft == nil {
		return true, nil
	}
	if entries, _ := r.raft.Size(); entries == 0 {
		return true, nil
	}
	wal, err := walOf(r.raft)
	if err != nil {
		return false, err
	}
	if blocks := wal.blocks(); len(blocks) > 0 && blocks[len(blocks)-1].msgs > 0 {
		if err := wal.seal(blocks[len(blocks)-1].msgBlock); err != nil {
			return false, err
		}
	}
	// The snapshot syncs the stream with appends held up, so leave it little to sync.
	if err := r.store.FlushAllPending(); err != nil {
		return false, err
	}
	if err := r.engine.server.JetStreamSnapshotStream(account, r.kind.String()); err != nil {
		r.engine.node.log.Debug("no snapshot this round", "kind", r.kind, "error", err) // as while a peer catches up
		return false, nil
	}
	return true, nil
}

// syncAhead syncs the stream's files a little at a time. Otherwise NATS syncs 8 MB at once, with appends held up.
func (r *replica) syncAhead() {
	for synced := uint64(0); nap(r.engine.ctx); {
		if _, size := r.raft.Size(); size < synced || size > synced+blockSize {
			r.store.FlushAllPending() // an error stays with the store, and stops the next write
			synced = size
		}
	}
}

// freeRaftBlocks keeps the Raft log's files open until NATS has deleted them. It deletes them with appends held up,
// and the slow part of that, freeing their space, is so left to the closing here.
func (r *replica) freeRaftBlocks() {
	open := map[string]*os.File{}
	for more := runtime.GOOS != "windows"; more; {
		var files []blockFile
		if more = sleep(r.engine.ctx, 4*beat); more {
			files, _ = blockFiles(r.engine.node.disk.groupDir(r.raft.Group()))
		}
		old := open
		open = map[string]*os.File{}
		for _, b := range files[:min(len(files), 16)] {
			if f, err := os.Open(b.path); err == nil {
				open[b.path] = f
			}
		}
		for _, f := range old {
			f.Close()
		}
	}
}

// sweepBlocks removes ripe garbage from the stream's files, taking about one round.
func (r *replica) sweepBlocks(all []garbage, round time.Duration) error {
	ripe := r.now() - roundsToRipen*round
	slices.SortFunc(all, func(a, b garbage) int { return cmp.Compare(a.seq, b.seq) })
	type job struct {
		block
		garbage []garbage
	}
	var jobs []job
	for _, b := range r.files.blocks() {
		n, bytes, due := 0, uint64(0), b.live < b.size // catching up leaves dead bytes that we never saw
		for ; n < len(all) && all[n].seq <= b.lastSeq; n++ {
			bytes += uint64(all[n].size)
			due = due || all[n].since <= ripe
		}
		if due || n > 0 && (uint64(n) >= b.msgs || r.kind != Partition && 2*bytes > b.size) {
			jobs = append(jobs, job{b, all[:n]})
		}
		all = all[n:]
	}
	start := time.Now()
	for i, j := range jobs {
		gap := min(round*9/10/time.Duration(len(jobs)), 50*time.Millisecond)
		if !sleep(r.engine.ctx, time.Until(start.Add(time.Duration(i)*gap))) || !r.sound.Load() {
			return nil
		}
		if err := r.sweepBlock(j.msgBlock, j.garbage); err != nil {
			return err
		}
		r.view(func(x *index) {
			for _, g := range j.garbage {
				delete(x.garbage, g.seq)
			}
		})
	}
	return nil
}

func (r *replica) sweepBlock(mb msgBlock, all []garbage) error {
	if err := r.files.seal(mb); err != nil {
		return err
	}
	for _, g := range all {
		if err := r.files.remove(g.seq); err != nil {
			return err
		}
	}
	return r.files.compact(mb)
}

// scrubRate is how many bytes a second the scrub reads.
const scrubRate = 16 << 20

// scrub reads every block from the disk, over and over, with a sweep interval's rest between passes.
func (e *engine) scrub() {
	for sleep(e.ctx, e.node.cfg.Sweep) {
		if !e.ready() {
			continue
		}
		groups, _ := e.node.disk.groups()
		for _, g := range groups {
			e.scrubDir(e.node.disk.groupDir(g), func(uint64, []byte) {})
		}
		for k := range e.replicas {
			e.replicas[k].Load().scrub()
		}
		e.node.scrubs.Add(1)
	}
}

// scrub checks the stream's files, and that no live message has gone from them.
func (r *replica) scrub() {
	var live []header
	r.view(func(x *index) { live = x.live() })
	var found []uint64
	r.engine.scrubDir(r.engine.node.disk.streamDir(r.kind), func(seq uint64, _ []byte) { found = append(found, seq) })
	slices.Sort(found)
	for _, h := range live {
		if _, ok := slices.BinarySearch(found, h.seq); !ok && r.engine.ctx.Err() == nil {
			stillLive := false
			if r.view(func(x *index) { stillLive = x.isLive(h) }); stillLive {
				r.load(r.engine.ctx, h) // it may only have been waiting to be written
			}
		}
	}
}

func (e *engine) scrubDir(dir string, visit func(seq uint64, body []byte)) {
	files, _ := blockFiles(dir)
	for _, f := range files {
		sound, err := f.scan(visit)
		// The engine may be in the middle of writing the file, or of cutting it short. Damage stays where it is.
		for tries := 0; err == errTorn || errors.Is(err, ErrDamaged); tries++ {
			if tries == 30 || tries > 0 && err != errTorn {
				e.node.foundDamage(fmt.Errorf("%w at byte %d of %s", ErrDamaged, sound, f.path))
				break
			}
			was := sound
			if !sleep(e.ctx, 100*time.Millisecond) {
				return
			}
			if sound, err = f.scan(visit); sound != was {
				break
			}
		}
		if !sleep(e.ctx, time.Duration(sound)*time.Second/scrubRate) {
			return
		}
	}
}
