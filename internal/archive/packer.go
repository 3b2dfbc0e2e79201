package archive

import (
	"slices"
	"sync"

	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// Small extents share a pack, which saves requests. But when any of them is discarded, the others must be uploaded again. So a
// shared pack is small, and an extent that is worth a request has a pack to itself. Images come many at a time, and are seldom discarded.
const (
	aloneBytes    = 64 << 10
	sharedBytes   = 256 << 10
	sharedExtents = 256
)

// queuedBytes is how much may wait to be uploaded. So an ordinary pass has read everything before it uploads anything, and a
// slow archive does not let a trim overtake it.
const queuedBytes = 4 << 20

// A packer makes packs of records, and uploads them. Whatever it has been given it keeps until that has succeeded, so its
// callers stop at the first error. Any goroutine may call add.
type packer struct {
	s     *shipper
	place place
	pass  uint64

	mu       sync.Mutex
	open     load   // the shared pack that is being filled
	queue    []load // full ones
	queued   int    // their bytes
	uploaded []pack
}

// A load is what a pack is made of.
type load struct {
	extents []extent
	body    wire.Writer
}

func (l *load) add(e extent, records []store.Record) {
	l.extents = append(l.extents, e)
	for _, r := range records {
		l.body.Bytes(r.Data)
	}
}

// size is about the memory that it takes.
func (l *load) size() int { return len(l.body) + 64*len(l.extents) }

func sizeOf(records []store.Record) (bytes int) {
	for _, r := range records {
		bytes += len(r.Data)
	}
	return bytes
}

func (p *packer) add(e extent, records []store.Record) error {
	p.mu.Lock()
	if size := sizeOf(records); size >= sharedBytes || size >= aloneBytes && e.Kind != store.Image {
		alone := load{body: make(wire.Writer, 0, size+4*len(records))}
		alone.add(e, records)
		p.enqueue(&alone)
	} else if p.open.add(e, records); len(p.open.body) >= sharedBytes || len(p.open.extents) >= sharedExtents {
		p.enqueue(&p.open)
	}
	p.mu.Unlock()
	return p.uploadBeyond(queuedBytes)
}

func (p *packer) holdsAny() bool { return len(p.open.extents)+len(p.queue)+len(p.uploaded) > 0 }

// absorb takes over all that another packer has.
func (p *packer) absorb(other *packer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	other.enqueue(&other.open)
	p.queue, p.queued, p.uploaded = append(p.queue, other.queue...), p.queued+other.queued, append(p.uploaded, other.uploaded...)
}

// enqueue moves a load to the queue.
func (p *packer) enqueue(l *load) {
	if len(l.extents) > 0 {
		p.queue, p.queued, *l = append(p.queue, *l), p.queued+l.size(), load{}
	}
}

// uploadBeyond uploads packs until no more than so many bytes are queued.
func (p *packer) uploadBeyond(bytes int) error {
	for {
		p.mu.Lock()
		if p.queued <= bytes {
			p.mu.Unlock()
			return nil
		}
		next := p.queue[0]
		p.queue, p.queued = slices.Delete(p.queue, 0, 1), p.queued-next.size()
		p.mu.Unlock()
		if err := p.upload(next); err != nil {
			return err
		}
	}
}

func (p *packer) upload(l load) error {
	// Snapshots, versions and images that are large enough to be alone have been compressed already.
	object, err := p.s.encrypt(wrap(l.body, len(l.extents) > 1 || l.extents[0].Kind == store.Partition))
	var name ref
	if err == nil {
		name, err = p.putNamed(object)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if err != nil {
		p.enqueue(&l)
		return err
	}
	p.uploaded = append(p.uploaded, pack{name, l.extents})
	return nil
}

// putNamed uploads a pack or a chapter.
func (p *packer) putNamed(object []byte) (ref, error) {
	name := refOf(p.pass, object)
	return name, p.s.put(p.place.packs()+name.String(), object)
}

// uploadFull uploads the packs that are queued.
func (p *packer) uploadFull() error {
	return p.s.each(min(len(p.queue), copiers), copiers, func(int) error { return p.uploadBeyond(0) })
}

// flush uploads all that is left, and returns the packs since it last succeeded.
func (p *packer) flush() (packs []pack, _ error) {
	p.enqueue(&p.open)
	if err := p.uploadFull(); err != nil {
		return nil, err
	}
	packs, p.uploaded = p.uploaded, nil
	return packs, nil
}

// putChapters uploads a part of the index, and adds the chapters' bytes to contents.
func (p *packer) putChapters(packs []pack, key indexKey, contents map[ref][]byte) (chapters []ref, _ error) {
	for len(packs) > 0 {
		n := 0
		for extents := 0; n < len(packs) && extents < chapterExtents; n++ {
			extents += len(packs[n].extents)
		}
		object := encodeIndex(packs[:n], key)
		name, err := p.putNamed(object)
		if err != nil {
			return nil, err
		}
		chapters, contents[name], packs = append(chapters, name), object, packs[n:]
	}
	return chapters, nil
}
