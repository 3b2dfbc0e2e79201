package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"

	"github.com/stetsync/stet/internal/compress"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// A ref names a pack or a chapter. It has a hash of the object, so an upload that is repeated or late changes nothing.
type ref struct {
	pass uint64 // the first whose manifest could have it
	sum  [16]byte
}

func refOf(pass uint64, object []byte) ref {
	sum := sha256.Sum256(object)
	return ref{pass, [16]byte(sum[:])}
}

func (r ref) String() string { return fmt.Sprintf(passFormat+"-%x", r.pass, r.sum) }

func (r ref) write(w *wire.Writer) {
	w.Uint(r.pass)
	w.Raw(r.sum[:])
}

func readRef(r *wire.Reader) ref {
	read := ref{pass: r.Uint()}
	copy(read.sum[:], r.Raw(len(read.sum)))
	return read
}

// fetch returns an object that is as it was written.
func (p place) fetch(ctx context.Context, objects Objects, r ref) ([]byte, error) {
	name := p.packs() + r.String()
	data, err := objects.Get(ctx, name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, missing(name)
	case err != nil:
		return nil, fmt.Errorf("%s: %w", name, err)
	case refOf(r.pass, data) != r:
		return nil, unreadable(name, nil)
	}
	return data, nil
}

// A pack is an object that holds the records of some extents, one after another.
type pack struct {
	ref
	extents []extent
}

// An extent is some consecutive records of one log. It may have none, and tell only of a trim. Those of a log may overlap.
type extent struct {
	store.Log
	keep     uint64 // the log's records before this one have been discarded, in whichever pack they are
	from, to uint64 // its records' numbers, with to left out
	wordless bool   // they are of a partition's log, and hold no entry; so they are no reason to upload or to erase anything
}

func countExtents(packs []pack) (n int) {
	for _, p := range packs {
		n += len(p.extents)
	}
	return n
}

// encodeIndex returns a chapter, or the recent part of a manifest.
func encodeIndex(packs []pack, key indexKey) []byte {
	var w wire.Writer
	w.Int(len(packs))
	for _, p := range packs {
		p.write(&w)
		w.Int(len(p.extents))
		for _, e := range p.extents {
			w.Byte(byte(e.Kind))
			w.Text(e.Name)
			w.Uint(e.keep)
			w.Uint(e.from)
			w.Uint(e.to - e.from)
			w.Bool(e.wordless)
		}
	}
	return key.encrypt(wrap(w, true))
}

func decodeIndex(data []byte, key indexKey) ([]pack, error) {
	data, err := key.decrypt(data)
	if err == nil {
		data, err = unwrap(data)
	}
	if err != nil {
		return nil, err
	}
	r := &wire.Reader{Rest: data}
	readExtent := func() extent {
		e := extent{Log: store.Log{Kind: store.Kind(r.Byte()), Name: r.Text()}, keep: r.Uint(), from: r.Upto(1 << 62)}
		e.to, e.wordless = e.from+r.Upto(maxBody), r.Bool()
		r.Require(e.Check() == nil)
		return e
	}
	packs := wire.List(r, func() pack { return pack{readRef(r), wire.List(r, readExtent)} })
	return packs, r.Done()
}

// decodePack returns the records of each of a pack's extents. Of their positions they have only the numbers.
func decodePack(data []byte, extents []extent) ([][]store.Record, error) {
	body, err := unwrap(data)
	if err != nil {
		return nil, err
	}
	r := &wire.Reader{Rest: body}
	records := make([][]store.Record, len(extents))
	for i, e := range extents {
		for number := e.from; number < e.to && r.Err == nil; number++ {
			records[i] = append(records[i], store.Record{Pos: store.Pos{Number: number}, Data: r.Bytes()})
		}
	}
	return records, r.Done()
}

// maxBody is far more than any pack or chapter holds.
const maxBody = 64 << 20

// wrap puts the format before a body, and compresses that if it is likely to pay.
func wrap(body []byte, compressible bool) []byte {
	stored, codec := body, compress.Stored
	if compressible {
		stored, codec = compress.Quickly(nil, body)
	}
	w := append(make(wire.Writer, 0, len(stored)+8), wire.Version, byte(codec))
	w.Int(len(body))
	w.Raw(stored)
	return w
}

func unwrap(data []byte) ([]byte, error) {
	r := wire.Reader{Rest: data}
	if err := r.Version(); err != nil {
		return nil, err
	}
	codec, size := r.Upto(compress.Zstandard), r.Upto(maxBody)
	if r.Err != nil {
		return nil, r.Err
	}
	return compress.Expand(r.Rest, int(codec), int(size))
}

// readChapter returns the packs that a chapter lists. It downloads that only if contents lacks it, and then adds it there.
func (p place) readChapter(ctx context.Context, objects Objects, name ref, key indexKey, contents map[ref][]byte) ([]pack, error) {
	if contents[name] == nil {
		object, err := p.fetch(ctx, objects, name)
		if err != nil {
			return nil, err
		}
		contents[name] = object
	}
	packs, err := decodeIndex(contents[name], key)
	if err != nil {
		return nil, unreadable(p.packs()+name.String(), err)
	}
	return packs, nil
}
