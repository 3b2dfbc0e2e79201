// Package confine runs a function in a child process, which is ended if it takes too much time or memory. That is the
// only way to bound code which cannot be interrupted, such as a parser, whatever its input.
//
// The child is the same binary. Arguments and results cross as gob, so only their exported fields do.
// Starting it takes longer than most calls, so one that has stayed small is kept for a while, and takes the next call.
package confine

import (
	"bufio"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"time"
)

// Limits are what one call may take.
type Limits struct {
	Time   time.Duration // on a machine so busy that the child has had less processor time, up to busyFactor times this
	Memory int64         // bytes
	Result int64         // bytes of what it returns, as gob; 0 for any

	// Together is the bytes that the child and this process may have resident, or 0 for all that the machine allows. Beyond it the call gets ErrBusy.
	// Only Linux tells.
	Together int64
}

// A LimitError means that a call was ended, or has crashed. The same arguments would do so again.
type LimitError struct {
	What   string // for the caller's user
	Output string // the start of what a crash has printed
}

func (e *LimitError) Error() string { return e.What }

const (
	childVariable = "STET_CONFINED"
	outOfMemory   = 71 // exit statuses of a child
	outOfTime     = 72
	starved       = 73
	crashed       = 2 // Go's own
	killed        = -1

	busyFactor = 4

	// So many children are kept for so long, if they have no more than so much memory.
	keptChildren = 4
	keptFor      = 10 * time.Second
	keptMemory   = 32 << 20
)

// ErrBusy means that a call was ended before it had had its share of the processor or the memory. It may succeed another time.
var ErrBusy = errors.New("the machine is too busy")

var functions = map[string]func(*gob.Decoder, *gob.Encoder) error{}

// A Func can be called in a child.
type Func[In, Out any] struct{ name string }

// Define must be called as a package's variables are initialized, so that the child knows the function too.
func Define[In, Out any](name string, f func(In) Out) Func[In, Out] {
	functions[name] = func(from *gob.Decoder, to *gob.Encoder) error {
		var in In
		if err := receive(from, &in); err != nil {
			return err
		}
		return send(to, f(in))
	}
	return Func[In, Out]{name}
}

// A call is what a child is sent before a function's argument. After the result, it says whether it may be kept.
type call struct {
	Name   string
	Limits Limits
}

// Call runs the function. If ctx ends, so does the child.
func (f Func[In, Out]) Call(ctx context.Context, limits Limits, in In) (Out, error) {
	if detectsRaces() {
		limits.Time *= 20
	}
	if most := mostInAll(); most > 0 {
		limits.Together = min(cmp.Or(limits.Together, most), most)
	}
	var none Out
	if c := takeKept(); c != nil {
		out, err := f.callIn(ctx, c, limits, in)
		if !errors.Is(err, errGone) { // it may have been killed while it was kept
			return out, err
		}
	}
	c, err := startChild()
	if err != nil {
		return none, err
	}
	return f.callIn(ctx, c, limits, in)
}

var errGone = errors.New("the converter's process has ended")

func (f Func[In, Out]) callIn(ctx context.Context, c *child, limits Limits, in In) (out Out, _ error) {
	spare := context.AfterFunc(ctx, func() { c.cmd.Process.Kill() })
	c.results.N = cmp.Or(limits.Result, math.MaxInt64)
	defer c.watch(limits)()
	var small bool
	err := errors.Join(c.to.Encode(call{f.name, limits}), send(c.to, in))
	if err == nil {
		err = receive(c.from, &out)
	}
	if err == nil {
		err = c.from.Decode(&small)
	}
	if spare() && err == nil && small {
		c.keep()
		return out, nil
	}
	ended := c.end()
	if err == nil {
		return out, nil
	}
	var none Out
	switch status, output := c.cmd.ProcessState.ExitCode(), string(c.output); {
	case ctx.Err() != nil:
		return none, ctx.Err()
	case c.results.N == 0:
		return none, &LimitError{What: fmt.Sprintf("its result takes over %d bytes", limits.Result)}
	case status == starved:
		return none, ErrBusy
	case status == outOfTime:
		return none, &LimitError{What: fmt.Sprintf("it takes over %v", limits.Time)}
	case status == outOfMemory, strings.Contains(output, "out of memory"), strings.Contains(output, "cannot allocate"):
		return none, &LimitError{What: fmt.Sprintf("it takes over %d MiB of memory", limits.Memory>>20)}
	case status == crashed:
		return none, &LimitError{What: "it makes the converter fail", Output: output}
	case status == killed: // as the kernel does when the machine has no memory left
		return none, errors.Join(errGone, ErrBusy)
	}
	return none, fmt.Errorf("%w, in %s: %v %s", errGone, f.name, errors.Join(err, ended), c.output)
}

