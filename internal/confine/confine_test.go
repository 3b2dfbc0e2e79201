package confine

import (
	"context"
	"errors"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

var behave = Define("behave", func(how string) string {
	var kept [][]byte
	for how == "swell" {
		kept = append(kept, make([]byte, 1<<20))
	}
	for how == "hang" {
		time.Sleep(time.Second)
	}
	for how == "spin" {
		runtime.Gosched()
	}
	if self, err := os.FindProcess(os.Getpid()); how == "be killed" && err == nil && self.Kill() == nil {
		select {}
	}
	if how == "crash" {
		panic(len(kept))
	}
	return "done " + how
})

func init() { ServeIfChild() }

func TestACallIsAnsweredOrEnded(t *testing.T) {
	roomy := Limits{Time: time.Minute, Memory: 64 << 20}
	if got, err := behave.Call(t.Context(), roomy, "well"); got != "done well" {
		t.Error(got, err)
	}
	for _, c := range []struct {
		how, want string
		limits    Limits
	}{
		{"swell", "over 64 MiB", roomy},
		{"crash", "fail", roomy},
	} {
		_, err := behave.Call(t.Context(), c.limits, c.how)
		if limit, ok := errors.AsType[*LimitError](err); !ok || !strings.Contains(limit.What, c.want) {
			t.Errorf("%s: %v", c.how, err)
		}
	}
	if _, err := behave.Call(t.Context(), roomy, "be killed"); !errors.Is(err, ErrBusy) {
		t.Errorf("a child that is killed gives %v", err)
	}
	brief := Limits{Time: 50 * time.Millisecond, Memory: 64 << 20}
	for _, how := range []string{"spin", "hang"} { // which error it is depends on the processor time that the child gets
		if _, err := behave.Call(t.Context(), brief, how); !errors.Is(err, ErrBusy) && (err == nil || !strings.Contains(err.Error(), "takes over")) {
			t.Errorf("%s: %v", how, err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := behave.Call(ctx, roomy, "hang"); !errors.Is(err, context.DeadlineExceeded) {
		t.Error(err)
	}
}

var (
	identify = Define("identify", func(bool) int { return os.Getpid() })
	repeat   = Define("repeat", func(n int) string { return strings.Repeat("x", n) })
)

// idleBeside waits while other threads spin, as a function does on a busy machine while the collector runs.
var idleBeside = Define("idle beside", func(d time.Duration) bool {
	var done atomic.Bool
	defer done.Store(true)
	for range 3 {
		go func() {
			for !done.Load() {
			}
		}()
	}
	time.Sleep(d)
	return true
})

func TestACallThatHasNotHadItsTimeIsNotCalledTooLarge(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells")
	}
	_, err := idleBeside.Call(t.Context(), Limits{Time: time.Second, Memory: 64 << 20}, 3*time.Second)
	if err != nil && !errors.Is(err, ErrBusy) {
		t.Error(err)
	}
}

func TestASmallChildTakesTheNextCall(t *testing.T) {
	roomy := Limits{Time: time.Minute, Memory: 1 << 30}
	pid := func() int {
		t.Helper()
		pid, err := identify.Call(t.Context(), roomy, true)
		if err != nil {
			t.Fatal(err)
		}
		return pid
	}
	first := pid()
	if pid() != first {
		t.Error("the second call has started a process")
	}

	if process, err := os.FindProcess(first); err != nil || process.Kill() != nil {
		t.Fatal("cannot kill the child", err)
	}
	second := pid()
	if _, err := repeat.Call(t.Context(), roomy, 2*keptMemory); err != nil {
		t.Fatal(err)
	}
	if pid() == second {
		t.Error("a child that has grown is kept")
	}

	roomy.Result = 1000
	if _, err := repeat.Call(t.Context(), roomy, 1<<20); err == nil || !strings.Contains(err.Error(), "over 1000 bytes") {
		t.Errorf("a result beyond the limit gives %v", err)
	}
}

func TestAChildIsEndedIfItAndItsParentHoldTooMuch(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells")
	}
	limits := Limits{Time: 10 * time.Minute, Memory: 1 << 30, Together: resident(os.Getpid()) / 2}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := behave.Call(ctx, limits, "hang"); !errors.Is(err, ErrBusy) {
		t.Error(err)
	}
}

var hold = Define("hold", func(bytes int) bool {
	held := make([]byte, bytes)
	for i := 0; i < bytes; i += 1 << 10 {
		held[i] = 1
	}
	time.Sleep(time.Hour)
	return held[0] > 0
})

// AS4. Each child is within its own limit, and would fit beside this process.
func TestAChildIsEndedBeforeAllOfThemFillTheMachine(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells")
	}
	const each, children = 64 << 20, 8
	debug.FreeOSMemory()
	usual, most := mostInAll, resident(os.Getpid())+each*children*3/4
	mostInAll = func() int64 { return most }
	defer func() { mostInAll = usual }()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	ended := make(chan error)
	for range children {
		go func() {
			_, err := hold.Call(ctx, Limits{Time: 10 * time.Minute, Memory: 1 << 30}, each)
			ended <- err
		}()
	}
	if err := <-ended; !errors.Is(err, ErrBusy) {
		t.Error(err)
	}
	cancel()
	for range children - 1 {
		<-ended
	}
}
