package player

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/lab/book"
	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/replay"
	"github.com/stetsync/stet/text"
)

// playScript plays a script as stetlab replay does, checks it as stetlab verify does, and returns what it printed.
func playScript(t *testing.T, policy text.Policy, lines string) string {
	t.Helper()
	var out, history bytes.Buffer
	p := New(policy, &out, &history)
	if err := errors.Join(script.Each(strings.NewReader(lines), p.Do), p.Finish()); err != nil {
		t.Fatal(err)
	}
	if report := must(must(replay.Load(&history)).Verify(bytes.NewReader(out.Bytes()))); report.Reads == 0 || report.Wrong != nil {
		t.Errorf("%d readings: %v", report.Reads, report.Wrong)
	}
	return out.String()
}

func linesOf(op script.Op, out string) []string {
	return slices.DeleteFunc(strings.Split(out, "\n"), func(line string) bool { return !strings.HasPrefix(line, `{"op":"`+string(op)) })
}

func TestStepsDoAsDocumented(t *testing.T) {
	out := playScript(t, text.Pinned, `
{"op":"stats","doc":"untouched"}
{"op":"read","by":"b"}
{"op":"insert","by":"a","at":1e30,"text":"H😀<!"}
{"op":"insert","by":"a","at":0,"text":""}
{"op":"delete","by":"a","at":4,"len":3}
{"op":"unmark","by":"a","at":0,"len":2,"type":"comment","value":"unknown"}
{"op":"mark","by":"a","at":1,"len":99,"type":"comment","value":"z"}
{"op":"mark","by":"a","at":3,"len":1,"type":"comment","value":"c"}
{"op":"insert","by":"b","doc":"other","at":0,"text":"elsewhere"}
{"op":"restart","by":"a"}
{"op":"pull","by":"a"}
{"op":"pull","by":"b"}
{"op":"read","by":"b"}
{"op":"insert","by":"b","at":0,"text":"?"}
{"op":"push","by":"a"}
{"op":"read","by":"c"}
{"op":"push","by":"b"}
{"op":"read","by":"b"}
{"op":"cut"}
{"op":"delete","by":"a","at":0,"len":3}
{"op":"restart","by":"a"}
{"op":"read","by":"a"}
{"op":"read","by":"b","doc":"other"}`)
	const want = `{"op":"stats","doc":"untouched","stored_bytes":0,"live":0,"tombstones":0,"roots":0,"mark_runs":0,"pins":0,"cut":0}
{"op":"read","doc":"doc","by":"b","has":{},"delta":[]}
{"op":"read","doc":"doc","by":"b","has":{},"delta":[]}
{"op":"read","doc":"doc","by":"c","has":{"a":3},"delta":[{"insert":"H"},{"insert":"😀<","attributes":{"comment":["z"]}},{"insert":"!","attributes":{"comment":["c","z"]}}]}
{"op":"read","doc":"doc","by":"b","has":{"b":1},"delta":[{"insert":"?"}]}
{"op":"read","doc":"doc","by":"a","has":{"a":4},"delta":[{"insert":"!","attributes":{"comment":["c","z"]}}]}
{"op":"read","doc":"other","by":"b","has":{"b":1},"delta":[{"insert":"elsewhere"}]}
`
	if out != want {
		t.Errorf("got\n%s", out)
	}
}

func TestAScriptMovesAndUndoes(t *testing.T) {
	out := playScript(t, text.Pinned, `
{"op":"undo","by":"a"}
{"op":"insert","by":"a","at":0,"text":"one two three "}
{"op":"sync","by":"a"}
{"op":"insert","by":"b","at":6,"text":"!"}
{"op":"move","by":"a","at":4,"len":4,"to":1e30}
{"op":"move","by":"a","at":0,"len":4,"to":4}
{"op":"delete","by":"a","at":8,"len":99}
{"op":"sync","by":"a"}
{"op":"cut"}
{"op":"sync","by":"a"}
{"op":"undo","by":"a"}
{"op":"restart","by":"a"}
{"op":"undo","by":"a"}
{"op":"sync","by":"a"}
{"op":"sync","by":"b"}
{"op":"read","by":"b"}`)
	if want := `"delta":[{"insert":"one three tw!o "}]`; !strings.Contains(out, want) {
		t.Errorf("got %s", out)
	}
}

func TestATimedScriptIsRefused(t *testing.T) {
	for _, line := range []string{`{"op":"insert","by":"a","t":0,"text":"x"}`, `{"op":"offline","by":"a"}`} {
		if err := script.Each(strings.NewReader(line), New(text.Pinned, nil, nil).Do); err == nil {
			t.Errorf("%s was played", line)
		}
	}
}

// One push or pull moves everything, even when that takes many messages and windows.
func TestALargePushAndPull(t *testing.T) {
	t.Parallel()
	rnd, paste := rand.New(rand.NewPCG(1, 4)), make([]rune, 300_000)
	for i := range paste {
		paste[i] = 0x20000 + rnd.Int32N(40_000)
	}
	out := playScript(t, text.Pinned, fmt.Sprintf(`{"op":"sync","by":"b"}
{"op":"sync","by":"c"}
{"op":"insert","by":"a","at":0,"text":"%s"}
{"op":"push","by":"a"}
{"op":"pull","by":"b"}
{"op":"read","by":"b"}
{"op":"cut"}
{"op":"pull","by":"c"}
{"op":"restart","by":"c"}
{"op":"read","by":"c"}`, string(paste)))
	if n := strings.Count(out, string(paste)); n != 2 {
		t.Errorf("%d of 2 laptops got the text", n)
	}
}

func TestASmallManuscriptReadsAlikeAndEndsClean(t *testing.T) {
	t.Parallel()
	options := book.Options{Seed: 2, Scale: 0.005, Away: true, Cuts: 40, Rest: true}
	if testing.Short() {
		options.Scale = 0.001
	}
	var lines strings.Builder
	check(script.Write(&lines, must(book.Steps(options))))
	var reads, sizes []string
	for _, policy := range policies {
		out := playScript(t, policy, lines.String())
		stats := linesOf(script.Stats, out)
		var late, last script.Storage
		check(errors.Join(json.Unmarshal([]byte(stats[len(stats)-2]), &late), json.Unmarshal([]byte(stats[len(stats)-1]), &last)))
		if clean := last.Tombstones+last.Roots == 0; clean == (policy == text.Off) {
			t.Errorf("under %v it ends with %+v", policy, last)
		}
		reads, sizes = append(reads, linesOf(script.Read, out)...), append(sizes, fmt.Sprintf("%9d", late.StoredBytes))
	}
	if len(slices.Compact(reads)) != 1 {
		t.Error("the policies read differently")
	}
	if !(sizes[0] < sizes[1] && sizes[1] < sizes[2]) {
		t.Errorf("with a laptop away, %v store %v bytes", policies, sizes)
	}
}
