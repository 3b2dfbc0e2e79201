package player

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/text"
)

var update = flag.Bool("update", false, "rewrite the stories' expected output")

var word = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|\S+`)

// parseStep reads a line such as `ann: insert 0 "The fox"`, or for the service, `cut`.
func parseStep(line string) (s step) {
	words := word.FindAllString(line, -1)
	s.quotes = len(words) > 2 && words[2][0] == '"'
	for i, w := range words {
		if unquoted, err := strconv.Unquote(w); err == nil {
			words[i] = unquoted
		}
	}
	if by, ok := strings.CutSuffix(words[0], ":"); ok && len(words) > 1 {
		s.by, words = by, words[1:]
	}
	s.op, s.args = words[0], words[1:]
	return s
}

func formatSteps(steps []step) string {
	var b strings.Builder
	for _, s := range steps {
		if s.by != "" {
			b.WriteString(s.by + ": ")
		}
		b.WriteString(s.op)
		for _, arg := range s.args {
			if quoted := strconv.Quote(arg); arg == "" || strings.Contains(arg, " ") || quoted != `"`+arg+`"` {
				arg = quoted
			}
			b.WriteString(" " + arg)
		}
		b.WriteString("\n")
	}
	return b.String()
}

// retell plays a story, and returns it with what really happened after each step.
func retell(t *testing.T, story string) string {
	var told strings.Builder
	var steps []step
	w := newWorld(text.Pinned)
	w.say = func(format string, args ...any) { fmt.Fprintf(&told, "    > "+format+"\n", args...) }
	for line := range strings.Lines(story) {
		trimmed := strings.TrimSpace(line)
		if strings.HasPrefix(trimmed, ">") {
			continue
		}
		if told.WriteString(line); trimmed == "" || trimmed[0] == '#' {
			continue
		}
		steps = append(steps, parseStep(trimmed))
		if err := w.take(steps[len(steps)-1]); err != nil {
			t.Fatalf("%v\n%s", err, &told)
		}
	}
	if err := underEveryPolicy(steps, w); err != nil {
		t.Error(err)
	}
	return told.String()
}

// This is recovery-keeps-the-pin-of-a-leavers-copy, but the restored service's clock is no later than the lost one's was.
func TestALeaversCopyKeepsItsPinThoughTheClocksDisagree(t *testing.T) {
	story := string(must(os.ReadFile("testdata/recovery-keeps-the-pin-of-a-leavers-copy.txt")))
	if told := retell(t, strings.Replace(story, "tomorrow\n", "", 1)); strings.Contains(told, "pin was released") {
		t.Error(told)
	}
}

func TestStories(t *testing.T) {
	files, _ := filepath.Glob("testdata/*.txt")
	if len(files) == 0 {
		t.Fatal("there are no stories")
	}
	for _, file := range files {
		t.Run(strings.TrimSuffix(filepath.Base(file), ".txt"), func(t *testing.T) {
			story, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			if told := retell(t, string(story)); *update {
				if err := os.WriteFile(file, []byte(told), 0o644); err != nil {
					t.Fatal(err)
				}
			} else if told != string(story) {
				t.Errorf("the story went otherwise; if that is right, run with -update\n%s", told)
			}
		})
	}
}

// As in the story of that name, but later cuts have made Ann's state forget which of its words are new. It is then the same as
// if she had typed "Yes." after the old one and deleted that again, and there Cyd's deletion must stand.
func TestALateMergeKeepsWordsThatWereTypedAgainLongAgo(t *testing.T) {
	knownbug.Open(t, "BB2", `all read "\nKept.\nEnd."`)
	story, err := os.ReadFile("testdata/recovery-merges-words-that-were-typed-again.txt")
	if err != nil {
		t.Fatal(err)
	}
	told := retell(t, strings.Replace(string(story), "restore 2", "cut\nann: sync\ncut\nann: sync\nbackup\ncut\nann: sync\nrestore 3", 1))
	if _, result, _ := strings.Cut(told, "> all read"); !strings.Contains(result, "Yes.") {
		t.Errorf("all read%s", result)
	}
}