// A child is a process that takes one call at a time.
type child struct {
	cmd       *exec.Cmd
	arguments io.Closer
	results   io.LimitedReader
	to        *gob.Encoder
	from      *gob.Decoder
	output    head
	expiry    *time.Timer // while it is kept
}

func startChild() (*child, error) {
	binary, err := ownBinary()
	if err != nil {
		return nil, err
	}
	c := &child{cmd: exec.Command(binary)}
	c.cmd.Args = []string{"stet (converter)"}
	c.cmd.Env = []string{childVariable + "=1", "GOMAXPROCS=4", "GORACE=atexit_sleep_ms=0"}
	c.cmd.Stderr = &c.output
	arguments, err := c.cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	if c.results.R, err = c.cmd.StdoutPipe(); err != nil {
		return nil, err
	}
	c.arguments, c.to, c.from = arguments, gob.NewEncoder(arguments), gob.NewDecoder(&c.results)
	return c, c.cmd.Start()
}

// end returns once the child has exited, which it does when its input ends.
func (c *child) end() error {
	c.arguments.Close()
	return c.cmd.Wait()
}

// kept holds the children that wait for a call, the latest last.
var kept struct {
	sync.Mutex
	children []*child
}

func (c *child) keep() {
	kept.Lock()
	defer kept.Unlock()
	if len(kept.children) == keptChildren {
		go c.end()
		return
	}
	kept.children = append(kept.children, c)
	c.expiry = time.AfterFunc(keptFor, func() {
		kept.Lock()
		defer kept.Unlock()
		if i := slices.Index(kept.children, c); i >= 0 {
			kept.children = slices.Delete(kept.children, i, i+1)
			go c.end()
		}
	})
}

// takeKept returns nil if no child is kept.
func takeKept() *child {
	kept.Lock()
	defer kept.Unlock()
	last := len(kept.children) - 1
	if last < 0 {
		return nil
	}
	c := kept.children[last]
	kept.children = slices.Delete(kept.children, last, last+1)
	c.expiry.Stop()
	return c
}

// ownBinary returns the binary that is running. On Linux that is so even if an upgrade has replaced its file.
func ownBinary() (string, error) {
	const self = "/proc/self/exe"
	if _, err := os.Stat(self); err == nil && runtime.GOOS == "linux" {
		return self, nil
	}
	return os.Executable()
}

// detectsRaces reports whether the binary was built with -race, which makes it many times slower.
var detectsRaces = sync.OnceValue(func() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
})

// head keeps the start of what is written to it.
type head []byte

func (h *head) Write(p []byte) (int, error) {
	*h = append(*h, p[:min(len(p), 4<<10-len(*h))]...)
	return len(p), nil
}

// ServeIfChild never returns if this process is a child. Call it from an init function, after every Define. A test's
// binary can then be the child too.
func ServeIfChild() {
	if os.Getenv(childVariable) == "" {
		return
	}
	os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0) // Linux ends this process first, if it must end one

	// The input ends when the parent is done, or has died.
	arguments, feed := io.Pipe()
	go func() {
		io.Copy(feed, os.Stdin)
		os.Exit(1)
	}()
	results := bufio.NewWriter(os.Stdout)
	from, to := gob.NewDecoder(arguments), gob.NewEncoder(results)
	for {
		if err := errors.Join(serve(from, to), results.Flush()); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
	}
}

// serve answers one call, or exits if that passes its limits.
func serve(from *gob.Decoder, to *gob.Encoder) error {
	var c call
	if err := from.Decode(&c); err != nil {
		return err
	}
	debug.SetMemoryLimit(c.Limits.Memory / 4 * 3)
	began := time.Now()
	// Only the function's own thread counts. The collector's threads use processor time beside it, so on a busy machine
	// their sum would pass the limit in a call that a quiet one ends well within it.
	clocks, done := make(chan func() (time.Duration, bool)), make(chan error)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		clocks <- threadClock()
		done <- functions[c.Name](from, to)
	}()
	processorTime := <-clocks
	usedBefore, _ := processorTime()
	tick := time.NewTicker(5 * time.Millisecond)
	defer tick.Stop()
	for {
		select {
		case err := <-done:
			held, _ := memory()
			return errors.Join(err, to.Encode(held <= keptMemory))
		case <-tick.C:
		}
		if held, free := memory(); held-free > c.Limits.Memory {
			os.Exit(outOfMemory)
		}
		if c.Limits.crowded(os.Getppid()) {
			os.Exit(starved)
		}
		if taken := time.Since(began); taken >= c.Limits.Time {
			if used, known := processorTime(); !known || used-usedBefore >= c.Limits.Time*3/4 {
				os.Exit(outOfTime)
			} else if taken >= busyFactor*c.Limits.Time {
				os.Exit(starved)
			}
		}
	}
}

// memory returns the bytes that this process holds, and how many of those are free.
func memory() (held, free int64) {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64() - samples[1].Value.Uint64()), int64(samples[2].Value.Uint64())
}
