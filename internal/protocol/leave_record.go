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
// therefore keeps a record of each Departure, and sends it again during and after each recovery:
//
//	laptop                               server
//	LeaveRecord without a body        →
//	                                  ←  LeaveRecord with the cluster's Epoch
//	LeaveRecord with a body, for each →  has the owner release the pin
//	that is from another epoch        ←  LeaveRecord with the body, now sealed
//
// A LeaveRecord is the Data of a FrameLeaveRecord.
type LeaveRecord struct {
	Laptop uint64 // the id under which it has left; the answer repeats it
	Epoch  uint64 // changes whenever a recovery begins or ends, and is never 0
	Body   []byte // a Departure; only the cluster can read a sealed one, so the laptop keeps no manuscript's name
}

// Write appends the leave record to w.
func (f LeaveRecord) Write(w *wire.Writer) {
	w.Uint(f.Laptop)
	w.Uint(f.Epoch)
	w.Bytes(f.Body)
}

// ReadLeaveRecord reads what Write wrote. The body shares r's bytes.
func ReadLeaveRecord(r *wire.Reader) LeaveRecord { return LeaveRecord{r.Uint(), r.Uint(), r.Bytes()} }

// Frame returns the frame that carries the leave record.
func (f LeaveRecord) Frame() Frame {
	var w wire.Writer
	f.Write(&w)
	return Frame{Kind: FrameLeaveRecord, Data: w}
}

// DecodeLeaveRecord reads the Data of such a frame.
func DecodeLeaveRecord(data []byte) (LeaveRecord, error) {
	const longestBody = 4 << 10
	r := wire.Reader{Rest: data}
	f := ReadLeaveRecord(&r)
	r.Require(len(f.Body) <= longestBody)
	return f, r.Done()
}

// A Departure says that a laptop has left a manuscript.
type Departure struct {
	Manuscript string
	Key        Key                 // shows that it is the laptop's own word
	Ask        uint64              // the number of its last ask; a later one is from a copy of its disk, which has stayed
	At         manuscriptlog.Place // where it left, or zero

	// Vouched is the cluster's word that the body has come with a token that could take a pin. Only a sealed body says so.
	Vouched bool
}

// The first byte of a body.
const (
	plainBody = iota
	sealedBody
	vouchedBody // in place of plainNote, within a sealed one
)

// Encode returns the departure as a laptop first writes it.
func (d Departure) Encode() []byte {
	w := wire.Writer{plainBody}
	w.Text(d.Manuscript)
	w.Raw(d.Key[:])
	w.Uint(d.Ask)
	if d.At != (manuscriptlog.Place{}) {
		d.At.Write(&w)
	}
	return w
}

// Seal returns a body that only the cluster can read. Its nonce is a MAC of its content, so no two bodies share one.
func (d Departure) Seal(clusterKey []byte) []byte {
	aead, plain := bodyCipher(clusterKey), d.Encode()
	if d.Vouched {
		plain[0] = vouchedBody
	}
	nonce := bodyMAC(clusterKey, plain)[:aead.NonceSize()]
	return aead.Seal(append([]byte{sealedBody}, nonce...), nonce, plain, nil)
}

// OpenDeparture reads a body of either kind. It is not ok if that is malformed, or another cluster has sealed it.
func OpenDeparture(clusterKey, body []byte) (d Departure, ok bool) {
	if aead := bodyCipher(clusterKey); len(body) > aead.NonceSize() && body[0] == sealedBody {
		nonce, sealed := body[1:][:aead.NonceSize()], body[1+aead.NonceSize():]
		body, _ = aead.Open(nil, nonce, sealed, nil)
		if d.Vouched = len(body) > 0 && body[0] == vouchedBody; d.Vouched {
			body[0] = plainBody
		}
	}
	r := wire.Reader{Rest: body}
	r.Require(r.Byte() == plainBody)
	d.Manuscript = r.Text()
	copy(d.Key[:], r.Raw(len(d.Key)))
	d.Ask = r.Upto(manuscriptlog.MaxNumber)
	if r.More() {
		d.At = manuscriptlog.ReadPlace(&r)
	}
	return d, r.Done() == nil && CheckName(d.Manuscript) == nil
}

func bodyCipher(clusterKey []byte) cipher.AEAD {
	block, _ := aes.NewCipher(bodyMAC(clusterKey, nil)) // these fail only for a key or a block of the wrong length
	aead, _ := cipher.NewGCM(block)
	return aead
}

// bodyMAC starts with a byte that no name has, since the manuscripts' keys derive from their names in the same way.
func bodyMAC(clusterKey, content []byte) []byte {
	mac := hmac.New(sha256.New, clusterKey)
	mac.Write([]byte{0})
	mac.Write(content)
	return mac.Sum(nil)
}
