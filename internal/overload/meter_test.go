package overload

import (
	"testing"
	"time"
)

const ms = time.Millisecond

// probe runs a meter's timer for a while, each time so late, and returns the time at the end.
func probe(m *Meter, now, lasts, late time.Duration) time.Duration {
	for end := now + lasts; now < end; {
		now += ProbeEvery + late
		m.Probe(now, ProbeEvery)
	}
	return now
}

func TestANodeThatKeepsUpListensAllTheTime(t *testing.T) {
	var m Meter
	now := probe(&m, time.Second, time.Minute, OnTime-ms)
	if m.Listened(now) != now || m.Late(now) {
		t.Errorf("at %v it has listened for %v, and is %v late", now, m.Listened(now), m.Delay(now))
	}
}

func TestAPauseIsNoSilence(t *testing.T) {
	var m Meter
	now := probe(&m, time.Second, time.Second, 0)
	heard := m.Listened(now)
	now += 5 * time.Second
	// Whatever came due in a pause runs in any order, so the probe may not have run yet.
	if silence := m.Listened(now) - heard; silence != ProbeEvery+OnTime || !m.Late(now) {
		t.Errorf("the pause counts as %v of silence, and as a delay of %v", silence, m.Delay(now))
	}
	m.Waited(now, 5*time.Second)
	m.Probe(now, ProbeEvery)
	now = probe(&m, now, time.Second, 0)
	if silence := m.Listened(now) - heard; silence != time.Second+ProbeEvery+OnTime || m.Late(now) {
		t.Errorf("a second later the silence is %v, and the delay %v", silence, m.Delay(now))
	}
}

func TestANodeThatStaysLateStillFindsTheDead(t *testing.T) {
	var m Meter
	now := probe(&m, time.Second, time.Second, 0)
	heard := m.Listened(now)
	now = probe(&m, now, 10*time.Second, 180*ms)
	if silence := m.Listened(now) - heard; silence != 50*(ProbeEvery+OnTime) {
		t.Errorf("the silence is %v", silence)
	}
	if delay := m.Delay(now); delay < 170*ms || delay > 180*ms {
		t.Errorf("the delay is %v", delay)
	}
}

func TestAQueueThatIsBehindMakesItsNodeLate(t *testing.T) {
	var m Meter
	now, last := time.Second, time.Duration(0)
	for range 50 {
		now = probe(&m, now, ProbeEvery, 0)
		m.Waited(now, 300*ms)
		if m.Listened(now) < last {
			t.Fatal("the clock has gone back")
		}
		last = m.Listened(now)
	}
	if !m.Late(now) || last > time.Second+ProbeEvery {
		t.Errorf("it is %v late, and has listened until %v", m.Delay(now), last)
	}
}
