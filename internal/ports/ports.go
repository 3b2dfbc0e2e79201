// Package ports reserves loopback ports for processes that will listen on them later, or again after a restart.
//
// A reservation is a UDP socket with the number of its first TCP port. Only one process can have that, the nodes do not
// need it, and it goes when the process does. It keeps out all who use this package; see hold for everybody else.
package ports

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
)

// Size is how many ports in a row make a Block.
const Size = 3

// The blocks lie below the ports that a system usually gives to outgoing connections.
const lowest, blocks = 10_002, 7_500

// A Block is a reservation of Size ports. It ends with Release, or when nothing refers to it any more.
type Block struct {
	First int
	held  []io.Closer
}

// Address returns the host:port of the block's ith port.
func (b *Block) Address(i int) string { return "127.0.0.1:" + strconv.Itoa(b.First+i) }

// Release gives the ports up.
func (b *Block) Release() {
	for i := range b.held {
		b.held[len(b.held)-1-i].Close()
	}
	b.held = nil
}

// Reserve reserves the block that begins at a port, unless it is reserved or in use.
func Reserve(first int) (*Block, error) {
	b := &Block{First: first}
	err := b.add(mark(first))
	for i := 0; i < Size && err == nil; i++ {
		err = b.add(hold(first + i))
	}
	if err != nil {
		b.Release()
		return nil, err
	}
	return b, nil
}

func (b *Block) add(socket io.Closer, err error) error {
	if err == nil {
		b.held = append(b.held, socket)
	}
	return err
}

// ReserveAny reserves a block that nobody has, or keeps.
func ReserveAny() (*Block, error) { return reserveAmong(lowest, blocks) }

func reserveAmong(lowest, blocks int) (*Block, error) {
	var last error
	for _, i := range rand.Perm(blocks) {
		b, err := Reserve(lowest + Size*i)
		if err == nil {
			var unkept io.Closer
			if unkept, err = Keep(b.First); err == nil {
				unkept.Close()
				return b, nil
			}
			b.Release()
		}
		last = err
	}
	return nil, errors.Join(errors.New("no free ports on loopback"), last)
}

// Keep leaves a block to Reserve alone, until the result is closed. Call it while another process has the block, and
// that process will find it free when it has been started again.
func Keep(first int) (io.Closer, error) { return mark(first + 1) }

func mark(port int) (io.Closer, error) {
	return net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port})
}
