package backup

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// A backup is the magic and then frames:
//
//	kind (1 byte) | length (4, little-endian) | payload | SHA-256 of the sum before, and of those three
//
// The sums are chained, so a frame that is changed, missing or from another backup is found before it is used.
var magic = fmt.Sprintf(magicFormat+"\n", wire.Version)

const magicFormat = "stet backup %d"

const (
	frameHeader     = iota + 1 // first: a header, as JSON
	frameLog                   // a setting, or a log that is attached to a manuscript: its kind, name and records
	frameManuscript            // a name, a ledger and a stored log
	frameFailure               // why the backup could not be finished
	frameEnd                   // last; with the number of manuscripts, if the header could only estimate it
	framePadding               // means nothing
	framePast                  // somewhere before a manuscript's frame: its name and its Past, if it has one
	frameHistory               // likewise its History; formats up to 6 have that only if it is kept
)

const maxFrame = 1 << 31

// ErrDamaged is wrapped by the error for a backup that is not as it was written.
var ErrDamaged = errors.New("the backup is damaged or incomplete")

// A chain is the checksum of every frame so far.
type chain [sha256.Size]byte

func (c *chain) add(head, payload []byte) {
	h := sha256.New()
	h.Write(c[:])
	h.Write(head)
	h.Write(payload)
	h.Sum(c[:0])
}

type writer struct {
	mu  sync.Mutex
	out *bufio.Writer
	sum chain
}

func (w *writer) frame(kind byte, payload []byte) error {
	if uint64(len(payload)) > maxFrame {
		return fmt.Errorf("%d bytes are too many for one frame", len(payload))
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	head := binary.LittleEndian.AppendUint32([]byte{kind}, uint32(len(payload)))
	w.sum.add(head, payload)
	w.out.Write(head)
	w.out.Write(payload)
	_, err := w.out.Write(w.sum[:])
	return err
}

type reader struct {
	in     *bufio.Reader
	sum    chain
	offset int64
}

func (r *reader) read(n int64) ([]byte, error) {
	var b bytes.Buffer // it grows only as bytes arrive, so a damaged length costs nothing
	got, err := io.CopyN(&b, r.in, n)
	r.offset += got
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		err = fmt.Errorf("%w: it ends early, after %d bytes", ErrDamaged, r.offset)
	}
	return b.Bytes(), err
}

func (r *reader) frame() (kind byte, payload []byte, err error) {
	start := r.offset
	head, err := r.read(5)
	if err != nil {
		return 0, nil, err
	}
	n := int64(binary.LittleEndian.Uint32(head[1:]))
	body, err := r.read(n + sha256.Size)
	if err != nil {
		return 0, nil, err
	}
	r.sum.add(head, body[:n])
	if r.sum != chain(body[n:]) {
		return 0, nil, fmt.Errorf("%w: the frame at byte %d has a wrong checksum", ErrDamaged, start)
	}
	return head[0], body[:n], nil
}

// A Log is a copy of a setting, or of a log that is attached to a manuscript, such as an image.
type Log struct {
	store.Log
	Records [][]byte
}

func (l Log) encode() []byte {
	w := wire.Writer{byte(l.Kind)}
	w.Text(l.Name)
	for _, data := range l.Records {
		w.Bytes(data)
	}
	return w
}

func decodeLog(payload []byte) (l Log, err error) {
	r := wire.Reader{Rest: payload}
	l.Kind, l.Name = store.Kind(r.Byte()), r.Text()
	r.Require(l.Kind >= store.Setting && l.Kind < store.Kinds)
	for len(r.Rest) > 0 && r.Err == nil {
		l.Records = append(l.Records, r.Bytes())
	}
	if r.Err != nil {
		return l, fmt.Errorf("%w: %w", ErrDamaged, r.Err)
	}
	return l, nil
}

func encodeManuscript(c catalog.Copy) []byte {
	var w wire.Writer
	w.Text(c.Name)
	w.Bytes(c.Ledger.Encode())
	w.Raw(c.StoredLog.Encode())
	return w
}

// manuscript writes a manuscript's frames.
func (w *writer) manuscript(c catalog.Copy) error {
	if !c.Past.IsEmpty() {
		var payload wire.Writer
		payload.Text(c.Name)
		c.Past.Write(&payload)
		if err := w.frame(framePast, payload); err != nil {
			return err
		}
	}
	if c.IsKept || len(c.Dates) > 0 {
		var payload wire.Writer
		payload.Text(c.Name)
		c.History.Write(&payload)
		if err := w.frame(frameHistory, payload); err != nil {
			return err
		}
	}
	return w.frame(frameManuscript, encodeManuscript(c))
}

// nameIn returns the name that starts the payload of a frameManuscript, or of a frame that goes with one.
func nameIn(payload []byte) string { return (&wire.Reader{Rest: payload}).Text() }

// decodeManuscript takes the payloads of a frameManuscript, and of its framePast and its frameHistory or nil.
func decodeManuscript(payload, past, history []byte) (c catalog.Copy, err error) {
	r := wire.Reader{Rest: payload}
	c.Name = r.Text()
	if c.Ledger, err = manuscriptlog.DecodeLedger(r.Bytes()); err == nil {
		c.StoredLog, err = manuscriptlog.DecodeStoredLog(r.Rest)
	}
	if err == nil && past != nil {
		r = wire.Reader{Rest: past}
		r.Text()
		c.Past = manuscriptlog.ReadPast(&r)
		err = r.Done()
	}
	if err == nil && history != nil {
		r = wire.Reader{Rest: history}
		r.Text()
		c.History = catalog.ReadHistory(&r)
		err = r.Done()
	}
	if err = errors.Join(err, protocol.CheckName(c.Name)); err != nil {
		return c, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return c, nil
}
