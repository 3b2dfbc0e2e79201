package main

import (
	"os/exec"
	"strings"
	"testing"
)

func TestNothingOfTheLabIsShipped(t *testing.T) {
	for _, shipped := range []string{".", "../../client", "../../web/wasm"} {
		list := exec.Command("go", "list", "-deps", shipped)
		if strings.HasSuffix(shipped, "wasm") {
			list.Env = append(list.Environ(), "GOOS=js", "GOARCH=wasm")
		}
		out, err := list.CombinedOutput()
		if err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		for _, dependency := range strings.Fields(string(out)) {
			if strings.Contains(dependency, "stetsync/stet/internal/lab") {
				t.Errorf("%s depends on %s", shipped, dependency)
			}
		}
	}
}
