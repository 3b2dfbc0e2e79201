package server

import "github.com/stetsync/stet/internal/wire"

// A link joins a relay to one partition's owner. Its messages hold frames: a kind, a number, and bytes.
const (
	// From the relay. The number is a session's, except in the first.
	linkHello = iota // the number is the partition, and the bytes the link's version
	linkOpen         // what the laptop may do, its token's subject and name, the manuscript, whether it has no limits, and whether it is outside the API
	linkCall         // an operator's request, answered by one linkData
	linkPing

	// From either.
	linkData  // a protocol message
	linkClose // from the owner, with a refusal; from the relay, with nothing

	// From the owner.
	linkAlso // the next linkData goes to this session too
	linkPong // the number is 1 if its commits are stuck
)

const linkVersion = "stet.link.v2"

// maxLinkQueue is what a link may hold back before it is given up.
const maxLinkQueue = 128 << 20

func putFrame(w *wire.Writer, kind byte, number uint64, data []byte) {
	w.Uint(number<<3 | uint64(kind))
	w.Bytes(data)
}

// eachFrame calls f on each frame of a message, and reports whether they were sound.
func eachFrame(msg []byte, f func(kind byte, number uint64, data []byte)) bool {
	r := wire.Reader{Rest: msg}
	for r.More() {
		if head, data := r.Uint(), r.Bytes(); r.Err == nil {
			f(byte(head&7), head>>3, data)
		}
	}
	return r.Err == nil
}

// flush sends what a writer holds, and keeps its space unless that has grown large.
func flush(c Conn, w *wire.Writer) {
	if len(*w) > 0 {
		c.Send(*w)
	}
	*w = (*w)[:0]
	if cap(*w) > 256<<10 {
		*w = nil
	}
}
