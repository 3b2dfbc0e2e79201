//go:build linux

package chaos

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/lab/rig"
)

func TestRestore(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds and runs a whole cluster")
	}
	_, stetlab, err := rig.Build(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	run := exec.CommandContext(t.Context(), stetlab,
		strings.Fields("chaos restore --stage 1s --away 1s --crashes 1 --rate 200 --manuscripts 6 --book-size 20000")...)
	run.Stdout, run.Stderr = t.Output(), t.Output()
	if err := run.Run(); err != nil {
		t.Fatal(err)
	}
}

// An honest record of a restore at time 10. The lost log had "a" and then cut 1. A newcomer's "b" is first logged in
// window 0 of the backup, and belongs in window 1 once w0's state is adopted. A browser types "c" under that cut.
var honestRestore = []string{
	`{"doc":"d","by":"w0","is":"made","action":1,"edit":{"doc":"d","op":"insert","by":"w0","id":[0,1,7,1],"after":null,"text":"a"}}`,
	`{"doc":"d","by":"w0","t":5,"is":"logged","ids":[[0,1,7,1]]}`,
	`{"doc":"d","by":"w3","is":"made","action":1,"edit":{"doc":"d","op":"insert","by":"w3","id":[0,1,9,1],"after":null,"text":"b"}}`,
	`{"doc":"d","by":"w3","t":15,"is":"logged","ids":[[0,1,9,1]]}`,
	`{"doc":"d","by":"browser","is":"typed","reason":"c"}`,
	`{"doc":"d","by":"browser","is":"pushed","edit":{"doc":"d","op":"insert","by":"browser","id":[1,1,5,1],"after":0,"text":"c"}}`,
	`{"doc":"d","by":"w0","is":"final","delta":[{"insert":"bac"}]}`,
}

func TestCheckNoticesAnInexactRecovery(t *testing.T) {
	for name, c := range map[string]struct {
		line                 string
		counted              int // the service's edits in window 1
		lost, wrong, doubled int
	}{
		"honest":           {counted: 2},
		"logged twice":     {counted: 3, doubled: 1},
		"not logged again": {counted: 1, lost: 1},
		"never sent":       {line: `{"doc":"d","by":"browser","is":"typed","reason":"z"}`, counted: 2, lost: 1},
		"misplaced":        {line: `{"doc":"d","by":"w0","is":"final","delta":[{"insert":"bca"}]}`, counted: 2, wrong: 1},
	} {
		dir := t.TempDir()
		record := strings.Join(slices.Concat(honestRestore, []string{c.line}), "\n") + "\n"
		if err := os.WriteFile(filepath.Join(dir, "run-1.jsonl"), []byte(record), 0o600); err != nil {
			t.Fatal(err)
		}
		v, err := check(dir, &disaster{restored: 10, recovered: map[string]recoveryEnd{"d": {cut: 1, edits: c.counted, readers: 1}}})
		if v.Lost != c.lost || v.Wrong != c.wrong || v.Doubled != c.doubled || (err == nil) != (name == "honest") {
			t.Errorf("%s: %+v: %v", name, v, err)
		}
	}
}
