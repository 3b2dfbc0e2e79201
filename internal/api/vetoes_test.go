package api_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/threads"
)

func TestOneRefusalTakesBackAllOfOtherPeoplesHighlights(t *testing.T) {
	d := startDebate(t)
	mark := func(thread string) delta.Op {
		return delta.Op{Retain: 1, Attributes: delta.Attributes{{Type: threads.MarkType, Name: thread, Value: "true"}}}
	}
	for i, quote := range []string{"r", "a"} {
		d.Do(201, d.ann, "POST", debated, fmt.Sprintf(`{"id":%q,"at":%d,"quote":%[1]q,"text":"Hm."}`, quote, 4+i))
	}
	var notices atomic.Int32
	laptop := d.Laptop(client.Options{Token: d.cy, Hooks: func(string) client.Hooks {
		return client.Hooks{Notice: func(client.Notice) { notices.Add(1) }}
	}})
	d.save(d.Synced(laptop, "novel"), delta.Op{Retain: 13}, mark("hers"), mark("his"), mark("r"), mark("a"))
	d.expect("[{1 2}] ann: True. [{12 3}] cy: Print? [{4 1}] ann: Hm. [{5 1}] ann: Hm. ")
	d.Eventually("Cy is told", func() bool { return notices.Load() > 0 })
	if n := notices.Load(); n != 1 {
		t.Errorf("Cy has had %d notices", n)
	}
}
