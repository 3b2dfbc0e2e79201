package overload

import (
	"testing"
	"time"
)

func TestOnlyLastingLatenessMakesANodeSlow(t *testing.T) {
	var p Placement
	now, prompt := time.Second, []Report{{Late: ms}, {Late: 2 * ms}}
	sample := func(times int, late time.Duration, peers []Report) (wasSlow bool) {
		for range times {
			now += SampleEvery + late
			p.Measure(now, Sample{Late: late}, peers, peers)
			wasSlow = wasSlow || p.Slow != NotSlow
		}
		return wasSlow
	}
	if sample(window, 0, prompt) || sample(1, 5*time.Second, prompt) || sample(window, 0, prompt) {
		t.Error("one pause makes it slow")
	}
	if sample(window, 100*ms, []Report{{Late: 50 * ms}, {Late: 200 * ms}}) {
		t.Error("it is slow, though its peers are late too")
	}
	if !sample(window, 100*ms, prompt) {
		t.Error("it is not slow, though only it is late")
	}
}
