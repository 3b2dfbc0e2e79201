// Package timeslice runs long work a little at a time, in a browser's one thread.
//
// Go cannot interrupt a goroutine in WebAssembly. So loops that may be long call Check, which suspends the Job that is
// running once its slice is over. On other platforms Check compiles to nothing, and a Job ends in its first Step.
package timeslice

import (
	"runtime"
	"time"
)

const enabled = runtime.GOARCH == "wasm"

// A Job is work that is done in steps. It runs only within Step.
type Job struct {
	work    func()
	resume  chan struct{}
	stopped chan bool // true once the work has returned
}

// The job that is running, if any, and when its slice ends.
var (
	running  *Job
	deadline time.Time
)

// New returns a job that has not begun.
func New(work func()) *Job { return &Job{work: work} }

// Step runs the job for about so long, and reports whether it has ended. A job must not step another.
func (j *Job) Step(slice time.Duration) (ended bool) {
	if !enabled {
		j.work()
		return true
	}
	running, deadline = j, time.Now().Add(slice)
	if j.resume == nil {
		j.resume, j.stopped = make(chan struct{}), make(chan bool)
		go func() {
			j.work()
			j.stopped <- true
		}()
	} else {
		j.resume <- struct{}{}
	}
	ended = <-j.stopped
	running = nil
	return ended
}

// Reading the clock is a call to JavaScript, so only one Check in so many does.
const checksPerReading = 128

var checks uint

// Check may suspend the running job until its next Step. The caller must hold nothing that other work could need.
func Check() {
	if enabled && running != nil {
		check()
	}
}

func check() {
	checks++
	if j := running; checks%checksPerReading == 0 && !time.Now().Before(deadline) {
		j.stopped <- false
		<-j.resume
	}
}
