package transport

import "github.com/stetsync/stet/internal/wire"

// MaxQueue is what a link may hold back before it is given up.
const MaxQueue = 128 << 20

// PutFrame appends a frame of a link or a mux: one of eight kinds, a number, and bytes.
func PutFrame(w *wire.Writer, kind byte, number uint64, data []byte) {
	w.Uint(number<<3 | uint64(kind))
	w.Bytes(data)
}

// EachFrame calls f on each frame of a message, and reports whether they were sound.
func EachFrame(msg []byte, f func(kind byte, number uint64, data []byte)) bool {
	r := wire.Reader{Rest: msg}
	for r.More() {
		if head, data := r.Uint(), r.Bytes(); r.Err == nil {
			f(byte(head&7), head>>3, data)
		}
	}
	return r.Err == nil
}

// Flush sends what a writer holds, and keeps its space unless that has grown large.
func Flush(c Conn, w *wire.Writer) {
	if len(*w) > 0 {
		c.Send(*w)
	}
	*w = (*w)[:0]
	if cap(*w) > 256<<10 {
		*w = nil
	}
}
