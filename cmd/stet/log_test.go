package main

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"strconv"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestALogThatIsNotReadHoldsNothingUp(t *testing.T) {
	r, w := io.Pipe()
	defer r.Close()
	cmd := new(cobra.Command)
	cmd.SetErr(w)
	log := nodeLogger(cmd, slog.LevelInfo)
	const logged = 3 * logBacklog
	for n := range logged {
		log.Info("line", "n", n)
	}

	next, missing := 0, 0
	for lines := bufio.NewScanner(r); next < logged && lines.Scan(); {
		if _, count, isGap := strings.Cut(lines.Text(), " lines="); isGap {
			n, _ := strconv.Atoi(count)
			next, missing = next+n, missing+n
		} else if strings.HasSuffix(lines.Text(), fmt.Sprint(" n=", next)) {
			next++
		} else {
			t.Fatalf("line %d is %s", next, lines.Text())
		}
	}
	if next != logged || missing == 0 || logged-missing < logBacklog {
		t.Errorf("of %d lines, %d are accounted for, and %d of those are missing", logged, next, missing)
	}
}
