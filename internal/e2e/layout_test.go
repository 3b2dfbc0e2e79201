package e2e

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/cluster"
	"github.com/stetsync/stet/internal/lab/rig"
)

// A server that dealt manuscripts out differently from the others would give some of them two owners.
func TestAServerWithAnotherLayoutRefusesToStart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--stores", "6", "--servers", "1", "--partitions", "4")
	var nodes []string
	for _, n := range c.info().Nodes {
		if n.Role == cluster.Store {
			nodes = append(nodes, n.Link)
		}
	}
	a, b := strings.Join(nodes[:3], ","), strings.Join(nodes[3:], ",")
	server := func(stores, partitions string) *exec.Cmd {
		return exec.CommandContext(patient(t), stet, "server", "--secret-file", c.info().SecretFile,
			"--listen", "127.0.0.1:0", "--link", "127.0.0.1:0", "--stores", stores, "--partitions", partitions)
	}
	for name, cmd := range map[string]*exec.Cmd{
		"more partitions":        server(a+"/"+b, "8"),
		"the default partitions": server(a+"/"+b, "0"),
		"a store left out":       server(a, "4"),
		"a store twice":          server(a+"/"+a, "4"),
		"the stores swapped":     server(b+"/"+a, "4"),
	} {
		out, _ := cmd.CombinedOutput()
		if said := string(out); cmd.ProcessState.ExitCode() != 1 || !strings.Contains(said, "fix --stores or --partitions") || strings.Contains(said, "took over") {
			t.Errorf("with %s: %v\n%s", name, cmd.ProcessState, said)
		}
	}

	// They changed nothing: a server with the right layout still joins.
	right := &rig.Process{Name: "right", Command: server(a+"/"+b, "4").Args}
	c.Start(right)
	awaitLog(t, c.Rig, right, "msg=ready")
}
