package rig

import (
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/ports"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// bare returns a rig without a stet binary, and the failures that it reports.
func bare(t *testing.T) (*Rig, chan error) {
	failures := make(chan error, 10)
	r := &Rig{ctx: t.Context(), Options: Options{Dir: t.TempDir(), Fail: func(err error) { failures <- err }}}
	t.Cleanup(r.Close)
	return r, failures
}

// connect returns both ends of a connection from this process, as a node named caller, to one named callee.
func connect(t *testing.T, r *Rig) (caller, callee net.Conn) {
	self := &Process{Name: "caller", Addresses: Addresses{Public: "any"}}
	self.current.Store(&run{Cmd: &exec.Cmd{Process: must(os.FindProcess(os.Getpid()))}})
	r.started.Store(self, true)
	defer r.started.Delete(self)

	block := must(ports.ReserveAny())
	t.Cleanup(block.Release)
	l := must(net.Listen("tcp", block.Address(1)))
	defer l.Close()
	r.proxy(block.Address(0), block.Address(1), "callee", r.dialer)
	return must(net.Dial("tcp", block.Address(0))), must(l.Accept())
}

// arrives reports whether a byte does. If none is expected, it does not wait long.
func arrives(c net.Conn, expected bool) bool {
	c.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
	if expected {
		c.SetReadDeadline(time.Now().Add(time.Minute))
	}
	n, _ := c.Read(make([]byte, 1))
	return n == 1
}

func TestACutHoldsBackItsDirectionsUntilItHeals(t *testing.T) {
	named := func(name string) []*Process { return []*Process{{Name: name}} }
	for name, c := range map[string]struct {
		cut         func(*Rig)
		there, back bool // whether bytes still pass
	}{
		"a mute caller":     {func(r *Rig) { r.Isolate("caller", Mute) }, false, true},
		"a deaf caller":     {func(r *Rig) { r.Isolate("caller", Deaf) }, true, false},
		"a callee cut off":  {func(r *Rig) { r.Isolate("callee", Deaf|Mute) }, false, false},
		"the two separated": {func(r *Rig) { r.Separate(named("caller"), named("callee")) }, false, false},
		"one way cut":       {func(r *Rig) { r.Cut(named("callee"), named("caller")) }, true, false},
		"another port cut":  {func(r *Rig) { r.Separate(named("caller"), named("callee"), "1") }, true, true},
		"another healed":    {func(r *Rig) { r.Isolate("caller", Mute); r.Heal(named("callee")...) }, false, true},
		"others separated":  {func(r *Rig) { r.Separate(named("caller"), named("other")) }, true, true},
	} {
		r, _ := bare(t)
		caller, callee := connect(t, r)
		c.cut(r)
		caller.Write([]byte{1})
		callee.Write([]byte{2})
		if arrives(callee, c.there) != c.there || arrives(caller, c.back) != c.back {
			t.Errorf("with %s, the wrong bytes passed", name)
		}
		r.HealAll()
		if !c.there && !arrives(callee, true) || !c.back && !arrives(caller, true) {
			t.Errorf("with %s, bytes did not arrive after the healing", name)
		}
	}
}

func TestLastWordsArriveLateByDefault(t *testing.T) {
	r, _ := bare(t)
	caller, callee := connect(t, r)
	heal := r.Isolate("caller", Mute)
	io.WriteString(caller, "last words")
	caller.Close()
	heal()
	if got := string(must(io.ReadAll(callee))); got != "last words" {
		t.Errorf("got %q", got)
	}
}

func TestOnlyAnExitThatNobodyAskedForIsAFailure(t *testing.T) {
	r, failures := bare(t)
	p := &Process{Name: "cat", Command: []string{"cat"}}
	for _, end := range []func(...*Process){Kill, Terminate} {
		r.Start(p)
		Pause(p)
		Resume(p)
		end(p)
	}
	if len(failures) > 0 || p.Running() {
		t.Fatal("it did not end as it was told to")
	}
	r.Start(p)
	p.Stdin().Close()
	if err := <-failures; !strings.Contains(err.Error(), "cat exited") {
		t.Error(err)
	}
}

func TestAProcessThatExitsIsRevivedIfThatIsAskedFor(t *testing.T) {
	r, failures := bare(t)
	exits := make(chan *Process, 10)
	r.Revive = func(p *Process, _ error) { exits <- p }
	p := &Process{Name: "true", Command: []string{"true"}}
	r.Start(p)
	if first, second := <-exits, <-exits; first != p || second != p || len(failures) > 0 {
		t.Error("its exits were not reported to Revive alone")
	}
}
