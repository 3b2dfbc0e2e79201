package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A job starts as this program, which reads its confines from this variable, enters them, and then runs the job's command.
const childVariable = "STET_SUITE_CHILD"

func confine(cmd *exec.Cmd, c confines) error {
	c.Command = cmd.Path
	encoded, err := json.Marshal(c)
	cmd.Path, cmd.Env = "/proc/self/exe", append(cmd.Environ(), childVariable+"="+string(encoded))
	if cmd.Cancel != nil {
		cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	}
	// Not a session of its own: a kernel may share the cores among sessions first, whatever their threads and priorities.
	a := &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	if cmd.SysProcAttr = a; c.OwnNetwork {
		a.Cloneflags = syscall.CLONE_NEWNET
	}
	if uid, gid := os.Getuid(), os.Getgid(); c.OwnNetwork && uid != 0 { // the user stays who they are
		a.Cloneflags |= syscall.CLONE_NEWUSER
		a.UidMappings = []syscall.SysProcIDMap{{ContainerID: uid, HostID: uid, Size: 1}}
		a.GidMappings = []syscall.SysProcIDMap{{ContainerID: gid, HostID: gid, Size: 1}}
		a.AmbientCaps = []uintptr{unix.CAP_NET_ADMIN}
	}
	return err
}

func canMakeNetworks() bool {
	cmd := exec.Command("true")
	return confine(cmd, confines{OwnNetwork: true}) == nil && cmd.Run() == nil
}

func enterIfChild() {
	encoded, isChild := os.LookupEnv(childVariable)
	if !isChild {
		return
	}
	runtime.LockOSThread() // the priority and the capabilities are the thread's
	var c confines
	err := errors.Join(json.Unmarshal([]byte(encoded), &c), os.Unsetenv(childVariable))
	if c.OwnNetwork {
		err = errors.Join(err, raiseLoopback(), unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0))
	}
	if err != nil {
		log.Fatal(err)
	}
	_ = unix.Setpriority(unix.PRIO_PROCESS, 0, c.Nice) // it fails if the priority is lower already
	// As root, Chromium would give itself six times the weight of its neighbours. Nobody else can, so a failure does not matter.
	_ = unix.Prctl(unix.PR_CAPBSET_DROP, unix.CAP_SYS_NICE, 0, 0, 0)
	os.Exit(runAndReap(c.Command))
}

// runAndReap adopts the command's orphans. So their processor time is counted, and none outlives the job.
func runAndReap(command string) (status int) {
	stop := make(chan os.Signal, 1)
	signal.Notify(stop, syscall.SIGTERM)
	err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
	child, startErr := syscall.ForkExec(command, os.Args, &syscall.ProcAttr{Env: os.Environ(), Files: []uintptr{0, 1, 2}})
	if err = errors.Join(err, startErr); err != nil {
		log.Fatal(err)
	}
	go func() {
		<-stop
		_ = syscall.Kill(child, syscall.SIGKILL) // it may have ended
	}()
	for options := 0; ; {
		var ended syscall.WaitStatus
		switch pid, err := syscall.Wait4(-1, &ended, options, nil); {
		case err == syscall.EINTR:
		case err != nil: // there are no more children
			return status
		case pid == 0:
			for _, orphan := range readProcesses().children[os.Getpid()] {
				_ = syscall.Kill(orphan, syscall.SIGKILL) // it may be dying
			}
			time.Sleep(20 * time.Millisecond)
		case pid == child:
			if options, status = syscall.WNOHANG, ended.ExitStatus(); ended.Signaled() {
				log.Print("suite: the job was ended by a signal: ", ended.Signal())
				status = 128 + int(ended.Signal())
			}
		}
	}
}

func raiseLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP)
	return unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request)
}

// lock makes a directory, and keeps a second run from replacing the first one's binaries and logs in it.
func lock(dir string) (unlock func() error, _ error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		f.Close()
		return nil, fmt.Errorf("another run is using %s: %w", dir, err)
	}
	return f.Close, nil
}
