// Package confine runs a function in a child process, which is ended if it takes too much time or memory. That is the
// only way to bound code which cannot be interrupted, such as a parser, whatever its input.
//
// The child is the same binary. Arguments and results cross as gob, so only their exported fields do.
package confine

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"strings"
	"time"
)

// Limits are what one call may take.
type Limits struct {
	Time   time.Duration // on a machine so busy that the child has had less processor time, up to busyFactor times this
	Memory int64         // bytes
}

// A LimitError means that a call was ended, or has crashed. The same arguments would do so again.
type LimitError struct {
	What   string // for the caller's user
	Output string // the start of what a crash has printed
}

func (e *LimitError) Error() string { return e.What }

const (
	childVariable = "STET_CONFINED" // holds the function's name and the limits
	outOfMemory   = 71              // exit statuses of a child
	outOfTime     = 72
	starved       = 73
	crashed       = 2 // Go's own

	busyFactor = 4
)

// ErrBusy means that a call was ended before it had had its share of the processor. It may succeed another time.
var ErrBusy = errors.New("the machine is too busy")

var functions = map[string]func(*gob.Decoder, *gob.Encoder) error{}

// A Func can be called in a child.
type Func[In, Out any] struct{ name string }

// Define must be called as a package's variables are initialized, so that the child knows the function too.
func Define[In, Out any](name string, f func(In) Out) Func[In, Out] {
	functions[name] = func(from *gob.Decoder, to *gob.Encoder) error {
		var in In
		if err := from.Decode(&in); err != nil {
			return err
		}
		return to.Encode(f(in))
	}
	return Func[In, Out]{name}
}

// Call runs the function. If ctx ends, so does the child.
func (f Func[In, Out]) Call(ctx context.Context, limits Limits, in In) (out Out, _ error) {
	if detectsRaces() {
		limits.Time *= 20
	}
	binary, err := ownBinary()
	if err != nil {
		return out, err
	}
	child := exec.CommandContext(ctx, binary)
	child.Args = []string{"stet (" + f.name + ")"}
	child.Env = []string{
		fmt.Sprintf("%s=%s %d %d", childVariable, f.name, limits.Time, limits.Memory),
		"GOMAXPROCS=4", "GORACE=atexit_sleep_ms=0",
	}
	var output head
	child.Stderr = &output
	arguments, err := child.StdinPipe()
	if err != nil {
		return out, err
	}
	results, err := child.StdoutPipe()
	if err != nil {
		return out, err
	}
	if err := child.Start(); err != nil {
		return out, err
	}
	if err = gob.NewEncoder(arguments).Encode(in); err == nil {
		err = gob.NewDecoder(results).Decode(&out)
	}
	arguments.Close() // which ends a child that still waits
	ended := child.Wait()
	switch status := child.ProcessState.ExitCode(); {
	case err == nil:
		return out, nil
	case ctx.Err() != nil:
		return out, ctx.Err()
	case status == starved:
		return out, ErrBusy
	case status == outOfTime:
		return out, &LimitError{What: fmt.Sprintf("it takes over %v", limits.Time)}
	case status == outOfMemory, strings.Contains(string(output), "out of memory"), strings.Contains(string(output), "cannot allocate"):
		return out, &LimitError{What: fmt.Sprintf("it takes over %d MiB of memory", limits.Memory>>20)}
	case status == crashed:
		return out, &LimitError{What: "it makes the converter fail", Output: string(output)}
	}
	return out, fmt.Errorf("the process for %s: %w %s", f.name, errors.Join(err, ended), output)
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
func detectsRaces() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// head keeps the start of what is written to it.
type head []byte

func (h *head) Write(p []byte) (int, error) {
	*h = append(*h, p[:min(len(p), 4<<10-len(*h))]...)
	return len(p), nil
}

// ServeIfChild never returns if this process is a child. Call it from an init function, after every Define. A test's
// binary can then be the child too.
func ServeIfChild() {
	var name string
	var limits Limits
	if _, err := fmt.Sscan(os.Getenv(childVariable), &name, &limits.Time, &limits.Memory); err != nil {
		return
	}
	os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0) // Linux ends this process first, if it must end one
	debug.SetMemoryLimit(limits.Memory / 4 * 3)
	go watchTime(limits.Time)
	go watchMemory(limits.Memory)

	// The input ends when the parent is done, or has died.
	arguments, feed := io.Pipe()
	go func() {
		io.Copy(feed, os.Stdin)
		os.Exit(1)
	}()
	results := bufio.NewWriter(os.Stdout)
	if err := errors.Join(functions[name](gob.NewDecoder(arguments), gob.NewEncoder(results)), results.Flush()); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

func watchTime(limit time.Duration) {
	began := time.Now()
	time.Sleep(limit)
	for ; time.Since(began) < busyFactor*limit; time.Sleep(limit / 100) {
		if used, known := processorTime(); !known || used >= limit*3/4 {
			os.Exit(outOfTime)
		}
	}
	os.Exit(starved)
}

func watchMemory(limit int64) {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"}}
	for range time.Tick(5 * time.Millisecond) {
		metrics.Read(samples)
		if int64(samples[0].Value.Uint64()-samples[1].Value.Uint64()-samples[2].Value.Uint64()) > limit {
			os.Exit(outOfMemory)
		}
	}
}
