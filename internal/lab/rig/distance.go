//go:build unix

package rig

import (
	"bytes"
	"io"
	"net"
	"time"
)

// A delayLine passes on what it is given after a while, in order. It holds up to 64 MB, as a long link with large TCP windows would.
type delayLine struct {
	delay   func() time.Duration
	packets chan packet
	ended   chan struct{}
}

type packet struct {
	due  time.Time
	data []byte
}

// delayed returns a way to out that takes as long as Options.Distance says, and a function that waits until it is empty.
func (r *Rig) delayed(out net.Conn, from, to string) (_ io.Writer, drain func()) {
	if r.Distance == nil {
		return out, func() {}
	}
	line := &delayLine{func() time.Duration { return r.Distance(from, to) }, make(chan packet, 1024), make(chan struct{})}
	go func() {
		defer close(line.ended)
		for p := range line.packets {
			time.Sleep(time.Until(p.due))
			if _, err := out.Write(p.data); err != nil {
				return
			}
		}
	}()
	return line, func() {
		close(line.packets)
		<-line.ended
	}
}

func (l *delayLine) Write(data []byte) (int, error) {
	select {
	case l.packets <- packet{time.Now().Add(l.delay()), bytes.Clone(data)}:
		return len(data), nil
	case <-l.ended:
		return 0, net.ErrClosed
	}
}
