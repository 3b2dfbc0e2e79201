package ports

import (
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// hold fails if a TCP port is in use, and otherwise binds it without listening. A node can still listen there, but the
// kernel gives the port to no outgoing connection, and to nobody who asks for any port.
func hold(port int) (io.Closer, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	if err = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1); err == nil {
		err = unix.Bind(fd, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: port})
	}
	if err != nil {
		unix.Close(fd)
		return nil, fmt.Errorf("port %d: %w", port, err)
	}
	return os.NewFile(uintptr(fd), "port"), nil
}
