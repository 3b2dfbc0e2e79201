package protocol

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/wire"
)

// A restore brings back the pins of laptops that have left since the backup, and only they can tell the service so. A laptop
// therefore keeps a note of each Departure, and sends it again during and after each recovery:
//
//	laptop                            server
//	Farewell without a note        →
//	                               ←  Farewell with the cluster's Epoch
//	Farewell with a note, for each →  has the owner release the pin
//	that is from another epoch     ←  Farewell with the note, now sealed
//
// A Farewell is the Data of a ping or a pong, which release 1.0 ignores.
type Farewell struct {
	Laptop uint64 // the id under which it has left; the answer repeats it
	Epoch  uint64 // changes whenever a recovery begins or ends, and is never 0
	Note   []byte // a Departure; only the cluster can read a sealed one, so the laptop keeps no manuscript's name
}

// Write appends the farewell to w.
func (f Farewell) Write(w *wire.Writer) {
	w.Uint(f.Laptop)
	w.Uint(f.Epoch)
	w.Bytes(f.Note)
}

// ReadFarewell reads what Write wrote. The note shares r's bytes.
func ReadFarewell(r *wire.Reader) Farewell { return Farewell{r.Uint(), r.Uint(), r.Bytes()} }

// Frame returns a ping or a pong that carries the farewell.
func (f Farewell) Frame(kind FrameKind) Frame {
	var w wire.Writer
	f.Write(&w)
	return Frame{Kind: kind, Data: w}
}

// DecodeFarewell reads the Data of such a frame.
func DecodeFarewell(data []byte) (Farewell, error) {
	const longestNote = 4 << 10
	r := wire.Reader{Rest: data}
	f := ReadFarewell(&r)
	r.Require(len(f.Note) <= longestNote)
	return f, r.Done()
}

// A Departure says that a laptop has left a manuscript.
type Departure struct {
	Manuscript string
	Key        Key                 // shows that it is the laptop's own word
	Ask        uint64              // the number of its last ask; a later one is from a copy of its disk, which has stayed
	At         manuscriptlog.Place // where it left, or zero

	// Vouched is the cluster's word that the note has come with a token that could take a pin. Only a sealed note says so.
	Vouched bool
}

// The first byte of a note.
const (
	plainNote = iota
	sealedNote
	vouchedNote // in place of plainNote, within a sealed one
)

// Note returns the departure as a laptop first notes it.
func (d Departure) Note() []byte {
	w := wire.Writer{plainNote}
	w.Text(d.Manuscript)
	w.Raw(d.Key[:])
	w.Uint(d.Ask)
	if d.At != (manuscriptlog.Place{}) {
		d.At.Write(&w)
	}
	return w
}

// Seal returns a note that only the cluster can read. Its nonce is a MAC of its content, so no two notes share one.
func (d Departure) Seal(clusterKey []byte) []byte {
	aead, plain := noteCipher(clusterKey), d.Note()
	if d.Vouched {
		plain[0] = vouchedNote
	}
	nonce := noteMAC(clusterKey, plain)[:aead.NonceSize()]
	return aead.Seal(append([]byte{sealedNote}, nonce...), nonce, plain, nil)
}

// OpenNote reads a note of either kind. It is not ok if that is malformed, or another cluster has sealed it.
func OpenNote(clusterKey, note []byte) (d Departure, ok bool) {
	if aead := noteCipher(clusterKey); len(note) > aead.NonceSize() && note[0] == sealedNote {
		nonce, sealed := note[1:][:aead.NonceSize()], note[1+aead.NonceSize():]
		note, _ = aead.Open(nil, nonce, sealed, nil)
		if d.Vouched = len(note) > 0 && note[0] == vouchedNote; d.Vouched {
			note[0] = plainNote
		}
	}
	r := wire.Reader{Rest: note}
	r.Require(r.Byte() == plainNote)
	d.Manuscript = r.Text()
	copy(d.Key[:], r.Raw(len(d.Key)))
	d.Ask = r.Upto(manuscriptlog.MaxNumber)
	if r.More() {
		d.At = manuscriptlog.ReadPlace(&r)
	}
	return d, r.Done() == nil && CheckName(d.Manuscript) == nil
}

func noteCipher(clusterKey []byte) cipher.AEAD {
	block, _ := aes.NewCipher(noteMAC(clusterKey, nil)) // these fail only for a key or a block of the wrong length
	aead, _ := cipher.NewGCM(block)
	return aead
}

// noteMAC starts with a byte that no name has, since the manuscripts' keys derive from their names in the same way.
func noteMAC(clusterKey, content []byte) []byte {
	mac := hmac.New(sha256.New, clusterKey)
	mac.Write([]byte{0})
	mac.Write(content)
	return mac.Sum(nil)
}
