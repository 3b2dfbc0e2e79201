//go:build linux

package chaos

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/lab/rig"
)

func TestChaos(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds and runs a whole cluster")
	}
	_, stetlab, err := rig.Build(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	run := exec.CommandContext(t.Context(), stetlab,
		strings.Fields("chaos --short --longest 1s --erase-within 4s --away 4s --rate 200 --manuscripts 12 --load-rate 80")...)
	run.Stdout, run.Stderr = t.Output(), t.Output()
	if err := run.Run(); err != nil {
		t.Fatal(err)
	}
}

// An honest record: w0 types "a", w1 types "b" after it but misses a cut, and w0's "c" dies unacknowledged.
var honest = []string{
	`{"doc":"d","by":"w0","is":"made","action":1,"edit":{"doc":"d","op":"insert","by":"w0","id":[0,1,7,1],"after":null,"text":"a"}}`,
	`{"doc":"d","by":"w0","is":"acked","action":1}`,
	`{"doc":"d","by":"w0","is":"logged","ids":[[0,1,7,1]]}`,
	`{"doc":"d","by":"w0","is":"received","index":1,"ids":[[0,1,7,1]]}`,
	`{"doc":"d","by":"w1","is":"made","action":1,"edit":{"doc":"d","op":"insert","by":"w1","id":[0,1,8,2],"after":[0,1,7,1],"text":"b"}}`,
	`{"doc":"d","by":"w1","is":"acked","action":1}`,
	`{"doc":"d","by":"w0","is":"read","upto":{"w0":[0,1,7,1]},"delta":[{"insert":"a"}]}`,
	`{"doc":"d","by":"w1","is":"logged","ids":[[0,1,8,2]],"window":1}`,
	`{"doc":"d","by":"w0","is":"made","action":2,"edit":{"doc":"d","op":"insert","by":"w0","id":[1,1,7,1],"after":0,"text":"c"}}`,
	`{"doc":"d","by":"w0","is":"final","delta":[{"insert":"ab"}]}`,
	`{"doc":"d","by":"w1","is":"final","delta":[{"insert":"ab"}]}`,
	`{"doc":"d","by":"w2","is":"final","delta":[{"insert":"ab"}]}`,
	`{"doc":"d","by":"newcomer","is":"final","delta":[{"insert":"ab"}]}`,
}

func TestCheckNoticesBrokenPromises(t *testing.T) {
	for name, c := range map[string]struct {
		line                          string
		lost, wrong, doubled, refused int
	}{
		"honest":               {},
		"lost":                 {line: `{"doc":"d","by":"w0","is":"acked","action":2}`, lost: 1},
		"delivered, lost":      {line: `{"doc":"d","by":"w0","is":"received","index":5,"ids":[[1,1,7,1]]}`, lost: 1},
		"saved, then gone":     {line: `{"doc":"d","by":"w0","is":"logged","ids":[[1,1,7,1]],"window":1}`, wrong: 4},
		"misformatted":         {line: `{"doc":"d","by":"w2","is":"read","upto":{"w0":[0,1,7,1]},"delta":[{"insert":"a","attributes":{"bold":true}}]}`, wrong: 1},
		"rewritten entry":      {line: `{"doc":"d","by":"w0","is":"received","index":1}`, wrong: 1},
		"in two entries":       {line: `{"doc":"d","by":"w0","is":"received","index":2,"ids":[[0,1,7,1]]}`, doubled: 1},
		"edit out of thin air": {line: `{"doc":"d","by":"w0","is":"received","index":2,"ids":[[0,1,9,9]]}`, wrong: 1},
		"refused":              {line: `{"doc":"d","by":"w0","is":"trouble","reason":"no"}`, refused: 1},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			record := strings.Join(append(slices.Clip(honest), c.line), "\n") + "\n"
			if err := os.WriteFile(filepath.Join(dir, "run-1.jsonl"), []byte(record), 0o600); err != nil {
				t.Fatal(err)
			}
			v, err := check(dir, nil)
			if v.Lost != c.lost || v.Wrong != c.wrong || v.Doubled != c.doubled || v.Refused != c.refused || (err == nil) != (c.line == "") {
				t.Errorf("%+v, %v", v, err)
			}
		})
	}
}

func TestAStallBelongsToTheFaultInWhichItBegan(t *testing.T) {
	var out bytes.Buffer
	pulses := []pulse{{Time: 900, SavedWait: 800}, {Time: 4100, SavedWait: 3000}, {Time: 4500, SavedWait: 400}, {Time: 9000, SavedWait: 3500}}
	kept := trial{Fault: "f", Struck: 1000, Mended: 4000, Until: 5000, Limit: 2000}.report(&out, pulses)
	if kept || !strings.Contains(out.String(), "| 3000 | 400 | 3100 |") {
		t.Error(kept, &out)
	}
}

func TestAStallThatMeetsAFaultCountsFromTheFault(t *testing.T) {
	var out bytes.Buffer
	kept := trial{Fault: "f", Struck: 1000, Mended: 4000, Until: 5000, Limit: 2000}.report(&out, []pulse{{Time: 3500, SavedWait: 3400}})
	if kept || !strings.Contains(out.String(), "| 2500 |") {
		t.Error(kept, &out)
	}
}

func TestAnOutagesLimitCountsFromItsEnd(t *testing.T) {
	outage := trial{Fault: "f", Struck: 1000, Mended: 21000, Until: 26000, Limit: 4000, Outage: true}
	for _, c := range []struct {
		last pulse
		kept bool
		note string
	}{
		{pulse{Time: 25000, SavedWait: 24000}, true, "| resumed after 4000 |"},
		{pulse{Time: 25100, SavedWait: 4200}, false, "| resumed after 4100; **over 4000** |"},
		{pulse{Time: 25600, SavedWait: 4100}, false, "**over 4000**"},
		{pulse{Time: 27000, SavedWait: 26000}, false, "ran into the next fault"},
	} {
		var out bytes.Buffer
		if kept := outage.report(&out, []pulse{{Time: 22000, SavedWait: 21000}, c.last}); kept != c.kept || !strings.Contains(out.String(), c.note) {
			t.Error(kept, &out)
		}
	}
}
