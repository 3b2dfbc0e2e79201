package rig

import (
	"encoding/binary"
	"fmt"
	"net"
	"os/exec"

	"golang.org/x/sys/unix"
)

// NoLimit undoes LimitFiles.
const NoLimit = unix.RLIM_INFINITY

// LimitFiles makes a running process's writes fail beyond a file size, which tears a write that crosses it.
func (p *Process) LimitFiles(size uint64) error {
	run := p.current.Load()
	if wasLimited := run.limited.Swap(size != NoLimit); !wasLimited && size == NoLimit {
		return nil
	}
	if group := run.SysProcAttr.Credential; group != nil { // only a process of the same group may set its limits
		cmd := exec.Command("prlimit", "--pid", fmt.Sprint(run.Process.Pid), fmt.Sprintf("--fsize=%d:", size))
		cmd.SysProcAttr = &unix.SysProcAttr{Credential: group}
		return cmd.Run()
	}
	return unix.Prlimit(run.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: NoLimit}, nil)
}

// hungUp reports whether the other end has gone, even if it left bytes to read.
func hungUp(c net.Conn) (gone bool) {
	if raw, err := c.(*net.TCPConn).SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) {
			n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
			gone = n > 0
		})
	}
	return gone
}

// socketInode looks one socket up, as sock_diag(7) describes.
func socketInode(local, remote *net.TCPAddr) (uint32, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	defer unix.Close(fd)
	const inodeAt = unix.SizeofNlMsghdr + 68
	request := struct {
		unix.NlMsghdr
		Family, Protocol, _, _ uint8
		States                 uint32
		Ports                  [4]byte
		Local, Remote          [16]byte
		Interface              uint32
		Cookie                 uint64
	}{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: ^uint32(0), Cookie: ^uint64(0)}
	request.NlMsghdr = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	binary.BigEndian.PutUint32(request.Ports[:], uint32(local.Port<<16|remote.Port))
	copy(request.Local[:], local.IP.To4())
	copy(request.Remote[:], remote.IP.To4())
	buf, _ := binary.Append(make([]byte, 0, 1024), binary.NativeEndian, request)
	if err := unix.Sendto(fd, buf, 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}); err != nil {
		return 0, err
	}
	buf = buf[:cap(buf)]
	if size, err := unix.Read(fd, buf); err != nil || size < inodeAt+4 || binary.NativeEndian.Uint16(buf[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0, fmt.Errorf("no socket from %v to %v: %v", local, remote, err)
	}
	return binary.NativeEndian.Uint32(buf[inodeAt:]), nil
}
