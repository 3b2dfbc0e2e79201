//go:build unix

package rig

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/stetsync/stet/internal/cluster"
)

// A Process is a program that can be stopped and started again. It dies with the process that started it.
type Process struct {
	Name    string   // on the network, and of its log
	Command []string // the program and its arguments
	Env     []string // added to the rig's
	Dir     string   // its disk, if it has one
	Addresses

	Prepare func()            // if set, is called before each start
	OnLine  func(line []byte) // if set, gets each whole line of standard output, which otherwise goes to the log
	MayExit bool              // it is no failure if it exits by itself; see Wait
	Family  bool              // signals reach its children too

	current  atomic.Pointer[run]
	starting sync.Mutex // guards heldDown, and is held while it starts
	forking  sync.Mutex // is held from just before it runs until current says so
	heldDown bool
}

// A run is one life of a process.
type run struct {
	*exec.Cmd
	stdin   io.WriteCloser
	ending  atomic.Bool              // the rig has told it to stop
	limited atomic.Bool              // by LimitFiles
	tracer  atomic.Pointer[exec.Cmd] // of StallSyncs
	exited  chan struct{}            // closed once it has been reaped, and all of its output handled
	err     error                    // why, once exited is closed
}

// running returns the process's run, or nil if it is down.
func (p *Process) running() *run {
	run := p.current.Load()
	if run == nil {
		return nil
	}
	select {
	case <-run.exited:
		return nil
	default:
		return run
	}
}

// Running reports whether the process has been started and has not exited. One that is paused is running.
func (p *Process) Running() bool { return p.running() != nil }

// Start starts those of the processes that are down, in the rig's directory.
func (r *Rig) Start(ps ...*Process) {
	for _, p := range ps {
		r.Must(r.start(p))
	}
}

// HoldDown kills processes, and has Start leave them down until release is called. So a fault that is under way cannot bring one back.
func HoldDown(ps ...*Process) (release func()) {
	hold := func(down bool) {
		for _, p := range ps {
			p.starting.Lock()
			p.heldDown = down
			p.starting.Unlock()
		}
	}
	hold(true)
	Kill(ps...)
	return func() { hold(false) }
}

// Log returns the path of the file with a process's standard error, from all of its runs.
func (r *Rig) Log(p *Process) string { return r.Path(p.Name + ".log") }

func (r *Rig) start(p *Process) error {
	p.starting.Lock()
	defer p.starting.Unlock()
	if p.running() != nil || p.heldDown {
		return nil
	}
	if p.Prepare != nil {
		p.Prepare()
	}
	log, err := os.OpenFile(r.Log(p), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	run := &run{Cmd: exec.Command(p.Command[0], p.Command[1:]...), exited: make(chan struct{})}
	run.Env = append(append(os.Environ(), r.Env...), p.Env...)
	run.Dir, run.Stderr = r.Dir, log
	if cluster.Adopt(run.Cmd); r.filter != nil {
		run.SysProcAttr.Credential = &syscall.Credential{Gid: r.filter.groupOf(p), NoSetGroups: true}
	}
	if run.stdin, err = run.StdinPipe(); err != nil {
		return err
	}
	var stdout io.Reader = new(bytes.Buffer)
	if p.OnLine == nil {
		run.Stdout = log
	} else if stdout, err = run.StdoutPipe(); err != nil {
		return err
	}
	p.forking.Lock()
	defer p.forking.Unlock()
	r.started.Store(p, true)
	if err := run.Start(); err != nil {
		return err
	}
	p.current.Store(run)
	go r.watch(p, run, bufio.NewReader(stdout))
	return nil
}

func (r *Rig) watch(p *Process, run *run, stdout *bufio.Reader) {
	defer close(run.exited)
	for {
		line, err := stdout.ReadBytes('\n')
		if err != nil {
			break
		}
		p.OnLine(line)
	}
	run.err = run.Wait()
	switch {
	case r.Revive != nil && !run.ending.Load():
		r.Revive(p, run.err)
		time.AfterFunc(500*time.Millisecond, func() {
			if !run.ending.Load() && p.current.Load() == run {
				r.Start(p)
			}
		})
	case !p.MayExit && (!run.ending.Load() || run.ProcessState.ExitCode() > 0):
		r.Fail(fmt.Errorf("%s exited (%v); see %s", p.Name, run.ProcessState, r.Log(p)))
	}
}

// Stdin returns the standard input of a process that has been started.
func (p *Process) Stdin() io.WriteCloser { return p.current.Load().stdin }

// Exited returns a channel that is closed when the process's last run has ended.
func (p *Process) Exited() <-chan struct{} { return p.current.Load().exited }

// Wait waits until the process has exited, and returns an error unless its status was 0.
func (p *Process) Wait() error {
	run := p.current.Load()
	<-run.exited
	return run.err
}

// Signal sends a signal to those of the processes that are running.
func Signal(s syscall.Signal, ps ...*Process) {
	for _, p := range ps {
		switch run := p.running(); {
		case run == nil:
		case p.Family:
			syscall.Kill(-run.Process.Pid, s)
		default:
			run.Process.Signal(s)
		}
	}
}

// End signals all the processes at once, and waits until they have exited.
func End(s syscall.Signal, ps ...*Process) {
	var runs []*run
	for _, p := range ps {
		if run := p.current.Load(); run != nil {
			run.ending.Store(true)
			runs = append(runs, run)
		}
	}
	Signal(s, ps...)
	for _, run := range runs {
		<-run.exited
	}
}

// Kill ends processes as kill -9 does. Like the calls below, it does nothing to one that is down.
func Kill(ps ...*Process) { End(syscall.SIGKILL, ps...) }

// Terminate asks processes to stop, and waits until they have.
func Terminate(ps ...*Process) { End(syscall.SIGTERM, ps...) }

// Resume undoes Pause.
func Resume(ps ...*Process) { Signal(syscall.SIGCONT, ps...) }

// Pause freezes processes, and returns once every thread has stopped.
func Pause(ps ...*Process) {
	Signal(syscall.SIGSTOP, ps...)
	for _, p := range ps {
		for start := time.Now(); !p.stopped() && time.Since(start) < time.Minute; {
			time.Sleep(time.Millisecond)
			Signal(syscall.SIGSTOP, p) // an earlier pause may just have ended
		}
	}
}

func (p *Process) stopped() bool {
	run := p.running()
	if run == nil {
		return true
	}
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", run.Process.Pid))
	for _, thread := range threads {
		if stat, _ := os.ReadFile(thread); !bytes.Contains(stat, []byte(") T ")) {
			return false
		}
	}
	return true
}
