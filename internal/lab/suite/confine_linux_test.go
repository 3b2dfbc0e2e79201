package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestMain(m *testing.M) {
	enterIfChild()
	m.Run()
}

func runJob(t *testing.T, j *job, ownNetworks bool) (result, string) {
	j.name, j.width = "make:it", 4
	e := runner{cores: 2, ownNetworks: ownNetworks, memory: watchMemory(t.Context())}.run(t.Context(), j, filepath.Join(t.TempDir(), "log"))
	said, _ := os.ReadFile(e.log)
	return e, string(said)
}

func TestAJobHasItsUserItsPriorityAndItsOwnNetwork(t *testing.T) {
	if !canMakeNetworks() {
		t.Skip("the system allows no network namespace")
	}
	ours, _ := os.Readlink("/proc/self/ns/net")
	script := fmt.Sprintf(`test $GOMAXPROCS = 2; test $(nice) -ge %d; test $(id -u) = %d; test "$(readlink /proc/self/ns/net)" != %q
		grep -q 127.0.0.1 /proc/net/fib_trie`, 10, os.Getuid(), ours)
	if e, said := runJob(t, &job{command: []string{"sh", "-exc", script}, patient: true}, true); e.err != nil {
		t.Errorf("%v\n%s", e.err, said)
	}
}

func TestAJobThatFailsOrCannotStartIsAFailure(t *testing.T) {
	for _, command := range [][]string{{"false"}, {"no such program"}, {"sh", "-c", "kill -9 $$"}} {
		if e, _ := runJob(t, &job{command: command}, false); e.err == nil || len(e.verdicts) != 1 || e.verdicts[0].outcome != failed {
			t.Errorf("%s: %v, %v", command, e.err, e.verdicts)
		}
	}
}

func TestNothingOutlivesItsJob(t *testing.T) {
	e, said := runJob(t, &job{command: []string{"sh", "-c", `setsid sleep 1000 & echo /proc/$! "$TMPDIR"`}}, false)
	if e.err != nil || len(strings.Fields(said)) != 2 {
		t.Fatal(e.err, said)
	}
	for left := range strings.FieldsSeq(said) {
		if _, err := os.Stat(left); err == nil {
			t.Errorf("%s is still there", left)
		}
	}
}
