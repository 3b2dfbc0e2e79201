package raftstore

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// A summary is all that the state machine needs of a live entry.
type summary struct {
	index  uint64
	op     byte
	log    store.Log
	after  uint64 // the number of the command's pos
	number uint64 // the command's
	sum    uint64 // of the command
	size   int    // of its data
}

func summarize(index uint64, c command, sum uint64) summary {
	return summary{index, c.op, c.log, c.pos.Number, c.number, sum, len(c.data)}
}

// digest returns the entry's share of its group's. A trim has none, since releases up to 1.1 kept no trims.
func (s summary) digest() uint64 {
	if s.op == opTrim {
		return 0
	}
	return s.sum ^ s.index
}

// A directory has the summaries of the entries at and below a group's base, in order. It is stored with each move of the base,
// so that a start reads about 15 bytes and a name for each record, and no data.
//
// The entries remain the truth. If the directory does not match the base's digest, it is made again from them. That is also how
// a disk of an earlier release gets one, however often that start is interrupted.
type directory []directoryPage

// A directoryPage covers entriesPerPage indexes, and is one value on the disk. It stays encoded, and is never changed in place.
type directoryPage struct {
	number    uint64
	summaries []byte
}

const entriesPerPage = 64

func pageKey(group int, number uint64) []byte {
	return binary.BigEndian.AppendUint64(key(group, tagDirectory), number)
}

func (p *directoryPage) add(s summary) {
	w := append(wire.Writer(p.summaries), byte(s.index%entriesPerPage), s.op, byte(s.log.Kind))
	w.Text(s.log.Name)
	w.Uint(s.after)
	w.Uint(s.number)
	w.Fixed(s.sum)
	w.Int(s.size)
	p.summaries = w
}

// all ends early if the page is damaged, which the digest then shows.
func (p directoryPage) all(yield func(summary) bool) {
	for r := (wire.Reader{Rest: p.summaries}); r.More(); {
		s := summary{index: p.number*entriesPerPage + uint64(r.Byte()), op: r.Byte(), log: store.Log{Kind: store.Kind(r.Byte()), Name: r.Text()}}
		s.after, s.number, s.sum, s.size = r.Uint(), r.Uint(), r.Fixed(), r.Int()
		if r.Err != nil || !yield(s) {
			return
		}
	}
}

// find returns the place of the first page that covers an index or a later one.
func (d directory) find(index uint64) (place int, covers bool) {
	return slices.BinarySearchFunc(d, index/entriesPerPage, func(p directoryPage, number uint64) int { return cmp.Compare(p.number, number) })
}

func (d directory) after(index uint64) iter.Seq[summary] {
	return func(yield func(summary) bool) {
		first, _ := d.find(index)
		for _, p := range d[first:] {
			for s := range p.all {
				if s.index > index && !yield(s) {
					return
				}
			}
		}
	}
}

// add takes a summary that is later than all the others.
func (d *directory) add(s summary) {
	if number := s.index / entriesPerPage; len(*d) == 0 || (*d)[len(*d)-1].number != number {
		*d = append(*d, directoryPage{number: number})
	}
	(*d)[len(*d)-1].add(s)
}

// advance takes in the steps that a group's base passes, and returns the changes that store the result.
func (d *directory) advance(group int, passed []step) (changes []Change) {
	var touched []uint64
	needless := map[uint64]bool{}
	for _, s := range passed {
		if s.live.index != 0 {
			d.add(s.live)
			touched = append(touched, s.live.index/entriesPerPage)
		}
		for _, index := range s.garbage {
			needless[index] = true
			touched = append(touched, index/entriesPerPage)
		}
	}
	slices.Sort(touched)
	firstEmpty := len(*d)
	for _, number := range slices.Compact(touched) {
		place, exists := d.find(number * entriesPerPage)
		if !exists {
			continue
		}
		kept := directoryPage{number: number}
		for s := range (*d)[place].all {
			if !needless[s.index] {
				kept.add(s)
			}
		}
		if kept.summaries = slices.Clone(kept.summaries); kept.summaries == nil {
			firstEmpty = min(firstEmpty, place)
		}
		(*d)[place] = kept
		changes = append(changes, Change{Key: pageKey(group, number), Value: kept.summaries})
	}
	rest := slices.DeleteFunc((*d)[firstEmpty:], func(p directoryPage) bool { return p.summaries == nil })
	*d = (*d)[:firstEmpty+len(rest)]
	return changes
}

// A contents is what a group holds at its base, as it is put together from a disk or from another node.
type contents struct {
	logs      *logs
	directory directory
}

func noContents() contents { return contents{logs: newLogs()} }

// restore adds a stored entry. Afterwards, the digest tells whether they were the right ones.
func (c *contents) restore(index uint64, stored []byte) error {
	command, sum, err := readRecord(stored)
	if err == nil {
		s := summarize(index, command, sum)
		c.logs.add(s)
		c.directory.add(s)
	}
	return err
}

// readDirectory returns a group's contents according to its directory. For a mere check, most logs count only in the digest.
func readDirectory(v View, group int, checking bool) (contents, error) {
	c := noContents()
	err := v.Scan(key(group, tagDirectory), key(group, tagDirectory+1), func(key, stored []byte) bool {
		p := directoryPage{indexOf(key), slices.Clip(stored)}
		c.directory = append(c.directory, p)
		for s := range p.all {
			if checking && s.log != layoutLog {
				c.logs.digest += s.digest()
			} else {
				c.logs.add(s)
			}
		}
		return true
	})
	return c, err
}

// readEntries returns a group's contents according to its entries, which takes reading them all.
func readEntries(v View, group int, base snapshotMeta) (contents, error) {
	c, sound := noContents(), true
	err := v.Scan(entryKey(group, base.generation, 0), entryKey(group, base.generation, base.index+1), func(key, stored []byte) bool {
		sound = c.restore(indexOf(key), stored) == nil
		return sound
	})
	if err == nil && (!sound || c.logs.digest != base.digest) {
		err = errLacksEntries(group)
	}
	return c, err
}

// saveDirectory replaces the one on the disk.
func (g *replica) saveDirectory() {
	g.queue.put(Change{Key: key(g.group, tagDirectory), End: key(g.group, tagDirectory+1)})
	for _, p := range g.directory {
		g.queue.put(Change{Key: pageKey(g.group, p.number), Value: p.summaries})
	}
}
