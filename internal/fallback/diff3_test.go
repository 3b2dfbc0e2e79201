package fallback

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
)

// A region is a paragraph that diff3 has merged, or one of its conflicts.
type region struct {
	conflict      bool
	current, mine version
}

// diff3 runs the real program.
func diff3(t *testing.T, dir string, base, mine, current version) (regions []region) {
	args := []string{"--merge", "--show-overlap"}
	for i, v := range []version{current, base, mine} {
		path := filepath.Join(dir, fmt.Sprint(i))
		if err := os.WriteFile(path, []byte(strings.Join(v, "\n")+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		args = append(args, path)
	}
	out, err := exec.Command("diff3", args...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); err != nil && (!ok || exit.ExitCode() != 1) {
		t.Fatal(err)
	}
	var side *version // of the conflict that is open
	for _, line := range strings.Split(strings.TrimSuffix(string(out), "\n"), "\n") {
		switch {
		case strings.HasPrefix(line, "<<<<<<<"):
			regions = append(regions, region{conflict: true})
			side = &regions[len(regions)-1].current
		case line == "=======":
			side = &regions[len(regions)-1].mine
		case strings.HasPrefix(line, ">>>>>>>"):
			side = nil
		case side != nil:
			*side = append(*side, line)
		default:
			regions = append(regions, region{current: version{line}})
		}
	}
	return regions
}

// settles reports whether some paragraphs are a way to settle a region. Merge makes a change beside a co-editor's, which is
// a conflict to diff3. So it must keep what either side wrote or both kept, once and in order, and may mark only the laptop's.
func (r region) settles(base, got version) bool {
	if !r.conflict {
		return slices.Equal(got, r.current)
	}
	without := func(v version, drop func(string) bool) version { return slices.DeleteFunc(slices.Clone(v), drop) }
	inCurrent := func(line string) bool { return slices.Contains(r.current, line) }
	deletedByMine := func(line string) bool { return count(base, line) > count(r.mine, line) }
	notMineAlone := func(line string) bool { return inCurrent(line) || slices.Contains(base, line) }

	var fromCurrent, fromMine version
	for _, line := range got {
		if inCurrent(line) {
			fromCurrent = append(fromCurrent, line)
		} else {
			fromMine = append(fromMine, strings.TrimPrefix(line, "+"))
		}
	}
	return slices.Equal(fromCurrent, without(r.current, deletedByMine)) && slices.Equal(fromMine, without(r.mine, notMineAlone))
}

// agrees reports whether a result is the regions in order, each of them settled.
func agrees(regions []region, base, got version) bool {
	for _, r := range regions {
		n := 0
		for n < len(got) && count(slices.Concat(r.current, r.mine), strings.TrimPrefix(got[n], "+")) > 0 {
			n++
		}
		if !r.settles(base, got[:n]) {
			return false
		}
		got = got[n:]
	}
	return len(got) == 0
}

// promised returns the one result that the fallback may give for unique paragraphs, also within diff3's conflicts. It takes
// each run that the laptop has changed between two paragraphs that it kept. What the laptop deleted there goes. What it wrote
// is unmarked only if others have left the run alone. If not, it is marked, and follows what they have made of the run.
func promised(base, mine, current version) (want version) {
	// place returns where a version has the base's paragraph i, or -1 if it lacks it. Before the first is 0.
	place := func(v version, i int) int {
		switch {
		case i < 0:
			return 0
		case i == len(base):
			return len(v) + 1
		case slices.Contains(v, base[i]):
			return slices.Index(v, base[i]) + 1
		}
		return -1
	}
	added := map[int]version{} // by the place in current that they go before
	for from, to := 0, 0; to <= len(base); to++ {
		if place(mine, to) < 0 {
			continue
		}
		wrote := mine[place(mine, from-1) : place(mine, to)-1]
		missing := slices.DeleteFunc(slices.Clone(wrote), func(line string) bool { return slices.Contains(current, line) })
		first, last := from, to-1
		if from == to { // it has only inserted, so the neighbours count
			first, last = from-1, to
		}
		alone := len(missing) == len(wrote)
		for i := first; i <= last; i++ {
			alone = alone && place(current, i) >= 0 && place(current, i) == place(current, first)+i-first
		}
		next := to
		for place(current, next) < 0 {
			next++
		}
		at := place(current, next)
		if place(current, to-1) >= 0 && (alone || next > to) {
			at = place(current, to-1) + 1
		}
		for _, line := range missing {
			if !alone {
				line = "+" + line
			}
			added[at] = append(added[at], line)
		}
		from = to + 1
	}
	for i, line := range current {
		want = append(want, added[i+1]...)
		if count(base, line) <= count(mine, line) {
			want = append(want, line)
		}
	}
	return append(want, added[len(current)+1]...)
}

// withOwnEdges makes each paragraph start with its serial number, as it ends. Merge doubts one that starts or ends with the
// same word as a deleted neighbour.
func withOwnEdges(v version) (out version) {
	for _, line := range v {
		words := strings.TrimPrefix(line, "#")
		serial := line[strings.LastIndex(line, " ")+1:]
		out = append(out, strings.TrimSuffix(line, words)+serial+" "+words)
	}
	return out
}

// Paragraphs are not moved in these cases, since two diffs may differ, both rightly, on which of two swapped ones has moved.
func TestMergeAgreesWithDiff3(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("diff3"); err != nil {
		t.Skip("it compares with the program diff3, which is not installed")
	}
	dir := t.TempDir()
	conflicts := 0
	for seed := range *cases / 10 {
		w := newWriter(seed)
		w.unique = true
		length := 16
		if seed%50 == 0 {
			length = 1500 // more differences than the library's diff looks for
		}
		base, mine, current := w.versions(length, false)
		base, mine, current = withOwnEdges(base), withOwnEdges(mine), withOwnEdges(current)
		c := current.delta(w.plain)
		patch := merged(base.delta(w.plain), mine.delta(w.plain), c)
		got, want := spell(t, delta.Compose(c, patch)), diff3(t, dir, base, mine, current)
		if !agrees(want, base, got) {
			t.Fatalf("seed %d\nbase    %q\nmine    %q\ncurrent %q\nresult  %q\ndiff3   %v", seed, base, mine, current, got, want)
		}
		if want := promised(base, mine, current); !slices.Equal(got, want) {
			t.Fatalf("seed %d\nbase    %q\nmine    %q\ncurrent %q\nresult  %q\nwant    %q", seed, base, mine, current, got, want)
		}
		conflicts += min(Count(patch), 1)
	}
	t.Logf("%d of %d cases had a conflict", conflicts, *cases/10)
}
