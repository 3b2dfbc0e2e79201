package recovered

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

// asWords makes each paragraph one word, since Merge doubts a paragraph that shares a word with a deleted neighbour.
func asWords(v version) (words version) {
	for _, line := range v {
		words = append(words, strings.ReplaceAll(line, " ", "_"))
	}
	return words
}

// Paragraphs are not moved in these cases, since two diffs may differ, both rightly, on which of two swapped ones has moved.
func TestMergeAgreesWithDiff3(t *testing.T) {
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
		base, mine, current = asWords(base), asWords(mine), asWords(current)
		c := current.delta(w.plain)
		patch := merged(base.delta(w.plain), mine.delta(w.plain), c)
		got, want := spell(t, delta.Compose(c, patch)), diff3(t, dir, base, mine, current)
		if !agrees(want, base, got) {
			t.Fatalf("seed %d\nbase    %q\nmine    %q\ncurrent %q\nresult  %q\ndiff3   %v", seed, base, mine, current, got, want)
		}
		conflicts += min(Count(patch), 1)
	}
	t.Logf("%d of %d cases had a conflict", conflicts, *cases/10)
}
